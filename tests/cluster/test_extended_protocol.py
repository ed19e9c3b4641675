"""Descriptions, skipped messages, cancellation and disconnection in the extended query protocol."""

import asyncio
import datetime
import decimal
import socket
import struct
import time
import uuid

import asyncpg
import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from support.protocol import (FLUSH, SYNC, Client, make_execution, make_message, make_query,
                              open_session_socket)
from support.sql import ENDLESS_QUERY, expect_sqlstate, receive_outcomes, send_commands
from support.waiting import wait_until

EXECUTE = make_message(b"E", bytes(5))


def make_parse(text, name=b""):
    return make_message(b"P", name + b"\0" + text.encode() + bytes(3))


def make_bind(name=b""):
    return make_message(b"B", b"\0" + name + bytes(7))


def list_errors(replies):
    return [reply_type for reply_type, _ in replies if len(reply_type) > 1]


def list_ids(connection, table):
    return [row[0] for row in connection.execute(f"SELECT id FROM {table} ORDER BY id")]


async def connect_asyncpg(node):
    options = conninfo_to_dict(node.connection_string)
    return await asyncpg.connect(database=options.pop("dbname"),
                                 **{key: options[key] for key in ("host", "port", "user", "password")})


@pytest.fixture
def client(cluster):
    with open_session_socket(cluster.nodes[-1].connection_string) as session_socket:
        yield Client(session_socket)


@pytest.mark.parametrize("consistency", ["linearizable", "session"])
def test_description_covers_an_acknowledged_migration(start_cluster, consistency):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "200")
    master = cluster.wait_for_master_in("a")
    amount = decimal.Decimal("12.75")

    async def insert_after_migration():
        far_client = await connect_asyncpg(cluster.get_node("c1"))
        await far_client.execute(f"CREATE TABLE t (amount INT); SET quorate.read_consistency = {consistency}")
        master.query("DROP TABLE t; CREATE TABLE t (amount NUMERIC(10, 2))")
        await far_client.execute("INSERT INTO t VALUES ($1)", amount)
        await far_client.close()

    asyncio.run(insert_after_migration())
    assert master.query("SELECT * FROM t") == [(amount,)]


def test_binary_parameter_keeps_its_described_type(cluster, unique_name):
    async def insert_after_migration():
        client = await connect_asyncpg(cluster.nodes[-1])
        await client.execute(f"CREATE TABLE {unique_name} (at TIMESTAMPTZ); SET TIME ZONE 'Asia/Tokyo'")
        insert = await client.prepare(f"INSERT INTO {unique_name} VALUES ($1)")
        await client.execute(f"DROP TABLE {unique_name}; CREATE TABLE {unique_name} (at TIMESTAMP)")
        await insert.fetch(datetime.datetime(2026, 1, 1, 1, tzinfo=datetime.timezone.utc))
        return await client.fetchval(f"SELECT at FROM {unique_name}")

    assert asyncio.run(insert_after_migration()) == datetime.datetime(2026, 1, 1, 10)


def test_text_parameter_keeps_its_inferred_type(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (at TIMESTAMPTZ)")
    connection.pgconn.prepare(b"s", f"INSERT INTO {unique_name} VALUES ($1)".encode())
    connection.pgconn.exec_(f"DROP TABLE {unique_name}; CREATE TABLE {unique_name} (at TEXT)".encode())
    connection.pgconn.exec_prepared(b"s", [b"2025-01-01"])
    assert connection.execute(f"SELECT at FROM {unique_name}").fetchall() == [("2025-01-01 00:00:00+00",)]


def test_inferred_type_covers_an_acknowledged_migration(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "200")
    master = cluster.wait_for_master_in("a")
    with cluster.get_node("c1").connect() as far_client, master.connect() as near_client:
        far_client.execute("CREATE TABLE t (code INT)")
        near_client.execute("DROP TABLE t; CREATE TABLE t (code TEXT)")
        far_client.pgconn.prepare(b"s", b"INSERT INTO t VALUES ($1)")
        for _ in range(2):
            far_client.pgconn.exec_prepared(b"s", [b"007"])
    assert master.query("SELECT * FROM t") == [("007",)] * 2


def test_prepared_columns_cover_an_acknowledged_migration(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "200")
    master = cluster.wait_for_master_in("a")
    with cluster.get_node("c1").connect() as far_client, master.connect() as near_client:
        for statement in ("SELECT * FROM t", "DELETE FROM t RETURNING *"):
            far_client.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT)")
            near_client.execute("ALTER TABLE t ADD note TEXT")
            for _ in range(3):
                assert len(far_client.execute(statement, prepare=True).description) == 2


