"""Procedures' parameters and MERGE, where PostgreSQL cannot judge. See also agreement/captured_names.sql."""

import psycopg
import pytest


def test_renamed_column_does_not_become_the_numbered_parameter(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    connection.execute(f"CREATE PROCEDURE {table}(value TEXT) AS $$ DELETE FROM {table} WHERE value = $1 $$")
    connection.execute(f"ALTER TABLE {table} RENAME value TO label")
    with pytest.raises(psycopg.errors.UndefinedColumn):
        connection.execute(f"CALL {table}('a')")


@pytest.mark.parametrize("reference", ["$1", ":number", "number"])
def test_parameter_fixes_a_column_of_a_grouped_query(connection, table, reference):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    connection.execute(f"""CREATE PROCEDURE {table}(number INTEGER) AS $$
                           SELECT id, count(*), {reference} FROM {table} WHERE id = {reference} $$""")
    cursor = connection.execute(f"CALL {table}(2)")
    assert cursor.fetchall() == [(2, 1, 2)]
    assert cursor.description[2].name == ("number" if reference == "number" else "?column?")


def test_merge_refuses_to_pair_source_rows_with_inserts_that_may_be_skipped(connection, table):
    connection.execute(f"""CREATE TRIGGER {table}_skip BEFORE INSERT ON {table}
                           WHEN new.id = 1 BEGIN SELECT RAISE(IGNORE); END""")
    statement = f"""MERGE INTO {table} AS t USING (VALUES (1), (2), (3)) AS s (n) ON t.id = s.n
                    WHEN NOT MATCHED THEN INSERT VALUES (s.n, 'new') RETURNING t.id"""
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(statement + ", s.n")
    assert connection.execute(statement).fetchall() == [(2,), (3,)]


def test_numbered_parameters_stand_beside_bare_and_quoted_names(connection, table):
    connection.execute(f"""CREATE PROCEDURE {table}(price INTEGER, "price-fee" INTEGER) LANGUAGE sql AS $$
                           INSERT INTO {table} SELECT $2, price || '/' || $2 FROM (SELECT 1 AS fee) f $$""")
    connection.execute(f"CALL {table}(10, 40)")
    assert connection.execute(f"TABLE {table}").fetchall() == [(40, "10/40")]
