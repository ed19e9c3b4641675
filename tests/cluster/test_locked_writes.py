"""Writes and atomic commands respect the locks that other clients have asked for."""

import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.sql import expect_sqlstate, make_series
from support.waiting import wait_until

ROW_LOCK = "SELECT * FROM accounts WHERE id = 100 FOR UPDATE"
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = 100"
CLAIM = "SELECT id FROM {}.accounts WHERE id >= 99 ORDER BY id DESC LIMIT 1 FOR UPDATE"


@pytest.fixture
def other(cluster):
    with cluster.nodes[0].connect() as open_connection:
        yield open_connection


@pytest.fixture
def pool():
    with ThreadPoolExecutor(2) as executor:
        yield executor


@pytest.fixture(autouse=True)
def schema(connection, other, unique_name):
    for client in (connection, other):
        client.execute(f"SET search_path = {unique_name}")
    connection.execute(f"""CREATE SCHEMA {unique_name};
        CREATE TABLE accounts (id INT PRIMARY KEY, balance INTEGER CHECK (balance >= 0));
        INSERT INTO accounts SELECT 101 - i, 100 FROM ({make_series(100)}) s""")


def fetch_column(connection, query):
    return [row[0] for row in connection.execute(query)]


def wait_for_waiter(cluster):
    master = cluster.wait_for_master()
    wait_until(lambda: master.get_metric("quorate_lock_waiters") == 1, "a write waits for a lock")


@pytest.mark.parametrize("lock, write", [
    (ROW_LOCK, UPDATE),
    (f"{UPDATE} RETURNING balance; {ROW_LOCK.replace('FOR', 'FOR NO KEY')}", UPDATE),
    ("SELECT * FROM accounts WHERE id = 1 FOR SHARE", "UPDATE accounts SET balance = 0"),
    (ROW_LOCK, f"UPDATE accounts SET balance = (SELECT min(i) FROM ({make_series(500_000)}) s)"),
    (ROW_LOCK.replace("UPDATE", "KEY SHARE"), "DELETE FROM accounts WHERE id = 100"),
    (ROW_LOCK.replace("UPDATE", "KEY SHARE"), "UPDATE accounts SET id = 200 WHERE id = 100"),
    (ROW_LOCK, "TRUNCATE accounts"),
    ("LOCK TABLE accounts IN SHARE MODE", "INSERT INTO accounts VALUES (200, 0)")],
    ids=["row", "implicit_first", "row_100", "long", "deletion", "key", "truncation", "table"])
def test_write_does_not_pass_a_lock(connection, other, lock, write):
    other.execute("SET lock_timeout = 50")
    with connection.transaction():
        connection.execute(lock)
        with expect_sqlstate("55P03"):
            other.execute(write)
    other.execute(write)


def test_write_waits_beyond_the_timeout_of_an_implicit_lock(cluster, connection, other, pool):
    with connection.transaction():
        connection.execute(ROW_LOCK)
        write = pool.submit(other.execute, UPDATE)
        wait_for_waiter(cluster)
        time.sleep(1.3)
        connection.execute("UPDATE accounts SET balance = 0 WHERE id = 100")
    write.result()
    assert fetch_column(connection, "SELECT balance FROM accounts WHERE id = 100") == [1]


def test_write_without_locks_yields_in_a_deadlock(cluster, connection, other, pool):
    with connection.transaction():
        connection.execute("SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
        write = pool.submit(other.execute, "UPDATE accounts SET balance = balance + 1 WHERE id <= 20")
        wait_for_waiter(cluster)
        query = "SELECT balance FROM accounts WHERE id <= 20 FOR UPDATE"
        assert fetch_column(connection, query) == [100] * 20
    assert write.result().rowcount == 20


@pytest.mark.parametrize("kind, call", [("PROCEDURE {}()", "CALL {}()"),
                                        ("FUNCTION {}() RETURNS INT LANGUAGE sql", "SELECT {}()")])
@pytest.mark.parametrize("policy", ["", "NOWAIT", "SKIP LOCKED"])
def test_atomic_command_with_a_locking_clause_respects_a_holder(connection, other, unique_name, kind, call,
                                                                policy):
    call = call.format(unique_name)
    other.execute(f"CREATE {kind.format(unique_name)} AS $$ {CLAIM.format(unique_name)} {policy} $$")
    other.execute("SET lock_timeout = 50")
    with connection.transaction():
        connection.execute(ROW_LOCK)
        if policy == "SKIP LOCKED":
            assert fetch_column(other, call) == [99]
        else:
            with expect_sqlstate("55P03"):
                other.execute(call)
    assert fetch_column(other, call) == [100]


@pytest.mark.parametrize("call", ["pg_advisory_lock({} + 1)", "pg_advisory_unlock({})"])
def test_skipped_statement_keeps_the_session_locks(cluster, connection, other, pool, unique_name, call):
    key = zlib.crc32(unique_name.encode())
    other.execute(f"SELECT pg_advisory_lock({key})")
    with connection.transaction():
        connection.execute(ROW_LOCK)
        batch = pool.submit(other.execute, f"{UPDATE.replace('+', '-')}; SELECT {call.format(key)}")
        wait_for_waiter(cluster)
        connection.execute("UPDATE accounts SET balance = 0 WHERE id = 100")
    with expect_sqlstate("23514"):
        batch.result()
    assert [not fetch_column(connection, f"SELECT pg_try_advisory_xact_lock({key + offset})")[0]
            for offset in range(2)] == [True, False]


@pytest.mark.parametrize("suffix", ["", " RETURNING id"])
def test_deletion_locks_the_key_of_its_row(connection, other, suffix):
    for _ in range(10):  # The later executions take the direct path.
        with connection.transaction(force_rollback=True):
            connection.execute(f"DELETE FROM accounts WHERE id = 100{suffix}")
            query = "SELECT id FROM accounts WHERE id IN (1, 100) FOR UPDATE SKIP LOCKED"
            assert fetch_column(other, query) == [1]


def test_new_row_without_a_key_locks_no_other_row(connection, other):
    connection.execute("CREATE TABLE notes (owner TEXT)")
    with connection.transaction(force_rollback=True):
        connection.execute("INSERT INTO notes VALUES ('first')")
        assert fetch_column(connection, "SELECT * FROM notes FOR UPDATE") == ["first"]
        other.execute("INSERT INTO notes VALUES ('second')")
        assert fetch_column(other, "SELECT * FROM notes FOR UPDATE NOWAIT") == ["second"]


@pytest.mark.parametrize("is_changed", [False, True])
def test_commit_verifies_the_tables_beside_pg_locks(connection, other, is_changed):
    connection.execute("BEGIN")
    connection.execute("SELECT count(*), pg_blocking_pids(pg_backend_pid()) FROM pg_stat_activity")
    assert fetch_column(connection, "SELECT balance FROM accounts WHERE id = 100 AND "
                                    "NOT EXISTS (SELECT 1 FROM pg_locks WHERE objid = id)") == [100]
    connection.execute("UPDATE accounts SET balance = 0 WHERE id = 1")
    other.execute("SELECT pg_advisory_lock(100)")
    other.execute(UPDATE if is_changed else UPDATE.replace("100", "99"))
    if is_changed:
        with expect_sqlstate("40001"):
            connection.execute("COMMIT")
    else:
        connection.execute("COMMIT")
