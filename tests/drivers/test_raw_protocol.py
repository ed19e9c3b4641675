"""Packets that no driver sends, and clients that do not read."""

import select
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.protocol import make_message, open_session_socket, read_messages
from support.sql import ENDLESS_QUERY

TLS_REQUEST = struct.pack("!II", 8, 80877103)
GSS_REQUEST = struct.pack("!II", 8, 80877104)


def make_startup(version, parameters=b"user\0admin\0\0"):
    return make_message(b"", struct.pack("!I", version) + parameters)


def read_replies(stream, last_type=None):
    """Returns the message types, with the SQLSTATE for an error, up to last_type or the end of the stream."""
    replies = []
    for message_type, _ in read_messages(stream):
        replies.append(message_type)
        if message_type == last_type:
            break
    return replies


@pytest.fixture
def new_socket(login):
    with socket.create_connection((login["host"], login["port"]), timeout=60) as open_socket:
        yield open_socket


@pytest.fixture
def session_socket(cluster):
    with open_session_socket(cluster.nodes[-1].connection_string) as open_socket:
        yield open_socket


@pytest.mark.parametrize("packet, expected_replies", [
    (b"GET ", ["08P01"]),
    (struct.pack("!I", 3), ["08P01"]),
    (make_startup(2 << 16), ["0A000"]),
    (make_startup(3 << 16, b"user\0admin"), ["08P01"]),
    (make_startup(3 << 16, b"\0"), ["28000"]),
    (make_startup(3 << 16) + b"Q", ["R", "08P01"]),
    (make_startup((3 << 16) + 2) + make_message(b"p", b"PLAIN\0\0\0\0\0"), ["v", "R", "08P01"]),
])
def test_malformed_login_gets_an_error(new_socket, connection, packet, expected_replies):
    new_socket.sendall(packet)
    assert read_replies(new_socket.makefile("rb")) == expected_replies
    assert connection.execute("SELECT 1").fetchone() == (1,)


def test_encryption_requests_are_declined(new_socket):
    new_socket.sendall(GSS_REQUEST + TLS_REQUEST + make_startup(3 << 16))
    stream = new_socket.makefile("rb")
    assert stream.read(2) == b"NN"
    assert read_replies(stream, "R") == ["R"]


@pytest.mark.parametrize("packet", [b"?\0\0\0\4", b"Q\0\0\0\3", b"Q\xff\xff\xff\xff"])
def test_malformed_header_ends_the_connection(session_socket, packet):
    session_socket.sendall(packet + b"trailing bytes" * 1000)
    assert read_replies(session_socket.makefile("rb")) == ["08P01"]


@pytest.mark.parametrize("packet, sqlstate", [
    (make_message(b"P", b"\0SELECT 1\0\xff\xff"), "08P01"),
    (make_message(b"P", b"\0SELECT 1; SELECT 2\0\0\0"), "42601"),
    (make_message(b"B", b"\0missing\0\0\0\0\0\0\0"), "26000"),
    (make_message(b"D", b"X\0"), "08P01"),
    (make_message(b"E", b"missing\0\0\0\0\0"), "34000"),
])
def test_malformed_body_fails_only_its_command(session_socket, packet, sqlstate):
    session_socket.sendall(packet + make_message(b"S", b"") + make_message(b"Q", b"SELECT 1\0"))
    stream = session_socket.makefile("rb")
    assert read_replies(stream, "Z") + read_replies(stream, "Z") == [sqlstate, "Z", "T", "D", "C", "Z"]


def test_cancel_request_needs_the_secret(new_socket, connection):
    connection.pgconn.send_query(ENDLESS_QUERY.encode())
    new_socket.sendall(struct.pack("!IIII", 16, 80877102, connection.info.backend_pid, 0))
    assert new_socket.recv(1) == b""
    assert not select.select([connection.fileno()], [], [], 0.3)[0]
    connection.cancel()
    assert b"57014" == connection.pgconn.get_result().error_field(ord("C"))
    assert connection.pgconn.get_result() is None


def test_finished_cancel_request_does_not_stop_the_next_statement(cluster):
    def cancel_and_query(_):
        with cluster.nodes[-1].connect() as connection:
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline:
                connection.cancel()
                connection.execute("SELECT 1")

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(cancel_and_query, range(3)))


def test_client_that_does_not_read_is_slowed_and_loses_nothing(session_socket, connection):
    query = make_message(b"Q", b"SELECT '" + b"x" * 60_000 + b"'\0")
    session_socket.settimeout(1)
    sent_count = 0
    with pytest.raises(TimeoutError):
        for sent_count in range(10_000):
            session_socket.sendall(query)
    assert connection.execute("SELECT 1").fetchone() == (1,)
    session_socket.settimeout(60)
    stream = session_socket.makefile("rb")
    assert [read_replies(stream, "Z") for _ in range(sent_count)] == [["T", "D", "C", "Z"]] * sent_count
