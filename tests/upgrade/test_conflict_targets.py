"""Upserts find their index, although 279b3df stored another spelling of it."""

import os
from pathlib import Path

import psycopg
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


# The column type, the definition of the index, and the conflict target.
TARGETS_WITH_ZEROS = [
    ("NUMERIC(10,2)", "(id) WHERE total > 0", "(id) WHERE total > 0.00"),
    ("NUMERIC(10,2)", "(id) WHERE total > 0.5 AND id < 100", "(id) WHERE total > 0.50 AND id < 100"),
    ("NUMERIC(10,2)", "(id) WHERE total > -10", "(id) WHERE total > -10.0"),
    ("NUMERIC(10,2)", "(id, coalesce(total, 0))", "(id, coalesce(total, 0.00))"),
    ("NUMERIC", "(id) WHERE total > 0.5", "(id) WHERE total > 0.50"),
]


def format_upsert(target):
    return f"INSERT INTO bills (id, total) VALUES (1, 5) ON CONFLICT {target} DO UPDATE SET note = 1.50::text"


def create_bills(node, column_type, index):
    node.query(f"CREATE TABLE bills (id INT, total {column_type}, note TEXT)")
    node.query(f"CREATE UNIQUE INDEX open_bill ON bills {index}")
    node.query("INSERT INTO bills VALUES (1, 5, NULL)")


@pytest.mark.parametrize("column_type, index, target", TARGETS_WITH_ZEROS)
def test_target_may_have_trailing_zeros_that_its_index_lacks(deploy, column_type, index, target):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    create_bills(node, column_type, index)
    node.query(f"CREATE PROCEDURE add_bill() AS $$ {format_upsert(target)} $$")
    for statement in format_upsert(target), "CALL add_bill()":
        node.query("UPDATE bills SET note = NULL")
        node.query(statement)
        assert node.query("SELECT id, note FROM bills") == [(1, "1.50")]


def test_target_with_another_quotient_finds_no_index(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    create_bills(node, "INT", "((id / 2))")
    with pytest.raises(psycopg.errors.InvalidColumnReference):
        node.query(format_upsert("((id / 2.0))"))


@pytest.mark.skipif("QUORATE_EARLIER_BINARY" not in os.environ, reason="needs QUORATE_EARLIER_BINARY")
@pytest.mark.parametrize("column_type, target", [(row[0], row[2]) for row in TARGETS_WITH_ZEROS])
def test_upsert_finds_an_index_whose_zeros_were_not_stored(deploy, column_type, target):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(Path(os.environ["QUORATE_EARLIER_BINARY"]))
    create_bills(node, column_type, target)
    node.query("CREATE TABLE sales (id INT)")
    node.query(f"CREATE TRIGGER add_bill AFTER INSERT ON sales BEGIN {format_upsert(target)}; END")
    deployment.stop_node(node)
    deployment.start_nodes()
    node.query("INSERT INTO sales VALUES (1)")
    node.query(format_upsert(target))
    assert node.query("SELECT id, note FROM bills") == [(1, "1.50")]
