"""A node must not mistake which cluster it is in, which member it is, or which history that cluster has."""

import contextlib
import dataclasses
import os
import re
import shutil
import signal
import sqlite3
import tempfile
import time

import pytest

from history.witness_files import remove_witness_files
from support.administration import reserve_port
from support.membership import share_secret, split_tables, trust_disks_after_outage, wait_for_reason
from support.waiting import wait_until


@pytest.mark.parametrize("has_mount_point", [False, True])
def test_nodes_without_their_disks_form_no_new_cluster(deploy, has_mount_point):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE receipts (id INTEGER); INSERT INTO receipts VALUES (1)")
    directory = deployment.config_file.parent
    wait_until(lambda: len(list(directory.glob("*.member"))) == 3, "every node has a marker")
    for node in deployment.nodes:
        deployment.kill_node(node)
        node.data_directory.rename(directory / f"{node.name}.disk")
        if has_mount_point:
            node.data_directory.mkdir()
    # The second start finds the directories that the first has created.
    for node in deployment.nodes:
        deployment.start_node(node)
        wait_until(node.get_status, f"{node.name} answers")
        deployment.kill_node(node)
    for node in deployment.nodes:
        deployment.start_node(node)
    for node in deployment.nodes:
        wait_for_reason(node, "mount its disk")
    time.sleep(2)
    assert not any(node.is_healthy() for node in deployment.nodes)

    for node in deployment.nodes:
        deployment.stop_node(node)
        shutil.rmtree(node.data_directory)
        (directory / f"{node.name}.disk").rename(node.data_directory)
    deployment.start_nodes()
    assert deployment.nodes[1].query("SELECT id FROM receipts") == [(1,)]


