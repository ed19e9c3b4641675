"""Connection reuse, retries and failover for a Quorate cluster."""

import contextlib
import logging
import random
import re
import socket
import threading
import time
from typing import Any, Callable, Iterator, Optional, TypeVar

import psycopg
from psycopg.conninfo import conninfo_to_dict

Connection = psycopg.Connection[tuple[Any, ...]]
Result = TypeVar("Result")

# The node works, so the retry uses the same connection: busy, and serialization conflict.
SAME_NODE_SQLSTATES = {"53000", "40001"}
# Shutdown, no quorum, timeout, unknown outcome, and None for a failed connection.
FAILOVER_SQLSTATES = {"57P01", "57P03", "57014", "40003", None}

# A site that loses power closes no connections, so only timeouts detect the loss.
CONNECTION_DEFAULTS = {"connect_timeout": 2, "tcp_user_timeout": 5000, "keepalives_idle": 2,
                       "keepalives_interval": 1}
MIN_ATTEMPT_TIMEOUT_S = 5


class UnavailableError(Exception):
    """The retries timed out. A write may have committed, so it must be retried with the same request ID."""

    def __init__(self, retry_delay_s: float) -> None:
        super().__init__("the database is unavailable")
        self.retry_delay_s = retry_delay_s


def compute_retry_delay_s(error: psycopg.OperationalError, attempt_count: int) -> float:
    """Returns at least the server's retry_after_ms, or else an exponential backoff, with jitter."""
    match = re.search(r"retry_after_ms=(\d+)", error.diag.message_detail or "")
    delay_ms = int(match[1]) if match else min(10 << attempt_count, 1000)
    return delay_ms / 1000 * random.uniform(1, 1.5)


@contextlib.contextmanager
def disconnect_after(connection: Connection, timeout_s: float) -> Iterator[None]:
    """Fails the block's statement after timeout_s. The kernel of a paused node still answers keepalives."""
    with socket.socket(fileno=socket.dup(connection.fileno())) as connection_socket:
        timer = threading.Timer(timeout_s, connection_socket.shutdown, [socket.SHUT_RDWR])
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()


class ClusterClient:
    """Runs operations at the first working node of a multi-host connection string. Thread-safe."""

    def __init__(self, connection_string: str, retry_timeout_s: float) -> None:
        self._parameters: dict[str, Any] = {**CONNECTION_DEFAULTS, **conninfo_to_dict(connection_string)}
        hosts = self._parameters.pop("host", "").split(",")
        ports = self._parameters.pop("port", "").split(",")
        self._addresses = list(zip(hosts, ports * len(hosts) if len(ports) == 1 else ports, strict=True))
        self._retry_timeout_s = retry_timeout_s
        self._lock = threading.Lock()
        self._node_index = 0
        self._idle_connections: list[Connection] = []  # All of them go to the node at _node_index.

    def run_with_retries(self, operation: Callable[[Connection], Result]) -> Result:
        """Calls operation until it succeeds. It must be idempotent: a read, or a write with a request ID."""
        deadline = time.monotonic() + self._retry_timeout_s
        attempt_count = 0
        while True:
            try:
                return self._run_once(operation)
            except psycopg.OperationalError as error:
                if error.sqlstate not in SAME_NODE_SQLSTATES | FAILOVER_SQLSTATES:
                    raise
                attempt_count += 1
                delay_s = compute_retry_delay_s(error, attempt_count)
                logging.warning("attempt %d failed with SQLSTATE %s: %r", attempt_count, error.sqlstate,
                                str(error))
                if time.monotonic() + delay_s > deadline:
                    raise UnavailableError(delay_s) from error
            time.sleep(delay_s)

    def _run_once(self, operation: Callable[[Connection], Result]) -> Result:
        with self._lock:
            node_index = self._node_index
            connection = self._idle_connections.pop() if self._idle_connections else None
        try:
            if connection is None:
                host, port = self._addresses[node_index]
                connection = psycopg.connect(autocommit=True, host=host, port=port, **self._parameters)
            with disconnect_after(connection, max(MIN_ATTEMPT_TIMEOUT_S, self._retry_timeout_s / 2)):
                return operation(connection)
        except psycopg.OperationalError as error:
            if error.sqlstate in FAILOVER_SQLSTATES:
                self._switch_node(node_index)
            raise
        finally:
            self._release_connection(connection, node_index)

    # libpq would reconnect to the first host that accepts a login, even one that has no quorum.
    def _switch_node(self, failed_index: int) -> None:
        with self._lock:
            if self._node_index == failed_index:
                self._node_index = (failed_index + 1) % len(self._addresses)
                while self._idle_connections:
                    self._idle_connections.pop().close()

    def _release_connection(self, connection: Optional[Connection], node_index: int) -> None:
        if connection is None:
            return
        with self._lock:
            if node_index == self._node_index and not connection.closed:
                self._idle_connections.append(connection)
            else:
                connection.close()
