"""The columns and names of earlier releases' definitions behave as new ones do, or give an error."""

import contextlib
import itertools
import os
import sqlite3
import subprocess
from pathlib import Path

import psycopg
import pytest

from support.sql import expect_sqlstate
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(not {"QUORATE_EARLIER_BINARY", "QUORATE_PREVIOUS_BINARY"} <= set(os.environ),
                                reason="needs QUORATE_EARLIER_BINARY and QUORATE_PREVIOUS_BINARY")

EARLIER_BINARY = Path(os.environ.get("QUORATE_EARLIER_BINARY", ""))
PREVIOUS_BINARY = Path(os.environ.get("QUORATE_PREVIOUS_BINARY", ""))
for_each_path = pytest.mark.parametrize("binaries", [[EARLIER_BINARY], [EARLIER_BINARY, PREVIOUS_BINARY]],
                                        ids=["direct", "through_2843095"])


def upgrade_script(deploy, binaries, *scripts):
    """Starts the binaries and this release in turn, and runs each script on the binary of its index."""
    deployment = deploy()
    [node] = deployment.nodes
    for binary, script in itertools.zip_longest(binaries, scripts):
        deployment.start_nodes(binary)
        if script:
            with node.connect() as connection:
                connection.execute(script)
        deployment.stop_node(node)
    deployment.start_nodes()
    deployment.run_command("verify")
    return node


@for_each_path
def test_columns_keep_the_digits_and_signs_of_later_writes(deploy, binaries):
    node = upgrade_script(deploy, binaries, """
        CREATE TABLE prices (amount NUMERIC PRIMARY KEY, rate REAL, cost DECIMAL DEFAULT 0.5 * 3);
        INSERT INTO prices (amount) VALUES (10), (9.5), (-0.00000001);
        ALTER TABLE prices ADD COLUMN fee NUMERIC NOT NULL DEFAULT 2.5;
        CREATE INDEX by_fee ON prices (fee, amount DESC)""")
    assert node.query("""INSERT INTO prices (amount, rate) VALUES (1.50, '-0'), (1 / 3.0, 1)
                         RETURNING rate::text, cost::text""") == [("-0", "1.5"), ("1", "1.5")]
    assert node.query("SELECT amount::text AS text FROM prices WHERE fee = 2.5 ORDER BY amount") == [
        ("-0.00000001",), ("0.33333333333333333333",), ("1.50",), ("9.5",), ("10",)]
    assert node.query("SELECT rate::text FROM prices WHERE amount = 1.5") == [("-0",)]
    with expect_sqlstate("23505"):
        node.query("INSERT INTO prices (amount) VALUES (10.0)")


@for_each_path
def test_definitions_follow_a_converted_column(deploy, binaries):
    node = upgrade_script(deploy, binaries, """
        CREATE TABLE prices (amount NUMERIC CHECK (amount * 2 < 30)); CREATE TABLE audit (amount NUMERIC);
        CREATE VIEW largest AS SELECT max(amount) AS amount FROM audit;
        CREATE TRIGGER log_price AFTER INSERT ON prices BEGIN INSERT INTO audit VALUES (new.amount + 1); END;
        INSERT INTO prices VALUES (8.5)""")
    node.query("INSERT INTO prices VALUES (10.50)")
    assert node.query("SELECT amount::text FROM largest") == [("11.50",)]
    with expect_sqlstate("23514"):
        node.query("INSERT INTO prices VALUES (100)")


def test_views_of_2843095_follow_converted_columns(deploy):
    node = upgrade_script(deploy, [EARLIER_BINARY, PREVIOUS_BINARY], """
        CREATE TABLE prices (amount NUMERIC); INSERT INTO prices VALUES (9.5), (2);
        CREATE TABLE fees (fee NUMERIC); INSERT INTO fees VALUES (3);
        CREATE TABLE caps (cap NUMERIC); INSERT INTO caps VALUES (20)""", """
        CREATE VIEW totals AS SELECT amount, (amount + fee) * 2 AS total FROM prices, fees, caps
                              WHERE amount > fee AND amount < cap;
        CREATE VIEW largest AS SELECT max(amount)::text AS amount, sum(total)::text AS total FROM totals;
        CREATE VIEW without_source AS SELECT (SELECT cap FROM caps) > 3 AS is_high""")
    node.query("INSERT INTO prices VALUES (10.50), (100)")
    assert node.query("SELECT * FROM largest, without_source") == [("10.50", "52.00", True)]
    assert node.read_log().count("still holds 15 digits") == 1


