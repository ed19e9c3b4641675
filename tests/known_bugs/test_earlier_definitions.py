"""Definitions of earlier releases whose stored form lacks what the expected answer needs."""

import os
from pathlib import Path

import pytest

from support.outcomes import get_outcome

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


@pytest.mark.parametrize("query", [
    pytest.param("SELECT count(*) FROM (SELECT 1.0 AS n UNION SELECT 1.00) numbers",
                 marks=pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)),
    "SELECT count(*) FROM events WHERE occurred_at > '2026-01-01 00:00+00'"], ids=["numeric", "timestamptz"])
def test_dumped_view_keeps_the_types_of_its_constants(deploy, query):
    node = upgrade_scripts(deploy, {PREVIOUS: f"""
        CREATE TABLE events (occurred_at TIMESTAMPTZ); INSERT INTO events VALUES ('2026-01-01 02:00+00');
        CREATE VIEW counts AS {query}"""})
    [(definition,)] = node.query("SELECT pg_get_viewdef('counts')")
    with node.connect(options="-c timezone=America/New_York") as connection:
        assert connection.execute(definition).fetchall() == [(1,)]


EVENTS = "CREATE TABLE events (n INTEGER); CREATE TABLE totals (id INTEGER PRIMARY KEY, n INTEGER)"
# Each has a script for 0.2.0, a script for this release, and the latter's rows.
DEFINITIONS = {
    "upsert_into_a_renamed_table": (
        f"""{EVENTS}; INSERT INTO totals VALUES (1, 0); CREATE TRIGGER save AFTER INSERT ON events BEGIN
              INSERT INTO totals VALUES (1, new.n) ON CONFLICT (id) DO UPDATE SET n = excluded.n; END;
            ALTER TABLE totals RENAME TO sums""",
        "INSERT INTO events VALUES (5); SELECT n FROM sums", [(5,)]),
    "name_of_a_recreated_table": (
        f"""{EVENTS}; INSERT INTO totals VALUES (1, 7); CREATE TABLE closed (n INTEGER);
            CREATE TRIGGER purge AFTER INSERT ON events BEGIN
              DELETE FROM totals WHERE n IN (SELECT n FROM closed); END""",
        """DROP TABLE closed; CREATE TABLE closed AS SELECT 1 AS other; INSERT INTO events VALUES (1);
           SELECT n FROM totals""", [(7,)]),
    "lower_under_a_collation": (
        """CREATE TABLE names AS SELECT 'É' AS name;
           CREATE VIEW logins AS SELECT lower(name COLLATE "C") AS login FROM names""",
        "TABLE logins", [("É",)]),
    "copied_default": (
        "CREATE TABLE leases (id INTEGER, duration_ms BIGINT DEFAULT 86400 * 365 * 1000)",
        """CREATE TABLE copies (LIKE leases INCLUDING ALL);
           INSERT INTO copies (id) VALUES (1) RETURNING duration_ms""", [(31_536_000_000,)]),
    "conflict_on_an_expression": (
        "CREATE TABLE names (name TEXT); CREATE UNIQUE INDEX by_length ON names ((length(name) + 1))",
        "INSERT INTO names VALUES ('a') ON CONFLICT ((length(name) + 1)) DO NOTHING", []),
    "internal_function_in_a_dump": (
        "CREATE TABLE names (name TEXT); CREATE VIEW labels AS SELECT concat(name, 'a') AS label FROM names",
        "SELECT pg_get_viewdef('labels') LIKE '%quorate%'", [(False,)]),
}


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
@pytest.mark.parametrize("name", DEFINITIONS)
def test_upgraded_definition_acts_like_a_new_one(deploy, name):
    earlier_script, script, expected_rows = DEFINITIONS[name]
    with upgrade_scripts(deploy, {PREVIOUS: earlier_script}).connect() as connection:
        assert get_outcome(connection, script) in (expected_rows, "2BP01")


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_unique_index_covers_the_rows_whose_keys_have_become_equal(deploy):
    node = upgrade_scripts(deploy, {EARLIER: """
        CREATE TABLE people (id INTEGER PRIMARY KEY, name TEXT);
        CREATE UNIQUE INDEX by_name ON people (lower(name));
        INSERT INTO people VALUES (1, 'Éva'), (2, 'éva')"""})
    node.query("DELETE FROM people WHERE id = 1")
    with node.connect() as connection:
        assert get_outcome(connection, "INSERT INTO people VALUES (3, 'éva')") == "23505"
