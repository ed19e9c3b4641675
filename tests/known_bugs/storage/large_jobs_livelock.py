"""Every job commits or is reported failed.

JOB_COUNT jobs each update a table that takes 3/4 of the limit on changed pages. One such job takes about 50 ms.
There is no other load. `--control` queues each job after the previous one has committed. `--default-memory` uses the
default memory_limit, a table of 390 MiB and 100 jobs.
"""

import sys
import time

from common import Cluster, run_check

USES_DEFAULT_MEMORY = "--default-memory" in sys.argv
MEMORY_LIMIT, PAGE_COUNT, JOB_COUNT = ("4GiB", 100_000, 100) if USES_DEFAULT_MEMORY else ("256MiB", 2_500, 3_000)
ROWS_PER_PAGE = 36
OBSERVATION_SECONDS = 40
MIN_THROUGHPUT_FRACTION = 0.1  # Of the rate at which the jobs run one at a time.
NUMBERS = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {})"


def check_job_progress(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", MEMORY_LIMIT) as cluster:
        connection = cluster.open_connection()

        def count_pending_jobs():
            return connection.execute("SELECT count(*) FROM quorate_jobs WHERE state = 'pending'").fetchone()[0]

        connection.execute(f"""
            CREATE TABLE caches (id INTEGER PRIMARY KEY, version BIGINT, body TEXT);
            INSERT INTO caches {NUMBERS.format(PAGE_COUNT * ROWS_PER_PAGE)} SELECT n, 1000, '{'x' * 100}' FROM numbers;
            CREATE PROCEDURE rebuild() AS $$ UPDATE caches SET version = version + 1 $$""")
        start_time = time.monotonic()
        connection.execute("CALL rebuild()")
        job_seconds = time.monotonic() - start_time
        min_finished_count = max(2, int(MIN_THROUGHPUT_FRACTION * OBSERVATION_SECONDS / job_seconds))
        start_time = time.monotonic()
        queued_count = finished_count = 0
        while finished_count < min_finished_count and time.monotonic() - start_time < OBSERVATION_SECONDS:
            if finished_count == queued_count:
                added_count = 1 if is_control else JOB_COUNT
                connection.execute(f"{NUMBERS.format(added_count)} SELECT count(enqueue('rebuild')) FROM numbers")
                queued_count += added_count
            time.sleep(0.02 if is_control else 0.5)
            finished_count = queued_count - count_pending_jobs()
        return finished_count >= min_finished_count, (
            f"{finished_count} of {queued_count} jobs committed or failed in {time.monotonic() - start_time:.0f} s; "
            f"one takes {job_seconds:.2f} s alone")


run_check(check_job_progress)
