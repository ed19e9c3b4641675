"""Jobs that each fit the memory limits commit, or are reported failed, although they do not fit together.

Each job needs about 85% of the limit on changed pages. --control queues each job after the previous one has
finished.
"""

import time

from common import IS_CONTROL, Cluster, run_check

JOB_COUNT = 100
REQUIRED_JOB_COUNT = 5
TIMEOUT_SECONDS = 60


def count_pending_jobs(connection):
    return connection.execute("SELECT count(*) FROM quorate_jobs WHERE state = 'pending'").fetchone()[0]


def check_jobs_finish():
    with Cluster("--layout", "1,1,1") as cluster:
        admin = cluster.connect("a1")
        admin.execute("CREATE TABLE cache (account INTEGER, entry TEXT)")
        admin.execute("""CREATE PROCEDURE rebuild(account INTEGER) AS $$
            INSERT INTO cache WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 200000)
            SELECT :account, printf('%0200d', n) FROM s; $$""")
        start_time = time.monotonic()
        queued_count = finished_count = 0
        while finished_count < REQUIRED_JOB_COUNT and time.monotonic() - start_time < TIMEOUT_SECONDS:
            if queued_count == finished_count:
                accounts = range(queued_count, queued_count + (1 if IS_CONTROL else JOB_COUNT))
                admin.execute("".join(f"SELECT enqueue('rebuild', {account});" for account in accounts))
                queued_count += len(accounts)
            time.sleep(0.1)
            finished_count = queued_count - count_pending_jobs(admin)
        elapsed_seconds = time.monotonic() - start_time
        execution_count = cluster.connect(cluster.find_master()).execute(
            "SELECT sum(execution_count) FROM quorate_statements WHERE kind = 'job'").fetchone()[0]
    return finished_count >= REQUIRED_JOB_COUNT, (
        f"{finished_count} of {queued_count} jobs finished in {elapsed_seconds:.1f} s, "
        f"in {execution_count} executions on the master")


run_check(check_jobs_finish)
