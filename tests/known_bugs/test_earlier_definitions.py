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


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
@pytest.mark.parametrize("query", [
    "SELECT count(*) FROM (SELECT 1.0 AS n UNION SELECT 1.00) numbers",
    "SELECT count(*) FROM events WHERE occurred_at > '2026-01-01 00:00+00'"], ids=["numeric", "timestamptz"])
def test_dumped_view_keeps_the_types_of_its_constants(deploy, query):
    node = upgrade_scripts(deploy, {PREVIOUS: f"""
        CREATE TABLE events (occurred_at TIMESTAMPTZ); INSERT INTO events VALUES ('2026-01-01 02:00+00');
        CREATE VIEW counts AS {query}"""})
    [(definition,)] = node.query("SELECT pg_get_viewdef('counts')")
    with node.connect(options="-c timezone=America/New_York") as connection:
        assert connection.execute(definition).fetchall() == [(1,)]
