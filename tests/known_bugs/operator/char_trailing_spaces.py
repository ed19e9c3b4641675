"""A CHAR(n) value that ends in spaces is found by equality after an import or the upgrade.

--control uses values without trailing spaces.
"""
import sqlite3

from common import (IS_CONTROL, OLD_BINARY, Cluster, compare_results, run_query, run_statements, run_subcommand,
                    run_test)

CODE, FLAG = ("AB", "N") if IS_CONTROL else ("AB   ", " ")


def list_import_cases(directory):
    with sqlite3.connect(directory / "app.sqlite") as source:
        source.executescript(f"""CREATE TABLE categories (code CHAR(5) PRIMARY KEY, name TEXT);
                                 INSERT INTO categories VALUES ('{CODE}', 'meals')""")
    result = run_subcommand("import", "--input", directory / "app.sqlite", "--output", directory / "backup",
                            check=False)
    if result.returncode != 0 and "cannot import" in result.stderr:
        return []  # A refusal keeps the promise.
    connection = Cluster(directory / "imported").restore_nodes(directory / "backup").start_nodes().open_connection()
    [(code,)] = run_query(connection, "SELECT code FROM categories")
    cases = [(f"import: WHERE code = '{value}'", [("meals",)],
              run_query(connection, f"SELECT name FROM categories WHERE code = '{value}'"))
             for value in (code, code.rstrip())]
    run_query(connection, f"INSERT INTO categories VALUES ('{CODE}', 'duplicate')")
    return cases + [("import: primary keys after inserting the key again", [(code,)],
                     run_query(connection, "SELECT code FROM categories"))]


def list_upgrade_cases(directory):
    cluster = Cluster(directory / "upgraded", binary=OLD_BINARY).start_nodes()
    with cluster.open_connection() as connection:
        run_statements(connection, [f"CREATE TABLE receipts (id INTEGER PRIMARY KEY, flag CHAR(1) DEFAULT '{FLAG}')",
                                    "INSERT INTO receipts (id) VALUES (1)"])
    connection = cluster.upgrade_nodes().open_connection()
    run_statements(connection, ["UPDATE receipts SET flag = rtrim(flag)",  # The remedy in CHANGELOG.md.
                                "INSERT INTO receipts (id) VALUES (2)"])
    return [("upgrade: rows with the DEFAULT, after the remedy", [("1",), ("2",)],
             run_query(connection, f"SELECT id FROM receipts WHERE flag = '{FLAG}' ORDER BY id"))]


run_test(lambda directory: compare_results(list_import_cases(directory) + list_upgrade_cases(directory)),
         needs_old_binary=True)