@pytest.mark.parametrize("has_former_table", [False, True])
def test_request_that_was_prepared_before_its_table_works_afterwards(connection, unique_name,
                                                                     has_former_table):
    if has_former_table:
        connection.execute(f"CREATE TABLE {unique_name} (id INT); DROP TABLE {unique_name}")
    request = f"INSERT INTO {unique_name} VALUES ($1) RETURNING * WITH (request_id = '{unique_name}')"
    connection.pgconn.prepare(b"s", request.encode())
    assert b"does not exist" in connection.pgconn.exec_prepared(b"s", [b"007"]).error_message
    connection.execute(f"CREATE TABLE {unique_name} (code TEXT)")
    result = connection.pgconn.exec_prepared(b"s", [b"007"])
    assert result.error_message == b""
    assert result.get_value(0, 0) == b"007"


@pytest.mark.parametrize("first_state", ["missing table", "dropped table", "retry"])
def test_execution_is_refused_if_an_earlier_portal_had_other_columns(client, connection, unique_name,
                                                                     first_state):
    def run_request(request_id, prefix=b"", describe=b""):
        value = f"{unique_name}-{request_id}".encode()
        bind = make_message(b"B", b"\0s\0" + struct.pack("!HHI", 0, 1, len(value)) + value + bytes(2))
        return list_errors(client.send_packet(prefix + bind + describe + EXECUTE + SYNC))

    request = f"INSERT INTO {unique_name} VALUES (1) RETURNING id WITH (request_id = {{}})"
    creation = f"CREATE TABLE IF NOT EXISTS {unique_name} (id DOUBLE PRECISION)"
    if first_state != "missing table":
        for statement in (f"CREATE TABLE {unique_name} (id BIGINT)", request.format(f"'{unique_name}-retry'"),
                          f"DROP TABLE {unique_name}"):
            client.run_simple_query([statement])
    if first_state == "retry":
        client.run_simple_query([creation])
    # pgJDBC describes only the first portal of a named statement.
    describe = make_message(b"D", b"P\0")
    errors = run_request(first_state, make_parse(request.format("$1"), b"s"), describe)
    assert errors == ([] if first_state == "retry" else ["42P01"])
    client.run_simple_query([creation])
    assert (run_request("new"), list_ids(connection, unique_name)) == (["0A000"], [])
    assert (run_request("new", describe=describe), list_ids(connection, unique_name)) == ([], [1])


def test_command_that_commits_is_not_refused_as_a_retry(client, connection, table):
    procedure = (f"CREATE OR REPLACE PROCEDURE {table}(id INT) AS $$ "
                 f"INSERT INTO {table} VALUES (:id, 'x') RETURNING {{}} $$")
    calls = [f"CALL {table}({key}) WITH (request_id = '{table}-{key}')" for key in (1, 2)]
    client.run_simple_query([procedure.format("id"), calls[0], procedure.format("value")])
    assert list_errors(client.run_with_sync(calls)) == ["40003"]
    assert list_errors(client.run_with_sync(calls)) == ["22023"]
    assert list_ids(connection, table) == [1, 2]


