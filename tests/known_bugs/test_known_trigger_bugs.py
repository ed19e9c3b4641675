"""The README's known issues of upserts in triggers. Each test states the right behavior, and fails."""

import os
from pathlib import Path

import psycopg
import pytest

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(reason="known issue", strict=False, raises=psycopg.errors.lookup("42000"))
def test_aliased_upsert_allows_changes_of_other_tables(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("""
        CREATE TABLE totals (id INT PRIMARY KEY, n INT);
        CREATE TABLE sales (id INT);
        CREATE TABLE notes (a INT, b INT);
        CREATE TRIGGER count_sale AFTER INSERT ON sales BEGIN
            INSERT INTO totals AS t VALUES (new.id, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1; END""")
    for change in ("RENAME a TO c", "DROP b", "RENAME TO memos"):
        node.query(f"ALTER TABLE notes {change}")


@pytest.mark.skipif("QUORATE_EARLIER_BINARY" not in os.environ, reason="needs QUORATE_EARLIER_BINARY")
@pytest.mark.xfail(reason="known issue", strict=False, raises=psycopg.errors.lookup("42P10"))
def test_upgraded_upsert_finds_a_partial_index_with_a_numeric_product(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(Path(os.environ["QUORATE_EARLIER_BINARY"]))
    node.query("CREATE TABLE bills (id INT, total NUMERIC(10,2)); CREATE TABLE sales (id INT)")
    node.query("CREATE UNIQUE INDEX open_bill ON bills (id) WHERE total * 2 > 1.5")
    node.query("""CREATE TRIGGER add_bill AFTER INSERT ON sales BEGIN
        INSERT INTO bills VALUES (new.id, 5) ON CONFLICT (id) WHERE total * 2 > 1.5 DO NOTHING; END""")
    node.query("INSERT INTO sales VALUES (1)")
    deployment.stop_node(node)
    deployment.start_nodes()
    node.query("INSERT INTO sales VALUES (1), (2)")
    assert node.query("SELECT id FROM bills ORDER BY id") == [(1,), (2,)]
