"""An imported value is found, and stays unique, as in its SQLite file."""

import contextlib
import itertools
import math
import sqlite3
from decimal import Decimal

import pytest

from support.database_file import find_database_file
from support.deployment import run_quorate
from support.sql import expect_sqlstate


def import_script(directory, script, expected_exit_code=0):
    with contextlib.closing(sqlite3.connect(directory / "app.sqlite")) as database:
        database.executescript(script)
    return run_quorate("import", "--input", directory / "app.sqlite", "--output", directory / "backup",
                       expected_exit_code=expected_exit_code)


def test_keys_are_found_and_stay_unique(deploy, tmp_path):
    keys = [("CHAR(5)", "'AB   '"), ("STRING", "'1042'"), ("TIME", "'0930'"), ("JSONB", """'{"min":1.0}'"""),
            ("NUMERIC", "2.50"), ("NUMERIC(30,2)", "1e20")]
    import_script(tmp_path, "".join(f"""
        CREATE TABLE t{number} (key {type_name} UNIQUE); INSERT INTO t{number} VALUES ({literal});
        CREATE VIEW v{number} AS SELECT 1 FROM t{number} WHERE key = {literal};"""
                                    for number, (type_name, literal) in enumerate(keys)))
    node = deploy().start_from_backup(tmp_path / "backup")
    for number, (_, literal) in enumerate(keys):
        assert node.query(f"SELECT 1 FROM t{number} WHERE key = {literal}") == [(1,)], literal
        assert node.query(f"SELECT * FROM v{number}") == [(1,)], literal
        with expect_sqlstate("23505"):
            node.query(f"INSERT INTO t{number} VALUES ({literal})")


def test_decimal_refers_to_an_untyped_number(deploy, tmp_path):
    import_script(tmp_path, """
        CREATE TABLE parents (id PRIMARY KEY); INSERT INTO parents VALUES (7), (2.5);
        CREATE TABLE children (id DECIMAL REFERENCES parents); INSERT INTO children VALUES (7), (2.5)""")
    node = deploy().start_from_backup(tmp_path / "backup")
    with expect_sqlstate("23503"):
        node.query("DELETE FROM parents WHERE id = 7")


def test_imported_columns_keep_the_digits_and_signs_of_later_writes(deploy, tmp_path):
    import_script(tmp_path, "CREATE TABLE numbers (amount NUMERIC, rate REAL)")
    node = deploy().start_from_backup(tmp_path / "backup")
    node.query("INSERT INTO numbers VALUES (1.000000000000000000010, '-0')")
    [(amount, rate)] = node.query("SELECT * FROM numbers")
    assert amount.as_tuple() == Decimal("1.000000000000000000010").as_tuple() and math.copysign(1, rate) < 0


def test_triggers_keep_their_order(deploy, tmp_path):
    script = """CREATE TABLE events (id INTEGER); CREATE TABLE names (name TEXT);
        CREATE VIEW outer_view AS SELECT * FROM inner_view; CREATE VIEW inner_view AS SELECT 'first' AS name;
        CREATE TRIGGER first AFTER INSERT ON events BEGIN INSERT INTO names SELECT * FROM outer_view; END;
        CREATE TRIGGER second AFTER INSERT ON events BEGIN INSERT INTO names VALUES ('second'); END;
        INSERT INTO events VALUES (1)"""
    import_script(tmp_path, script)
    node = deploy().start_from_backup(tmp_path / "backup")
    node.query("INSERT INTO events VALUES (2)")
    names = node.query("SELECT name FROM names ORDER BY rowid")
    assert names[2:] == names[:2]


@pytest.mark.parametrize("script, expected_message", [
    ("CREATE TABLE t (at TIMESTAMP DEFAULT (strftime('%s', 'now')))", 'the default of column "at"'),
    ("CREATE TABLE t (a INTEGER, b INTEGER AS (a * 1.0)); INSERT INTO t VALUES (9007199254740993)",
     'generated column "b"'),
])
def test_definition_that_would_change_is_refused(tmp_path, script, expected_message):
    assert expected_message in import_script(tmp_path, script, expected_exit_code=1)


