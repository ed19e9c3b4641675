"""Known issues of stored definitions. Each test states the right behavior, and fails."""

import subprocess

import pytest

from support.postgres import PROGRAM_DIRECTORY

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_dump_keeps_the_assignment_of_an_integer_key(start_cluster):
    source, target = (start_cluster("--layout", "1").nodes[0] for _ in range(2))
    source.query("CREATE TABLE users (id INTEGER PRIMARY KEY AUTOINCREMENT, email TEXT)")
    dump = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", source.connection_string])
    subprocess.run(["psql", "--quiet", target.connection_string], input=dump, check=True)
    assert target.query("INSERT INTO users (email) VALUES ('a') RETURNING id") == [(1,)]


def test_view_outlasts_the_table_of_a_function_whose_body_is_a_string(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("""
        CREATE TABLE rates AS SELECT 19 AS rate;
        CREATE FUNCTION get_rate() RETURNS INT LANGUAGE sql AS 'SELECT rate FROM rates';
        CREATE VIEW prices AS SELECT get_rate();
        DROP TABLE rates CASCADE; CREATE TABLE rates AS SELECT 16 AS rate""")
    assert node.query("TABLE prices") == [(16,)]
