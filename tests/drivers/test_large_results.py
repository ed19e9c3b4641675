"""Results of many batches, through queries, portals, cursors and COPY TO, compared with PostgreSQL."""

import asyncio
import contextlib
import random
import struct

import asyncpg
import psycopg
import pytest

from support.protocol import SYNC, Client, make_message, open_session_socket
from support.sql import expect_sqlstate
from support.waiting import wait_until

ROW_COUNT = 30_000
ROWS = f"SELECT g, repeat('x', g % 50) FROM generate_series(1, {ROW_COUNT}) g"
ENDLESS_ROWS = "SELECT g, repeat('x', 10000) FROM generate_series(1, 1000000000000000) g"
FAILING_ROWS = "SELECT 1 / (50000 - g) FROM generate_series(1, 60000) g"
TYPED_ROWS = """SELECT g, g::bigint << 33, g * 0.25, g / 4::float8, g % 2 = 0,
    nullif(repeat('é"\t', g % 4), ''), decode(md5(g::text), 'hex'), DATE '2020-01-01' + g,
    TIMESTAMPTZ '2020-01-01 00:00Z' + g * INTERVAL '1 s', md5(g::text)::uuid, ARRAY[g, NULL],
    jsonb_build_object('a', g) FROM generate_series(1, {}) g"""


@pytest.fixture
def node(cluster):
    """Checks after the test that its streams have ended."""
    yield cluster.nodes[-1]
    wait_until(lambda: cluster.nodes[-1].get_metric("quorate_result_streams") == 0, "no stream is open")


@pytest.fixture
def numbers(connection, unique_name):
    """The name of a table (id, value) with ROW_COUNT rows."""
    connection.execute(f"CREATE TABLE {unique_name}_n (id INTEGER PRIMARY KEY, value INTEGER)")
    connection.execute(f"INSERT INTO {unique_name}_n SELECT g, 0 FROM generate_series(1, {ROW_COUNT}) g")
    return f"{unique_name}_n"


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


def generate_fetch(generator):
    count = generator.choice([0, 1, 2, generator.randrange(5000), generator.randrange(2 * ROW_COUNT)])
    direction = generator.choice([f"FORWARD {count}", f"BACKWARD {count}", f"ABSOLUTE {count}", "NEXT", "ALL",
                                  f"ABSOLUTE -{count}", f"RELATIVE {count}", f"RELATIVE -{count}", "PRIOR",
                                  "FIRST", "LAST", "BACKWARD ALL", f"FORWARD {count}"])
    return f"{generator.choice(['FETCH', 'MOVE'])} {direction} FROM c"


@pytest.mark.parametrize("seed", range(12))
def test_random_moves_of_a_cursor(postgres_database, node, seed):
    generator = random.Random(seed)
    statements = [f"DECLARE c {['SCROLL', ''][seed % 2]} CURSOR WITH HOLD FOR {ROWS}",
                  *(generate_fetch(generator) for _ in range(25))]
    assert run_statements(node.connection_string, statements) == run_statements(postgres_database, statements)


@pytest.mark.parametrize("script", [
    f"{ROWS}; {FAILING_ROWS}; SELECT 1",
    f"BEGIN; {ROWS}; {FAILING_ROWS}; SELECT 1; ROLLBACK",
    f"BEGIN READ ONLY; SAVEPOINT a; SAVEPOINT b; {ROWS}; {FAILING_ROWS}; ROLLBACK TO a; {ROWS}; COMMIT",
    f"BEGIN; SAVEPOINT a; {FAILING_ROWS}; ROLLBACK TO a; CREATE TABLE resumed (a INT); COMMIT; TABLE resumed",
    f"BEGIN; DECLARE a NO SCROLL CURSOR FOR {ROWS}; DECLARE b CURSOR FOR {ROWS}; FETCH 9000 a; FETCH 5 b;"
    "MOVE 9000 a; FETCH ALL b; FETCH a; FETCH PRIOR a; ROLLBACK",
], ids=["error", "block", "savepoints", "write_after_error", "two_cursors"])
def test_scripts_get_the_same_replies(postgres_database, node, script):
    statements = script.split(";")
    assert run_statements(node.connection_string, statements) == run_statements(postgres_database, statements)


def test_queries_and_portals_get_the_same_messages(postgres_database, node):
    def make_execute(name, row_count):
        return make_message(b"E", name + b"\0" + struct.pack("!i", row_count))

    def make_portal(name, query):
        return make_message(b"P", b"\0" + query.encode() + bytes(3)) + make_message(b"B", name + bytes(8))

    def collect_replies(connection_string):
        with open_session_socket(connection_string) as session_socket:
            client = Client(session_socket)
            return [
                client.run_simple_query([ROWS, "SELECT 2", ROWS]),
                client.run_with_sync([ROWS, FAILING_ROWS, "SELECT 3"])[-2:],
                client.run_simple_query([FAILING_ROWS, "SET application_name = 'skipped'"])[-2:],
                client.run_simple_query(["SHOW application_name"]),
                client.send_packet(make_portal(b"", ROWS) + make_execute(b"", 7000) * 2 + SYNC),
                client.run_simple_query(["BEGIN"]),
                client.send_packet(make_portal(b"a", ROWS) + make_portal(b"b", ROWS)
                                   + make_execute(b"a", 1) + SYNC),
                *(client.send_packet(make_execute(name, row_count) + SYNC)
                  for row_count in (2, 7001, 9000, 0, 0) for name in (b"a", b"b")),
            ]

    assert collect_replies(node.connection_string) == collect_replies(postgres_database)