@pytest.mark.parametrize("binaries", [[EARLIER_BINARY], [EARLIER_BINARY, PREVIOUS_BINARY], [PREVIOUS_BINARY]])
def test_upsert_finds_an_index_on_round(deploy, binaries):
    node = upgrade_script(deploy, binaries, """
        CREATE TABLE prices (amount NUMERIC); INSERT INTO prices VALUES (1.2);
        CREATE UNIQUE INDEX whole ON prices (round(amount))""")
    for key in ("round(amount)", "round(amount, 0)"):
        assert node.query(f"INSERT INTO prices VALUES (1) ON CONFLICT ({key}) DO NOTHING RETURNING 1") == []


def test_views_and_triggers_of_2843095_find_their_indexes(deploy):
    targets = ["(round(amount))", "(id) WHERE round(round(amount) * 2) > 0", "(id) WHERE cents > cap",
               "(id, (cents > cap)) WHERE totals{0}.cents > totals{0}.cap AND round(amount) > 0"]
    upsert = "INSERT INTO totals{0} VALUES (1, 1.2, 9, 5, 1) ON CONFLICT {1} DO UPDATE SET uses = uses + 1;"
    script = "CREATE TABLE sales (id INT);"
    for index, pattern in enumerate(targets):
        target = pattern.format(index)
        script += f"""
            CREATE TABLE totals{index} (id INT, amount NUMERIC, cents INT, cap FLOAT, uses INT);
            CREATE UNIQUE INDEX by_key{index} ON totals{index} {target};
            CREATE TRIGGER count{index} AFTER INSERT ON sales BEGIN {upsert.format(index, target) * 2} END;"""
    node = upgrade_script(deploy, [PREVIOUS_BINARY], f"""{script} INSERT INTO sales VALUES (1);
        CREATE VIEW rounded AS SELECT round(amount), uses FROM totals0""")
    node.query("INSERT INTO sales VALUES (2)")
    for index in range(len(targets)):
        assert node.query(f"SELECT uses FROM totals{index}") == [(4,)]
    assert node.query("SELECT * FROM rounded WHERE round = 1") == [(1, 4)]
    assert "by_key0" in str(node.query("EXPLAIN QUERY PLAN SELECT * FROM rounded WHERE round = 1"))


@pytest.mark.parametrize("statement, expected", [
    ("INSERT INTO audit VALUES (json(new.options))", '{"size":1}'),
    ("SELECT enqueue('log_text', new.is_gift)", "1")])
def test_trigger_beside_an_inexact_column_keeps_its_values(deploy, statement, expected):
    node = upgrade_script(deploy, [EARLIER_BINARY, PREVIOUS_BINARY], """
        CREATE TABLE orders (amount NUMERIC, options TEXT, is_gift BOOLEAN)""", f"""
        CREATE TABLE audit (body TEXT);
        CREATE PROCEDURE log_text(body TEXT) AS $$ INSERT INTO audit VALUES (:body); $$;
        CREATE TRIGGER log_order AFTER INSERT ON orders BEGIN {statement}; END""")
    node.query("""INSERT INTO orders VALUES (5, '{"size": 1}', true)""")
    assert wait_until(lambda: node.query("SELECT * FROM audit"), "audit has a row") == [(expected,)]
    assert "still holds 15 digits" in node.read_log()


