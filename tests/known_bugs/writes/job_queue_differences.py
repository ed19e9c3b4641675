"""enqueue_unique misses an equal pending job, and a scan of quorate_jobs sees its own new jobs."""

import time

from common import IS_CONTROL, report_case, run_main, run_statement, wait_for_jobs


def join_after_block(connection, argument):
    """Returns whether a command joins a block's pending job, or None if that job has already started."""
    enqueue = f"enqueue_unique('rebuild', {argument})"
    earlier_id = connection.execute(
        f"SELECT enqueue_unique('rebuild', {-argument if IS_CONTROL else argument})").fetchone()[0]
    time.sleep(0.7)  # A block joins no job that is older than 0.5 s.
    with connection.transaction():
        block_id = connection.execute(f"SELECT {enqueue}").fetchone()[0]
    deadline = time.monotonic() + 10
    while run_statement(connection, f"SELECT job_state({earlier_id})") == "pending" and time.monotonic() < deadline:
        time.sleep(0.01)
    state, later_id = connection.execute(f"SELECT job_state({block_id}), {enqueue}").fetchone()
    return later_id == block_id if state == "pending" else None


def check_job_queue(cluster):
    failures = []
    connection = cluster.connect()
    connection.execute("CREATE PROCEDURE rebuild(id INT) AS $$ SELECT 1 $$")
    outcomes = [join_after_block(connection, argument) for argument in (1, 2, 3)]
    report_case(failures, "joins_job_of_block", outcomes, False not in outcomes, "no False")

    wait_for_jobs(connection)
    job_count = 100 if IS_CONTROL else 1000  # A scan reads 256 records at a time.
    connection.execute(f"WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {job_count}) "
                       "SELECT count(enqueue_unique('rebuild', n)) FROM numbers")
    actual = run_statement(connection, "SELECT count(enqueue('rebuild', id)) FROM quorate_jobs")
    report_case(failures, "one_new_job_for_each_listed_job", actual,
                actual == "ERROR 0A000" or int(actual) <= job_count, f"at most {job_count}")
    return failures


if __name__ == "__main__":
    run_main(check_job_queue)
