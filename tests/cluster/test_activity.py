"""pg_stat_activity, pg_locks, and the functions that signal a session, across nodes."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.sql import ENDLESS_QUERY, expect_sqlstate
from support.waiting import wait_until


@pytest.fixture
def observer(cluster):
    with cluster.nodes[2].connect() as open_connection:
        yield open_connection


def describe_session(observer, connection, columns):
    query = f"SELECT {columns} FROM pg_catalog.pg_stat_activity WHERE pid = %s"
    return observer.execute(query, [connection.info.backend_pid]).fetchone()


def test_activity_follows_a_session_at_another_node(cluster, connection, observer, unique_name):
    connection.execute("SET application_name = 'billing'")
    assert describe_session(observer, connection, "usename, application_name, node, state, xact_start") == (
        "admin", "billing", cluster.nodes[-1].name, "idle", None)
    connection.execute("BEGIN; SELECT 1")
    assert describe_session(observer, connection, "state, query, backend_start <= xact_start") == (
        "idle in transaction", "SELECT 1", True)
    with expect_sqlstate("22012"):
        connection.execute("SELECT 1 / 0")
    assert describe_session(observer, connection, "state") == ("idle in transaction (aborted)",)
    connection.execute(f"ROLLBACK; CREATE USER {unique_name} PASSWORD 'secret'")
    assert describe_session(observer, connection, "query") == ("CREATE ROLE",)
    connection.execute(f"SELECT '{'é' * 1000}'")
    assert describe_session(observer, connection, "query") == (f"SELECT '{'é' * 507}",)
    assert describe_session(observer, observer, "state") == ("active",)


def test_block_reads_activity_and_commits(connection, observer, table):
    with observer.transaction():
        observer.execute(f"INSERT INTO {table} VALUES (1, 'a')")
        assert describe_session(observer, connection, "state") == ("idle",)
    assert connection.execute(f"SELECT id FROM {table}").fetchall() == [(1,)]
    with expect_sqlstate("0A000"):
        observer.execute(f"INSERT INTO {table} SELECT pid, query FROM pg_stat_activity")


def test_terminating_the_blocker_frees_its_waiter(cluster, connection, observer, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a')")
    connection.execute(f"BEGIN; SELECT pg_advisory_lock(3, 4); SELECT * FROM {table} FOR UPDATE")
    with cluster.nodes[0].connect() as waiter, ThreadPoolExecutor() as pool:
        holder_pid, waiter_pid = connection.info.backend_pid, waiter.info.backend_pid
        acquisition = pool.submit(waiter.execute, f"SELECT id FROM {table} FOR SHARE")
        wait_until(lambda: describe_session(observer, waiter, "wait_event_type, pg_blocking_pids(pid)") == (
            "Lock", [holder_pid]), "the waiter is blocked")
        assert observer.execute("SELECT locktype, classid, objid, objsubid, table_name, pid, granted "
                                "FROM pg_locks ORDER BY locktype, granted DESC").fetchall() == [
            ("advisory", 3, 4, 2, None, holder_pid, True),
            ("tuple", None, None, None, table, holder_pid, True),
            ("tuple", None, None, None, table, waiter_pid, False)]
        assert describe_session(observer, connection, "pg_terminate_backend(pid)") == (True,)
        assert acquisition.result().fetchall() == [(1,)]
    observer.execute("SELECT pg_advisory_xact_lock(3, 4)")
    with pytest.raises(psycopg.OperationalError):
        connection.execute("SELECT 1")


def test_cancel_stops_a_query_and_keeps_its_session(connection, observer):
    with ThreadPoolExecutor() as pool:
        query = pool.submit(connection.execute, ENDLESS_QUERY)
        wait_until(lambda: describe_session(observer, connection, "state") == ("active",), "the query runs")
        assert describe_session(observer, connection, "pg_cancel_backend(pid)") == (True,)
        with expect_sqlstate("57014"):
            query.result()
    results = connection.execute("SELECT pg_cancel_backend(-1), pg_cancel_backend(NULL)").fetchall()
    assert results == [(False, None)]


def test_only_an_admin_sees_and_signals_other_users(cluster, connection, unique_name):
    connection.execute(f"CREATE USER {unique_name} PASSWORD 'secret'")
    with cluster.nodes[0].connect(user=unique_name, password="secret") as client:
        assert describe_session(client, connection, "usename, state, query") == (
            "admin", None, "<insufficient privilege>")
        assert describe_session(client, client, "state") == ("active",)
        with expect_sqlstate("42501"):
            describe_session(client, connection, "pg_terminate_backend(pid)")
