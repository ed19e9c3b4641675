"""The master repeats a locking statement with the answers that its client's node has given it."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.sql import expect_sqlstate

FREE_COUPON = "SELECT id FROM coupons WHERE owner IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


@pytest.fixture
def other(cluster):
    with cluster.nodes[0].connect() as open_connection:
        yield open_connection


@pytest.fixture(autouse=True)
def schema(connection, other, unique_name):
    for client in (connection, other):
        client.execute(f"SET search_path = {unique_name}")
    connection.execute(f"CREATE SCHEMA {unique_name}")
    connection.execute("""
        CREATE TABLE coupons (id INTEGER PRIMARY KEY, owner TEXT, account INTEGER DEFAULT 7);
        CREATE TABLE orders (id INTEGER PRIMARY KEY, coupon_id INTEGER);
        CREATE TABLE tasks (id SERIAL PRIMARY KEY, token UUID DEFAULT gen_random_uuid(), state TEXT);
        INSERT INTO coupons (id) VALUES (3), (4), (5)""")
    connection.execute(f"CREATE FUNCTION find_coupon() RETURNS INTEGER LANGUAGE sql AS $$ {FREE_COUPON} $$")
    connection.execute("CREATE FUNCTION try_lock(k INT) RETURNS BOOLEAN RETURN pg_try_advisory_xact_lock(k)")


def fetch_column(connection, query):
    return [row[0] for row in connection.execute(query)]


@pytest.mark.parametrize("statements", [
    ["INSERT INTO orders VALUES (1, find_coupon())"],
    ["INSERT INTO orders VALUES (1, 0)", "UPDATE orders SET coupon_id = coupon_id + find_coupon()"],
    ["SELECT 1; INSERT INTO orders VALUES (1, 0); UPDATE orders SET coupon_id = find_coupon(); SELECT 2"],
    ["SAVEPOINT s", "SELECT find_coupon()", "INSERT INTO orders VALUES (1, 4)", "RELEASE s"]])
def test_lock_in_a_function_of_a_block_is_taken(connection, other, statements):
    with other.transaction():
        assert fetch_column(other, FREE_COUPON) == [3]
        with connection.transaction():
            for statement in statements:
                connection.execute(statement)
            assert fetch_column(other, "SELECT id FROM coupons ORDER BY id FOR UPDATE SKIP LOCKED") == [3, 5]
    assert fetch_column(connection, "SELECT coupon_id FROM orders") == [4]


@pytest.mark.parametrize("assignment", ["account = account + 1", "account = 8"])
def test_advisory_lock_in_a_function_of_a_block_excludes_others(connection, other, assignment):
    other.execute("SELECT pg_advisory_lock(4)")
    with connection.transaction():
        connection.execute(f"UPDATE coupons SET {assignment} WHERE try_lock(id)")
        assert fetch_column(other, "SELECT pg_try_advisory_xact_lock(5)") == [False]
    assert fetch_column(connection, "SELECT account FROM coupons ORDER BY id") == [8, 7, 8]


def test_procedure_before_a_flush_commits_what_it_has_done(connection, unique_name):
    body = f"UPDATE coupons SET owner = 'a' WHERE id IN ({FREE_COUPON})"
    body = body.replace("coupons", f"{unique_name}.coupons")
    connection.execute(f"CREATE PROCEDURE take_coupon() AS $$ {body} $$")
    with connection.pipeline():
        connection.execute("CALL take_coupon()")
        assert fetch_column(connection, "SELECT id FROM coupons WHERE owner = 'a'") == [3]
    assert fetch_column(connection, "SELECT id FROM coupons WHERE owner = 'a'") == [3]


@pytest.mark.parametrize("key", ["account", "id"])
@pytest.mark.parametrize("statement", ["UPDATE coupons SET owner = 'a' WHERE {}",
                                       "SELECT sum(id) FROM coupons WHERE {}"])
def test_new_row_beside_a_tried_lock_is_a_conflict(connection, other, statement, key):
    connection.execute("BEGIN")
    connection.execute(statement.format(f"pg_try_advisory_xact_lock({key})"))
    connection.execute("INSERT INTO orders VALUES (1, 1)")
    other.execute("INSERT INTO coupons (id) VALUES (9)")
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")


def test_new_child_of_a_locked_parent_is_a_conflict(connection, other):
    connection.execute("INSERT INTO orders VALUES (5, 3)")
    connection.execute("BEGIN")
    connection.execute("""UPDATE orders SET coupon_id = 4 WHERE id IN (
        SELECT o.id FROM orders o JOIN coupons c ON c.id = o.coupon_id FOR UPDATE OF c SKIP LOCKED)""")
    other.execute("INSERT INTO orders VALUES (2, 3)")
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")


def test_claimed_row_that_no_longer_qualifies_is_a_conflict(connection, other):
    connection.execute("BEGIN")
    connection.execute("""INSERT INTO tasks (state) VALUES ((SELECT id::text FROM coupons
        WHERE id NOT IN (SELECT coupon_id FROM orders) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED))""")
    other.execute("INSERT INTO orders VALUES (1, 3)")
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")


@pytest.mark.parametrize("key", ["id", "hashtext(token::text)"])
def test_statement_locks_the_key_that_it_stores(connection, other, key):
    insert = f"INSERT INTO tasks DEFAULT VALUES RETURNING pg_try_advisory_lock({key})"
    assert fetch_column(connection, insert) == [True]
    assert fetch_column(other, f"SELECT pg_try_advisory_xact_lock({key}) FROM tasks") == [False]


def test_batch_claims_its_own_row(connection):
    connection.execute("""INSERT INTO tasks (state) VALUES ('new');
        UPDATE tasks SET state = 'taken' WHERE id IN (SELECT id FROM tasks FOR UPDATE SKIP LOCKED)""")
    assert fetch_column(connection, "SELECT state FROM tasks") == ["taken"]


@pytest.mark.parametrize("condition", [
    "pg_try_advisory_xact_lock(account)",
    "id = (SELECT id FROM coupons WHERE id > 0 AND id <> (SELECT max(coupon_id) FROM orders) "
    "ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"])
def test_single_statement_beside_other_writes_misses_no_row(connection, other, condition):
    connection.execute("INSERT INTO orders VALUES (1, 3)")
    is_stopping = threading.Event()

    def write_rows():
        for key in itertools.takewhile(lambda _: not is_stopping.wait(0.02), itertools.count(-1, -1)):
            other.execute(f"INSERT INTO coupons (id) VALUES ({key})")
            other.execute("UPDATE orders SET coupon_id = 7 - coupon_id")

    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(write_rows)
        try:
            for _ in range(40):
                update = f"UPDATE coupons SET owner = 'a' WHERE {condition} RETURNING id"
                ids = fetch_column(connection, update)
                assert ids in ([3], [4]) or {3, 4, 5} <= set(ids)
        finally:
            is_stopping.set()
        writer.result()