def test_alias_that_a_subquery_may_have_captured_is_refused(deploy):
    query = "SELECT (SELECT number FROM (SELECT 0 AS id) b) AS id FROM bills b (number)"
    node = upgrade_script(deploy, [PREVIOUS_BINARY], f"""
        CREATE TABLE bills (id INTEGER); INSERT INTO bills VALUES (1); CREATE TABLE audit (id INTEGER);
        CREATE VIEW numbers AS {query};
        CREATE TRIGGER log_bill AFTER DELETE ON bills BEGIN INSERT INTO audit {query}; END;
        CREATE VIEW ordinary AS SELECT number FROM bills b (number)
            WHERE EXISTS (SELECT * FROM bills b WHERE b.id = 1 ORDER BY 1)
              AND number IN (SELECT * FROM bills b)
              AND number IN (SELECT "b"."id" FROM bills "b")
              AND number IN (SELECT id + 0 FROM bills b JOIN bills c USING (id))
              AND 1 = (SELECT number FROM (SELECT 0 AS other) b)""")
    for statement in ("SELECT * FROM numbers", "DELETE FROM bills"):
        with pytest.raises(psycopg.Error, match="fails until it is created again"):
            node.query(statement)
    node.query(f"DROP VIEW numbers; CREATE VIEW numbers AS {query}")
    assert node.query("SELECT * FROM numbers, ordinary") == [(1, 1)]


def test_converted_column_compares_with_untyped_text_as_a_number(deploy):
    query = "SELECT amount FROM prices WHERE amount > minimum AND amount NOT IN (SELECT minimum FROM prices)"
    node = upgrade_script(deploy, [EARLIER_BINARY], f"""
        CREATE TABLE prices (amount NUMERIC, minimum); CREATE VIEW large_prices AS {query};
        INSERT INTO prices VALUES (9.5, '500'), (1200, '500'), (500, '1')""")
    assert node.query(query) == node.query("SELECT * FROM large_prices") == [(1200,)]


