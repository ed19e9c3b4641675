"""Turns the reply to a statement into one comparable value: its rows, or its SQLSTATE."""

import contextlib
import time
from typing import Any, Optional

import psycopg
from psycopg import pq

from support.cluster import Connection

DISCONNECTED = "disconnected"
SUCCESS = "00000"


def get_outcome(connection: Connection, text: str, *parameters: Any) -> list[tuple[Any, ...]] | str:
    """Returns the rows of the last statement of text, a SQLSTATE, or DISCONNECTED."""
    try:
        cursor = connection.execute(text, parameters or None, prepare=False)
        while cursor.nextset():
            pass
        return cursor.fetchall() if cursor.description else []
    except psycopg.Error as error:
        return error.sqlstate or DISCONNECTED


def send_query(connection: Connection, text: str) -> None:
    """Reads no reply. Close such a connection with contextlib.closing, since `with connection` commits."""
    connection.pgconn.nonblocking = 0
    connection.pgconn.send_query(text.encode())


def receive_sqlstate(connection: Connection, timeout_s: float) -> Optional[str]:
    """Returns the SQLSTATE of send_query, SUCCESS or DISCONNECTED; or None if timeout_s passes first."""
    deadline = time.monotonic() + timeout_s
    sqlstate = SUCCESS
    with contextlib.suppress(psycopg.OperationalError):
        while True:
            connection.pgconn.consume_input()
            if connection.pgconn.is_busy():
                if time.monotonic() > deadline:
                    return None
                time.sleep(0.005)
            elif (result := connection.pgconn.get_result()) is None:
                return sqlstate
            elif error_code := result.error_field(pq.DiagnosticField.SQLSTATE):
                sqlstate = error_code.decode()
    return DISCONNECTED
