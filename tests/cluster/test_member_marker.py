"""The *.member file tells a wipe from a missing mount, and a restart from a rollback."""

import dataclasses
import shutil
import subprocess

import pytest

from history.witness_files import remove_witness_files
from support.cluster import BINARY
from support.frozen_clock import freeze_monotonic_clock
from support.membership import add_nodes, allow_single_site, replace_machine, wait_for_marker, wait_for_reason
from support.waiting import wait_until

CREATE_TABLE = "CREATE TABLE receipts (id INTEGER)"


def copy_sole_voter(deployment, output_directory):
    """Creates a table, and returns a copy of the stopped node's data directory."""
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query(CREATE_TABLE)
    wait_for_marker(deployment, node)
    deployment.stop_node(node)
    return shutil.copytree(node.data_directory, output_directory)


def grow_sole_voter(deployment, addition):
    """Returns once the sole voter's marker has recorded every added voter."""
    [node] = deployment.nodes
    marker = wait_for_marker(deployment, node)
    add_nodes(deployment, addition)
    wait_until(lambda: f"{marker} records {len(addition.nodes)} other voters" in node.read_log(),
               "the marker is current")


@pytest.mark.parametrize("names", [["a1"], ["a1", "b1", "c1"]], ids=len)
def test_deleted_directories_form_a_new_cluster(deploy, names):
    deployment = deploy(*names)
    for _ in range(2):
        deployment.start_nodes()
        deployment.nodes[0].query(CREATE_TABLE)
        for node in deployment.nodes:
            wait_for_marker(deployment, node)
        for node in deployment.nodes:
            deployment.kill_node(node)
            shutil.rmtree(node.data_directory)


