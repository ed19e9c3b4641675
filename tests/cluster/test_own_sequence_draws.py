"""A schema change and `last_value` take account of the values that their own transaction has drawn."""

import pytest

from support.sql import make_series


def run_script(connection, script, delivery):
    if delivery == "one_query":
        connection.execute(script)
        return
    with connection.transaction():
        for statement in script.split("; "):
            connection.execute(statement)


@pytest.mark.parametrize("change, delivery", [
    ("ALTER SEQUENCE {0}_id_seq MAXVALUE 999999", "one_query"),
    ("ALTER SEQUENCE {0}_id_seq MAXVALUE 999999", "block"),
    ("ALTER SEQUENCE {0}_id_seq INCREMENT 2", "one_query"),
    ("ALTER SEQUENCE {0}_id_seq INCREMENT 2", "block"),
    ("SELECT setval('{0}_id_seq', last_value) FROM {0}_id_seq", "one_query")])
def test_change_of_a_sequence_repeats_no_value(cluster, connection, unique_name, change, delivery):
    connection.execute(f"CREATE TABLE {unique_name} (id SERIAL PRIMARY KEY, total INT)")
    script = f"INSERT INTO {unique_name} (total) VALUES (1), (2), (3); {change.format(unique_name)}"
    run_script(connection, script, delivery)
    connection.execute(f"INSERT INTO {unique_name} (total) VALUES (4)")
    assert cluster.query_replicas(f"SELECT total FROM {unique_name} ORDER BY id") == [(1,), (2,), (3,), (4,)]


@pytest.mark.parametrize("row_count", [0, 3, 20_000])
@pytest.mark.parametrize("options, start, increment", [
    ("(INCREMENT BY 1 MINVALUE 1 MAXVALUE 2147483647 START WITH 1 CACHE 1)", 1, 1),
    ("(START WITH 1000) UNIQUE", 1000, 1),
    ("(INCREMENT BY -10)", -1, -10)])
def test_added_identity_numbers_old_rows_by_its_options(cluster, connection, unique_name, options, start,
                                                        increment, row_count):
    connection.execute(f"CREATE TABLE {unique_name} AS SELECT repeat('x', 300) AS note "
                       f"FROM ({make_series(row_count)}) AS numbers")
    connection.execute(f"ALTER TABLE {unique_name} ADD number INTEGER GENERATED ALWAYS AS IDENTITY {options}")
    connection.execute(f"INSERT INTO {unique_name} (note) VALUES ('new')")
    rows = cluster.query_replicas(f"SELECT number FROM {unique_name} ORDER BY abs(number)")
    assert rows == [(start + index * increment,) for index in range(row_count + 1)]