@pytest.mark.parametrize("column_type, value", [("DECIMAL(18,2)", "12345678901234.56"),
                                                ("NUMERIC", "1799476262.123456")])
def test_number_that_would_be_rounded_is_refused(tmp_path, column_type, value):
    script = f"CREATE TABLE t (amount {column_type}); INSERT INTO t VALUES ({value})"
    assert "the value would change" in import_script(tmp_path, script, expected_exit_code=1)


def test_database_file_of_a_node_is_refused(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query("CREATE TABLE invoices (number SERIAL); INSERT INTO invoices DEFAULT VALUES")
    deployment.stop_node(node)
    assert "a node's own database file" in run_quorate("import", "--input", find_database_file(node),
                                                       "--output", tmp_path / "backup", expected_exit_code=1)


def test_recursion_that_changes_an_integer_is_kept_in_an_import_and_refused_in_a_query(deploy, tmp_path):
    query = """WITH RECURSIVE years (balance) AS (SELECT ifnull(100, 0) UNION ALL
               SELECT balance * 1.5 FROM years WHERE balance < 1000) SELECT count(*) FROM years"""
    import_script(tmp_path, f"CREATE VIEW growth AS {query}")
    node = deploy().start_from_backup(tmp_path / "backup")
    assert node.query("SELECT * FROM growth") == [(7,)]
    with expect_sqlstate("42804"):
        node.query(query)


@pytest.mark.parametrize("column_type", ["DECIMAL", "DECIMAL(18,2)", "REAL"])
def test_view_compares_a_number_with_text_as_in_its_file(deploy, tmp_path, column_type):
    conditions = ["amount > value", "value < amount", "amount > untyped", "amount BETWEEN value AND 2000",
                  "amount > value || ''", "amount IN (SELECT value FROM limits)", "amount IN (value, 1)",
                  "(amount, 1) > (value, 1)", "CASE amount WHEN value THEN 1 END", "amount = untyped",
                  "nullif(amount, value) IS NULL", "value IN (SELECT amount FROM receipts)",
                  "(SELECT amount FROM receipts WHERE id = 2) > value",
                  "id IN (SELECT id FROM receipts NATURAL JOIN (SELECT untyped AS amount FROM limits))"]
    views = "".join(f"CREATE VIEW v{number} AS SELECT id FROM receipts, limits WHERE {condition};"
                    for number, condition in enumerate(conditions))
    import_script(tmp_path, f"""
        CREATE TABLE limits (value TEXT, untyped); INSERT INTO limits VALUES ('500.00', '500');
        CREATE TABLE receipts (id INTEGER, amount {column_type});
        INSERT INTO receipts VALUES (1, 9.5), (2, 1200), (3, 500); {views}""")
    node = deploy().start_from_backup(tmp_path / "backup")
    queries = {text: f"SELECT id FROM v{number} ORDER BY id" for number, text in enumerate(conditions)}
    with contextlib.closing(sqlite3.connect(tmp_path / "app.sqlite")) as database:
        expected_rows = {text: database.execute(query).fetchall() for text, query in queries.items()}
    assert {text: node.query(query) for text, query in queries.items()} == expected_rows


@pytest.mark.parametrize("comparison", [
    "NEW.amount > NEW.threshold", '"new".amount > NEW.threshold', "(SELECT NEW.amount) > NEW.threshold",
    "(SELECT old.amount > old.threshold FROM receipts AS old LIMIT 1)"])
def test_trigger_compares_its_row_without_affinity(deploy, tmp_path, comparison):
    insertion = "INSERT INTO receipts VALUES (1200, '500')"
    import_script(tmp_path, f"""
        CREATE TABLE receipts (amount REAL, threshold TEXT); CREATE TABLE results (is_large);
        CREATE TRIGGER compare AFTER INSERT ON receipts BEGIN
            INSERT INTO results VALUES ({comparison}); END; {insertion}""")
    node = deploy().start_from_backup(tmp_path / "backup")
    node.query(insertion)
    assert node.query("SELECT count(*), count(DISTINCT is_large) FROM results") == [(2, 1)]


@pytest.mark.parametrize("key", ["document ->> 'key'", "CAST(code AS INTEGER)"])
def test_statements_find_an_expression_index(deploy, tmp_path, key):
    insertion = """INSERT INTO events VALUES ('{"key":"7"}', '7')"""
    import_script(tmp_path, f"""CREATE TABLE events (document JSON, code TEXT);
                                CREATE UNIQUE INDEX by_key ON events (({key})); {insertion}""")
    node = deploy().start_from_backup(tmp_path / "backup")
    assert node.query(f"{insertion} ON CONFLICT (({key})) DO NOTHING RETURNING 1") == []
    assert "by_key" in str(node.query(f"EXPLAIN QUERY PLAN SELECT * FROM events WHERE {key} = '7'"))


@pytest.mark.parametrize("statement", [
    "INSERT INTO events VALUES ('7th')",
    """CREATE TRIGGER forward AFTER INSERT ON inbox BEGIN
           INSERT INTO events VALUES (new.code) ON CONFLICT (CAST(code AS INTEGER)) DO NOTHING; END""",
    "CREATE VIEW codes AS SELECT code FROM events INDEXED BY by_code"], ids=["row", "trigger", "hint"])
def test_index_keeps_the_meaning_that_the_file_needs(deploy, tmp_path, statement):
    assert "index \"by_code\" keeps SQLite's meaning" in import_script(tmp_path, f"""
        CREATE TABLE events (code TEXT); CREATE TABLE inbox (code TEXT);
        CREATE UNIQUE INDEX by_code ON events (CAST(code AS INTEGER)); {statement}""")
    deploy().start_from_backup(tmp_path / "backup").query("INSERT INTO inbox VALUES ('7'), ('7')")


@pytest.mark.parametrize("child_type", ["REAL", ""])
def test_foreign_key_to_a_decimal_is_enforced(deploy, tmp_path, child_type):
    import_script(tmp_path, f"""
        CREATE TABLE accounts (number DECIMAL PRIMARY KEY); INSERT INTO accounts VALUES (7), (-0.1), (8);
        CREATE TABLE receipts (account {child_type} REFERENCES accounts);
        CREATE TABLE notes (account {child_type} UNIQUE
                            REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE);
        INSERT INTO receipts VALUES (7), ('-0.1'); INSERT INTO notes VALUES (8), (7)""")
    node = deploy().start_from_backup(tmp_path / "backup")
    for number in ("7", "-0.1"):
        with expect_sqlstate("23503"):
            node.query(f"DELETE FROM accounts WHERE number = {number}")
    node.query("UPDATE accounts SET number = 9 WHERE number = 8")
    assert node.query("SELECT count(*) FROM notes WHERE account = 9") == [(1,)]
    node.query("DELETE FROM accounts WHERE number = 9")
    assert node.query("SELECT count(*) FROM notes") == [(1,)]


@pytest.mark.parametrize("parent_type", ["INTEGER", "BIGINT", "DECIMAL(9,0)", "REAL"])
def test_cascade_deletes_a_decimal_child(deploy, tmp_path, parent_type):
    import_script(tmp_path, f"""
        CREATE TABLE accounts (number {parent_type} PRIMARY KEY); INSERT INTO accounts VALUES (-7), (8);
        CREATE TABLE receipts (account DECIMAL(18,2) UNIQUE REFERENCES accounts ON DELETE CASCADE);
        INSERT INTO receipts VALUES (-7), (8)""")
    node = deploy().start_from_backup(tmp_path / "backup")
    node.query("DELETE FROM accounts WHERE number = -7")
    assert node.query("SELECT account FROM receipts") == [(8,)]
    with expect_sqlstate("23503"):
        node.query("INSERT INTO receipts VALUES (8.01)")


@pytest.mark.parametrize("parent_type", ["INTEGER", "REAL"])
def test_deletion_uses_the_index_of_a_decimal_child(deploy, tmp_path, parent_type):
    """A scan for each parent would visit 2.5 billion entries, and exceed the limit of a command."""
    import_script(tmp_path, f"""
        CREATE TABLE accounts (number {parent_type} PRIMARY KEY);
        CREATE TABLE receipts (account NUMERIC UNIQUE REFERENCES accounts);
        WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 100000)
            INSERT INTO accounts SELECT n FROM numbers;
        INSERT INTO receipts SELECT number FROM accounts WHERE number <= 50000""")
    node = deploy().start_from_backup(tmp_path / "backup")
    node.query("DELETE FROM accounts WHERE number > 50000")
    with expect_sqlstate("23503"):
        node.query("DELETE FROM accounts WHERE number = 50000")


def test_import_keeps_the_age_of_an_exported_key(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("""
        CREATE TABLE users (id INT PRIMARY KEY);
        CREATE TABLE documents (owner INT, FOREIGN KEY (owner) REFERENCES users ON DELETE CASCADE);
        ALTER TABLE documents ADD editor INT REFERENCES users;
        INSERT INTO users VALUES (1); INSERT INTO documents VALUES (1, 1)""")
    deployment.run_command("export", "--output", tmp_path / "export.sqlite")
    run_quorate("import", "--input", tmp_path / "export.sqlite", "--output", tmp_path / "backup")
    node = deploy().start_from_backup(tmp_path / "backup")
    assert node.query("DELETE FROM users RETURNING id") == [(1,)]


def test_keys_of_decimals_cascade_as_in_their_file(deploy, tmp_path):
    decimals = ["DECIMAL", "DECIMAL(18,2)", "DECIMAL(20,4)"]
    others = ["INTEGER", "BIGINT", "REAL", "TEXT", "DECIMAL(9,2)"]
    pairs = [*itertools.product(others + decimals, [*decimals, "DECIMAL(18,2) COLLATE NOCASE"]),
             *itertools.product(decimals, [*others, ""])]
    import_script(tmp_path, "BEGIN;" + "".join(f"""
        CREATE TABLE p{number} (key {parent_type} PRIMARY KEY, id INTEGER);
        CREATE TABLE c{number} (key {child_type} UNIQUE
                                REFERENCES p{number} ON UPDATE CASCADE ON DELETE CASCADE);
        INSERT INTO p{number} VALUES (8, 1), (-7, 2), (0, 3), (100, 4), (99, 5);
        INSERT INTO c{number} VALUES (8), (-7), (0), (100), (99);"""
                                               for number, (parent_type, child_type) in enumerate(pairs))
                  + "COMMIT")
    node = deploy().start_from_backup(tmp_path / "backup")
    with contextlib.closing(sqlite3.connect(tmp_path / "app.sqlite")) as database:
        database.execute("PRAGMA foreign_keys = ON")
        for number, pair in enumerate(pairs):
            for statement in (f"UPDATE p{number} SET key = '{9 if 'INT' in str(pair) else 2.5}' WHERE id = 1",
                              f"DELETE FROM p{number} WHERE id < 5"):
                results = []
                for execute in (database.execute, node.query):
                    execute(statement)
                    results.append(sorted(float(key) for key, in execute(f"SELECT key FROM c{number}")))
                assert results[0] == results[1], (pair, statement)


def test_import_names_the_types_that_lose_a_parent(tmp_path):
    assert "Declare both with one type" in import_script(tmp_path, """
        CREATE TABLE parents (id REAL PRIMARY KEY); CREATE TABLE children (id TEXT REFERENCES parents);
        INSERT INTO parents VALUES (7); INSERT INTO children VALUES ('7')""", 1)


def test_decimal_refers_to_a_large_rowid_exactly(deploy, tmp_path):
    import_script(tmp_path, f"""
        CREATE TABLE accounts (number INTEGER PRIMARY KEY); INSERT INTO accounts VALUES ({2**53});
        CREATE TABLE receipts (account DECIMAL(21,2) REFERENCES accounts)""")
    node = deploy().start_from_backup(tmp_path / "backup")
    node.query(f"INSERT INTO receipts VALUES ({2**53})")
    for statement in (f"INSERT INTO receipts VALUES ({2**53 + 1})", "DELETE FROM accounts"):
        with expect_sqlstate("23503"):
            node.query(statement)
