"""What some clients do does not stop the others."""

import contextlib
import resource
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import pq

from support.sql import ENDLESS_QUERY, Outcome, expect_sqlstate, make_series, receive_outcomes, send_commands
from support.waiting import TIMEOUT_SCALE, wait_until

MAX_SLOW_READ_COUNT = 64
MAX_SLOW_BLOCK_STATEMENT_COUNT = 96
MAX_OPEN_BLOCK_COUNT = 2048


def start_node(start_cluster, memory_limit):
    return start_cluster("--layout", "1", "--no-emulation", "--memory-limit", memory_limit).nodes[0]


@contextlib.contextmanager
def open_connections(node, count):
    with contextlib.ExitStack() as stack:
        with ThreadPoolExecutor(4) as executor:
            connections = list(executor.map(lambda _: node.connect(), range(count)))
        yield [stack.enter_context(contextlib.closing(connection)) for connection in connections]


def test_violations_name_their_constraints_in_a_large_schema(start_cluster):
    node = start_node(start_cluster, "1GiB")
    for first_number in range(0, 500, 100):
        node.query(";".join(f"CREATE TABLE t{number} (id INT PRIMARY KEY, name TEXT UNIQUE,"
                            f" size INT CHECK (size > 0), parent INT REFERENCES t{number})"
                            for number in range(first_number, first_number + 100)))

    def violate_constraints(table):
        with node.connect() as connection:
            connection.execute(f"INSERT INTO {table} VALUES (1, 'a', 1, 1)")
            for row, suffix in [("2, 'a', 1, 1", "name_key"), ("2, 'b', 0, 1", "size_check"),
                                ("2, 'b', 1, 9", "parent_fkey")]:
                with pytest.raises(psycopg.IntegrityError) as raised:
                    connection.execute(f"INSERT INTO {table} VALUES ({row})")
                assert raised.value.diag.constraint_name == f"{table}_{suffix}"

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(violate_constraints, [f"t{number}" for number in range(0, 400, 10)]))
    assert node.query("SELECT count(*) FROM information_schema.columns") == [(2000,)]


def test_slow_reads_leave_threads_for_logins_and_short_reads(start_cluster):
    node = start_node(start_cluster, "1GiB")
    with open_connections(node, MAX_SLOW_READ_COUNT + 7) as (finite, *endless):
        for connection in endless:
            connection.execute("SET statement_timeout = '10min'")
        for connection in endless:
            connection.pgconn.send_query(ENDLESS_QUERY.encode())
        wait_until(lambda: node.get_metric("quorate_reads_total") >= MAX_SLOW_READ_COUNT, "the reads run")
        with node.connect(connect_timeout=30) as connection:
            assert connection.execute("SELECT 1").fetchall() == [(1,)]
            wait_until(lambda: node.get_metric("quorate_postponed_reads") == 6, "the other reads wait")
            connection.execute("SET statement_timeout = '1s'")
            with expect_sqlstate("57014"):
                connection.execute(ENDLESS_QUERY)

        send_commands(finite, [f"SELECT max(i) FROM ({make_series(500_000)})"])
        wait_until(lambda: node.get_metric("quorate_postponed_reads") == 7, "the finite read waits")
        for connection in endless:
            connection.cancel()
        assert receive_outcomes(finite, 1) == [Outcome(None, b"500000")]


def test_slow_blocks_leave_threads_for_logins_and_short_statements(start_cluster):
    node = start_node(start_cluster, "1GiB")
    with open_connections(node, MAX_SLOW_BLOCK_STATEMENT_COUNT + 4) as connections:
        for connection in connections:
            connection.execute("SET statement_timeout = '10min'; BEGIN")
        for connection in connections:
            connection.pgconn.send_query(ENDLESS_QUERY.encode())
        wait_until(lambda: node.get_metric("quorate_client_errors_total") == 4, "four statements are refused")
        with node.connect(autocommit=False) as connection:
            assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_slow_writes_leave_threads_for_short_writes(start_cluster):
    node = start_node(start_cluster, "1GiB")
    node.query("CREATE TABLE results (value INTEGER); CREATE TABLE items (id INTEGER)")
    with open_connections(node, 42) as (short, finite, *endless):
        for connection in endless:
            connection.execute("SET statement_timeout = '10min'")
            connection.pgconn.send_query(f"INSERT INTO results SELECT * FROM ({ENDLESS_QUERY})".encode())
        wait_until(lambda: node.get_metric("quorate_master_queued_tasks") == 40, "the master has the writes")
        assert short.execute("INSERT INTO items VALUES (1)").rowcount == 1
        short.execute("SET statement_timeout = '1s'")
        with expect_sqlstate("57014"):
            short.execute(f"INSERT INTO results SELECT * FROM ({ENDLESS_QUERY})")

        send_commands(finite, [f"INSERT INTO items SELECT max(i) FROM ({make_series(500_000)}) RETURNING id"])
        for connection in endless:
            connection.cancel()
        assert receive_outcomes(finite, 1) == [Outcome(None, b"500000")]


