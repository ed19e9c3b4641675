"""Sends the same statements and parameters to PostgreSQL and to a cluster, and compares what a client gets.

The differences that docs/sql.md lists are left out.
"""

import asyncio
import os
import shutil
import subprocess
import tempfile
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import asyncpg
import psycopg
import psycopg2
import psycopg2.extras
import pytest

POSTGRES_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SCHEMA, STATEMENT_LINES = (Path(__file__).parent / "postgres_agreement.sql").read_text().split("-- Cases")
STATEMENTS = STATEMENT_LINES.splitlines()[1:]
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
def logins(login):
    """The connection parameters of a new PostgreSQL server and of the cluster. Both hold SCHEMA."""
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as directory:
        shutil.chown(directory, user or os.geteuid())

        def run_program(name, *arguments):
            subprocess.run([POSTGRES_DIRECTORY / name, "-D", directory, *arguments], user=user, cwd=directory,
                           check=True, stdout=subprocess.DEVNULL)

        run_program("initdb", "--username=admin", "--auth=trust", "--locale=C.UTF-8", "--no-sync")
        run_program("pg_ctl", "start", "-o", f"-h '' -k {directory} -p 5432 -F -c timezone=UTC")
        try:
            both_logins = [{"host": directory, "port": 5432, "user": "admin", "database": "postgres"}, login]
            for parameters in both_logins:
                with psycopg2.connect(**parameters) as connection:
                    connection.cursor().execute(SCHEMA)
            yield both_logins
        finally:
            run_program("pg_ctl", "stop", "--mode=immediate")


def normalize_value(value):
    if isinstance(value, memoryview):
        return bytes(value)
    if isinstance(value, float):
        return Decimal(repr(value))
    return str(value) if isinstance(value, bool) else value


def fetch_rows(connection, statement, parameters=None):
    """Returns the rows, or "error". Rolls the statement back."""
    try:
        cursor = connection.cursor()
        cursor.execute(statement, parameters)
        return [tuple(map(normalize_value, row)) for row in cursor.fetchall()]
    except (psycopg.Error, psycopg2.Error):
        return "error"
    finally:
        connection.rollback()


def connect_psycopg2(parameters):
    psycopg2.extras.register_uuid()
    return psycopg2.connect(**parameters)


def connect_psycopg3(parameters):
    return psycopg.connect(**{key.replace("database", "dbname"): value for key, value in parameters.items()})


def list_parameter_cases(has_conversions):
    for column, (values, converted_values) in VALUES.items():
        for value in values + (converted_values if has_conversions else []):
            yield f"INSERT INTO w ({column}) VALUES (%s) RETURNING {column}", [value]
            if column != "s" or isinstance(value, str):
                yield f"SELECT id FROM t WHERE {column} >= %s ORDER BY id", [value]


@pytest.mark.parametrize("connect", [connect_psycopg2, connect_psycopg3])
def test_psycopg_gets_the_same_values(logins, connect):
    connections = [connect(parameters) for parameters in logins]
    cases = [(statement, None) for statement in STATEMENTS] + list(list_parameter_cases(has_conversions=True))
    results = [(case, *(fetch_rows(connection, *case) for connection in connections)) for case in cases]
    for connection in connections:
        connection.close()
    assert [result for result in results if result[1] != result[2]] == []
    assert sum(result[1] == "error" for result in results) < len(results) / 10


def test_asyncpg_gets_the_same_values_in_binary(logins):
    async def fetch_results(parameters):
        connection = await asyncpg.connect(**parameters)
        results = []
        for statement, values in list_parameter_cases(has_conversions=False):
            try:
                rows = await connection.fetch(statement % "$1", *values)
                results.append((statement, values, [repr(row[0]) for row in rows]))
            except asyncpg.PostgresError as error:
                results.append((statement, values, error.sqlstate))
        await connection.close()
        return results

    assert asyncio.run(fetch_results(logins[1])) == asyncio.run(fetch_results(logins[0]))
