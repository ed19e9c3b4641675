"""The README's known wrong answers of SQL statements. Each test states the right behavior, and fails."""

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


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
