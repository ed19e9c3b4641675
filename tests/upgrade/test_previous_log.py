"""The log of a crashed node of 2843095 is replayed with the rows that it acknowledged, or is refused."""

import os
from pathlib import Path

import psycopg
import pytest

from support.waiting import wait_until

pytestmark = pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ,
                                reason="needs QUORATE_PREVIOUS_BINARY")

QUERY = "SELECT * FROM accounts ORDER BY name"
OLD_ACCOUNTS = "CREATE TABLE old_accounts (name TEXT); INSERT INTO old_accounts VALUES ('c'), ('a'), ('b')"
DEFINITIONS = """CREATE TABLE accounts (id SERIAL PRIMARY KEY, name TEXT, code TEXT);
    CREATE TABLE audit (id SERIAL PRIMARY KEY, name TEXT);
    CREATE VIEW names AS SELECT upper(name) AS name FROM accounts;
    CREATE VIEW newest AS WITH codes AS (SELECT * FROM public.accounts) SELECT name, random() FROM
        (SELECT name FROM codes WHERE id = (SELECT max(id) FROM codes));
    CREATE TABLE totals (account_count BIGINT, amount NUMERIC(12,2));
    CREATE PROCEDURE pay(amount NUMERIC(12,2)) AS $$ SELECT :amount; $$;
    CREATE TRIGGER count_account AFTER INSERT ON accounts BEGIN
        INSERT INTO totals VALUES (0, 1.50); UPDATE totals SET account_count = account_count + 1;
        SELECT enqueue('pay', amount) FROM totals; END;
    CREATE TRIGGER log_account AFTER INSERT ON accounts BEGIN
        INSERT INTO audit (name) VALUES (NEW.name); END"""
REFUSED_STATEMENTS = [
    "INSERT INTO accounts VALUES ('b') WITH (request_id = 'b') RETURNING name",
    "INSERT INTO accounts VALUES ('c') ON CONFLICT ON CONSTRAINT accounts_pkey DO NOTHING",
    "INSERT INTO accounts VALUES ('d') ON CONFLICT (lower(name)) WHERE name > '' DO NOTHING",
    "TRUNCATE accounts CASCADE", "TRUNCATE ONLY accounts", "TRUNCATE accounts RESTART IDENTITY",
    "TRUNCATE accounts, accounts", "DELETE FROM ONLY accounts",
]


