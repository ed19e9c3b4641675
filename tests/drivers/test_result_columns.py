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


CUSTOMERS = """CREATE TABLE Customers (CustomerID BIGINT PRIMARY KEY, "fullName" TEXT);
               CREATE VIEW Names (ID) AS SELECT CustomerID FROM Customers;
               CREATE VIEW Everything AS SELECT *, 1 AS One, 2 "Two" FROM Customers;
               CREATE TABLE Copied AS SELECT * FROM Everything;
               ALTER TABLE Copied RENAME One TO FirstOne; CREATE TABLE codes ("Code" TEXT UNIQUE);
               ALTER TABLE Copied ADD Code TEXT UNIQUE REFERENCES codes ("Code")"""


@pytest.mark.parametrize("query", [
    "SELECT * FROM Customers, Names, Everything, Copied",
    'SELECT customerid, CUSTOMERID::text, "customerid", "fullName", (SELECT 1 AS Sub) FROM customers',
    'SELECT count(*) AS totalCount, count(*) "totalCount" FROM customers',
    "INSERT INTO CUSTOMERS VALUES (1, 'a') RETURNING CUSTOMERID, *",
    'WITH q (Aa, "Bb") AS (SELECT 1, 2) SELECT * FROM q, (SELECT 1, 2 AS Dd) r (Cc)',
    "SELECT * FROM Customers JOIN Copied USING (CustomerId)",
])
def test_unquoted_names_are_folded(postgres_database, cluster, query):
    expected = describe_columns(postgres_database, CUSTOMERS, query)
    assert describe_columns(cluster.nodes[-1].connection_string, CUSTOMERS, query) == expected


def test_reference_that_postgres_refuses_keeps_the_declared_case(cluster):
    query = 'SELECT "CustomerID", fullname FROM customers'
    columns = describe_columns(cluster.nodes[-1].connection_string, CUSTOMERS, query)
    assert columns == [(b"CustomerID", -1), (b"fullName", -1)]


def test_copy_header_is_folded(connection):
    with connection.transaction(force_rollback=True):
        connection.execute(CUSTOMERS)
        with connection.cursor().copy("COPY Customers TO STDOUT CSV HEADER") as copy:
            assert b"".join(copy) == b"customerid,fullName\n"
