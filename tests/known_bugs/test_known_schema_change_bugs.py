"""Known issues of schema changes and dumps. Each test states the right behavior, and fails."""

import subprocess

import pytest

from support.postgres import PROGRAM_DIRECTORY

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_dump_restores_a_function_whose_body_is_outdated(start_cluster):
    source, target = (start_cluster("--layout", "1").nodes[0] for _ in range(2))
    source.query("""
        CREATE TABLE sales (amount BIGINT);
        CREATE FUNCTION get_amount() RETURNS BIGINT LANGUAGE sql AS 'SELECT amount FROM sales';
        ALTER TABLE sales RENAME amount TO total""")
    dump = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", source.connection_string])
    subprocess.run(["psql", "--quiet", "--set=ON_ERROR_STOP=1", target.connection_string], input=dump,
                   check=True)


def test_deferred_violation_is_repaired_after_a_conversion(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("""
        CREATE TABLE users (id BIGINT PRIMARY KEY); INSERT INTO users VALUES (1);
        CREATE TABLE sales (amount INT, user_id BIGINT REFERENCES users DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO sales VALUES (5, 1)""")
    node.query("DELETE FROM users; ALTER TABLE sales ALTER amount TYPE NUMERIC; INSERT INTO users VALUES (1)")
    assert node.query("SELECT user_id FROM sales") == [(1,)]


def test_trigger_keeps_its_meaning_if_its_target_takes_the_name_of_an_alias(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("""
        CREATE TABLE events (id INT); CREATE TABLE scores (points INT, position BIGINT);
        INSERT INTO scores (points) VALUES (10), (20);
        CREATE TRIGGER rank_scores AFTER INSERT ON events BEGIN
            UPDATE scores SET position = (SELECT count(*) FROM scores s WHERE s.points >= scores.points);
        END""")
    node.query("ALTER TABLE scores RENAME TO s")
    node.query("INSERT INTO events VALUES (1)")
    assert node.query("SELECT position FROM s ORDER BY points") == [(2,), (1,)]


def test_set_constraints_finds_a_unique_key_on_the_search_path(start_cluster):
    with start_cluster("--layout", "1").nodes[0].connect() as connection:
        connection.execute("CREATE SCHEMA shop")
        connection.execute("SET search_path = shop")
        connection.execute("CREATE TABLE items (position INT CONSTRAINT one_position UNIQUE DEFERRABLE)")
        with connection.transaction():
            connection.execute("SET CONSTRAINTS one_position DEFERRED")
            connection.execute("INSERT INTO items VALUES (1), (1)")
            connection.execute("DELETE FROM items")


def test_only_column_beside_generated_ones_is_replaced(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("CREATE TABLE items (id INT, version INT GENERATED ALWAYS AS (1) STORED)")
    node.query("ALTER TABLE items ADD code TEXT, DROP id")
    assert node.query("INSERT INTO items (code) VALUES ('a') RETURNING *") == [(1, "a")]
