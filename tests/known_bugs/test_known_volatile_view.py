"""A known issue of functions. The test states the right behavior, and fails."""

import contextlib

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_volatile_function_in_a_view_sees_the_rows_of_its_statement(connection, unique_name):
    connection.execute(f"""
        CREATE TABLE {unique_name} (number INTEGER);
        CREATE FUNCTION {unique_name}() RETURNS INTEGER LANGUAGE sql
            AS 'SELECT coalesce(max(number), 0) + 1 FROM {unique_name}';
        CREATE VIEW {unique_name}_next AS SELECT {unique_name}() FROM generate_series(1, 2)""")
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        cursor = connection.execute(f"INSERT INTO {unique_name} TABLE {unique_name}_next RETURNING number")
        assert cursor.fetchall() == [(1,), (2,)]
