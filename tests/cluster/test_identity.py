"""A node must not mistake which cluster it is in, which member it is, or which history that cluster has."""

import contextlib
import dataclasses
import os
import re
import shutil
import signal
import time

from support.administration import reserve_port
from support.waiting import wait_until


def wait_for_reason(node, text):
    wait_until(lambda: text in ((node.get_status() or {}).get("wait_reason") or ""),
               f"{node.name} reports {text}")


def test_nodes_without_their_disks_form_no_new_cluster(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE receipts (id INTEGER); INSERT INTO receipts VALUES (1)")
    directory = deployment.config_file.parent
    wait_until(lambda: len(list(directory.glob("*.member"))) == 3, "every node has a marker")
    for node in deployment.nodes:
        deployment.kill_node(node)
        node.data_directory.rename(directory / f"{node.name}.disk")
        node.data_directory.mkdir()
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
    shutil.rmtree(node.data_directory)
    deployment.start_node(node)
    wait_for_reason(node, "mount its disk")
    assert str(marker) in node.read_log()
    deployment.stop_node(node)
    marker.unlink()
    deployment.start_nodes()


def test_last_write_before_an_idle_period_raises_the_conflict_alarm(deploy):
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

    # The copy is undetectable if it keeps the inode of the lock file.
    (b1.data_directory / "lock").replace(copy / "lock")
    shutil.rmtree(b1.data_directory)
    copy.rename(b1.data_directory)
    for node in (b1, c1):
        deployment.start_node(node)
    wait_until(lambda: b1.is_healthy() and c1.is_healthy(), "the other two nodes resume")
    deployment.start_node(a1)
    alarm = wait_until(lambda: (a1.get_status() or {}).get("alarm"), "a1 raises the alarm")
    assert f"up to index {written_index} " in alarm


def split_tables(deployment):
    """Returns the top-level keys of the cluster file, then each node's table."""
    return re.split(r"(?=\[\[nodes\]\])", deployment.config_file.read_text())


def share_secret(source, target):
    shutil.copy(source.config_file.with_name("cluster.secret"), target.config_file.parent)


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
        time.sleep(2)
    wait_until(shared.is_healthy, "c1 has joined")
    assert shared.query("SELECT id FROM only_in_new") == [(1,)]
