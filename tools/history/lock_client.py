"""A client that reads and increments a counter under a row lock or an advisory lock."""

import random
import threading
from typing import Optional

import psycopg

from history.connection import Connection
from history.endpoint import Endpoint
from history.model import SUCCESS, Attempt, LockSection
from history.statements import LOCK_KEY_COUNT

_ERROR_DELAY_S = 0.02
_MAX_HOLD_TIME_S = 0.03
# A few sections outlast an election, so that they lose their lock.
_LONG_HOLD_TIME_S = 1.0
_LONG_HOLD_PROBABILITY = 0.01
# Of a write that asks for no lock. It joins the queue of its row's lock, which must go on serving the others.
_UNLOCKED_WRITE_PROBABILITY = 0.1


class LockClient:
    """Key 0 is guarded by its row's lock, and each other key by the advisory lock of that number."""

    def __init__(self, client_id: int, seed: int, endpoints: list[Endpoint],
                 is_stopping: threading.Event) -> None:
        self.sections: list[LockSection] = []
        self._random = random.Random(f"{seed} lock {client_id}")
        self._endpoints = endpoints
        self._is_stopping = is_stopping

    def run_workload(self) -> None:
        """Takes locks until is_stopping is set. After any error it connects to a random node."""
        while not self._is_stopping.wait(_ERROR_DELAY_S):
            endpoint = self._random.choice(self._endpoints)
            try:
                connection = Connection(endpoint, reply_timeout_s=self._random.choice([2, 8]))
            except psycopg.OperationalError:
                continue
            while not self._is_stopping.is_set() and self._run_section(connection, endpoint.name):
                pass
            connection.close()

    def _run_section(self, connection: Connection, node: str) -> bool:
        """Returns whether no statement failed."""
        if self._random.random() < _UNLOCKED_WRITE_PROBABILITY:
            return connection.execute("UPDATE history_locks SET value = value WHERE key = 0")
        key = self._random.randrange(LOCK_KEY_COUNT)
        section = LockSection(node, key, is_shared=self._random.random() < 0.25)
        is_in_block = key == 0 or self._random.random() < 0.5
        read = f"SELECT key, value, 0 FROM history_locks WHERE key = {key}"

        def run_statement(statement: str) -> Optional[Attempt]:
            attempt = connection.query(statement)
            section.sqlstate, section.message = attempt.sqlstate, attempt.message
            return attempt if attempt.sqlstate == SUCCESS else None

        if is_in_block and not run_statement("BEGIN"):
            return False
        if not (acquisition := run_statement(self._format_acquisition(section, read, is_in_block))):
            return False
        if not acquisition.observations:
            return connection.execute("ROLLBACK")
        section.acquired_at = acquisition.ended_at
        self.sections.append(section)
        if not (reading := run_statement(read)):
            return False
        section.value = reading.observations[0].length
        is_long = self._random.random() < _LONG_HOLD_PROBABILITY
        self._is_stopping.wait(_LONG_HOLD_TIME_S if is_long else self._random.uniform(0, _MAX_HOLD_TIME_S))
        section.increments = not section.is_shared and self._random.random() < 0.8
        # Outside a block, only the lock keeps this write from undoing another.
        if section.increments and not run_statement(
                f"UPDATE history_locks SET value = {section.value + 1} WHERE key = {key}"):
            return False
        unlock = f"SELECT 0, 0, 0 WHERE pg_advisory_unlock{'_shared' * section.is_shared}({key})"
        if not (release := run_statement("COMMIT" if is_in_block else unlock)):
            return False
        section.released_at = release.sent_at
        return True

    def _format_acquisition(self, section: LockSection, read: str, is_in_block: bool) -> str:
        """The statement returns a row if it has got the lock."""
        waits = self._random.random() < 0.8
        if section.key == 0:
            return f"{read} FOR {'SHARE' if section.is_shared else 'UPDATE'}{'' if waits else ' SKIP LOCKED'}"
        suffix = f"advisory{'_xact' * is_in_block}_lock{'_shared' * section.is_shared}({section.key})"
        return "SELECT 0, 0, 0 WHERE " + (f"pg_{suffix} = ''" if waits else f"pg_try_{suffix}")
