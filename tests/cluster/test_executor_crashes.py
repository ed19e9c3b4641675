"""Work that crashes its executor fails alone. No SQL is known to do so, so a signal stands for the crash."""

import contextlib
import ctypes
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.load import FailoverClient, Load
from support.processes import has_sanitizer
from support.sql import ENDLESS_QUERY, expect_sqlstate, make_series
from support.waiting import wait_until

SCHEMA = f"""
CREATE TABLE results (value INTEGER);
CREATE PROCEDURE run_endless() AS $$ INSERT INTO results {ENDLESS_QUERY}; $$;
"""
POLL_INTERVAL_S = 0.02
CRASH_AFTER_CPU_S = 0.3


def find_running_threads(process_id, thread_names):
    """Returns the CPU seconds of each such thread that is runnable, by thread ID."""
    cpu_seconds = {}
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The process is restarting.
        for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
            thread_id, name, state, *fields = path.read_text().split()
            if name.strip("()") in thread_names and state == "R":
                cpu_seconds[int(thread_id)] = int(fields[10]) / os.sysconf("SC_CLK_TCK")
    return cpu_seconds


@contextlib.contextmanager
def crash_long_executions(cluster, nodes, *thread_names):
    """Sends SIGSEGV to each thread of the nodes that has one of the names and computes without a break."""
    process_ids = [cluster.get_process_id(node) for node in nodes]
    is_stopping = threading.Event()

    def send_signals():
        start_seconds = {}
        while not is_stopping.wait(POLL_INTERVAL_S):
            running = {(process_id, thread_id): seconds for process_id in process_ids
                       for thread_id, seconds in find_running_threads(process_id, thread_names).items()}
            start_seconds = {thread: start_seconds.get(thread, now) for thread, now in running.items()}
            for thread, seconds in running.items():
                if seconds - start_seconds[thread] >= CRASH_AFTER_CPU_S:
                    ctypes.CDLL(None).tgkill(*thread, signal.SIGSEGV)

    with ThreadPoolExecutor() as executor:
        sender = executor.submit(send_signals)
        try:
            yield
        finally:
            is_stopping.set()
            sender.result()


def count_crashes(*nodes):
    return sum(node.read_log().count("restarting after a failure: the command crashed") for node in nodes)


def wait_for_job(cluster, job_id):
    with contextlib.closing(FailoverClient(cluster.nodes, threading.Event())) as client:
        return wait_until(lambda: client.fetch_value("SELECT nullif(job_state(%s), 'pending')", job_id),
                          f"job {job_id} has ended", timeout_s=120)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    master = cluster.wait_for_master_in("a")
    # run_long must outlast CRASH_AFTER_CPU_S, and end within a job's time limit.
    row_count = 1_500_000 if has_sanitizer(cluster.get_process_id(master)) else 8_000_000
    master.query(f"{SCHEMA} CREATE PROCEDURE run_long() AS $$"
                 f" INSERT INTO results SELECT max(i) FROM ({make_series(row_count)}) $$")
    return cluster


def test_job_crashes_only_one_master(cluster):
    with Load(cluster) as load, crash_long_executions(cluster, cluster.nodes, "execute"):
        ((job_id,),) = cluster.get_node("c1").query("SELECT enqueue('run_endless')")
        assert wait_for_job(cluster, job_id) == "failed"
        wait_until(lambda: count_crashes(*cluster.nodes), "the master restarts")
        load.wait_for_progress()
    ((error,),) = cluster.query_replicas("SELECT error FROM quorate_jobs")
    assert "crashed its executor: Segmentation fault" in error
    assert count_crashes(*cluster.nodes) == 1


@pytest.mark.parametrize("origin_name", ["a1", "c1"])
def test_command_crashes_only_one_master(cluster, origin_name):
    with Load(cluster) as load, crash_long_executions(cluster, cluster.nodes, "execute"):
        with expect_sqlstate("XX000"):
            cluster.get_node(origin_name).query("CALL run_endless()")
        wait_until(lambda: count_crashes(*cluster.nodes), "the master restarts")
        load.wait_for_progress()
    assert count_crashes(*cluster.nodes) == 1


def test_crashed_single_node_logs_nothing_more_and_fails_the_job_after_its_restart(start_cluster):
    cluster = start_cluster("--layout", "1", "--no-emulation")
    (node,) = cluster.nodes
    node.query(SCHEMA)
    with crash_long_executions(cluster, [node], "execute"):
        ((job_id,),) = node.query("SELECT enqueue('run_endless')")
        assert wait_for_job(cluster, job_id) == "failed"
    assert "a fatal signal in an earlier run" in node.query("SELECT error FROM quorate_jobs")[0][0]
    assert count_crashes(node) == 1

    node.query("CREATE OR REPLACE PROCEDURE run_endless() AS $$ INSERT INTO results VALUES (1) $$")
    node.query("SELECT retry_job(%s)", job_id)
    assert wait_for_job(cluster, job_id) == "committed"


def test_single_node_tries_an_entry_that_crashed_its_replay_at_the_next_start(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    row_count = 1_500_000 if has_sanitizer(deployment.get_process_id(node)) else 8_000_000
    node.query(SCHEMA)
    node.query(f"INSERT INTO results SELECT max(i) FROM ({make_series(row_count)})")
    node.query("INSERT INTO results VALUES (0)")
    for expected_crash_count in (2, 3):
        deployment.kill_node(node)
        deployment.start_node(node)
        with crash_long_executions(deployment, [node], "replay"):
            wait_until(lambda: (node.get_status() or {}).get("alarm"), "the node raises an alarm")
        assert count_crashes(node) == expected_crash_count
    deployment.kill_node(node)
    assert "is omitted" in deployment.run_command(
        "backup", "--node", node.name, "--data-dir", node.data_directory, "--output", tmp_path / "backup",
        "--salvage", expected_exit_code=1)
    deployment.start_nodes()
    assert node.query("SELECT value FROM results ORDER BY value") == [(0,), (row_count,)]


def test_follower_that_keeps_crashing_on_an_entry_takes_a_snapshot(cluster):
    cluster.allows_divergence = True
    follower = cluster.get_node("c1")
    with Load(cluster), crash_long_executions(cluster, [follower], "replay", "prepare"):
        cluster.get_node("a1").query("CALL run_long()")
        wait_until(lambda: "received a snapshot" in follower.read_log(), "the follower takes a snapshot")
    assert cluster.query_replicas("SELECT count(*) FROM results") == [(1,)]


def test_job_that_crashes_every_follower_does_not_block_the_log(cluster):
    cluster.allows_divergence = True
    with Load(cluster) as load, crash_long_executions(cluster, cluster.nodes, "replay", "prepare"):
        ((job_id,),) = cluster.get_node("a1").query("SELECT enqueue('run_long')")
        state = wait_for_job(cluster, job_id)
        load.wait_for_progress()
    assert count_crashes(*cluster.nodes) >= 2
    assert cluster.query_replicas("SELECT count(*) FROM results") == [(int(state == "committed"),)]
