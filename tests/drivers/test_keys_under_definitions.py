"""Dumps and schema changes of definitions that rely on a key or on a materialized view."""

import subprocess

import psycopg
import pytest

from support.postgres import PROGRAM_DIRECTORY


@pytest.mark.parametrize("body", [
    "AS 'SELECT count(*) FROM summary'",
    "RETURN (SELECT count(*) FROM summary)",
    "AS 'SELECT count(*) + amount FROM sales GROUP BY id'",
    "BEGIN ATOMIC SELECT count(*) + amount FROM sales GROUP BY id; END",
])
def test_dump_restores_a_function(start_cluster, body):
    source, target = (start_cluster("--layout", "1").nodes[0] for _ in range(2))
    source.query("""
        CREATE TABLE sales (id BIGINT PRIMARY KEY, amount BIGINT); INSERT INTO sales VALUES (1, 0);
        CREATE MATERIALIZED VIEW summary AS TABLE sales""")
    source.query(f"CREATE FUNCTION count_sales() RETURNS BIGINT LANGUAGE sql {body}")
    dump = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", source.connection_string])
    subprocess.run(["psql", "--quiet", "--set=ON_ERROR_STOP=1", target.connection_string], input=dump,
                   check=True)
    assert target.query("SELECT count_sales()") == [(1,)]


def test_column_of_a_key_is_renamed_under_a_trigger_that_groups(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("""
        CREATE TABLE closures (id INT); CREATE TABLE tickets (id INT PRIMARY KEY);
        INSERT INTO tickets VALUES (1), (2);
        CREATE TRIGGER close_ticket AFTER INSERT ON closures BEGIN
            DELETE FROM tickets WHERE id IN (SELECT id FROM closures GROUP BY id);
        END""")
    node.query("ALTER TABLE tickets RENAME id TO ticket_id")
    node.query("INSERT INTO closures VALUES (1)")
    assert node.query("SELECT ticket_id FROM tickets") == [(2,)]


def test_key_that_a_trigger_needs_is_not_replaced_in_its_position(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("""
        CREATE TABLE closures (title TEXT); CREATE TABLE tickets (title TEXT, id TEXT PRIMARY KEY);
        INSERT INTO tickets VALUES ('a', '1'), ('b', '2');
        CREATE TRIGGER close_ticket AFTER INSERT ON closures BEGIN
            DELETE FROM tickets USING closures WHERE tickets.title = closures.title;
        END""")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        node.query("ALTER TABLE tickets DROP id, ADD number SERIAL PRIMARY KEY")
