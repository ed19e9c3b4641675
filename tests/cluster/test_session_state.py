"""A session commits what it reports, once, and runs each statement with the settings that preceded it."""

import contextlib
import time

import psycopg
import pytest
from psycopg import errors

from support.protocol import SYNC, Client, make_message, make_query, open_session_socket

NUMBERS = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {})"
SLOW_QUERY = NUMBERS.format(3_000_000) + " SELECT count(*) FROM numbers"
UNREACHED_INDEX = 10**12


@pytest.fixture
def items(connection, unique_name):
    """The name of a table. The view <name>_job queues a job that inserts a row."""
    connection.execute(f"CREATE TABLE {unique_name} (id SERIAL PRIMARY KEY, amount INT)")
    connection.execute(f"CREATE PROCEDURE {unique_name}_add() AS $$ "
                       f"INSERT INTO {unique_name} (amount) VALUES (1) $$")
    connection.execute(f"CREATE VIEW {unique_name}_job AS SELECT enqueue('{unique_name}_add')")
    return unique_name


def count_rows(connection, table_name):
    return connection.execute(f"SELECT count(*) FROM {table_name}").fetchone()[0]


def test_block_commits_a_write_in_a_view(connection, items):
    with connection.transaction():
        job_id, = connection.execute(f"SELECT * FROM {items}_job").fetchone()
    assert connection.execute("SELECT job_state(%s)", [job_id]).fetchone() != (None,)


@pytest.mark.parametrize("messages", [
    ["{}"], ["{}; SELECT 1"], ["BEGIN", "{}; COMMIT"], ["BEGIN", "SELECT 1", "{}; COMMIT"],
    ["{}; SET application_name = 'a'"]])
def test_query_commits_a_write_in_a_view(connection, items, messages):
    for message in messages:
        cursor = connection.execute(message.format(f"SELECT * FROM {items}_job"))
    assert connection.execute("SELECT job_state(%s)", cursor.fetchone()).fetchone() != (None,)


def test_pipelined_reads_follow_a_write_in_a_view(connection, items):
    connection.execute(f"CREATE VIEW {items}_key AS SELECT nextval('{items}_id_seq')")
    queries = [f"SELECT * FROM {items}_key", "SELECT 0", f"SELECT * FROM {items}_key",
               f"SELECT nextval('{items}_id_seq')"]
    connection.pgconn.enter_pipeline_mode()
    for query in queries:
        connection.pgconn.send_query_params(query.encode(), [])
        connection.pgconn.pipeline_sync()
    results = [connection.pgconn.get_result() for _ in range(3 * len(queries))]  # Rows, None and Sync.
    connection.pgconn.exit_pipeline_mode()
    assert [result.get_value(0, 0) for result in results[::3]] == [b"1", b"0", b"2", b"3"]


def test_request_id_covers_a_block_that_only_writes_in_a_view(connection, items):
    block = f"BEGIN; SET LOCAL quorate.request_id = '{items}'; SELECT * FROM {items}_job; COMMIT"
    connection.execute(block)
    with pytest.raises(errors.InvalidParameterValue):
        connection.execute(block)


@pytest.mark.parametrize("query", ["SELECT * FROM {}_job", "BEGIN; SELECT * FROM {}_job; COMMIT",
                                   "CALL {}_add()"])
def test_read_only_session_cannot_write_indirectly(connection, items, query):
    connection.execute("SET default_transaction_read_only = on")
    with pytest.raises(errors.ReadOnlySqlTransaction):
        connection.execute(query.format(items))


def test_block_commits_after_a_read_only_savepoint_refused_a_view(connection, items):
    connection.execute("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY")
    with pytest.raises(errors.ReadOnlySqlTransaction):
        connection.execute(f"SELECT * FROM {items}_job")
    connection.execute(f"ROLLBACK TO s; INSERT INTO {items} (amount) VALUES (2); COMMIT")
    assert connection.execute(f"SELECT amount FROM {items}").fetchall() == [(2,)]


def test_node_local_read_in_a_read_only_savepoint_is_no_conflict(connection, items):
    connection.execute("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; SELECT * FROM quorate_statements")
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute(f"ROLLBACK TO s; INSERT INTO {items} (amount) VALUES (2); COMMIT")


