"""The README's known issues of sessions and request IDs. Each test states the right behavior, and fails."""

import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_retry_can_be_described_after_its_table_was_dropped(connection, table):
    request = f"DELETE FROM {table} WITH (request_id = '{table}')"
    connection.execute(request)
    connection.execute(f"DROP TABLE {table}")
    connection.pgconn.prepare(b"s", request.encode())
    assert connection.pgconn.describe_prepared(b"s").error_message == b""
