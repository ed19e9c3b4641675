"""Definitions of earlier releases whose stored form lacks what the expected answer needs."""

import os
from pathlib import Path

import pytest

EARLIER, PREVIOUS = "QUORATE_EARLIER_BINARY", "QUORATE_PREVIOUS_BINARY"
TABLE = "CREATE TABLE prices (amount NUMERIC)"


def upgrade_scripts(deploy, scripts_by_binary_variable):
    deployment = deploy()
    [node] = deployment.nodes
    for variable, script in scripts_by_binary_variable.items():
        deployment.start_nodes(Path(os.environ.get(variable) or pytest.skip(f"needs {variable}")))
        node.query(script)
        deployment.stop_node(node)
    deployment.start_nodes()
    return node


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
@pytest.mark.parametrize("scripts", [
    {EARLIER: TABLE, PREVIOUS: "CREATE VIEW amounts AS SELECT (SELECT amount FROM prices) AS amount"},
    {PREVIOUS: f"""{TABLE}; CREATE VIEW amounts AS
                   SELECT (SELECT price FROM (SELECT 0 amount) "p") AS amount FROM prices p (price)"""},
    {PREVIOUS: f"""{TABLE}; CREATE VIEW amounts AS
                   WITH prices AS (SELECT 0 AS amount) SELECT amount FROM public.prices"""}],
    ids=["trailing_zero", "captured_alias", "captured_name"])
def test_upgraded_definition_has_the_answer_of_a_new_one(deploy, scripts):
    node = upgrade_scripts(deploy, scripts)
    node.query("INSERT INTO prices VALUES (1.50)")
    assert node.query("SELECT amount::text FROM amounts") == [("1.50",)]
