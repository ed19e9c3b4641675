"""Messages of the PostgreSQL protocol, for tests that bypass a driver."""

import contextlib
import socket
import struct
from typing import BinaryIO, Iterator, Optional

import psycopg

SYNC = b"S\0\0\0\4"
FLUSH = b"H\0\0\0\4"
Replies = list[tuple[str, bytes]]


def make_message(message_type: bytes, body: bytes) -> bytes:
    return message_type + struct.pack("!I", len(body) + 4) + body


def make_query(text: str) -> bytes:
    return make_message(b"Q", text.encode() + b"\0")


def read_messages(stream: BinaryIO) -> Iterator[tuple[str, bytes]]:
    """Yields the type and body of each message but ParameterStatus. An error's type is its SQLSTATE."""
    while header := stream.read(5):
        body = stream.read(struct.unpack("!I", header[1:])[0] - 4)
        message_type = header[:1].decode()
        if message_type != "S":
            yield body.split(b"\0C")[1][:5].decode() if message_type == "E" else message_type, body


@contextlib.contextmanager
def open_session_socket(connection_string: str) -> Iterator[socket.socket]:
    """Yields the socket of a connection that libpq has logged in."""
    with contextlib.closing(psycopg.connect(connection_string)) as connection:
        with socket.socket(fileno=socket.dup(connection.fileno())) as session_socket:
            session_socket.settimeout(60)
            yield session_socket


def make_execution(text: str) -> bytes:
    return (make_message(b"P", b"\0" + text.encode() + bytes(3)) + make_message(b"B", bytes(8))
            + make_message(b"E", bytes(5)))


class Client:
    """Sends statements in each of the ways that drivers do."""

    def __init__(self, session_socket: socket.socket) -> None:
        self.socket = session_socket
        self.messages = read_messages(session_socket.makefile("rb"))

    def send_packet(self, packet: bytes, completion_count: Optional[int] = None) -> Replies:
        """Returns the rows, tags, errors and status, up to ReadyForQuery or `completion_count` statements."""
        self.socket.sendall(packet)
        replies = []
        tag_count = 0
        for message_type, body in self.messages:
            is_error = len(message_type) > 1
            if is_error or message_type in "DCZ":
                replies.append((message_type, b"" if is_error else body))
            tag_count += message_type == "C"
            if message_type == "Z" or tag_count == completion_count or (is_error and completion_count):
                return replies
        raise ConnectionError(f"the server closed the connection after {replies}")

    def run_simple_query(self, statements: list[str]) -> Replies:
        return self.send_packet(make_query("; ".join(statements)))

    def run_with_sync(self, statements: list[str]) -> Replies:
        return self.send_packet(b"".join(map(make_execution, statements)) + SYNC)

    def run_with_flush(self, statements: list[str]) -> Replies:
        replies = self.send_packet(b"".join(map(make_execution, statements)) + FLUSH, len(statements))
        return replies + self.send_packet(SYNC)