def test_retry_does_not_repeat_a_write_in_a_view(connection, items):
    batch = f"INSERT INTO {items} VALUES (100, 2) WITH (request_id = '{items}'); SELECT * FROM {items}_job"
    connection.execute(batch)
    with pytest.raises(errors.InvalidParameterValue):
        connection.execute(batch)


def test_rollback_to_keeps_the_request_id(connection, items):
    block = (f"BEGIN; SAVEPOINT s; SET LOCAL quorate.request_id = '{items}'; ROLLBACK TO s; "
             f"INSERT INTO {items} (amount) VALUES (1)")
    connection.execute(f"{block}; COMMIT")
    with pytest.raises(errors.InvalidParameterValue):
        connection.execute(f"{block}; COMMIT")  # A block that arrives whole is rolled back.
    with pytest.raises(errors.InvalidParameterValue):
        connection.execute(block)
    with pytest.raises(errors.InvalidParameterValue):
        connection.execute(f"ROLLBACK TO s; INSERT INTO {items} (amount) VALUES (1)")
    assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    assert count_rows(connection, items) == 1


@pytest.mark.parametrize("change", ["SET LOCAL quorate.request_id = 'second'", "RESET quorate.request_id"])
def test_request_id_cannot_change(connection, change):
    connection.execute("BEGIN; SET LOCAL quorate.request_id = 'one'; SET LOCAL quorate.request_id = 'one'")
    with pytest.raises(errors.ActiveSqlTransaction):
        connection.execute(change)


@pytest.mark.parametrize("script", [
    "BEGIN; SET LOCAL app.x = 1; COMMIT", "BEGIN; SET app.x = 1; ROLLBACK", "SET app.x = 1; RESET ALL",
    "BEGIN; SAVEPOINT s; SET app.x = 1; ROLLBACK TO s"])
def test_custom_setting_stays_defined(connection, script):
    query = "SELECT current_setting('app.x', true)"
    assert connection.execute(query).fetchone() == (None,)
    connection.execute(script)
    assert connection.execute(query).fetchone() == connection.execute("SHOW app.x").fetchone() == ("",)


def test_date_style_keeps_its_field_order(connection):
    for value, expected in [("'ISO, DMY'", "ISO, DMY"), ("ISO", "ISO, DMY"), ("ymd", "ISO, YMD"),
                            ("European, ISO", "ISO, DMY"), ("""'"ISO", "YMD"'""", "ISO, YMD"),
                            ("DEFAULT", "ISO, MDY")]:
        connection.execute(f"SET DateStyle = {value}")
        assert connection.execute("SHOW DateStyle").fetchone() == (expected,)
        assert connection.info.parameter_status("DateStyle") == expected
    for value in ["ISO, German", "ISO, DMY, MDY"]:
        with pytest.raises(errors.InvalidTextRepresentation):
            connection.execute(f"SET DateStyle = '{value}'")


@pytest.mark.parametrize("order", ["DMY", "YMD"])
def test_date_that_depends_on_another_field_order_is_refused(connection, unique_name, order):
    connection.execute(f"CREATE TABLE {unique_name} (day DATE, source TEXT)")
    connection.execute(f"INSERT INTO {unique_name} VALUES (NULL, '01/02/2026')")

    def copy_date():
        with connection.cursor().copy(f"COPY {unique_name} (day) FROM STDIN") as copy:
            copy.write("01/02/2026\n")

    conversions = [
        lambda: connection.execute("SELECT '01/02/2026'::date"),
        lambda: connection.execute("SELECT %s::timestamp", ["01.02.2026 10:00"]),
        lambda: connection.execute("SELECT '{01/02/2026}'::date[]"),
        lambda: connection.execute("SELECT '03 Feb 04'::date"),
        lambda: connection.execute(f"INSERT INTO {unique_name} (day) VALUES (%s)", ["01/02/2026"]),
        lambda: connection.execute(f"UPDATE {unique_name} SET day = source::date"),
        copy_date]
    for convert in conversions * 3:  # Their plans are then cached.
        convert()
    connection.execute(f"SET DateStyle = {order}; SET TimeZone = 'Europe/Paris'")
    for convert in conversions:
        with pytest.raises(errors.FeatureNotSupported, match="DateStyle"):
            convert()
    query = "SELECT '2026/02/01'::date::text, '1 Feb 2026 10:00'::timestamptz::text"
    assert connection.execute(query).fetchone() == ("2026-02-01", "2026-02-01 10:00:00+01")
    connection.execute("RESET ALL")
    assert connection.execute("SELECT '01/02/2026'::date::text").fetchone() == ("2026-01-02",)


