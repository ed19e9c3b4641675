"""The README's known issues of sessions and request IDs. Each test states the right behavior, and fails."""

import contextlib

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_regrouped_retry_does_not_repeat_a_setval_before_its_request_id(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id SERIAL)")
    statements = [f"SELECT setval('{unique_name}_id_seq', 50)",
                  f"INSERT INTO {unique_name} DEFAULT VALUES WITH (request_id = '{unique_name}')"]
    connection.execute("; ".join(statements))
    with contextlib.suppress(psycopg.errors.InvalidParameterValue), connection.transaction():
        for statement in statements:
            connection.execute(statement)
    assert connection.execute(f"SELECT nextval('{unique_name}_id_seq')").fetchone()[0] > 51
