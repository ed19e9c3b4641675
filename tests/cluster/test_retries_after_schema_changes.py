"""A retry is described with the definitions that its first attempt had, whatever came before or after."""

import psycopg
import pytest

from support.cluster import Cluster, Connection
from support.sql import expect_sqlstate


def run_described(connection: Connection, request: str) -> bytes | None:
    """Describes the statement before it executes it, as asyncpg and pgJDBC do. Returns the first value."""
    for send in (lambda: connection.pgconn.prepare(b"", request.encode()),
                 lambda: connection.pgconn.describe_prepared(b""),
                 lambda: connection.pgconn.exec_prepared(b"", [b"7"])):
        result = send()
        assert result.status != psycopg.pq.ExecStatus.FATAL_ERROR, result.error_message
    return result.get_value(0, 0)


def create_tables(connection: Connection, prefix: str) -> None:
    connection.execute(f"CREATE TABLE {prefix}_orders (id INTEGER, total INTEGER)")
    connection.execute(f"CREATE TABLE {prefix}_prices AS SELECT 10 AS amount")


@pytest.mark.parametrize("begins_early", [False, True])
def test_retry_after_changes_whose_times_are_out_of_order(cluster: Cluster, connection: Connection,
                                                          unique_name: str, begins_early: bool) -> None:
    """A block has the time of its BEGIN. A clock that is set back, or another node's, has the same effect."""
    create_tables(connection, unique_name)
    request = (f"INSERT INTO {unique_name}_orders (id, gross) SELECT $1, amount FROM {unique_name}_prices "
               f"RETURNING gross WITH (request_id = '{unique_name}')")
    with cluster.nodes[-1].connect() as migration:
        if begins_early:
            migration.execute("BEGIN")
        connection.execute(f"ALTER TABLE {unique_name}_orders RENAME total TO gross")
        assert run_described(connection, request) == b"10"
        if not begins_early:
            migration.execute("BEGIN")
        migration.execute(f"ALTER TABLE {unique_name}_prices RENAME amount TO net")
        migration.execute("COMMIT")
    assert run_described(connection, request) == b"10"


@pytest.mark.parametrize("repeats_columns", [False, True])
def test_retry_after_a_table_has_had_the_same_columns_twice(connection: Connection, unique_name: str,
                                                            repeats_columns: bool) -> None:
    create_tables(connection, unique_name)
    request = (f"INSERT INTO {unique_name}_orders (id, total) SELECT $1, amount FROM {unique_name}_prices "
               f"RETURNING total WITH (request_id = '{unique_name}')")
    assert run_described(connection, request) == b"10"
    second_name = "total" if repeats_columns else "subtotal"
    connection.execute(f"ALTER TABLE {unique_name}_prices RENAME amount TO net")
    connection.execute(f"ALTER TABLE {unique_name}_orders RENAME total TO gross")
    connection.execute(f"ALTER TABLE {unique_name}_orders RENAME gross TO {second_name}")
    connection.execute(f"ALTER TABLE {unique_name}_orders RENAME {second_name} TO due")
    assert run_described(connection, request) == b"10"


def run_unnamed(connection: Connection, request: str) -> bytes | None:
    """Sends Parse, Bind and Execute together, as psycopg does. Returns the first value."""
    result = connection.pgconn.exec_params(request.encode(), [b"7"])
    assert result.status != psycopg.pq.ExecStatus.FATAL_ERROR, result.error_message
    return result.get_value(0, 0)


@pytest.mark.parametrize("schema_change", [
    "ALTER TYPE {0}_state ADD VALUE 'sent'",
    "ALTER TYPE {0}_state RENAME VALUE 'draft' TO 'open'",
    "ALTER TABLE {0} ALTER code TYPE INTEGER USING length(code)"])
def test_retry_whose_literal_no_longer_fits(connection: Connection, unique_name: str,
                                            schema_change: str) -> None:
    connection.execute(f"CREATE TYPE {unique_name}_state AS ENUM ('draft', 'paid')")
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER, state {unique_name}_state, code TEXT)")
    request = (f"INSERT INTO {unique_name} VALUES ($1, 'draft', 'abc') RETURNING id "
               f"WITH (request_id = '{unique_name}')")
    assert run_unnamed(connection, request) == b"7"
    connection.execute(schema_change.format(unique_name))
    assert run_unnamed(connection, request) == b"7"
    if "RENAME VALUE" not in schema_change:  # See tests/known_bugs/test_known_former_schema.py.
        assert run_described(connection, request) == b"7"


@pytest.mark.parametrize("schema_change", [
    "ALTER TABLE {0}_prices RENAME amount TO net",
    "ALTER TABLE {0}_prices ADD total INTEGER"])
def test_retry_that_a_new_column_makes_ambiguous(connection: Connection, unique_name: str,
                                                 schema_change: str) -> None:
    create_tables(connection, unique_name)
    connection.execute(f"INSERT INTO {unique_name}_orders VALUES (7, 5)")
    request = (f"UPDATE {unique_name}_orders SET total = total + amount FROM {unique_name}_prices "
               f"WHERE id = $1 RETURNING id WITH (request_id = '{unique_name}')")
    assert run_described(connection, request) == b"7"
    connection.execute(schema_change.format(unique_name))
    assert run_described(connection, request) == b"7"


@pytest.mark.parametrize("is_in_public", [True, False])
def test_retry_after_a_table_of_the_search_path_is_renamed(connection: Connection, unique_name: str,
                                                           is_in_public: bool) -> None:
    connection.execute(f"CREATE SCHEMA {unique_name}")
    connection.execute(f"SET search_path = {'public' if is_in_public else unique_name}, public")
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER)")
    request = f"INSERT INTO {unique_name} VALUES ($1) RETURNING id WITH (request_id = '{unique_name}')"
    assert run_unnamed(connection, request) == b"7"
    connection.execute(f"ALTER TABLE {unique_name} RENAME TO {unique_name}_archive")
    assert run_unnamed(connection, request) == run_described(connection, request) == b"7"


def test_same_text_under_another_search_path_is_another_request(connection: Connection,
                                                                unique_name: str) -> None:
    for schema in f"{unique_name}_a", f"{unique_name}_b":
        connection.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.orders (id INTEGER)")
    request = f"INSERT INTO orders VALUES (1) WITH (request_id = '{unique_name}')"
    connection.execute(f"SET search_path = {unique_name}_a; {request}")
    with expect_sqlstate("22023"):
        connection.execute(f"SET search_path = {unique_name}_b; {request}")


@pytest.mark.parametrize("kind", ["TABLE", "TEMPORARY TABLE"])
def test_retry_that_reads_a_staging_table_on_a_new_connection(cluster: Cluster, unique_name: str,
                                                              kind: str) -> None:
    cluster.nodes[0].query(f"CREATE TABLE {unique_name} (id INTEGER)")
    request = (f"INSERT INTO {unique_name} SELECT id FROM {unique_name}_staging WHERE id = $1 RETURNING id "
               f"WITH (request_id = '{unique_name}')")
    for node in cluster.nodes[:2]:
        with node.connect() as connection:
            connection.execute(f"CREATE {kind} {unique_name}_staging AS SELECT 7 AS id")
            assert run_unnamed(connection, request) == b"7"
            connection.execute(f"DROP TABLE {unique_name}_staging")
    assert cluster.nodes[0].query(f"TABLE {unique_name}") == [(7,)]
