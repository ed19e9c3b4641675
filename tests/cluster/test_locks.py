"""Row locks and advisory locks, between clients of different nodes."""

import contextlib
import itertools
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from support.sql import expect_sqlstate, make_series, receive_outcomes, send_commands
from support.waiting import wait_until

MODES = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]
COMPATIBLE_MODES = {("KEY SHARE", "KEY SHARE"), ("KEY SHARE", "SHARE"), ("KEY SHARE", "NO KEY UPDATE"),
                    ("SHARE", "SHARE")}


@pytest.fixture
def other(cluster):
    """A connection to a node of the master's site."""
    with cluster.nodes[0].connect() as open_connection:
        yield open_connection


@pytest.fixture
def rows(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'new'), (2, 'new'), (3, 'new')")
    return table


@pytest.fixture
def key(unique_name):
    return zlib.crc32(unique_name.encode())


@pytest.fixture
def pool():
    with ThreadPoolExecutor(16) as executor:
        yield executor


def fetch_value(connection, statement, parameters=None):
    return connection.execute(statement, parameters).fetchone()[0]


def list_free_ids(connection, table):
    query = f"SELECT id FROM {table} ORDER BY id FOR UPDATE SKIP LOCKED"
    return [row[0] for row in connection.execute(query)]


def wait_for_waiters(cluster, count):
    master = cluster.wait_for_master()
    wait_until(lambda: master.get_metric("quorate_lock_waiters") == count, f"{count} clients wait for a lock")


@pytest.mark.parametrize("held_mode, requested_mode", itertools.product(MODES, MODES))
def test_row_lock_modes_conflict_as_in_postgres(connection, other, rows, held_mode, requested_mode):
    connection.execute(f"BEGIN; SELECT * FROM {rows} WHERE id = 1 FOR {held_mode}")
    is_compatible = {(held_mode, requested_mode), (requested_mode, held_mode)} & COMPATIBLE_MODES
    with contextlib.nullcontext() if is_compatible else expect_sqlstate("55P03"):
        other.execute(f"SELECT * FROM {rows} WHERE id = 1 FOR {requested_mode} NOWAIT")
    assert other.execute(f"SELECT * FROM {rows} WHERE id = 2 FOR UPDATE NOWAIT").fetchall() == [(2, "new")]


@pytest.mark.parametrize("query, free_ids", [
    ("SELECT value FROM {t} WHERE id > 1 FOR UPDATE", [1]),
    ("SELECT * FROM {t} ORDER BY value, -id LIMIT 1 FOR UPDATE", [1, 2]),
    ("SELECT id AS n FROM {t} ORDER BY n FOR UPDATE SKIP LOCKED LIMIT 2", [3]),
    ("SELECT count(*) FROM (SELECT id FROM {t} WHERE id = 2 FOR SHARE) AS locked", [1, 3]),
    ("SELECT * FROM (SELECT id FROM {t} WHERE id = 2) AS inner_query FOR UPDATE", [1, 3]),
    ("WITH locked AS (SELECT id FROM {t} WHERE id = 3 FOR UPDATE) SELECT * FROM locked", [1, 2]),
    ("SELECT EXISTS (SELECT FROM {t} WHERE id = 3 FOR UPDATE)", [1, 2]),
    ("SELECT a.id, b.id FROM {t} a JOIN {t} b ON b.id = a.id + 2 FOR UPDATE", [2]),
    ("SELECT a.id FROM {t} a LEFT JOIN {t} b ON b.id = a.id + 1 WHERE a.id = 1 FOR UPDATE OF a", [2, 3]),
    ("CREATE TABLE {t}_copy AS SELECT * FROM {t} WHERE id = 2 FOR UPDATE", [1, 3]),
    ("INSERT INTO {t} SELECT id + 10, value FROM {t} WHERE id = 1 FOR SHARE", [2, 3]),
    ("UPDATE {t} SET value = 'x' WHERE id = (SELECT id FROM {t} ORDER BY id LIMIT 1 FOR UPDATE)", [2, 3])])
def test_statement_locks_the_rows_that_its_query_returns(connection, other, rows, query, free_ids):
    connection.execute("BEGIN")
    connection.execute(query.format(t=rows))
    assert list_free_ids(other, rows) == free_ids
    connection.execute("ROLLBACK")
    assert list_free_ids(other, rows) == [1, 2, 3]


@pytest.mark.parametrize("definition", ["(id INT, value TEXT)",
                                        "(id INT, value TEXT, PRIMARY KEY (value, id))",
                                        "(id INT PRIMARY KEY, value TEXT) WITHOUT ROWID"])
