"""Statements of one client that get another answer than in PostgreSQL 18.

A case has statements, which are sent one at a time, and the rows or the SQLSTATE that its last one must give.
"""

import contextlib

import pytest

from support.outcomes import get_outcome

pytestmark = [pytest.mark.known_bug,
              pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)]

ORDERS = """CREATE TABLE clients (id INTEGER PRIMARY KEY);
    CREATE TABLE orders (id INTEGER PRIMARY KEY, client_id INTEGER REFERENCES clients ON DELETE CASCADE);
    CREATE TABLE invoices (order_id INTEGER REFERENCES orders ON DELETE CASCADE,
                           payer_id INTEGER REFERENCES clients ON DELETE {});
    INSERT INTO clients VALUES (1), (2); INSERT INTO orders VALUES (1, 1);
    INSERT INTO invoices VALUES (1, {})"""
AUDIT = """CREATE TABLE audit (id INTEGER);
    CREATE TRIGGER record_change AFTER {} ON clients BEGIN INSERT INTO audit VALUES (old.id); END"""
ENTRIES = """CREATE TABLE entries (id INTEGER PRIMARY KEY, cents INTEGER); CREATE TABLE closings (id INTEGER);
    INSERT INTO entries VALUES (1, 10), (2, 20), (3, 30)"""
UNCHECKED_ROW = """CREATE TABLE items (a INT, b INT); INSERT INTO items VALUES (-1, 1);
    ALTER TABLE items ADD CHECK (a > 0) NOT VALID"""
LONG_NAME = "x" * 63