def test_first_attempt_that_races_with_a_migration_gets_a_truthful_error(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "200")
    master = cluster.wait_for_master_in("a")
    far_address = cluster.get_node("c1").connection_string
    with open_session_socket(far_address) as session_socket, master.connect() as near_client:
        far_client = Client(session_socket)
        for change in ("ADD extra INT", "DROP note"):
            far_client.run_simple_query(["DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT, note TEXT)"])
            request = f"INSERT INTO t (id) VALUES (1) RETURNING * WITH (request_id = '{change}')"
            far_client.send_packet(make_parse(request, change.encode()) + SYNC)
            near_client.execute(f"ALTER TABLE t {change}")
            errors = list_errors(far_client.send_packet(make_bind(change.encode()) + EXECUTE + SYNC))
            assert (errors, list_ids(near_client, "t")) in [(["40003"], [1]), (["0A000"], [])]


def test_retry_gets_its_first_row_after_a_column_was_added(cluster, connection, table):
    async def insert_row():
        client = await connect_asyncpg(cluster.nodes[-1])
        return tuple(await client.fetchrow(
            f"INSERT INTO {table} (id, value) VALUES (1, 'x') RETURNING * WITH (request_id = $1)", table))

    assert asyncio.run(insert_row()) == (1, "x")
    connection.execute(f"ALTER TABLE {table} ADD COLUMN note TEXT")
    assert asyncio.run(insert_row()) == (1, "x", None)


@pytest.mark.parametrize("change", ["DROP PROCEDURE {}",
                                    "CREATE OR REPLACE PROCEDURE {}(a TEXT, b TEXT) AS $$ SELECT :a, :b $$"])
def test_described_retry_outlasts_its_procedure(cluster, connection, table, change):
    async def call_procedure(request_id):
        client = await connect_asyncpg(cluster.nodes[-1])
        return await client.fetchval(f"CALL {table}($1) WITH (request_id = $2)", 5, request_id)

    connection.execute(f"CREATE PROCEDURE {table}(id INT) AS $$ "
                       f"INSERT INTO {table} VALUES (:id, 'x') RETURNING id $$")
    assert asyncio.run(call_procedure(table)) == 5
    connection.execute(change.format(table))
    assert asyncio.run(call_procedure(table)) == 5
    with pytest.raises(asyncpg.UndefinedFunctionError):
        asyncio.run(call_procedure(f"{table}-new"))


@pytest.mark.parametrize("statement", [
    "INSERT INTO {0} (id) VALUES ($1) RETURNING id", "CALL {0}($1)",
    "INSERT INTO {0} (id) SELECT id FROM {0}_view WHERE id = $1 RETURNING id"])
@pytest.mark.parametrize("change", [
    "DROP TABLE {0}", "ALTER TABLE {0} RENAME TO {0}_old", "ALTER TABLE {0} RENAME id TO number",
    "DROP VIEW {0}_view; DROP TABLE {0}; DROP PROCEDURE {0}; CREATE TABLE {0} (a TEXT); DROP TABLE {0}"])
def test_described_retry_outlasts_its_table(cluster, connection, unique_name, statement, change):
    async def send_request(request_id):
        client = await connect_asyncpg(cluster.nodes[-1])
        return await client.fetchval(statement.format(unique_name) + " WITH (request_id = $2)", 5, request_id)

    connection.execute("""
        CREATE TABLE {0} (id INT); CREATE VIEW {0}_view AS SELECT 2 + 3 AS id;
        CREATE PROCEDURE {0}(id INT) AS $$ INSERT INTO {0} (id) VALUES (:id) RETURNING id $$
        """.format(unique_name))
    assert asyncio.run(send_request(unique_name)) == 5
    connection.execute(change.format(unique_name))
    assert asyncio.run(send_request(unique_name)) == 5
    with pytest.raises(asyncpg.SyntaxOrAccessError, match="does not exist"):
        asyncio.run(send_request(f"{unique_name}-new"))


@pytest.mark.parametrize("clause, change", [
    ("", "ALTER TABLE {} DROP note"), ("ON CONFLICT ON CONSTRAINT {}_pkey DO NOTHING", "DROP TABLE {}")])
