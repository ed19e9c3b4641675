"""A node detects files that are old, mixed or unreadable, and never serves a state that did not exist."""

import contextlib
import errno
import os
import shutil
import subprocess

import psycopg
import pytest

from support.cluster import BINARY
from support.database_file import PAGE_BYTES, find_database_file, flip_stored_bit
from support.disk_faults import DiskFaults
from support.sql import ENDLESS_QUERY, make_series
from support.waiting import wait_until

THREE_NODES = ("a1", "b1", "c1")
OLD_PART_BYTES = 16 * PAGE_BYTES
SCHEMA = """CREATE TABLE items (note TEXT); INSERT INTO items VALUES ('first-note');
            CREATE PROCEDURE add_item(note TEXT) AS $$ INSERT INTO items VALUES (:note); $$"""
LARGE_ROW_COUNT = 2000  # One page each, so the write-back of an update of all is deferred.
CREATE_LARGE_TABLE = ("CREATE TABLE large AS SELECT 0 AS amount, repeat('x', 3000) AS note "
                      f"FROM ({make_series(LARGE_ROW_COUNT)}) AS numbers")


def start_with_schema(deploy, *node_names):
    deployment = deploy(*node_names)
    deployment.set_keys(memory_limit="256MiB")
    deployment.start_nodes()
    deployment.nodes[0].query(f"{SCHEMA}; SELECT 1")
    deployment.nodes[0].query("UPDATE items SET note = note WITH (request_id = 'first-request')")
    return deployment


def stop_current_node(deployment, node):
    query_until_available(node, "SELECT count(*) FROM items")
    deployment.stop_node(node)


def query_until_available(node, statement):
    def try_query():
        with contextlib.suppress(psycopg.OperationalError):
            return [node.query(statement)]

    return wait_until(try_query, f"{node.name} answers")[0]


def accept_loss(deployment, node):
    deployment.start_node(node)
    wait_until(lambda: node.is_healthy() or "lost data" in str(node.get_status()), "recovery has begun")
    assert not node.is_healthy()
    deployment.stop_node(node)
    (node.data_directory / "has_lost_commits").unlink()


def make_large_insert(number):
    return (f"INSERT INTO items VALUES ('row-{number}') RETURNING zeroblob(400000) "
            f"WITH (request_id = 'id-{number}')")


def damage_log_behind_records(deploy):
    """Returns a stopped node whose record store has flushed entries that its log has lost."""
    deployment = start_with_schema(deploy)
    (node,) = deployment.nodes
    deployment.stop_node(node)
    deployment.start_nodes()
    directory = node.data_directory / "state/records"
    old_files = set(directory.glob("*.ids"))
    node.query("SELECT enqueue('add_item', 'job')")
    for number in range(8):
        node.query(make_large_insert(number))
    new_files = wait_until(lambda: set(directory.glob("*.ids")) - old_files, "the record store flushes")
    started_at = min(path.stat().st_mtime_ns for path in new_files)
    wait_until(lambda: max(directory.glob("MANIFEST-*")).stat().st_mtime_ns > started_at,
               "the record store has flushed")
    deployment.kill_node(node)
    (segment,) = (path for path in node.data_directory.glob("log/*.log") if b"row-0" in path.read_bytes())
    flip_stored_bit(segment, "row-0")
    return deployment, node


def test_accepted_loss_also_drops_the_request_ids_of_the_lost_entries(deploy):
    deployment, node = damage_log_behind_records(deploy)
    accept_loss(deployment, node)
    deployment.start_nodes()
    node.query(make_large_insert(0))
    wait_until(lambda: node.get_status()["pending_job_count"] == 0, "the job has run")
    assert node.query("SELECT note FROM items ORDER BY note") == [("first-note",), ("job",), ("row-0",)]
    deployment.stop_node(node)
    assert not list(node.data_directory.glob("state/records_*"))


def test_master_exits_if_its_records_are_ahead_of_its_log(deploy):
    deployment, node = damage_log_behind_records(deploy)
    for path in node.data_directory.glob("state/records_*"):
        shutil.rmtree(path)
    accept_loss(deployment, node)
    assert deployment.start_node(node).wait(timeout=20) == 1
    assert "records of lost entries" in node.read_log()


