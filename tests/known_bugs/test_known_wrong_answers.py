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


@pytest.mark.parametrize("expression, expected", [
    ("round(coalesce(price, CASE WHEN quantity > 0 THEN fail('a') ELSE fail('b') END) * 0.05, 2)", "0.04"),
    ("CAST(0.9 * coalesce(quantity, fail('x')) AS INTEGER)", "3")])
def test_value_beside_fail_keeps_postgres_rules(connection, unique_name, expression, expected):
    connection.execute(f"""CREATE TABLE {unique_name} (price NUMERIC(12,2), quantity INT);
                           INSERT INTO {unique_name} VALUES (0.70, 3)""")
    assert str(connection.execute(f"SELECT {expression} FROM {unique_name}").fetchone()[0]) == expected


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
