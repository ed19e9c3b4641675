"""Sends the same statements and parameters to PostgreSQL and to a cluster, and compares what a client gets.

Each line of the files in agreement/ is a case: statements that run in one transaction, which is rolled back.
As in psql, `\\bind` precedes a statement's parameters. A line `-- expect: ...` applies to the cases below it.
"""

import asyncio
import random
import re
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import asyncpg
import psycopg
import psycopg2
import psycopg2.extras
import pytest
from psycopg.conninfo import conninfo_to_dict

from differential.oracle import Outcome, connect_oracle
from differential.syntax import Case, parse_statement

CORPUS_DIRECTORY = Path(__file__).parent / "agreement"
SUBJECTS = sorted({path.stem for path in CORPUS_DIRECTORY.glob("*.sql")} - {"schema"})
EXPECTED_OUTCOMES = {
    "answer": {Outcome.AGREE},
    "error": {Outcome.BOTH_REFUSE},
    "answer or refusal": {Outcome.AGREE, Outcome.QUORATE_REFUSES, Outcome.BOTH_REFUSE,
                          Outcome.OTHER_SQLSTATE, Outcome.FALSE_ERROR},
}
EASTERN_TIME = datetime(2026, 4, 15, 23, 30, tzinfo=timezone(timedelta(hours=-4)))

# By column. The first list has values of the column's type, and the second values that are converted to it.
VALUES = {
    "i": ([0, 2**63 - 1, -2**63], ["7", Decimal("7"), 7.0]),
    "n": ([Decimal("1.005"), Decimal("-0.004"), Decimal("1E+2"), Decimal("9999999999.995")],
          [19.99, 5, "19.99"]),
    "r": ([0.1, 1e308, 5e-324, float("inf"), 1 / 3], [Decimal("0.1"), 3]),
    "s": (["", "a'b\\", "😀", "007"],
          [Decimal("1.50"), Decimal("1E+3"), Decimal("0.00000010"), 5, True, date(2020, 1, 1), time(9, 30)]),
    "b": ([True, False], ["t"]),
    "d": ([date(1, 1, 2), date(9999, 12, 30)], [EASTERN_TIME, datetime(2026, 4, 15, 1)]),
    "tm": ([time.min, time.max, time(9, 30), time(9, 30, 0, 250000)],
           ["0930", "093015.5", "9:30-04", "noon"]),
    "ts": ([datetime(1969, 12, 31, 23, 59, 59, 999999)], [date(2024, 1, 31), EASTERN_TIME]),
    "z": ([EASTERN_TIME], [datetime(2024, 1, 31), date(2024, 1, 31)]),
    "u": ([UUID(int=1), UUID(int=2**128 - 1)], ["A0EEBC999C0B4EF8BB6D6BB9BD380A11"]),
    "y": ([b"", b"\0\xff"], ["ab"]),
}


@pytest.fixture(scope="module")
def connection_strings(postgres_database, cluster):
    """The connection strings of PostgreSQL and of the cluster. Both hold schema.sql."""
    both_strings = [postgres_database, cluster.nodes[-1].connection_string]
    for connection_string in both_strings:
        with psycopg.connect(connection_string) as connection:
            connection.execute((CORPUS_DIRECTORY / "schema.sql").read_text())
    return both_strings


def read_cases(path):
    """Yields each case with its expectation."""
    for section in path.read_text().split("-- expect: ")[1:]:
        expectation, *lines = filter(None, section.splitlines())
        for line in lines:
            time_zone, script = re.fullmatch(r"(?:SET TIME ZONE '(.*?)'; )?(.*);", line).groups("UTC")
            statements = tuple(map(parse_statement, script.split("; ")))
            yield Case(statements, is_write=not script.startswith("SELECT"), time_zone=time_zone), expectation


@pytest.mark.parametrize("subject", SUBJECTS)
def test_statements_get_the_same_replies(connection_strings, subject):
    failures = []
    with connect_oracle(*connection_strings) as oracle:
        for case, expectation in read_cases(CORPUS_DIRECTORY / f"{subject}.sql"):
            if not oracle.can_judge(case):
                continue
            assert len(oracle.postgres.run_case(case)) == len(case.statements), f"{case} fails before its end"
            verdict = oracle.judge_case(case)
            if verdict.outcome not in EXPECTED_OUTCOMES[expectation]:
                failures.append(f"{case} -- {verdict}")
    assert not failures, "\n".join(failures)


@pytest.mark.parametrize("script", [
    "COMMIT; UPDATE rates SET rate = rate",
    "ROLLBACK; SELECT 1; INSERT INTO w (id) VALUES (1)",
    "INSERT INTO w (id) VALUES (1); COMMIT; SELEC",
    "INSERT INTO w (id) VALUES (1); COMMIT; INSERT INTO w (id) VALUES (2); SELECT 1 / 0",
    "INSERT INTO w (id) VALUES (1); ROLLBACK; INSERT INTO w (id) VALUES (2)",
    "INSERT INTO w (id) VALUES (1); BEGIN; INSERT INTO w (id) VALUES (2); ROLLBACK",
])
def test_scripts_have_the_same_results_and_effects(connection_strings, script):
    def run_script(connection_string):
        with psycopg.connect(connection_string, autocommit=True) as connection:
            connection.pgconn.send_query(script.encode())
            results = [(result.command_status, result.error_field(psycopg.pq.DiagnosticField.SQLSTATE))
                       for result in iter(connection.pgconn.get_result, None)]
            return results, sorted(connection.execute("DELETE FROM w RETURNING id"))

    expected, actual = map(run_script, connection_strings)
    assert actual == expected


