"""The master keeps about 32,768 jobs in memory, and a long command does not affect unrelated writes.

A long command reads the table `caches`. Meanwhile one command queues JOB_COUNT jobs that write that table, and a
connection inserts into another table at high priority, without jobs. With `--control`, the jobs write a third table.
"""

import threading
import time

import psycopg

from common import Cluster, run_check, wait_until

JOB_COUNT = 140_000
TARGET_EXECUTION_SECONDS = 12
NUMBERS = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {})"
LONG_INSERT = f"INSERT INTO totals {NUMBERS} SELECT count(*) + (SELECT sum(n) FROM caches) FROM numbers"


def insert_events(cluster, stop_event, errors):
    with cluster.open_connection() as connection:
        while not stop_event.wait(0.02):
            try:
                connection.execute("INSERT INTO events VALUES (1) WITH (priority = 'high')")
            except psycopg.errors.InsufficientResources as error:
                errors.append((time.monotonic(), error.diag.message_primary))


def check_unrelated_writes(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB") as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE TABLE totals (total BIGINT);
            CREATE TABLE events (n BIGINT);
            CREATE TABLE caches AS SELECT 0 AS n;
            CREATE TABLE counters AS SELECT 0 AS n;
            CREATE PROCEDURE rebuild() AS $$ UPDATE {'counters' if is_control else 'caches'} SET n = n + 1 $$""")
        long_connection = cluster.open_connection(options="-c statement_timeout=100s")
        start_time = time.monotonic()
        long_connection.execute(LONG_INSERT.format(2_000_000))
        row_count = int(2_000_000 * TARGET_EXECUTION_SECONDS / (time.monotonic() - start_time))
        stop_event = threading.Event()
        errors = []
        writer = threading.Thread(target=insert_events, args=[cluster, stop_event, errors], daemon=True)
        long_command = threading.Thread(target=long_connection.execute, args=[LONG_INSERT.format(row_count)], daemon=True)
        writer.start()
        long_command.start()
        if not wait_until(lambda: cluster.get_metric("a1", "quorate_announcements_total"), 60):
            raise RuntimeError("the master did not announce the long command")
        connection.execute(f"{NUMBERS.format(JOB_COUNT)} SELECT count(enqueue('rebuild')) FROM numbers")
        max_task_count = 0
        while long_command.is_alive():
            max_task_count = max(max_task_count, cluster.get_metric("a1", "quorate_master_queued_tasks"))
            long_command.join(0.2)
        stop_event.set()
        writer.join()
        message = f"the master's queue held up to {max_task_count:.0f} tasks; {len(errors)} unrelated INSERTs got 53000"
        if errors:
            message += f" ({errors[0][1]}) over {errors[-1][0] - errors[0][0]:.1f} s"
        return not errors and max_task_count < 2 * 32_768, message


run_check(check_unrelated_writes)
