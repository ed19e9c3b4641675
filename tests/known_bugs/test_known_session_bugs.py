"""Known issues of sessions and request IDs. Each test states the right behavior, and fails."""

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_retry_is_described_with_the_types_of_a_replaced_column(connection, unique_name):
    request = f"INSERT INTO {unique_name} VALUES (1, $1) WITH (request_id = '{unique_name}')".encode()
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER, is_paid BOOLEAN)")
    connection.pgconn.exec_params(request, [b"true"])
    connection.execute(f"ALTER TABLE {unique_name} DROP is_paid; ALTER TABLE {unique_name} ADD state TEXT")
    connection.pgconn.prepare(b"retry", request)
    assert connection.pgconn.describe_prepared(b"retry").param_type(0) == psycopg.postgres.types["bool"].oid