@pytest.mark.parametrize("statement", ["SELECT * FROM {} WHERE id = 1 FOR UPDATE",
                                       "UPDATE {} SET id = id WHERE id = 1 RETURNING id"])
def test_any_kind_of_key_identifies_a_row(connection, other, unique_name, definition, statement):
    connection.execute(f"CREATE TABLE {unique_name} {definition}")
    connection.execute(f"INSERT INTO {unique_name} VALUES (1, 'a'), (2, 'a')")
    connection.execute("BEGIN")
    connection.execute(statement.format(unique_name))
    assert list_free_ids(other, unique_name) == [2]


def test_lock_follows_a_renamed_table(connection, other, rows):
    connection.execute(f"BEGIN; SELECT * FROM {rows} WHERE id = 1 FOR UPDATE")
    other.execute(f"ALTER TABLE {rows} RENAME TO {rows}_renamed; CREATE TABLE {rows} AS SELECT 1 AS id")
    assert list_free_ids(other, f"{rows}_renamed") == [2, 3]
    assert list_free_ids(other, rows) == [1]


@pytest.mark.parametrize("definition", ["(id INT PRIMARY KEY, value TEXT)",
                                        "(id INT, value TEXT, PRIMARY KEY (value, id))",
                                        "(id INT, value TEXT, PRIMARY KEY (value, id)) WITHOUT ROWID"])
def test_lock_follows_a_changed_key(connection, other, unique_name, definition):
    connection.execute(f"CREATE TABLE {unique_name} {definition}")
    connection.execute(f"INSERT INTO {unique_name} VALUES (1, 'a'), (2, 'a')")
    connection.execute(f"BEGIN; DELETE FROM {unique_name} WHERE id = 1")  # Writes pass its implicit lock.
    for free_id in (12, 22):
        other.execute(f"UPDATE {unique_name} SET id = id + 10")
        assert list_free_ids(other, unique_name) == [free_id]
    connection.execute("ROLLBACK")
    assert list_free_ids(other, unique_name) == [21, 22]


def test_table_lock_needs_a_block_and_a_table(connection, other, rows):
    lock = "LOCK TABLE {} IN ACCESS SHARE MODE"
    with expect_sqlstate("25P01"):
        connection.execute(lock.format(rows))
    with expect_sqlstate("42P01"), connection.transaction():
        connection.execute(lock.format(f"{rows}, {rows}_missing"))
    other.execute(f"CREATE TABLE {rows}_new (id INT)")
    connection.execute(f"{lock.format(f'{rows}, public.{rows}_new')}; SET LOCAL app.a = 1")
    assert (int(fetch_value(connection, "SHOW quorate.commit_index")) >=
            int(fetch_value(other, "SHOW quorate.commit_index")))


def test_table_locks_conflict_as_in_postgres(connection, other, rows):
    modes = ["ROW SHARE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE",
             "ACCESS EXCLUSIVE"]
    compatible_modes = [{"SHARE"}, *({"ROW SHARE", mode} for mode in modes[:4])]
    with expect_sqlstate("25P01"):
        connection.execute(f"LOCK TABLE {rows}")
    for held_mode in modes:
        with connection.transaction():
            connection.execute(f"LOCK TABLE {rows} IN {held_mode} MODE")
            for mode in modes:
                is_free = {held_mode, mode} in compatible_modes
                with contextlib.nullcontext() if is_free else expect_sqlstate("55P03"), other.transaction():
                    other.execute(f"LOCK TABLE {rows} IN {mode} MODE NOWAIT")


def test_table_lock_serializes_blocks(cluster, connection, rows, pool):
    def append_rows(node):
        with node.connect() as client:
            for _ in range(5):
                with client.transaction():
                    client.execute(f"LOCK TABLE {rows}")
                    last_id = fetch_value(client, f"SELECT max(id) FROM {rows}")
                    client.execute(f"INSERT INTO {rows} VALUES ({last_id + 1}, 'new')")

    list(pool.map(append_rows, cluster.nodes))
    assert fetch_value(connection, f"SELECT max(id) FROM {rows}") == 3 + 5 * len(cluster.nodes)


def test_copy_locks_the_rows_of_its_query(connection, other, rows):
    connection.execute("BEGIN")
    with connection.cursor().copy(f"COPY (SELECT id FROM {rows} WHERE id = 1 FOR UPDATE) TO STDOUT") as copy:
        assert list(copy.rows()) == [("1",)]
    assert list_free_ids(other, rows) == [2, 3]


