"""Above 100,000 pending jobs no priority stops, and a long command delays only the writes to what it reads.

A long command reads the table `caches`, and JOB_COUNT pending jobs write it. Another connection inserts into `events` at
high priority, and queues a job that writes `counters`. With `--control`, only 90,000 jobs are pending.
"""

import threading
import time

from common import Cluster, run_check, wait_until

JOB_COUNT = 110_000
TARGET_EXECUTION_SECONDS = 10
MAX_LATENCY_SECONDS = 3
NUMBERS = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {})"
LONG_INSERT = f"INSERT INTO totals {NUMBERS} SELECT count(*) + (SELECT sum(n) FROM caches) FROM numbers"


def insert_events(cluster, stop_event, latencies):
    with cluster.open_connection() as connection:
        while not stop_event.wait(0.02):
            start_time = time.monotonic()
            connection.execute("INSERT INTO events VALUES (enqueue('count_event')) WITH (priority = 'high')")
            latencies.append(time.monotonic() - start_time)


def check_unrelated_latency(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "4GiB") as cluster:
        connection = cluster.open_connection()
        connection.execute("""
            CREATE TABLE totals (total BIGINT);
            CREATE TABLE events (job_id BIGINT);
            CREATE TABLE caches AS SELECT 0 AS n;
            CREATE TABLE counters AS SELECT 0 AS n;
            CREATE PROCEDURE rebuild() AS $$ UPDATE caches SET n = n + 1 $$;
            CREATE PROCEDURE count_event() AS $$ UPDATE counters SET n = n + 1 $$""")
        long_connection = cluster.open_connection(options="-c statement_timeout=100s")
        start_time = time.monotonic()
        long_connection.execute(LONG_INSERT.format(2_000_000))
        row_count = int(2_000_000 * TARGET_EXECUTION_SECONDS / (time.monotonic() - start_time))
        stop_event = threading.Event()
        latencies = []
        writer = threading.Thread(target=insert_events, args=[cluster, stop_event, latencies], daemon=True)
        long_command = threading.Thread(target=long_connection.execute, args=[LONG_INSERT.format(row_count)], daemon=True)
        writer.start()
        long_command.start()
        if not wait_until(lambda: cluster.get_metric("a1", "quorate_announcements_total"), 60):
            raise RuntimeError("the master did not announce the long command")
        connection.execute(
            f"{NUMBERS.format(90_000 if is_control else JOB_COUNT)} SELECT count(enqueue('rebuild')) FROM numbers")
        long_command.join()
        stop_event.set()
        writer.join()
        return max(latencies) < MAX_LATENCY_SECONDS, f"an unrelated high-priority INSERT waited up to {max(latencies):.2f} s"


run_check(check_unrelated_latency)
