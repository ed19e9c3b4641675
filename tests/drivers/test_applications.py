"""Statements and schema changes that ordinary applications make."""

import asyncio
import datetime
import hashlib
import hmac
import ipaddress

import asyncpg
import psycopg
import pytest
from psycopg.pq import TransactionStatus

from support.sql import expect_sqlstate
from support.waiting import wait_until


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", "NO ACTION"])
def test_drop_table_changes_no_other_table(connection, table, action):
    connection.execute(f"""
        CREATE TABLE {table}_child (parent_id INTEGER REFERENCES {table} ON DELETE {action});
        INSERT INTO {table} VALUES (1, 'a'); INSERT INTO {table}_child VALUES (1)""")
    with expect_sqlstate("2BP01"):
        connection.execute(f'DROP TABLE IF EXISTS public."{table.upper()}"')
    assert connection.execute(f"UPDATE {table}_child SET parent_id = NULL WHERE parent_id = 1").rowcount == 1
    connection.execute(f"DROP TABLE {table}_child; DROP TABLE {table}")


def test_table_that_refers_to_itself_can_be_dropped(connection, unique_name):
    connection.execute(f"""
        CREATE TABLE {unique_name} (id INTEGER PRIMARY KEY,
                                    parent_id INTEGER REFERENCES {unique_name} ON DELETE CASCADE);
        INSERT INTO {unique_name} VALUES (1, NULL), (2, 1)""")
    assert connection.execute(f"DROP TABLE {unique_name}").statusmessage == "DROP TABLE"


@pytest.mark.parametrize("statement", ["CALL {0}_add(%s)", "INSERT INTO {0} (id) VALUES (%s) RETURNING id"])
def test_retry_gets_its_first_result_after_a_drop(connection, table, statement):
    connection.execute(f"CREATE PROCEDURE {table}_add(id INTEGER) "
                       f"AS $$ INSERT INTO {table} (id) VALUES (:id) RETURNING id $$")
    statement = statement.format(table) + " WITH (request_id = %s)"
    assert connection.execute(statement, [7, table], prepare=True).fetchall() == [(7,)]
    connection.execute(f"DROP PROCEDURE {table}_add; DROP TABLE {table}")
    for is_prepared in True, False:
        assert connection.execute(statement, [7, table], prepare=is_prepared).fetchall() == [(7,)]
    with expect_sqlstate("42883", "42P01"):
        connection.execute(statement, [7, f"{table}_unused"])


def test_describe_reports_the_missing_table_of_a_request(login):
    async def insert_row():
        client = await asyncpg.connect(**login)
        try:
            await client.execute("INSERT INTO missing VALUES ($1) WITH (request_id = $2)", 1, "id")
        finally:
            await client.close()

    with pytest.raises(asyncpg.UndefinedTableError):
        asyncio.run(insert_row())


def test_missing_table_has_a_position(connection, table):
    statement = f"SELECT 'é'::text FROM {table} JOIN missing USING (id)"
    with pytest.raises(psycopg.errors.UndefinedTable) as raised:
        connection.execute(statement)
    assert raised.value.diag.statement_position == str(statement.index("missing") + 1)


