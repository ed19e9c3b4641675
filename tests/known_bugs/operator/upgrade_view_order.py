"""A view or trigger that is older than a view that it reads keeps its answers after the upgrade.

279b3df has no CREATE OR REPLACE VIEW. Its documented way to change a view is DROP VIEW and CREATE VIEW, which the
dependent objects outlive. --control omits those two statements.
"""
from common import IS_CONTROL, OLD_BINARY, Cluster, compare_results, run_query, run_statements, run_test

CREATE_TOTALS = "CREATE VIEW totals AS SELECT account_id, sum(amount) AS total FROM receipts GROUP BY account_id"
SCHEMA = [
    "CREATE TABLE receipts (id INTEGER PRIMARY KEY, account_id INTEGER, amount NUMERIC(12,2))",
    "INSERT INTO receipts VALUES (1, 1, 9.50), (2, 2, 250), (3, 2, 800), (4, 3, 30)",
    "CREATE TABLE payouts (id INTEGER PRIMARY KEY)",
    CREATE_TOTALS,
    "CREATE VIEW large_totals AS SELECT account_id, total FROM totals WHERE total > 100",
    "CREATE VIEW largest_total AS SELECT max(total) AS total FROM totals",
    """CREATE TRIGGER clear_paid_receipts AFTER INSERT ON payouts BEGIN
         DELETE FROM receipts WHERE account_id IN (SELECT account_id FROM totals WHERE total >= 1000);
       END""",
]
QUERIES = {"view with WHERE": "SELECT * FROM large_totals ORDER BY 1", "view with max": "SELECT * FROM largest_total"}


def test_upgrade(directory):
    cluster = Cluster(directory / "cluster", binary=OLD_BINARY).start_nodes()
    with cluster.open_connection() as connection:
        run_statements(connection, SCHEMA + ([] if IS_CONTROL else ["DROP VIEW totals", CREATE_TOTALS]))
        expected = {name: run_query(connection, query) for name, query in QUERIES.items()}
    connection = cluster.upgrade_nodes().open_connection()
    cases = [(name, expected[name], run_query(connection, query)) for name, query in QUERIES.items()]
    run_statements(connection, ["INSERT INTO payouts VALUES (1)"])
    cases.append(("rows left by the trigger", [("1",), ("4",)],
                  run_query(connection, "SELECT id FROM receipts ORDER BY id")))
    print("warnings about definitions:", cluster.read_log().count("as the earlier release translated it"))
    return compare_results(cases)


run_test(test_upgrade, needs_old_binary=True)
