"""`quorate import` and `quorate export`."""

import contextlib
import datetime
import sqlite3
import subprocess
import uuid
from decimal import Decimal

import pytest

from support.deployment import run_quorate
from support.sample_database import write_sample_database
from support.sql import expect_sqlstate, make_series

SCRIPT = f"""
CREATE VIEW large_totals AS SELECT * FROM totals WHERE total > 1;
CREATE TABLE [order lines] (order_id INTEGER REFERENCES orders, amount DECIMAL(8,2), anything);
CREATE TABLE orders (id INTEGER PRIMARY KEY AUTOINCREMENT, `name` VARCHAR(9) COLLATE NOCASE UNIQUE, -- note
  placed_at DATETIME DEFAULT CURRENT_TIMESTAMP, is_paid BOOLEAN, token UUID, details JSON, scan BLOB,
  name_length INTEGER AS (length(name)));
CREATE TABLE counts (name TEXT PRIMARY KEY, count INT CHECK (count >= 0), ratio REAL) WITHOUT ROWID;
CREATE TABLE many (value INTEGER, text TEXT);
CREATE INDEX many_by_text ON many (lower(text)) WHERE value > 5;
CREATE VIEW totals AS SELECT order_id, sum(amount) AS total FROM [order lines] GROUP BY order_id;
CREATE TRIGGER count_orders AFTER INSERT ON orders BEGIN UPDATE counts SET count = count + 1; END;
INSERT INTO counts VALUES ('orders', 0, 0.5);
INSERT INTO orders VALUES (1, 'Zoë 😀', '2026-04-15T10:00:00.250000', 1, '{str(uuid.UUID(int=255)).upper()}',
  '{{"a": 1}}', zeroblob(100000)), (7, 'deleted', NULL, 0, NULL, '5', NULL);
DELETE FROM orders WHERE id = 7;
INSERT INTO [order lines] (rowid, order_id, amount, anything) VALUES (5, 1, 1.10, x'00ff'), (9, 1, 2.20, 1.5);
INSERT INTO many SELECT i, 'Row ' || i FROM ({make_series(10000)});
ANALYZE;
"""


def run_shell(path, statement):
    return subprocess.check_output(["sqlite3", "-bail", path, statement], text=True)


@pytest.mark.parametrize("pragmas", ["page_size = 512", "page_size = 65536; PRAGMA auto_vacuum = FULL",
                                     "journal_mode = WAL", "encoding = 'UTF-16be'"])
def test_imported_sqlite_file_seeds_a_cluster(deploy, tmp_path, pragmas):
    # The open connection keeps the commits in the WAL file.
    with contextlib.closing(sqlite3.connect(tmp_path / "app.sqlite")) as source:
        source.executescript(f"PRAGMA {pragmas}; {SCRIPT}")
        run_quorate("import", "--input", tmp_path / "app.sqlite", "--output", tmp_path / "backup")
    node = deploy().start_from_backup(tmp_path / "backup")
    assert node.query("SELECT * FROM orders") == [
        (1, "Zoë 😀", datetime.datetime(2026, 4, 15, 10, 0, 0, 250000), True, uuid.UUID(int=255), {"a": 1},
         bytes(100000), 5)]
    assert node.query('SELECT rowid, typeof(anything) FROM "order lines"') == [(5, "blob"), (9, "real")]
    assert node.query("SELECT * FROM large_totals") == [(1, Decimal("3.30"))]
    assert node.query("SELECT count(*), sum(value) FROM many") == [(10000, 50005000)]
    assert node.query("SELECT value FROM many WHERE lower(text) = 'row 77' AND value > 5") == [(77,)]
    assert node.query("INSERT INTO orders (name) VALUES ('new') RETURNING id") == [(8,)]
    assert node.query("SELECT * FROM counts") == [("orders", 3, 0.5)]
    with expect_sqlstate("23503"):
        node.query("DELETE FROM orders")


