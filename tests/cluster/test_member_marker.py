"""The *.member file tells a wipe from a missing mount, and a restart from a rollback."""

import shutil
import subprocess

import pytest

from support.cluster import BINARY
from support.membership import add_nodes, wait_for_marker, wait_for_reason
from support.waiting import wait_until

CREATE_TABLE = "CREATE TABLE receipts (id INTEGER)"


def kill_with_current_marker(deployment, node):
    """A node links its marker into the data directory after each update, of which a start causes one."""
    deployment.stop_node(node)
    link = node.data_directory / "member"
    link.unlink(missing_ok=True)
    deployment.start_node(node)
    wait_until(link.exists, f"{node.name} has updated its marker")
    deployment.kill_node(node)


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


@pytest.mark.parametrize("keeps_lock_inode", [False, True])
def test_copy_of_a_former_sole_voter_waits_for_the_other_voters(deploy, tmp_path, keeps_lock_inode):
    deployment, addition = deploy("a1"), deploy("b1", "c1")
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query(CREATE_TABLE)
    wait_for_marker(deployment, node)
    deployment.stop_node(node)
    copy = shutil.copytree(node.data_directory, tmp_path / "copy")
    deployment.start_nodes()
    add_nodes(deployment, addition)
    node.query("INSERT INTO receipts VALUES (1)")
    kill_with_current_marker(deployment, node)
    for peer in addition.nodes:
        addition.kill_node(peer)

    if keeps_lock_inode:
        (node.data_directory / "lock").replace(copy / "lock")
    shutil.rmtree(node.data_directory)
    copy.rename(node.data_directory)
    deployment.start_node(node)
    wait_for_reason(node, "a1 lost data")
    addition.start_nodes()
    wait_until(node.is_healthy, "a1 has caught up")
    assert node.query("SELECT id FROM receipts") == [(1,)]


def test_empty_node_with_an_outdated_cluster_file_rejoins(deploy):
    deployment, addition = deploy("a1"), deploy("b1", "c1")
    [node] = deployment.nodes
    deployment.start_nodes()
    add_nodes(deployment, addition)
    node.query(f"{CREATE_TABLE}; INSERT INTO receipts VALUES (1)")
    kill_with_current_marker(deployment, node)
    for peer in addition.nodes:
        addition.kill_node(peer)

    shutil.rmtree(node.data_directory)
    deployment.start_node(node)
    wait_for_reason(node, "has held a cluster's data")
    addition.start_nodes()
    wait_until(node.is_healthy, "a1 has caught up")
    assert node.query("SELECT id FROM receipts") == [(1,)]
