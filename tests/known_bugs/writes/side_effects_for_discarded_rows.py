"""enqueue, delete_job, retry_job and nextval also run for rows that LIMIT discards.

The expected values are PostgreSQL 18's, with a volatile function in place of each job function.
"""

from common import WAIT_FOR_JOBS, Case, Trigger, run_cases, run_main

INVOICES = [
    "CREATE TABLE @invoices (id INT PRIMARY KEY, due INT, job_id BIGINT)",
    "INSERT INTO @invoices (id, due) VALUES (1, 50), (2, 40), (3, 30), (4, 20), (5, 10)",
    "CREATE TABLE @sent (id INT)",
    "CREATE PROCEDURE @send(id INT) AS $$ INSERT INTO @sent VALUES (:id) $$",
]
FAILED_JOBS = [
    "CREATE TABLE @outage (id INT)",
    "INSERT INTO @outage VALUES (1)",
    "CREATE TABLE @sent (id INT)",
    "CREATE PROCEDURE @send(id INT) AS $$ SELECT fail('outage') FROM @outage; INSERT INTO @sent VALUES (:id) $$",
    "SELECT enqueue('@send', column1) FROM (VALUES (1), (2), (3), (4), (5)) AS ids",
    WAIT_FOR_JOBS,
    "DELETE FROM @outage",
]
NEWEST_JOB = "FROM quorate_jobs WHERE procedure = '@send' ORDER BY id DESC LIMIT 1"
SENT = [WAIT_FOR_JOBS, "SELECT id FROM @sent ORDER BY id"]

CASES = [
    Case("delete_job_with_limit", [
        *FAILED_JOBS,
        Trigger(f"SELECT delete_job(id) {NEWEST_JOB}", f"SELECT delete_job((SELECT id {NEWEST_JOB}))"),
        "SELECT count(*) FROM quorate_jobs WHERE procedure = '@send'"], "4"),
    Case("retry_job_with_limit", [
        *FAILED_JOBS,
        Trigger(f"SELECT retry_job(id) {NEWEST_JOB}", f"SELECT retry_job((SELECT id {NEWEST_JOB}))"),
        *SENT], "5"),
    Case("enqueue_with_limit", [
        *INVOICES,
        Trigger("SELECT enqueue('@send', id) FROM @invoices ORDER BY due LIMIT 1",
                "SELECT enqueue('@send', (SELECT id FROM @invoices ORDER BY due LIMIT 1))"),
        *SENT], "5"),
    Case("nextval_with_order_by", [
        *INVOICES[:2],
        "CREATE TABLE @numbered (number SERIAL, id INT)",
        Trigger("INSERT INTO @numbered SELECT nextval('@numbered_number_seq'), id FROM @invoices ORDER BY due",
                "INSERT INTO @numbered (id) SELECT id FROM @invoices ORDER BY due"),
        "SELECT id FROM @numbered ORDER BY number"], "5;4;3;2;1"),
    Case("enqueue_as_integer_primary_key_with_before_trigger", [
        *INVOICES[2:],
        "CREATE TABLE @requests (job_id INTEGER PRIMARY KEY, id INT)",
        Trigger("CREATE TRIGGER @check_id BEFORE INSERT ON @requests BEGIN "
                "SELECT RAISE(ABORT, 'negative id') WHERE new.id < 0; END"),
        "INSERT INTO @requests VALUES (enqueue('@send', 5), 5)",
        *SENT], "5"),
]

if __name__ == "__main__":
    run_main(lambda cluster: run_cases(cluster, CASES))
