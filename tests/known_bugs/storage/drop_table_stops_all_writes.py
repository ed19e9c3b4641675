"""A long command delays only the writes to pages that it reads.

A table that is five times as large as the page cache is dropped. Meanwhile three connections rewrite the table
`documents`, and one inserts into `events`. `--count` runs INSERT ... SELECT count(*) on the large table instead.
`--control` reads the same pages with INSERT ... SELECT sum(...).
"""

import random
import sys
import threading
import time

import psycopg

from common import Cluster, run_check

ARCHIVE_ROW_COUNT = 70_000
DOCUMENT_COUNT = 14_000
MAX_LATENCY_SECONDS = 2
NUMBERS = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {})"


def measure_command(connection, command):
    """Returns the time until `command` has committed, including retries after 53000."""
    start_time = time.monotonic()
    while True:
        try:
            connection.execute(command)
            return time.monotonic() - start_time
        except psycopg.errors.InsufficientResources:
            if time.monotonic() - start_time > 200:
                raise
            time.sleep(0.02)


def repeat_command(cluster, stop_event, make_command, interval_seconds, latencies):
    with cluster.open_connection() as connection:
        while not stop_event.wait(interval_seconds):
            latencies.append(measure_command(connection, make_command()))


def make_document_update():
    first_id = random.randint(1, DOCUMENT_COUNT)
    return f"UPDATE documents SET version = version + 1 WHERE id BETWEEN {first_id} AND {first_id + 50}"


def check_unrelated_latency(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB") as cluster:
        connection = cluster.open_connection(options="-c statement_timeout=200s")
        connection.execute("CREATE TABLE events (n BIGINT); CREATE TABLE totals (total BIGINT)")
        for table, row_count in [("archive", ARCHIVE_ROW_COUNT), ("documents", DOCUMENT_COUNT)]:
            connection.execute(f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, version BIGINT, body TEXT)")
            for _ in range(row_count // 1000):
                measure_command(connection, f"INSERT INTO {table} (version, body) {NUMBERS.format(1000)} "
                                            f"SELECT 1000, '{'x' * 3000}' FROM numbers")
        stop_event = threading.Event()
        latencies = []
        workloads = [(lambda: "INSERT INTO events VALUES (1)", 0.02, latencies)] + [(make_document_update, 0, [])] * 3
        threads = [threading.Thread(target=repeat_command, args=[cluster, stop_event, *workload], daemon=True)
                   for workload in workloads]
        for thread in threads:
            thread.start()
        command = ("INSERT INTO totals SELECT sum(version) FROM archive" if is_control else
                   "INSERT INTO totals SELECT count(*) FROM archive" if "--count" in sys.argv else "DROP TABLE archive")
        command_seconds = measure_command(connection, command)
        stop_event.set()
        for thread in threads:
            thread.join()
        return max(latencies) < MAX_LATENCY_SECONDS, (
            f"`{command}` took {command_seconds:.1f} s; an INSERT into another table waited up to {max(latencies):.2f} s")


run_check(check_unrelated_latency)
