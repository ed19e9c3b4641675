"""A WITH query with a volatile call is evaluated more than once in a write.

The expected values are PostgreSQL 18's, with a volatile function in place of enqueue.
"""

from common import WAIT_FOR_JOBS, Case, Trigger, run_cases, run_main

USERS = ["CREATE TABLE @users (id INT PRIMARY KEY, token UUID)", "INSERT INTO @users (id) VALUES (1), (2), (3)"]
WITH_TOKEN = "WITH fresh AS (SELECT gen_random_uuid() AS token) "
WITH_MATERIALIZED_TOKEN = "WITH fresh AS MATERIALIZED (SELECT gen_random_uuid() AS token) "
TOKEN_COUNT = "SELECT count(DISTINCT token) FROM @users"


def make_trigger(write):
    return Trigger(WITH_TOKEN + write, WITH_MATERIALIZED_TOKEN + write)


CASES = [
    Case("returning_differs_from_stored_value", [
        *USERS,
        make_trigger("INSERT INTO @users SELECT 4, token FROM fresh RETURNING token = (SELECT token FROM fresh)")], "t"),
    Case("upsert_stores_second_value", [
        *USERS,
        make_trigger("INSERT INTO @users SELECT column1, token FROM fresh, (VALUES (3), (4)) AS ids "
                     "ON CONFLICT (id) DO UPDATE SET token = (SELECT token FROM fresh)"),
        TOKEN_COUNT], "1"),
    Case("correlated_subquery_evaluates_per_row", [
        *USERS,
        make_trigger("UPDATE @users SET token = (SELECT token FROM fresh WHERE @users.id > 0)"),
        TOKEN_COUNT], "1"),
    Case("job_is_queued_twice", [
        "CREATE TABLE @requests (job_id BIGINT)",
        "CREATE TABLE @sent (id INT)",
        "CREATE PROCEDURE @send(id INT) AS $$ INSERT INTO @sent VALUES (:id) $$",
        Trigger(*(f"WITH job AS {hint} (SELECT enqueue('@send', 7) AS job_id) "
                  "INSERT INTO @requests SELECT job_id FROM job RETURNING (SELECT job_id FROM job)"
                  for hint in ("", "MATERIALIZED"))),
        WAIT_FOR_JOBS,
        "SELECT id FROM @sent"], "7"),
]

if __name__ == "__main__":
    run_main(lambda cluster: run_cases(cluster, CASES))