@pytest.mark.parametrize("statement", ["SELECT * FROM {}.items WHERE id = 1 FOR UPDATE OF items",
                                       "UPDATE {}.items SET id = id WHERE id = 1 RETURNING id"])
def test_rows_of_another_schema_are_locked(connection, other, unique_name, statement):
    connection.execute(f"CREATE SCHEMA {unique_name}; CREATE TABLE {unique_name}.items (id INT PRIMARY KEY)")
    connection.execute(f"INSERT INTO {unique_name}.items VALUES (1), (2)")
    connection.execute("BEGIN")
    connection.execute(statement.format(unique_name))
    assert list_free_ids(other, f"{unique_name}.items") == [2]


@pytest.mark.parametrize("query, sqlstate", [
    ("SELECT 1 FROM {t} a LEFT JOIN {t} b ON false FOR UPDATE", "0A000"),
    ("SELECT 1 FROM {t} FOR UPDATE OF missing", "42P01"),
    ("SELECT count(*) FROM {t} FOR UPDATE", "0A000")])
def test_invalid_locking_clause_is_refused(connection, rows, query, sqlstate):
    with expect_sqlstate(sqlstate):
        connection.execute(query.format(t=rows))


@pytest.mark.parametrize("earlier_statement", [
    "SET LOCAL app.a = 1", "SAVEPOINT s", "SELECT * FROM {} WHERE id = 2",
    "INSERT INTO {} VALUES (4, now()::text || random()) RETURNING *"])
def test_waiter_reads_the_commit_of_the_holder(cluster, connection, other, pool, rows, earlier_statement):
    other.execute(f"BEGIN; SELECT * FROM {rows} WHERE id = 1 FOR UPDATE")
    connection.execute("BEGIN")
    connection.execute(earlier_statement.format(rows))
    waiter = pool.submit(fetch_value, connection, f"SELECT value FROM {rows} WHERE id = 1 FOR UPDATE")
    wait_for_waiters(cluster, 1)
    other.execute(f"UPDATE {rows} SET value = 'paid' WHERE id = 1; COMMIT")
    assert waiter.result() == "paid"
    connection.execute(f"UPDATE {rows} SET value = value || '!' WHERE id = 1")
    connection.execute("COMMIT")
    assert fetch_value(other, f"SELECT value FROM {rows} WHERE id = 1 FOR UPDATE NOWAIT") == "paid!"


def test_waiter_that_has_read_the_old_value_gets_a_conflict(connection, other, rows):
    connection.execute(f"BEGIN; SELECT value FROM {rows} WHERE id = 1")
    other.execute(f"BEGIN; SELECT 1 FROM {rows} WHERE id = 1 FOR UPDATE")
    other.execute(f"UPDATE {rows} SET value = 'paid' WHERE id = 1; COMMIT")
    with expect_sqlstate("40001"):
        connection.execute(f"SELECT value FROM {rows} WHERE id = 1 FOR UPDATE")
    assert list_free_ids(other, rows) == [1, 2, 3]


@pytest.mark.parametrize("statements", [
    ["SELECT n + 1 FROM {0} FOR UPDATE", "UPDATE {0} SET n = n + 1"],
    ["UPDATE {0} SET n = n + 1 RETURNING n"],
    ["UPDATE {0} SET n = n + 1", "SELECT n FROM {0}"],
    ["SELECT 1", "UPDATE {0} SET n = n + 1", "SELECT n FROM {0}"],
    ["SELECT 1", "INSERT INTO {0} VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = {0}.n + 1 RETURNING n"],
    ["SELECT pg_advisory_xact_lock({1})", "SELECT n + 1 FROM {0}", "UPDATE {0} SET n = n + 1"]])
def test_clients_at_all_sites_draw_gapless_numbers(cluster, connection, pool, unique_name, key, statements):
    connection.execute(f"CREATE TABLE {unique_name} (id INT PRIMARY KEY, n INT)")
    connection.execute(f"INSERT INTO {unique_name} VALUES (1, 0)")

    def draw_number(client):
        with client.transaction():
            cursors = [client.execute(statement.format(unique_name, key)) for statement in statements]
            return [cursor.fetchone()[0] for cursor in cursors if cursor.description][-1]

    def draw_numbers(node):
        with node.connect() as client:
            return [draw_number(client) for _ in range(10)]

    numbers = itertools.chain(*pool.map(draw_numbers, (cluster.nodes * 2)[:8]))
    assert sorted(numbers) == list(range(1, 81))


@pytest.mark.parametrize("change, count", [("SET n = 0 WHERE n = 20", 1), ("SET n = n - 1 WHERE n > 0", 20),
                                           ("SET n = n + 1", 40)])
