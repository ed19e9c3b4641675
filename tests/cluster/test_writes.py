"""Writes and definitions that PostgreSQL cannot judge: they use SQLite's syntax, or Quorate refuses them."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.sql import expect_sqlstate, make_series

CATEGORY = "CREATE TABLE c (id INTEGER PRIMARY KEY, name TEXT UNIQUE {}, parent INT {}) {};" \
           "CREATE INDEX by_parent ON c (parent); INSERT INTO c VALUES (1, 'a', NULL), (2, 'b', 1);"
SET_NULL = "REFERENCES c ON DELETE SET NULL"
RENAME = "c SET name = 'a' WHERE id = 2"


@pytest.fixture
def block(connection):
    """The connection, in a block that is rolled back."""
    with connection.transaction(force_rollback=True):
        yield connection


@pytest.mark.parametrize("setup, statement", [
    (CATEGORY.format("", SET_NULL, ""), f"UPDATE OR REPLACE {RENAME}"),
    (CATEGORY.format("", SET_NULL, "WITHOUT ROWID"), f"UPDATE OR REPLACE {RENAME}"),
    (CATEGORY.format("ON CONFLICT REPLACE", SET_NULL, ""), f"UPDATE {RENAME}"),
    (CATEGORY.format("", SET_NULL, "") + "CREATE TABLE other (i INT);"
     f"CREATE TRIGGER inherits AFTER INSERT ON other BEGIN UPDATE {RENAME}; END",
     "INSERT OR REPLACE INTO other VALUES (1)"),
    (CATEGORY.format("", "REFERENCES c ON UPDATE CASCADE", "") + "CREATE TRIGGER g AFTER UPDATE ON c BEGIN "
     "SELECT 1; END", "UPDATE c SET id = id + 10 RETURNING parent"),
])
def test_update_of_a_row_that_its_own_action_changed_is_refused(block, setup, statement):
    block.execute(setup)
    with expect_sqlstate("0A000"):
        block.execute(statement)


@pytest.mark.parametrize("timing", ["", "DEFERRABLE INITIALLY DEFERRED"])
@pytest.mark.parametrize("statement", [
    "INSERT OR REPLACE INTO c VALUES (5, 'e', 99)",
    "INSERT INTO c VALUES (5, 'e', 99) ON CONFLICT (id) DO UPDATE SET id = 6",
    "CREATE TABLE other (i INT); CREATE TRIGGER both_writes AFTER INSERT ON other BEGIN "
    "DELETE FROM c WHERE id = 7; INSERT INTO c VALUES (5, 'e', 99); END; INSERT INTO other VALUES (1)"])
def test_foreign_key_is_checked_beside_its_set_null_action(connection, statement, timing):
    with expect_sqlstate("23503"):
        connection.execute(CATEGORY.format("", f"{SET_NULL} ON UPDATE SET NULL {timing}", "") + statement)


@pytest.mark.parametrize("trigger", ["", "CREATE TRIGGER g AFTER INSERT ON c BEGIN SELECT 1; END"])
def test_copy_checks_references_to_its_own_rows_at_its_end(block, trigger):
    def copy_rows(data):
        with block.cursor() as cursor:
            with cursor.copy("COPY c FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(data)
            return cursor.rowcount

    block.execute(CATEGORY.format("", "REFERENCES c", "") + trigger)
    assert [copy_rows(""), copy_rows("\n3,c,4\n4,d,\n")] == [0, 2]
    assert block.execute("SELECT * FROM c WHERE id > 2").fetchall() == [(3, "c", 4), (4, "d", None)]
    with expect_sqlstate("23503"):
        copy_rows("id,name,parent\n5,e,6\n")


def test_replace_that_changes_only_other_rows_works(block):
    block.execute(CATEGORY.format("", SET_NULL, "") + "INSERT INTO c VALUES (3, 'c', NULL)")
    block.execute("UPDATE OR REPLACE c SET name = 'a' WHERE id = 3")
    assert block.execute("SELECT * FROM c ORDER BY id").fetchall() == [(2, "b", None), (3, "a", None)]


@pytest.mark.parametrize("key", ["json_array(x)", "json_quote(coalesce(x, 1))", "json_set('{}', '$.a', x)",
                                 "g"])
def test_index_does_not_depend_on_how_json_was_written(block, key):
    block.execute(f"CREATE TABLE j (x, g AS (json_object('k', x))); CREATE INDEX by_json ON j ({key})")
    block.execute("INSERT INTO j VALUES (json_object('a', 1))")
    assert block.execute("DELETE FROM j WHERE x IS NOT NULL").rowcount == 1
    assert block.execute("SELECT count(*) FROM j INDEXED BY by_json").fetchall() == [(0,)]


@pytest.mark.parametrize("statement, sqlstate", [
    ("CREATE TABLE d (s TEXT DEFAULT (datetime('now', 'localtime')))", "0A000"),
    ("CREATE VIEW v AS SELECT date(s, 'UTC') FROM t", "0A000"),
    ("CREATE TABLE d (s TEXT CHECK (s < datetime('now')))", "42P17"),
    ("CREATE INDEX i ON t (s) WHERE s < strftime('%Y')", "42P17"),
    ("CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET s = new.missing; END", "42703"),
    ("CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT new.s; END", "42703"),
    ("CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT 1; END; TRUNCATE t", "0A000"),
    ("CREATE VIEW v AS SELECT s FROM t FOR UPDATE SKIP LOCKED", "0A000"),
    ("CREATE TABLE d AS SELECT * FROM pragma_quick_check", "0A000"),
])
def test_definition_that_would_fail_later_or_be_ignored_is_refused(block, statement, sqlstate):
    block.execute("CREATE TABLE t (s TEXT)")
    with expect_sqlstate(sqlstate):
        block.execute(statement)


def test_added_column_is_checked_against_the_rows(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, NULL)")
    with expect_sqlstate("23514"):
        connection.execute(f"ALTER TABLE {table} ADD COLUMN fee INT DEFAULT 1 CHECK (fee > id)")
    with expect_sqlstate("23502"):
        connection.execute(f"ALTER TABLE {table} ADD COLUMN copied TEXT AS (value) NOT NULL")
    connection.execute(f"ALTER TABLE {table} ADD COLUMN fee INT DEFAULT 2 CHECK (fee > id)")
    with expect_sqlstate("23514"):
        connection.execute(f"UPDATE {table} SET fee = 0")
    assert connection.execute(f"CREATE TABLE {table}_copy AS SELECT * FROM {table}").rowcount == 1


def test_skip_locked_gives_each_row_once(cluster, connection, table):
    connection.execute(f"INSERT INTO {table} (id) {make_series(40)}")
    next_row = f"SELECT id FROM {table} WHERE value IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"

    def claim_row(worker_index):
        node = cluster.nodes[worker_index % len(cluster.nodes)]
        return node.query(f"UPDATE {table} SET value = 'claimed' WHERE id = ({next_row}) RETURNING id")[0][0]

    with ThreadPoolExecutor(8) as workers:
        assert sorted(workers.map(claim_row, range(40))) == list(range(1, 41))


def test_delete_with_many_parameters_returns_the_last(block):
    block.execute(CATEGORY.format("", "REFERENCES c ON DELETE CASCADE", ""))
    statement = f"DELETE FROM c WHERE id IN ({', '.join(['%s'] * 150)}) RETURNING id + %s"
    assert block.execute(statement, [*range(150, 0, -1), 1000]).fetchall() == [(1001,), (1002,)]


@pytest.mark.parametrize("script, form", [
    ("LOCK TABLE {0} IN ROW EXCLUSIVE MODE", "ROW EXCLUSIVE"),
    ("create or replace trigger {0}_trigger", "CREATE OR REPLACE TRIGGER"),
    ("CREATE UNIQUE INDEX {0}_index ON {0} (value) WHERE id > 0; "
     "INSERT INTO {0} VALUES (1, 'a') ON CONFLICT (value) WHERE (id > 0) = true DO NOTHING", "partial index"),
])
def test_unsupported_form_is_named(connection, table, script, form):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=form):
        connection.execute(script.format(table))


def test_trigger_and_procedure_may_name_a_conflict_constraint(connection, table):
    upsert = (f"INSERT INTO {table}_sum VALUES ('a', 1) ON CONFLICT ON CONSTRAINT {table}_sum_pkey "
              f"DO UPDATE SET n = {table}_sum.n + 1")
    connection.execute(f"""CREATE TABLE {table}_sum (k TEXT PRIMARY KEY, n INT);
        CREATE TRIGGER {table}_add AFTER INSERT ON {table} BEGIN {upsert}; END;
        CREATE PROCEDURE {table}_add() AS $$ {upsert} $$""")
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a'); CALL {table}_add()")
    connection.execute(f"ALTER TABLE {table}_sum RENAME COLUMN k TO name")
    connection.execute(f"INSERT INTO {table} VALUES (2, 'b'); CALL {table}_add()")
    assert connection.execute(f"SELECT * FROM {table}_sum").fetchall() == [("a", 4)]


@pytest.mark.parametrize("event, source, is_assigned", [
    ("AFTER INSERT ON receipts", "VALUES (new.category)", False),
    ("AFTER INSERT ON receipts", "SELECT new.category", False),
    ("AFTER INSERT ON receipts", "SELECT * FROM receipts", False),
    ("AFTER INSERT ON receipts", "SELECT * FROM receipts ON CONFLICT DO NOTHING", False),
    ("AFTER INSERT ON receipts", "SELECT 5 UNION ALL SELECT * FROM receipts", False),
    ("INSTEAD OF INSERT ON inbox", "SELECT * FROM (SELECT new.category)", True),
    ("AFTER INSERT ON receipts", "VALUES (NULL)", True),
    ("AFTER INSERT ON receipts", "SELECT NULL FROM receipts", True),
    ("INSTEAD OF INSERT ON inbox", "VALUES (new.category)", True)])
def test_trigger_assigns_only_an_omitted_key(block, event, source, is_assigned):
    block.execute(f"""
        CREATE TABLE totals (category INTEGER PRIMARY KEY); CREATE TABLE receipts (category INTEGER);
        CREATE VIEW inbox AS SELECT * FROM receipts;
        CREATE TRIGGER add_total {event} BEGIN INSERT INTO totals {source}; END""")
    insertion = f"INSERT INTO {event.split()[-1]} VALUES (NULL)"
    if is_assigned:
        block.execute(insertion)
        assert block.execute("SELECT * FROM totals").fetchall() == [(1,)]
    else:
        with expect_sqlstate("23502"):
            block.execute(insertion)


@pytest.mark.parametrize("key_column, items", [("", "*"), (", order_id INT", "old.id + 100, *")])
def test_trigger_with_star_follows_column_changes(block, key_column, items):
    block.execute(f"""
        CREATE TABLE orders (id INTEGER, note TEXT); INSERT INTO orders VALUES (1, 'a');
        CREATE TABLE archive (id INTEGER PRIMARY KEY{key_column}, note TEXT);
        CREATE TRIGGER archive_order BEFORE DELETE ON orders
            BEGIN INSERT INTO archive SELECT {items} FROM orders; END;
        ALTER TABLE orders ADD cents INT DEFAULT 5; ALTER TABLE archive ADD cents INT;
        ALTER TABLE orders RENAME note TO remark; DELETE FROM orders""")
    assert block.execute("SELECT note, cents FROM archive").fetchall() == [("a", 5)]
    with expect_sqlstate("23502"):
        block.execute("INSERT INTO orders DEFAULT VALUES; DELETE FROM orders")


@pytest.mark.parametrize("query, keys", [
    ("SELECT NULL WHERE false UNION ALL SELECT * FROM inbox", None),
    ("SELECT NULL WHERE false UNION SELECT new.id", None),
    ("SELECT NULL WHERE false UNION ALL SELECT 5 UNION ALL VALUES (6), (new.id)", None),
    ("VALUES (NULL), (new.id) UNION ALL SELECT 5", None),
    ("SELECT 5 UNION ALL SELECT NULL", [5, 6]),
    ("SELECT NULL EXCEPT SELECT * FROM inbox WHERE id > 0", [1])])
def test_literal_null_key_exempts_no_other_branch(block, query, keys):
    block.execute(f"""
        CREATE TABLE inbox (id INTEGER); CREATE TABLE archive (id INTEGER PRIMARY KEY);
        CREATE TRIGGER archive_row AFTER INSERT ON inbox BEGIN INSERT INTO archive {query}; END""")
    if keys is None:
        with expect_sqlstate("23502"):
            block.execute("INSERT INTO inbox VALUES (NULL)")
    else:
        block.execute("INSERT INTO inbox VALUES (NULL)")
        assert [key for key, in block.execute("SELECT id FROM archive ORDER BY id")] == keys


@pytest.mark.parametrize("columns, items", [
    ("id, a, b", "{}, o.*, o.*"), ("a, id, b", "o.*, {}, o.*"), ("a, b, id", "o.*, o.*, {}")])
def test_literal_null_beside_a_star_omits_the_key(block, columns, items):
    def create_trigger(event, key):
        block.execute(f"""CREATE TRIGGER archive_{event} BEFORE {event} ON orders BEGIN
            INSERT INTO archive ({columns}) SELECT {items.format(key)} FROM orders o; END""")

    block.execute("""CREATE TABLE orders (cents INT); INSERT INTO orders VALUES (NULL);
                     CREATE TABLE archive (id INTEGER PRIMARY KEY, a INT, b INT)""")
    create_trigger("update", "NULL")
    create_trigger("delete", "old.cents")
    block.execute("UPDATE orders SET cents = NULL")
    assert block.execute("SELECT id FROM archive").fetchall() == [(1,)]
    with expect_sqlstate("23502"):
        block.execute("DELETE FROM orders")
