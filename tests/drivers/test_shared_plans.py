"""Statements that share a plan must behave as if each were compiled with its literals."""

import itertools
import random
import re

import pytest
from psycopg import pq

from support.fixtures import run_cluster
from support.sql import make_series

# A statement of over 8 KiB shares no plan. A leading comment would not count.
PADDING = f"/*{' ' * 8192}*/"
COLUMNS = {
    "i": "INTEGER", "h": "SMALLINT", "r": "REAL", "s": "TEXT", "v": "VARCHAR(4)", "c": "CHAR(3)",
    "b": "BOOLEAN", "n": "NUMERIC(6,2)", "m": "NUMERIC", "d": "DATE", "ts": "TIMESTAMP", "tz": "TIMESTAMPTZ",
    "tm": "TIME", "u": "UUID", "j": "JSON", "jb": "JSONB", "y": "BYTEA", "a": "", "k": "TEXT COLLATE NOCASE"}
CLOCK_PATTERN = re.compile(r"\d\d:\d\d:\d\d(\.\d+)?")
LITERALS = [
    "0", "1", "-1", "5", "007", "70000", "9007199254740993", "9223372036854775807", "9223372036854775808",
    "1.5", "1.50", "2.5", "-2.5", "-0.0", "5.", "1e2", "1e999", "1.005", "0.1", "0.1234567890123456789",
    "''", "'5'", "' 5'", "'1.50'", "'abc'", "'ABC'", "'ab   '", "'t'", "'NaN'", "'now'", "'2026-04-15'",
    "'2026-04-15 10:00:00+02'", "'10:00'", "'{\"b\": 1,  \"a\": 2}'", "'\\x41'",
    "'A0EEBC999C0B4EF8BB6D6BB9BD380A11'", "'5'::int", "'5'::text", "'1.50'::numeric",
    "'1.50'::text::numeric", "'2.5'::float8", "'0.1'::float4", "'abcdef'::varchar(2)", "'2026-04-15'::date",
    "'2026-04-15 10:00+02'::timestamptz", "'2026-04-15 10:00'::timestamp", "'t'::boolean", "'5'::json",
    "'5'::int + 1", "'2026-04-15'::date + 1", "'a'::text || 'b'", "'1 day'::interval", "'ab'::bytea",
    "'10:00'::time", "'a0eebc999c0b4ef8bb6d6bb9bd380a11'::uuid", "'x'::date"]
STATEMENTS = [
    "INSERT INTO t ({0}) VALUES ({2}) RETURNING {0}, typeof({0})",
    "INSERT INTO t ({0}, {1}) VALUES ({2}, NULL), (NULL, {3}) RETURNING {0}, {1}",
    "INSERT INTO t ({0}) VALUES ({2}) UNION ALL SELECT {3} RETURNING {0}",
    "INSERT INTO t (id, {0}) VALUES (1, NULL) ON CONFLICT (id) DO UPDATE SET {0} = {2} RETURNING {0}",
    "UPDATE t SET {0} = {2} WHERE id = 1 RETURNING {0}, typeof({0})",
    "UPDATE t SET {0} = {0} + {2} RETURNING {0}",
    "UPDATE t SET {0} = {1} = {2} RETURNING {0}",
    "SELECT id FROM t WHERE {0} = {2}",
    "SELECT id FROM t WHERE {0} = {0} - {2}",
    "SELECT id, {0} < {2}, {0} = {2}, {0} BETWEEN {2} AND {3}, 0 FROM t",
    "SELECT id FROM t WHERE {0} BETWEEN {1} AND {2}",
    "SELECT id FROM t WHERE 2 * {0} > {2}",
    "SELECT id FROM t WHERE {1} / {0} >= {2}",
    "SELECT id FROM t WHERE '' || {0} = {2}",
    "SELECT id FROM t WHERE {0}::text = {2}",
    "SELECT id FROM t WHERE CASE WHEN id > 0 THEN {0} END <= {2}",
    "SELECT * FROM (SELECT {0} > {2}, max({0}) AS x FROM t GROUP BY {0} > {2} ORDER BY 1) WHERE x <> {3}",
    "SELECT x FROM (SELECT {0} AS x FROM t UNION ALL SELECT {1} FROM t) WHERE x >= {2}",
    "SELECT id FROM t WHERE {0} BETWEEN {2} AND {3}",
    "INSERT INTO t (id, {0}) VALUES ({2}, NULL) RETURNING id",
    "INSERT INTO t ({0}) SELECT {0} FROM t WHERE {0} > {2} UNION VALUES ({3}) RETURNING {0}",
    "UPDATE t SET {0} = {0} - {2} WHERE {0} = {2} RETURNING {0}",
    "UPDATE t SET {0} = {0} + {2} AND true RETURNING {0}",
    "SELECT id FROM t WHERE {0} NOT BETWEEN {2} AND {2} OR NULL = {2}",
    "SELECT id FROM t WHERE 1 - {0} < {2}",
    "SELECT id FROM t WHERE -{0} < {2}",
    "SELECT id FROM t WHERE {0} + {1} = {2}",
    "SELECT id FROM t WHERE {0} COLLATE NOCASE = {2}",
    "SELECT id FROM t WHERE {0}::numeric >= {2}",
    "SELECT id FROM t WHERE {0}::float4 = {2}",
    "SELECT x FROM (SELECT sum({0}) AS x FROM t GROUP BY id) WHERE x >= {2}",
    "SELECT x FROM (SELECT coalesce({0}, {1}) AS x FROM t) WHERE x < {2}",
    "SELECT id, CASE WHEN {0} = {0} + {2} THEN 1 END, iif({0} > {2}, 1, 0) FROM t",
    "SELECT x FROM (SELECT {2} AS x) WHERE x = {3}",
]


