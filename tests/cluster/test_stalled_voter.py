"""Monitoring reports a node that cannot vote or has stopped."""

import contextlib
import json
import os
import time

from support.cluster import Cluster
from support.disk_faults import DiskFaults
from support.processes import has_sanitizer, limit_file_size, suspend_thread
from support.sql import LARGE_SORT, TEMPORARY_FILE_LIMIT_BYTES, make_series
from support.waiting import wait_until


def test_status_and_metrics_report_a_voter_whose_log_hangs(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a")
    master, _, node = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    for member in deployment.nodes:
        deployment.start_node(member, env=faults.environment if member == node else None)
    deployment.run_command("status", "--wait-seconds", 60)
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is master")
    node.query("CREATE TABLE items (contents BYTEA)")
    with faults.hang_calls("flush", "*.log"):
        master.query("INSERT INTO items VALUES ('')")
        wait_until(lambda: not json.loads(deployment.run_command("status", "--json"))["can_lose_any_site"],
                   "the status changes", 20)
        assert "c1 cannot vote" in deployment.run_command("status", "--wait-seconds", 0, expected_exit_code=1)
        assert node.get_metric("quorate_is_stalled_voter") == 1
        for _ in range(20):  # More than the master sends to a follower that does not vote.
            master.query("INSERT INTO items VALUES (%b)", os.urandom(1 << 20))
        commit_index = master.get_status()["commit_index"]
        wait_until(lambda: node.get_metric("quorate_commit_index") >= commit_index, "c1 reports its lag", 20)
        assert node.get_metric("quorate_applied_index") < commit_index
    assert "can lose any one site: yes" in deployment.run_command("status", "--wait-seconds", 60)


def test_status_waits_for_a_restarted_voter_that_executes_a_long_job(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    master = wait_until(lambda: Cluster.find_master(deployment.nodes), "a master is elected")
    follower = next(node for node in deployment.nodes if node is not master)
    row_count = 2_000_000 if has_sanitizer(deployment.get_process_id(master)) else 10_000_000
    master.query("CREATE TABLE totals (amount INTEGER); CREATE PROCEDURE rebuild() AS $$ "
                 f"INSERT INTO totals SELECT max(i) FROM ({make_series(row_count)}) $$")
    master.query("SELECT enqueue('rebuild')")
    wait_until(lambda: master.get_metric("quorate_announcements_total") or
               master.query("SELECT * FROM totals"),
               "the job is announced or has committed", 120)
    deployment.stop_node(follower)
    deployment.start_node(follower)
    wait_until(lambda: master.query("SELECT * FROM totals"), "the job has committed", 120)
    job_index = wait_until(lambda: (status := master.get_status())["pending_job_count"] == 0 and status,
                           "the master reports the commit")["applied_index"]
    deployment.run_command("status", "--wait-seconds", 100)
    assert follower.get_status()["applied_index"] >= job_index


def test_status_reports_followers_that_do_not_vote_while_nothing_commits(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a")
    deployment.start_nodes()
    master, *followers = deployment.nodes
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is master")
    master.query("CREATE TABLE totals (amount INTEGER)")
    with contextlib.closing(master.connect()) as connection, contextlib.ExitStack() as stack:
        for node in followers:
            stack.enter_context(limit_file_size(deployment.get_process_id(node), TEMPORARY_FILE_LIMIT_BYTES))
        connection.pgconn.send_query(f"INSERT INTO totals {LARGE_SORT}".encode())
        wait_until(lambda: all(node.get_metric("quorate_is_stalled_voter") for node in followers),
                   "the followers report their stall")
        assert not json.loads(deployment.run_command("status", "--json"))["can_lose_any_site"]
    assert "can lose any one site: yes" in deployment.run_command("status", "--wait-seconds", 100)


def test_status_does_not_count_a_voter_that_keeps_restarting(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a")
    master, _, node = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    for member in deployment.nodes:
        deployment.start_node(member, env=faults.environment if member == node else None)
    deployment.run_command("status", "--wait-seconds", 60)
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is master")
    for failure_count in (1, 2):
        faults.fail_next_flush("*.log")
        master.query(f"CREATE TABLE items_{failure_count} (id INTEGER)")
        expected = {"failure_count": failure_count, "can_serve": True, "can_vote": True}
        wait_until(lambda: all(node.get_status().get(key) == value for key, value in expected.items()),
                   "c1 has restarted and votes")
        report = deployment.run_command("status", "--wait-seconds", 60 if failure_count == 1 else 0,
                                        expected_exit_code=failure_count - 1)
    assert "c1 keeps restarting" in report and "can lose any one site: no" in report
    assert node.get_metric("quorate_failure_restarts") == 2


def test_status_does_not_count_a_voter_that_is_killed_again_and_again(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    node = deployment.nodes[2]
    for _ in range(3):
        deployment.kill_node(node)
        deployment.start_node(node)
        wait_until(lambda: node.is_healthy() and node.get_status()["can_vote"], "c1 votes")
    for _ in range(10):
        assert "can lose any one site: yes" not in deployment.run_command("status")
        time.sleep(0.2)
    deployment.stop_node(node)
    deployment.start_node(node)
    assert "can lose any one site: yes" in deployment.run_command("status", "--wait-seconds", 30)


def test_health_check_fails_while_the_network_thread_is_stopped(deploy):
    deployment = deploy()
    deployment.start_nodes()
    (node,) = deployment.nodes
    with suspend_thread(deployment.get_process_id(node), "network"):
        wait_until(lambda: not node.is_healthy(), "the health check fails", 20)
        assert node.fetch("/health")[0] == 503
        assert "\nquorate_can_serve 0" in node.fetch("/metrics")[1]
    wait_until(node.is_healthy, "the node serves again")
