"""The definitions of release 0.4.0 keep their meaning, also where it has damaged their sources."""

import pytest

from support.sql import expect_sqlstate
from support.upgrade_database import LAST_UPGRADE_PROGRAM

pytestmark = pytest.mark.skipif(not LAST_UPGRADE_PROGRAM.exists(), reason="needs the upgrade program")

DEFINITIONS = """
    SET TIME ZONE 'Asia/Tokyo';
    CREATE FUNCTION get_tax(net INT) RETURNS INT LANGUAGE sql RETURN net * 19;
    CREATE TABLE periods (starts_at TIMESTAMPTZ DEFAULT '2026-04-01');

    CREATE TABLE sales (net INT); CREATE TABLE taxes (amount INT);
    CREATE TRIGGER book AFTER INSERT ON sales BEGIN INSERT INTO taxes VALUES (get_tax(new.net)); END;
    ALTER TABLE sales RENAME net TO net_amount;

    CREATE TABLE invoices (total INT NOT NULL); INSERT INTO invoices VALUES (10);
    CREATE VIEW totals AS SELECT total FROM ONLY invoices;
    ALTER TABLE invoices RENAME TO old_invoices; CREATE TABLE invoices (total INT);

    CREATE TABLE claims (time TIME, claimed_at TIMESTAMPTZ);
    CREATE UNIQUE INDEX ON claims (((claimed_at AT TIME ZONE 'UTC')::date));
    ALTER TABLE claims RENAME time TO clock"""


def test_stored_definitions_keep_their_meaning(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(LAST_UPGRADE_PROGRAM)
    node.query(DEFINITIONS)
    deployment.stop_node(node)
    deployment.start_nodes()

    node.query("CREATE TABLE copied (LIKE periods INCLUDING ALL)")
    assert node.query("INSERT INTO copied DEFAULT VALUES RETURNING starts_at::text") == [
        ("2026-03-31 15:00:00+00",)]

    replacement = "CREATE OR REPLACE FUNCTION get_tax(net INT) RETURNS INT LANGUAGE sql RETURN net * 16"
    with expect_sqlstate("2BP01"):
        node.query(replacement)
    node.query(f"DROP TRIGGER book; {replacement}")

    with expect_sqlstate("2BP01"):
        node.query("ALTER TABLE old_invoices ALTER total DROP NOT NULL")
    assert node.query("TABLE totals") == [(10,)]

    node.query("ALTER TABLE claims DROP clock")
    with expect_sqlstate("23505"):
        node.query("INSERT INTO claims VALUES ('2026-04-01 09:00Z'), ('2026-04-01 17:00Z')")
