"""psycopg 3 and psycopg2."""

import contextlib
import datetime
import uuid
from decimal import Decimal

import psycopg
import psycopg2
import psycopg2.extras
import pytest

from support.samples import SAMPLE_COLUMNS, SAMPLE_ROW
from support.sql import ENDLESS_QUERY, expect_sqlstate


@pytest.fixture
def legacy_connection(login):
    with contextlib.closing(psycopg2.connect(**login)) as connection:
        psycopg2.extras.register_uuid(conn_or_curs=connection)
        yield connection


def list_ids(connection, table):
    return [row[0] for row in connection.execute(f"SELECT id FROM {table} ORDER BY id")]


@pytest.mark.parametrize("placeholder, is_binary", [("%s", False), ("%t", False), ("%b", True)])
def test_values_round_trip(connection, unique_name, placeholder, is_binary):
    connection.execute(f"CREATE TABLE {unique_name} ({SAMPLE_COLUMNS})")
    rows = [SAMPLE_ROW, (None,) * len(SAMPLE_ROW)]
    placeholders = ", ".join([placeholder] * len(SAMPLE_ROW))
    connection.cursor().executemany(f"INSERT INTO {unique_name} VALUES ({placeholders})", rows)
    assert connection.execute(f"SELECT * FROM {unique_name}", binary=is_binary).fetchall() == rows


def test_list_parameter_and_json(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER, document JSON)")
    connection.execute(f"INSERT INTO {unique_name} VALUES (1, %s)", [psycopg.types.json.Json({"a": [1]})])
    cursor = connection.execute(f"SELECT document FROM {unique_name} WHERE id = ANY(%s)", [[1, 2]])
    assert cursor.fetchall() == [({"a": [1]},)]


def test_nested_transactions_and_prepared_statements(cluster, connection, table):
    with cluster.nodes[2].connect(autocommit=False) as client:
        client.isolation_level = psycopg.IsolationLevel.SERIALIZABLE
        for number in range(10):
            client.execute(f"INSERT INTO {table} VALUES (%s, 'a')", [number])
        client.rollback()
        client.execute(f"INSERT INTO {table} VALUES (%s, 'a')", [1])
        with expect_sqlstate("23505"), client.transaction():
            client.execute(f"INSERT INTO {table} VALUES (%s, 'a')", [2])
            client.execute(f"INSERT INTO {table} VALUES (%s, 'a')", [1])
        client.execute(f"INSERT INTO {table} VALUES (%s, 'a')", [3])
    assert list_ids(connection, table) == [1, 3]


def test_executemany_is_all_or_nothing(connection, table):
    with expect_sqlstate("23505"):
        connection.cursor().executemany(f"INSERT INTO {table} VALUES (%s, 'a')", [[1], [2], [1]])
    cursor = connection.cursor()
    cursor.executemany(f"INSERT INTO {table} VALUES (%s, 'a') RETURNING id", [[4], [5]], returning=True)
    assert [cursor.fetchone(), cursor.nextset() and cursor.fetchone()] == [(4,), (5,)]
    assert list_ids(connection, table) == [4, 5]


def test_pipeline_sees_its_own_schema_change(connection, unique_name):
    with connection.pipeline():
        connection.execute(f"CREATE TABLE {unique_name} (id INTEGER)")
        connection.execute(f"INSERT INTO {unique_name} VALUES (%s)", [7])
    assert list_ids(connection, unique_name) == [7]


def test_statement_sees_a_schema_change_acknowledged_at_another_node(cluster, connection, unique_name):
    with cluster.wait_for_master().connect() as writer:
        writer.execute(f"CREATE TABLE {unique_name} (c0 INTEGER)")
        for number in range(1, 10):
            writer.execute(f"ALTER TABLE {unique_name} ADD COLUMN c{number} INTEGER")
            cursor = connection.execute(f"SELECT * FROM {unique_name} WHERE c0 = %s", [1], prepare=False)
            assert len(cursor.description) == number + 1


def test_schema_change_between_parse_and_bind_does_not_fail_an_unnamed_statement(cluster, connection, table):
    connection.pgconn.prepare(b"", f"SELECT * FROM {table}".encode())
    cluster.nodes[-1].query(f"ALTER TABLE {table} ADD COLUMN extra INTEGER")
    cluster.nodes[-1].query(f"SELECT extra FROM {table}")  # Waits until the node has applied the change.
    assert connection.pgconn.exec_prepared(b"", None).nfields == 3


def test_copy_in_a_block_with_a_request_id(connection, table):
    def upload_rows():
        with connection.transaction():
            connection.execute(f"SET LOCAL quorate.request_id = '{table}'")
            with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                copy.write_row((1, "tab\there"))

    upload_rows()
    with expect_sqlstate("22023"):
        upload_rows()
    with connection.cursor().copy(f"COPY {table} TO STDOUT") as copy:
        assert list(copy.rows()) == [("1", "tab\there")]


def test_block_resumes_after_a_timeout(connection, table):
    with connection.transaction():
        connection.execute(f"INSERT INTO {table} VALUES (1, 'a')")
        with expect_sqlstate("57014"), connection.transaction():
            connection.execute("SET LOCAL statement_timeout = 1000")  # It also limits ROLLBACK TO.
            connection.execute(ENDLESS_QUERY)
        connection.execute(f"INSERT INTO {table} VALUES (2, 'a')")
    assert list_ids(connection, table) == [1, 2]


