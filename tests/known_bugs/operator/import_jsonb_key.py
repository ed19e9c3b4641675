"""An imported JSONB key stays unique.

--control stores the document in the file in JSONB's normalized spelling.
"""
import sqlite3

from common import IS_CONTROL, Cluster, compare_results, run_query, run_subcommand, run_test

INSERT = "INSERT INTO filters VALUES ('{}')".format('{"min": 1}' if IS_CONTROL else '{"min":1}')


def test_import(directory):
    sqlite3.connect(directory / "app.sqlite").executescript(f"CREATE TABLE filters (doc JSONB UNIQUE); {INSERT}")
    result = run_subcommand("import", "--input", directory / "app.sqlite", "--output", directory / "backup",
                            check=False)
    if result.returncode != 0 and "cannot import" in result.stderr:
        return []  # A refusal changes no data.
    connection = Cluster(directory / "cluster").restore_nodes(directory / "backup").start_nodes().open_connection()
    run_query(connection, INSERT)
    return compare_results([("rows after repeating the INSERT", [('{"min": 1}',)],
                             run_query(connection, "SELECT doc FROM filters"))])


run_test(test_import)
