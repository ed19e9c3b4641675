"""Blocks that race for one key get the answers of PostgreSQL's default isolation level, and no 40001."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.sql import expect_sqlstate

KEY_COUNT = 5
IMPLICIT_LOCK_SECONDS = 1


@pytest.fixture
def tags(connection, unique_name):
    connection.execute(f"""CREATE TABLE {unique_name} (id SERIAL PRIMARY KEY, owner INT DEFAULT 0, name TEXT,
                                                       use_count INT DEFAULT 1, UNIQUE (owner, name))""")
    return unique_name


def race_clients(cluster, run_block):
    """Calls run_block(client, key) at all nodes at once, for each key. Returns the results by key."""
    barrier = threading.Barrier(len(cluster.nodes))

    def run_race(client, key):
        start_time = time.monotonic()
        barrier.wait()
        while True:
            try:
                return run_block(client, key)
            except psycopg.errors.SerializationFailure:
                # On a stalled machine, the wait for an implicit lock may time out.
                if time.monotonic() - start_time < IMPLICIT_LOCK_SECONDS:
                    raise

    def run_client(node):
        with node.connect() as client:
            try:
                return [run_race(client, key) for key in range(KEY_COUNT)]
            except threading.BrokenBarrierError:
                return []  # Another client raises the cause.
            except BaseException:
                barrier.abort()
                raise

    with ThreadPoolExecutor(len(cluster.nodes)) as pool:
        return list(zip(*pool.map(run_client, cluster.nodes)))


def count_locks(connection):
    return connection.execute("SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid()").fetchone()[0]


@pytest.mark.parametrize("earlier_statement, clause", [("", ""), ("", "RETURNING id"), ("SAVEPOINT s", "")])
def test_get_or_create_gets_a_unique_violation_at_its_insert(cluster, tags, earlier_statement, clause):
    def get_or_create(client, key):
        with client.transaction():
            client.execute(earlier_statement)
            try:
                client.execute(f"INSERT INTO {tags} (name) VALUES (%s) {clause}", [str(key)])
            except psycopg.errors.UniqueViolation:
                raise psycopg.Rollback from None
            return 1
        return 0

    assert [sum(counts) for counts in race_clients(cluster, get_or_create)] == [1] * KEY_COUNT


@pytest.mark.parametrize("statement", [
    "INSERT INTO {} (name) VALUES (%s) ON CONFLICT DO NOTHING",
    "INSERT INTO {} (id) VALUES (%s) ON CONFLICT DO NOTHING",
    "DELETE FROM {}_full WHERE id = %s"])
def test_one_of_the_racing_statements_changes_the_row(cluster, connection, tags, statement):
    connection.execute(f"CREATE TABLE {tags}_full AS SELECT generate_series(0, {KEY_COUNT}) AS id")
    if "(id)" in statement:
        connection.execute(f"ALTER TABLE {tags} ALTER id DROP DEFAULT")

    def change_row(client, key):
        with client.transaction():
            return client.execute(statement.format(tags), [str(key)]).rowcount

    assert [sum(counts) for counts in race_clients(cluster, change_row)] == [1] * KEY_COUNT


def test_racing_upserts_return_one_id(cluster, tags):
    statement = f"""INSERT INTO {tags} (name) VALUES (%s)
                    ON CONFLICT (owner, name) DO UPDATE SET name = excluded.name RETURNING id"""

    def upsert(client, key):
        with client.transaction():
            return client.execute(statement, [str(key)]).fetchone()

    assert [len(set(ids)) for ids in race_clients(cluster, upsert)] == [1] * KEY_COUNT


def test_update_or_create_counts_every_call(cluster, connection, tags):
    def update_or_create(client, key):
        with client.transaction():
            row = client.execute(f"SELECT id FROM {tags} WHERE name = %s FOR UPDATE", [str(key)]).fetchone()
            if row is None:
                client.execute(f"INSERT INTO {tags} (name) VALUES (%s) RETURNING id", [str(key)])
            else:
                client.execute(f"UPDATE {tags} SET use_count = use_count + 1 WHERE id = %s", row)

    race_clients(cluster, update_or_create)
    counts = connection.execute(f"SELECT use_count FROM {tags}").fetchall()
    assert counts == [(len(cluster.nodes),)] * KEY_COUNT


def test_trial_execution_consumes_no_key(connection, tags):
    for number in range(1, 4):
        with connection.transaction():
            query = f"INSERT INTO {tags} (name) VALUES (%s) RETURNING id"
            assert connection.execute(query, [str(number)]).fetchone() == (number,)


def test_trial_execution_counts_no_advisory_lock(connection, unique_name):
    connection.execute(f"""CREATE TABLE {unique_name} (name TEXT UNIQUE,
                                                       is_locked BOOLEAN DEFAULT pg_try_advisory_lock(9))""")
    with connection.transaction():
        connection.execute(f"INSERT INTO {unique_name} (name) VALUES ('a')")
    unlock_twice = "SELECT pg_advisory_unlock(9), pg_advisory_unlock(9)"
    assert connection.execute(unlock_twice).fetchone() == (True, False)
    assert count_locks(connection) == 0


@pytest.mark.parametrize("statement, lock_count", [
    ("INSERT INTO {} (name) VALUES ('a'), ('b'), (NULL)", 2),
    ("INSERT INTO {} (name) VALUES ('a') ON CONFLICT (owner, name) DO UPDATE SET use_count = 2", 0),
    ("INSERT INTO {} (name) SELECT generate_series(1, 65)::text", 0),
    ("INSERT INTO {} (name) SELECT generate_series(1, 50000)::text", 0),
    ("SET LOCAL quorate.read_consistency = 'session'; INSERT INTO {} (name) VALUES ('a')", 0),
    ("SELECT 1; INSERT INTO {} (name) VALUES ('a')", 0),
    ("SELECT * FROM {} FOR UPDATE", 1),
    ("SELECT * FROM {} FOR UPDATE SKIP LOCKED", 0)])
def test_first_statement_takes_only_the_documented_locks(connection, tags, statement, lock_count):
    with connection.transaction():
        connection.execute(statement.format(tags))
        assert count_locks(connection) == lock_count
    assert count_locks(connection) == 0


def test_insert_outlasts_an_idle_holder_of_its_key(cluster, connection, tags):
    with cluster.nodes[0].connect() as other:
        for client in connection, other:
            client.execute("BEGIN")
            client.execute(f"INSERT INTO {tags} (name) VALUES ('a')")
        other.execute("COMMIT")
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")
