"""Result columns have the same names and type modifiers as in PostgreSQL."""

import psycopg
import pytest


def describe_columns(connection_string, schema, query):
    with psycopg.connect(connection_string) as connection:
        connection.execute(schema)
        result = connection.execute(query).pgresult
        connection.rollback()
    return [(result.fname(index), result.fmod(index)) for index in range(result.nfields)]


@pytest.mark.parametrize("query", [
    "SELECT * FROM prices",
    "DELETE FROM prices RETURNING *",
    "SELECT a + 1, b || '', a::numeric(20, 3), b::varchar(2), (SELECT max(a) FROM prices) FROM prices",
    "SELECT a, b, c FROM prices UNION SELECT 0.125, b, c::char(4) FROM prices",
])
def test_type_modifiers(postgres_database, cluster, query):
    schema = """CREATE TABLE prices (a NUMERIC(12,2), b VARCHAR(20), c CHAR(3), d TIMESTAMPTZ(3), e TIME(0),
                                     f NUMERIC, g VARCHAR, h TIMESTAMP, i NUMERIC(30), j CHAR)"""
    expected = describe_columns(postgres_database, schema, query)
    assert describe_columns(cluster.nodes[-1].connection_string, schema, query) == expected


def test_unquoted_names_are_reported_in_lower_case(cluster):
    schema = 'CREATE TABLE Customers (CustomerID BIGINT PRIMARY KEY, "fullName" TEXT)'
    query = "SELECT *, customerid, 1 AS totalCount FROM customers"
    columns = describe_columns(cluster.nodes[-1].connection_string, schema, query)
    assert [name for name, _ in columns] == [b"customerid", b"fullName", b"customerid", b"totalcount"]
