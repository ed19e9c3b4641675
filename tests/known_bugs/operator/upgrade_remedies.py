"""The remedies that CHANGELOG.md lists work, or are refused.

--control creates the schema with this release, and applies no remedy.
"""
from common import BINARY, IS_CONTROL, OLD_BINARY, Cluster, compare_results, run_query, run_statements, run_test

SCHEMA = [
    "CREATE TABLE t (id INTEGER PRIMARY KEY, amount NUMERIC)",
    "INSERT INTO t VALUES (1, 2.5)",
    "CREATE TRIGGER keep_amount BEFORE UPDATE OF amount ON t BEGIN SELECT RAISE(ABORT, 'amount is final'); END",
    "CREATE TABLE filters (doc JSONB PRIMARY KEY)",
    """INSERT INTO filters VALUES ('{"min":1.0}')""",
]
REPLACE_COLUMN = """BEGIN;
ALTER TABLE t RENAME COLUMN amount TO old_amount;
ALTER TABLE t ADD COLUMN amount NUMERIC;
UPDATE t SET amount = old_amount;
ALTER TABLE t DROP COLUMN old_amount;
COMMIT"""


def test_remedies(directory):
    cluster = Cluster(directory / "cluster", binary=BINARY if IS_CONTROL else OLD_BINARY).start_nodes()
    with cluster.open_connection() as connection:
        run_statements(connection, SCHEMA)
    connection = cluster.upgrade_nodes().open_connection()
    if not IS_CONTROL:
        print("replacing the column:", run_query(connection, REPLACE_COLUMN) or "committed")
        run_statements(connection, ["ROLLBACK", "UPDATE filters SET doc = doc::text::jsonb"])
    run_query(connection, "UPDATE t SET amount = 999")
    run_query(connection, """INSERT INTO filters VALUES ('{"min":1}')""")
    return compare_results([
        ("amount after an UPDATE that the trigger forbids", [("2.5",)], run_query(connection, "SELECT amount FROM t")),
        ("rows with one JSONB primary key", [("1",)],
         run_query(connection, """SELECT count(*) FROM filters WHERE doc = '{"min":1}'"""))])


run_test(test_remedies, needs_old_binary=True)
