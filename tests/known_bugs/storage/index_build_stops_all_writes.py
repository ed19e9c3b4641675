"""During CREATE INDEX, commits to other tables go on.

While the index is built, USER_COUNT connections each update their own row of its table, three rewrite the table
`documents`, and one inserts into `events`. The index has an expensive expression, so that a table of 10 MiB takes
seconds. `--control` omits the writes to `documents`, which fill the page cache with dirty pages.
"""

import functools
import random
import threading
import time

import psycopg

from common import Cluster, run_check

RECEIPT_COUNT = 100_000
USER_COUNT = 50
DOCUMENT_COUNT = 12_000
TARGET_EXECUTION_SECONDS = 8
NUMBERS = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {})"
CREATE_INDEX = "CREATE INDEX receipts_by_key ON receipts (length(hex(zeroblob({} + amount))))"


def measure_command(connection, command):
    start_time = time.monotonic()
    connection.execute(command)
    return time.monotonic() - start_time


def repeat_command(cluster, stop_event, make_command, interval_seconds, latencies):
    with cluster.open_connection() as connection:
        while not stop_event.wait(interval_seconds):
            try:
                latencies.append(measure_command(connection, make_command()))
            except psycopg.errors.InsufficientResources:
                continue


def make_receipt_update(receipt_id):
    return f"UPDATE receipts SET amount = amount + 1 WHERE id = {receipt_id}"


def make_document_update():
    first_id = random.randint(1, DOCUMENT_COUNT)
    return f"UPDATE documents SET version = version + 1 WHERE id BETWEEN {first_id} AND {first_id + 50}"


def check_unrelated_latency(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB") as cluster:
        connection = cluster.open_connection(options="-c statement_timeout=100s")
        connection.execute(f"""
            CREATE TABLE events (n BIGINT);
            CREATE TABLE documents (id INTEGER PRIMARY KEY, version BIGINT, body TEXT);
            CREATE TABLE receipts (id INTEGER PRIMARY KEY, amount BIGINT, note TEXT);
            INSERT INTO receipts {NUMBERS.format(RECEIPT_COUNT)} SELECT n, 200, '{'x' * 90}' FROM numbers""")
        for _ in range(DOCUMENT_COUNT // 1000):
            connection.execute(
                f"INSERT INTO documents (version, body) {NUMBERS.format(1000)} SELECT 1000, '{'x' * 3000}' FROM numbers")
        sample_seconds = measure_command(connection, CREATE_INDEX.format(5_000))
        connection.execute("DROP INDEX receipts_by_key")
        create_index = CREATE_INDEX.format(int(5_000 * TARGET_EXECUTION_SECONDS / sample_seconds))
        execution_seconds = measure_command(connection, create_index)
        connection.execute("DROP INDEX receipts_by_key")
        stop_event = threading.Event()
        latencies = []
        workloads = [(lambda: "INSERT INTO events VALUES (1)", 0.02, latencies)]
        workloads += [(functools.partial(make_receipt_update, receipt_id), 0.1, [])
                      for receipt_id in range(1, RECEIPT_COUNT, RECEIPT_COUNT // USER_COUNT)]
        workloads += [] if is_control else [(make_document_update, 0, [])] * 3
        threads = [threading.Thread(target=repeat_command, args=[cluster, stop_event, *workload], daemon=True)
                   for workload in workloads]
        for thread in threads:
            thread.start()
        index_seconds = measure_command(connection, create_index)
        stop_event.set()
        for thread in threads:
            thread.join()
        return max(latencies) < execution_seconds / 2, (
            f"CREATE INDEX took {execution_seconds:.1f} s alone and {index_seconds:.1f} s under load; "
            f"an INSERT into another table waited up to {max(latencies):.2f} s")


run_check(check_unrelated_latency)