def test_returning_accepts_the_alias(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a')")
    cursor = connection.execute(f"UPDATE {table} t SET id = t.id + 1 RETURNING t.id, upper(t.value)")
    assert (cursor.fetchall(), cursor.description[0].name) == ([(2, "A")], "id")


@pytest.mark.parametrize("interval",
                         [datetime.timedelta(days=400, microseconds=5), -datetime.timedelta(hours=1)])
def test_interval_parameter(connection, login, interval):
    async def subtract_interval():
        client = await asyncpg.connect(**login)
        try:
            return await client.fetchval("SELECT $1::timestamptz - $2::interval", start, interval)
        finally:
            await client.close()

    start = datetime.datetime(2026, 4, 15, tzinfo=datetime.timezone.utc)
    assert asyncio.run(subtract_interval()) == start - interval
    assert connection.execute("SELECT %s + %s", [start, interval]).fetchone() == (start + interval,)
    assert connection.execute("SELECT %s", [interval]).fetchone() == (interval,)


@pytest.mark.parametrize("timing, expected_status",
                         [("IMMEDIATE", TransactionStatus.INERROR), ("DEFERRED", TransactionStatus.IDLE)])
@pytest.mark.parametrize("is_extended", [False, True])
def test_block_stays_aborted_unless_its_commit_failed(connection, table, timing, expected_status,
                                                      is_extended):
    connection.execute(f"CREATE TABLE {table}_child (id REFERENCES {table} DEFERRABLE INITIALLY {timing})")
    with expect_sqlstate("23503"):
        statements = ["BEGIN", f"INSERT INTO {table}_child VALUES (1)", "COMMIT"]
        if is_extended:
            with connection.pipeline():
                for statement in statements:
                    connection.execute(statement)
        else:
            connection.execute("; ".join(statements))
    assert connection.info.transaction_status == expected_status
    connection.rollback()
    assert connection.execute(f"SELECT count(*) FROM {table}_child").fetchone() == (0,)


def test_whole_row_in_a_trigger_follows_its_table(connection, table):
    connection.execute(f"""
        CREATE TABLE {table}_log (fields JSONB);
        CREATE TRIGGER {table}_audit AFTER INSERT ON {table} BEGIN
          INSERT INTO {table}_log VALUES (to_jsonb(NEW));
        END;
        ALTER TABLE {table} ADD extra INT DEFAULT 2; INSERT INTO {table} (id) VALUES (1)""")
    assert connection.execute(f"TABLE {table}_log").fetchall() == [({"id": 1, "value": None, "extra": 2},)]


def test_network_addresses_in_binary_format(connection):
    values = (ipaddress.ip_address("10.0.0.1"), ipaddress.ip_interface("2001:db8::1/64"),
              ipaddress.ip_network("10.0.0.0/8"))
    assert connection.execute("SELECT %b, %b, %b", values, binary=True).fetchone() == values


def test_functions_of_extensions(connection):
    connection.execute('CREATE EXTENSION pgcrypto; CREATE EXTENSION IF NOT EXISTS "uuid-ossp"')
    assert connection.execute("""
        SELECT digest('a', 'sha1'), hmac('a', 'key', 'sha256'), (SELECT count(*) FROM pg_extension),
               count(DISTINCT uuid_generate_v4()), count(DISTINCT gen_random_bytes(16))
        FROM generate_series(1, 5)""").fetchone() == (
            hashlib.sha1(b"a").digest(), hmac.digest(b"key", b"a", "sha256"), 2, 5, 5)
    connection.execute('DROP EXTENSION pgcrypto, "uuid-ossp"')


def test_database_is_created_only_while_empty_and_never_dropped(start_cluster):
    cluster = start_cluster("--layout", "1")
    with cluster.nodes[0].connect(dbname="postgres") as maintenance:
        maintenance.execute(f"CREATE DATABASE {cluster.name} ENCODING 'UTF8'")
        with expect_sqlstate("25006"):
            maintenance.execute("CREATE TABLE t (a INT)")
    with cluster.nodes[0].connect() as connection:
        connection.execute("CREATE TABLE t AS SELECT 1 AS a; DROP DATABASE IF EXISTS other")
        for statement, sqlstate in [(f"CREATE DATABASE {cluster.name}", "42P04"),
                                    (f"DROP DATABASE {cluster.name}", "55006"),
                                    ("CREATE DATABASE other", "0A000"), ("DROP DATABASE other", "3D000")]:
            with expect_sqlstate(sqlstate):
                connection.execute(statement)
        assert connection.execute("TABLE t").fetchall() == [(1,)]


def test_sequence_with_an_increment_is_unique_across_nodes(cluster, unique_name):
    def draw_values():
        return [node.query(f"SELECT nextval('{unique_name}')")[0][0] for node in cluster.nodes * 2]

    cluster.nodes[0].query(f"CREATE SEQUENCE {unique_name} INCREMENT 50")
    earlier_values = draw_values()
    assert len(set(earlier_values)) == len(earlier_values) and {value % 50 for value in earlier_values} == {1}
    cluster.nodes[0].query(f"ALTER SEQUENCE {unique_name} INCREMENT 7")
    later_values = draw_values()
    assert min(later_values) > max(earlier_values) and len({value % 7 for value in later_values}) == 1
    with cluster.nodes[-1].connect(autocommit=False) as block:
        block.execute(f"SELECT setval('{unique_name}', 3, false)")
        block.rollback()
    assert min(draw_values()) == 3


@pytest.mark.parametrize("script", [
    "INSERT INTO {0} VALUES (2, 'a')", "CALL {0}_add()",
    "CALL {0}_add(); SAVEPOINT s; DELETE FROM {0}; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s"])
def test_deferred_unique_key_is_checked_at_the_commit(connection, table, script):
    connection.execute(f"""
        INSERT INTO {table} VALUES (1, 'a');
        ALTER TABLE {table} ADD UNIQUE (value) DEFERRABLE INITIALLY DEFERRED;
        CREATE PROCEDURE {table}_add() AS $$ INSERT INTO {table} VALUES (2, 'a') $$""")
    connection.execute("BEGIN")
    for statement in script.format(table).split("; "):
        connection.execute(statement)
    with expect_sqlstate("23505"):
        connection.execute("COMMIT")
    job_id, = connection.execute(f"SELECT enqueue('{table}_add')").fetchone()
    wait_until(lambda: connection.execute("SELECT job_state(%s)", [job_id]).fetchone() == ("failed",),
               "the job to fail")
    assert connection.execute(f"TABLE {table}").fetchall() == [(1, "a")]


def test_function_with_numbered_parameters(connection, unique_name):
    connection.execute(f"CREATE FUNCTION {unique_name}(INT, INT) RETURNS INT "
                       "LANGUAGE sql AS 'SELECT $1 - $2'")
    assert connection.execute(f"SELECT {unique_name}(%s, %s) * 2", [5, 3]).fetchone() == (4,)


def test_query_changes_settings_only_unconditionally(connection):
    assert connection.execute("SELECT set_config('app.a', %s, false), set_config('app.b', 'y', true), 1",
                              ["x"]).fetchone() == ("x", "y", 1)
    for statement in ["SELECT set_config('app.a', 'z', false), 1 WHERE random() < 2",
                      "SELECT current_setting('app.a'), set_config('app.a', 'z', false)"]:
        with expect_sqlstate("0A000"):
            connection.execute(statement)
    assert [connection.execute(f"SHOW app.{name}").fetchone()[0] for name in "ab"] == ["x", ""]


def test_sizes_count_rows_overflow_pages_and_indexes(connection, table):
    connection.execute(f"""CREATE INDEX ON {table} (substr(value, 1, 100));
        INSERT INTO {table} SELECT i, repeat('x', 10000) FROM generate_series(1, 3000) i""")
    table_bytes, index_bytes, total_bytes = connection.execute(
        "SELECT pg_table_size(%(t)s), pg_indexes_size(%(t)s), pg_total_relation_size(%(t)s)",
        {"t": table}).fetchone()
    assert 30e6 < table_bytes < 40e6 and 300e3 < index_bytes < 700e3
    assert total_bytes == table_bytes + index_bytes


def test_do_block_makes_changes_conditional(connection, table):
    for _ in range(2):
        connection.execute(f"""
            DO $$ BEGIN CREATE TYPE {table}_state AS ENUM ('a');
                  EXCEPTION WHEN duplicate_table OR duplicate_object THEN NULL; END $$;
            DO $$ BEGIN ALTER TABLE {table} ADD CONSTRAINT k FOREIGN KEY (id) REFERENCES {table};
                  EXCEPTION WHEN duplicate_object THEN NULL; END $$;
            DO $$ BEGIN
              IF NOT EXISTS (SELECT FROM information_schema.columns
                             WHERE table_name = '{table}' AND column_name = 'n') THEN
                ALTER TABLE {table} ADD n INT; INSERT INTO {table} VALUES (1, 'a', 1);
              ELSE
                UPDATE {table} SET n = n + 10;
              END IF;
            END $$""")
    with expect_sqlstate("42701"):  # The handler cannot undo the DELETE.
        connection.execute(f"""DO $$ BEGIN DELETE FROM {table}; ALTER TABLE {table} ADD n INT;
                               EXCEPTION WHEN duplicate_column THEN NULL; END $$""")
    with expect_sqlstate("0A000"):
        connection.execute(f"DO $$ BEGIN DELETE FROM {table}; EXECUTE 'SELECT 1'; END $$")
    assert connection.execute(f"TABLE {table}").fetchall() == [(1, "a", 11)]
