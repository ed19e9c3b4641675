"""What the upgrade does to the rows and indexes that defects of release 0.4.0 have written."""

import re

import pytest

from support.sql import expect_sqlstate, make_series
from support.upgrade_database import LAST_UPGRADE_PROGRAM

needs_earlier_server = pytest.mark.skipif(not LAST_UPGRADE_PROGRAM.exists(),
                                          reason="needs the upgrade program")


@pytest.fixture
def node(deploy_fixture, plain_build):
    deployment = deploy_fixture("stopped_node_5")
    deployment.start_nodes()
    return deployment.nodes[0]


def upgrade_node(deployment, statements):
    [node] = deployment.nodes
    deployment.start_nodes(LAST_UPGRADE_PROGRAM)
    for statement in statements:
        node.query(statement)
    deployment.stop_node(node)
    deployment.start_nodes()
    return node


def test_copied_short_records_keep_their_values(node):
    for action in ("currency SET DEFAULT 'EUR'", "note SET DEFAULT 'new'", "currency DROP DEFAULT"):
        node.query(f"ALTER TABLE old_sales ALTER {action}")
        assert node.query("SELECT currency, note FROM old_sales") == [("USD", None)] * 2


def test_violated_constraints_are_named(node):
    assert sorted(re.findall(r'"(\w+)" of table "(\w+)" does not hold', node.read_log())) == [
        ("line_number", "lines"), ("positive_amount", "old_sales"), ("refunded_report", "refunds")]


def test_stale_entry_of_a_renamed_label_is_removed(node):
    node.query("UPDATE invoices SET state = 'paid' WHERE code = 'a'")
    node.query("INSERT INTO invoices (code, state) VALUES ('a', 'new')")
    with expect_sqlstate("23505"):
        node.query("INSERT INTO invoices (code, state) VALUES ('a', 'sent')")


@needs_earlier_server
def test_index_of_short_records_whose_default_was_dropped_is_rebuilt(deploy):
    node = upgrade_node(deploy(), [
        "CREATE TABLE sales (id INT); INSERT INTO sales VALUES (1)",
        "ALTER TABLE sales ADD currency TEXT NOT NULL DEFAULT 'USD'",
        "CREATE TABLE copies (LIKE sales INCLUDING ALL)", "INSERT INTO copies SELECT * FROM sales",
        "CREATE INDEX by_currency ON copies (currency)", "ALTER TABLE copies ALTER currency DROP DEFAULT"])
    assert 'NOT NULL of column "currency" of table "copies" does not hold' in node.read_log()
    assert node.query("SELECT id FROM copies INDEXED BY by_currency WHERE currency = 'USD'") == []
    assert node.query("DELETE FROM copies RETURNING id") == [(1,)]


@needs_earlier_server
def test_table_with_too_many_rows_for_the_check_is_named(deploy):
    node = upgrade_node(deploy(), [
        "CREATE TABLE large (id INT CHECK (id > 0)); CREATE TABLE small AS SELECT 1 AS id",
        *[f"INSERT INTO large {make_series(250_001)}"] * 4])
    assert 'too many rows to be checked during the upgrade: "large". ' in node.read_log()
