"""A temporary file is never flushed, so only its checksums can show that a block has not reached the disk."""

import pytest

from support.disk_faults import DiskFaults
from support.sql import expect_sqlstate, make_series
from support.waiting import wait_until


@pytest.fixture
def faults(tmp_path):
    return DiskFaults(tmp_path / "faults")


@pytest.fixture
def deployment(deploy, faults, tmp_path):
    single_node = deploy()
    (tmp_path / "sorts").mkdir()
    environment = {**faults.environment, "TMPDIR": str(tmp_path / "sorts")}
    single_node.start_node(single_node.nodes[0], env=environment)
    wait_until(single_node.nodes[0].is_healthy, "the node serves")
    single_node.nodes[0].query("CREATE TABLE images (id INTEGER PRIMARY KEY, contents BYTEA)")
    return single_node


@pytest.fixture
def client(deployment):
    with deployment.nodes[0].connect() as open_connection:
        yield open_connection


def insert_images(client, row_count, byte_count):
    series = make_series(row_count)
    client.execute(f"INSERT INTO images (contents) SELECT randomblob({byte_count}) FROM ({series}) AS s")


@pytest.mark.parametrize("request_id", ["", ", request_id 'load'"])
@pytest.mark.parametrize("row_count", [10, 24])
def test_large_copy_stores_nothing(client, faults, row_count, request_id):
    with (faults.lose_writes("*/temporary-*"), expect_sqlstate("58030"),
          client.cursor().copy(f"COPY images FROM STDIN (FORMAT binary{request_id})") as copy):
        copy.set_types(["int4", "bytea"])
        for row_id in range(row_count):
            copy.write_row((row_id, b"x" * 2**20))
    assert client.execute("SELECT count(*) FROM images").fetchone() == (0,)


def test_scrolling_cursor_fails(client, faults):
    insert_images(client, 100, 20_000)
    client.execute("BEGIN; DECLARE pages SCROLL CURSOR FOR SELECT * FROM images ORDER BY id")
    with faults.lose_writes("*/temporary-*"), expect_sqlstate("58030"):
        client.execute("FETCH ALL FROM pages")
        client.execute("FETCH BACKWARD ALL FROM pages")
    client.execute("ROLLBACK")


@pytest.mark.parametrize("query", ["SELECT contents FROM images ORDER BY md5(contents)",
                                   "SELECT count(*) FROM (SELECT DISTINCT contents FROM images) AS contents"])
def test_sort_fails(client, faults, query):
    for _ in range(3):
        insert_images(client, 150, 100_000)
    with faults.lose_writes("*/sorts/*"), expect_sqlstate("58030"):
        client.execute(query)
    assert client.execute(query).rowcount in (1, 450)


def test_old_snapshot_reads_no_older_version_from_a_reused_slot(deployment, client, faults, tmp_path):
    node = deployment.nodes[0]
    insert_images(client, 1, 3000)

    def replace_contents(version):
        node.query(f"UPDATE images SET contents = repeat('{version}', 3000)::bytea")
        deployment.run_command("backup", "--output", tmp_path / f"checkpoint_{version}")

    def begin_block(connection):
        connection.execute("BEGIN READ ONLY; SELECT 1 FROM images LIMIT 1")

    replace_contents(1)
    with node.connect() as oldest, node.connect() as ended:
        begin_block(oldest)  # Keeps the file open.
        replace_contents(2)
        begin_block(ended)
        replace_contents(3)
        ended.execute("COMMIT")
        begin_block(client)
        with faults.lose_writes("*/temporary-*"):
            replace_contents(4)
        with expect_sqlstate("58030"):
            client.execute("SELECT contents FROM images")
        client.execute("ROLLBACK")