def test_read_only_block_calls_only_procedures_that_read(connection, table):
    connection.execute(f"CREATE PROCEDURE get_{table}() AS $$ SELECT count(*) FROM {table}; $$")
    connection.execute(f"CREATE PROCEDURE add_{table}() AS $$ INSERT INTO {table} VALUES (1, 'a'); $$")
    connection.read_only = True
    with connection.transaction():
        with expect_sqlstate("25006"), connection.transaction():
            connection.execute(f"CALL add_{table}()")
        assert connection.execute(f"CALL get_{table}()").fetchone() == (0,)


def test_error_names_its_table_and_column(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (amount INTEGER NOT NULL)")
    with pytest.raises(psycopg.errors.NotNullViolation) as raised:
        connection.execute(f"INSERT INTO {unique_name} VALUES (%s)", [None])
    assert (raised.value.diag.table_name, raised.value.diag.column_name) == (unique_name, "amount")


def test_conversion_error_names_its_parameter(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER, code VARCHAR(2), name VARCHAR(3))")
    connection.execute(f"CREATE PROCEDURE {unique_name}(amount INTEGER) AS $$ SELECT :amount; $$")
    insert = f"INSERT INTO {unique_name} VALUES (%s, %s, %s)"
    for statement, parameters, detail in [
            (insert, ["x", "a", "b"], 'In parameter $1, for column "id".'),
            (insert, [1, "a", "long"], 'In parameter $3, for column "name".'),
            (f"UPDATE {unique_name} SET id = %s", ["x"], 'In parameter $1, for column "id".'),
            (f"SELECT 1 FROM {unique_name} WHERE code = %s AND id = %s", ["a", "x"], "In parameter $2."),
            (f"CALL {unique_name}(%s)", ["x"], f"In parameter amount of procedure {unique_name}.")]:
        with pytest.raises(psycopg.DataError) as raised:
            connection.execute(statement, parameters)
        assert raised.value.diag.message_detail == detail


def test_text_functions_take_parameters_and_work_in_a_view(connection, unique_name):
    query = "SELECT concat(%s::text, %s, %s::text), left(%s, %s)"
    assert connection.execute(query, ["a", 1, None, "abc", "2"]).fetchall() == [("a1", "ab")]
    connection.execute(f"CREATE VIEW {unique_name} AS SELECT concat_ws('-', 1, true), right('abc', 1)")
    assert connection.execute(f"SELECT * FROM {unique_name}").fetchall() == [("1-t", "c")]


def test_multi_host_connection_string_accepts_any_node(cluster):
    ports = ",".join(str(node.sql_port) for node in reversed(cluster.nodes))
    with cluster.nodes[0].connect(host=",".join(["127.0.0.1"] * len(cluster.nodes)), port=ports,
                                  target_session_attrs="read-write") as connection:
        assert connection.info.port == cluster.nodes[-1].sql_port


def test_psycopg2_literals_round_trip(legacy_connection, unique_name):
    cursor = legacy_connection.cursor()
    cursor.execute(f"CREATE TABLE {unique_name} ({SAMPLE_COLUMNS})")
    cursor.execute(f"INSERT INTO {unique_name} VALUES %s", [SAMPLE_ROW])
    legacy_connection.commit()
    cursor.execute(f"SELECT * FROM {unique_name}")
    assert tuple(bytes(value) if isinstance(value, memoryview) else value
                 for value in cursor.fetchone()) == SAMPLE_ROW


def test_psycopg2_expressions_have_types(legacy_connection):
    values = (datetime.date(1969, 12, 31), uuid.UUID(int=1), True, Decimal("0.30"))
    cursor = legacy_connection.cursor()
    cursor.execute("SELECT %s, %s, %s, %s::numeric + %s", values[:3] + (Decimal("0.10"), Decimal("0.20")))
    assert cursor.fetchone() == values


def test_psycopg2_failed_block_needs_a_rollback(legacy_connection, connection, table):
    cursor = legacy_connection.cursor()
    with pytest.raises(psycopg2.errors.UniqueViolation):
        cursor.executemany(f"INSERT INTO {table} VALUES (%s, 'a')", [[1], [1]])
    with pytest.raises(psycopg2.errors.InFailedSqlTransaction):
        cursor.execute("SELECT 1")
    legacy_connection.rollback()
    psycopg2.extras.execute_values(cursor, f"INSERT INTO {table} VALUES %s", [(2, "a"), (3, "b")])
    legacy_connection.commit()
    assert list_ids(connection, table) == [2, 3]


def test_float_column_keeps_negative_zero_and_converts_integers(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER PRIMARY KEY, value FLOAT UNIQUE DEFAULT 3)")
    connection.execute(f"INSERT INTO {unique_name} VALUES (1, '-0'), (2, 1), (3, DEFAULT)")
    rows = connection.execute(f"SELECT value::text, typeof(value) FROM {unique_name} ORDER BY value")
    assert rows.fetchall() == [("-0", "real"), ("1", "real"), ("3", "real")]
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute(f"INSERT INTO {unique_name} VALUES (4, 0)")