def test_blocks_that_only_update_one_row_have_no_conflict(cluster, connection, pool, unique_name, change,
                                                          count):
    connection.execute(f"CREATE TABLE {unique_name} AS SELECT 20 AS n")

    def update_row(client):
        with client.transaction():
            return client.execute(f"UPDATE {unique_name} {change}").rowcount

    def count_updates(node):
        with node.connect() as client:
            return sum(update_row(client) for _ in range(5))

    assert sum(pool.map(count_updates, (cluster.nodes * 2)[:8])) == count


def test_implicit_lock_leaves_a_conflict_to_the_commit(connection, other, rows):
    append = f"UPDATE {rows} SET value = value || '+' WHERE id = 1 RETURNING value"
    connection.execute(f"BEGIN; SELECT value FROM {rows} WHERE id = 1")
    with other.transaction():
        other.execute(append)
    assert fetch_value(connection, append) == "new+"
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")


@pytest.mark.parametrize("is_in_block", [True, False])
def test_workers_claim_each_row_once_while_rows_arrive(cluster, connection, pool, table, is_in_block):
    claim = f"SELECT id FROM {table} WHERE value = 'new' ORDER BY id DESC LIMIT 2 FOR UPDATE SKIP LOCKED"
    finish = f"UPDATE {table} SET value = 'done' WHERE id"

    def claim_rows(client):
        if not is_in_block:
            return client.execute(f"{finish} IN ({claim}) RETURNING id").fetchall()
        with client.transaction():
            claimed = client.execute(claim).fetchall()
            client.execute(f"{finish} = ANY(%s)", [[row[0] for row in claimed]])
            return claimed

    def work(node):
        claimed = []
        with node.connect() as client:
            while fetch_value(client, f"SELECT count(*) FROM {table} WHERE value = 'done'") < 100:
                claimed += claim_rows(client)
        return claimed

    workers = [pool.submit(work, node) for node in cluster.nodes]
    for first_id in range(0, 100, 5):
        new_rows = ", ".join(f"({first_id + offset}, 'new')" for offset in range(5))
        connection.execute(f"INSERT INTO {table} VALUES {new_rows}")
    assert sorted(itertools.chain(*(worker.result() for worker in workers))) == [(i,) for i in range(100)]


def test_lock_with_a_random_key_ends(connection, other):
    connection.execute("SET statement_timeout = '5s'")
    query = "SELECT n, pg_advisory_lock(n) FROM (SELECT (random() * 1e15)::bigint AS n) AS drawn"
    assert not fetch_value(other, "SELECT pg_try_advisory_lock(%s)", [fetch_value(connection, query)])


@pytest.mark.parametrize("policy", ["", "SKIP LOCKED"])
def test_random_choice_locks_only_its_row(connection, other, table, policy):
    connection.execute(f"INSERT INTO {table} (id) {make_series(300)}")
    connection.execute("SET statement_timeout = '10s'")
    for _ in range(3):
        with connection.transaction():
            query = f"SELECT id FROM {table} ORDER BY random() LIMIT 1 FOR UPDATE {policy}"
            locked_id = fetch_value(connection, query)
            count = f"SELECT count(*) FROM pg_locks WHERE table_name = '{table}'"
            wait_until(lambda: fetch_value(other, count) == 1, "one row is locked")
            with expect_sqlstate("55P03"):
                other.execute(f"SELECT 1 FROM {table} WHERE id = {locked_id} FOR UPDATE NOWAIT")


@pytest.mark.parametrize("statement", [
    "SELECT id FROM {0} ORDER BY id DESC LIMIT 1 FOR UPDATE",
    "DELETE FROM {0} WHERE id = (SELECT id FROM {0} ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED)"])
def test_lock_of_the_newest_row_ends_while_rows_arrive(connection, other, pool, rows, statement):
    is_stopping = threading.Event()

    def insert_rows():
        for first_id in itertools.count(4, 50):
            if is_stopping.is_set():
                return
            send_commands(other, [f"INSERT INTO {rows} (id) VALUES ({first_id + i})" for i in range(50)])
            receive_outcomes(other, 50)

    inserter = pool.submit(insert_rows)
    try:
        connection.execute("SET statement_timeout = '10s'")
        for _ in range(5):
            assert connection.execute(statement.format(rows)).rowcount == 1
    finally:
        is_stopping.set()
    inserter.result()


