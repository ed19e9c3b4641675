"""A pipelined connection that records an Attempt for every command that it sends."""

import itertools
import select
import time
from typing import Optional

import psycopg
from psycopg import pq

from history.endpoint import Endpoint
from history.model import NO_REPLY, REFUSED, SUCCESS, Attempt, Command, Observation
from history.statements import format_batch, format_block

_connection_ids = itertools.count(1)


class Connection:
    """Not thread safe. A failure or a reply slower than reply_timeout_s closes it, and gives NO_REPLY."""

    def __init__(self, endpoint: Endpoint, reply_timeout_s: float) -> None:
        self._endpoint = endpoint
        self._reply_timeout_s = reply_timeout_s
        self._id = next(_connection_ids)
        self._connection = endpoint.connect()
        self._pgconn = self._connection.pgconn
        self._pgconn.enter_pipeline_mode()
        self.commit_index = 0

    def is_open(self) -> bool:
        return not self._connection.closed

    def close(self) -> None:
        self._connection.close()

    def execute(self, *statements: str) -> bool:
        """Runs statements that are not part of the history, and returns whether they succeeded."""
        return self.query(*statements).sqlstate == SUCCESS

    def query(self, *statements: str) -> Attempt:
        """Runs statements that are no Command. Each of their rows must have three integers."""
        attempt = self._create_attempt()
        self._send_statements(list(statements))
        self.receive_reply(attempt)
        return attempt

    def send_command(self, command: Command) -> Attempt:
        """Sends a command that is not interactive. Pass the results to receive_reply in the same order."""
        attempt = self._create_attempt()
        command.attempts.append(attempt)
        self._send_statements(format_batch(command))
        return attempt

    def run_block(self, command: Command) -> None:
        """Runs an interactive command with one round trip a statement."""
        attempt = self._create_attempt()
        command.attempts.append(attempt)
        for statement in format_block(command):
            self._send_statements([statement])
            self.receive_reply(attempt)
            if attempt.sqlstate != SUCCESS:
                if not self.execute("ROLLBACK"):
                    self.close()
                return

    def receive_reply(self, attempt: Attempt) -> None:
        """Reads the results up to the next Sync into attempt."""
        attempt.sqlstate = SUCCESS
        deadline = time.monotonic() + self._reply_timeout_s
        try:
            while (result := self._wait_for_result(deadline)).status != pq.ExecStatus.PIPELINE_SYNC:
                _record_result(result, attempt)
            commit_index = int(self._pgconn.parameter_status(b"quorate.commit_index") or 0)
            self.commit_index = max(self.commit_index, commit_index)
        except psycopg.OperationalError as error:
            attempt.sqlstate, attempt.message, attempt.observations = NO_REPLY, str(error), []
            self.close()
        attempt.ended_at = time.monotonic()

    def _create_attempt(self) -> Attempt:
        return Attempt(self._endpoint.name, self._id, time.monotonic())

    def _send_statements(self, statements: list[str]) -> None:
        try:
            for statement in statements:
                self._pgconn.send_query_params(statement.encode(), None)
            self._pgconn.pipeline_sync()
        except psycopg.OperationalError:
            self.close()

    def _wait_for_result(self, deadline: float) -> pq.abc.PGresult:
        result: Optional[pq.abc.PGresult] = None
        while result is None:
            if not self.is_open():
                raise psycopg.OperationalError("the connection is closed")
            if not self._pgconn.is_busy():
                result = self._pgconn.get_result()
                continue
            sockets = [self._pgconn.socket]
            timeout_s = max(deadline - time.monotonic(), 0)
            if not any(select.select(sockets, sockets * self._pgconn.flush(), [], timeout_s)):
                raise psycopg.OperationalError(f"no reply within {self._reply_timeout_s} s")
            self._pgconn.consume_input()
        return result


def _record_result(result: pq.abc.PGresult, attempt: Attempt) -> None:
    if result.status == pq.ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
        if sqlstate is None:
            raise psycopg.OperationalError(result.error_message.decode())
        attempt.sqlstate = sqlstate.decode()
        attempt.message = (result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or b"").decode()
        # The message of APPEND_IF_EVEN is the state that it refused.
        is_refused = attempt.sqlstate == REFUSED
        attempt.observations = [Observation(*map(int, attempt.message.split()))] if is_refused else []
    for row in range(result.ntuples):
        values = (int(result.get_value(row, column) or b"") for column in range(result.nfields))
        attempt.observations.append(Observation(*values))
