"""Clients that keep writing while a test injects faults, and the check of what they were told."""

import contextlib
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from types import TracebackType
from typing import Container, Optional

import psycopg

from support.cluster import Cluster, Connection, Node
from support.waiting import TIMEOUT_SCALE, wait_until

# Entries have no unique key, so a command that takes effect twice is visible.
SCHEMA = """
CREATE TABLE entries (writer INTEGER NOT NULL, number INTEGER NOT NULL);
CREATE TABLE counters (writer INTEGER PRIMARY KEY, entry_count INTEGER NOT NULL, job_count INTEGER NOT NULL);
CREATE TABLE padding (bytes BLOB);
CREATE PROCEDURE count_job(writer INTEGER) AS $$
  UPDATE counters SET job_count = job_count + 1 WHERE writer = :writer;
$$;
CREATE PROCEDURE add_entry(writer INTEGER, number INTEGER) AS $$
  INSERT INTO entries VALUES (:writer, :number);
  INSERT INTO counters VALUES (:writer, 1, 0)
    ON CONFLICT (writer) DO UPDATE SET entry_count = entry_count + 1;
  SELECT enqueue('count_job', :writer);
  SELECT entry_count FROM counters WHERE writer = :writer;
$$;
"""
# None is a broken connection.
RETRYABLE_SQLSTATES = {None, "53000", "57P01", "57P03", "57014", "40003"}


def wait_for_jobs(node: Node) -> None:
    wait_until(lambda: node.query("SELECT count(*) FROM quorate_jobs WHERE state = 'pending'") == [(0,)],
               "no job is pending")


class FailoverClient:
    """Runs statements on one node, and moves to the next after an error that allows a retry."""

    def __init__(self, nodes: list[Node], is_abandoned: threading.Event,
                 retryable_sqlstates: Container[Optional[str]] = RETRYABLE_SQLSTATES) -> None:
        self._retryable_sqlstates = retryable_sqlstates
        self._nodes = itertools.cycle(nodes)
        self._is_abandoned = is_abandoned
        self._connection: Optional[Connection] = None

    def fetch_value(self, statement: str, *parameters: object) -> object:
        while True:
            try:
                if self._connection is None:
                    self._connection = next(self._nodes).connect(connect_timeout=2)
                return self._connection.execute(statement, parameters).fetchall()[0][0]
            except psycopg.Error as error:
                self.close()
                if error.sqlstate not in self._retryable_sqlstates or self._is_abandoned.wait(0.02):
                    raise

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = None


class Load:
    """Runs one writer for each node inside a `with` block. Leaving it checks every answer on every node.

    A writer retries each command with its request ID until it succeeds, then reads it back on another node.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._acknowledged_counts = [0] * len(cluster.nodes)
        self._padding_count = 0
        self._is_stopping = threading.Event()
        self._is_abandoned = threading.Event()
        self._executor = ThreadPoolExecutor(len(cluster.nodes))

    def __enter__(self) -> "Load":
        self._cluster.nodes[0].query(SCHEMA)
        self._writers = [self._executor.submit(self._write_entries, writer)
                         for writer in range(len(self._cluster.nodes))]
        self.wait_for_progress()
        return self

    def __exit__(self, error_type: Optional[type[BaseException]], error: Optional[BaseException],
                 traceback: Optional[TracebackType]) -> None:
        self._is_stopping.set()
        try:
            if error is None:
                self._cluster.wait_for_master()
                for writer in self._writers:
                    writer.result(timeout=60 * TIMEOUT_SCALE)
                self._check_nodes()
        finally:
            self._is_abandoned.set()
            self._executor.shutdown(wait=False)

    def write_megabytes(self, count: int) -> None:
        """Adds count incompressible rows of 1 MiB to the table `padding`, through the first node.

        Any error but a busy refusal fails the test.
        """
        statement = "INSERT INTO padding VALUES (%b) RETURNING rowid WITH (request_id = %s)"
        client = FailoverClient(self._cluster.nodes[:1], self._is_abandoned, {"53000"})
        with contextlib.closing(client):
            for _ in range(count):
                self._padding_count += 1
                request_id = f"padding-{self._padding_count}"
                assert client.fetch_value(statement, os.urandom(2**20), request_id) == self._padding_count

    def wait_for_progress(self, command_count: int = 20) -> None:
        """Waits until command_count more commands have been acknowledged."""
        expected_count = sum(self._acknowledged_counts) + command_count

        def has_progressed() -> bool:
            for writer in self._writers:
                if writer.done():
                    writer.result()
            return sum(self._acknowledged_counts) >= expected_count

        wait_until(has_progressed, f"{command_count} more commands are acknowledged")

    def _write_entries(self, writer: int) -> None:
        nodes = self._cluster.nodes[writer:] + self._cluster.nodes[:writer]
        write_client = FailoverClient(nodes, self._is_abandoned)
        read_client = FailoverClient(nodes[::-1], self._is_abandoned)
        while not self._is_stopping.is_set():
            number = self._acknowledged_counts[writer] + 1
            assert write_client.fetch_value("CALL add_entry(%s, %s) WITH (request_id = %s)",
                                            writer, number, f"{writer}-{number}") == number
            self._acknowledged_counts[writer] = number
            assert read_client.fetch_value("SELECT max(entry_count) FROM counters WHERE writer = %s",
                                           writer) == number
        write_client.close()
        read_client.close()

    def _check_nodes(self) -> None:
        counts = [(writer, count) for writer, count in enumerate(self._acknowledged_counts) if count > 0]
        entries = [(writer, number) for writer, count in counts for number in range(1, count + 1)]
        wait_for_jobs(self._cluster.nodes[0])
        for node in self._cluster.nodes:
            assert node.query("SELECT writer, number FROM entries ORDER BY writer, number") == entries
            assert node.query("SELECT * FROM counters ORDER BY writer") == [
                (writer, count, count) for writer, count in counts]
            assert node.query("SELECT count(*) FROM padding") == [(self._padding_count,)]