def test_waiter_reads_the_writes_of_a_second_connection(cluster, connection, other, pool, rows, key):
    other.execute(f"SELECT pg_advisory_lock({key})")
    connection.execute("BEGIN; SELECT 1")
    waiter = pool.submit(connection.execute, f"SELECT pg_advisory_xact_lock({key})")
    wait_for_waiters(cluster, 1)
    cluster.nodes[0].query(f"DELETE FROM {rows}")
    other.close()
    waiter.result()
    assert fetch_value(connection, f"SELECT count(*) FROM {rows}") == 0


def test_command_skips_a_locked_row_and_records_its_result(connection, other, rows):
    other.execute(f"BEGIN; SELECT 1 FROM {rows} WHERE id = 1 FOR UPDATE")
    claim = (f"UPDATE {rows} SET value = 'done' WHERE id = (SELECT id FROM {rows} WHERE value = 'new' "
             f"ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id WITH (request_id = '{rows}')")
    assert [fetch_value(connection, claim), fetch_value(connection, claim)] == [2, 2]
    assert list_free_ids(connection, rows) == [2, 3]


def test_write_that_asks_for_no_lock_outlasts_an_implicit_lock(connection, other, rows):
    other.execute(f"BEGIN; UPDATE {rows} SET value = value || '+' WHERE id = 1 RETURNING value")
    connection.execute(f"UPDATE {rows} SET value = 'a' WHERE id = 1")
    with connection.transaction():
        connection.execute(f"UPDATE {rows} SET value = value || 'b' WHERE id = 1 RETURNING value")
    other.execute(f"UPDATE {rows} SET value = 'c' WHERE id = 1")
    with expect_sqlstate("40001"):
        other.execute("COMMIT")
    assert fetch_value(connection, f"SELECT value FROM {rows} WHERE id = 1 FOR UPDATE NOWAIT") == "ab"


def test_holders_that_update_the_rows_of_each_other_have_a_deadlock(connection, other, pool, rows):
    for client, own_id, other_id in ((connection, 1, 2), (other, 2, 1)):
        client.execute(f"BEGIN; SELECT id FROM {rows} WHERE id = {own_id} FOR UPDATE")
        client.execute(f"UPDATE {rows} SET value = value || '+' WHERE id = {other_id}")
    commits = [pool.submit(client.execute, "COMMIT") for client in (connection, other)]
    errors = [commit.exception() for commit in commits]
    assert sorted(error.sqlstate if error else "" for error in errors) == ["", "40P01"]
    assert fetch_value(connection, f"SELECT count(*) FROM {rows} WHERE value = 'new+'") == 1
    assert list_free_ids(connection, rows) == [1, 2, 3]


def test_deadlock_fails_the_request_that_closes_it(cluster, connection, other, pool, rows, key):
    connection.execute(f"BEGIN; SELECT 1 FROM {rows} WHERE id = 1 FOR UPDATE")
    other.execute(f"BEGIN; SELECT pg_advisory_xact_lock({key})")
    waiter = pool.submit(fetch_value, other, f"SELECT id FROM {rows} WHERE id = 1 FOR UPDATE")
    wait_for_waiters(cluster, 1)
    with expect_sqlstate("40P01"):
        connection.execute(f"SELECT pg_advisory_xact_lock({key})")
    assert waiter.result() == 1


@pytest.mark.parametrize("setting, sqlstate", [("lock_timeout", "55P03"), ("statement_timeout", "57014")])
def test_timeout_ends_a_wait_and_a_savepoint_recovers(cluster, connection, other, rows, setting, sqlstate):
    other.execute(f"BEGIN; SELECT 1 FROM {rows} WHERE id = 2 FOR UPDATE")
    connection.execute(f"BEGIN; UPDATE {rows} SET value = 'kept' WHERE id = 3; SAVEPOINT s")
    connection.execute(f"SET LOCAL {setting} = 200")
    with expect_sqlstate(sqlstate):
        connection.execute(f"SELECT 1 FROM {rows} ORDER BY id FOR UPDATE")
    connection.execute("ROLLBACK TO s")
    wait_for_waiters(cluster, 0)
    assert list_free_ids(other, rows) == [1, 2, 3]
    other.execute("ROLLBACK")
    connection.execute("COMMIT")
    assert fetch_value(connection, f"SELECT value FROM {rows} WHERE id = 3") == "kept"


def test_cancel_request_ends_a_wait(cluster, connection, other, pool, key):
    other.execute(f"SELECT pg_advisory_lock({key})")
    waiter = pool.submit(connection.execute, f"SELECT pg_advisory_lock({key})")
    wait_for_waiters(cluster, 1)
    connection.cancel()
    with expect_sqlstate("57014"):
        waiter.result()
    wait_for_waiters(cluster, 0)


