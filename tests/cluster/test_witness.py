"""By default, a disk is trusted after an outage only if the witness in memory agrees with it."""

import os
import shutil

import pytest

from history.witness_files import find_witness_files, remove_witness_files
from support.disk_faults import DiskFaults
from support.fixtures import run_cluster
from support.membership import roll_back_volume, save_volume, wait_for_reason
from support.waiting import wait_until

CONSENT = "--accept-data-loss"


def create_table(deployment):
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE notes (id INTEGER)")
    for node in deployment.nodes:
        assert node.query("TABLE notes") == []


def insert_row(node, row_id):
    wait_until(node.is_healthy, f"{node.name} serves")
    node.query("INSERT INTO notes VALUES (%s)", row_id)


def expect_wait(node):
    """A node logs its wait only after twice the delay of an automatic resumption."""
    wait_until(lambda: "cannot recover yet" in node.read_log().rpartition("replayed the log")[2],
               f"{node.name} logs its wait")
    assert not node.is_healthy()


def test_restarted_processes_resume_without_a_site(deploy):
    deployment = deploy("a1", "b1", "c1")
    create_table(deployment)
    insert_row(deployment.nodes[0], 1)
    for node in deployment.nodes:
        deployment.kill_node(node)
    for node in deployment.nodes[:2]:
        deployment.start_node(node)
    insert_row(deployment.nodes[1], 2)
    assert deployment.nodes[1].query("TABLE notes") == [(1,), (2,)]


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_rolled_back_site_waits_for_the_absent_one(deploy, tmp_path, has_rebooted):
    deployment = deploy("a1", "b1", "c1")
    a1, b1, c1 = deployment.nodes
    create_table(deployment)
    image = save_volume(deployment, b1, tmp_path / "image")
    wait_until(b1.is_healthy, "b1 serves")
    deployment.stop_node(c1)
    insert_row(a1, 1)
    deployment.kill_node(a1)
    roll_back_volume(deployment, b1, image)
    if has_rebooted:
        remove_witness_files(b1.data_directory)
    for node in (b1, c1):
        deployment.start_node(node)
    wait_for_reason(b1, "a1")
    expect_wait(b1)
    deployment.start_node(a1)
    for node in deployment.nodes:
        wait_until(node.is_healthy, f"{node.name} serves")
        assert node.query("TABLE notes") == [(1,)]


@pytest.mark.parametrize("uses_command", [False, True])
def test_sole_voter_waits_after_a_rollback_until_the_loss_is_accepted(deploy, tmp_path, uses_command):
    deployment = deploy()
    [node] = deployment.nodes
    create_table(deployment)
    image = save_volume(deployment, node, tmp_path / "image")
    insert_row(node, 1)
    roll_back_volume(deployment, node, image)
    for _ in range(2):
        deployment.start_node(node)
        wait_for_reason(node, "lost data")
        deployment.kill_node(node)
    if not uses_command:
        (node.data_directory / "has_lost_commits").unlink()
    deployment.start_node(node)
    if uses_command:
        wait_for_reason(node, "lost data")
        deployment.run_command("trust-disk", CONSENT)
    insert_row(node, 2)
    assert node.query("TABLE notes") == [(2,)]


def test_non_voter_detects_that_rebooted_voters_were_rolled_back(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1", "c2")
    deployment.config_file.write_text(deployment.config_file.read_text() + "voter = false\n")
    *voters, non_voter = deployment.nodes
    create_table(deployment)
    for node in voters:
        deployment.kill_node(node)
        shutil.copytree(node.data_directory, tmp_path / node.name)
    for node in voters:
        deployment.start_node(node)
    insert_row(voters[0], 1)
    wait_until(non_voter.is_healthy, "c2 serves")
    assert non_voter.query("TABLE notes") == [(1,)]
    deployment.stop_node(non_voter)
    for node in voters:
        roll_back_volume(deployment, node, tmp_path / node.name)
        remove_witness_files(node.data_directory)
    for node in voters:
        deployment.start_node(node)
    insert_row(voters[0], 2)
    deployment.start_node(non_voter)
    wait_until(lambda: non_voter.get_status().get("alarm"), "c2 has an alarm")


def run_without_volume(deployment, node):
    """Runs the stopped node once with an empty data directory, as if its volume were detached."""
    volume = node.data_directory.rename(node.data_directory.with_name("detached"))
    deployment.start_node(node)
    wait_until(lambda: node.get_status().get("wait_reason"), f"{node.name} waits")
    deployment.kill_node(node)
    shutil.rmtree(node.data_directory)
    volume.rename(node.data_directory)


def test_rollback_is_detected_after_a_start_without_the_volume(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    create_table(deployment)
    image = save_volume(deployment, node, tmp_path / "image")
    insert_row(node, 1)
    deployment.kill_node(node)
    run_without_volume(deployment, node)
    roll_back_volume(deployment, node, image)
    deployment.start_node(node)
    wait_until(lambda: node.is_healthy() or node.get_status().get("wait_reason"), "a1 serves or waits")
    assert not node.is_healthy()
    wait_for_reason(node, "lost data")


def test_disk_is_trusted_after_a_start_without_the_volume(deploy):
    deployment = deploy("a1", "b1", "c1")
    create_table(deployment)
    for node in deployment.nodes:
        deployment.kill_node(node)
    run_without_volume(deployment, deployment.nodes[0])
    for node in deployment.nodes[:2]:
        deployment.start_node(node)
    insert_row(deployment.nodes[0], 1)


def test_disk_is_trusted_after_kills_during_writes_of_the_consensus_state(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    node = deployment.nodes[0]
    create_table(deployment)
    for member in deployment.nodes:
        deployment.kill_node(member)
    # The first run is killed after the rename of the file, and the second before it.
    for index, pattern in enumerate([str(node.data_directory), "*/consensus.tmp"]):
        faults = DiskFaults(tmp_path / f"faults_{index}")
        with faults.hang_calls("flush", pattern, "consensus_state"):
            deployment.start_node(node, env=faults.environment)
            wait_until(lambda: faults.has_injected("flush"), "a1 writes its consensus state")
            deployment.kill_node(node)
    for member in deployment.nodes[:2]:
        deployment.start_node(member)
    insert_row(node, 1)


def test_witness_needs_a_tmpfs(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_node(node, env={**os.environ, "RUNTIME_DIRECTORY": "/proc"})
    wait_until(lambda: node.is_healthy() and "its directory is not on a tmpfs" in node.read_log(),
               "a1 warns and serves")


def test_witness_files_do_not_accumulate(deploy):
    with run_cluster("--layout", "1,1,1") as cluster:
        assert len(find_witness_files(cluster.config_file.parent)) == 3
    assert find_witness_files(cluster.config_file.parent) == []

    deployment = deploy("a1", "b1", "c1")
    directory = deployment.config_file.parent
    deployment.start_nodes()
    deployment.run_command("remove-node", "--node", "c1")
    removed_node = deployment.nodes[2]
    wait_until(lambda: len(removed_node.get_status().get("members", [])) == 2, "c1 knows of its removal")
    for node in deployment.nodes:
        deployment.stop_node(node)
    assert len(find_witness_files(directory)) == 2
    directory.rename(directory.with_name("moved"))
    deploy().start_nodes()
    directory.with_name("moved").rename(directory)
    assert find_witness_files(directory) == []
