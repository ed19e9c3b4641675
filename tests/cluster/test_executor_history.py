"""A command's result must not depend on what its executor has run before."""

import contextlib
import os
from pathlib import Path

import psycopg
import pytest

from support.sql import expect_sqlstate, make_series

CORPUS_DIRECTORY = Path(__file__).parents[1] / "drivers" / "agreement"
# A space separates the names of other files of the corpus, for a longer run.
SUBJECTS = os.environ.get("HISTORY_SUBJECTS", "named_objects").split()
ENUM_SCHEMA = """
CREATE TYPE state AS ENUM ('draft', 'sent', 'paid');
CREATE TABLE invoices (id SERIAL PRIMARY KEY, code INT, state state, states state[] DEFAULT '{draft}',
                       CHECK (state <= 'paid'));
CREATE INDEX unpaid ON invoices (id) WHERE state < 'paid';
CREATE INDEX early ON invoices (id) WHERE states < '{paid}';
CREATE TABLE lines (invoice_id INT REFERENCES invoices ON DELETE CASCADE, state state);
CREATE INDEX unpaid_lines ON lines (invoice_id) WHERE state < 'paid';
CREATE MATERIALIZED VIEW states AS SELECT state FROM invoices;
CREATE INDEX unpaid_states ON states (state) WHERE state < 'paid';
"""
FILL = """INSERT INTO invoices (state) VALUES ('draft'), ('paid');
          INSERT INTO lines SELECT id, state FROM invoices"""
IN_STEPS = "SET quorate.stepped_change_threshold = 0; "


@pytest.fixture
def deployment(deploy, monkeypatch):
    """Its followers replay each entry on a new executor, while the master keeps its own."""
    monkeypatch.setenv("QUORATE_FRESH_EXECUTORS", "1")
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    yield deployment
    assert "were not checked" not in deployment.run_command("verify")
    assert not any("has other effects" in node.read_log() for node in deployment.nodes)


def test_generated_statements_have_the_order_of_an_enum(deployment):
    node = deployment.nodes[0]
    node.query(ENUM_SCHEMA)
    for statement in ["TRUNCATE invoices, lines RESTART IDENTITY", "TRUNCATE invoices CASCADE",
                      "REINDEX TABLE invoices", "ANALYZE", "REFRESH MATERIALIZED VIEW states",
                      IN_STEPS + "REINDEX INDEX unpaid",
                      IN_STEPS + "CREATE INDEX sent ON invoices (code) WHERE state >= 'sent'",
                      "ALTER TYPE state ADD VALUE 'late' BEFORE 'paid'; TRUNCATE invoices, lines"]:
        node.query(FILL)
        node.query(statement)


def test_renamed_label_keeps_its_position_in_indexes(deployment):
    node = deployment.nodes[0]
    node.query(ENUM_SCHEMA + "ALTER TABLE invoices ALTER states DROP DEFAULT")
    node.query("""CREATE UNIQUE INDEX unpaid_codes ON invoices (code, state) WHERE state < 'paid';
                  CREATE INDEX paid ON invoices (code) WHERE state > 'sent';
                  INSERT INTO invoices (code, state, states)
                    VALUES (7, 'draft', '{draft}'), (8, 'paid', '{paid}')""")
    node.query("ALTER TYPE state RENAME VALUE 'draft' TO 'new'")
    labels = node.query("SELECT enumlabel FROM pg_enum ORDER BY enumsortorder")
    assert labels == [("new",), ("sent",), ("paid",)]
    node.query("ALTER TYPE state ADD VALUE 'draft' BEFORE 'new'")
    node.query("INSERT INTO invoices (code, state) VALUES (7, 'draft')")
    with expect_sqlstate("23505"):
        node.query("INSERT INTO invoices (code, state) VALUES (7, 'new')")


def test_truncate_after_a_checkpoint_is_replayed(deploy):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query(ENUM_SCHEMA)
    node.query(f"INSERT INTO invoices (code) {make_series(10)}")
    deployment.run_command("verify")  # It checkpoints.
    node.query("TRUNCATE invoices, lines RESTART IDENTITY")
    node.query("INSERT INTO invoices (state) VALUES ('paid')")
    deployment.kill_node(node)
    deployment.start_nodes()
    assert node.query("SELECT id, state FROM invoices") == [(1, "paid")]


@pytest.mark.parametrize("subject", SUBJECTS)
def test_corpus_is_replayed_on_new_executors(deployment, subject):
    """Each statement commits. Its second run leaves a cached plan, which the third uses in another zone."""
    with deployment.nodes[0].connect() as connection:
        connection.execute((CORPUS_DIRECTORY / "schema.sql").read_text())
        connection.execute("CREATE TABLE empty_table (id INT)")
        success_count = 0
        for line in (CORPUS_DIRECTORY / f"{subject}.sql").read_text().splitlines():
            for statement in [] if line.startswith(("--", "SET")) else filter(None, line.split("; ")):
                # The write makes a query part of a logged command.
                prefix = "DELETE FROM empty_table; " if statement.startswith("SELECT") else ""
                for zone in ("Asia/Tokyo", "Asia/Tokyo", "UTC"):
                    with contextlib.suppress(psycopg.DatabaseError):
                        connection.execute(f"SET TIME ZONE '{zone}'")
                        connection.execute(prefix + statement)
                        success_count += 1
            connection.rollback()
        assert success_count > 0 and not connection.broken