def test_rollback_to_releases_the_later_locks(connection, other, rows):
    connection.execute(f"BEGIN; SELECT 1 FROM {rows} WHERE id = 1 FOR UPDATE; SAVEPOINT s")
    connection.execute(f"SELECT 1 FROM {rows} WHERE id < 3 FOR UPDATE")
    assert list_free_ids(other, rows) == [3]
    connection.execute("ROLLBACK TO s")
    assert list_free_ids(other, rows) == [2, 3]
    with expect_sqlstate("22012"):
        connection.execute("RELEASE s; SELECT 1 / 0")
    assert list_free_ids(other, rows) == [1, 2, 3]


def test_session_lock_counts_its_calls_and_outlasts_transactions(connection, other, key):
    is_free = f"SELECT pg_try_advisory_xact_lock({key})"
    assert fetch_value(connection, "SELECT pg_advisory_lock(%s)", [key]) == ""
    connection.execute(f"BEGIN; SELECT pg_try_advisory_lock({key}), pg_advisory_xact_lock({key}); ROLLBACK")
    assert fetch_value(other, f"SELECT pg_advisory_unlock({key})") is False
    assert fetch_value(other, f"SELECT pg_try_advisory_xact_lock(0, {key % 2**31})") is True
    for expected_freedom in (False, True):
        assert fetch_value(connection, f"SELECT pg_advisory_unlock({key})") is True
        assert fetch_value(other, is_free) is expected_freedom
    assert fetch_value(connection, f"SELECT pg_advisory_unlock({key})") is False
    assert fetch_value(connection, "SELECT pg_advisory_lock(NULL::bigint)") is None


@pytest.mark.parametrize("release", ["SELECT pg_advisory_unlock_all()", "DISCARD ALL", None,
                                     "SELECT 1, pg_advisory_unlock_all()"])
def test_shared_session_locks_end_together(cluster, other, key, release):
    with cluster.nodes[-1].connect() as client:
        client.execute(f"SELECT pg_advisory_lock_shared({key}), pg_advisory_lock({key} + 1)")
        attempts = [f"_shared({key})", f"({key})", f"_shared({key} + 1)"]
        query = "SELECT " + ", ".join(f"pg_try_advisory_xact_lock{attempt}" for attempt in attempts)
        assert other.execute(query).fetchall() == [(True, False, False)]
        if release:
            client.execute(release)
            assert fetch_value(other, f"SELECT pg_try_advisory_xact_lock({key})")
    other.execute(f"SELECT pg_advisory_xact_lock({key}), pg_advisory_xact_lock({key} + 1)")


def test_migrations_under_a_session_lock_run_once(cluster, pool, unique_name, key):
    def migrate(node):
        with node.connect() as client:
            client.execute("SELECT pg_advisory_lock(%s)", [key])
            client.execute(f"CREATE TABLE IF NOT EXISTS {unique_name} (version INT)")
            is_needed = fetch_value(client, f"SELECT count(*) = 0 FROM {unique_name}")
            if is_needed:
                with client.transaction():
                    client.execute(f"ALTER TABLE {unique_name} ADD note TEXT")
                    client.execute(f"INSERT INTO {unique_name} VALUES (1, 'done')")
            assert fetch_value(client, "SELECT pg_advisory_unlock(%s)", [key])
            return is_needed

    assert sum(pool.map(migrate, cluster.nodes)) == 1


def test_commit_repeats_the_answers_of_advisory_functions(cluster, connection, other, rows, key):
    other.execute(f"SELECT pg_advisory_lock({key} + 2)")
    mark = f"UPDATE {rows} SET value = value || '+' WHERE pg_try_advisory_xact_lock({key} + id)"
    with connection.transaction():
        assert connection.execute(mark).rowcount == 2
    assert connection.execute(mark).rowcount == 2
    values = cluster.query_replicas(f"SELECT value FROM {rows} ORDER BY id")
    assert values == [("new++",), ("new",), ("new++",)]


def test_query_tries_many_held_advisory_locks(connection, other, key):
    keys = f"SELECT {key}::bigint * 1000 + n AS id FROM generate_series(1, 300) AS n"
    other.execute(f"SELECT pg_advisory_lock(id) FROM ({keys} LIMIT 200) AS keys")
    claim = f"SELECT id % 1000 FROM ({keys}) AS keys WHERE pg_try_advisory_lock(id) LIMIT 2"
    assert connection.execute(claim).fetchall() == [(201,), (202,)]
    count = f"SELECT count(*) FROM pg_locks WHERE pid = {connection.info.backend_pid}"
    wait_until(lambda: fetch_value(other, count) == 2, "only the returned keys are locked")


