"""Sequences of restarts, cuts and bad disks, aimed at the cases in which recovery trusts a disk."""

import os
import shutil
import time

import pytest

from history.witness_files import remove_witness_files
from support.load import Load
from support.membership import trust_disks_after_outage
from support.processes import suspend_thread
from support.waiting import wait_until

BEYOND_TRUST_DELAY_S = 5


@pytest.fixture
def start_sites(start_cluster):
    """A function that starts an emulated cluster whose master is in site a."""
    def start(*flags):
        cluster = start_cluster("--preferred-master-site", "a", *flags, needs_emulation=True)
        cluster.wait_for_master_in("a").query("CREATE TABLE items (value TEXT)")
        trust_disks_after_outage(cluster)
        return cluster
    return start


def copy_site_b(cluster, output_directory):
    cluster.control("pause b")
    for node in cluster.nodes:
        if node.site == "b":
            shutil.copytree(node.data_directory, output_directory / node.name)
    cluster.control("resume b")
    return cluster.wait_for_master_in("a")


def roll_back_site_b(cluster, copy_directory):
    """Keeps the inode of the lock file, and removes the witness, so the nodes cannot detect the copy."""
    cluster.control("kill b")
    for node in cluster.nodes:
        if node.site == "b":
            remove_log_and_state(node)
            remove_witness_files(node.data_directory)
            shutil.copytree(copy_directory / node.name, node.data_directory, dirs_exist_ok=True)


def remove_log_and_state(node):
    for name in ("log", "state"):
        shutil.rmtree(node.data_directory / name)


def run_controls(cluster, *commands):
    for command in commands:
        cluster.control(command)


def test_rolled_back_site_is_not_trusted_by_voters_that_recovered_without_a_master(start_sites, tmp_path):
    cluster = start_sites()
    master = copy_site_b(cluster, tmp_path)
    cluster.control(f"cut {master.name} c")
    for node in cluster.nodes[4:]:
        cluster.control(f"restart {node.name}")
        wait_until(lambda: node.get_status().get("role") in ("follower", "candidate"), "the node recovers")
    cluster.control("isolate c")
    master.query("INSERT INTO items VALUES ('acknowledged')")
    roll_back_site_b(cluster, tmp_path)
    run_controls(cluster, "isolate a", "heal b c", "start b")
    time.sleep(BEYOND_TRUST_DELAY_S)
    assert [node.get_status().get("master") for node in cluster.nodes[2:]] == [None] * 4
    cluster.control("heal")
    cluster.wait_for_master()
    assert cluster.query_replicas("SELECT * FROM items") == [("acknowledged",)]


@pytest.mark.parametrize("is_log_trimmed", [False, True])
def test_node_keeps_commits_that_the_cluster_lacks_and_raises_an_alarm(start_sites, tmp_path, is_log_trimmed):
    """An undetectable rollback of b, while a is away and c restarts, is outside the fault model."""
    cluster = start_sites("--layout", "1,1,1", "--log-retention", "1MiB", "--memory-limit", "256MiB")
    node = copy_site_b(cluster, tmp_path)
    cluster.control("kill c")
    node.query("INSERT INTO items VALUES ('only-on-a1')")
    roll_back_site_b(cluster, tmp_path)
    run_controls(cluster, "isolate a", "start all")
    with cluster.wait_for_master(cluster.nodes[1:]).connect() as connection:
        for _ in range(200 if is_log_trimmed else 1):
            connection.execute("INSERT INTO items VALUES (%s)", [os.urandom(2**19).hex()])
    run_controls(cluster, "stop b", "stop c", "start all")
    cluster.wait_for_master(cluster.nodes[1:])

    for command in ("heal", "restart a1"):
        cluster.control(command)
        alarm = wait_until(lambda: node.get_status().get("alarm"), "a1 raises an alarm", timeout_s=20)
        assert "holds commits that the cluster lacks" in alarm
        assert node.fetch("/health") == (503, alarm + "\n")
        assert node.get_metric("quorate_has_conflicting_commits") == 1
        wait_until(lambda: alarm in node.read_log(), "a1 logs the alarm")
    cluster.wait_for_master(cluster.nodes[1:]).query("INSERT INTO items VALUES ('later')")
    assert b"only-on-a1" in next(node.data_directory.rglob("database.sqlite")).read_bytes()
    run_controls(cluster, "wipe a1", "start a1")
    cluster.wait_for_master()


@pytest.mark.parametrize("layout", ["1", "1,1,1"])
def test_nodes_that_lost_their_data_form_no_new_cluster(start_cluster, layout):
    cluster = start_cluster("--layout", layout, "--no-emulation")
    cluster.control("stop all")
    for node in cluster.nodes:
        remove_log_and_state(node)
    for _ in range(2):
        cluster.control("restart all")
        for node in cluster.nodes:
            wait_until(lambda: "lost data" in str(node.get_status().get("wait_reason")) or node.is_healthy(),
                       f"{node.name} has heard from all nodes")
            assert not node.is_healthy()
    run_controls(cluster, "wipe all", "start all")
    cluster.wait_for_master()


def test_writes_resume_when_a_site_installs_snapshots_after_the_masters_site_is_lost(start_sites):
    cluster = start_sites("--log-retention", "1MiB", "--memory-limit", "256MiB")
    with Load(cluster) as load:
        cluster.control("kill c")
        load.write_megabytes(200)
        cluster.control("start c")
        wait_until(lambda: all("fetching a snapshot" in node.read_log() for node in cluster.nodes[4:]),
                   "site c needs snapshots")
        time.sleep(0.5)
        cluster.control("kill a")
        cluster.wait_for_master(cluster.nodes[2:])
        load.wait_for_progress()
        cluster.control("start a")


@pytest.mark.parametrize("fault", ["hung disk", "cannot recover"])
def test_master_resigns_when_a_follower_that_it_needs_cannot_vote(start_sites, fault):
    cluster = start_sites()
    with Load(cluster) as load:
        master = cluster.wait_for_master_in("a")
        (neighbor,) = (node for node in cluster.nodes[:2] if node != master)

        def cut_site_b_and_expect_commits():
            cluster.control("cut a b")
            cluster.wait_for_master(cluster.nodes[2:])
            load.wait_for_progress()

        if fault == "hung disk":
            with suspend_thread(cluster.get_process_id(neighbor), "log"):
                cut_site_b_and_expect_commits()
        else:
            run_controls(cluster, f"cut {neighbor.name} b", f"cut {neighbor.name} c")
            cluster.control(f"restart {neighbor.name}")
            wait_until(lambda: neighbor.get_status().get("master"), "the neighbor answers the master")
            cut_site_b_and_expect_commits()
        cluster.control("heal")
