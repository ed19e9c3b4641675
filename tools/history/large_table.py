"""Clients that write, index, convert and load a table larger than the page cache, and check each answer.

Each row has one writer, and each write is retried with its request ID until it succeeds. So a client knows
the only correct answer to each of its statements, and needs no history.
"""

import contextlib
import random
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator, Optional, TypeVar

import psycopg

from history.endpoint import Endpoint
from history.model import TRANSIENT_SQLSTATES, UNKNOWN_SQLSTATES

Result = TypeVar("Result")
Connection = psycopg.Connection[tuple[Any, ...]]

_WRITER_COUNT = 6
_INSERT_ROW_COUNT = 2000
_PADDING_BYTES = 900
_LOAD_ROW_COUNT = 80_000
_ERROR_DELAY_S = 0.05
_RECONNECT_PROBABILITY = 0.02
_RETRIED_SQLSTATES = {None, "40001", *TRANSIENT_SQLSTATES, *UNKNOWN_SQLSTATES}
# A row's tag is id * _TAG_FACTOR + version, so each write moves its entry in an index of the tags.
_TAG_FACTOR = 1000


class _Session:
    """A connection that moves to a random node after each error, and sometimes without one."""

    def __init__(self, endpoints: list[Endpoint], seed: str) -> None:
        self.random = random.Random(seed)
        self.counts: Counter[str] = Counter()
        self._endpoints = endpoints
        self._connection: Optional[Connection] = None

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = None

    def retry_action(self, action: Callable[[Connection], Result]) -> Result:
        """Calls action until it raises no error that permits a retry."""
        if self.random.random() < _RECONNECT_PROBABILITY:
            self.close()
        while True:
            try:
                self._connection = self._connection or self.random.choice(self._endpoints).connect()
                return action(self._connection)
            except psycopg.OperationalError as error:
                if error.sqlstate not in _RETRIED_SQLSTATES:
                    raise
                self.counts[f"error {error.sqlstate}"] += 1
                self.close()
                time.sleep(_ERROR_DELAY_S)

    def read_rows(self, query: str) -> list[tuple[Any, ...]]:
        return self.retry_action(lambda connection: connection.execute(query).fetchall())

    def write_once(self, statement: str) -> list[tuple[Any, ...]]:
        """Returns the statement's rows, if it has any."""
        text = f"{statement} WITH (request_id = '{uuid.uuid4()}')"

        def execute_write(connection: Connection) -> list[tuple[Any, ...]]:
            cursor = connection.execute(text)
            return cursor.fetchall() if cursor.description else []

        return self.retry_action(execute_write)

    def check_rows(self, name: str, rows: list[tuple[Any, ...]], expected: list[tuple[Any, ...]]) -> None:
        if rows != expected:
            raise AssertionError(f"{name}: got {rows[:5]}, expected {expected[:5]}")
        self.counts[name] += 1


