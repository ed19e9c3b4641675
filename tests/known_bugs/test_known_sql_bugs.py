"""The README's known issues that need no faults. Each test states the right behavior, and fails."""

import contextlib

import psycopg
import pytest

from support.database_file import replace_stored_text

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_row_that_was_altered_under_a_valid_checksum_is_not_served(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    cluster.allows_divergence = True
    cluster.wait_for_master_in("a")
    node = cluster.get_node("b1")
    node.query("CREATE TABLE t AS SELECT 'orig' || 'inal' AS value")
    node.query("SELECT 1")
    cluster.control("stop b1")
    replace_stored_text(node, "original", "modified")
    cluster.control("start b1")
    cluster.wait_for_master()
    with contextlib.suppress(psycopg.OperationalError):
        assert node.query("SELECT value FROM t") == [("original",)]


@pytest.mark.parametrize("query", [
    "SELECT (kind = 'number' AND n > 0)::int * rank() OVER () FROM (SELECT kind, value::int AS n FROM {}) q "
    "ORDER BY 1 DESC LIMIT 1",
    "SELECT max((kind = 'number' AND n > 0)::int) FROM (SELECT 'word' AS kind) k "
    "FULL JOIN (SELECT kind, value::int AS n FROM {}) q USING (kind)",
])
def test_guard_protects_a_cast(connection, unique_name, query):
    connection.execute(f"""CREATE TABLE {unique_name} (kind TEXT, value TEXT);
                           INSERT INTO {unique_name} VALUES ('number', '1'), ('word', 'a')""")
    assert connection.execute(query.format(unique_name)).fetchall() == [(1,)]


@pytest.mark.parametrize("condition", [
    "(a, b) = (SELECT 5::float8, 1)", "(a, b) > (SELECT 5::float8, 1)"])
def test_index_serves_comparison_with_double(connection, unique_name, condition):
    connection.execute(f"CREATE TABLE {unique_name} (a BIGINT, b BIGINT, name TEXT, PRIMARY KEY (a, b))")
    plan = connection.execute(f"EXPLAIN QUERY PLAN SELECT * FROM {unique_name} WHERE {condition}").fetchall()
    assert plan[0][3].startswith("SEARCH")


@pytest.mark.parametrize("key, value", [
    ("lower(name)", "a.name"), ("wide", "a.narrow"), ("day", "a.day + INTERVAL '1 day'")])
def test_index_serves_a_join(connection, unique_name, key, value):
    connection.execute(f"""
        CREATE TABLE {unique_name} (name TEXT, wide NUMERIC(19,4), narrow NUMERIC(12,2), day DATE);
        CREATE INDEX {unique_name}_index ON {unique_name} ({key})""")
    plan = connection.execute(f"""EXPLAIN QUERY PLAN
        SELECT (SELECT count(*) FROM {unique_name} WHERE {key} = {value}) FROM {unique_name} a""").fetchall()
    assert any(row[3].startswith("SEARCH") for row in plan)


def test_updated_row_is_checked_before_a_later_cascade(connection, unique_name):
    connection.execute(f"""
        CREATE TABLE {unique_name} (id INT PRIMARY KEY,
                                    parent INT REFERENCES {unique_name} ON UPDATE CASCADE);
        INSERT INTO {unique_name} VALUES (1, NULL), (2, NULL)""")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        connection.execute(f"UPDATE {unique_name} SET id = id + 10, parent = 2")


def test_numeric_refers_to_an_untyped_number(connection, unique_name):
    connection.execute(f"""
        CREATE TABLE {unique_name} (id PRIMARY KEY);
        CREATE TABLE {unique_name}_child (id NUMERIC REFERENCES {unique_name});
        INSERT INTO {unique_name} VALUES (7); INSERT INTO {unique_name}_child VALUES (7)""")


def test_restrict_allows_deleting_all_rows_beside_a_cascade_and_a_trigger(connection, unique_name):
    connection.execute("""
        CREATE TABLE {0} (id INT PRIMARY KEY, parent INT REFERENCES {0} ON DELETE RESTRICT,
                          root INT REFERENCES {0} ON DELETE CASCADE);
        CREATE TRIGGER {0}_audit AFTER DELETE ON {0} BEGIN SELECT 1; END;
        INSERT INTO {0} VALUES (1, NULL, NULL), (2, 1, 1); DELETE FROM {0}""".format(unique_name))
