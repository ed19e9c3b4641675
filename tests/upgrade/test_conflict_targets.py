"""A trigger of 279b3df keeps the spelling of its upsert's index."""

import os
from pathlib import Path

import pytest


@pytest.mark.skipif("QUORATE_EARLIER_BINARY" not in os.environ, reason="needs QUORATE_EARLIER_BINARY")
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