def test_archive_of_2843095_follows_a_backup_of_279b3df(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(EARLIER_BINARY)
    node.query("CREATE TABLE prices (amount NUMERIC)")
    subprocess.run([EARLIER_BINARY, "backup", "--config", deployment.config_file,
                    "--output", tmp_path / "backup"], check=True)
    for options in ({"binary": PREVIOUS_BINARY}, {}):
        deployment.stop_node(node)
        deployment.start_nodes(**options)
        with deployment.run_archiver(tmp_path / "archive", **options):
            node.query("INSERT INTO prices VALUES (1.50)")
    node = deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    assert node.query("SELECT amount::text FROM prices ORDER BY rowid") == [("1.5",), ("1.50",)]


def test_upsert_in_an_archive_of_2843095_finds_an_index_of_279b3df(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(EARLIER_BINARY)
    node.query("""CREATE TABLE alerts (cents INT, cap FLOAT);
                  CREATE UNIQUE INDEX by_cents ON alerts (cents) WHERE cents > cap""")
    subprocess.run([EARLIER_BINARY, "backup", "--config", deployment.config_file,
                    "--output", tmp_path / "backup"], check=True)
    deployment.stop_node(node)
    deployment.start_nodes(PREVIOUS_BINARY)
    upsert = "INSERT INTO alerts VALUES (9, 5) ON CONFLICT (cents) WHERE cents > cap DO NOTHING RETURNING 1"
    with deployment.run_archiver(tmp_path / "archive", binary=PREVIOUS_BINARY):
        node.query(upsert)
    restored = deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    assert restored.query(upsert) == []


def test_rows_with_a_decimal_that_2843095_imported_can_be_updated(deploy, tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "app.sqlite")) as database:
        database.executescript("""CREATE TABLE receipts (amount DECIMAL(18,2) UNIQUE, note TEXT);
                                  INSERT INTO receipts (amount) VALUES (12.5), (100)""")
    subprocess.run([PREVIOUS_BINARY, "import", "--input", "app.sqlite", "--output", "backup"], cwd=tmp_path,
                   check=True)
    node = deploy().start_from_backup(tmp_path / "backup")
    assert node.query("UPDATE receipts SET note = 'paid' RETURNING amount::text") == [("12.50",), ("100.00",)]


def test_default_in_parentheses_follows_the_session_zone(deploy):
    node = upgrade_script(deploy, [EARLIER_BINARY],
                          "CREATE TABLE bills (due DATE DEFAULT (CURRENT_DATE + 30))")
    with node.connect() as connection:
        for zone in ("Pacific/Kiritimati", "Pacific/Pago_Pago"):  # One always has another date than UTC.
            connection.execute(f"SET TIME ZONE '{zone}'")
            cursor = connection.execute("INSERT INTO bills DEFAULT VALUES RETURNING due - CURRENT_DATE")
            assert cursor.fetchall() == [(30,)]


@for_each_path
def test_upsert_finds_an_index_with_exempt_rows(deploy, binaries):
    node = upgrade_script(deploy, binaries, """
        CREATE TABLE people (name TEXT, is_active BOOLEAN);
        CREATE UNIQUE INDEX by_name ON people (lower(name)) WHERE is_active AND name <> '';
        INSERT INTO people VALUES ('É', true), ('é', true)""")
    upsert = "INSERT INTO people VALUES ('é', true) ON CONFLICT (lower(name)) {} DO NOTHING RETURNING 1"
    assert node.query(upsert.format("WHERE is_active AND name <> ''")) == []
    with expect_sqlstate("42P10"):
        node.query(upsert.format(""))


def test_upsert_finds_an_index_with_implicit_casts(deploy):
    key = "(coalesce(paid_at, due_on), mod(number, 2))"
    node = upgrade_script(deploy, [EARLIER_BINARY], f"""
        CREATE TABLE bills (number INTEGER, paid_at TIMESTAMP, due_on DATE);
        CREATE UNIQUE INDEX by_time ON bills {key}""")
    assert node.query(f"INSERT INTO bills (number) VALUES (1) ON CONFLICT {key} DO NOTHING RETURNING 1")


@pytest.mark.parametrize("binary", [EARLIER_BINARY, PREVIOUS_BINARY], ids=["279b3df", "2843095"])
def test_name_that_a_with_query_may_have_captured_is_refused(deploy, binary):
    query = """WITH bills AS (SELECT 0 AS id) SELECT id FROM public.bills EXCEPT SELECT id FROM bills"""
    node = upgrade_script(deploy, [binary], f"""
        CREATE TABLE bills (id INTEGER); INSERT INTO bills VALUES (1); CREATE TABLE audit (id INTEGER);
        CREATE VIEW others AS {query};
        CREATE VIEW first AS WITH bills AS (SELECT 0 AS id) SELECT id FROM bills;
        CREATE VIEW twice AS WITH twice AS (SELECT 0 AS id) SELECT a.id FROM twice a, twice b;
        CREATE TRIGGER log_bill AFTER DELETE ON bills BEGIN
            INSERT INTO audit SELECT * FROM ({query}) q; END""")
    assert 'view "others" fails until' in node.read_log()
    for statement in ("SELECT * FROM others", "SELECT count(*) FROM bills LEFT JOIN others USING (id)",
                      "SELECT EXISTS (SELECT 1 FROM others)", "DELETE FROM bills"):
        with pytest.raises(psycopg.Error, match="fails until it is created again"):
            node.query(statement)
    assert node.query("SELECT * FROM first") == node.query("SELECT * FROM twice") == [(0,)]
    node.query("ALTER TABLE audit RENAME TO history")
    node.query(f"DROP VIEW others; CREATE VIEW others AS {query}")
    assert node.query("SELECT * FROM others") == [(1,)]


def test_archive_follows_a_backup_across_an_idle_release(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(EARLIER_BINARY)
    node.query("CREATE TABLE prices (amount NUMERIC CHECK (amount > 0))")
    subprocess.run([EARLIER_BINARY, "backup", "--config", deployment.config_file,
                    "--output", tmp_path / "backup"], check=True)
    for options in ({"binary": PREVIOUS_BINARY}, {}):
        deployment.stop_node(node)
        deployment.start_nodes(**options)
    with deployment.run_archiver(tmp_path / "archive"):
        node.query("INSERT INTO prices VALUES (1.50)")
    restored = deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    assert restored.query("SELECT amount FROM prices") == [(1.5,)]
