"""A node must not mistake which cluster it is in, which member it is, or which history that cluster has."""

import os
import shutil
import signal
import time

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