def test_new_cluster_forms_once_the_marker_is_deleted(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    directory = deployment.config_file.parent
    [marker] = wait_until(lambda: list(directory.glob("*.member")), "the node has a marker")
    deployment.stop_node(node)
    node.data_directory.rename(directory / "disk")
    deployment.start_node(node)
    wait_for_reason(node, "mount its disk")
    assert str(marker) in node.read_log()
    deployment.stop_node(node)
    marker.unlink()
    deployment.start_nodes()


def test_emptied_directories_form_a_new_cluster(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE receipts (id INTEGER)")
    directory = deployment.config_file.parent
    wait_until(lambda: len(list(directory.glob("*.member"))) == 3, "every node has a marker")
    for node in deployment.nodes:
        deployment.kill_node(node)
        shutil.rmtree(node.data_directory)
        node.data_directory.mkdir()
    (deployment.nodes[1].data_directory / "lost+found").mkdir()
    deployment.start_node(deployment.nodes[0])
    wait_for_reason(deployment.nodes[0], "it waits for b1, c1")
    deployment.kill_node(deployment.nodes[0])
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE receipts (id INTEGER)")


def test_empty_directory_on_another_file_system_forms_no_new_cluster(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    directory = deployment.config_file.parent
    [marker] = wait_until(lambda: list(directory.glob("*.member")), "the node has a marker")
    deployment.stop_node(node)
    shutil.rmtree(node.data_directory)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as mount_point:
        if os.statvfs(mount_point).f_fsid == os.statvfs(marker).f_fsid:
            pytest.skip("/dev/shm has the f_fsid of the test's directory")
        node.data_directory.symlink_to(mount_point)
        deployment.start_node(node)
        wait_for_reason(node, "mount its disk")
        deployment.kill_node(node)
    assert marker.exists()


def test_last_write_before_an_idle_period_raises_the_conflict_alarm(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    a1, b1, c1 = deployment.nodes
    deployment.start_nodes()
    a1.query("CREATE TABLE receipts (id INTEGER)")
    os.kill(deployment.get_process_id(b1), signal.SIGSTOP)
    os.waitid(os.P_PID, deployment.get_process_id(b1), os.WSTOPPED)
    copy = shutil.copytree(b1.data_directory, b1.data_directory.with_suffix(".copy"))
    os.kill(deployment.get_process_id(b1), signal.SIGCONT)
    deployment.stop_node(c1)
    wait_until(lambda: a1.is_healthy() and a1.get_status()["master"] in ("a1", "b1"), "a1 serves without c1")
    a1.query("INSERT INTO receipts VALUES (1)")
    written_ns = time.time_ns()
    commit_file = a1.data_directory / "committed"
    wait_until(lambda: commit_file.exists() and commit_file.stat().st_mtime_ns > written_ns + 100_000_000,
               "the commit is on disk")
    written_index = a1.get_status()["commit_index"]
    for node in (a1, b1):
        deployment.kill_node(node)

    # After a reboot, the copy is undetectable if it keeps the inode of the lock file.
    trust_disks_after_outage(deployment)
    remove_witness_files(b1.data_directory)
    (b1.data_directory / "lock").replace(copy / "lock")
    shutil.rmtree(b1.data_directory)
    copy.rename(b1.data_directory)
    for node in (b1, c1):
        deployment.start_node(node)
    wait_until(lambda: b1.is_healthy() and c1.is_healthy(), "the other two nodes resume")
    deployment.start_node(a1)
    alarm = wait_until(lambda: (a1.get_status() or {}).get("alarm"), "a1 raises the alarm")
    assert f"up to index {written_index} " in alarm

    deployment.kill_node(a1)
    moved_directory = a1.data_directory.rename(tmp_path / "conflicting")
    exported = tmp_path / "exported.sqlite"
    deployment.run_command("export", "--node", "a1", "--data-dir", moved_directory, "--output", exported)
    with contextlib.closing(sqlite3.connect(exported)) as database:
        assert database.execute("SELECT id FROM receipts").fetchall() == [(1,)]


def test_removed_node_does_not_act_as_the_member_that_took_its_name(deploy):
    old, new = deploy("a1", "b1", "c1"), deploy("c1")
    old.start_nodes()
    [removed], [replacement] = old.nodes[2:], new.nodes
    old.kill_node(removed)
    wait_until(lambda: old.nodes[0].get_status()["master"] in ("a1", "b1"), "c1 is not the master")
    old.run_command("remove-node", "--node", "c1")
    share_secret(old, new)
    new.config_file.write_text("".join(split_tables(old)[:3] + split_tables(new)[1:]))
    new.start_node(replacement)
    new.run_command("add-node", "--node", "c1")

    old.start_node(removed)
    wait_for_reason(removed, "the member c1 has the peer_address")
    replacement.query("CREATE TABLE receipts (id INTEGER)")
    assert not removed.is_healthy()


def test_sole_voter_moves_to_another_address_and_grows(deploy):
    deployment, addition = deploy("a1"), deploy("b1")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE receipts (id INTEGER)")
    deployment.stop_node(deployment.nodes[0])
    text = re.sub("peer_address = .*", f'peer_address = "127.0.0.1:{reserve_port(deployment)}"',
                  deployment.config_file.read_text())
    deployment.config_file.write_text(text)
    deployment.start_nodes()
    share_secret(deployment, addition)
    addition.config_file.write_text(text + split_tables(addition)[1])
    addition.start_node(addition.nodes[0])
    addition.run_command("add-node", "--node", "b1")
    wait_until(addition.nodes[0].is_healthy, "b1 serves")
    addition.nodes[0].query("INSERT INTO receipts VALUES (1)")


def change_peer_addresses(deployment, names):
    """Gives each node in `names` a new peer port in the cluster file."""
    header, *tables = split_tables(deployment)
    for index, node in enumerate(deployment.nodes):
        if node.name in names:
            line = f'peer_address = "127.0.0.1:{reserve_port(deployment)}"'
            tables[index] = re.sub("peer_address = .*", line, tables[index])
    deployment.config_file.write_text("".join([header, *tables]))


def test_running_non_voter_follows_a_sole_voter_to_another_address(deploy):
    deployment = deploy("a1", "a2")
    voter, non_voter = deployment.nodes
    text = re.sub("(allow_single_site|voter) = .*", "", deployment.config_file.read_text())
    deployment.config_file.write_text(f"allow_single_site = true\n{text}\nvoter = false\n")
    deployment.start_nodes()
    non_voter.query("CREATE TABLE receipts (id INTEGER)")
    deployment.stop_node(voter)
    change_peer_addresses(deployment, ["a1"])
    deployment.start_node(voter)
    wait_until(voter.is_healthy, "a1 serves")
    voter.query("INSERT INTO receipts VALUES (1)")
    index = voter.get_status()["commit_index"]
    wait_until(lambda: non_voter.get_status()["commit_index"] >= index and non_voter.is_healthy(),
               "a2 follows")
    non_voter.query("INSERT INTO receipts VALUES (2)")


def test_all_peer_addresses_change_through_a_backup(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE receipts (id INTEGER); INSERT INTO receipts VALUES (1)")
    for node in deployment.nodes:
        deployment.stop_node(node)
    change_peer_addresses(deployment, ["a1", "b1", "c1"])
    for node in deployment.nodes:
        deployment.start_node(node)
        wait_for_reason(node, "Change peer addresses")
        deployment.stop_node(node)
    backup = tmp_path / "backup"
    deployment.run_command("backup", "--node", "a1", "--data-dir", deployment.nodes[0].data_directory,
                           "--output", backup)
    for node in deployment.nodes:
        shutil.rmtree(node.data_directory)
        deployment.run_command("restore", "--input", backup, "--node", node.name,
                               "--data-dir", node.data_directory)
    deployment.start_nodes()
    assert deployment.nodes[1].query("SELECT id FROM receipts") == [(1,)]


def test_contact_from_a_node_without_a_master_expires(deploy):
    deployment = deploy("a1", "b1")
    wiped, survivor = deployment.nodes
    deployment.start_nodes()
    wiped.query("CREATE TABLE receipts (id INTEGER)")
    for node in deployment.nodes:
        deployment.kill_node(node)
    deployment.start_node(survivor)
    wait_for_reason(survivor, "it waits for a1")
    shutil.rmtree(wiped.data_directory)
    wiped.data_directory.mkdir()
    text = "".join(split_tables(deployment)[:2])
    deployment.config_file.write_text(text.replace("allow_single_site = false", "allow_single_site = true"))
    deployment.start_node(wiped)
    wait_for_reason(wiped, "stop that cluster to form a new one")
    deployment.kill_node(survivor)
    wait_until(wiped.is_healthy, "a1 forms a cluster")
    wiped.query("CREATE TABLE receipts (id INTEGER)")


def test_old_cluster_neither_stops_nor_captures_a_node_that_changed_clusters(deploy):
    """Both clusters have the same secret and node names, and share the host of c1."""
    old, new = deploy("a1", "b1", "c1"), deploy("a1", "b1", "c1")
    share_secret(old, new)
    new.config_file.write_text("".join(split_tables(new)[:3] + split_tables(old)[3:]))
    shared = dataclasses.replace(old.nodes[2], data_directory=new.nodes[2].data_directory)
    new.nodes[2] = shared
    old.start_nodes()
    for node in old.nodes:
        old.kill_node(node)
    new.start_nodes()
    shared.query("CREATE TABLE only_in_new (id INTEGER)")

    for node in old.nodes[:2]:
        old.start_node(node)
    wait_until(lambda: all(node.is_healthy() for node in old.nodes[:2]), "the old cluster resumes")
    shared.query("INSERT INTO only_in_new VALUES (1)")

    new.kill_node(shared)
    shutil.rmtree(shared.data_directory)
    with contextlib.ExitStack() as stack:
        for node in new.nodes[:2]:
            os.kill(new.get_process_id(node), signal.SIGSTOP)
            stack.callback(os.kill, new.get_process_id(node), signal.SIGCONT)
        new.start_node(shared)
        wait_for_reason(shared, "it waits for a1, b1")
        wait_for_reason(shared, "install the current cluster file")
        time.sleep(2)
    wait_until(shared.is_healthy, "c1 has joined")
    assert shared.query("SELECT id FROM only_in_new") == [(1,)]
