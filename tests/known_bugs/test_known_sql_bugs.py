"""The README's known issues that need no faults. Each test states the right behavior, and fails."""

import contextlib

import psycopg
import pytest

from support.database_file import replace_stored_text
from support.protocol import SYNC, Client, make_message, open_session_socket
from support.sql import expect_sqlstate

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


@pytest.fixture
def sequence(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id SMALLSERIAL)")
    return f"'{unique_name}_id_seq'"


def draw_value(connection, sequence):
    return connection.execute(f"SELECT nextval({sequence})").fetchone()[0]


def test_setval_outlasts_its_failed_command(connection, sequence):
    with contextlib.suppress(psycopg.errors.DivisionByZero):
        connection.execute(f"SELECT setval({sequence}, 5000); SELECT 1 / count(*) WHERE false")
    assert draw_value(connection, sequence) > 5000


def test_nextval_runs_for_the_rows_that_offset_skips(connection, sequence):
    rows = connection.execute(f"SELECT nextval({sequence}) FROM (VALUES (1), (2)) AS v OFFSET 1").fetchall()
    assert rows == [(2,)]


def test_setval_checks_the_range_of_the_sequence(connection, sequence):
    with expect_sqlstate("22003"):
        connection.execute(f"SELECT setval({sequence}, 40000)")


def test_array_in_brackets_is_refused(connection):
    with expect_sqlstate("22P02"):
        connection.execute("SELECT '[1,2]'::int[]")


def test_cursor_that_is_never_fetched_fails_no_write(cluster, table):
    parse = make_message(b"P", f"\0SELECT 1 / count(*) FROM {table}".encode() + bytes(3))
    with open_session_socket(cluster.nodes[0].connection_string) as session_socket:
        client = Client(session_socket)
        client.run_simple_query(["BEGIN"])
        client.send_packet(parse + make_message(b"B", b"cursor" + bytes(8)) + SYNC)
        assert client.run_simple_query([f"DELETE FROM {table}"])[-1] == ("Z", b"T")


def test_rename_passes_a_view_with_a_parenthesized_join(start_cluster):
    start_cluster("--layout", "1").wait_for_master().query("""
        CREATE TABLE a (i INT); CREATE TABLE b (j INT); CREATE TABLE c (k INT, q INT); CREATE TABLE d (x INT);
        CREATE VIEW v AS SELECT q FROM a LEFT JOIN (b JOIN c ON j = k) ON i = j;
        ALTER TABLE d RENAME TO e""")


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