def test_described_retry_outlasts_a_column_or_key(cluster, connection, unique_name, clause, change):
    async def insert_row():
        client = await connect_asyncpg(cluster.nodes[-1])
        return await client.execute(f"INSERT INTO {unique_name} VALUES ($1, $2) {clause.format(unique_name)} "
                                    "WITH (request_id = $3)", 1, "x", unique_name)

    connection.execute(f"CREATE TABLE {unique_name} (id INT PRIMARY KEY, note TEXT)")
    assert asyncio.run(insert_row()) == "INSERT 0 1"
    connection.execute(change.format(unique_name))
    assert asyncio.run(insert_row()) == "INSERT 0 1"


def test_retry_of_copy_outlasts_its_table(connection, table):
    for _ in range(2):
        with connection.cursor() as cursor:
            with cursor.copy(f"COPY {table} FROM STDIN WITH (request_id '{table}')") as copy:
                copy.write_row([1, "x"])
            assert cursor.rowcount == 1
        connection.execute(f"DROP TABLE IF EXISTS {table}")


def test_former_types_do_not_convert_a_new_request(cluster, connection, unique_name):
    request = f"INSERT INTO {unique_name} (amount) VALUES ($1) WITH (request_id = '{unique_name}')"
    connection.execute(f"CREATE TABLE {unique_name} (id INT, amount INT)")
    connection.execute(f"ALTER TABLE {unique_name} DROP amount")

    async def insert_around_migration():
        client = await connect_asyncpg(cluster.nodes[-1])
        with pytest.raises(asyncpg.UndefinedColumnError):
            await client.execute(request, 12)
        connection.execute(f"ALTER TABLE {unique_name} ADD amount FLOAT8")
        await client.execute(request, 12.75)
        return await client.fetchval(f"SELECT amount FROM {unique_name}")

    assert asyncio.run(insert_around_migration()) == 12.75


def test_retry_of_a_migration_gets_its_first_results(client, table):
    statements = [f"CREATE TABLE {table}_new (id INT)", f"INSERT INTO {table}_new SELECT id FROM {table}",
                  f"DROP TABLE {table}", f"ALTER TABLE {table}_new RENAME TO {table}"]
    batch = [f"{text} WITH (request_id = '{table}-{index}')" for index, text in enumerate(statements)]
    first_replies = client.run_with_sync(batch)
    assert list_errors(first_replies) == []
    assert client.run_with_sync(batch) == first_replies


def test_batch_with_a_schema_change_runs_only_on_the_master(client, connection, table):
    batch = [f"CREATE TABLE {table}_new (id INT)", f"DELETE FROM {table} RETURNING id", "SELECT 1"]
    client.socket.sendall(b"".join(map(make_execution, batch)))
    time.sleep(0.5)
    connection.execute(f"INSERT INTO {table} VALUES (1, 'x')")
    assert list_errors(client.send_packet(SYNC)) == []
    assert list_ids(connection, table) == []


@pytest.mark.parametrize("is_pipelined", [False, True])
def test_skipped_parse_does_not_run(client, connection, table, is_pipelined):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'x')")
    first = make_execution(f"INSERT INTO {table} VALUES (1, 'y')") + make_parse(f"DELETE FROM {table}") + SYNC
    second = make_bind() + EXECUTE + SYNC
    assert list_errors(client.send_packet(first + second if is_pipelined else first)) == ["23505"]
    assert list_errors(client.send_packet(b"" if is_pipelined else second)) == ["26000"]
    assert list_ids(connection, table) == [1]


@pytest.mark.parametrize("removal", [make_execution("DEALLOCATE s"), make_execution("DEALLOCATE ALL"),
                                     make_message(b"C", b"Ss\0")], ids=["one", "all", "close"])
@pytest.mark.parametrize("divisor, expected_errors", [(0, []), (1, ["26000"])])
def test_skipped_removal_keeps_the_statement(client, removal, divisor, expected_errors):
    client.send_packet(make_parse("SELECT 1", b"s") + SYNC)
    client.send_packet(make_execution(f"SELECT 1 / count(*) / {divisor}") + removal + SYNC)
    assert list_errors(client.send_packet(make_bind(b"s") + EXECUTE + SYNC)) == expected_errors


