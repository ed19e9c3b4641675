"""A read that runs past statement_timeout gets 57014.

SELECT count(*) reads a table that is five times as large as the page cache. `--control` uses sum(version).
"""

import time

import psycopg

from common import Cluster, run_check

TIMEOUT_MS = 100
MAX_DELAY_MS = 2500


def check_timeout(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB") as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE archive (id INTEGER PRIMARY KEY, version BIGINT, body TEXT)")
        for _ in range(70):
            connection.execute(
                "INSERT INTO archive (version, body) WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL "
                f"SELECT n + 1 FROM numbers WHERE n < 1000) SELECT 1000, '{'x' * 3000}' FROM numbers")
        connection.execute(f"SET statement_timeout = {TIMEOUT_MS}")
        start_time = time.monotonic()
        try:
            connection.execute(f"SELECT {'sum(version)' if is_control else 'count(*)'} FROM archive")
            outcome = "succeeded"
        except psycopg.errors.QueryCanceled:
            outcome = "got 57014"
        elapsed_ms = (time.monotonic() - start_time) * 1000
        return elapsed_ms < (MAX_DELAY_MS if outcome == "got 57014" else 3 * TIMEOUT_MS), (
            f"with a statement_timeout of {TIMEOUT_MS} ms, the read {outcome} after {elapsed_ms:.0f} ms")


run_check(check_timeout)
