"""Values keep their types and meaning in settings, triggers, calls, jobs and foreign keys."""

import psycopg
import pytest


@pytest.fixture
def connection(cluster):
    with psycopg.connect(cluster.nodes[-1].connection_string, autocommit=True) as connection:
        connection.execute("SET TIME ZONE 'America/New_York'")
        yield connection


@pytest.mark.parametrize("setting", [
    "search_path = tenant", "search_path = '$user', tenant", "extra_float_digits = 0",
    "IntervalStyle = sql_standard"])
def test_setting_that_would_change_answers_is_refused(connection, setting):
    with pytest.raises(psycopg.DataError, match="invalid value for parameter"):
        connection.execute(f"SET {setting}")


@pytest.mark.parametrize("name, value", [
    ("search_path", '"$user", public'), ("search_path", ""), ("extra_float_digits", "3"),
    ("IntervalStyle", "iso_8601")])
def test_setting_that_changes_no_answer_is_accepted(connection, name, value):
    assert connection.execute("SELECT set_config(%s, %s, false)", [name, value]).fetchone() == (value,)


def test_message_of_raise_is_translated(connection):
    connection.execute("CREATE TABLE payments (amount NUMERIC(12,2))")
    definition = "CREATE TRIGGER refuse BEFORE INSERT ON payments BEGIN SELECT RAISE(ABORT, {}); END"
    with pytest.raises(psycopg.errors.UndefinedFunction):
        connection.execute(definition.format("'x' || quorate_nextval('serial_1')"))
    connection.execute(definition.format("'refused ' || new.amount * 3"))
    with pytest.raises(psycopg.errors.RaiseException, match="refused 0.30"):
        connection.execute("INSERT INTO payments VALUES (0.10)")


def test_deferred_foreign_key_is_checked_after_rename(connection):
    connection.execute("CREATE TABLE teams (id INT PRIMARY KEY)")
    connection.execute("CREATE TABLE players (id INT PRIMARY KEY, "
                       "team_id INT REFERENCES teams ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED)")
    connection.execute("CREATE TABLE transfers (team_id INT)")
    connection.execute("CREATE TRIGGER transfer AFTER INSERT ON transfers BEGIN "
                       "DELETE FROM teams; INSERT INTO players VALUES (1, new.team_id); END")
    connection.execute("BEGIN")
    connection.execute("INSERT INTO transfers VALUES (7)")
    connection.execute("ALTER TABLE players RENAME TO members")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        connection.execute("COMMIT")