def test_procedure_locks_in_an_interactive_block(connection, other, rows):
    connection.execute(f"CREATE PROCEDURE {rows}(n INT) AS "
                       f"$$ SELECT id FROM {rows} WHERE id = :n FOR UPDATE $$")
    connection.execute("BEGIN")
    assert fetch_value(connection, f"CALL {rows}(2)") == 2
    assert list_free_ids(other, rows) == [1, 3]


def test_read_only_role_cannot_lock_rows(cluster, connection, rows, key):
    connection.execute(f"CREATE USER {rows} PASSWORD 'secret' ROLE read_only")
    with cluster.nodes[-1].connect(user=rows, password="secret") as reader:
        assert fetch_value(reader, f"SELECT pg_try_advisory_lock({key})")
        with expect_sqlstate("42501"):
            reader.execute(f"SELECT 1 FROM {rows} FOR SHARE")


def test_eight_clients_at_three_sites_draw_800_invoice_numbers(start_cluster, pool):
    cluster = start_cluster("--preferred-master-site", "a", needs_emulation=True)
    cluster.wait_for_master_in("a").query("""CREATE TABLE counter AS SELECT 0 AS number;
                                             CREATE TABLE invoices (number INT PRIMARY KEY, site TEXT)""")

    def write_invoices(name):
        with cluster.get_node(name).connect() as client:
            for _ in range(100):
                with client.transaction():
                    number = fetch_value(client, "SELECT number + 1 FROM counter FOR UPDATE")
                    client.execute("UPDATE counter SET number = %s", [number])
                    client.execute("INSERT INTO invoices VALUES (%s, %s)", [number, name[0]])

    list(pool.map(write_invoices, ["a1", "a2", "a1", "b1", "b2", "b1", "c1", "c2"]))
    numbers = cluster.query_replicas("SELECT number FROM invoices ORDER BY number")
    assert numbers == [(number,) for number in range(1, 801)]


def try_increment(client):
    """Reads and writes the counter in a block without a lock, and returns whether the block committed."""
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        with client.transaction():
            value = fetch_value(client, "SELECT value FROM counter")
            client.execute("UPDATE counter SET value = %s", [value + 1])
        return True
    return False


def increment_in_statement(client):
    return client.execute("UPDATE counter SET value = value + 1").rowcount


def increment_in_block(client):
    with client.transaction():
        return increment_in_statement(client)


@pytest.mark.parametrize("near_client_count, increment", [
    (1, try_increment), (4, try_increment), (2, increment_in_statement), (2, increment_in_block)])
def test_far_block_commits_on_a_hot_row(start_cluster, pool, near_client_count, increment):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "100")
    master = cluster.wait_for_master_in("a")
    master.query("CREATE TABLE counter AS SELECT 0 AS value")
    is_stopping = threading.Event()

    def count_increments():
        with master.connect() as client:
            return sum(increment(client) for _ in iter(is_stopping.is_set, True))

    near_counts = [pool.submit(count_increments) for _ in range(near_client_count)]
    try:
        with cluster.get_node("c1").connect() as far_client:
            far_count = sum(try_increment(far_client) for _ in range(12))
    finally:
        is_stopping.set()
    assert far_count >= 6
    near_count = sum(count.result() for count in near_counts)
    assert near_count >= far_count / 2
    assert master.query("SELECT value FROM counter") == [(near_count + far_count,)]


@pytest.fixture
def three_sites(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "10",
                            needs_emulation=True)
    cluster.wait_for_master_in("a").query("CREATE TABLE t AS SELECT 1 AS id")
    return cluster


def test_holders_get_errors_after_a_failover_and_a_waiter_gets_the_lock(three_sites, pool):
    holder_node, waiter_node = three_sites.get_node("b1"), three_sites.get_node("c1")
    with (holder_node.connect() as session_holder, holder_node.connect() as writer,
          holder_node.connect() as reader, waiter_node.connect() as waiter):
        session_holder.execute("SELECT pg_advisory_lock(1)")
        writer.execute("BEGIN; SELECT * FROM t FOR UPDATE; UPDATE t SET id = 2")
        reader.execute("BEGIN; SELECT pg_advisory_xact_lock(2)")
        acquisition = pool.submit(waiter.execute, "SELECT pg_advisory_lock(1)")
        wait_for_waiters(three_sites, 1)
        three_sites.control("kill a1")
        acquisition.result()
        for client in (writer, reader):
            with expect_sqlstate("40001"):
                client.execute("COMMIT")
        with pytest.raises(psycopg.OperationalError, match="advisory locks were lost"):
            session_holder.execute("SELECT 1")
        assert writer.execute("SELECT id FROM t FOR UPDATE NOWAIT").fetchall() == [(1,)]


