"""Known issues of drivers that describe a retry first. Each test states the right behavior, and fails."""

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_retry_is_described_with_a_dropped_function(connection, table):
    connection.execute(f"CREATE FUNCTION {table}_get_one() RETURNS INT LANGUAGE sql RETURN 1")
    request = f"INSERT INTO {table} VALUES ({table}_get_one()) WITH (request_id = '{table}')"
    connection.execute(request)
    connection.execute(f"DROP FUNCTION {table}_get_one")
    connection.pgconn.prepare(b"retry", request.encode())
    assert connection.pgconn.describe_prepared(b"retry").status == psycopg.pq.ExecStatus.COMMAND_OK


def test_retry_is_described_with_a_renamed_label(connection, unique_name):
    connection.execute(f"""CREATE TYPE {unique_name}_state AS ENUM ('draft');
                           CREATE TABLE {unique_name} (id INTEGER, state {unique_name}_state)""")
    request = f"INSERT INTO {unique_name} VALUES ($1, 'draft') WITH (request_id = '{unique_name}')".encode()
    connection.pgconn.exec_params(request, [b"7"])
    connection.execute(f"ALTER TYPE {unique_name}_state RENAME VALUE 'draft' TO 'open'")
    connection.pgconn.prepare(b"retry", request)
    assert connection.pgconn.describe_prepared(b"retry").status == psycopg.pq.ExecStatus.COMMAND_OK
