"""A job's NUMERIC argument loses its scale, an unstarted unique job is not joined, and one starts early.

--control leaves out the trigger of each case.
"""

import time

from common import create_job_schema, fetch_value, run_check, start_cluster, wait_for_jobs

ENQUEUE_UNIQUE = "SELECT enqueue_unique('record_run', 1)"


def check_numeric_scale(connection, _block_connection, is_control):
    connection.execute("CREATE TABLE notices (amount NUMERIC, body TEXT)")
    connection.execute("CREATE PROCEDURE send_notice(amount NUMERIC) AS "
                       "$$ INSERT INTO notices VALUES (:amount, 'You owe ' || :amount) $$")
    connection.execute("CALL send_notice(19.90)" if is_control else "SELECT enqueue('send_notice', 19.90)")
    wait_for_jobs(connection)
    amount, body = connection.execute("SELECT amount, body FROM notices").fetchone()
    if (str(amount), body) != ("19.90", "You owe 19.90"):
        return f"a job with the argument 19.90 stored {amount} and {body!r}"


def check_joining(connection, block_connection, is_control):
    first_id = fetch_value(connection, ENQUEUE_UNIQUE)
    time.sleep(1.3 if is_control else 0.7)  # A block joins no job that is older than 0.5 s.
    second_id = fetch_value(block_connection, ENQUEUE_UNIQUE)
    block_connection.commit()
    deadline = time.monotonic() + 20
    while fetch_value(connection, "SELECT job_state(%s)", [first_id]) == "pending" and time.monotonic() < deadline:
        pass
    second_state, third_id = connection.execute(
        "SELECT job_state(%s), enqueue_unique('record_run', 1)", [second_id]).fetchone()
    if second_state == "pending" and third_id != second_id:
        return f"enqueue_unique queued job {third_id} while the equal unique job {second_id} was pending"


def check_start_delay(connection, block_connection, is_control):
    block_connection.execute("SELECT 1" if is_control else "SELECT now()")
    time.sleep(1.2)
    enqueue_time = time.monotonic()
    block_connection.execute(ENQUEUE_UNIQUE)
    block_connection.commit()
    wait_for_jobs(connection)
    if (delay_seconds := time.monotonic() - enqueue_time) < 0.95:
        return f"a unique job had committed {delay_seconds:.2f} s after it was queued, expected at least 1 s"


def find_violations(is_control):
    violations = []
    with start_cluster() as cluster:
        connection = cluster.open_connection("a1")
        block_connection = cluster.open_connection("b1", autocommit=False)
        create_job_schema(connection)
        for check in [check_numeric_scale, check_joining, check_start_delay]:
            violation = check(connection, block_connection, is_control)
            print(f"{check.__name__}: {violation or 'ok'}")
            violations += [violation] if violation else []
            wait_for_jobs(connection)
    return violations


run_check(find_violations, "jobs keep their arguments, are joined and start on time")
