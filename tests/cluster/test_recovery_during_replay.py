"""A node that replays its log is not lost, and any survivor of a forced quorum stops the removed nodes."""

import contextlib
import time

import pytest

from history.witness_files import remove_witness_files
from support.cluster import Cluster
from support.disk_faults import DiskFaults
from support.membership import (add_nodes, allow_single_site, roll_back_volume, save_volume, share_secret,
                                split_tables, trust_disks_after_outage, wait_for_reason)
from support.waiting import wait_until

CONSENT = "--accept-data-loss"
SIX_VOTERS = ("a1", "a2", "b1", "b2", "c1", "c2")


def create_table(deployment):
    """Leaves the table's pages in a checkpoint, so that the replay of a later write must read them."""
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE notes (id INTEGER PRIMARY KEY); INSERT INTO notes VALUES (1)")
    for node in deployment.nodes:
        assert node.query("TABLE notes") == [(1,)]
    for node in deployment.nodes:
        deployment.stop_node(node)
    deployment.start_nodes()


def insert_row(nodes):
    wait_until(lambda: Cluster.find_master(nodes), "the nodes agree on a master")
    nodes[0].query("INSERT INTO notes VALUES (2)")
    for node in nodes:
        assert node.query("TABLE notes") == [(1,), (2,)]


@contextlib.contextmanager
def stall_replay(deployment, node, directory):
    """Starts node, whose replay lasts until the end of the block."""
    faults = DiskFaults(directory)
    with faults.hang_calls("read", "*/database.sqlite", "replay*"):
        deployment.start_node(node, env=faults.environment)
        wait_until(lambda: faults.has_injected("read") and node.get_status(), f"{node.name} replays its log")
        yield


def check_rows(nodes):
    for node in nodes:
        wait_until(node.is_healthy, f"{node.name} serves")
        assert node.query("TABLE notes") == [(1,), (2,)]


def test_restarted_voters_wait_for_the_replay_of_a_more_recent_log(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    trust_disks_after_outage(deployment)
    a1, b1, c1 = deployment.nodes
    create_table(deployment)
    image = save_volume(deployment, b1, tmp_path / "image")
    wait_until(b1.is_healthy, "b1 serves")
    deployment.kill_node(c1)
    insert_row([a1, b1])
    deployment.kill_node(a1)
    roll_back_volume(deployment, b1, image)
    remove_witness_files(b1.data_directory)
    with stall_replay(deployment, a1, tmp_path / "faults"):
        for node in (b1, c1):
            deployment.start_node(node)
        for node in (b1, c1):  # A node logs its wait only after twice the delay of an automatic resumption.
            wait_until(lambda: "a1, which is replaying" in node.read_log(), f"{node.name} logs its wait")
        assert "a1 run but do not answer" in deployment.run_command(
            "trust-disk", CONSENT, "--timeout-seconds", 0, expected_exit_code=1)
    check_rows(deployment.nodes)


def test_force_quorum_waits_for_a_replaying_survivor(deploy, tmp_path):
    deployment = deploy(*SIX_VOTERS)
    c1, c2 = deployment.nodes[4:]
    create_table(deployment)
    deployment.kill_node(c2)
    insert_row(deployment.nodes[:5])
    for node in deployment.nodes[:5]:
        deployment.kill_node(node)
    deployment.start_node(c2)
    with stall_replay(deployment, c1, tmp_path / "faults"):
        wait_for_reason(c2, "waits for")
        assert "c1 run but do not answer" in deployment.run_command(
            "force-quorum", CONSENT, "--timeout-seconds", 0, expected_exit_code=1)
    deployment.run_command("force-quorum", CONSENT)
    check_rows([c1, c2])


def test_force_quorum_counts_no_replacement_at_another_address(deploy):
    deployment, replacements = deploy("a1", "b1", "c1"), deploy("a1", "b1", "c1")
    survivor = deployment.nodes[2]
    create_table(deployment)
    insert_row(deployment.nodes)
    for node in deployment.nodes[:2]:
        deployment.kill_node(node)
    share_secret(deployment, replacements)
    tables = split_tables(replacements)[:3] + split_tables(deployment)[3:]
    replacements.config_file.write_text("".join(tables))
    for node in replacements.nodes[:2]:
        replacements.start_node(node)
        wait_for_reason(node, "waits")
    wait_until(lambda: not survivor.get_status()["master"], "c1 has no master")
    time.sleep(1)  # A node refuses the command within a second of its master's last message.
    assert "without a1, b1" in replacements.run_command("force-quorum", CONSENT)
    check_rows([survivor])


@pytest.mark.parametrize("is_survivor_replaying", [False, True])
def test_removed_nodes_stop_although_they_do_not_know_the_master(deploy, tmp_path, is_survivor_replaying):
    deployment, addition = deploy("a1", "b1", "c1"), deploy("d1", "e1")
    trust_disks_after_outage(deployment)
    allow_single_site(deployment)
    *removed_nodes, survivor = deployment.nodes
    create_table(deployment)
    deployment.stop_node(survivor)
    wait_until(lambda: Cluster.find_master(removed_nodes), "a1 and b1 have a master")
    removed_nodes[0].query("INSERT INTO notes VALUES (3)")
    for node in removed_nodes:
        deployment.stop_node(node)
    deployment.start_node(survivor)
    wait_for_reason(survivor, "force-quorum")
    deployment.run_command("force-quorum", CONSENT)
    add_nodes(deployment, addition)
    addition.run_command("transfer-master", "--to", "d1")
    insert_row([survivor, *addition.nodes])
    with contextlib.ExitStack() as stack:
        if is_survivor_replaying:
            deployment.kill_node(survivor)
            stack.enter_context(stall_replay(deployment, survivor, tmp_path / "faults"))
        for node in removed_nodes:
            deployment.start_node(node)
        for node in removed_nodes:
            wait_until(lambda: "force-quorum" in (node.get_status().get("alarm") or ""),
                       f"{node.name} has an alarm")
    check_rows([survivor, *addition.nodes])
