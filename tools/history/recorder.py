"""Runs clients and status pollers, then reads the final state of every node."""

import itertools
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Optional, TypeVar

import psycopg

from history.client import Client
from history.endpoint import Endpoint
from history.lock_client import LockClient
from history.model import TRANSIENT_SQLSTATES, UNKNOWN_SQLSTATES, History, Replica, StatusSample
from history.statements import KEY_COUNT, format_schema

Result = TypeVar("Result")

_POLL_INTERVAL_S = 0.05
_PROGRESS_TIMEOUT_S = 60
_LOCK_CLIENT_COUNT = 6


def wait_for_progress(get_result: Callable[[], Optional[Result]], description: str) -> Result:
    """Calls get_result until it returns a true value, through errors that permit a retry."""
    deadline = time.monotonic() + _PROGRESS_TIMEOUT_S
    last_error = None
    while time.monotonic() < deadline:
        try:
            if result := get_result():
                return result
        except psycopg.Error as error:
            if error.sqlstate not in {None, *TRANSIENT_SQLSTATES, *UNKNOWN_SQLSTATES}:
                raise
            last_error = error
        time.sleep(_POLL_INTERVAL_S)
    raise TimeoutError(f"no progress: {description} within {_PROGRESS_TIMEOUT_S} s") from last_error


def wait_for_writes(endpoints: list[Endpoint]) -> None:
    """Returns once each of endpoints has acknowledged a write and answered a linearizable read."""
    def write_and_read(endpoint: Endpoint) -> bool:
        with endpoint.connect() as connection:
            connection.execute("INSERT OR REPLACE INTO history_blobs (id) VALUES (-1)")
            return connection.execute("SELECT 1 FROM history_blobs WHERE id = -1").fetchall() == [(1,)]

    for endpoint in endpoints:
        wait_for_progress(lambda: write_and_read(endpoint), f"{endpoint.name} did not commit a write")


def record_history(endpoints: list[Endpoint], run_faults: Callable[[], None], seed: int, client_count: int,
                   think_time_s: float) -> History:
    """Creates the schema, and runs the workload during run_faults, which must end with all faults undone."""
    with wait_for_progress(endpoints[0].connect, f"{endpoints[0].name} did not accept a login") as connection:
        connection.execute(format_schema())
    is_stopping = threading.Event()
    command_ids = itertools.count(1)
    clients = [Client(index, seed, endpoints, command_ids, is_stopping) for index in range(client_count)]
    lock_clients = [LockClient(index, seed, endpoints, is_stopping) for index in range(_LOCK_CLIENT_COUNT)]
    with ThreadPoolExecutor(len(clients) + len(lock_clients) + len(endpoints)) as executor:
        workloads = [executor.submit(client.run_workload, think_time_s) for client in clients]
        workloads += [executor.submit(client.run_workload) for client in lock_clients]
        pollers = [executor.submit(_poll_status, endpoint, is_stopping) for endpoint in endpoints]
        try:
            run_faults()
        finally:
            is_stopping.set()
    for workload in workloads:
        workload.result()
    commands = [command for client in clients for command in client.commands if command.attempts]
    return History(commands, [sample for poller in pollers for sample in poller.result()],
                   _read_final_state(endpoints),
                   [each for client in lock_clients for each in client.sections])


def _poll_status(endpoint: Endpoint, is_stopping: threading.Event) -> list[StatusSample]:
    """Returns each distinct status once."""
    samples: dict[StatusSample, None] = {}
    while not is_stopping.wait(_POLL_INTERVAL_S):
        if status := endpoint.get_status():
            samples[StatusSample(status["name"], status["role"], status["term"], status["master"])] = None
    return list(samples)


def _read_final_state(endpoints: list[Endpoint]) -> dict[str, Replica]:
    """A command whose client has gone may still commit, so this reads until the first node is unchanged."""
    def try_read_replica(endpoint: Endpoint) -> Optional[Replica]:
        try:
            return _read_replica(endpoint)
        except psycopg.errors.SerializationFailure:  # The snapshot delayed a checkpoint of another workload.
            return None

    def read_replica(endpoint: Endpoint) -> Replica:
        return wait_for_progress(lambda: try_read_replica(endpoint),
                                 f"{endpoint.name} did not finish its jobs, or each read got 40001")

    def read_if_stable() -> Optional[dict[str, Replica]]:
        replicas = {endpoint.name: read_replica(endpoint) for endpoint in endpoints}
        return replicas if read_replica(endpoints[0]) == replicas[endpoints[0].name] else None

    wait_for_writes(endpoints)
    return wait_for_progress(read_if_stable, "the data did not stop changing")


def _read_replica(endpoint: Endpoint) -> Optional[Replica]:
    """Returns None while a job of the workload is pending."""
    with endpoint.connect() as connection, connection.transaction():
        def read_column(query: str) -> list[int]:
            return [int(value) for (value,) in connection.execute(query)]

        jobs = "quorate_jobs WHERE procedure LIKE 'history%'"
        if read_column(f"SELECT 1 FROM {jobs} AND state = 'pending' LIMIT 1"):
            return None
        return Replica(
            [read_column(f"SELECT element FROM history_elements WHERE key = {key} ORDER BY position")
             for key in range(KEY_COUNT)],
            read_column("SELECT total FROM history_counters ORDER BY key"),
            read_column("SELECT length FROM history_summaries ORDER BY key"),
            read_column("SELECT element FROM history_job_runs ORDER BY rowid"),
            sorted(read_column(f"SELECT arguments::json ->> 0 FROM {jobs} AND state = 'failed'")),
            zlib.crc32(b"".join(row[0] for row in connection.execute(
                "SELECT substr(padding, 1, 4) FROM history_elements ORDER BY key, position"))))
