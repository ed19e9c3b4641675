"""Known issues of rare forms of queries. Each test states the right behavior, and fails."""

import contextlib

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_limit_does_not_read_an_outer_column_that_its_own_table_hides(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    with pytest.raises(psycopg.errors.ProgrammingError):
        connection.execute(f"SELECT ARRAY(SELECT id FROM {table} LIMIT id) FROM {table} AS outer_row")


def test_function_takes_an_aggregate_beside_a_window_function(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    connection.execute(f"""CREATE FUNCTION {table}(number BIGINT) RETURNS BIGINT LANGUAGE sql STABLE
                           AS 'SELECT count(*) FROM {table} WHERE id <= number'""")
    cursor = connection.execute(f"""SELECT rank() OVER (ORDER BY value), {table}(max(id)) FROM {table}
                                    GROUP BY value ORDER BY 1""")
    assert cursor.fetchall() == [(1, 1), (2, 2)]


def test_function_of_a_table_with_one_column_returns_a_row(connection, unique_name):
    connection.execute(f"""CREATE TABLE {unique_name} (number INTEGER);
                           CREATE FUNCTION {unique_name}() RETURNS SETOF {unique_name} LANGUAGE sql
                           AS 'SELECT 1'""")
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        assert connection.execute(f"SELECT to_json({unique_name}())").fetchall() == [({"number": 1},)]


def test_function_with_a_redundant_cast_is_the_key_of_a_grouping_set(connection, unique_name):
    connection.execute(f"""CREATE TABLE {unique_name} (number INTEGER); INSERT INTO {unique_name} VALUES (2);
                           CREATE FUNCTION {unique_name}(factor INTEGER) RETURNS BIGINT LANGUAGE sql STABLE
                           AS 'SELECT count(*) * factor FROM {unique_name}'""")
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        cursor = connection.execute(f"""SELECT {unique_name}(number::int)::int FROM {unique_name}
                                        GROUP BY GROUPING SETS (({unique_name}(number)), (number))
                                        ORDER BY grouping(number)""")
        assert cursor.fetchall() == [(None,), (2,)]