@pytest.mark.parametrize("options, data", [
    ("(FORMAT csv, HEADER)", "\n5,a,\n6,b,\n"),
    ("(FORMAT csv)", "5,a,6\n6,b,\n"),
    ("(FORMAT csv, FORCE_NULL (manager_id), FORCE_NOT_NULL (email))", '5,,""\n6,b,\n'),
    ("(FORMAT csv)", '5,"",\r\n6," a,""b""\n",1\r\n'),
    ("(FORMAT text)", "5\ta\\tb\\x41\\101\t\\N\n"),
])
def test_copy_loads_the_same_rows(connection_strings, options, data):
    def load_rows(connection_string):
        with psycopg.connect(connection_string, autocommit=True) as connection:
            with connection.cursor().copy(f"COPY users (id, email, manager_id) FROM STDIN {options}") as copy:
                copy.write(data)
            return sorted(connection.execute("DELETE FROM users WHERE id > 4 RETURNING *"))

    expected, actual = map(load_rows, connection_strings)
    assert actual == expected


@pytest.mark.parametrize("options", ["(FORMAT csv, FORCE_QUOTE *)", "CSV HEADER FORCE QUOTE id, name"])
def test_copy_writes_the_same_quotes(connection_strings, options):
    def read_data(connection_string):
        statement = f"COPY (SELECT id, name, budget FROM users ORDER BY id) TO STDOUT {options}"
        with psycopg.connect(connection_string) as connection, connection.cursor().copy(statement) as copy:
            return b"".join(map(bytes, copy))

    expected, actual = map(read_data, connection_strings)
    assert actual == expected


def test_large_doubles_have_the_same_text(connection_strings):
    generator = random.Random(0)
    values = [generator.uniform(-2, 2) * 2**exponent for exponent in range(48, 90) for _ in range(300)]
    values += [float(f"{digits}e{exponent}") for digits in range(1, 100) for exponent in range(14, 30)]
    values += [2.0**exponent for exponent in range(1024)]

    def read_texts(connection_string):
        with psycopg.connect(connection_string) as connection:
            rows = ", ".join(f"('{value!r}'::float8::text)" for value in values)
            return connection.execute(f"VALUES {rows}").fetchall()

    expected, actual = map(read_texts, connection_strings)
    assert [pair for pair in zip(actual, expected, strict=True) if pair[0] != pair[1]] == []


def normalize_value(value):
    if isinstance(value, memoryview):
        return bytes(value)
    if isinstance(value, float):
        return Decimal(repr(value))
    return str(value) if isinstance(value, bool) else value


def fetch_rows(connection, statement, parameters):
    """Returns the rows, or "error". Rolls the statement back."""
    try:
        cursor = connection.cursor()
        cursor.execute(statement, parameters)
        return [tuple(map(normalize_value, row)) for row in cursor.fetchall()]
    except (psycopg.Error, psycopg2.Error):
        return "error"
    finally:
        connection.rollback()


def list_parameter_cases(has_conversions):
    for column, (values, converted_values) in VALUES.items():
        for value in values + (converted_values if has_conversions else []):
            yield f"INSERT INTO w ({column}) VALUES (%s) RETURNING {column}", [value]
            if column != "s" or isinstance(value, str):
                yield f"SELECT id FROM t WHERE {column} >= %s ORDER BY id", [value]


@pytest.mark.parametrize("connect", [psycopg2.connect, psycopg.connect], ids=["psycopg2", "psycopg3"])
def test_psycopg_gets_the_same_values(connection_strings, connect):
    psycopg2.extras.register_uuid()
    connections = list(map(connect, connection_strings))
    cases = list_parameter_cases(has_conversions=True)
    results = [(case, *(fetch_rows(connection, *case) for connection in connections)) for case in cases]
    for connection in connections:
        connection.close()
    assert [result for result in results if result[1] != result[2]] == []
    assert sum(result[1] == "error" for result in results) < len(results) / 10


def test_asyncpg_gets_the_same_values_in_binary(connection_strings):
    async def fetch_results(connection_string):
        parameters = conninfo_to_dict(connection_string)
        connection = await asyncpg.connect(database=parameters["dbname"], **{
            name: parameters.get(name) for name in ("host", "port", "user", "password")})
        results = []
        for statement, values in list_parameter_cases(has_conversions=False):
            try:
                rows = await connection.fetch(statement % "$1", *values)
                results.append((statement, values, [repr(row[0]) for row in rows]))
            except asyncpg.PostgresError as error:
                results.append((statement, values, error.sqlstate))
        await connection.close()
        return results

    expected, actual = map(asyncio.run, map(fetch_results, connection_strings))
    assert actual == expected
