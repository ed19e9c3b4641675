"""A cluster of 279b3df crashes with definitions in its log that now have another translation."""

import os
import subprocess
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest

from support.sql import expect_sqlstate
from support.waiting import wait_until

pytestmark = pytest.mark.skipif("QUORATE_EARLIER_BINARY" not in os.environ,
                                reason="needs QUORATE_EARLIER_BINARY")

EARLIER_BINARY = Path(os.environ.get("QUORATE_EARLIER_BINARY", ""))
CREATE_TABLE = "CREATE TABLE prices (amount NUMERIC(10,2) DEFAULT 1 CHECK (amount>0))"
INSERT = "INSERT INTO prices VALUES (1.5)"
COMPUTING_STATEMENTS = (
    "CREATE VIEW totals AS SELECT sum(amount) AS total FROM amounts",
    "CREATE TRIGGER count_use AFTER INSERT ON prices BEGIN UPDATE notes SET uses = uses + 1; END", INSERT)


@pytest.mark.parametrize("has_checkpoint, has_computed_values", [
    (False, False), (True, False),
    pytest.param(False, True, marks=[pytest.mark.known_bug, pytest.mark.xfail(reason="known issue")])])
def test_definitions_are_replayed(deploy, has_checkpoint, has_computed_values):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes(EARLIER_BINARY)
    first = deployment.nodes[0]
    first.query(CREATE_TABLE)
    if has_checkpoint:
        for node in deployment.nodes:
            deployment.stop_node(node)
        deployment.start_nodes(EARLIER_BINARY)
    for statement in (
            "CREATE TABLE notes (id SERIAL PRIMARY KEY, body TEXT, uses INT, weight FLOAT, tags JSONB)",
            "CREATE UNIQUE INDEX by_body ON notes (lower(body))",
            "INSERT INTO notes (body, uses, weight, tags) VALUES ('A', 0, 2.5, '{}')",
            "CREATE VIEW amounts AS SELECT amount FROM prices",
            *(COMPUTING_STATEMENTS if has_computed_values else ())):
        first.query(statement)
    for node in deployment.nodes:
        deployment.kill_node(node)

    deployment.start_nodes()
    deployment.run_command("verify")
    for statement in () if has_computed_values else COMPUTING_STATEMENTS:
        first.query(statement)
    first.query("INSERT INTO prices DEFAULT VALUES")
    for node in deployment.nodes:
        assert node.query("SELECT id, uses, total FROM notes, totals") == [(1, 2, Decimal("2.50"))]
    assert first.query("INSERT INTO notes (body) VALUES ('b') RETURNING id > 1") == [(True,)]
    with expect_sqlstate("23514"):
        first.query("INSERT INTO prices VALUES (0)")
    with expect_sqlstate("23505"):
        first.query("INSERT INTO notes (body) VALUES ('a')")


def test_definitions_of_an_archive_keep_their_meaning(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(EARLIER_BINARY)
    node.query(CREATE_TABLE)
    subprocess.run([EARLIER_BINARY, "backup", "--config", deployment.config_file,
                    "--output", tmp_path / "backup"], check=True)
    with deployment.run_archiver(tmp_path / "archive", binary=EARLIER_BINARY):
        for statement in (
                """CREATE TABLE IF NOT EXISTS public.bills (
                       id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code CHAR, rate REAL DEFAULT 2,
                       amount NUMERIC DEFAULT 1.50 CHECK (amount >= 0.10), tags JSONB DEFAULT '{}'::jsonb,
                       made_at TIMESTAMP(3) DEFAULT CURRENT_TIMESTAMP, due DATE DEFAULT CURRENT_DATE)""",
                """CREATE INDEX CONCURRENTLY recent ON bills USING btree (code COLLATE "C", amount)
                   WHERE made_at > '2020-01-01'""",
                "CREATE VIEW details AS SELECT substr(code, -1) AS suffix, * FROM bills",
                "INSERT INTO bills (code) VALUES ('5678')",
                "ALTER TABLE bills ADD COLUMN fee NUMERIC(10,2) NOT NULL DEFAULT 0"):
            node.query(statement)
    restored = deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    assert restored.query("SELECT suffix, id, code, rate, amount, tags, fee FROM details") == [
        ("8", 1, "5678", 2, 1.5, {}, 0)]


@pytest.mark.parametrize("statement, has_failed", [
    ("CREATE TRIGGER clear_prices AFTER UPDATE ON prices BEGIN DELETE FROM prices; END;"
     "CREATE INDEX by_digest ON prices (md5(amount::text))", True),
    ("CREATE VIEW suffixes AS SELECT substr('abc', -1) AS suffix, sum(amount) FROM prices", False),
    ("CREATE VIEW labels AS SELECT CAST(1234 AS CHAR) AS label, sum(amount) FROM prices", False),
], ids=["failed", "other_meaning", "char_without_length"])
def test_definition_is_not_replayed_with_another_result(deploy, statement, has_failed):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(EARLIER_BINARY)
    node.query(CREATE_TABLE)
    if has_failed:
        with pytest.raises(psycopg.errors.UndefinedFunction):
            node.query(statement)
    else:
        node.query(statement)
    node.query(INSERT)
    deployment.kill_node(node)
    assert deployment.start_node(node).wait(60) == 1
    assert "start the earlier release on all nodes" in node.read_log()


@pytest.mark.parametrize("expression, expected", [("substr('abc', -1)", "c"), ("CAST(1234 AS CHAR)", "1234")])
def test_replayed_view_does_not_get_another_meaning(deploy, expression, expected):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(EARLIER_BINARY)
    node.query(f"CREATE VIEW labels AS SELECT {expression} AS label")
    assert node.query("SELECT * FROM labels") == [(expected,)]
    deployment.kill_node(node)
    process = deployment.start_node(node)
    wait_until(lambda: process.poll() is not None or node.is_healthy(), "the node exits or serves")
    if process.poll() is None:
        assert node.query("SELECT * FROM labels") == [(expected,)]
    else:
        assert "start the earlier release on all nodes" in node.read_log()
