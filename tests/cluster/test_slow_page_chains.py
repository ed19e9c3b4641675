"""A command that reads a large value from a slow disk can be interrupted between its pages."""

import os

import psycopg
import pytest

from support.disk_faults import DiskFaults
from support.waiting import wait_until


@pytest.mark.parametrize("statement", ["UPDATE images SET image = NULL", "SELECT md5(image) FROM images"])
def test_timeout_ends_the_read_of_a_large_value(deploy, tmp_path, statement):
    deployment, faults = deploy(), DiskFaults(tmp_path / "faults")
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE images (image BYTEA)")
    node.query("INSERT INTO images VALUES (%b)", os.urandom(4 << 20))
    deployment.stop_node(node)
    for path in node.data_directory.rglob("hot_pages"):  # The next start would load those pages.
        path.unlink()
    with faults.delay_reads("*/database.sqlite"):
        deployment.start_node(node, env=faults.environment)
        wait_until(node.is_healthy, "a1 serves")
        with node.connect(options="-c statement_timeout=2000") as connection:
            with pytest.raises(psycopg.Error):
                connection.execute(statement)
        deployment.config_file.write_text(deployment.config_file.read_text().replace('"a"', '"b"'))
        # Waits for the end of the statement's execution, which has 1,000 pages to read.
        deployment.run_command("set-node", "--node", "a1")
        assert node.get_metric("quorate_page_reads_total") < 500


def test_timeout_in_the_read_of_a_large_value_keeps_the_savepoints(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE notes (id INTEGER); CREATE TABLE documents (body TEXT)")
    for _ in range(40):
        node.query("INSERT INTO documents VALUES (repeat('x', 500000))")
    with node.connect() as connection:
        connection.execute("BEGIN; INSERT INTO notes VALUES (1); SAVEPOINT before_read")
        for _ in range(5):  # The timeout is nearly always noticed between two pages.
            connection.execute("SET LOCAL statement_timeout = 100")
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute("SELECT count(*) FROM documents a, documents b, documents c, documents d "
                                   "WHERE a.body < b.body OR c.body < d.body")
            connection.execute("ROLLBACK TO before_read")
        connection.execute("COMMIT")
    assert node.query("TABLE notes") == [(1,)]
