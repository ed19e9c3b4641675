"""A block that takes locks, or streams a query, still reads one state."""

import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.sql import expect_sqlstate, make_series
from support.waiting import wait_until


@pytest.fixture
def other(cluster):
    with cluster.nodes[0].connect() as open_connection:
        yield open_connection


@pytest.fixture
def key(unique_name):
    return zlib.crc32(unique_name.encode())


@pytest.fixture(autouse=True)
def schema(connection, other, unique_name):
    for client in (connection, other):
        client.execute(f"SET search_path = {unique_name}")
    connection.execute(f"""CREATE SCHEMA {unique_name};
        CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER CHECK (balance >= 0));
        CREATE TABLE tasks (id INTEGER PRIMARY KEY, account_id INTEGER);
        CREATE TABLE receipts (id INTEGER PRIMARY KEY, quantity INTEGER);
        INSERT INTO accounts VALUES (1, 100), (2, 100); INSERT INTO tasks VALUES (1, 1), (2, 2)""")


@pytest.fixture
def receipts(connection):
    """A query of all rows is streamed. The last has the quantity 0."""
    connection.execute(f"INSERT INTO receipts SELECT i, 20000 - i FROM ({make_series(20000)}) s")


def fetch_column(connection, query):
    return [row[0] for row in connection.execute(query)]


def wait_for_waiters(connection, count):
    wait_until(lambda: fetch_column(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted") == [count],
               f"{count} clients wait for a lock")


@pytest.mark.parametrize("hold", ["", "WITH HOLD"])
def test_cursor_and_later_lock_do_not_commit_two_states(connection, other, receipts, hold):
    connection.execute(f"BEGIN; DECLARE c CURSOR {hold} FOR SELECT * FROM receipts ORDER BY id")
    other.execute("UPDATE accounts SET balance = 99 WHERE id = 1;"
                  "UPDATE receipts SET quantity = 1 WHERE id = 20000")
    with expect_sqlstate("40001"):
        connection.execute("SELECT * FROM accounts WHERE id = 1 FOR SHARE")
        connection.execute("COMMIT" if hold else "FETCH ALL FROM c")
        connection.execute("COMMIT")


def test_cursor_over_unchanged_rows_outlasts_a_lock(connection, other, receipts):
    connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM receipts ORDER BY id")
    other.execute("UPDATE accounts SET balance = 99 WHERE id = 1")
    assert fetch_column(connection, "SELECT balance FROM accounts WHERE id = 1 FOR SHARE") == [99]
    assert len(fetch_column(connection, "FETCH ALL FROM c")) == 20000
    connection.execute("COMMIT")


def test_commit_verifies_the_late_error_of_a_stream(connection, other, receipts):
    for is_changed in (False, True):
        connection.execute("BEGIN; SAVEPOINT s")
        with expect_sqlstate("22012"):
            connection.execute("SELECT id, 100 / quantity FROM receipts")
        connection.execute("ROLLBACK TO s; UPDATE accounts SET balance = 0")
        if not is_changed:
            connection.execute("COMMIT")
    other.execute("UPDATE receipts SET quantity = 1 WHERE quantity = 0")
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")


def test_commit_repeats_the_clock_of_a_stream(connection, receipts):
    with connection.transaction():
        times = fetch_column(connection, "SELECT clock_timestamp(), id FROM receipts")
        connection.execute("UPDATE accounts SET balance = 0")
    assert times == sorted(times)


def test_read_only_block_verifies_a_read_beside_its_lock(connection, other, key):
    connection.execute("CREATE FUNCTION get_balance() RETURNS INTEGER "
                       "RETURN (SELECT sum(balance) FROM accounts)")
    connection.execute("BEGIN READ ONLY")
    connection.execute(f"SELECT pg_advisory_xact_lock({key}), get_balance()")
    other.execute(f"SELECT pg_advisory_xact_lock({key + 1}); UPDATE tasks SET account_id = 1")
    connection.execute(f"SELECT pg_advisory_xact_lock({key + 1})")
    other.execute(f"SELECT pg_advisory_xact_lock({key + 2}); UPDATE accounts SET balance = 0")
    with expect_sqlstate("40001"):
        connection.execute(f"SELECT pg_advisory_xact_lock({key + 2})")


@pytest.mark.parametrize("ending", ["", "; COMMIT", "; UPDATE tasks SET account_id = 2; COMMIT"])
def test_statements_before_a_wait_run_again_and_keep_the_lock(cluster, connection, other, ending):
    query = "SELECT balance FROM accounts WHERE id = 1"
    other.execute(f"BEGIN; {query} FOR UPDATE")
    with ThreadPoolExecutor(2) as pool, cluster.nodes[0].connect() as later:
        later.execute(f"SET search_path = {fetch_column(other, 'SHOW search_path')[0]}")
        first = pool.submit(connection.execute, f"BEGIN; {query}; {query} FOR UPDATE{ending}")
        wait_for_waiters(other, 1)
        second = pool.submit(later.execute, f"{query} FOR UPDATE; UPDATE accounts SET balance = 2")
        wait_for_waiters(other, 2)
        other.execute("UPDATE accounts SET balance = 1; COMMIT")
        try:
            results = first.result()
        finally:
            connection.execute("ROLLBACK")
        second.result()
    assert [results.nextset() and results.fetchall() for _ in range(2)] == [[(1,)], [(1,)]]


def test_each_table_has_its_own_wait_policy(connection, other):
    query = ("SELECT t.id FROM tasks t JOIN accounts a ON a.id = account_id ORDER BY 1 "
             "FOR UPDATE OF t SKIP LOCKED")
    connection.execute("SET lock_timeout = 50")
    with other.transaction():
        other.execute("SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
        with expect_sqlstate("55P03"):
            connection.execute(f"{query} FOR SHARE OF a")
    with other.transaction():
        other.execute("SELECT * FROM tasks WHERE id = 1 FOR UPDATE")
        assert fetch_column(connection, f"{query} FOR SHARE OF a NOWAIT LIMIT 1") == [2]


def test_locking_query_may_call_a_function_that_writes(connection):
    connection.execute("CREATE SEQUENCE numbers")
    connection.execute("CREATE FUNCTION draw() RETURNS BIGINT RETURN nextval('numbers')")
    assert fetch_column(connection, "SELECT draw() > 0 FROM accounts WHERE id = 1 FOR UPDATE") == [True]


def test_lock_error_keeps_an_earlier_setval(connection, other):
    connection.execute("CREATE SEQUENCE numbers")
    with other.transaction():
        other.execute("SELECT * FROM accounts FOR UPDATE")
        with expect_sqlstate("55P03"):
            connection.execute("SELECT setval('numbers', 500); SELECT * FROM accounts FOR UPDATE NOWAIT")
    assert fetch_column(connection, "SELECT nextval('numbers')")[0] > 500


@pytest.mark.parametrize("statements", [
    ["UPDATE accounts SET balance = balance + 1 WHERE id = 1", "SELECT balance FROM accounts WHERE id = 1"],
    ["INSERT INTO tags (name) VALUES ('conflict, nextval') RETURNING id"]])
def test_implicit_lock_does_not_depend_on_a_schema_or_a_literal(connection, other, statements):
    connection.execute("CREATE TABLE tags (id SERIAL PRIMARY KEY, name TEXT UNIQUE)")
    for text in ["BEGIN", *statements]:
        connection.execute(text)
    query = f"SELECT count(*) FROM pg_locks WHERE pid = {connection.info.backend_pid}"
    assert fetch_column(other, query) == [1]