@pytest.mark.parametrize("row_count", [0, 3, 5000])
@pytest.mark.parametrize("copy_format", ["text", "csv", "binary"])
def test_copy_writes_and_reads_the_same_data(postgres_database, node, unique_name, copy_format, row_count):
    def export_rows(connection, source):
        with connection.cursor().copy(f"COPY {source} TO STDOUT (FORMAT {copy_format})") as copy:
            return [bytes(block) for block in copy]

    query = TYPED_ROWS.format(row_count)
    with psycopg.connect(postgres_database, options="-c TimeZone=UTC") as postgres:
        expected_blocks = export_rows(postgres, f"({query})")
    with node.connect() as connection:
        assert export_rows(connection, f"({query})") == expected_blocks
        connection.execute(f"CREATE TABLE {unique_name} (a INT, b BIGINT, c NUMERIC(12, 2), d FLOAT8, e BOOL,"
                           "f TEXT, g BYTEA, h DATE, i TIMESTAMPTZ, j UUID, k INT[], l JSONB)")
        with connection.cursor().copy(f"COPY {unique_name} FROM STDIN (FORMAT {copy_format})") as copy:
            copy.write(b"".join(expected_blocks))
        assert export_rows(connection, unique_name) == expected_blocks


def test_asyncpg_copies_records(node, table):
    async def copy_records():
        client = await asyncpg.connect(node.connection_string.split("?")[0])
        status = await client.copy_records_to_table(table, records=[(1, "a"), (2, None)])
        await client.close()
        return status

    assert asyncio.run(copy_records()) == "COPY 2"
    assert node.query(f"TABLE {table}") == [(1, "a"), (2, None)]


def test_cursor_without_scroll_stops_storing_rows(node):
    with node.connect(autocommit=False) as connection:
        connection.execute("DECLARE c CURSOR FOR SELECT g, repeat('x', 100000)"
                           " FROM generate_series(1, 2000) g")
        connection.execute("MOVE 500 c")
        assert connection.execute("FETCH ABSOLUTE 2 c").fetchone()[0] == 2
        connection.execute("MOVE 1000 c")
        assert node.get_metric("quorate_temporary_file_bytes") == 0
        with expect_sqlstate("55000"):
            connection.execute("FETCH PRIOR c")


def test_cursor_does_not_see_the_writes_of_its_block(node, numbers):
    with node.connect(autocommit=False) as connection:
        with connection.cursor("rows") as cursor:
            cursor.execute(f"SELECT id, value, random(), now() FROM {numbers}")
            for row_count in range(0, ROW_COUNT, 10_000):
                connection.execute(f"UPDATE {numbers} SET value = value + 1")
                assert [row[:2] for row in cursor.fetchmany(10_000)] == [
                    (row_count + number + 1, 0) for number in range(10_000)]
    assert node.query(f"SELECT min(value), max(value) FROM {numbers}") == [(3, 3)]


@pytest.mark.parametrize("fetched_count, changed_id, sqlstate", [
    (20_000, 19_000, "40001"), (100, ROW_COUNT, None), (ROW_COUNT + 1, ROW_COUNT + 1, "40001")])
def test_commit_checks_the_fetched_rows(node, numbers, table, fetched_count, changed_id, sqlstate):
    with node.connect(autocommit=False) as connection:
        connection.execute(f"DECLARE c CURSOR FOR SELECT * FROM {numbers}")
        connection.execute(f"FETCH {fetched_count} c")
        connection.execute(f"INSERT INTO {table} VALUES (1, 'summary')")
        node.query(f"INSERT INTO {numbers} VALUES ({changed_id}, 1) ON CONFLICT (id) DO UPDATE SET value = 1")
        with expect_sqlstate(sqlstate) if sqlstate else contextlib.nullcontext():
            connection.commit()
    assert len(node.query(f"TABLE {table}")) == (0 if sqlstate else 1)


@pytest.mark.parametrize("autocommit", [True, False])
def test_timeout_and_cancellation_stop_an_endless_result(node, autocommit):
    for is_cancelled in (True, False):
        options = f"-c statement_timeout={0 if is_cancelled else 300}"
        with node.connect(autocommit, options=options) as connection, connection.cursor() as cursor:
            with expect_sqlstate("57014"), cursor.copy(f"COPY ({ENDLESS_ROWS}) TO STDOUT") as copy:
                assert bytes(copy.read()).startswith(b"1\t")
                if is_cancelled:
                    connection.cancel()
                while copy.read():
                    pass
            connection.rollback()


@pytest.mark.parametrize("prefix", ["", "BEGIN;"])
@pytest.mark.parametrize("last_message", [b"", make_message(b"X", b"")], ids=["reset", "terminate"])
def test_endless_result_ends_with_its_connection(node, prefix, last_message):
    with open_session_socket(node.connection_string) as session_socket:
        session_socket.sendall(make_message(b"Q", f"{prefix}{ENDLESS_ROWS}\0".encode()) + last_message)
        wait_until(lambda: node.get_metric("quorate_result_streams") == 1, "the stream is open")
