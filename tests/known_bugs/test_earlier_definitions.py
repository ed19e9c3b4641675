"""Definitions of earlier releases, and of imports, whose stored form lacks what the expected answer needs."""

import contextlib
import os
import sqlite3
from pathlib import Path

import psycopg
import pytest

from support.deployment import run_quorate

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


@pytest.mark.xfail(reason="known issue", strict=True, raises=psycopg.errors.DatatypeMismatch)
def test_cascade_reaches_an_imported_decimal(deploy, tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "app.sqlite")) as database:
        database.executescript("""
            CREATE TABLE accounts (number BIGINT PRIMARY KEY);
            CREATE TABLE receipts (account DECIMAL(18,2) REFERENCES accounts ON UPDATE CASCADE);
            INSERT INTO accounts VALUES (7); INSERT INTO receipts VALUES (7)""")
    run_quorate("import", "--input", tmp_path / "app.sqlite", "--output", tmp_path / "backup")
    deploy().start_from_backup(tmp_path / "backup").query("UPDATE accounts SET number = 8")