@pytest.mark.parametrize("reads_changed_rows", [False, True])
def test_slow_write_does_not_keep_checkpoints_from_freeing_memory(start_cluster, reads_changed_rows):
    node = start_node(start_cluster, "512MiB")
    node.query("CREATE TABLE results (value INTEGER); CREATE TABLE blobs (contents BLOB);"
               "CREATE TABLE settings (value INTEGER); INSERT INTO settings VALUES (1)")
    with open_connections(node, 2) as (slow, other):
        slow.execute("SET statement_timeout = '10min'")
        slow.pgconn.send_query(b"INSERT INTO results WITH RECURSIVE n(i) AS (SELECT value FROM settings"
                               b" UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n")
        wait_until(lambda: node.get_metric("quorate_master_queued_tasks") == 1, "the master has the write")
        if reads_changed_rows:
            other.execute("UPDATE settings SET value = 2")
        for _ in range(400):  # Twice the page cache.
            other.execute("INSERT INTO blobs VALUES (zeroblob(1000000))")
        assert node.get_metric("quorate_master_queued_tasks") >= 1
        slow.cancel()


def test_slow_function_call_does_not_commit_after_its_timeout(start_cluster):
    node = start_node(start_cluster, "1GiB")
    node.query("CREATE TABLE results (value INTEGER)")
    with node.connect() as connection:
        connection.execute("SET statement_timeout = '50ms'")
        with pytest.raises(psycopg.Error) as raised:
            connection.execute("INSERT INTO results VALUES"
                               " (instr(hex(zeroblob(150000)), hex(zeroblob(75000)) || '1'))")
        assert raised.value.sqlstate in ("57014", "40003")
    wait_until(lambda: node.get_metric("quorate_master_queued_tasks") == 0, "the master has finished it")
    node.query("INSERT INTO results VALUES (-1)")
    assert node.query("SELECT value FROM results") == [(-1,)]


def test_idle_blocks_do_not_stop_logins_and_reads(start_cluster):
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    node = start_node(start_cluster, "4GiB")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(4) as executor:
        def connect(_=None):
            # psycopg's own connections use select(), which fails past descriptor 1,023.
            connection = pq.PGconn.connect(node.connection_string.encode())
            stack.callback(connection.finish)
            assert connection.status == pq.ConnStatus.OK, connection.error_message
            return connection

        refused, *idle = executor.map(connect, range(MAX_OPEN_BLOCK_COUNT + 1))
        for connection in idle:
            assert connection.exec_(b"BEGIN; SELECT 1").get_value(0, 0) == b"1"
        assert refused.exec_(b"BEGIN; SELECT 1").error_field(pq.DiagnosticField.SQLSTATE) == b"53000"
        assert connect().exec_(b"SELECT 1").get_value(0, 0) == b"1"


@pytest.mark.parametrize("autocommit", [True, False])
def test_reads_that_fit_only_one_at_a_time_all_finish(start_cluster, autocommit):
    node = start_node(start_cluster, "512MiB")
    query = f"SELECT length(string_agg(printf('%0100d', i), '')) FROM ({make_series(150_000)})"

    def run_query(_):
        with node.connect(autocommit) as connection:
            return connection.execute(query).fetchall()

    with ThreadPoolExecutor(8) as executor:
        assert list(executor.map(run_query, range(24))) == [[(15_000_000,)]] * 24


def test_job_that_would_exceed_the_backlog_bound_fails(start_cluster):
    node = start_node(start_cluster, "1GiB")
    node.query(f"CREATE PROCEDURE multiply() AS $$ SELECT enqueue('multiply') FROM ({make_series(5000)}) $$")
    node.query("SELECT enqueue('multiply')")
    wait_until(lambda: node.get_status().get("pending_job_count", 0) > 995_000, "the backlog is full",
               timeout_s=240 * TIMEOUT_SCALE)
    query = "SELECT error FROM quorate_jobs WHERE state = 'failed' LIMIT 1"
    [(error,)] = wait_until(lambda: node.query(query), "a job fails")
    assert error.startswith("54000") and "limit of 1000000 pending jobs" in error
    assert node.get_status()["pending_job_count"] < 1_500_000
