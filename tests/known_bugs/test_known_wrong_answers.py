"""The README's known wrong answers of SQL statements. Each test states the right behavior, and fails."""

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


def test_drop_index_refuses_generated_constraint_name(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (email TEXT UNIQUE)")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        connection.execute(f"DROP INDEX IF EXISTS {unique_name}_email_key")
