"""Definitions of earlier releases whose stored form has lost what PostgreSQL's answer needs."""

import os
from pathlib import Path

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
