"""A call with a side effect is skipped if the outer query does not use its column.

The expected values are PostgreSQL 18's, with a volatile function in place of enqueue.
"""

from common import WAIT_FOR_JOBS, Case, Trigger, run_cases, run_main

INVOICES = [
    "CREATE TABLE @invoices (id SERIAL PRIMARY KEY)",
    "INSERT INTO @invoices VALUES (1), (2), (3)",
    "CREATE TABLE @sent (id INT)",
    "CREATE PROCEDURE @send(id INT) AS $$ INSERT INTO @sent VALUES (:id) $$",
]
QUEUED = "(SELECT id, enqueue('@send', id) AS job_id FROM @invoices) AS queued"
SENT = [WAIT_FOR_JOBS, "SELECT id FROM @sent ORDER BY id"]

CASES = [
    Case("count_of_enqueue_subquery", [
        *INVOICES, Trigger(f"SELECT count(*) FROM {QUEUED}", f"SELECT count(job_id) FROM {QUEUED}"), *SENT], "1;2;3"),
    Case("insert_from_enqueue_subquery", [
        *INVOICES,
        "CREATE TABLE @queued (id INT, job_id BIGINT)",
        Trigger(f"INSERT INTO @queued (id) SELECT id FROM {QUEUED}", f"INSERT INTO @queued SELECT * FROM {QUEUED}"),
        *SENT], "1;2;3"),
    Case("setval_in_subquery", [
        *INVOICES[:2],
        Trigger("SELECT count(*) FROM (SELECT setval('@invoices_id_seq', 100) AS value) AS moved",
                "SELECT count(value) FROM (SELECT setval('@invoices_id_seq', 100) AS value) AS moved"),
        "SELECT nextval('@invoices_id_seq') > 100"], "t"),
]

if __name__ == "__main__":
    run_main(lambda cluster: run_cases(cluster, CASES))
