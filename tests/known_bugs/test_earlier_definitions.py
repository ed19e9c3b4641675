"""Definitions of earlier releases, and of imports, whose stored form lacks what the expected answer needs."""

import contextlib
import os
import sqlite3
import subprocess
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
    {EARLIER: TABLE, PREVIOUS: "CREATE VIEW amounts AS SELECT amount FROM prices"},
    {PREVIOUS: f"""{TABLE}; CREATE VIEW amounts AS
                   SELECT (SELECT price FROM (SELECT 0 AS amount) p) AS amount FROM prices p (price)"""}],
    ids=["trailing_zero", "captured_alias"])
def test_upgraded_definition_has_the_answer_of_a_new_one(deploy, scripts):
    node = upgrade_scripts(deploy, scripts)
    node.query("INSERT INTO prices VALUES (1.50)")
    assert node.query("SELECT amount::text FROM amounts") == [("1.50",)]


@pytest.mark.xfail(reason="known issue", strict=True, raises=psycopg.errors.InvalidColumnReference)
def test_upsert_finds_an_index_on_round(deploy):
    node = upgrade_scripts(deploy, {EARLIER: f"{TABLE}; CREATE UNIQUE INDEX whole ON prices (round(amount))"})
    node.query("INSERT INTO prices VALUES (1) ON CONFLICT (round(amount)) DO NOTHING")


@pytest.mark.xfail(reason="known issue", strict=True, raises=psycopg.errors.DatatypeMismatch)
def test_cascade_reaches_an_imported_decimal(deploy, tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "app.sqlite")) as database:
        database.executescript("""
            CREATE TABLE accounts (number BIGINT PRIMARY KEY);
            CREATE TABLE receipts (account DECIMAL(18,2) REFERENCES accounts ON UPDATE CASCADE);
            INSERT INTO accounts VALUES (7); INSERT INTO receipts VALUES (7)""")
    run_quorate("import", "--input", tmp_path / "app.sqlite", "--output", tmp_path / "backup")
    deploy().start_from_backup(tmp_path / "backup").query("UPDATE accounts SET number = 8")


@pytest.mark.skipif(not {EARLIER, PREVIOUS} <= set(os.environ), reason="needs both releases")
@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_archive_follows_a_backup_across_an_idle_release(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(Path(os.environ[EARLIER]))
    node.query("CREATE TABLE prices (amount NUMERIC CHECK (amount > 0))")
    subprocess.run([os.environ[EARLIER], "backup", "--config", deployment.config_file,
                    "--output", tmp_path / "backup"], check=True)
    for options in ({"binary": Path(os.environ[PREVIOUS])}, {}):
        deployment.stop_node(node)
        deployment.start_nodes(**options)
    with deployment.run_archiver(tmp_path / "archive"):
        node.query("INSERT INTO prices VALUES (1.50)")
    deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
