"""Definitions of earlier releases whose stored form has lost what PostgreSQL's answer needs."""

import os
from pathlib import Path

import psycopg
import pytest


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
@pytest.mark.parametrize("binary_variable, definitions", [
    ("QUORATE_EARLIER_BINARY",
     "CREATE TABLE prices (amount NUMERIC); CREATE VIEW amounts AS SELECT amount FROM prices"),
    ("QUORATE_PREVIOUS_BINARY",
     "CREATE TABLE prices (amount NUMERIC); "
     "CREATE VIEW amounts AS WITH prices AS (SELECT 0 AS amount) SELECT amount FROM public.prices")],
    ids=["trailing_zero", "captured_name"])
def test_upgraded_definition_has_the_answer_of_a_new_one(deploy, binary_variable, definitions):
    binary = os.environ.get(binary_variable) or pytest.skip(f"needs {binary_variable}")
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(Path(binary))
    node.query(definitions)
    deployment.stop_node(node)
    deployment.start_nodes()
    node.query("INSERT INTO prices VALUES (1.50)")
    assert node.query("SELECT amount::text FROM amounts") == [("1.50",)]


@pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ, reason="needs QUORATE_PREVIOUS_BINARY")
@pytest.mark.xfail(reason="known issue", strict=True, raises=psycopg.errors.InvalidColumnReference)
def test_upsert_finds_an_index_with_exempt_rows(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
    node.query("""CREATE TABLE visits (time_text TEXT);
                  CREATE UNIQUE INDEX daily_visits ON visits (strftime('%d', time_text));
                  INSERT INTO visits VALUES ('2026-01-02 10:00:00+00'), ('2026-01-02 11:00:00+00')""")
    upsert = """INSERT INTO visits VALUES ('2026-01-03')
                ON CONFLICT (strftime('%d', time_text)) DO NOTHING RETURNING 1"""
    assert node.query(upsert) == [(1,)]
    deployment.stop_node(node)
    deployment.start_nodes()
    assert node.query(upsert) == []
