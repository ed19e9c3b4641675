"""Triggers follow the keys that their translations rely on, and dumps keep what definitions have bound."""

import subprocess

import pytest

from support.postgres import PROGRAM_DIRECTORY
from support.sql import expect_sqlstate

HOLDS = """
    CREATE TABLE tenants (id INT PRIMARY KEY, name TEXT);
    INSERT INTO tenants VALUES (1, 'first'), (2, 'second');
    CREATE TABLE holds (id INT PRIMARY KEY, tenant_id INT NOT NULL, amount INT);
    CREATE TABLE payments (tenant_name TEXT, hold_id INT)"""
WIDER_KEY = ["ALTER TABLE holds DROP CONSTRAINT holds_pkey, ADD PRIMARY KEY (tenant_id, id)"]
WIDER_KEY_IN_TWO_STATEMENTS = ["ALTER TABLE holds DROP CONSTRAINT holds_pkey",
                               "ALTER TABLE holds ADD PRIMARY KEY (tenant_id, id)"]


@pytest.fixture
def node(start_cluster):
    return start_cluster("--layout", "1").nodes[0]


def copy_database(node, start_cluster):
    target = start_cluster("--layout", "1").nodes[0]
    dump = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", node.connection_string])
    subprocess.run(["psql", "--quiet", "--set=ON_ERROR_STOP=1", target.connection_string],
                   input=dump, check=True)
    return target


@pytest.mark.parametrize("changes", [WIDER_KEY, WIDER_KEY_IN_TWO_STATEMENTS])
@pytest.mark.parametrize("body, expected_rows", [
    ("DELETE FROM holds USING tenants WHERE tenants.id = tenant_id AND name = new.tenant_name "
     "AND holds.id = new.hold_id", [(7, 2, 0)]),
    ("INSERT INTO holds VALUES (new.hold_id, 1, 5) ON CONFLICT ON CONSTRAINT holds_pkey "
     "DO UPDATE SET amount = 5", [(7, 1, 5), (7, 2, 0)])])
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
    target = copy_database(node, start_cluster)
    for statement in ["INSERT INTO receipts DEFAULT VALUES RETURNING *", "TABLE first_day",
                      "INSERT INTO starts SELECT paid_at FROM receipts ON CONFLICT DO NOTHING RETURNING *"]:
        assert target.query(statement) == node.query(statement) != []


def test_dump_keeps_bound_bodies_and_sqlite_collations(node, start_cluster):
    node.query("""
        CREATE TABLE rates (percent INT); INSERT INTO rates VALUES (20);
        CREATE SCHEMA tenant; CREATE TABLE tenant.rates AS SELECT 0 AS percent;
        CREATE FUNCTION get_rate() RETURNS INT LANGUAGE sql RETURN (SELECT percent FROM rates);
        CREATE FUNCTION double_rate() RETURNS INT LANGUAGE sql BEGIN ATOMIC SELECT 2 * get_rate(); END;
        CREATE FUNCTION list_rates() RETURNS SETOF INT LANGUAGE sql AS 'SELECT percent FROM public.rates';
        CREATE VIEW all_rates AS SELECT * FROM public.list_rates() list_rates(percent);
        CREATE TABLE accounts (email TEXT COLLATE NOCASE UNIQUE);
        INSERT INTO accounts VALUES ('a@example.com')""")
    target = copy_database(node, start_cluster)
    assert target.query("TABLE all_rates") == [(20,)]
    with target.connect() as connection:
        connection.execute("SET search_path = tenant, public")
        connection.execute("CREATE TABLE copied (LIKE accounts INCLUDING ALL)")
        assert connection.execute("SELECT get_rate(), double_rate()").fetchall() == [(20, 40)]
        for table in ("accounts", "copied"):
            with expect_sqlstate("23505"):
                connection.execute(f"INSERT INTO {table} VALUES ('b@example.com'), ('B@EXAMPLE.COM')")


def test_trigger_without_a_source_keeps_its_function_and_its_domain(node):
    node.query(f"""{HOLDS};
        CREATE DOMAIN positive AS INT;
        CREATE FUNCTION get_fee() RETURNS INT LANGUAGE sql RETURN 1;
        CREATE TRIGGER settle AFTER INSERT ON payments BEGIN
            UPDATE holds SET amount = get_fee()::positive FROM tenants WHERE name = '' AND amount > 0;
        END;
        ALTER TABLE holds RENAME amount TO total""")
    for change in ["CREATE OR REPLACE FUNCTION get_fee() RETURNS INT LANGUAGE sql RETURN 2",
                   "DROP FUNCTION get_fee", "ALTER DOMAIN positive ADD CHECK (VALUE > 0)"]:
        with expect_sqlstate("2BP01"):
            node.query(change)
