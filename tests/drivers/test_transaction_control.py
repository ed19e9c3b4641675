"""Sends random transaction control to PostgreSQL and to a cluster, and compares the replies."""

import contextlib
import os
import random

import psycopg
import pytest

from support.protocol import Client, open_session_socket

SEED_COUNT = int(os.environ.get("QUORATE_TEST_SEED_COUNT", 12))
SELECT_ROWS = "SELECT id, amount FROM accounts ORDER BY id"
# With their weights. Each {} becomes a small integer.
STATEMENTS = {
    "BEGIN": 5, "START TRANSACTION": 1, "COMMIT": 6, "END": 1, "ROLLBACK": 4, "ABORT": 1,
    "SAVEPOINT a": 2, "SAVEPOINT b": 1, "ROLLBACK TO a": 2, "RELEASE a": 0.5, "RELEASE b": 0.5,
    "INSERT INTO accounts VALUES ({}, {})": 4,
    "INSERT INTO accounts VALUES ({}, {}) ON CONFLICT DO NOTHING RETURNING amount": 4,
    "UPDATE accounts SET amount = amount + 1 WHERE id > {}": 4,
    "UPDATE accounts SET amount = amount - {} WHERE id = {} RETURNING amount": 2,
    "DELETE FROM accounts WHERE id = {}": 5, SELECT_ROWS: 4,
    "SET application_name = 'name {}'": 2, "SET LOCAL application_name = 'local {}'": 1,
    "SHOW application_name": 2, "SELECT * FROM missing": 0.5,
    "SELEC": 0.3, "SELECT * FROM accounts WHERE": 0.3, "CREATE TABLE other (id INT,)": 0.2,
}


@pytest.fixture
def compare_replies(cluster, postgres_database):
    """A function that runs statements on both servers with a method of Client."""
    history = []
    with contextlib.ExitStack() as stack:
        client, reference = (Client(stack.enter_context(open_session_socket(connection_string)))
                             for connection_string in (cluster.nodes[0].connection_string, postgres_database))

        def compare_statements(method, statements):
            history.append(f"{method.__name__}: {'; '.join(statements)}")
            actual, expected = method(client, statements), method(reference, statements)
            assert actual == expected, "\n".join([*history[-4:], str(actual), str(expected)])

        compare_statements(Client.run_simple_query, [
            "DROP TABLE IF EXISTS accounts",
            "CREATE TABLE accounts (id INT PRIMARY KEY, amount INT CHECK (amount >= 0))",
            "INSERT INTO accounts VALUES (1, 1), (2, 2)"])
        yield compare_statements


@pytest.mark.parametrize("method", [Client.run_simple_query, Client.run_with_sync, Client.run_with_flush])
@pytest.mark.parametrize("text", [
    f"COMMIT; UPDATE accounts SET amount = 5; {SELECT_ROWS}",
    f"BEGIN; COMMIT; {SELECT_ROWS}; DELETE FROM accounts",
    "INSERT INTO accounts VALUES (3, 3); COMMIT; SELEC",
    "INSERT INTO accounts VALUES (3, 3); COMMIT; UPDATE accounts SET amount = WHERE id = 1",
])
def test_commit_between_statements(compare_replies, method, text):
    compare_replies(method, text.split("; "))
    compare_replies(method, [SELECT_ROWS])


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_transaction_control(compare_replies, seed):
    generator = random.Random(seed)
    for _ in range(150):
        templates = generator.choices(list(STATEMENTS), list(STATEMENTS.values()), k=generator.randint(1, 6))
        compare_replies(
            generator.choice([Client.run_simple_query, Client.run_with_sync, Client.run_with_flush]),
            [template.format(generator.randint(1, 6), generator.randint(1, 6)) for template in templates])


@pytest.mark.parametrize("statement", ["SELECT pg_sleep(600)", "INSERT INTO {} SELECT pg_sleep(600)"])
def test_timeout_ends_a_sleep(connection, unique_name, statement):
    connection.execute(f"CREATE TABLE {unique_name} (note TEXT)")
    connection.execute("SET statement_timeout = '100ms'")
    with pytest.raises(psycopg.Error) as failure:
        connection.execute(statement.format(unique_name))
    # The timeout of a write can also pass while its error is in the log.
    assert failure.value.sqlstate in ("57014", "40003")