@pytest.mark.parametrize("pattern", ["CURRENT", "MANIFEST-*"])
def test_record_tables_survive_the_loss_of_their_catalog(deploy, pattern):
    deployment = start_with_schema(deploy)
    (node,) = deployment.nodes
    deployment.stop_node(node)
    directory = node.data_directory / "state/records"
    path = max(directory.glob(pattern))
    contents = path.read_bytes()
    if pattern == "CURRENT":
        path.unlink()
    else:
        path.write_bytes(contents[:len(contents) // 2])
    assert deployment.start_node(node).wait(timeout=20) == 1
    path.write_bytes(contents)
    deployment.start_nodes()
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        node.query("DELETE FROM items WITH (request_id = 'first-request')")


def test_torn_tail_of_the_record_catalog_loses_no_record(deploy, tmp_path):
    """The last edits of the MANIFEST add no table, so a node may start without them."""
    deployment = start_with_schema(deploy)
    (node,) = deployment.nodes
    ((job_id,),) = node.query("SELECT enqueue('add_item', 'job')")
    wait_until(lambda: node.get_status()["pending_job_count"] == 0, "the job has run")
    deployment.stop_node(node)
    directory = node.data_directory / "state/records"
    path = max(directory.glob("MANIFEST-*"))
    contents = path.read_bytes()
    shutil.copytree(node.data_directory, tmp_path / "copy")
    refusal_count = 0
    for lost_bytes in (1, 20, *range(100, len(contents), len(contents) // 5)):
        shutil.rmtree(node.data_directory)
        shutil.copytree(tmp_path / "copy", node.data_directory)
        path.write_bytes(contents[:-lost_bytes])
        process = deployment.start_node(node)
        wait_until(lambda: node.is_healthy() or process.poll() is not None, "the node serves or has exited")
        if process.poll() is not None:
            assert process.returncode == 1
            refusal_count += 1
            path.write_bytes(contents)
            deployment.start_nodes()
        assert node.query("SELECT job_state(%s)", job_id) == [("committed",)]
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            node.query("DELETE FROM items WITH (request_id = 'first-request')")
        deployment.stop_node(node)
    assert refusal_count > 0


@pytest.mark.parametrize("restart_count", [0, 2])
def test_copy_with_pages_of_a_later_checkpoint_gives_no_wrong_rows(deploy, tmp_path, restart_count):
    deployment = start_with_schema(deploy, *THREE_NODES)
    peer, _, node = deployment.nodes
    peer.query("CREATE TABLE receipts (id INTEGER PRIMARY KEY, note TEXT);"
               f"INSERT INTO receipts SELECT i, '{'x' * 100}' FROM ({make_series(2000)}) AS numbers")
    stop_current_node(deployment, node)
    shutil.copytree(node.data_directory, tmp_path / "copy")
    deployment.start_node(node)
    query_until_available(node, f"UPDATE receipts SET note = '{'y' * 400}' WHERE id = 1500")
    stop_current_node(deployment, node)
    later_pages = find_database_file(node).read_bytes()[OLD_PART_BYTES:]
    shutil.rmtree(node.data_directory)
    (tmp_path / "copy").rename(node.data_directory)
    with find_database_file(node).open("r+b") as file:
        file.seek(OLD_PART_BYTES)
        file.write(later_pages)
    deployment.run_command("export", "--node", node.name, "--data-dir", node.data_directory,
                           "--output", tmp_path / "export.sqlite", expected_exit_code=1)
    for _ in range(restart_count):
        deployment.start_node(node)
        stop_current_node(deployment, node)
    deployment.start_node(node)
    assert query_until_available(node, "SELECT count(*) FROM receipts") == [(2000,)]


def write_checkpoint(deployment, node, backup_directory):
    deployment.run_command("backup", "--node", node.name, "--output", backup_directory)


def test_copy_whose_database_file_precedes_its_journal_gives_no_deleted_rows(deploy, tmp_path):
    deployment = start_with_schema(deploy)
    (node,) = deployment.nodes
    node.query(CREATE_LARGE_TABLE)
    insert = "INSERT INTO receipts SELECT i, repeat('{}', 1000) FROM ({}) AS numbers"
    # The padding separates the reused pages from the root page, whose neighbors are journaled with it.
    node.query("CREATE TABLE receipts (id INTEGER PRIMARY KEY, note TEXT);"
               "CREATE TABLE padding AS SELECT zeroblob(400000) AS contents")
    node.query(insert.format("old", make_series(1500)))
    write_checkpoint(deployment, node, tmp_path / "first")
    node.query("DELETE FROM receipts")
    deployment.stop_node(node)
    faults = DiskFaults(tmp_path / "faults")
    deployment.start_node(node, env=faults.environment)
    query_until_available(node, "SELECT count(*) FROM items")
    # After this checkpoint there is one command, so no short checkpoint can precede the one that stays.
    write_checkpoint(deployment, node, tmp_path / "second")
    earlier_pages = find_database_file(node).read_bytes()
    with faults.hang_calls("flush", thread_name="write_back"):
        node.query(insert.format("new", make_series(100)) + "; UPDATE large SET amount = 1")
        write_checkpoint(deployment, node, tmp_path / "third")
        deployment.kill_node(node)
    find_database_file(node).write_bytes(earlier_pages)
    deployment.start_nodes()
    assert node.query("SELECT substr(note, 1, 3), count(*) FROM receipts GROUP BY 1") == [("new", 100)]


def start_with_journal(deploy, tmp_path, faults):
    """Returns a killed sole voter whose journal has all pages of the table `large`."""
    deployment = start_with_schema(deploy)
    (node,) = deployment.nodes
    node.query(CREATE_LARGE_TABLE)
    deployment.stop_node(node)
    deployment.start_node(node, env=faults.environment)
    with faults.hang_calls("flush", thread_name="write_back"):
        query_until_available(node, "UPDATE large SET amount = 1")
        write_checkpoint(deployment, node, tmp_path / "backup")
        deployment.kill_node(node)
    return deployment, node


def test_unreadable_sector_of_the_journal_fails_only_its_page(deploy, tmp_path):
    faults = DiskFaults(tmp_path / "faults")
    deployment, node = start_with_journal(deploy, tmp_path, faults)
    faults.make_unreadable(find_database_file(node).with_name("double_write"), 500 * PAGE_BYTES)
    process = deployment.start_node(node, env=faults.environment)
    wait_until(lambda: node.get_metric("quorate_written_back_pages_total") > LARGE_ROW_COUNT
               or process.poll() is not None, "the write-back has ended")
    assert process.poll() is None
    assert query_until_available(node, "SELECT note FROM items") == [("first-note",)]
    with pytest.raises(psycopg.errors.DataCorrupted):
        node.query("SELECT sum(amount) FROM large")


@pytest.mark.parametrize("pattern, text, error", [
    ("state/pages/database.sqlite", b"first-note", errno.ENODATA),
    ("state/pages/database.sqlite", b"first-note", errno.EUCLEAN),
    ("state/pages/database.sqlite", b"SQLite format", errno.EIO),
    ("state/records/*.idx", b"", errno.EBADMSG),
    ("state/records/*.sst", b"partitionedfilter", errno.ENODATA),
    ("log/*.log", b"127.0.0.1", errno.EILSEQ)])
def test_unreadable_sector_is_repaired_from_a_peer(deploy, tmp_path, pattern, text, error):
    deployment = start_with_schema(deploy, *THREE_NODES)
    node = deployment.nodes[-1]
    stop_current_node(deployment, node)
    faults = DiskFaults(tmp_path / "faults")
    path = max(path for path in node.data_directory.glob(pattern) if text in path.read_bytes())
    faults.make_unreadable(path, path.read_bytes().index(text), error)
    deployment.start_node(node, env=faults.environment)
    assert query_until_available(node, "SELECT note FROM items") == [("first-note",)]
    assert os.strerror(error) in node.read_log()


@pytest.mark.parametrize("node_names", [("a1",), THREE_NODES])
def test_retry_whose_record_is_unreadable_never_takes_effect_twice(deploy, tmp_path, node_names):
    deployment = start_with_schema(deploy, *node_names)
    node = deployment.nodes[0]
    request = "INSERT INTO items VALUES ('second-note') RETURNING note WITH (request_id = 'second-request')"
    node.query(request)
    stop_current_node(deployment, node)
    faults = DiskFaults(tmp_path / "faults")
    (path,) = node.data_directory.glob("state/records/*.ids")
    faults.make_unreadable(path, 0)
    deployment.start_node(node, env=faults.environment)
    deployment.run_command("status", "--wait-seconds", 60)
    if len(node_names) == 1:
        with pytest.raises(psycopg.errors.DataCorrupted):
            node.query(request)
    else:
        transfer = [BINARY, "transfer-master", "--config", deployment.config_file, "--to", node.name]
        wait_until(lambda: subprocess.run(transfer).returncode == 0, "a1 is the master")
        assert query_until_available(node, request) == [("second-note",)]
    assert os.strerror(errno.EIO) in node.read_log()
    query_until_available(node, "INSERT INTO items VALUES ('third-note') WITH (request_id = 'third-request')")
    for member in deployment.nodes:
        assert query_until_available(member, "SELECT count(*) FROM items") == [(3,)]


def test_node_restarts_if_the_first_flush_of_its_directory_fails(deploy, tmp_path):
    deployment = start_with_schema(deploy)
    (node,) = deployment.nodes
    deployment.kill_node(node)
    faults = DiskFaults(tmp_path / "faults")
    faults.fail_next_flush(str(node.data_directory))
    process = deployment.start_node(node, env=faults.environment)
    wait_until(lambda: node.is_healthy() or process.poll() is not None, "the node serves or has exited")
    assert "restarting after a failure: cannot flush" in node.read_log()
    assert node.query("SELECT note FROM items") == [("first-note",)]


@pytest.mark.parametrize("fault", ["deleted", "emptied", "last sector zeroed"])
def test_sole_voter_waits_after_losing_the_end_of_its_log(deploy, fault):
    deployment = start_with_schema(deploy)
    (node,) = deployment.nodes
    deployment.stop_node(node)
    for _ in range(2):  # The second loss repeats the first one's segment and index.
        deployment.start_nodes()
        node.query("INSERT INTO items VALUES ('lost-note')")
        deployment.kill_node(node)
        path = max(path for path in node.data_directory.glob("log/*.log") if any(path.read_bytes()[:512]))
        contents = path.read_bytes()
        end_offset = -(-len(contents.rstrip(b"\0")) // PAGE_BYTES) * PAGE_BYTES
        path.write_bytes(b"" if fault == "emptied" else
                         contents[:end_offset - 512] + bytes(512) + contents[end_offset:])
        if fault == "deleted":
            path.unlink()
        accept_loss(deployment, node)
    deployment.start_nodes()
    assert node.query("SELECT note FROM items") == [("first-note",)]


@pytest.mark.parametrize("pattern, text", [
    ("state/pages/database.sqlite", "first-note"), ("state/pages/database.sqlite", "SQLite format"),
    ("log/*.log", "127.0.0.1")])
def test_repaired_damage_is_counted_until_the_operator_resets_it(deploy, pattern, text):
    deployment = start_with_schema(deploy, *THREE_NODES)
    node = deployment.nodes[-1]
    stop_current_node(deployment, node)
    flip_stored_bit(max(path for path in node.data_directory.glob(pattern)
                        if text.encode() in path.read_bytes()), text)
    for is_reset in (False, False, True):
        if is_reset:
            (node.data_directory / "has_found_damage").unlink()
        deployment.start_node(node)
        assert query_until_available(node, "SELECT note FROM items") == [("first-note",)]
        wait_until(node.is_healthy, "the node serves")
        assert (node.get_metric("quorate_damaged_reads_total") == 0) == is_reset
        deployment.stop_node(node)


def test_copy_of_a_dropped_log_tail_omits_the_committed_batches(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", needs_emulation=True)
    node = cluster.wait_for_master_in("a")
    node.query("CREATE TABLE images (contents BYTEA)")
    node.query("INSERT INTO images VALUES (%b)", os.urandom(200_000))
    with node.connect() as connection:
        cluster.control("isolate a")
        connection.pgconn.send_query(b"INSERT INTO images VALUES ('dropped-tail')")
        wait_until(lambda: any(b"dropped-tail" in path.read_bytes()
                               for path in node.data_directory.glob("log/*.log")), "the master has logged it")
        cluster.control("kill all")
        connection.close()
    for command in ("heal", "start b", "start c", "wait b", "start a", "wait a"):
        cluster.control(command)
    (path,) = node.data_directory.glob("damaged/tail-*/*.log")
    assert b"dropped-tail" in path.read_bytes()
    assert path.stat().st_size < 100_000


def test_damage_that_no_statement_reads_is_found_and_repaired(deploy):
    deployment = start_with_schema(deploy, *THREE_NODES)
    _, page_node, record_node = deployment.nodes
    for node in (page_node, record_node):
        stop_current_node(deployment, node)
        deployment.start_node(node)
        wait_until(node.is_healthy, f"{node.name} serves")
    flip_stored_bit(find_database_file(page_node), "first-note")
    (path,) = (path for path in record_node.data_directory.glob("state/records/*.ids")
               if b"first-request" in path.read_bytes())
    flip_stored_bit(path, "first-request")
    for node, message in ((page_node, "repaired 1 damaged pages"), (record_node, "received a snapshot")):
        wait_until(lambda: message in node.read_log(), f"{node.name} is repaired", 120)
    deployment.run_command("status", "--wait-seconds", 60)
    deployment.run_command("verify")


def test_damaged_pending_job_does_not_stop_other_jobs(deploy):
    deployment = start_with_schema(deploy)
    (node,) = deployment.nodes
    node.query(f"CREATE PROCEDURE scan(image BYTEA) AS $$ {ENDLESS_QUERY} $$")
    node.query("SELECT enqueue('scan', randomblob(100000))")
    deployment.stop_node(node)
    (path,) = node.data_directory.glob("state/records/*.blob")
    contents = bytearray(path.read_bytes())
    contents[50_000] ^= 1
    path.write_bytes(contents)
    deployment.start_node(node)
    query_until_available(node, "SELECT enqueue('add_item', 'job') WITH (request_id = 'job')")
    wait_until(lambda: node.query("SELECT 1 FROM items WHERE note = 'job'"), "the new job has run")
