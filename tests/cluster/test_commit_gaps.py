"""Bulk jobs and starved compactions leave only short gaps between commits.

A wrong result fails a test. A gap also depends on the host, so one that is too long is reported as an xfail.
"""

import contextlib
import functools
import itertools
import os
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.sql import make_series
from support.waiting import TIMEOUT_SCALE, wait_until

pytestmark = pytest.mark.skipif(TIMEOUT_SCALE > 1, reason="the loads need a release build")

RETRYABLE_SQLSTATES = ("53000", "57P03", "40003")


@contextlib.contextmanager
def run_clients(node, statement, client_count=1):
    """Yields the growing list of completion times. `statement` may contain {request_id}."""
    completion_times = []
    is_stopping = threading.Event()

    def try_execute(connection, text):
        try:
            return connection.execute(text, prepare=False)
        except psycopg.Error as error:
            assert error.sqlstate in RETRYABLE_SQLSTATES
            return None

    def run_client():
        with node.connect() as connection:
            while not is_stopping.is_set():
                request_id = uuid.UUID(f"{int(time.time() * 1000):012x}7{uuid.uuid4().hex[13:]}")
                text = statement.format(request_id=request_id)
                wait_until(functools.partial(try_execute, connection, text), "the statement succeeds")
                completion_times.append(time.monotonic())

    with ThreadPoolExecutor(client_count) as executor:
        clients = [executor.submit(run_client) for _ in range(client_count)]
        try:
            wait_until(lambda: completion_times, "the first statement succeeds")
            yield completion_times
        finally:
            is_stopping.set()
    for client in clients:
        client.result()


def get_longest_gap(times):
    return max(later - earlier for earlier, later in itertools.pairwise(sorted(times)))


def report_if_exceeded(description, duration_s, max_duration_s):
    if duration_s >= max_duration_s:
        pytest.xfail(f"{description} took {duration_s:.1f} s; the limit is {max_duration_s} s")


@pytest.mark.exclusive
def test_follower_serves_during_a_bulk_enqueue(start_cluster):
    job_count = 2_500_000
    cluster = start_cluster("--layout", "1,1,1", "--memory-limit", "4GiB", "--preferred-master-site", "a")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("b1")
    master.query("CREATE TABLE receipts (amount INTEGER); CREATE TABLE results (value BIGINT);"
                 "CREATE PROCEDURE r() AS $$ SELECT 1; $$")
    insert = "INSERT INTO receipts VALUES (1) WITH (request_id = '{request_id}')"
    with (run_clients(follower, insert) as writes,
          run_clients(follower, "SELECT 1 FROM receipts LIMIT 1") as reads,
          master.connect(options="-c statement_timeout=1h") as connection):
        connection.execute(f"INSERT INTO results SELECT count(enqueue('r')) FROM ({make_series(job_count)})")
        time.sleep(10)  # Covers the flush of the jobs.
    query = "SELECT value, (SELECT count(*) FROM receipts) FROM results"
    assert master.query(query) == [(job_count, len(writes))]
    report_if_exceeded("a write or read", max(map(get_longest_gap, (writes, reads))), 1)


def test_writes_go_on_while_compactions_lack_cpu_time(deploy):
    pin_to_one_cpu = functools.partial(os.sched_setaffinity, 0, {min(os.sched_getaffinity(0))})
    deployment = deploy("a1")
    deployment.set_keys(memory_limit="512MiB")
    [node] = deployment.nodes
    deployment.start_node(node, preexec_fn=pin_to_one_cpu)
    deployment.run_command("status", "--wait-seconds", 60)
    node.query("CREATE TABLE counters AS SELECT 0 AS value")
    # The recorded result of 16 KiB fills the record store quickly.
    update = ("UPDATE counters SET value = value + 1 RETURNING randomblob(16000)"
              " WITH (request_id = '{request_id}')")
    busy_loop = "import time\nend = time.monotonic() + 90\nwhile time.monotonic() < end: pass"
    with contextlib.ExitStack() as stack:
        for _ in range(3):
            competitor = subprocess.Popen([sys.executable, "-c", busy_loop], preexec_fn=pin_to_one_cpu)
            stack.callback(stack.enter_context(competitor).kill)
        with run_clients(node, update, client_count=8) as writes:
            wait_until(lambda: len(writes) >= 40_000 or time.monotonic() > writes[0] + 75,
                       "the load ends", timeout_s=200)
        assert node.query("SELECT value FROM counters") == [(len(writes),)]
        stop_time = time.monotonic()
        deployment.stop_node(node)
        report_if_exceeded("the stop", time.monotonic() - stop_time, 9)
    report_if_exceeded("a write", get_longest_gap(writes), 3)