def test_largest_key_survives_an_export_and_an_import(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT);"
                              "INSERT INTO t VALUES (9223372036854775807, 'last')")
    deployment.run_command("export", "--output", tmp_path / "app.sqlite")
    run_shell(tmp_path / "app.sqlite",
              "CREATE TABLE u (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO u SELECT * FROM t")
    run_quorate("import", "--input", tmp_path / "app.sqlite", "--output", tmp_path / "backup")
    node = deploy().start_from_backup(tmp_path / "backup")
    node.query("INSERT INTO t VALUES (1, 'first')")
    assert node.query("SELECT id FROM t ORDER BY id") == [(1,), (2**63 - 1,)]
    with expect_sqlstate("22003"):
        node.query("INSERT INTO u (note) VALUES ('assigned')")


@pytest.mark.parametrize("definition, value, expected_message", [
    ("INTEGER", "'n/a'", 'rowid 1 of table "t": column "c"'),
    ("INTEGER", "1.5", 'column "c"'),
    ("VARCHAR(2)", "'abc'", "character varying(2)"),
    ("NUMERIC(8,2)", "1.005", "would change"),
    ("DATE", "'2026-04-15 10:00:00'", "would change"),
    ("DATETIME", "'2026-04-15 10:00:00+02:00'", "would change"),
    ("DATETIME", "'2026-04-15 10:00:00.1234567'", "would change"),
    ("DATETIME", "1776247200", 'column "c"'),
    ("BLOB", "'text'", 'column "c"'),
    ("TEXT", "CAST(x'ff' AS TEXT)", 'column "c"'),
    ("BOOLEAN", "2", 'column "c"'),
    ("TEXT PRIMARY KEY ON CONFLICT IGNORE", "NULL", "NOT NULL"),
    ("INTEGER REFERENCES t (k), k UNIQUE", "1, 2", "foreign key"),
    ("NUMERIC, half AS (c / 2)", "7", 'rowid 1 of table "t": generated column "half"'),
    ("NUMERIC, half REAL AS (c / 2) STORED", "7000000001", 'generated column "half"'),
    ("BLOB", "zeroblob(70000000)", 'rowid 1 of table "t"'),
    ("MONEY", "1", 'cannot import table "t"'),
    ("SERIAL", "1", "declare it INTEGER"),
    ("TEXT DEFAULT (datetime('now', 'localtime'))", "'a'", "'localtime'"),
    ("INTEGER REFERENCES missing", "NULL", "which does not exist"),
    ("INTEGER REFERENCES t (k), k", "NULL, 1", "foreign key mismatch"),
])
def test_import_names_what_it_refuses(tmp_path, definition, value, expected_message):
    run_shell(tmp_path / "app.sqlite", f"CREATE TABLE t (c {definition}); INSERT INTO t VALUES ({value})")
    assert expected_message in run_quorate("import", "--input", tmp_path / "app.sqlite",
                                           "--output", tmp_path / "backup", expected_exit_code=1)
    assert not (tmp_path / "backup").exists()


def test_import_accepts_rounding_errors_and_reports_user_version(tmp_path):
    run_shell(tmp_path / "app.sqlite", """
        PRAGMA user_version = 7;
        CREATE TABLE lines (price NUMERIC(8,2), count INTEGER, weight REAL,
                            total NUMERIC(8,2) AS (price * count), half AS (price / 0.5),
                            total_weight REAL AS (weight * count), copy REAL AS (weight) STORED);
        INSERT INTO lines VALUES (0.1, 3, 2), (0.5, 2, 0.1), (NULL, NULL, NULL)""")
    assert "user_version 7 is left out" in run_quorate("import", "--input", tmp_path / "app.sqlite",
                                                       "--output", tmp_path / "backup")


def test_import_accepts_unknown_type_names(deploy, tmp_path):
    run_shell(tmp_path / "app.sqlite", "CREATE TABLE t (a TIME, b WORD); INSERT INTO t VALUES ('noon', 'x')")
    run_quorate("import", "--input", tmp_path / "app.sqlite", "--output", tmp_path / "backup")
    assert deploy().start_from_backup(tmp_path / "backup").query("SELECT * FROM t") == [("noon", "x")]


