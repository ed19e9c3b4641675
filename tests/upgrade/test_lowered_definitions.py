"""The upgrade corrects the translations that release 0.4.0 has stored, and keeps its procedures working."""

import pytest

from support.upgrade_database import LAST_UPGRADE_PROGRAM

pytestmark = pytest.mark.skipif(not LAST_UPGRADE_PROGRAM.exists(), reason="needs the upgrade program")

STATEMENTS = [
    "CREATE TABLE invoices (id INT PRIMARY KEY, customer INT); CREATE TABLE counts (n BIGINT)",
    "INSERT INTO invoices VALUES (1, 1), (2, 2), (3, 2)",
    "CREATE FUNCTION invoices(customer INT) RETURNS BIGINT LANGUAGE sql STABLE "
    "AS 'SELECT count(*) FROM invoices WHERE customer = $1'",
    "CREATE VIEW second_count AS SELECT invoices(2) AS n",
    "CREATE VIEW doubled AS SELECT 2 * n FROM second_count",
    "CREATE TRIGGER count_invoices AFTER INSERT ON invoices "
    "BEGIN INSERT INTO counts VALUES (invoices(new.customer)); END",
    "CREATE VIEW totals AS SELECT left(id::text, 2) FROM invoices GROUP BY ROLLUP (left(id::text, 1), id)",
    "CREATE PROCEDURE remove(id INT) AS "
    "$$ WITH chosen AS (SELECT id) DELETE FROM invoices WHERE id IN (SELECT id FROM chosen) $$",
    "CREATE PROCEDURE find(id INT) AS $$ SELECT id, count(*) FROM invoices WHERE id = $1 $$",
]


def test_stored_definitions_give_the_right_rows(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(LAST_UPGRADE_PROGRAM)
    for statement in STATEMENTS:
        node.query(statement)
    totals = node.query("SELECT * FROM totals ORDER BY 1")
    deployment.stop_node(node)
    deployment.start_nodes()

    assert node.query("TABLE doubled") == [(4,)]
    # This release would refuse that query.
    assert 'view "totals" keeps its earlier translation' in node.read_log()
    assert node.query("SELECT * FROM totals ORDER BY 1") == totals
    node.query("INSERT INTO invoices VALUES (4, 3)")
    assert node.query("TABLE counts") == [(1,)]
    node.query("CALL remove(2)")
    assert node.query("SELECT id FROM invoices ORDER BY id") == [(1,), (3,), (4,)]
    assert node.query("CALL find(3)") == [(3, 1)]


@pytest.mark.parametrize("time_zone", ["America/New_York", "UTC"])
def test_time_constant_of_an_inlined_function_keeps_its_value(deploy, time_zone):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(LAST_UPGRADE_PROGRAM)
    with node.connect(options=f"-c timezone={time_zone}") as connection:
        connection.execute("""
            CREATE TABLE events (id INT, at TIMESTAMPTZ);
            INSERT INTO events VALUES (1, '2025-12-31 23:00'), (2, '2026-01-01 01:00');
            CREATE FUNCTION is_recent(at TIMESTAMPTZ) RETURNS BOOL LANGUAGE sql RETURN at >= '2026-01-01';
            CREATE VIEW recent_events AS SELECT DISTINCT ON (id) id FROM events WHERE is_recent(at)""")
    assert node.query("TABLE recent_events") == [(2,)]
    deployment.stop_node(node)
    deployment.start_nodes()
    assert node.query("TABLE recent_events") == [(2,)]
    assert ("keeps its earlier translation" in node.read_log()) == (time_zone != "UTC")
