"""The indexes, generated columns and keys of 2843095 behave as new ones do, or give an error."""

import os
from pathlib import Path

import pytest

from support.deployment import Deployment
from support.sql import expect_sqlstate

pytestmark = pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ,
                                reason="needs QUORATE_PREVIOUS_BINARY")

PREDICATES = ["cents > cap", "cents > (cap + 1) * 0.5 AND user_id + 1 > 0",
              "cents BETWEEN cap / 2 AND cap * 9", "cents > cap AND rate > 1", "cents > sqrt(cap)",
              "cents > round(cap)", "cents > power(cap, 1.5)", "(cents) > cap"]
DEFINITIONS = """
    CREATE TABLE visits (id INTEGER PRIMARY KEY, user_id INTEGER, time_text TEXT,
                         month TEXT GENERATED ALWAYS AS (strftime('%Y-%m', time_text)) STORED);
    CREATE UNIQUE INDEX daily_visits ON visits (user_id, strftime('%d', time_text));
    INSERT INTO visits VALUES (1, 1, '2026-01-02 10:00:00+00'), (2, 1, '2026-01-02 11:00:00+00'),
                              (3, 2, '2026-01-02 12:00:00+00');
    CREATE TABLE settings (id INTEGER PRIMARY KEY DEFAULT 7, theme TEXT);
    CREATE TABLE tickets (id INTEGER PRIMARY KEY AUTOINCREMENT DEFAULT 0);
    CREATE TABLE notes (id INTEGER PRIMARY KEY DEFAULT NULL, body TEXT);
    CREATE TRIGGER set_theme AFTER UPDATE ON notes BEGIN INSERT INTO settings (theme) VALUES (NEW.body); END;
    CREATE TABLE prices (amount NUMERIC(12,2) UNIQUE, code TEXT UNIQUE, rate NUMERIC UNIQUE);
    CREATE TABLE orders (amount NUMERIC REFERENCES prices (amount) ON UPDATE CASCADE,
                         code CHAR(4) REFERENCES prices (code) ON UPDATE CASCADE,
                         rate NUMERIC(20,3) REFERENCES prices (rate) ON UPDATE CASCADE);
    INSERT INTO prices VALUES (1.50, 'a', 1.5); INSERT INTO orders VALUES (1.5, 'a', 1.5);
    CREATE TABLE levels (id INTEGER PRIMARY KEY DEFAULT -1, rank NUMERIC(10) UNIQUE) WITHOUT ROWID;
    CREATE TABLE players (rank NUMERIC REFERENCES levels (rank) ON UPDATE CASCADE);
""" + "".join(f"""
    CREATE TABLE claims_{number} (user_id INTEGER, cents INTEGER, cap FLOAT8, rate NUMERIC);
    CREATE UNIQUE INDEX by_user_{number} ON claims_{number} (user_id) WHERE {predicate};
    INSERT INTO claims_{number} VALUES (1, 5, 2.5, 2);""" for number, predicate in enumerate(PREDICATES))


@pytest.fixture(scope="module")
def connection(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("definitions")) as deployment:
        [node] = deployment.nodes
        deployment.start_nodes(Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
        with node.connect() as connection:
            connection.execute(DEFINITIONS)
        deployment.stop_node(node)
        deployment.start_nodes()
        with node.connect() as connection:
            yield connection


def test_upsert_finds_an_index_with_exempt_rows(connection):
    assert connection.execute("""INSERT INTO visits VALUES (9, 1, '2026-01-02')
        ON CONFLICT (user_id, strftime('%d', time_text)) DO UPDATE SET user_id = 1
        RETURNING id""").fetchall() == [(1,)]


@pytest.mark.parametrize("number, predicate", enumerate(PREDICATES))
def test_upsert_finds_an_index_that_compares_an_integer_with_a_double(connection, number, predicate):
    upsert = (f"INSERT INTO claims_{number} VALUES (1, 6, 2.5, 2) ON CONFLICT (user_id) WHERE {predicate} "
              "DO UPDATE SET cents = 7 RETURNING cents")
    assert connection.execute(upsert).fetchall() == [(7,)]


def test_index_with_newly_equal_keys_is_rebuilt(connection):
    query = "SELECT id FROM visits WHERE user_id = 2 AND strftime('%d', time_text) = '02'"
    connection.execute("INSERT INTO visits VALUES (4, 2, '2026-01-02 13:00:00') ON CONFLICT DO NOTHING")
    assert connection.execute(query).fetchall() == [(3,)]


def test_generated_column_is_recomputed(connection):
    assert connection.execute("SELECT DISTINCT month FROM visits").fetchall() == [("2026-01",)]


def test_autoincrement_overrides_the_default_of_its_key(connection):
    assert connection.execute("INSERT INTO tickets DEFAULT VALUES RETURNING id").fetchall() == [(1,)]
    assert connection.execute("INSERT INTO tickets VALUES (DEFAULT) RETURNING id").fetchall() == [(2,)]


def test_key_takes_its_default_or_gives_an_error(connection):
    assert connection.execute("INSERT INTO notes (body) VALUES ('a') RETURNING id").fetchall() == [(1,)]
    for statement in ("INSERT INTO settings (theme) VALUES ('a')", "UPDATE notes SET body = 'b'"):
        with expect_sqlstate("0A000"):
            connection.execute(statement)
    assert connection.execute("INSERT INTO settings VALUES (DEFAULT, 'a') RETURNING id").fetchall() == [(7,)]
    connection.execute("""INSERT INTO settings VALUES (7, 'b') ON CONFLICT (id) DO UPDATE SET theme = 'b';
                          DROP TRIGGER set_theme; ALTER TABLE settings RENAME TO old_settings;
                          ALTER TABLE old_settings RENAME id TO old_id;
                          CREATE TABLE settings (id INTEGER PRIMARY KEY DEFAULT 7, theme TEXT);
                          INSERT INTO settings (theme) SELECT theme FROM old_settings;
                          DROP TABLE old_settings""")


def test_cascade_casts_a_numeric(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("UPDATE prices SET amount = 2.50, rate = 2.5")
        rows = connection.execute("SELECT amount::text, rate::text FROM orders WHERE rate IS NOT NULL")
        assert rows.fetchall() == [("2.50", "2.500")]


@pytest.mark.parametrize("statement, sqlstate", [
    ("INSERT INTO orders (amount) VALUES (1.50000000000000000001)", "0A000"),
    ("UPDATE prices SET code = 'b '", "0A000")])
def test_foreign_key_refuses_a_value_that_needs_a_cast(connection, statement, sqlstate):
    connection.execute("INSERT INTO orders (amount) VALUES (1.5); UPDATE prices SET code = 'c'")
    with expect_sqlstate(sqlstate):
        connection.execute(statement)


def test_keys_that_were_right_keep_working(connection):
    connection.execute("""INSERT INTO levels (rank) VALUES (1); INSERT INTO players VALUES (1);
                          UPDATE levels SET rank = 2""")
    assert connection.execute("SELECT id, rank FROM levels NATURAL JOIN players").fetchall() == [(-1, 2)]
