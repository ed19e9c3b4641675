"""Values keep their types and meaning in settings, triggers, calls, jobs and foreign keys."""

from datetime import datetime, timedelta, timezone
from decimal import Decimal
from uuid import uuid4

import psycopg
import pytest

from support.waiting import wait_until

EVENING = datetime(2026, 1, 1, 22)


@pytest.fixture
def connection(cluster):
    with psycopg.connect(cluster.nodes[-1].connection_string, autocommit=True) as connection:
        connection.execute("SET TIME ZONE 'America/New_York'")
        yield connection


@pytest.mark.parametrize("setting", [
    "extra_float_digits = 0", "IntervalStyle = sql_standard", "IntervalStyle = postgres_verbose"])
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


@pytest.mark.parametrize("statement", [
    "CALL {name}('x', {argument})", "CALL {name}(random(), {argument})",
    "SELECT enqueue('{name}', 'x', {argument})", "SELECT enqueue_unique(lower('{name}'), 'x', {argument})"])
@pytest.mark.parametrize("type_name, argument, parameters, expected", [
    ("TIMESTAMPTZ", "'2026-01-01 22:00'", [], "2026-01-01 22:00:00-05"),
    ("TIMESTAMPTZ", "%s", ["2026-01-01 22:00"], "2026-01-01 22:00:00-05"),
    ("TIMESTAMPTZ", "%s", [EVENING], "2026-01-01 22:00:00-05"),
    ("TIMESTAMPTZ", "%s", [EVENING.date()], "2026-01-01 00:00:00-05"),
    ("TIMESTAMPTZ", "(SELECT '2026-01-01 ' || '22:00')", [], "2026-01-01 22:00:00-05"),
    ("TIMESTAMPTZ", "datetime('2026-01-02 03:00')", [], "2026-01-01 22:00:00-05"),
    ("DATE", "%s", [EVENING.replace(tzinfo=timezone(timedelta(hours=-5)))], "2026-01-01"),
    ("TEXT", "(SELECT 0.00000012::NUMERIC(15,9))", [], "0.000000120"),
    ("TEXT", "true", [], "true"),
    ("TEXT", "%s", [True], "true"),
    ("TEXT", """(SELECT '{"b":1,"a":2}'::jsonb)""", [], '{"a": 2, "b": 1}'),
    ("JSONB", """(SELECT '{"b":1,"a":2}'::json)""", [], '{"a": 2, "b": 1}'),
    ("CHAR(3)", "(SELECT 'a' || ' ')", [], "a"),
    ("NUMERIC", "(SELECT 12.5::NUMERIC(12,2))", [], "12.50"),
    ("BIGINT", "9007199254740993.0 + 0", [], "9007199254740993"),
])
def test_argument_is_converted_from_its_type(connection, statement, type_name, argument, parameters,
                                             expected):
    name = f"store_{uuid4().hex}"
    connection.execute(f"CREATE TABLE {name} (value {type_name})")
    connection.execute(f"CREATE PROCEDURE {name}(label TEXT, value {type_name}) AS "
                       f"$$ INSERT INTO {name} VALUES (:value) $$")
    connection.execute(statement.format(name=name, argument=argument), parameters)
    wait_until(lambda: connection.execute("SELECT count(*) FROM quorate_jobs").fetchone() == (0,),
               "the job has committed")
    assert connection.execute(f"SELECT value::text FROM {name}").fetchall() == [(expected,)]


@pytest.mark.parametrize("statement", ["CALL take_count(%s + 0)", "SELECT enqueue('take_count', %s)"])
@pytest.mark.parametrize("value", [1.5, Decimal("1.5")])
def test_argument_is_not_rounded_to_an_integer(connection, statement, value):
    connection.execute("CREATE OR REPLACE PROCEDURE take_count(n INT) AS $$ SELECT :n $$")
    with pytest.raises(psycopg.DataError):
        connection.execute(statement, [value])


def test_trigger_cannot_truncate(connection):
    connection.execute("CREATE TABLE resets (id INT)")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("CREATE TRIGGER reset AFTER INSERT ON resets BEGIN TRUNCATE resets; END")


@pytest.mark.parametrize("literal, expected", [
    ("0", "PT0S"), ("1 year 2 mons -3 days", "P1Y2M-3D"), ("-100:00:10", "PT-100H-10S"),
    ("1 day 00:02:00.25", "P1DT2M0.25S"), ("-0.5 s", "PT-0.5S")])
def test_interval_style_applies_to_results(connection, literal, expected):
    connection.execute("SET IntervalStyle = iso_8601")
    result = connection.pgconn.exec_(f"SELECT interval '{literal}', ARRAY[interval '{literal}']".encode())
    assert [result.get_value(0, index).decode() for index in range(2)] == [expected, f"{{{expected}}}"]
