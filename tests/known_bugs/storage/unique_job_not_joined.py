"""Outside a block, enqueue_unique joins the user's equal unique job that has not started.

Job 1 is queued at 0 s. At 0.7 s a block queues the equal job 2. After job 1 has run, and before job 2 starts,
enqueue_unique must return the ID of job 2. With `--control`, job 1 has another argument.
"""

import time

from common import Cluster, run_check, wait_until


def check_join(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB") as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE runs (n BIGINT); "
                           "CREATE PROCEDURE rebuild(n BIGINT) AS $$ INSERT INTO runs VALUES (:n) $$")
        first_id = connection.execute(f"SELECT enqueue_unique('rebuild', {2 if is_control else 1})").fetchone()[0]
        time.sleep(0.7)
        with connection.transaction():
            second_id = connection.execute("SELECT enqueue_unique('rebuild', 1)").fetchone()[0]
        wait_until(lambda: connection.execute(f"SELECT job_state({first_id})").fetchone()[0] == "committed", 5)
        third_id, second_state = connection.execute(
            f"SELECT enqueue_unique('rebuild', 1), job_state({second_id})").fetchone()
        if second_state != "pending":
            raise RuntimeError(f"job {second_id} is already {second_state}")
        return third_id == second_id, f"the equal job {second_id} is pending, and enqueue_unique returned {third_id}"


run_check(check_join)
