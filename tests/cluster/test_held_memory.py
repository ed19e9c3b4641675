"""What one client's results and idle transactions hold neither passes memory_limit nor stops the others."""

import contextlib
import os
import signal
import struct
import time
from decimal import Decimal

import psycopg
import pytest

from support.processes import get_peak_memory_bytes, has_sanitizer
from support.protocol import SYNC, Client, make_message, make_query, open_session_socket, read_messages
from support.sql import make_series
from support.waiting import wait_until

LIMIT_MIB = 256
NUMERIC_OID = 1700
NUMERIC_ARRAY_OID = 1231


@pytest.fixture
def cluster(start_cluster):
    """Checks the peak memory after the test."""
    cluster = start_cluster("--layout", "1", "--no-emulation", "--memory-limit", f"{LIMIT_MIB}MiB")
    yield cluster
    process_id = cluster.get_process_id(cluster.nodes[0])
    assert has_sanitizer(process_id) or get_peak_memory_bytes(process_id) >> 20 <= LIMIT_MIB


@pytest.fixture
def client(cluster):
    with open_session_socket(cluster.nodes[0].connection_string) as session_socket:
        yield Client(session_socket)


def list_reply_types(replies):
    return [reply_type for reply_type, _ in replies]


def fetch_rows(client, portal_name, row_count, query=None):
    """Binds `query` first, unless it is None."""
    packet = b"" if query is None else (make_message(b"P", b"\0" + query.encode() + bytes(3))
                                        + make_message(b"B", portal_name + bytes(8)))
    return client.send_packet(
        packet + make_message(b"E", portal_name + b"\0" + struct.pack("!i", row_count)) + SYNC)


def select_mebibytes(count):
    return f"SELECT zeroblob({1 << 20}) FROM ({make_series(count)})"


def test_suspended_portals_leave_the_working_memory(cluster, client):
    """After a write, a query computes its whole result."""
    client.run_simple_query(["BEGIN", "CREATE TABLE written (a INT)"])
    for portal_name in (b"first", b"second"):
        assert list_reply_types(fetch_rows(client, portal_name, 1, select_mebibytes(12))) == ["D", "Z"]
    assert cluster.nodes[0].query(f"SELECT length(printf('%.*c', {12 << 20}, 'x'))") == [(12 << 20,)]
    assert list_reply_types(fetch_rows(client, b"first", 0)) == ["D"] * 11 + ["C", "Z"]
    assert fetch_rows(client, b"first", 0) == [("C", b"SELECT 0\0"), ("Z", b"T")]
    assert list_reply_types(fetch_rows(client, b"third", 1, select_mebibytes(12))) == ["D", "Z"]
    assert "53000" in list_reply_types(fetch_rows(client, b"fourth", 1, select_mebibytes(12)))


def test_idle_block_gives_up_streams_that_others_need(cluster, client):
    client.run_simple_query(["SET idle_in_transaction_session_timeout = 0", "BEGIN"])
    for index in range(5):
        assert list_reply_types(fetch_rows(client, b"%d" % index, 1, select_mebibytes(1000))) == ["D", "Z"]

    def try_cursors():
        with contextlib.suppress(psycopg.errors.InsufficientResources), cluster.nodes[0].connect() as other:
            return [other.execute(f"DECLARE c{index} CURSOR WITH HOLD FOR {select_mebibytes(1000)}")
                    for index in range(4)]

    assert not try_cursors()
    wait_until(try_cursors, "the idle block has released its streams")
    assert list_reply_types(client.messages) == ["53000"]


def test_idle_block_gives_up_pages_that_others_need(cluster, client):
    node = cluster.nodes[0]
    node.query("CREATE TABLE blobs (contents BLOB)")
    insertion = f"INSERT INTO blobs {select_mebibytes(9)}"
    client.run_simple_query(["SET idle_in_transaction_session_timeout = 0", "BEGIN", insertion])

    def try_insertion():
        with contextlib.suppress(psycopg.errors.InsufficientResources), node.connect() as connection:
            return connection.execute(insertion)

    assert not try_insertion()
    wait_until(try_insertion, "the idle block has released its pages")
    assert list_reply_types(client.messages) == ["53000"]


WIDE_READS = ["SELECT * FROM wide a, wide b"] * 8000
OVERSIZED_QUERIES = {
    "columns_of_reads": WIDE_READS,
    "columns_of_a_write": [*WIDE_READS, "DELETE FROM wide"],
    "settings": [f"SET app.value = '{'x' * 15_000}'"] + ["SHOW app.value"] * 16_000,
}


@pytest.mark.parametrize("name", OVERSIZED_QUERIES)
def test_many_small_results_in_one_query(cluster, client, name):
    cluster.nodes[0].query("CREATE TABLE wide (" + ", ".join(f"c{index} INT" for index in range(500)) + ")")
    assert list_reply_types(client.run_simple_query(OVERSIZED_QUERIES[name]))[-2:] == ["54000", "Z"]


def test_query_of_many_transactions_waits_for_its_client(cluster, client):
    node = cluster.nodes[0]
    client.socket.sendall(make_query("SELECT zeroblob(400000); COMMIT;" * 500))
    last_count = None
    while last_count != (last_count := node.get_metric("quorate_reads_total")):
        time.sleep(0.5)
    assert last_count < 100
    assert list_reply_types(client.send_packet(b"")).count("D") == 500


def test_long_query_obeys_the_timeout_while_it_is_parsed(client):
    client.run_simple_query(["SET statement_timeout = 1"])
    statement = "INSERT INTO missing VALUES " + ", ".join(["(1, 12.5, 'a')"] * 1000)
    assert list_reply_types(client.run_simple_query([statement] * 400 + ["not SQL"])) == ["57014", "Z"]


def test_binary_array_that_expands_past_a_command(client):
    count = 20_000
    element = struct.pack("!iHhHHH", 10, 1, 490, 0, 0, 1)  # 1e1960
    array = struct.pack("!IIIIi", 1, 0, NUMERIC_OID, count, 1) + element * count
    replies = client.send_packet(
        make_message(b"P", b"\0SELECT 1.5 = ANY($1)\0" + struct.pack("!HI", 1, NUMERIC_ARRAY_OID))
        + make_message(b"B", bytes(2) + struct.pack("!HHHi", 1, 1, 1, len(array)) + array + bytes(2)) + SYNC)
    assert list_reply_types(replies) == ["54000", "Z"]


def test_binary_numerics_keep_their_digits(cluster):
    texts = ["0", "0.00", "-1.50", "12345.678", "10000", "0.00000001", "-0.000012300", "1" + "0" * 1999]
    with cluster.nodes[0].connect() as connection:
        for text in texts:
            assert connection.execute("SELECT %b::text", [Decimal(text)]).fetchall() == [(text,)]


@pytest.mark.parametrize("prefix", ["", "INSERT INTO counts "])
def test_long_command_gets_a_reply_when_its_node_stops(start_cluster, prefix):
    cluster = start_cluster("--layout", "1", "--no-emulation")
    node = cluster.nodes[0]
    node.query("CREATE TABLE counts (row_count BIGINT)")
    with open_session_socket(node.connection_string) as session_socket:
        session_socket.sendall(make_query(f"{prefix}SELECT count(*) FROM ({make_series(10**10)})"))
        node.query("SELECT 1")
        os.kill(cluster.get_process_id(node), signal.SIGTERM)
        reply_types = list_reply_types(read_messages(session_socket.makefile("rb")))
    assert reply_types[-3:] in (["57014", "Z", "57P01"], ["40003", "Z", "57P01"])