def test_read_keeps_its_min_commit_index(connection, items):
    with pytest.raises((errors.QueryCanceled, errors.CannotConnectNow)):
        connection.execute(f"SET statement_timeout = 300; SET quorate.min_commit_index = {UNREACHED_INDEX}; "
                           f"SELECT * FROM {items}; RESET quorate.min_commit_index")


@pytest.mark.parametrize("prefix", ["", "INSERT INTO {} (amount) "])
def test_statement_keeps_its_timeout(connection, items, prefix):
    statement = prefix.format(items) + SLOW_QUERY
    with pytest.raises((errors.QueryCanceled, errors.StatementCompletionUnknown)):
        connection.execute(f"SET statement_timeout = 20; {statement}; RESET statement_timeout")
    connection.execute(f"SET statement_timeout = '20min'; {statement}; SET statement_timeout = 20")


@pytest.mark.parametrize("has_read", [False, True])
@pytest.mark.parametrize("setting", ["min_commit_index = {}", "read_consistency = linearizable"])
def test_open_snapshot_obeys_stricter_settings(cluster, connection, items, setting, has_read):
    with cluster.nodes[-1].connect() as reader:
        assert count_rows(reader, items) == 0
        reader.execute("SET quorate.read_consistency = session")
        reader.execute("BEGIN; SAVEPOINT s")
        if has_read:
            assert count_rows(reader, items) == 0
        connection.execute(f"INSERT INTO {items} (amount) VALUES (1)")
        commit_index, = connection.execute("SHOW quorate.commit_index").fetchone()
        reader.execute("SET quorate." + setting.format(commit_index))
        if has_read:
            with pytest.raises(errors.SerializationFailure):
                count_rows(reader, items)
        else:
            assert count_rows(reader, items) == 1
        reader.execute("ROLLBACK TO s; COMMIT")


def test_commit_compares_the_message_of_fail(cluster, connection, items):
    connection.execute(f"INSERT INTO {items} (amount) VALUES (1)")
    connection.execute("BEGIN; SAVEPOINT s")
    with pytest.raises(errors.RaiseException):
        connection.execute(f"SELECT fail('amount is ' || amount) FROM {items}")
    connection.execute(f"ROLLBACK TO s; INSERT INTO {items} VALUES (100, 5)")
    with cluster.nodes[0].connect() as writer:
        writer.execute(f"UPDATE {items} SET amount = 2")
    with pytest.raises(errors.SerializationFailure):
        connection.execute("COMMIT")


@pytest.mark.parametrize("new_key, expected_count", [(1, 2), (3, 1)])
def test_commit_compares_the_line_of_a_failed_copy(cluster, connection, table, new_key, expected_count):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'x')")
    connection.execute("BEGIN; SAVEPOINT s")
    with pytest.raises(errors.UniqueViolation, match="line 1"):
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write("1\ta\n2\tb\n3\tc\n")
    connection.execute(f"ROLLBACK TO s; INSERT INTO {table} VALUES (100, 'line 1')")
    cluster.nodes[0].query(f"UPDATE {table} SET id = {new_key}")
    with contextlib.suppress(errors.SerializationFailure):
        connection.execute("COMMIT")
    assert count_rows(connection, table) == expected_count


def test_commit_compares_the_value_that_an_error_quotes(cluster, connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'old')")
    connection.execute("BEGIN; SAVEPOINT s")
    with pytest.raises(errors.InvalidTextRepresentation, match="old"):
        connection.execute(f"SELECT value::int FROM {table}")
    connection.execute(f"ROLLBACK TO s; INSERT INTO {table} VALUES (2, 'old')")
    cluster.nodes[0].query(f"UPDATE {table} SET value = 'new'")
    with pytest.raises(errors.SerializationFailure):
        connection.execute("COMMIT")


