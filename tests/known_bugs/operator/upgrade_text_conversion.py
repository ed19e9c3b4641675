"""A conversion to text on which both releases agree gives the same text after the upgrade.

Each expected value is the answer of 279b3df, and also of this release for a new schema.
--control creates the same schema with this release, and only restarts the node.
"""
from common import BINARY, IS_CONTROL, OLD_BINARY, Cluster, compare_results, run_query, run_statements, run_test

SCHEMA = [
    "CREATE TABLE receipts (id INTEGER PRIMARY KEY, amount NUMERIC(12,2), is_paid BOOLEAN, rate REAL)",
    "CREATE TABLE audit (receipt_id INTEGER, amount TEXT, is_paid TEXT, rate TEXT, message TEXT)",
    """CREATE TRIGGER audit_receipt AFTER INSERT ON receipts BEGIN
         INSERT INTO audit SELECT new.id, new.amount, new.is_paid, new.rate, 'Paid $' || new.amount;
       END""",
    "CREATE VIEW settlement AS SELECT bool_and(is_paid) AS is_settled FROM receipts",
    "INSERT INTO receipts VALUES (1, 19.90, true, 3)",
]
# This release refuses these in a new schema (42P17 and 42883), so the control spells them in the accepted way.
DATE_TEXT, IS_PAID = ("strftime('%Y-%m-%d', paid_on)", "is_paid") if IS_CONTROL else ("paid_on::text", "is_paid = 1")
SCHEMA += [
    f"""CREATE TABLE uploads (merchant TEXT, paid_on DATE, amount NUMERIC(12,2), duplicate_key TEXT
          GENERATED ALWAYS AS (merchant || '|' || {DATE_TEXT} || '|' || amount::text) STORED UNIQUE)""",
    "INSERT INTO uploads VALUES ('cafe', '2026-01-01', 19.90)",
    f"CREATE VIEW labels AS SELECT id, '$' || amount AS label FROM receipts WHERE {IS_PAID}",
]
AUDIT_QUERY = "SELECT amount, is_paid, rate, message FROM audit WHERE receipt_id = {}"
QUERIES = {
    "stored generated column": "SELECT duplicate_key FROM uploads",
    "lookup by that column": "SELECT merchant FROM uploads WHERE duplicate_key = 'cafe|2026-01-01|19.90'",
    "view with ||": "SELECT label FROM labels WHERE id = 1",
    "view with bool_and": "SELECT is_settled FROM settlement",
}


def test_upgrade(directory):
    cluster = Cluster(directory / "cluster", binary=BINARY if IS_CONTROL else OLD_BINARY).start_nodes()
    with cluster.open_connection() as connection:
        run_statements(connection, SCHEMA)
        expected = {name: run_query(connection, query) for name, query in QUERIES.items()}
        expected_audit_row = run_query(connection, AUDIT_QUERY.format(1))
    connection = cluster.upgrade_nodes().open_connection()
    run_statements(connection, ["INSERT INTO receipts VALUES (2, 19.90, true, 3)"])
    cases = [("row written by a trigger", expected_audit_row, run_query(connection, AUDIT_QUERY.format(2)))]
    cases += [(name, expected[name], run_query(connection, query)) for name, query in QUERIES.items()]
    print("warnings about definitions:", cluster.read_log().count("as the earlier release translated it"))
    return compare_results(cases)


run_test(test_upgrade, needs_old_binary=True)