def run_statement(connection, padding, statement):
    """Returns all that a client sees of the statement, which is rolled back."""
    connection.pgconn.exec_(b"BEGIN")
    result = connection.pgconn.exec_(statement.replace(" ", padding + " ", 1).encode())
    connection.pgconn.exec_(b"ROLLBACK")
    if result.status == pq.ExecStatus.FATAL_ERROR:
        position, *fields = (result.error_field(pq.DiagnosticField[name])
                             for name in ["STATEMENT_POSITION", "SQLSTATE", "COLUMN_NAME", "MESSAGE_PRIMARY"])
        return *fields, position and int(position) - len(padding)
    columns = range(result.nfields)
    return [[(result.fname(column), result.ftype(column), result.fmod(column)) for column in columns],
            [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]]


@pytest.fixture(scope="module")
def session():
    with run_cluster("--layout", "1", "--no-emulation") as cluster, cluster.nodes[0].connect() as connection:
        definitions = ", ".join(f"{name} {declared_type}" for name, declared_type in COLUMNS.items())
        connection.execute(f"CREATE TABLE t (id INTEGER PRIMARY KEY, {definitions})")
        connection.execute(f"INSERT INTO t (id) SELECT i - 1 FROM ({make_series(len(LITERALS))})")
        for column, (row, literal) in itertools.product(COLUMNS, enumerate(LITERALS)):
            if "now" not in literal:  # A literal that does not fit leaves NULL.
                update = f"UPDATE {PADDING} t SET {column} = {literal} WHERE id = {row}"
                connection.pgconn.exec_(update.encode())
        yield connection


def compare_forms(session, statement):
    """Returns whether the statement succeeds."""
    expected = run_statement(session, PADDING, statement)
    actual = run_statement(session, "", statement)
    if "'now'" in statement:  # The two forms run at different times.
        assert CLOCK_PATTERN.sub("", repr(actual)) == CLOCK_PATTERN.sub("", repr(expected)), statement
    else:
        assert actual == expected, statement
    return isinstance(expected, list)


@pytest.mark.parametrize("statement", [
    "UPDATE t SET s = '1.50'::text::numeric WHERE id = 1 RETURNING s",
    "SELECT id FROM t WHERE 2 * id > '5'::text::int",
    "INSERT INTO t (a) VALUES (5) UNION ALL SELECT 1.5 RETURNING a"])
def test_literal_that_differs_from_a_parameter_stays_a_literal(session, statement):
    assert compare_forms(session, statement)


def test_random_statements_give_the_results_of_their_literal_forms(session):
    generator = random.Random(1)
    statements = (pattern.format(*generator.choices(list(COLUMNS), k=2), *generator.choices(LITERALS, k=2))
                  for pattern in STATEMENTS for _ in range(40))
    assert sum(compare_forms(session, statement) for statement in statements) > 200
