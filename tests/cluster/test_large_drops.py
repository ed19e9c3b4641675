"""DROP, TRUNCATE and ANALYZE of a large table read few of its pages, and steps then free them."""

import contextlib
import sqlite3

import pytest

from support.database_file import find_database_file, flip_stored_bit
from support.sql import make_series
from support.waiting import wait_until

ROW_COUNT = 8000  # One page each, and every tenth has two overflow pages.
QUERY = "SELECT count(*), sum(length(body)) FROM documents"


def fill_table(node):
    for first_id in range(0, ROW_COUNT, 1000):
        node.query(f"""INSERT INTO documents
            SELECT {first_id} + i, md5(({first_id} + i)::text) || repeat('k', 300),
              repeat('b', CASE WHEN i % 10 = 0 THEN 11000 ELSE 3000 END) FROM ({make_series(1000)}) s""")


@pytest.fixture
def deployment(deploy):
    """The nodes' caches are empty."""
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a", verify_interval="1000d")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE documents (id INTEGER PRIMARY KEY, name TEXT UNIQUE, body TEXT)")
    fill_table(deployment.nodes[0])
    for node in stop_nodes(deployment):
        find_database_file(node).with_name("hot_pages").unlink(missing_ok=True)
    deployment.start_nodes()
    return deployment


def stop_nodes(deployment):
    for node in deployment.nodes:
        node.query("SELECT 1 FROM sqlite_schema")
    for node in deployment.nodes:
        deployment.stop_node(node)
    return deployment.nodes


def query_file(path, query):
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
        database.execute("PRAGMA ignore_check_constraints = ON")
        return database.execute(query).fetchall()


def count_used_pages(deployment, directory):
    """Each call needs a new subdirectory of `directory`."""
    output_directory = directory / f"backup-{len(list(directory.glob('backup-*')))}"
    assert "warning" not in deployment.run_command("backup", "--output", output_directory)
    path = output_directory / "pages/database.sqlite"
    ((page_count,),) = query_file(path, "SELECT * FROM pragma_page_count")
    ((free_count,),) = query_file(path, "SELECT * FROM pragma_freelist_count")
    path.unlink()
    return page_count - free_count


def check_files(deployment):
    """SQLite finds a page that is in no tree, or in two."""
    assert "a1, b1, c1 have identical pages" in deployment.run_command("verify", "--in-place")
    for node in stop_nodes(deployment):
        assert query_file(find_database_file(node), "PRAGMA integrity_check") == [("ok",)], node.name
        assert "has diverged" not in node.read_log()


@pytest.mark.parametrize("statement", ["DROP TABLE documents", "TRUNCATE documents"])
def test_pages_are_freed_across_a_failover(deployment, tmp_path, statement):
    master, node, _ = deployment.nodes
    with node.connect(autocommit=False) as reader:
        reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY")
        expected_rows = reader.execute(QUERY).fetchall()
        with node.connect(autocommit=False) as writer:
            writer.execute(statement)
            writer.rollback()
            assert writer.execute(QUERY).fetchall() == expected_rows
            writer.execute(statement)
            writer.commit()
        first_index = node.get_status()["commit_index"]
        wait_until(lambda: node.get_status()["commit_index"] > first_index
                   or count_used_pages(deployment, tmp_path) < 100, "a step has committed")
        deployment.kill_node(master)
        deployment.start_node(master)
        wait_until(lambda: count_used_pages(deployment, tmp_path) < 100, "the pages are free")
        node.query("CREATE TABLE later AS SELECT randomblob(5000000) AS contents")
        assert reader.execute(QUERY).fetchall() == expected_rows
    deployment.run_command("status", "--wait-seconds", 60)
    check_files(deployment)


def test_page_that_is_damaged_on_every_node_is_freed_with_its_table(deployment, tmp_path):
    master = deployment.nodes[0]
    master.query("UPDATE documents SET body = 'damaged ' || 'row' || substr(body, 12) WHERE id = 5001")
    for node in stop_nodes(deployment):
        flip_stored_bit(find_database_file(node), "damaged row")
    deployment.start_nodes()
    master.query("DROP TABLE documents")

    def are_pages_free():
        with contextlib.suppress(AssertionError):  # A backup fails while the damaged page is in use.
            return count_used_pages(deployment, tmp_path) < 100

    wait_until(are_pages_free, "the pages are free")
    deployment.restart_nodes_in_turn()  # Each node's checkpoint then has the page as free.
    assert not any("received a snapshot" in node.read_log() for node in deployment.nodes)
    check_files(deployment)


def test_followers_take_the_statistics_that_the_master_has_sampled(deployment):
    wait_until(lambda: deployment.nodes[0].get_status()["role"] == "master", "a1 is master")
    deployment.nodes[0].query("ANALYZE")
    (statistics,) = {tuple(node.query("SELECT stat FROM sqlite_stat1 WHERE tbl = 'documents'"))
                     for node in deployment.nodes}
    ((row_count, rows_per_name),) = (map(int, text.split()) for (text,) in statistics)
    assert ROW_COUNT * 0.7 < row_count < ROW_COUNT * 1.3 and rows_per_name == 1
    check_files(deployment)
