"""DECLARE, FETCH and MOVE, compared with PostgreSQL."""

import psycopg
import psycopg2
import pytest

SERIES = "SELECT g, g * 0.5 FROM generate_series(1, 5) g"


def run_statements(connection_string, statements):
    """Returns each statement's rows and tag, or its SQLSTATE."""
    outcomes = []
    with psycopg.connect(connection_string, autocommit=True) as connection:
        for statement in statements:
            try:
                cursor = connection.execute(statement)
                outcomes.append((statement, cursor.description and cursor.fetchall(), cursor.statusmessage))
            except psycopg.Error as error:
                outcomes.append((statement, error.sqlstate))
    return outcomes


@pytest.mark.parametrize("script", [
    f"BEGIN; DECLARE c SCROLL CURSOR FOR {SERIES}; FETCH 0 c; FETCH c; FETCH 2 FROM c; FETCH 0 c;"
    "FETCH PRIOR c; MOVE ALL IN c; FETCH c; FETCH BACKWARD 2 c; FETCH ABSOLUTE -1 c; FETCH RELATIVE -3 c;"
    "FETCH ABSOLUTE 9 c; FETCH BACKWARD ALL c;"
    "FETCH LAST c; FETCH FIRST c; FETCH -1 c; MOVE 2 c; CLOSE c; FETCH c; ROLLBACK",
    f"DECLARE c CURSOR FOR {SERIES}; BEGIN; DECLARE c CURSOR FOR {SERIES}; COMMIT; FETCH c",
    f"DECLARE c NO SCROLL CURSOR WITH HOLD FOR {SERIES}; FETCH 2 c; SELECT 1 / 0; FETCH c;"
    f"DECLARE c CURSOR WITH HOLD FOR {SERIES}; FETCH PRIOR c; CLOSE ALL; FETCH c",
    f"BEGIN; DECLARE c CURSOR WITH HOLD FOR {SERIES}; ROLLBACK; FETCH c;"
    f"BEGIN; DECLARE c CURSOR WITH HOLD FOR {SERIES}; COMMIT; FETCH c; DISCARD ALL; FETCH c",
    f"BEGIN; SAVEPOINT s; DECLARE c CURSOR FOR {SERIES}; ROLLBACK TO s; FETCH c; ROLLBACK",
    "BEGIN; CREATE TABLE fetched (a INT); INSERT INTO fetched VALUES (1); DECLARE c CURSOR FOR TABLE fetched;"
    "DELETE FROM fetched; FETCH ALL c; DECLARE d CURSOR FOR TABLE missing; FETCH c; ROLLBACK",
], ids=["directions", "transaction", "hold", "rollback", "savepoint", "snapshot"])
def test_cursor_statements_get_the_same_replies(postgres_database, cluster, script):
    statements = script.split(";")
    expected = run_statements(postgres_database, statements)
    assert run_statements(cluster.nodes[-1].connection_string, statements) == expected


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("connect, options", [
    (psycopg.connect, {}), (psycopg.connect, {"binary": True}), (psycopg2.connect, {})])
def test_named_cursor_of_a_driver_reads_all_rows(cluster, connect, options, is_held):
    connection = connect(cluster.nodes[-1].connection_string)
    connection.autocommit = is_held
    with connection.cursor("rows", withhold=is_held, **options) as cursor:
        cursor.itersize = 100
        cursor.execute("SELECT g FROM generate_series(1, 300) g WHERE g <= %s", ["250"])
        assert list(cursor) == [(number,) for number in range(1, 251)]
    connection.close()
