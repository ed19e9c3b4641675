"""A statement that writes through a view or through CALL's arguments counts as a read."""

from common import WAIT_FOR_JOBS, Case, Trigger, run_cases, run_main

SETUP = [
    "CREATE TABLE @uploads (id SERIAL)",
    "CREATE TABLE @sent (id INT)",
    "CREATE PROCEDURE @send(id INT) AS $$ INSERT INTO @sent VALUES (:id) $$",
]
ENQUEUE = "SELECT enqueue('@send', 7) AS job_id"
CREATE_VIEW = Trigger(f"CREATE VIEW @new_job AS {ENQUEUE}")
COVERED_WRITE = "INSERT INTO @uploads VALUES (1) WITH (request_id = '@upload')"
COVERED_BATCH = f"{COVERED_WRITE}; {ENQUEUE} WITH (request_id = '@job')"
SENT = [WAIT_FOR_JOBS, "SELECT id FROM @sent"]

CASES = [
    Case("committed_block_loses_job", [
        *SETUP, CREATE_VIEW, "BEGIN", Trigger("SELECT job_id FROM @new_job", ENQUEUE), "COMMIT", *SENT], "7"),
    Case("committed_block_loses_setval", [
        *SETUP,
        Trigger("CREATE VIEW @moved AS SELECT setval('@uploads_id_seq', 100) AS value"),
        "BEGIN",
        Trigger("SELECT value FROM @moved", "SELECT setval('@uploads_id_seq', 100)"),
        "COMMIT",
        "SELECT nextval('@uploads_id_seq') > 100"], "t"),
    Case("retried_batch_repeats_job_of_view", [
        *SETUP, CREATE_VIEW,
        *[Trigger(f"{COVERED_WRITE}; SELECT job_id FROM @new_job", COVERED_BATCH)] * 2,
        *SENT], "7"),
    Case("retried_batch_repeats_job_of_call_argument", [
        *SETUP,
        "CREATE PROCEDURE @describe_job(job_id BIGINT) AS $$ SELECT :job_id, job_state(:job_id) $$",
        *[Trigger(f"{COVERED_WRITE}; CALL @describe_job(enqueue('@send', 7))", COVERED_BATCH)] * 2,
        *SENT], "7"),
]

if __name__ == "__main__":
    run_main(lambda cluster: run_cases(cluster, CASES))
