"""Concurrent clients make progress during a bulk enqueue, and while flushes or compactions cannot run."""

import contextlib
import functools
import itertools
import os
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.processes import starve_thread, suspend_thread, suspend_thread_at_file_creation
from support.sql import ENDLESS_QUERY, expect_sqlstate, make_series
from support.waiting import wait_until

RETRYABLE_SQLSTATES = ("53000", "57P03", "40003")
INSERT_RECEIPT = "INSERT INTO receipts VALUES (1) WITH (request_id = '{request_id}')"
CREATE_FAILING_PROCEDURE = "CREATE PROCEDURE reject(image BYTEA) AS $$ SELECT fail('rejected') $$"


def make_update_with_failing_job(argument_bytes):
    """Returns a statement for run_clients. Unlike a recorded result, its failed job stays in RocksDB."""
    return (f"UPDATE counters SET value = value + 1 RETURNING enqueue('reject', randomblob({argument_bytes}))"
            " WITH (request_id = '{request_id}')")


def make_update(result_bytes):
    """Returns a statement for run_clients, whose recorded result fills the record store."""
    return (f"UPDATE counters SET value = value + 1 RETURNING randomblob({result_bytes})"
            " WITH (request_id = '{request_id}')")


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


def wait_for_completions(completion_times, additional_count):
    expected_count = len(completion_times) + additional_count
    wait_until(lambda: len(completion_times) >= expected_count, f"{additional_count} more statements succeed")


def test_follower_serves_during_a_bulk_enqueue(start_cluster):
    """The command cannot end before its cancellation, so no client can succeed by waiting for it."""
    cluster = start_cluster("--layout", "1,1,1", "--memory-limit", "1GiB", "--preferred-master-site", "a")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("b1")
    master.query("CREATE TABLE receipts (amount INTEGER); CREATE TABLE tags (id SERIAL PRIMARY KEY);"
                 "CREATE PROCEDURE r() AS $$ SELECT 1 $$")
    command = f"SELECT count(enqueue('r')) FROM ({make_series(300_000)}); SELECT nextval('tags_id_seq');"
    poll_counts = itertools.count(1)
    with (run_clients(follower, INSERT_RECEIPT) as writes,
          run_clients(follower, "SELECT 1 FROM receipts LIMIT 1") as reads,
          master.connect(options="-c statement_timeout=1h") as connection,
          ThreadPoolExecutor() as executor):
        outcome = executor.submit(connection.execute, command + ENDLESS_QUERY)
        try:
            wait_until(lambda: master.query("SELECT nextval('tags_id_seq')")[0][0] > next(poll_counts),
                       "the command has queued its jobs and drawn a value")
            wait_for_completions(writes, 50)
            wait_for_completions(reads, 50)
            assert not outcome.done()
        finally:
            connection.cancel()
        with expect_sqlstate("57014", "40003"):
            outcome.result()
    query = "SELECT count(*), (SELECT count(*) FROM quorate_jobs) FROM receipts"
    assert master.query(query) == [(len(writes), 0)]


def test_follower_serves_while_a_bulk_enqueue_awaits_its_flush(start_cluster):
    job_count = 300_000  # Larger than the write buffer.
    cluster = start_cluster("--layout", "1,1,1", "--memory-limit", "1GiB", "--preferred-master-site", "a")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("b1")
    # No job finishes, since their records would fill the write buffer too.
    master.query("CREATE TABLE receipts (amount INTEGER); CREATE TABLE results (value BIGINT);"
                 f"CREATE PROCEDURE r() AS $$ {ENDLESS_QUERY} $$")
    with (suspend_thread(cluster.get_process_id(master), "record_flush"),
          suspend_thread(cluster.get_process_id(follower), "record_flush"),
          run_clients(follower, INSERT_RECEIPT) as writes,
          run_clients(follower, "SELECT 1 FROM receipts LIMIT 1") as reads,
          master.connect(options="-c statement_timeout=1h") as connection):
        connection.execute(f"INSERT INTO results SELECT count(enqueue('r')) FROM ({make_series(job_count)})")
        wait_for_completions(writes, 20)
        wait_for_completions(reads, 20)
    query = "SELECT value, (SELECT count(*) FROM receipts) FROM results"
    assert master.query(query) == [(job_count, len(writes))]


def test_writes_go_on_while_a_compaction_is_suspended(start_cluster):
    cluster = start_cluster("--layout", "1", "--memory-limit", "512MiB")
    node = cluster.wait_for_master()
    node.query("CREATE TABLE counters AS SELECT 0 AS value")
    node.query(CREATE_FAILING_PROCEDURE)
    with (suspend_thread_at_file_creation(cluster.get_process_id(node), "rocksdb:low") as compaction_stop,
          run_clients(node, make_update_with_failing_job(250_000), client_count=8) as writes):
        wait_until(compaction_stop.is_set, "a compaction is suspended")
        for _ in range(12):  # 300 MB, several times the record store's memory.
            wait_for_completions(writes, 100)
    assert node.query("SELECT value FROM counters") == [(len(writes),)]


def test_writes_go_on_while_compactions_lack_cpu_time(deploy):
    """Unlike a suspension, a preemption can fall anywhere in a compaction, also inside RocksDB's locks."""
    deployment = deploy("a1")
    deployment.set_keys(memory_limit="256MiB")
    [node] = deployment.nodes
    # With four CPUs or more, the node assigns its threads to CPUs, and would undo starve_thread.
    cpus = sorted(os.sched_getaffinity(0))[-3:]
    deployment.start_node(node, preexec_fn=lambda: os.sched_setaffinity(0, cpus))
    wait_until(node.is_healthy, "the node serves")
    node.query("CREATE TABLE counters AS SELECT 0 AS value")
    node.query(CREATE_FAILING_PROCEDURE)
    update = make_update_with_failing_job(30_000)  # Compactions do not rewrite larger values.
    with (starve_thread(deployment.get_process_id(node), "rocksdb:low"),
          run_clients(node, update, client_count=8) as writes):
        # By default RocksDB stops writes at 36.
        while len(list(node.data_directory.glob("state/records/*.sst"))) < 50:
            assert len(writes) < 20_000, "the compactions are not starved"
            wait_for_completions(writes, 100)
    assert node.query("SELECT value FROM counters") == [(len(writes),)]
