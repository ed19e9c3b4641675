"""Triggers follow the keys that their translations rely on, and dumps keep the values of constants."""

import subprocess

import pytest

from support.postgres import PROGRAM_DIRECTORY
from support.sql import expect_sqlstate

HOLDS = """
    CREATE TABLE tenants (id INT PRIMARY KEY, name TEXT); INSERT INTO tenants VALUES (1, 'first'), (2, 'second');
    CREATE TABLE holds (id INT PRIMARY KEY, tenant_id INT NOT NULL, amount INT);
    CREATE TABLE payments (tenant_name TEXT, hold_id INT)"""
WIDER_KEY = ["ALTER TABLE holds DROP CONSTRAINT holds_pkey, ADD PRIMARY KEY (tenant_id, id)"]
WIDER_KEY_IN_TWO_STATEMENTS = ["ALTER TABLE holds DROP CONSTRAINT holds_pkey",
                               "ALTER TABLE holds ADD PRIMARY KEY (tenant_id, id)"]


@pytest.fixture
def node(start_cluster):
    return start_cluster("--layout", "1").nodes[0]


@pytest.mark.parametrize("changes", [WIDER_KEY, WIDER_KEY_IN_TWO_STATEMENTS])
@pytest.mark.parametrize("body, expected_rows", [
    ("DELETE FROM holds USING tenants WHERE tenants.id = tenant_id AND name = new.tenant_name "
     "AND holds.id = new.hold_id", [(7, 2, 0)]),
    ("INSERT INTO holds VALUES (new.hold_id, 1, 5) ON CONFLICT ON CONSTRAINT holds_pkey DO UPDATE SET amount = 5",
     [(7, 1, 5), (7, 2, 0)])])
def test_trigger_follows_a_new_primary_key(node, changes, body, expected_rows):
    node.query(f"{HOLDS}; CREATE TRIGGER settle AFTER INSERT ON payments BEGIN {body}; END")
    for change in changes:
        node.query(change)
    node.query("INSERT INTO holds VALUES (7, 1, 0), (7, 2, 0); INSERT INTO payments VALUES ('first', 7)")
    assert node.query("SELECT * FROM holds ORDER BY tenant_id") == expected_rows


def test_trigger_that_groups_by_a_primary_key_keeps_it(node):
    node.query(f"{HOLDS}; CREATE TRIGGER settle AFTER DELETE ON tenants BEGIN "
               "INSERT INTO payments SELECT 'all', amount FROM holds GROUP BY id; END")
    with expect_sqlstate("2BP01"):
        node.query(WIDER_KEY[0])


@pytest.mark.parametrize("zone", ["Asia/Tokyo", "America/New_York"])
def test_dump_keeps_the_instants_of_constants(node, start_cluster, zone):
    node.query(f"""
        SET TIME ZONE '{zone}';
        CREATE DOMAIN deadline AS TIMESTAMPTZ DEFAULT '2026-02-01' CHECK (VALUE = '2026-02-01');
        CREATE FUNCTION is_start(z TIMESTAMPTZ) RETURNS BOOLEAN LANGUAGE sql RETURN z = '2026-02-01';
        CREATE TABLE receipts (paid_at TIMESTAMPTZ DEFAULT '2026-02-01' CHECK (paid_at = $$2026-02-01$$),
            due_at deadline, label TEXT DEFAULT '2026-02-01',
            is_first BOOLEAN GENERATED ALWAYS AS (paid_at = '2026-02-01') STORED);
        CREATE TABLE starts (z TIMESTAMPTZ); CREATE UNIQUE INDEX ON starts (z) WHERE z = '2026-02-01';
        CREATE VIEW first_day AS SELECT *, is_start(paid_at) FROM receipts WHERE paid_at IN ('2026-02-01');
        INSERT INTO receipts DEFAULT VALUES""")
    target = start_cluster("--layout", "1").nodes[0]
    dump = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", node.connection_string])
    subprocess.run(["psql", "--quiet", "--set=ON_ERROR_STOP=1", target.connection_string], input=dump, check=True)
    for statement in ["INSERT INTO receipts DEFAULT VALUES RETURNING *", "TABLE first_day",
                      "INSERT INTO starts SELECT paid_at FROM receipts ON CONFLICT DO NOTHING RETURNING *"]:
        assert target.query(statement) == node.query(statement) != []