def test_missing_bind_mount_forms_no_new_cluster(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    disk, wrapper = tmp_path / "disk", tmp_path / "run_with_mount"
    disk.mkdir()
    node.data_directory.mkdir()
    mount = f"mount --bind {disk} {node.data_directory}"
    if subprocess.run(f"unshare --map-root-user --mount {mount}", shell=True).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    wrapper.write_text(
        f"""#!/bin/sh\nexec unshare --map-root-user --mount sh -c '{mount} && exec "$@"' sh {BINARY} "$@" """)
    wrapper.chmod(0o700)
    deployment.start_nodes(wrapper)
    node.query(CREATE_TABLE)
    wait_for_marker(deployment, node)
    deployment.kill_node(node)
    deployment.start_node(node)
    wait_for_reason(node, "mount its disk")
    deployment.kill_node(node)
    deployment.start_nodes(wrapper)
    assert node.query("SELECT id FROM receipts") == []


@pytest.mark.parametrize("overwrites_files", [False, True])
def test_copy_of_a_former_sole_voter_waits_for_the_other_voters(deploy, tmp_path, overwrites_files):
    deployment, addition = deploy("a1"), deploy("b1", "c1")
    [node] = deployment.nodes
    copy = copy_sole_voter(deployment, tmp_path / "copy")
    deployment.start_nodes()
    grow_sole_voter(deployment, addition)
    node.query("INSERT INTO receipts VALUES (1)")
    deployment.kill_node(node)
    for peer in addition.nodes:
        addition.kill_node(peer)

    if overwrites_files:  # The lock file keeps its inode, so the directory does not show that it is a copy.
        for name in ("log", "state"):
            shutil.rmtree(node.data_directory / name)
    else:
        shutil.rmtree(node.data_directory)
    shutil.copytree(copy, node.data_directory, dirs_exist_ok=True)
    remove_witness_files(node.data_directory)
    deployment.start_node(node)
    wait_for_reason(node, "may predate the addition of a voter")
    addition.start_nodes()
    wait_until(node.is_healthy, "a1 has caught up")
    assert node.query("SELECT id FROM receipts") == [(1,)]


def test_empty_node_with_an_outdated_cluster_file_rejoins(deploy):
    deployment, addition = deploy("a1"), deploy("b1", "c1")
    [node] = deployment.nodes
    deployment.start_nodes()
    grow_sole_voter(deployment, addition)
    node.query(f"{CREATE_TABLE}; INSERT INTO receipts VALUES (1)")
    deployment.kill_node(node)
    for peer in addition.nodes:
        addition.kill_node(peer)

    shutil.rmtree(node.data_directory)
    deployment.start_node(node)
    wait_for_reason(node, "has held a cluster's data")
    addition.start_nodes()
    wait_until(node.is_healthy, "a1 has caught up")
    assert node.query("SELECT id FROM receipts") == [(1,)]


@pytest.mark.parametrize("is_new_machine", [False, True])
def test_copy_of_a_former_sole_voter_waits_at_another_location(deploy, tmp_path, is_new_machine):
    deployment, addition = deploy("a1"), deploy("b1", "c1")
    [node] = deployment.nodes
    copy = copy_sole_voter(deployment, tmp_path / "copy")
    deployment.start_nodes()
    grow_sole_voter(deployment, addition)
    node.query("INSERT INTO receipts VALUES (1)")
    for peer in addition.nodes:
        addition.kill_node(peer)

    if is_new_machine:
        replace_machine(deployment, node)
        copy.rename(node.data_directory)
    else:
        deployment.kill_node(node)
        node = dataclasses.replace(node, data_directory=copy)
    # Only the first start detects the copy.
    for _ in range(2):
        deployment.start_node(node)
        wait_for_reason(node, "may predate the addition of a voter")
        deployment.kill_node(node)
    deployment.start_node(node)
    addition.start_nodes()
    wait_until(node.is_healthy, "a1 has caught up")
    assert node.query("SELECT id FROM receipts") == [(1,)]


@pytest.mark.parametrize("copies_marker", [False, True])
def test_sole_voter_moves_to_a_new_machine(deploy, tmp_path, copies_marker):
    deployment = deploy()
    copy = copy_sole_voter(deployment, tmp_path / "copy")
    node = deployment.nodes[0] = dataclasses.replace(deployment.nodes[0], data_directory=copy)
    marker = wait_for_marker(deployment, node)
    original_marker = marker.rename(tmp_path / "marker")
    deployment.start_node(node)
    wait_for_reason(node, "may predate the addition of a voter")
    deployment.stop_node(node)
    assert f"delete {copy / 'member'}" in node.read_log()
    if copies_marker:
        shutil.copy(original_marker, marker)
    else:
        (copy / "member").unlink()
    deployment.start_nodes()
    assert node.query("SELECT id FROM receipts") == []


def test_marker_of_a_new_machine_detects_a_copy_of_a_former_sole_voter(deploy, tmp_path):
    deployment, addition = deploy("a1"), deploy("b1", "c1")
    [node] = deployment.nodes
    copy = copy_sole_voter(deployment, tmp_path / "copy")
    deployment.start_nodes()
    grow_sole_voter(deployment, addition)
    replace_machine(deployment, node)
    first_cluster_file = deployment.config_file.read_text()
    shutil.copy(addition.config_file, deployment.config_file)
    deployment.start_nodes()
    wait_for_marker(deployment, node)
    deployment.kill_node(node)
    for peer in addition.nodes:
        addition.kill_node(peer)

    shutil.rmtree(node.data_directory)
    copy.rename(node.data_directory)
    deployment.config_file.write_text(first_cluster_file)
    deployment.start_node(node)
    wait_for_reason(node, "may predate the addition of a voter")


def test_copies_of_a_single_site_start_after_two_machines_were_replaced(deploy, tmp_path):
    deployment = deploy("a1", "a2", "a3")
    allow_single_site(deployment)
    deployment.start_nodes()
    deployment.nodes[0].query(CREATE_TABLE)
    for node in deployment.nodes:
        deployment.kill_node(node)
        shutil.copytree(node.data_directory, tmp_path / "copies" / node.name)
    deployment.start_nodes()
    deployment.nodes[0].query("INSERT INTO receipts VALUES (1)")
    for node in deployment.nodes[:2]:
        replace_machine(deployment, node)
        deployment.start_node(node)
        wait_until(node.is_healthy, f"{node.name} has joined")
        wait_for_marker(deployment, node)
    for node in deployment.nodes:
        deployment.kill_node(node)
        shutil.rmtree(node.data_directory)
        (tmp_path / "copies" / node.name).rename(node.data_directory)
    deployment.start_nodes()
    assert deployment.nodes[0].query("SELECT count(*) FROM receipts") == [(0,)]


def wait_for_peer_messages(node):
    """A message is counted before it is handled, so this waits for further ones."""
    metric = "quorate_peer_received_bytes_total"
    wait_until(lambda: node.fetch("/metrics"), f"{node.name} has started")
    for _ in range(3):
        previous_bytes = node.get_metric(metric)
        wait_until(lambda: node.get_metric(metric) > previous_bytes, f"{node.name} has received a message")


def test_new_machine_with_an_outdated_cluster_file_rejoins(deploy, tmp_path):
    deployment, addition = deploy("a1"), deploy("b1", "c1")
    [node] = deployment.nodes
    deployment.start_nodes()
    grow_sole_voter(deployment, addition)
    node.query(f"{CREATE_TABLE}; INSERT INTO receipts VALUES (1)")

    replace_machine(deployment, node)
    # The discovery period cannot end before a peer has been scheduled.
    with freeze_monotonic_clock(tmp_path) as environment:
        deployment.start_node(node, env=environment)
        wait_for_peer_messages(node)
    wait_until(node.is_healthy, "a1 serves")
    assert len(node.get_status()["members"]) == 3
    assert node.query("SELECT id FROM receipts") == [(1,)]


def test_directory_that_is_renamed_on_another_mount_than_its_marker_forms_no_new_cluster(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    disk, wrapper = tmp_path / "disk", tmp_path / "run_with_mount"
    disk.mkdir()
    node = deployment.nodes[0] = dataclasses.replace(node, data_directory=disk / "a1")
    mount = f"mount --bind {disk} {disk}"
    if subprocess.run(f"unshare --map-root-user --mount {mount}", shell=True).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    wrapper.write_text(
        f"""#!/bin/sh\nexec unshare --map-root-user --mount sh -c '{mount} && exec "$@"' sh {BINARY} "$@" """)
    wrapper.chmod(0o700)
    deployment.start_nodes(wrapper)
    node.query(CREATE_TABLE)
    wait_for_marker(deployment, node)
    deployment.kill_node(node)
    node.data_directory.rename(disk / "moved")
    deployment.start_node(node, wrapper)
    wait_for_reason(node, "has held a cluster's data")
    deployment.kill_node(node)
    shutil.rmtree(node.data_directory)
    (disk / "moved").rename(node.data_directory)
    deployment.start_nodes(wrapper)
    assert node.query("SELECT id FROM receipts") == []
