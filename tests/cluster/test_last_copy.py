"""Fault sequences in which one node's log holds the last copy of an acknowledged write."""

import os
import shutil
import signal
import sqlite3
import time
from contextlib import closing

import pytest

from history.witness_files import remove_witness_files
from support.database_file import find_database_file, flip_stored_bit
from support.membership import trust_disks_after_outage
from support.waiting import wait_until

SINGLE_NODE = ("a1",)
THREE_NODES = ("a1", "b1", "c1")
OBSERVATION_TIME_S = 5  # Longer than the delay after which restarted voters trust their disks.


def start_with_checkpoint(deploy, node_names):
    """Every node's checkpoint holds one row in each of the tables items and others."""
    deployment = deploy(*node_names)
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE items (value TEXT); INSERT INTO items VALUES ('old-item'); "
                              "CREATE TABLE others (value TEXT); INSERT INTO others VALUES ('old-other')")
    check_item(deployment, "old-item")
    for node in deployment.nodes:
        deployment.stop_node(node)
    deployment.start_nodes()
    return deployment


def check_item(deployment, expected_value):
    for node in deployment.nodes:
        wait_until(node.is_healthy, f"{node.name} serves")
        assert node.query("SELECT value FROM items") == [(expected_value,)]


def update_item_and_kill(deployment, nodes):
    nodes[0].query("UPDATE items SET value = 'new-item'")
    for node in nodes:
        deployment.kill_node(node)


def start_pair(deployment, first, second):
    for node in (first, second):
        deployment.start_node(node)
    wait_until(lambda: first.is_healthy() and second.is_healthy(), "both nodes serve")


def start_and_check_none_serves(deployment, nodes):
    for node in nodes:
        deployment.start_node(node)
    wait_until(lambda: all(node.get_status() for node in nodes), "the nodes run")
    deadline = time.monotonic() + OBSERVATION_TIME_S
    while time.monotonic() < deadline:
        assert not any(node.is_healthy() for node in nodes)
        time.sleep(0.05)


def test_single_node_without_its_log_waits_for_the_operator(deploy, tmp_path):
    deployment = start_with_checkpoint(deploy, SINGLE_NODE)
    (node,) = deployment.nodes
    update_item_and_kill(deployment, [node])
    shutil.rmtree(node.data_directory / "log")
    output = deployment.run_command("backup", "--node", node.name, "--data-dir", node.data_directory,
                                    "--output", tmp_path / "backup", expected_exit_code=1)
    for _ in range(2):  # The first start creates another log.
        deployment.start_node(node)
        wait_until(lambda: node.is_healthy() or "lost data" in str(node.get_status()), "recovery has begun")
        assert not node.is_healthy()
        deployment.kill_node(node)
    assert "may lack acknowledged writes" in output
    (node.data_directory / "has_lost_commits").unlink()
    deployment.start_nodes()
    assert node.query("SELECT value FROM others") == [("old-other",)]


@pytest.mark.parametrize("deleted_names", [("log",), ("log", "state")], ids="+".join)
def test_voter_without_its_log_forms_no_quorum_with_a_lagging_voter(deploy, deleted_names):
    deployment = start_with_checkpoint(deploy, THREE_NODES)
    intact, damaged, lagging = deployment.nodes
    deployment.stop_node(lagging)
    update_item_and_kill(deployment, [intact, damaged])
    for name in deleted_names:
        shutil.rmtree(damaged.data_directory / name)
    start_and_check_none_serves(deployment, [damaged, lagging])
    deployment.start_node(intact)
    check_item(deployment, "new-item")


@pytest.mark.parametrize("node_names", [SINGLE_NODE, THREE_NODES])
def test_last_entry_survives_while_no_node_can_replay_it(deploy, node_names):
    deployment = start_with_checkpoint(deploy, node_names)
    update_item_and_kill(deployment, deployment.nodes)
    for node in deployment.nodes:
        flip_stored_bit(find_database_file(node), "old-item")
    start_and_check_none_serves(deployment, deployment.nodes)
    for node in deployment.nodes:
        deployment.kill_node(node)
        flip_stored_bit(find_database_file(node), "nld-item")
    deployment.start_nodes()
    check_item(deployment, "new-item")


def test_export_ends_before_an_entry_that_needs_a_damaged_page(deploy, tmp_path):
    deployment = start_with_checkpoint(deploy, SINGLE_NODE)
    (node,) = deployment.nodes
    node.query("UPDATE others SET value = 'new-other'")
    update_item_and_kill(deployment, [node])
    flip_stored_bit(find_database_file(node), "old-item")
    output_file = tmp_path / "export.sqlite"
    output = deployment.run_command("export", "--node", node.name, "--data-dir", node.data_directory,
                                    "--output", output_file, expected_exit_code=1)
    assert "ends before it" in output
    with closing(sqlite3.connect(output_file)) as database:
        assert database.execute("SELECT value FROM others").fetchall() == [("new-other",)]


@pytest.mark.parametrize("needs_snapshot", [False, True])
@pytest.mark.parametrize("knows_commit", [False, True])
def test_absent_voter_keeps_a_write_that_a_rollback_of_a_second_site_lost(
        deploy, tmp_path, knows_commit, needs_snapshot):
    deployment = start_with_checkpoint(deploy, THREE_NODES)
    deployment.set_keys(log_retention="1MiB")
    trust_disks_after_outage(deployment)
    absent, rolled_back, lagging = deployment.nodes
    # After a restart, the lagging voter would know a later incarnation, and detect the rollback.
    process_id = deployment.get_process_id(rolled_back)
    os.kill(process_id, signal.SIGSTOP)
    os.waitpid(process_id, os.WUNTRACED)
    shutil.copytree(rolled_back.data_directory, tmp_path / "copy")
    os.kill(process_id, signal.SIGCONT)
    check_item(deployment, "old-item")
    deployment.stop_node(lagging)
    absent.query("UPDATE items SET value = 'new-item'")
    (deployment.stop_node if knows_commit else deployment.kill_node)(absent)
    deployment.kill_node(rolled_back)
    for name in ("log", "state"):  # The lock file keeps its inode, so the rollback is undetectable.
        shutil.rmtree(rolled_back.data_directory / name)
    remove_witness_files(rolled_back.data_directory)
    shutil.copytree(tmp_path / "copy", rolled_back.data_directory, dirs_exist_ok=True)
    for _ in range(2 if needs_snapshot else 0):  # Each stop writes a checkpoint, which trims the log.
        start_pair(deployment, rolled_back, lagging)
        for _ in range(10):
            lagging.query("UPDATE others SET value = %s", os.urandom(2**19).hex())
        for node in (rolled_back, lagging):
            deployment.stop_node(node)
    start_pair(deployment, rolled_back, lagging)

    deployment.start_node(absent)
    wait_until(lambda: absent.is_healthy() or "that the cluster lacks" in absent.read_log(),
               "the absent voter has compared its history")
    deployment.stop_node(absent)
    has_alarm = "that the cluster lacks" in absent.read_log()
    assert has_alarm or not knows_commit
    paths = absent.data_directory.glob("log/*.log" if has_alarm else "damaged/tail-*/*.log")
    assert any(b"new-item" in path.read_bytes() for path in paths)