def test_batch_that_loses_its_locks_in_a_failover_starts_again(three_sites, pool):
    holder_node, node = three_sites.get_node("c1"), three_sites.get_node("b1")
    with holder_node.connect() as holder, node.connect() as client:
        holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
        batch = pool.submit(client.execute, """SELECT * FROM t FOR UPDATE; SELECT pg_advisory_xact_lock(1);
                                               UPDATE t SET id = id + 1""")
        wait_for_waiters(three_sites, 1)
        three_sites.control("kill a1")
        batch.result()
        holder.execute("ROLLBACK")
    assert node.query("SELECT id FROM t") == [(2,)]


def test_writes_that_wait_for_a_lock_commit_once_after_a_failover(three_sites, pool):
    def hold_row(client):
        """Takes the lock again and again, so that writes both wait and commit."""
        while not is_stopping.is_set():
            with contextlib.suppress(psycopg.errors.SerializationFailure), client.transaction():
                client.execute("SELECT * FROM t FOR UPDATE")
                is_stopping.wait(0.2)

    def count_increments():
        with three_sites.get_node("c1").connect() as client:
            increment = "UPDATE t SET id = id + 1"
            return sum(client.execute(increment).rowcount for _ in iter(is_stopping.is_set, True))

    is_stopping = threading.Event()
    with three_sites.get_node("b1").connect() as holder:
        tasks = [pool.submit(hold_row, holder), pool.submit(count_increments), pool.submit(count_increments)]
        try:
            wait_for_waiters(three_sites, 2)
            three_sites.control("kill a1")
        finally:
            is_stopping.set()
        _, *counts = [task.result() for task in tasks]
        assert holder.execute("SELECT id FROM t FOR UPDATE NOWAIT").fetchall() == [(1 + sum(counts),)]


@pytest.mark.parametrize("fault, repair", [("cut c all", "heal"), ("pause c1", "resume c1")])
def test_write_of_a_holder_that_was_cut_off_fails(three_sites, pool, fault, repair):
    with three_sites.get_node("c1").connect() as holder, three_sites.get_node("a1").connect() as successor:
        holder.execute("SELECT pg_advisory_lock(1)")
        three_sites.control(fault)
        write = pool.submit(holder.execute, "UPDATE t SET id = 2")
        successor.execute("SELECT pg_advisory_lock(1)")
        three_sites.control(repair)
        with pytest.raises(psycopg.Error):
            write.result()
        three_sites.get_node("c1").query("INSERT INTO t VALUES (3)")
        assert successor.execute("SELECT id FROM t ORDER BY id").fetchall() == [(1,), (3,)]


@pytest.mark.parametrize("earlier_statement, confirmation", [
    ("BEGIN", "COMMIT"), ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)")])
def test_lost_session_lock_is_not_confirmed(three_sites, pool, earlier_statement, confirmation):
    with three_sites.get_node("c1").connect() as holder, three_sites.get_node("a1").connect() as successor:
        holder.execute("SET quorate.read_consistency = 'session'")
        holder.execute(earlier_statement)
        holder.execute("SELECT pg_advisory_lock(1)")
        three_sites.control("cut c all")
        successor.execute("SELECT pg_advisory_lock(1)")
        outcome = pool.submit(holder.execute, confirmation)
        wait([outcome], timeout=0.5)
        three_sites.control("heal")
        with pytest.raises(psycopg.OperationalError):
            outcome.result()


def test_paused_non_voter_loses_its_locks_as_soon_as_a_voter(start_cluster):
    cluster = start_cluster("--layout", "1,1,1+1", "--preferred-master-site", "a")
    master = cluster.wait_for_master_in("a")
    with (cluster.get_node("c2").connect() as first, cluster.get_node("c1").connect() as second,
          master.connect() as waiter):
        first.execute("SELECT pg_advisory_lock(1)")
        time.sleep(2.5)  # Until then, the master may have had no answer to a ping.
        cluster.control("pause c2")
        time.sleep(0.5)
        second.execute("SELECT pg_advisory_lock(2)")
        cluster.control("pause c1")
        waiter.execute("SELECT pg_advisory_lock(2)")
        is_free = fetch_value(waiter, "SELECT pg_try_advisory_lock(1)")
        cluster.control("resume c1")
        cluster.control("resume c2")
    assert is_free
