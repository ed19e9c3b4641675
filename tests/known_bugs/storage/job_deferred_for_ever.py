"""A job commits or is reported failed.

The job has DISTINCT_COUNT aggregates with DISTINCT over a table of 2 MiB, and runs alone on a node with a
memory_limit of 256 MiB. `--control` omits DISTINCT.
"""

from common import Cluster, run_check, wait_until

DISTINCT_COUNT = 100
JOB_TIMEOUT_SECONDS = 60


def check_job_outcome(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB") as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE notes (id BIGINT PRIMARY KEY, body TEXT); CREATE TABLE totals (total BIGINT)")
        connection.execute(
            "INSERT INTO notes WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers "
            f"WHERE n < 10000) SELECT n, '{'x' * 200}' || (100000 + n) FROM numbers")
        quantifier = "" if is_control else "DISTINCT"
        total = " + ".join(f"count({quantifier} body || '{index}')" for index in range(DISTINCT_COUNT))
        connection.execute(f"CREATE PROCEDURE rebuild() AS $$ INSERT INTO totals SELECT {total} FROM notes $$")
        job_id = connection.execute("SELECT enqueue('rebuild')").fetchone()[0]

        def get_job_state():
            return connection.execute("SELECT job_state(%s)", [job_id]).fetchone()[0]

        has_finished = wait_until(lambda: get_job_state() != "pending", JOB_TIMEOUT_SECONDS)
        return has_finished, f"the job is {get_job_state()}" + ("" if has_finished else f" after {JOB_TIMEOUT_SECONDS} s")


run_check(check_job_outcome)
