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


@pytest.mark.parametrize("statement", [
    "ALTER TABLE filled ADD created_at TIMESTAMPTZ NOT NULL DEFAULT now()",
    "ALTER TABLE filled ADD email TEXT UNIQUE",
    "ALTER TABLE filled ADD parent_id INT DEFAULT 1 REFERENCES filled",
    "ALTER TABLE filled DROP code",
    "CREATE INDEX by_code ON filled (code DESC NULLS LAST)",
])
def test_schema_change_needs_no_rebuild(cluster, statement):
    with psycopg.connect(cluster.nodes[0].connection_string) as connection:
        connection.execute("CREATE TABLE filled (id INT PRIMARY KEY, code TEXT UNIQUE)")
        connection.execute("INSERT INTO filled VALUES (1, 'a')")
        connection.execute(statement)
        connection.rollback()


def test_deferred_restrict_lets_a_statement_delete_a_subtree(connection, unique_name):
    connection.execute(f"""
        CREATE TABLE {unique_name} (
            id INT PRIMARY KEY, parent INT REFERENCES {unique_name} ON DELETE RESTRICT
            DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO {unique_name} VALUES (1, NULL), (2, 1); DELETE FROM {unique_name}""")


def test_rename_reaches_a_column_behind_the_star_of_a_trigger(start_cluster):
    start_cluster("--layout", "1").wait_for_master().query("""
        CREATE TABLE a (i INT);
        CREATE TRIGGER g AFTER INSERT ON a BEGIN SELECT i FROM (SELECT * FROM a) q; END;
        ALTER TABLE a RENAME i TO j""")


@pytest.mark.parametrize("query", [
    "SELECT sum(value::int) FILTER (WHERE kind = 'number' AND random() < 2) OVER () FROM {} LIMIT 1",
    "SELECT max((kind = 'number' AND n > 0)::int) FROM (SELECT kind, value::int AS n FROM {}) q",
])
def test_guard_protects_a_cast(connection, unique_name, query):
    connection.execute(f"""CREATE TABLE {unique_name} (kind TEXT, value TEXT);
                           INSERT INTO {unique_name} VALUES ('number', '1'), ('word', 'a')""")
    assert connection.execute(query.format(unique_name)).fetchall() == [(1,)]