def test_finished_write_portal_does_not_run_again(client, table):
    replies = client.send_packet(make_execution(f"INSERT INTO {table} VALUES (1, 'x')") + EXECUTE + SYNC)
    assert list_errors(replies) == ["55000"]


def test_default_does_not_change_the_access_mode_of_a_block(connection, table):
    connection.execute("SET default_transaction_read_only = on")
    connection.execute("BEGIN; SET default_transaction_read_only = off")
    with expect_sqlstate("25006"):
        connection.execute(f"DELETE FROM {table}")


def test_rollback_to_undoes_read_only_and_keeps_the_reads(cluster, connection, table):
    for statement in ("BEGIN", "SAVEPOINT s", "SET TRANSACTION READ ONLY", f"SELECT * FROM {table}",
                      "ROLLBACK TO s", f"INSERT INTO {table} VALUES (1, 'x')"):
        connection.execute(statement)
    cluster.nodes[0].query(f"INSERT INTO {table} VALUES (2, 'y')")
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")


def test_large_float4_parameter_keeps_its_value(connection):
    result = connection.pgconn.exec_params(b"SELECT $1::bigint", [struct.pack("!f", 2**30)], [700], [1])
    assert result.get_value(0, 0) == b"1073741824"


def test_uuid_is_one_request_id_in_both_formats(connection, table):
    request_id = uuid.uuid4()
    for placeholder in ("%b", "%t"):
        connection.execute(f"INSERT INTO {table} VALUES (1, 'x') WITH (request_id = {placeholder})",
                           [request_id])
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        for placeholder in ("%b", "%t"):
            with connection.transaction():
                connection.execute(f"SELECT set_config('quorate.request_id', {placeholder}, true)",
                                   [uuid.UUID(int=request_id.int ^ 1)])
                connection.execute(f"DELETE FROM {table}")


@pytest.mark.parametrize("prefix, count", [("", 3), ("INSERT INTO {} (id) ", 300)])
def test_cancel_stops_the_commands_that_wait(connection, table, prefix, count):
    send_commands(connection, [prefix.format(table) + ENDLESS_QUERY]
                  + [f"INSERT INTO {table} VALUES ({index}, 'x') RETURNING id" for index in range(count)])
    time.sleep(1)
    connection.cancel()
    assert {outcome.sqlstate for outcome in receive_outcomes(connection, count + 1)} == {"57014"}
    assert list_ids(connection, table) == []


def test_cancel_stops_copy(connection, table):
    with expect_sqlstate("57014"), connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write("1\tx\n")
        connection.cancel()
        time.sleep(0.5)
    assert list_ids(connection, table) == []


def test_commands_before_terminate_commit(client, connection, table):
    commands = [make_execution(f"INSERT INTO {table} VALUES ({index}, 'x')") + SYNC for index in range(20)]
    client.socket.sendall(b"".join(commands) + make_message(b"X", b""))
    client.socket.shutdown(socket.SHUT_RDWR)
    wait_until(lambda: len(list_ids(connection, table)) == 20, "the commands have committed")


def test_disconnection_is_noticed_behind_unread_input(client):
    client.socket.sendall(make_query(f"SET statement_timeout = '10min'; {ENDLESS_QUERY}")
                          + make_query(f"SELECT 1 /* {'x' * 70_000} */"))
    time.sleep(0.5)
    client.socket.shutdown(socket.SHUT_WR)
    assert client.socket.recv(1) == b""


