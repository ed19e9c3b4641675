"""An export keeps the definitions that need Quorate's functions only for their error checks."""

import contextlib
import os
import sqlite3

import pytest

from support.deployment import run_quorate


def test_integer_and_float_arithmetic_stays_in_an_export(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("""
        CREATE TABLE trips (cents INTEGER CHECK (cents % 5 = 0), miles DOUBLE PRECISION,
                            half INTEGER AS ((cents + 1) / 2));
        CREATE TABLE audit (doubled INTEGER);
        CREATE INDEX trips_by_cost ON trips (miles * 0.5);
        CREATE VIEW totals AS
            SELECT sum(miles) / 2 AS miles, sum(half), (SELECT doubled FROM audit) AS doubled FROM trips;
        CREATE TRIGGER log_trip AFTER INSERT ON trips BEGIN INSERT INTO audit VALUES (new.cents * 2); END""")
    path = tmp_path / "export.sqlite"
    assert "note:" not in deployment.run_command("export", "--output", path)

    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("INSERT INTO trips VALUES (15, 3)")
        assert database.execute("SELECT * FROM totals").fetchall() == [(1.5, 8, 30)]
        with pytest.raises(sqlite3.IntegrityError):
            database.execute("INSERT INTO trips VALUES (16, 3)")


def test_export_keeps_the_values_that_sqlite_would_compute_otherwise(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query("""
        CREATE TABLE accounts (email TEXT CHECK (email NOT LIKE '%@X'), max_amount REAL,
                               amount NUMERIC(38,18),
                               login TEXT AS (lower(email)) STORED, prefix TEXT AS (substr(email, 0, 3)),
                               initial TEXT AS (substr(email, 1, 1)), is_tax BOOLEAN AS (email LIKE 'tax%'));
        CREATE UNIQUE INDEX by_email ON accounts (upper(email));
        INSERT INTO accounts VALUES ('Émile@x', NULL, 1.000000000000000001), ('TAX@x', 0, 2);
        CREATE VIEW taxes AS SELECT count(*) FROM accounts WHERE email LIKE 'tax%';
        CREATE VIEW unlimited AS SELECT email FROM accounts WHERE coalesce(max_amount, 'Infinity') > 1;
        CREATE VIEW balance AS SELECT sum(amount) AS total, sum(amount) / 7 AS part FROM accounts""")
    path = tmp_path / "export.sqlite"
    output = deployment.run_command("export", "--output", path)
    assert 'view "taxes" becomes a table' in output and "index \"by_email\" uses SQLite's" in output
    run_quorate("import", "--input", path, "--output", tmp_path / "imported")
    imported = deploy().start_from_backup(tmp_path / "imported")

    with contextlib.closing(sqlite3.connect(path)) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        for query in ("SELECT login, prefix, initial, is_tax FROM accounts", "SELECT * FROM taxes",
                      "SELECT * FROM unlimited",
                      "SELECT CAST(total AS TEXT), CAST(part AS TEXT) FROM balance"):
            assert database.execute(query).fetchall() == node.query(query)
        assert imported.query("SELECT * FROM balance") == node.query("SELECT * FROM balance")
        generated_columns = database.execute("SELECT name FROM pragma_table_xinfo('accounts') WHERE hidden")
        assert generated_columns.fetchall() == [("initial",)]


@pytest.mark.parametrize("definitions", [
    "CREATE TABLE accounts (balance NUMERIC(19,4) NOT NULL DEFAULT 0)",
    """CREATE TABLE sessions (id INTEGER, expires_at TIMESTAMPTZ);
       CREATE VIEW expired AS SELECT id FROM sessions WHERE expires_at < now();
       CREATE TRIGGER purge AFTER INSERT ON sessions BEGIN
           DELETE FROM sessions WHERE id IN (SELECT id FROM expired); END""",
    """CREATE TABLE rates (rate NUMERIC); CREATE UNIQUE INDEX by_rate ON rates (rate);
       CREATE TABLE items (rate NUMERIC REFERENCES rates (rate));
       INSERT INTO rates VALUES (1.5); INSERT INTO items VALUES (1.50)"""], ids=["default", "trigger", "key"])
def test_export_is_imported(deploy, tmp_path, definitions):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query(definitions)
    deployment.run_command("export", "--output", tmp_path / "export.sqlite")
    output = run_quorate("import", "--input", tmp_path / "export.sqlite", "--output", tmp_path / "imported")
    assert "warning" not in output


def test_dependents_of_a_replaced_view_are_replaced_or_left_out(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("""
        CREATE TABLE receipts (vendor TEXT COLLATE NOCASE, amount NUMERIC(12,2));
        CREATE TABLE inbox (vendor TEXT);
        INSERT INTO receipts VALUES ('acme', 1.50), ('ACME', 2.50);
        CREATE VIEW totals AS SELECT vendor, amount * 2 AS total FROM receipts;
        CREATE VIEW acme AS SELECT vendor FROM totals WHERE vendor = 'acme';
        CREATE TRIGGER add_total INSTEAD OF INSERT ON totals BEGIN
            INSERT INTO receipts (vendor) VALUES (new.vendor); END;
        CREATE TRIGGER forward AFTER INSERT ON inbox BEGIN
            INSERT INTO totals (vendor) VALUES (new.vendor); END""")
    output = deployment.run_command("export", "--output", tmp_path / "export.sqlite")
    assert 'view "acme" becomes a table' in output and 'trigger "forward" is left out' in output
    with contextlib.closing(sqlite3.connect(tmp_path / "export.sqlite")) as database:
        assert database.execute("SELECT count(*) FROM acme").fetchall() == [(2,)]


def test_export_needs_no_intact_records(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    with node.connect() as connection:
        connection.execute("CREATE TABLE notes (body TEXT)")
        for request_id in range(100):
            connection.execute(f"""INSERT INTO notes VALUES ('{os.urandom(300).hex()}') RETURNING body
                                   WITH (request_id = '{request_id}')""")
    deployment.stop_node(node)
    path = max(node.data_directory.glob("state/records/*.ids"), key=os.path.getsize)
    with path.open("r+b") as table_file:
        table_file.seek(path.stat().st_size // 2)
        table_file.write(b"damaged")
    deployment.start_nodes()
    assert "damaged records" in deployment.run_command("export", "--output", tmp_path / "export.sqlite")
    with contextlib.closing(sqlite3.connect(tmp_path / "export.sqlite")) as database:
        assert database.execute("SELECT count(*) FROM notes").fetchall() == [(100,)]


def test_view_column_named_true_works_in_triggers_and_after_an_import(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("""
        CREATE TABLE t (id INT, "true" INT); CREATE TABLE inputs (id INT);
        CREATE VIEW v AS SELECT id, "true" FROM t; CREATE VIEW w AS SELECT "true" FROM v;
        CREATE TRIGGER insert_row INSTEAD OF INSERT ON v BEGIN INSERT INTO t VALUES (new.id, new."true"); END;
        CREATE TRIGGER update_row INSTEAD OF UPDATE OF "true" ON v BEGIN
            UPDATE t SET "true" = new."true" WHERE "true" = old."true"; END;
        CREATE TRIGGER copy_row AFTER INSERT ON inputs BEGIN INSERT INTO v VALUES (new.id, 5); END""")
    deployment.run_command("export", "--output", tmp_path / "export.sqlite")
    run_quorate("import", "--input", tmp_path / "export.sqlite", "--output", tmp_path / "imported")
    for node in (deployment.nodes[0], deploy().start_from_backup(tmp_path / "imported")):
        node.query("""
            INSERT INTO inputs VALUES (1); INSERT INTO v ("true", id) VALUES (7, 2);
            UPDATE v SET "true" = "true" * 2 WHERE v."true" = 5;
            UPDATE v SET ("true", id) = ("true" + 1, id) WHERE true""")
        assert node.query('SELECT "true" FROM w ORDER BY 1') == [(8,), (11,)]


def test_export_has_enums_arrays_and_added_columns_as_plain_values(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("""
        CREATE TYPE status AS ENUM ('draft', 'paid');
        CREATE SCHEMA audit;
        CREATE TABLE audit.events (status status, duration INTERVAL UNIQUE, rates FLOAT[]);
        CREATE INDEX ON audit.events (rates);
        INSERT INTO audit.events VALUES ('paid', '1 day', '{1.5}');
        ALTER TABLE audit.events ADD version INT DEFAULT 1, ALTER version SET DEFAULT 2""")
    path = tmp_path / "export.sqlite"
    deployment.run_command("export", "--output", path)

    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute('INSERT INTO "audit.events" (status) VALUES (\'draft\')')
        rows = database.execute('SELECT status, duration, version FROM "audit.events"').fetchall()
        assert rows == [("paid", "1 day", 1), ("draft", None, 2)]
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_export_has_no_dropped_column_and_the_values_of_an_added_one(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("""
        CREATE TABLE notes (secret TEXT, id INTEGER PRIMARY KEY, title TEXT UNIQUE);
        INSERT INTO notes VALUES ('dropped value', 1, 'first');
        ALTER TABLE notes DROP secret, ADD size INTEGER DEFAULT abs(-3) CHECK (size > 0)""")
    path = tmp_path / "export.sqlite"
    deployment.run_command("export", "--output", path)
    assert b"dropped" not in path.read_bytes()
    with contextlib.closing(sqlite3.connect(path)) as database:
        assert database.execute("SELECT * FROM notes").fetchall() == [(1, "first", 3)]
    deployment.run_command("verify")


def export_database(deploy, tmp_path, script):
    """Returns a function that queries the export."""
    deployment = deploy()
    deployment.start_nodes()
    with deployment.nodes[0].connect() as connection:
        connection.execute(script)
        deployment.run_command("export", "--output", tmp_path / "export.sqlite")

    def query_export(query):
        with contextlib.closing(sqlite3.connect(tmp_path / "export.sqlite")) as database:
            return database.execute(query).fetchall()

    return query_export


def test_export_computes_no_number_from_nan(deploy, tmp_path):
    expressions = ["miles * 2 + 10", "-miles", "abs(miles)", "sum(miles)", "avg(miles)", "round(miles)",
                   "floor(miles)", "sqrt(miles)", "max(miles) - 1", "hours + 1", "doubled"]
    views = [f"CREATE VIEW view_{index} AS SELECT {expression} FROM trips GROUP BY miles, hours, doubled"
             for index, expression in enumerate(expressions)]
    query_export = export_database(deploy, tmp_path, f"""
        CREATE TABLE trips (miles FLOAT8, hours REAL, doubled FLOAT8 GENERATED ALWAYS AS (miles * 2) STORED);
        INSERT INTO trips VALUES ('NaN', 'NaN'); {";".join(views)}""")
    values = {expression: query_export(f"SELECT * FROM view_{index}")
              for index, expression in enumerate(expressions)}
    assert values == dict.fromkeys(expressions, [("NaN",)])


def test_export_has_no_syntax_that_sqlite_3_40_lacks(deploy, tmp_path):
    query_export = export_database(deploy, tmp_path, """
        CREATE TABLE names (name TEXT, count INT CHECK (count < 1_000)); CREATE TABLE lists (list TEXT);
        INSERT INTO names VALUES ('b'), ('a');
        CREATE VIEW ordered AS SELECT string_agg(name, ',' ORDER BY name) FROM names;
        CREATE VIEW lengths AS SELECT octet_length(name) FROM names;
        CREATE VIEW ranks AS SELECT rank() OVER (ORDER BY name), (SELECT name FROM names ORDER BY 1 LIMIT 1)
          FROM names ORDER BY 1;
        CREATE TRIGGER list_names AFTER INSERT ON names BEGIN
          INSERT INTO lists SELECT group_concat(name ORDER BY name) FROM names; END""")
    assert query_export("SELECT * FROM ordered, lengths") == [("a,b", 1)] * 2
    assert query_export("SELECT name FROM sqlite_schema WHERE type <> 'table'") == [("ranks",)]


def test_export_of_rows_that_violate_a_check_is_imported(deploy, tmp_path):
    query_export = export_database(deploy, tmp_path, """
        CREATE TABLE receipts (id INT PRIMARY KEY, cents INTEGER); INSERT INTO receipts VALUES (1, -5);
        ALTER TABLE receipts ADD CONSTRAINT positive CHECK (cents > 0) NOT VALID""")
    assert query_export("PRAGMA integrity_check") == [("ok",)]
    assert query_export("SELECT name FROM pragma_table_info('receipts') WHERE pk") == [("id",)]
    run_quorate("import", "--input", tmp_path / "export.sqlite", "--output", tmp_path / "imported")


def test_export_has_no_temporary_table_and_no_hidden_view(deploy, tmp_path):
    query_export = export_database(deploy, tmp_path, """
        CREATE MATERIALIZED VIEW totals AS SELECT 1 AS total;
        CREATE TEMPORARY TABLE scratch (id INT); CREATE INDEX ON scratch (id)""")
    assert query_export("SELECT name FROM sqlite_schema") == [("totals",)]
