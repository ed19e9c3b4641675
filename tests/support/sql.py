"""Assertions on SQL errors, and sending without waiting."""

import contextlib
from dataclasses import dataclass
from typing import Iterator, Optional

import psycopg
import pytest
from psycopg import pq

from support.cluster import Connection

# A query that runs until it is cancelled.
ENDLESS_QUERY = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"


def make_series(count: int) -> str:
    """Returns a query whose column i runs from 1 to count."""
    return f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {count}) SELECT i FROM n"


@contextlib.contextmanager
def expect_sqlstate(*sqlstates: str) -> Iterator[None]:
    """Fails unless the block raises an error with one of the sqlstates."""
    with pytest.raises(psycopg.Error) as raised:
        yield
    assert raised.value.sqlstate in sqlstates, f"{raised.value.sqlstate}: {raised.value}"


@dataclass(frozen=True)
class Outcome:
    sqlstate: Optional[str]  # None on success.
    first_value: Optional[bytes] = None


def send_commands(connection: Connection, statements: list[str]) -> None:
    """Pipelines each statement as a command of its own, and reads no reply."""
    connection.pgconn.nonblocking = 0
    connection.pgconn.enter_pipeline_mode()
    for statement in statements:
        connection.pgconn.send_query_params(statement.encode(), None)
        connection.pgconn.pipeline_sync()


def receive_outcomes(connection: Connection, count: int) -> list[Outcome]:
    """Reads the replies to the count statements of send_commands."""
    outcomes: list[Outcome] = []
    sync_count = 0
    while sync_count < count:
        result = connection.pgconn.get_result()
        if connection.pgconn.status != pq.ConnStatus.OK:
            raise psycopg.OperationalError(connection.pgconn.error_message.decode())
        if result is None:
            continue
        if result.status == pq.ExecStatus.PIPELINE_SYNC:
            sync_count += 1
            continue
        sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
        outcomes.append(Outcome(sqlstate.decode() if sqlstate else None,
                                result.get_value(0, 0) if result.ntuples > 0 else None))
    connection.pgconn.exit_pipeline_mode()
    connection.pgconn.nonblocking = 1
    return outcomes


# Its sort needs a temporary file past TEMPORARY_FILE_LIMIT_BYTES, which no other file of the node reaches.
LARGE_SORT = ("SELECT count(DISTINCT hex(zeroblob(400)) || CAST(i AS TEXT)) "
              f"FROM ({make_series(100_000)}) AS numbers")
TEMPORARY_FILE_LIMIT_BYTES = 40 * 2**20