WRONG_ANSWERS = {
    "new_increment_keeps_the_next_value": ([
        "CREATE SEQUENCE numbers INCREMENT 50", "SELECT setval('numbers', 101, false)",
        "ALTER SEQUENCE numbers INCREMENT 1", "SELECT nextval('numbers')"], [(101,)]),
    "restrict_beside_a_trigger": ([
        ORDERS.format("RESTRICT", 2), AUDIT.format("DELETE"), "DELETE FROM clients"], "23001"),
    "no_action_beside_a_trigger": ([
        ORDERS.format("NO ACTION", 1), AUDIT.format("DELETE"), "DELETE FROM clients WHERE id = 1"], "23503"),
    "missing_parent_beside_a_trigger": ([
        "CREATE TABLE clients (id INTEGER PRIMARY KEY, parent_id INT REFERENCES clients ON UPDATE CASCADE)",
        "INSERT INTO clients VALUES (1, NULL), (2, NULL)", AUDIT.format("UPDATE"),
        "UPDATE clients SET id = id + 10, parent_id = 2"], "23503"),
    "parent_that_a_later_cascade_creates": ([
        """CREATE TABLE users (id INT PRIMARY KEY, card_id INT); INSERT INTO users VALUES (1, NULL);
           CREATE TABLE wallets (id INT PRIMARY KEY REFERENCES users ON UPDATE CASCADE);
           CREATE TABLE cards (id INT PRIMARY KEY REFERENCES wallets ON UPDATE CASCADE);
           INSERT INTO wallets VALUES (1); INSERT INTO cards VALUES (1)""",
        "ALTER TABLE users ADD FOREIGN KEY (card_id) REFERENCES cards",
        "UPDATE users SET id = 11, card_id = 11"], "23503"),
    "subquery_in_a_trigger": ([
        ENTRIES, """CREATE TRIGGER accumulate AFTER INSERT ON closings BEGIN UPDATE entries SET cents =
                      (SELECT sum(cents) FROM entries earlier WHERE earlier.id <= entries.id); END""",
        "INSERT INTO closings VALUES (1)", "SELECT max(cents) FROM entries"], [(60,)]),
    "upsert_in_a_trigger_meets_a_row_twice": ([
        ENTRIES, """CREATE TRIGGER add_cents AFTER INSERT ON closings BEGIN
                      INSERT INTO entries VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET cents = 0;
                    END""",
        "INSERT INTO closings VALUES (1)"], "21000"),
    "update_meets_a_check_of_another_column": ([UNCHECKED_ROW, "UPDATE items SET b = 2"], "23514"),
    "check_of_an_added_column_is_validated": ([
        UNCHECKED_ROW, "ALTER TABLE items ADD c INT CHECK (a > 0)"], "23514"),
    "column_takes_the_default_of_its_new_domain": ([
        "CREATE DOMAIN quantity AS INT DEFAULT 1; CREATE TABLE items (a INT)",
        "ALTER TABLE items ALTER a TYPE quantity", "INSERT INTO items DEFAULT VALUES RETURNING a"], [(1,)]),
    "infinity_beside_an_untyped_value": ([
        "CREATE TABLE items (amount NUMERIC, untyped); INSERT INTO items VALUES ('Infinity', 1)",
        "SELECT amount + untyped > 100 FROM items"], [(True,)]),
    "prepared_literal_keeps_its_zone": ([
        "SET TIME ZONE 'Asia/Tokyo'", "PREPARE start AS SELECT '2026-01-01'::timestamptz AT TIME ZONE 'UTC'"
        " = '2025-12-31 15:00'", "SET TIME ZONE 'UTC'", "EXECUTE start"], [(True,)]),
    "prepared_statement_keeps_its_columns": ([
        "CREATE TABLE items (a TEXT, b TEXT)", "PREPARE list AS SELECT * FROM items",
        "ALTER TABLE items DROP a, ADD c TEXT", "EXECUTE list"], "0A000"),
    "collation_of_one_bound": ([
        "SELECT x BETWEEN 'a' AND 'b' COLLATE \"en-x-icu\" FROM (VALUES ('Ab')) v (x)"], [(False,)]),
    "sign_of_to_char": (["SELECT to_char(-2.5, '9V99S')"], [("-250",)]),
    "clock_timestamp_advances": ([
        "SELECT clock_timestamp() - statement_timestamp() >= '0.1 s' FROM pg_sleep(0.2)"], [(True,)]),
    "interval_style_of_a_cast": ([
        "SET IntervalStyle = iso_8601", "SELECT INTERVAL '1 day'::text"], [("P1D",)]),
    "last_value_in_the_catalog": ([
        "CREATE SEQUENCE numbers", "SELECT nextval('numbers')", "SELECT last_value > 0 FROM pg_sequences"],
        [(True,)]),
    "cache_in_the_catalog": ([
        "CREATE SEQUENCE numbers CACHE 20", "SELECT cache_size FROM pg_sequences"], [(20,)]),
    "long_name_is_truncated": ([
        f"CREATE TABLE {LONG_NAME}_2026 (id INT)",
        f"SELECT count(*) FROM pg_class WHERE relname = '{LONG_NAME}'"], [(1,)]),
    "schema_in_a_string_keeps_its_case": ([
        'CREATE SCHEMA "Tenant"', "SET search_path TO 'Tenant'", "SELECT current_schema()"], [("Tenant",)]),
    "type_of_grouping": ([
        "SELECT pg_typeof(grouping(a))::text FROM (VALUES (1)) v (a) GROUP BY a"], [("integer",)]),
    "type_on_the_path_is_unqualified": ([
        "CREATE SCHEMA app; CREATE TYPE app.mood AS ENUM ('sad')", "SET search_path = app",
        "SELECT pg_typeof('sad'::mood)::text"], [("mood",)]),
    "column_name_of_two_casts": ([
        "CREATE DOMAIN quantity AS INT; CREATE TABLE items AS SELECT 1::quantity::int",
        "SELECT column_name FROM information_schema.columns WHERE table_name = 'items'"], [("int4",)]),
    "time_zone_in_a_lower_bound": ([
        "SELECT localtimestamp BETWEEN now() AT TIME ZONE 'UTC' AND localtimestamp"], "42601"),
    "try_lock_under_a_limit_locks_one_row": ([
        "CREATE TABLE tasks (id INT PRIMARY KEY, rank INT, due INT); CREATE INDEX ON tasks (rank, due)",
        "INSERT INTO tasks SELECT i, i % 3, i FROM generate_series(1, 200) i; ANALYZE tasks", "BEGIN",
        "SELECT id FROM tasks WHERE pg_try_advisory_xact_lock(id) ORDER BY rank, due LIMIT 1",
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"], [(1,)]),
}

# The last statement of each must succeed.
VALID_STATEMENTS = {
    "handler_of_do": [
        "CREATE TABLE items (id INT PRIMARY KEY, note TEXT)",
        "DO $$ BEGIN ALTER TABLE items ADD note TEXT; EXCEPTION WHEN duplicate_column THEN NULL; END $$"],
    "triggers_of_one_name": [
        "CREATE TABLE items (id INT); CREATE TABLE others (id INT)",
        "CREATE TRIGGER audit AFTER INSERT ON items BEGIN SELECT 1; END",
        "CREATE TRIGGER audit AFTER INSERT ON others BEGIN SELECT 1; END"],
    "schema_with_a_hyphen": ['CREATE SCHEMA "tenant-1"', "SET search_path TO 'tenant-1'"],
    "schema_change_beside_a_deferred_duplicate": [
        "CREATE TABLE items (a INT UNIQUE DEFERRABLE INITIALLY DEFERRED)", "BEGIN",
        "INSERT INTO items VALUES (1), (1)", "CREATE TABLE others (a INT)"],
    "dropped_key_forgets_its_deferred_violation": [
        "CREATE TABLE parents (id INT PRIMARY KEY)",
        "CREATE TABLE children (id INT REFERENCES parents DEFERRABLE INITIALLY DEFERRED)", "BEGIN",
        "INSERT INTO children VALUES (1)", "DROP TABLE parents CASCADE", "COMMIT"],
    "setval_of_nextval_in_a_block": [
        "CREATE SEQUENCE numbers INCREMENT 50", "BEGIN", "SELECT setval('numbers', nextval('numbers') + 49)",
        "COMMIT"],
    "setval_of_last_value_in_a_block": [
        "CREATE TABLE items (id SERIAL)", "BEGIN", "INSERT INTO items DEFAULT VALUES",
        "SELECT setval('items_id_seq', last_value) FROM items_id_seq", "COMMIT"],
    "delete_using_on_a_view_with_a_trigger": [
        ENTRIES, "CREATE VIEW recent AS TABLE entries",
        "CREATE TRIGGER remove INSTEAD OF DELETE ON recent BEGIN DELETE FROM entries WHERE id = old.id; END",
        "DELETE FROM recent USING closings WHERE recent.id = closings.id"],
    "nested_with_before_a_write": [
        "CREATE TABLE items (a INT)",
        "WITH added AS (WITH source AS (SELECT 1) INSERT INTO items TABLE source RETURNING a) TABLE added"],
    "assigned_element_beside_a_column_of_its_name": [
        "CREATE TABLE items (a INT[]); CREATE TABLE others (a INT)",
        "UPDATE items SET a[1] = others.a FROM others"],
    "set_null_of_some_columns": [
        "CREATE TABLE items (id INT PRIMARY KEY, parent INT REFERENCES items ON DELETE SET NULL (parent))"],
    "overriding_user_value": [
        "CREATE TABLE items (id INT GENERATED BY DEFAULT AS IDENTITY)",
        "INSERT INTO items OVERRIDING USER VALUE VALUES (5)"],
    "default_of_a_generated_column": [
        "CREATE TABLE items (a INT, b INT GENERATED ALWAYS AS (a) STORED)",
        "INSERT INTO items (a, b) VALUES (1, DEFAULT)"],
    "returning_with": [
        "CREATE TABLE items (a INT)", "INSERT INTO items VALUES (1) RETURNING WITH (NEW AS n) n.a"],
    "prepared_enum_parameter": ["CREATE TYPE mood AS ENUM ('sad')", "PREPARE show (mood) AS SELECT $1::text"],
    "distinct_pairs": ["SELECT jsonb_object_agg(DISTINCT k, v) FROM (VALUES ('a', 1)) pairs (k, v)"],
    "internal_prefix_in_a_string": ["SELECT 'quorate_internal_'"],
    "conversion_in_steps_reads_the_session": [
        "CREATE TABLE items AS SELECT 'a' AS name", "SET quorate.stepped_change_threshold = 0",
        "ALTER TABLE items ALTER name TYPE VARCHAR(90) USING current_database()"],
}


@pytest.fixture
def connection(deploy):
    deployment = deploy()
    deployment.start_nodes()
    with contextlib.closing(deployment.nodes[0].connect(prepare_threshold=None)) as open_connection:
        yield open_connection


def run_case(connection, statements):
    """Returns the outcome of the last statement. An error in an earlier one is not the expected failure."""
    for statement in statements[:-1]:
        connection.execute(statement)
    return get_outcome(connection, statements[-1])


@pytest.mark.parametrize("name", WRONG_ANSWERS)
def test_statement_has_the_answer_of_postgres_or_is_refused(connection, name):
    statements, expected_outcome = WRONG_ANSWERS[name]
    assert run_case(connection, statements) in (expected_outcome, "0A000")


@pytest.mark.parametrize("name", VALID_STATEMENTS)
def test_valid_statement_succeeds(connection, name):
    outcome = run_case(connection, VALID_STATEMENTS[name])
    assert isinstance(outcome, list), outcome


def test_write_through_an_instead_of_trigger_counts_its_rows(connection):
    connection.execute("""CREATE TABLE items (id INT); CREATE VIEW recent AS TABLE items;
        CREATE TRIGGER add_row INSTEAD OF INSERT ON recent BEGIN INSERT INTO items VALUES (new.id); END""")
    assert connection.execute("INSERT INTO recent VALUES (1)").rowcount == 1