def test_import_refuses_other_files(tmp_path):
    run_shell(tmp_path / "virtual", "CREATE VIRTUAL TABLE search USING fts5(text)")
    run_shell(tmp_path / "whole", f"CREATE TABLE t AS {make_series(10000)}")
    (tmp_path / "truncated").write_bytes((tmp_path / "whole").read_bytes()[:-8192])
    (tmp_path / "text").write_text("name,amount\n" * 100)
    for name, expected_message in (("virtual", 'table "search"'), ("truncated", "malformed"),
                                   ("text", "not a database"), ("missing", "cannot open"),
                                   (".", "is a directory")):
        assert expected_message in run_quorate("import", "--input", tmp_path / name,
                                               "--output", tmp_path / "backup", expected_exit_code=1)


def test_export_omits_a_default_that_calls_a_sequence_function(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("""
        CREATE SEQUENCE tickets;
        CREATE TABLE t (ticket BIGINT DEFAULT nextval('tickets'), copy BIGINT DEFAULT currval('tickets'),
                        n INT);
        INSERT INTO t (n) VALUES (1)""")
    path = tmp_path / "app.sqlite"
    assert 'table "t" loses the DEFAULT' in deployment.run_command("export", "--output", path)
    assert run_shell(path, "INSERT INTO t (n) VALUES (2); SELECT * FROM t") == "1|1|1\n||2\n"
    run_quorate("import", "--input", path, "--output", tmp_path / "backup")


def test_sqlite_shell_reads_and_writes_an_export(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    write_sample_database(node)
    node.query("""
        CREATE TABLE lines (price NUMERIC(8,2), count INTEGER, total NUMERIC(8,2) AS (price * count),
                            CONSTRAINT is_small CHECK (price * count < 100), CHECK (count > 0));
        CREATE INDEX lines_by_tax ON lines (price * 0.2);
        CREATE VIEW large_totals AS SELECT * FROM totals WHERE account_id > 0;
        CREATE VIEW recent AS SELECT * FROM accounts WHERE created_at > now();
        CREATE VIEW recent_names AS SELECT name FROM recent;
        INSERT INTO lines VALUES (0.10, 3)""")
    path = tmp_path / "export.sqlite"
    output = deployment.run_command("export", "--output", path)
    assert 'view "totals" becomes a table' in output and 'index "lines_by_tax" is left out' in output
    assert 'view "recent_names" is left out' in output

    assert run_shell(path, "PRAGMA integrity_check; PRAGMA foreign_key_check") == "ok\n"
    assert run_shell(path, "SELECT name, balance, total, length(photo) FROM accounts "
                           "JOIN large_totals ON account_id = id") == "first|2|2|10240\nsecond|2|2|10240\n"
    assert run_shell(path, "SELECT * FROM lines") == "0.1|3|0.3\n"
    run_shell(path, "INSERT INTO deposits VALUES (1, 1); VACUUM")
    run_shell(path, "INSERT INTO accounts (id, name) VALUES (99, 'new')")
    path.unlink()

    deployment.run_command("backup", "--output", tmp_path / "backup")
    run_quorate("export", "--input", tmp_path / "backup", "--output", path)
    assert b"SCRAM-SHA-256" in (tmp_path / "backup/pages/database.sqlite").read_bytes()
    assert b"SCRAM-SHA-256" not in path.read_bytes() and b"quorate_" not in path.read_bytes()
    assert path.stat().st_mode & 0o077 == 0
    assert "never overwritten" in deployment.run_command("export", "--output", path, expected_exit_code=1)
    assert "not a file" in deployment.run_command("export", "--output", f"{tmp_path}/new/",
                                                  expected_exit_code=1)
    assert not path.with_suffix(".sqlite.partial").exists()

    run_quorate("import", "--input", path, "--output", tmp_path / "imported")
    query = "SELECT * FROM accounts JOIN deposits ON account_id = id ORDER BY deposits.rowid"
    assert deploy().start_from_backup(tmp_path / "imported").query(query) == node.query(query)
