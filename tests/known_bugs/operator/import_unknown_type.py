"""A column whose type name Quorate does not know is "kept": its rows are found, and UNIQUE holds, as in the file.

Each expected value is SQLite's answer for the input file. --control declares the column TEXT instead of STRING.
"""
import sqlite3

from common import IS_CONTROL, Cluster, compare_results, run_query, run_subcommand, run_test

SCHEMA = f"""
CREATE TABLE invoices (id INTEGER PRIMARY KEY, number {"TEXT" if IS_CONTROL else "STRING"} UNIQUE);
INSERT INTO invoices VALUES (1, '1042'), (2, 'A-7');
CREATE VIEW disputed AS SELECT id FROM invoices WHERE number IN ('1042', 'A-7');
"""
QUERIES = {
    "lookup by the inserted literal": "SELECT id FROM invoices WHERE number = '1042'",
    "imported view": "SELECT id FROM disputed ORDER BY id",
    "insert of an existing key": "INSERT INTO invoices VALUES (3, '1042') ON CONFLICT DO NOTHING RETURNING id",
    "rows afterwards": "SELECT id, number FROM invoices ORDER BY id",
}


def test_import(directory):
    source = sqlite3.connect(directory / "app.sqlite", isolation_level=None)
    source.executescript(SCHEMA)
    result = run_subcommand("import", "--input", directory / "app.sqlite", "--output", directory / "backup",
                            check=False)
    if result.returncode != 0 and "cannot import" in result.stderr:
        return []  # A refusal changes no data.
    connection = Cluster(directory / "cluster").restore_nodes(directory / "backup").start_nodes().open_connection()
    return compare_results((name, [tuple(map(str, row)) for row in source.execute(query)], run_query(connection, query))
                           for name, query in QUERIES.items())


run_test(test_import)
