"""After a power loss, the master alone has the longest log of 2843095, and executes it for the others."""

import contextlib
import os
import shutil
from pathlib import Path

import psycopg
import pytest

from support.database_file import find_database_file
from support.uncommitted_tail import write_uncommitted_tail
from support.waiting import wait_until

pytestmark = pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ,
                                reason="needs QUORATE_PREVIOUS_BINARY")

PREVIOUS_BINARY = Path(os.environ.get("QUORATE_PREVIOUS_BINARY", ""))
SCHEMA = "CREATE TABLE receipts (label TEXT); CREATE TABLE notes AS SELECT 'unread' AS body"
UNCOMMITTED_WRITE = "INSERT INTO receipts VALUES ('uncommitted')"


@pytest.fixture
def deployment(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes(PREVIOUS_BINARY)
    deployment.nodes[0].query(SCHEMA)
    for node in deployment.nodes:
        node.query("SELECT * FROM notes")
    return deployment


def test_second_attempt_keeps_the_writes_since_the_first(deployment):
    master = write_uncommitted_tail(deployment, UNCOMMITTED_WRITE, write_count=20)
    followers = [node for node in deployment.nodes if node is not master]
    for node in followers:
        (node.data_directory / "incoming").touch()  # The node cannot receive a snapshot.
    for node in deployment.nodes:
        deployment.start_node(node)
    wait_until(master.get_status, "the master has upgraded")
    for node in deployment.nodes:
        deployment.kill_node(node)
    for node in followers:
        (node.data_directory / "incoming").unlink()
        deployment.start_node(node, PREVIOUS_BINARY)
    wait_until(lambda: all(node.is_healthy() for node in followers), "the followers serve")
    followers[0].query("INSERT INTO receipts VALUES ('acknowledged')")
    for node in followers:
        deployment.stop_node(node)

    deployment.start_node(master)
    for node in followers:
        assert deployment.start_node(node).wait(60) == 1
        assert f"node {master.name} was upgraded" in node.read_log()
    deployment.kill_node(master)
    shutil.rmtree(master.data_directory)
    deployment.start_nodes()
    assert master.query("SELECT * FROM receipts") == [("acknowledged",)]


def try_read_notes(node):
    with contextlib.suppress(psycopg.OperationalError):
        return node.query("SELECT * FROM notes")


def test_damaged_page_of_the_master_is_repaired(deployment):
    for node in deployment.nodes:
        deployment.stop_node(node)
    deployment.start_nodes(PREVIOUS_BINARY)
    deployment.nodes[0].query("INSERT INTO receipts VALUES ('acknowledged')")
    path = find_database_file(write_uncommitted_tail(deployment, UNCOMMITTED_WRITE, write_count=1))
    path.write_bytes(path.read_bytes().replace(b"unread", b"UNREAD"))

    deployment.start_nodes()
    for node in deployment.nodes:
        wait_until(lambda: try_read_notes(node) == [("unread",)], f"{node.name} is intact")