class LargeTable:
    """`counts` has the number of passed checks and of retried errors, by name."""

    def __init__(self, endpoints: list[Endpoint], seed: int, row_count: int) -> None:
        self.counts: Counter[str] = Counter()
        self._endpoints = endpoints
        self._seed = seed
        self._versions = [0] * row_count
        self._is_stopping = threading.Event()

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        """Fills the table, and runs the clients during the block, which must end with all faults undone."""
        self._run_client(self._fill_table, 0)
        with ThreadPoolExecutor(_WRITER_COUNT + 2) as executor:
            clients = [executor.submit(self._run_client, self._write_rows, index)
                       for index in range(_WRITER_COUNT)]
            clients += [executor.submit(self._run_client, workload, 0)
                        for workload in (self._change_schema, self._load_rows)]
            try:
                yield
            finally:
                self._is_stopping.set()
        for client in clients:
            self.counts.update(client.result())
        for endpoint in self._endpoints:
            with contextlib.closing(_Session([endpoint], "final")) as session:
                self._check_final_rows(session, endpoint.name)

    def _run_client(self, workload: Callable[[_Session, int], None], index: int) -> Counter[str]:
        seed = f"{self._seed} {workload.__name__} {index}"
        with contextlib.closing(_Session(self._endpoints, seed)) as session:
            workload(session, index)
        return session.counts

    def _check_final_rows(self, session: _Session, node_name: str) -> None:
        """Reads all versions as one value, because psycopg decodes many rows slowly."""
        [(text,)] = session.read_rows("SELECT string_agg(id || ':' || version, ' ') FROM history_large")
        expected = {f"{row_id}:{version}" for row_id, version in enumerate(self._versions)}
        differences = sorted(expected.symmetric_difference(text.split()))
        session.check_rows(f"final_rows of {node_name}", [(each,) for each in differences], [])

    def _fill_table(self, session: _Session, _: int) -> None:
        session.write_once("CREATE TABLE history_large (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, "
                           "tag BIGINT NOT NULL, converted BIGINT NOT NULL, padding BYTEA)")
        session.write_once("CREATE TABLE history_loaded (id BIGINT PRIMARY KEY, round BIGINT, padding TEXT)")
        for first_id in range(0, len(self._versions), _INSERT_ROW_COUNT):
            last_id = min(first_id + _INSERT_ROW_COUNT, len(self._versions)) - 1
            session.write_once(
                f"INSERT INTO history_large SELECT n, 0, n::bigint * {_TAG_FACTOR}, 0, "
                f"randomblob({_PADDING_BYTES}) FROM generate_series({first_id}, {last_id}) AS n")

    def _write_rows(self, session: _Session, index: int) -> None:
        row_ids = range(index, len(self._versions), _WRITER_COUNT)
        written_ids = []
        while not self._is_stopping.wait(0.005):
            row_id = session.random.choice(row_ids)
            self._versions[row_id] += 1
            session.check_rows("cold_writes", session.write_once(
                "UPDATE history_large SET version = version + 1, tag = tag + 1, converted = version + 1 "
                f"WHERE id = {row_id} RETURNING version"), [(self._versions[row_id],)])
            written_ids.append(row_id)
            row_id = session.random.choice(written_ids)
            version = self._versions[row_id]
            session.check_rows("cold_reads", session.read_rows(
                f"SELECT version, tag, converted::bigint FROM history_large WHERE id = {row_id}"),
                [(version, row_id * _TAG_FACTOR + version, version)])

    def _change_schema(self, session: _Session, _: int) -> None:
        """A change that took effect twice, or not at all, fails a later statement."""
        totals = "SELECT count(*) || ' ' || sum(tag) FROM history_large {} WHERE tag >= 0"
        is_text = False
        while not self._is_stopping.is_set():
            session.write_once(f"CREATE {session.random.choice(['', 'UNIQUE'])} INDEX history_by_tag "
                               "ON history_large (tag)")
            if session.random.random() < 0.5:
                session.write_once(
                    "ALTER TABLE history_large ADD CONSTRAINT history_check CHECK (version >= 0)")
                session.write_once("ALTER TABLE history_large DROP CONSTRAINT history_check")
                session.counts["added_constraints"] += 1
            else:
                is_text = not is_text
                column_type = "text" if is_text else "bigint"
                session.write_once(f"ALTER TABLE history_large ALTER COLUMN converted TYPE {column_type} "
                                   f"USING converted::{column_type}")
                session.close()
                session.check_rows("conversions", session.read_rows(
                    "SELECT count(*), min(pg_typeof(converted)::text) FROM history_large "
                    "WHERE converted::bigint = version"), [(len(self._versions), column_type)])
            session.close()
            session.check_rows("built_indexes", session.read_rows(
                f"SELECT ({totals.format('INDEXED BY history_by_tag')}) = ({totals.format('NOT INDEXED')})"),
                [(True,)])
            session.write_once("DROP INDEX history_by_tag")

    def _load_rows(self, session: _Session, _: int) -> None:
        round_number = 0
        while not self._is_stopping.wait(1):
            round_number += 1
            data = "".join(f"{row_id}\t{round_number}\t{'x' * 100}\n" for row_id in range(_LOAD_ROW_COUNT))
            statement = f"COPY history_loaded FROM STDIN (request_id '{uuid.uuid4()}')"

            def copy_rows(connection: Connection) -> None:
                with connection.cursor().copy(statement) as copy:
                    copy.write(data)

            session.retry_action(copy_rows)
            session.close()
            session.check_rows("loads", session.read_rows(
                "SELECT round, count(*) FROM history_loaded GROUP BY round"),
                [(round_number, _LOAD_ROW_COUNT)])
            session.write_once("TRUNCATE history_loaded")
