"""After a power loss, only the master has the earlier release's last log, and executes it for the others."""

import contextlib
import re
import shutil
import subprocess

import psycopg
import pytest

from support.database_file import find_database_file
from support.uncommitted_tail import write_uncommitted_tail
from support.upgrade_database import PREVIOUS_BINARY
from support.waiting import wait_until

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


def start_previous_release(deployment, nodes):
    for node in nodes:
        deployment.start_node(node, PREVIOUS_BINARY)
    wait_until(lambda: all(node.is_healthy() for node in nodes), "the nodes serve")


def write_nothing(connection):
    """Returns the index of the command."""
    connection.execute("UPDATE notes SET body = body")
    return int(connection.execute("SHOW quorate.commit_index").fetchone()[0])


@pytest.mark.parametrize("has_equal_index, is_killed", [(False, False), (False, True), (True, True)])
@pytest.mark.parametrize("is_master_first", [False, True])
def test_second_attempt_keeps_the_writes_since_the_first(deployment, has_equal_index, is_killed,
                                                         is_master_first):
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
    start_previous_release(deployment, followers)
    upgraded_index = int(re.search(r"log from index \d+ to (\d+)", master.read_log())[1])
    with followers[0].connect() as connection:
        while has_equal_index and write_nothing(connection) < upgraded_index:
            followers[1].query("SELECT * FROM notes")
    followers[1].query("SELECT * FROM notes")
    for node in sorted(followers, key=lambda node: node.get_status()["role"] == "master"):
        deployment.stop_node(node)
    start_previous_release(deployment, followers)
    followers[0].query("INSERT INTO receipts VALUES ('acknowledged')")
    end_node = deployment.kill_node if is_killed else deployment.stop_node
    for node in followers:
        end_node(node)

    for node in followers:
        node.log_file.write_text("")
    if is_master_first:
        deployment.start_node(master)
    processes = [deployment.start_node(node) for node in followers]
    if not is_master_first:
        if not is_killed:  # The master most likely connects between a follower's two requests for reports.
            wait_until(lambda: "waiting for the other nodes" in followers[0].read_log(), "a follower waits")
        deployment.start_node(master)
    for node, process in zip(followers, processes):
        # After a late election, its checkpoint is past the master's, and needs no snapshot.
        wait_until(lambda: process.poll() == 1 or (has_equal_index and node.get_status()), "the node decides")
        assert has_equal_index or f"node {master.name} was upgraded" in node.read_log()
    for node in deployment.nodes:
        deployment.kill_node(node)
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


def restart_previous_release(deployment):
    for node in deployment.nodes:
        node.query("SELECT * FROM notes")
    for node in deployment.nodes:
        deployment.stop_node(node)
    deployment.start_nodes(PREVIOUS_BINARY)


def damage_page(node, marker):
    path = find_database_file(node)
    assert marker in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(marker, marker[::-1]))


def test_followers_upgrade_if_the_master_cannot_execute_its_log(deployment):
    deployment.nodes[0].query("INSERT INTO receipts VALUES ('first')")
    restart_previous_release(deployment)
    deployment.nodes[0].query("INSERT INTO receipts VALUES ('second')")
    master = write_uncommitted_tail(deployment, UNCOMMITTED_WRITE, write_count=1)
    damage_page(master, b"first")
    deployment.start_nodes()
    assert master.query("SELECT * FROM receipts") == [("first",), ("second",)]


def test_node_that_cannot_migrate_a_table_serves_only_after_a_snapshot(deployment):
    node = deployment.nodes[0]
    with node.connect() as connection:
        connection.execute("""CREATE TABLE visits (time_text TEXT,
                                  year TEXT GENERATED ALWAYS AS (strftime('%Y', time_text)) STORED);
                              CREATE INDEX by_year ON visits (year, upper('key' || time_text));
                              INSERT INTO visits VALUES ('2026-01-02 10:00:00+00')""")
    restart_previous_release(deployment)
    for stopped_node in deployment.nodes:
        deployment.stop_node(stopped_node)
    damage_page(node, b"KEY2026")
    node.log_file.write_text("")
    deployment.start_nodes()
    assert "receiving a snapshot" in node.read_log().partition("serves SQL")[0]
    assert node.query("SELECT year FROM visits") == [("2026",)]


def test_upgrade_does_not_wait_for_a_voter_that_the_log_has_removed(deployment):
    restart_previous_release(deployment)
    removed_node = deployment.nodes.pop()
    subprocess.run([PREVIOUS_BINARY, "remove-node", "--config", deployment.config_file,
                    "--node", removed_node.name], check=True)
    deployment.kill_node(removed_node)
    deployment.config_file.write_text(deployment.config_file.read_text().rpartition("[[nodes]]")[0])
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "the nodes serve")
    deployment.nodes[0].query("INSERT INTO receipts VALUES ('acknowledged')")
    for node in deployment.nodes:
        deployment.kill_node(node)
    deployment.start_nodes()
    assert deployment.nodes[1].query("SELECT * FROM receipts") == [("acknowledged",)]


@pytest.mark.parametrize("statements", [
    ["CREATE TABLE fees (amount NUMERIC)", "INSERT INTO fees VALUES (1.10)"],
    ["CREATE TABLE fees (amount NUMERIC); INSERT INTO fees VALUES (1.10)"]],
    ids=["logged_commit", "last_batch"])
def test_second_attempt_ends_after_the_same_history_has_continued(deployment, statements):
    *earlier_nodes, upgraded_node = deployment.nodes
    upgraded_node.query("CREATE TABLE bills (id SERIAL, amount NUMERIC); INSERT INTO bills VALUES (1, 1.50)")
    for node in earlier_nodes:
        node.query("SELECT * FROM bills")
    for node in earlier_nodes:
        deployment.kill_node(node)
        (node.data_directory / "incoming").touch()  # The node cannot receive a snapshot.
    deployment.stop_node(upgraded_node)
    for node in deployment.nodes:
        deployment.start_node(node)
    wait_until(upgraded_node.get_status, "c1 has upgraded")
    for node in deployment.nodes:
        deployment.kill_node(node)
    for node in earlier_nodes:
        (node.data_directory / "incoming").unlink()
    start_previous_release(deployment, earlier_nodes)
    for statement in statements:
        earlier_nodes[0].query(statement)
    for node in earlier_nodes:
        deployment.kill_node(node)
    processes = [deployment.start_node(node) for node in deployment.nodes]
    wait_until(lambda: all(process.poll() == 1 for process in processes[:2]), "a1 and b1 refuse the upgrade")
    assert any("node c1 was upgraded" in node.read_log() for node in earlier_nodes)
    for node in deployment.nodes:
        deployment.kill_node(node)
    shutil.rmtree(upgraded_node.data_directory)
    deployment.start_nodes()
    assert upgraded_node.query("SELECT amount::text FROM fees") == [("1.10",)]
