"""The README's known wrong answers of SQL statements. Each test states the right behavior, and fails."""

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


@pytest.mark.parametrize("condition", ["CASE u WHEN %s THEN true END", "nullif(u, %s) IS NULL"])
def test_untyped_parameter_matches_untyped_number(connection, unique_name, condition):
    connection.execute(f"CREATE TABLE {unique_name} (u); INSERT INTO {unique_name} VALUES (7)")
    query = f"SELECT count(*) FROM {unique_name} WHERE "
    expected = connection.execute(query + "u = %s", ["7"]).fetchone()
    assert connection.execute(query + condition, ["7"]).fetchone() == expected


def test_trigger_with_star_refuses_null_key(connection, unique_name):
    connection.execute("""
        CREATE TABLE {0} (id INTEGER); CREATE TABLE {0}_copy (id INTEGER PRIMARY KEY);
        CREATE TRIGGER {0}_insert AFTER INSERT ON {0}
            BEGIN INSERT INTO {0}_copy SELECT * FROM {0}; END""".format(unique_name))
    with pytest.raises(psycopg.errors.NotNullViolation):
        connection.execute(f"INSERT INTO {unique_name} VALUES (NULL)")


def test_drop_index_refuses_generated_constraint_name(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (email TEXT UNIQUE)")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        connection.execute(f"DROP INDEX IF EXISTS {unique_name}_email_key")
