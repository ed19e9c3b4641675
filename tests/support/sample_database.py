"""A small database with every kind of state, and the check that a node holds all of it."""

import datetime
from decimal import Decimal

from support.cluster import Node
from support.load import wait_for_jobs
from support.sql import expect_sqlstate, make_series

SCHEMA = """
CREATE TABLE accounts (id SERIAL PRIMARY KEY, name VARCHAR(20) NOT NULL UNIQUE, balance NUMERIC(12,2) NOT NULL
  DEFAULT 0 CHECK (balance >= 0), opened_on DATE DEFAULT '2026-04-15', created_at TIMESTAMPTZ DEFAULT now(),
  token UUID DEFAULT gen_random_uuid(), is_open BOOLEAN DEFAULT true, profile JSON, photo BLOB);
CREATE TABLE deposits (account_id INTEGER NOT NULL REFERENCES accounts, amount NUMERIC(12,2) NOT NULL);
CREATE TABLE notices (text TEXT PRIMARY KEY, count INTEGER NOT NULL) WITHOUT ROWID;
CREATE INDEX deposits_by_account ON deposits (account_id);
CREATE VIEW totals AS SELECT account_id, sum(amount) AS total FROM deposits GROUP BY account_id;
CREATE TRIGGER add_to_balance AFTER INSERT ON deposits BEGIN
  UPDATE accounts SET balance = balance + new.amount WHERE id = new.account_id;
END;
CREATE PROCEDURE notify(message TEXT) AS $$
  SELECT fail('undeliverable') WHERE :message = 'undeliverable';
  INSERT INTO notices VALUES (:message, 1) ON CONFLICT (text) DO UPDATE SET count = count + 1;
$$;
CREATE PROCEDURE deposit(owner TEXT, amount NUMERIC(12,2)) AS $$
  INSERT INTO deposits SELECT id, :amount FROM accounts WHERE name = :owner;
  SELECT enqueue('notify', :owner);
  SELECT balance FROM accounts WHERE name = :owner;
$$;
"""
DEPOSIT_COUNT = 20
NAMES = ("first", "second")


def make_deposit(name: str, number: int) -> str:
    return f"CALL deposit('{name}', 0.10) WITH (request_id = '{name}-{number}')"


def write_account(node: Node, name: str) -> None:
    """Uses each form of command. The last leaves a job that stays pending for a second."""
    with node.connect() as connection:
        connection.execute(f"CREATE USER {name}_reader WITH PASSWORD '{name} password' ROLE read_only")
        connection.execute("INSERT INTO accounts (name, profile, photo) VALUES (%s, %s, %b)",
                           (name, '{"vip": true}', bytes(range(256)) * 40))
        for number in range(1, DEPOSIT_COUNT + 1):
            connection.execute(make_deposit(name, number))
        with expect_sqlstate("23514"):
            connection.execute(f"CALL deposit('{name}', -5) WITH (request_id = '{name}-overdraft')")
        connection.execute(f"CREATE TABLE {name}_rows (id SERIAL PRIMARY KEY, value INTEGER, noise BLOB)")
        connection.execute(f"INSERT INTO {name}_rows (value, noise) SELECT i, randomblob(4) FROM "
                           f"({make_series(500)}); DELETE FROM {name}_rows WHERE value > 100")
        with connection.cursor().copy(f"COPY {name}_rows (value) FROM STDIN") as copy:
            copy.write_row((101,))
        with connection.transaction():
            connection.execute(f"SET LOCAL quorate.request_id = '{name}-block'")
            connection.execute(f"INSERT INTO {name}_rows (value) VALUES (102) RETURNING id, now(), random()")
        connection.execute("SELECT enqueue('notify', 'undeliverable')")
        wait_for_jobs(node)
        connection.execute(f"SELECT enqueue_unique('notify', '{name} delayed')")


def write_sample_database(node: Node) -> None:
    node.query(SCHEMA)
    for name in NAMES:
        write_account(node, name)


def check_account(node: Node, name: str) -> None:
    for number in range(1, DEPOSIT_COUNT + 1):
        assert node.query(make_deposit(name, number)) == [(Decimal("0.10") * number,)]
    with expect_sqlstate("22023"):
        node.query(f"CALL deposit('{name}', 9) WITH (request_id = '{name}-1')")
    with expect_sqlstate("23514"):
        node.query(f"CALL deposit('{name}', -5) WITH (request_id = '{name}-overdraft')")
    with expect_sqlstate("22023"):
        node.query(f"BEGIN; SET LOCAL quorate.request_id = '{name}-block'; DELETE FROM deposits; COMMIT")
    assert node.query("SELECT balance, total, opened_on, is_open, profile, photo FROM accounts "
                      "JOIN totals ON account_id = id WHERE name = %s", name) == [
        (Decimal(2), Decimal(2), datetime.date(2026, 4, 15), True, {"vip": True}, bytes(range(256)) * 40)]
    assert node.query("SELECT count FROM notices WHERE text IN (%s, %s) ORDER BY text",
                      name, f"{name} delayed") == [(DEPOSIT_COUNT,), (1,)]
    assert node.query(f"SELECT value FROM {name}_rows ORDER BY value") == [(i,) for i in range(1, 103)]
    [(new_id,)] = node.query(f"INSERT INTO {name}_rows (value) VALUES (0) RETURNING id")
    assert new_id > 502
    with node.connect(user=f"{name}_reader", password=f"{name} password") as connection:
        with expect_sqlstate("42501", "25006"):
            connection.execute("DELETE FROM deposits")


def check_sample_database(node: Node) -> None:
    """Also adds a row to each table with a sequence."""
    wait_for_jobs(node)
    assert node.query("SELECT state, procedure FROM quorate_jobs") == [("failed", "notify")] * len(NAMES)
    for name in NAMES:
        check_account(node, name)
    assert node.query("CALL deposit('first', 1) WITH (request_id = 'new')") == [(Decimal(3),)]
