"""Known issues of damaged data. Each test states the ideal behavior."""

import contextlib
import os
import shutil
from pathlib import Path

import psycopg
import pytest

from support.database_file import PAGE_BYTES, find_database_file, replace_stored_text
from support.leaked_pages import back_up_after_drop_of_damaged_table
from support.small_disk import start_damaged_node_on_small_disk, try_query
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue")]


def test_row_that_was_altered_under_a_valid_checksum_is_not_served(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a", verify_interval="1000d")
    deployment.start_nodes()
    node = deployment.nodes[1]
    node.query("CREATE TABLE notes AS SELECT 'orig' || 'inal' AS value")
    node.query("SELECT 1")
    deployment.stop_node(node)
    replace_stored_text(node, "original", "modified")
    deployment.start_node(node)
    wait_until(node.is_healthy, f"{node.name} serves")
    with contextlib.suppress(psycopg.OperationalError):
        assert node.query("SELECT value FROM notes") == [("original",)]


def test_pending_job_with_a_damaged_record_ends(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE scans (byte_count INTEGER);"
               "CREATE PROCEDURE scan(image BYTEA) AS $$ INSERT INTO scans VALUES (length(image)) $$")
    # A unique job starts a second after it is queued. On a slow machine it may run before the stop.
    for _ in range(20):
        [(job_id,)] = node.query("SELECT enqueue_unique('scan', randomblob(100000))")
        deployment.stop_node(node)
        if paths := list(node.data_directory.glob("state/records/*.blob")):
            break
        deployment.start_nodes()
    for path in paths:
        contents = bytearray(path.read_bytes())
        contents[50_000] ^= 1
        path.write_bytes(contents)
    deployment.start_nodes()
    wait_until(lambda: try_query(node, f"SELECT job_state({job_id})") == [("failed",)], "the job fails", 8)


def test_copy_of_a_single_node_serves_no_pages_of_two_checkpoints(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE accounts AS "
               "SELECT 100 AS balance, repeat('x', 500) AS padding FROM generate_series(1, 200)")
    deployment.stop_node(node)
    earlier_bytes = find_database_file(node).read_bytes()
    deployment.start_nodes()
    node.query("UPDATE accounts SET balance = 101")
    deployment.stop_node(node)
    shutil.copytree(node.data_directory.rename(tmp_path / "original"), node.data_directory)
    offset = len(earlier_bytes) // PAGE_BYTES // 2 * PAGE_BYTES
    with find_database_file(node).open("r+b") as file:
        file.seek(offset)
        file.write(earlier_bytes[offset:])
    deployment.start_nodes()
    assert try_query(node, "SELECT DISTINCT balance FROM accounts") in (None, [(101,)])


def test_pages_below_a_damaged_page_are_freed_with_their_table(deploy, tmp_path):
    assert "unused pages" not in back_up_after_drop_of_damaged_table(deploy(), tmp_path / "backup")


def test_node_with_a_full_disk_serves_reads(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    node = start_damaged_node_on_small_disk(deployment, tmp_path)
    wait_until(lambda: try_query(node), "c1 serves")
    # The mount exists only in the node's namespace.
    filler = Path(f"/proc/{deployment.get_process_id(node)}/root{node.data_directory}/filler")
    with contextlib.suppress(OSError):
        filler.write_bytes(bytes(64 * 2**20))
    for _ in range(80):  # More than a log segment.
        with contextlib.suppress(psycopg.OperationalError):
            deployment.nodes[0].query("DELETE FROM notes WHERE CAST(body AS BYTEA) = %b", os.urandom(2**20))
    wait_until(lambda: "No space left" in node.read_log(), "the disk is full")
    with node.connect(options="-c quorate.read_consistency=session", connect_timeout=5) as client:
        assert client.execute("SELECT body FROM notes").fetchall() == [("stored note",)]
    assert "restarting" not in node.read_log()
