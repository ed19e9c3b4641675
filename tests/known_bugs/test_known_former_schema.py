"""Known issues of drivers that describe a retry first. Each test states the right behavior, and fails."""

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


@pytest.mark.parametrize("schema_change", ["ALTER TYPE {}_state RENAME VALUE 'draft' TO 'open'",
                                           "DROP FUNCTION {}_get_one"])
def test_retry_is_described_with_a_former_label_or_function(connection, unique_name, schema_change):
    connection.execute(f"""CREATE TYPE {unique_name}_state AS ENUM ('draft');
                           CREATE FUNCTION {unique_name}_get_one() RETURNS INT LANGUAGE sql RETURN 1;
                           CREATE TABLE {unique_name} (id INTEGER, state {unique_name}_state)""")
    request = (f"INSERT INTO {unique_name} VALUES ({unique_name}_get_one(), 'draft') "
               f"WITH (request_id = '{unique_name}')")
    connection.execute(request)
    connection.execute(schema_change.format(unique_name))
    connection.pgconn.prepare(b"retry", request.encode())
    assert connection.pgconn.describe_prepared(b"retry").status == psycopg.pq.ExecStatus.COMMAND_OK