def crash_previous_release(deploy, scripts, failing_scripts=()):
    """Returns the deployment, and the rows of QUERY before the crash."""
    deployment = deploy()
    deployment.start_nodes(Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
    [node] = deployment.nodes
    for script in scripts:
        node.query(script)
    for script in failing_scripts:
        with pytest.raises(psycopg.ProgrammingError):
            node.query(script)
    rows = wait_until(lambda: node.query(QUERY), "accounts has rows")
    deployment.kill_node(node)
    return deployment, rows


@pytest.mark.parametrize("insertion", ["VALUES ('c'), ('a')", "SELECT name FROM old_accounts ORDER BY name"])
def test_migration_with_serial_keys_is_replayed(deploy, insertion):
    deployment, expected_rows = crash_previous_release(
        deploy, [OLD_ACCOUNTS, f"BEGIN; {DEFINITIONS}; INSERT INTO accounts (name) {insertion}; COMMIT"])
    deployment.start_nodes()
    assert deployment.nodes[0].query(QUERY) == expected_rows


@pytest.mark.parametrize("call", ["gen_random_uuid()", "nextval('accounts_id_seq')",
                                  "'a'::char(3)::bytea"])
def test_migration_whose_rows_would_differ_is_refused(deploy, call):
    insertion = f"INSERT INTO accounts (name, code) SELECT name, {call}::text FROM old_accounts ORDER BY name"
    deployment, _ = crash_previous_release(
        deploy, [OLD_ACCOUNTS, f"BEGIN; {DEFINITIONS}; {insertion}; COMMIT"])
    [node] = deployment.nodes
    assert deployment.start_node(node).wait(30) != 0
    assert "cannot reproduce" in node.read_log()


def test_forms_that_were_refused_are_replayed_as_errors(deploy):
    deployment = deploy()
    deployment.start_nodes(Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
    [node] = deployment.nodes
    node.query("CREATE TABLE accounts (name TEXT PRIMARY KEY); INSERT INTO accounts VALUES ('a')")
    for statement in REFUSED_STATEMENTS:
        with pytest.raises(psycopg.DatabaseError):
            node.query(statement)
    node.query("INSERT INTO accounts VALUES ('z')")
    deployment.kill_node(node)
    deployment.start_nodes()
    assert node.query(QUERY) == [("a",), ("z",)]


def test_request_with_an_md5_hash_can_be_retried(deploy):
    password_clause = f"PASSWORD 'md5{'0' * 32}'"
    request = f"CREATE USER reports {password_clause} WITH (request_id = 'a')"
    deployment, _ = crash_previous_release(deploy, [request, "CREATE TABLE accounts (name TEXT)",
                                                    "INSERT INTO accounts VALUES ('a')"])
    deployment.start_nodes()
    deployment.nodes[0].query(request)
    with pytest.raises(psycopg.NotSupportedError):
        deployment.nodes[0].query(f"ALTER USER reports {password_clause}")


def test_actions_are_replayed_as_they_ran(deploy):
    deployment, expected_rows = crash_previous_release(deploy, [
        "CREATE TABLE rates (rate NUMERIC PRIMARY KEY); INSERT INTO rates VALUES (1.0)",
        "CREATE TABLE accounts (name TEXT, rate NUMERIC REFERENCES rates ON UPDATE SET NULL)",
        "INSERT INTO accounts VALUES ('a', 1.0)", "UPDATE rates SET rate = 1.00"])
    deployment.start_nodes()
    assert deployment.nodes[0].query(QUERY) == expected_rows == [("a", 1)]
    deployment.nodes[0].query("UPDATE rates SET rate = 1.000")
    assert deployment.nodes[0].query(QUERY) == [("a", None)]


def test_cascade_past_an_older_key_is_replayed(deploy):
    deployment, expected_rows = crash_previous_release(deploy, [
        "CREATE TABLE owners (id INT PRIMARY KEY); INSERT INTO owners VALUES (1), (2)",
        "CREATE TABLE accounts (name TEXT, author INT REFERENCES owners)",
        "ALTER TABLE accounts ADD owner INT REFERENCES owners ON DELETE CASCADE",
        "INSERT INTO accounts VALUES ('a', 1, 1), ('b', 2, 2)", "DELETE FROM owners WHERE id = 1"])
    deployment.start_nodes()
    assert deployment.nodes[0].query(QUERY) == expected_rows
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        deployment.nodes[0].query("DELETE FROM owners WHERE id = 2")


def test_write_of_the_rowid_is_replayed(deploy):
    deployment, expected_rows = crash_previous_release(deploy, [
        "CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT)",
        "INSERT INTO accounts (rowid, name) VALUES (5, 'a')"])
    deployment.start_nodes()
    assert deployment.nodes[0].query(QUERY) == expected_rows


def test_job_that_enqueues_a_numeric_argument_is_replayed(deploy):
    deployment, expected_rows = crash_previous_release(deploy, [
        "CREATE TABLE accounts (name TEXT, amount NUMERIC(12,2))",
        "CREATE PROCEDURE pay(amount NUMERIC(12,2)) AS $$ INSERT INTO accounts VALUES ('a', :amount); $$",
        "CREATE PROCEDURE approve(amount NUMERIC(12,2)) AS $$ SELECT enqueue('pay', :amount); $$",
        "SELECT enqueue('approve', 19.90)"])
    deployment.start_nodes()
    assert deployment.nodes[0].query(QUERY) == expected_rows


def test_block_that_read_names_from_the_catalog_replays(deploy):
    deployment = deploy()
    deployment.start_nodes(Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
    [node] = deployment.nodes
    query = "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public'"
    node.query("CREATE TABLE Accounts (Name TEXT)")
    with node.connect() as connection, connection.transaction():
        connection.execute(query)
        connection.execute("INSERT INTO accounts VALUES ('a')")
    deployment.kill_node(node)
    deployment.start_nodes()
    assert node.query(QUERY) == [("a",)]
    assert node.query(query) == [("accounts", "name")]


def test_batch_with_a_request_id_after_setval_is_replayed(deploy):
    deployment, expected_rows = crash_previous_release(deploy, [
        "CREATE TABLE accounts (id SERIAL, name TEXT)",
        "SELECT setval('accounts_id_seq', 50); INSERT INTO accounts DEFAULT VALUES WITH (request_id = 'a')",
        "BEGIN; UPDATE accounts SET name = 'b' WITH (request_id = 'b'); "
        "SAVEPOINT s; DELETE FROM accounts; ROLLBACK TO s; COMMIT"])
    deployment.start_nodes()
    assert deployment.nodes[0].query(QUERY) == expected_rows


def test_batch_that_failed_at_a_session_function_is_replayed(deploy):
    deployment, expected_rows = crash_previous_release(
        deploy, ["CREATE TABLE accounts (id SERIAL, name TEXT); INSERT INTO accounts DEFAULT VALUES"],
        [f"SELECT {call}; DELETE FROM accounts"
         for call in ("set_config('quorate.request_id', ('a'), true)", "current_setting(('TimeZone'))")])
    deployment.start_nodes()
    assert deployment.nodes[0].query(QUERY) == expected_rows