def test_error_before_commit_keeps_savepoints(connection, items):
    connection.execute(f"BEGIN; INSERT INTO {items} VALUES (1, 1); SAVEPOINT s")
    with pytest.raises(errors.UniqueViolation):
        connection.execute(f"INSERT INTO {items} VALUES (1, 1); COMMIT")
    connection.execute("ROLLBACK TO s; COMMIT")
    assert count_rows(connection, items) == 1


def test_commit_fails_after_a_failed_rollback_to(connection, items):
    connection.execute("BEGIN; SAVEPOINT s")
    connection.execute("SET LOCAL statement_timeout = 500")
    with pytest.raises(errors.QueryCanceled):
        connection.execute(f"INSERT INTO {items} {NUMBERS.format(10**9)} SELECT 1, count(*) FROM numbers")
    with pytest.raises(errors.InvalidSavepointSpecification):
        connection.execute("ROLLBACK TO s")
    with pytest.raises(errors.InFailedSqlTransaction):
        connection.execute("COMMIT")


def test_rendering_error_skips_release(start_cluster):
    cluster = start_cluster("--memory-limit", "256MiB")
    with cluster.nodes[0].connect() as connection:
        connection.execute("CREATE TABLE items (id INT)")
        connection.execute("BEGIN; SAVEPOINT s; INSERT INTO items VALUES (1); SAVEPOINT s")
        with pytest.raises(psycopg.Error, match="reply size"):
            connection.execute(NUMBERS.format(170) + " SELECT zeroblob(100000) FROM numbers; RELEASE s")
        connection.execute("ROLLBACK TO s; COMMIT")
        assert count_rows(connection, "items") == 1


def test_rollback_after_setval_waits_for_unsent_replies(cluster, items):
    def make_fetch(row_count):
        return make_message(b"E", b"p\0" + row_count.to_bytes(4, "big")) + SYNC

    with open_session_socket(cluster.nodes[0].connection_string) as session_socket:
        client = Client(session_socket)
        client.run_simple_query(["BEGIN", f"SELECT setval('{items}_id_seq', 500)"])
        query = NUMBERS.format(12000) + " SELECT printf('%.1000c', 'x') FROM numbers"
        client.send_packet(make_message(b"P", b"\0" + query.encode() + bytes(3))
                           + make_message(b"B", b"p" + bytes(8)) + make_fetch(1))
        session_socket.sendall(make_fetch(11000) + make_fetch(0) + make_query("ROLLBACK"))
        time.sleep(1)  # The replies exceed the socket's buffers while ROLLBACK runs.
        replies = [client.send_packet(b"") for _ in range(3)]
        assert len(replies[0]) == 11001
        assert replies[2] == [("C", b"ROLLBACK\0"), ("Z", b"I")]


@pytest.mark.parametrize("statement", ["SAVEPOINT s", "SET LOCAL quorate.request_id = 'unused'"])
def test_first_query_of_a_block_sees_earlier_writes(cluster, connection, items, statement):
    connection.execute("BEGIN")
    connection.execute(statement)
    cluster.nodes[0].query(f"INSERT INTO {items} (amount) VALUES (1)")
    assert count_rows(connection, items) == 1


def test_null_is_not_a_request_id(connection):
    with pytest.raises(errors.SyntaxError):
        connection.execute("BEGIN; SET LOCAL quorate.request_id = NULL")


@pytest.mark.parametrize("clause", ["FOR UPDATE", "FOR NO KEY UPDATE", "FOR SHARE", "FOR KEY SHARE NOWAIT"])
def test_read_only_block_cannot_lock_rows(connection, table, clause):
    connection.execute("BEGIN READ ONLY")
    with pytest.raises(errors.ReadOnlySqlTransaction):
        connection.execute(f"SELECT id FROM {table} {clause}")


def test_release_restores_the_access_mode_of_its_savepoint(cluster, connection, table):
    connection.execute("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; SET LOCAL app.kept = 'yes'")
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchall() == [(0,)]
    connection.execute("RELEASE s")
    assert connection.execute("SHOW transaction_read_only").fetchall() == [("off",)]
    assert connection.execute("SHOW app.kept").fetchall() == [("yes",)]
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a')")
    cluster.nodes[0].query(f"INSERT INTO {table} VALUES (2, 'b')")
    with pytest.raises(errors.SerializationFailure):  # The commit verifies the read-only part too.
        connection.execute("COMMIT")
