"""A new job runs although an operator's loop keeps retrying failed jobs.

--control retries the failed jobs once, instead of once a second.
"""

import time

from common import IS_CONTROL, Cluster, run_check

FAILING_JOB_COUNT = 10_000
TIMEOUT_SECONDS = 60
RETRY_STATEMENT = "SELECT count(retry_job(id)) FROM quorate_jobs WHERE state = 'failed'"


def check_new_job_runs():
    with Cluster("--layout", "1,1,1") as cluster:
        admin = cluster.connect("a1")
        admin.execute("CREATE TABLE results (value INTEGER)")
        admin.execute("CREATE PROCEDURE add_result() AS $$ INSERT INTO results VALUES (1); $$")
        admin.execute("CREATE PROCEDURE send_invoice() AS $$ SELECT fail('no such client'); $$")
        admin.execute(f"""WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {FAILING_JOB_COUNT})
            SELECT count(enqueue('send_invoice')) FROM s""")
        deadline = time.monotonic() + 30
        while admin.execute("SELECT count(*) FROM quorate_jobs WHERE state = 'pending'").fetchone()[0]:
            assert time.monotonic() < deadline, "the first jobs did not finish"
            time.sleep(0.2)
        admin.execute("""CREATE OR REPLACE PROCEDURE send_invoice() AS $$
            WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 5000) SELECT sum(n) FROM s;
            SELECT fail('no such client'); $$""")
        admin.execute(RETRY_STATEMENT)
        time.sleep(1)
        job_id = admin.execute("SELECT enqueue('add_result')").fetchone()[0]
        start_time = time.monotonic()
        retried_count = 0
        state = "pending"
        while (state == "pending" and time.monotonic() - start_time < TIMEOUT_SECONDS
               and retried_count < 5 * FAILING_JOB_COUNT):
            time.sleep(1)
            if not IS_CONTROL:
                retried_count += admin.execute(RETRY_STATEMENT).fetchone()[0]
            state = admin.execute("SELECT job_state(%s)", [job_id]).fetchone()[0]
        elapsed_seconds = time.monotonic() - start_time
    assert state != "pending" or retried_count > 1.5 * FAILING_JOB_COUNT, f"only {retried_count} jobs finished"
    return state == "committed", (
        f"the new job is {state} after {elapsed_seconds:.0f} s; {FAILING_JOB_COUNT} jobs were ahead of it, "
        f"and {retried_count} jobs have failed and been retried since")


run_check(check_new_job_runs)
