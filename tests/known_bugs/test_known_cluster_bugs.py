"""Known issues of identity, recovery and trust. Each test states the ideal behavior."""

import shutil

import pytest

from support.membership import add_nodes, replace_machine, restart_followers_after_removal, split_tables
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue")]
OBSERVATION_S = 8


def test_disk_image_of_a_former_sole_voter_does_not_commit_alone(deploy, tmp_path):
    deployment, addition = deploy("a1"), deploy("b1", "c1")
    [node] = deployment.nodes
    deployment.start_nodes()
    deployment.stop_node(node)
    copy = shutil.copytree(node.data_directory, tmp_path / "copy")
    deployment.start_nodes()
    add_nodes(deployment, addition)
    for peer in addition.nodes:
        addition.kill_node(peer)
    (node.data_directory / "lock").replace(copy / "lock")  # A disk image keeps the inode numbers.
    replace_machine(deployment, node)
    copy.rename(node.data_directory)
    deployment.start_node(node)
    with pytest.raises(TimeoutError):
        wait_until(node.is_healthy, "a1 serves alone", OBSERVATION_S)


def test_new_machine_that_lists_only_former_peers_rejoins(deploy):
    deployment, addition, former_peer = deploy("a1"), deploy("b1", "c1"), deploy("a2")
    [node] = deployment.nodes
    deployment.start_nodes()
    add_nodes(deployment, addition)
    replace_machine(deployment, node)
    deployment.config_file.write_text("".join(split_tables(deployment) + split_tables(former_peer)[1:]))
    deployment.start_node(node)
    wait_until(node.is_healthy, "a1 has joined", OBSERVATION_S)


def test_two_voters_restart_together_while_a_site_is_down(deploy):
    deployment = deploy("a1", "a2", "b1", "b2", "c1", "c2")
    deployment.start_nodes()
    for node in deployment.nodes[2:]:
        deployment.kill_node(node)
    for node in deployment.nodes[2:4]:
        deployment.start_node(node)
    wait_until(deployment.nodes[2].is_healthy, "b1 serves", OBSERVATION_S)


def test_restart_after_a_crash_needs_no_replay(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    with node.connect() as connection:
        connection.execute("CREATE TABLE receipts (id INTEGER)")
        index = int(connection.info.parameter_status("quorate.commit_index"))
    deployment.kill_node(node)
    deployment.start_node(node)
    assert wait_until(node.get_status, "a1 answers")["checkpoint_index"] >= index


def test_single_site_restarts_although_its_file_lists_a_node_of_another_site(deploy):
    followers = restart_followers_after_removal(deploy("a1", "a2", "a3", "b1"))
    wait_until(lambda: all(node.is_healthy() for node in followers), "the followers serve", OBSERVATION_S)