def test_cursor_has_the_rows_as_of_its_opening(cluster, connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'x')")

    async def drain_table():
        client = await connect_asyncpg(cluster.nodes[-1])
        async with client.transaction():
            cursor = await client.cursor(f"SELECT id FROM {table}")
            await client.execute(f"DELETE FROM {table}; SAVEPOINT s")
            inner_cursor = await client.cursor(f"SELECT id FROM {table}")
            await client.execute("ROLLBACK TO s")
            with pytest.raises(asyncpg.InvalidCursorNameError):
                await inner_cursor.fetch(10)
            await client.execute("ROLLBACK TO s")
            return [tuple(row) for row in await cursor.fetch(10)]

    assert asyncio.run(drain_table()) == [(1,)]
    assert list_ids(connection, table) == []


@pytest.mark.parametrize("is_fetched", [False, True])
def test_error_of_a_cursor_comes_with_its_first_fetch(client, connection, table, is_fetched):
    client.run_simple_query(["BEGIN"])
    client.send_packet(make_parse(f"SELECT 1 / count(*) FROM {table}")
                       + make_message(b"B", b"cursor" + bytes(8)) + SYNC)
    assert list_errors(client.run_simple_query([f"INSERT INTO {table} VALUES (1, 'x')"])) == []
    if is_fetched:
        replies = client.send_packet(make_message(b"E", b"cursor" + bytes(5)) + SYNC)
        assert replies == [("22012", b""), ("Z", b"E")]
    assert list_errors(client.run_simple_query(["COMMIT"])) == []
    assert list_ids(connection, table) == ([] if is_fetched else [1])


def make_delete_after_failing_cursor(table):
    return (make_parse(f"SELECT 1 / (id - 1) FROM {table}") + make_message(b"B", b"cursor" + bytes(8))
            + make_message(b"D", b"Pcursor\0") + make_execution(f"DELETE FROM {table}"))


@pytest.mark.parametrize("statements", [[], ["BEGIN", "COMMIT"], ["BEGIN"]])
def test_portal_that_is_never_executed_fails_no_batch(client, connection, table, statements):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'x')")
    client.socket.sendall(make_delete_after_failing_cursor(table)
                          + b"".join(map(make_execution, statements)) + SYNC)
    assert [next(client.messages)[0] for _ in range(3)] == ["1", "2", "T"]
    assert list_errors(client.send_packet(b"") + client.run_simple_query(["COMMIT"])) == []
    assert list_ids(connection, table) == []


@pytest.mark.parametrize("has_flush, is_fetched", [(True, False), (True, True), (False, True)])
def test_cursor_fails_its_batch_only_if_it_is_fetched(client, connection, table, has_flush, is_fetched):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'x')")
    client.socket.sendall(make_delete_after_failing_cursor(table))
    if has_flush:
        assert client.send_packet(FLUSH, completion_count=1) == [("C", b"DELETE 1\0")]
    replies = client.send_packet((make_message(b"E", b"cursor" + bytes(5)) if is_fetched else b"") + SYNC)
    assert list_errors(replies) == (["22012"] if is_fetched else [])
    assert list_ids(connection, table) == ([1] if is_fetched else [])


def test_error_of_a_cursor_keeps_the_last_rowid(client, connection, table):
    client.run_simple_query(["BEGIN", f"INSERT INTO {table} VALUES (1, 'x')"])
    client.send_packet(make_parse(f"SELECT 1 / (id - 1) FROM {table}")
                       + make_message(b"B", b"cursor" + bytes(8)) + SYNC)
    client.run_simple_query([f"INSERT INTO {table} VALUES (last_insert_rowid() + changes(), 'y')", "COMMIT"])
    assert list_ids(connection, table) == [1, 2]


def test_read_only_block_stays_read_only(connection, table):
    connection.execute(f"CREATE PROCEDURE {table}() AS $$ SELECT 1 $$; "
                       f"CREATE VIEW {table}_job AS SELECT enqueue('{table}')")
    connection.execute(f"BEGIN; DELETE FROM {table}; SET TRANSACTION READ ONLY; SAVEPOINT s")
    with expect_sqlstate("25006"):
        connection.execute(f"SELECT * FROM {table}_job")
    connection.execute("ROLLBACK TO s")
    with expect_sqlstate("25001"):
        connection.execute("SET TRANSACTION READ WRITE")
