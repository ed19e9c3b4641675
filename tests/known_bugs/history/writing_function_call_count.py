"""Enqueue, delete_job, retry_job, nextval and setval run for other rows than in PostgreSQL.

The expected rows are those for which PostgreSQL 18 calls a volatile function in the same statement.
--control uses an equivalent statement for each case. A refusal with 0A000 also passes.
"""

import psycopg

from common import create_job_schema, fetch_value, run_check, start_cluster, take_job_runs, wait_for_jobs

FAILED_JOBS = "FROM quorate_jobs WHERE state = 'failed'"


def count_failed_jobs(connection):
    wait_for_jobs(connection)
    return fetch_value(connection, f"SELECT count(*) {FAILED_JOBS}")


def draw_key(connection):
    return fetch_value(connection, "SELECT nextval('accounts_id_seq')")


# Each is (statement, control statement, function that observes the effect, expected value).
CASES = [
    ("SELECT count(*) FROM (SELECT enqueue('record_run', id) FROM accounts) AS queued",
     "SELECT count(job_id) FROM (SELECT enqueue('record_run', id) AS job_id FROM accounts) AS queued",
     take_job_runs, [1, 2, 3, 4, 5]),
    ("SELECT id FROM (SELECT id, enqueue('record_run', id) AS job_id FROM accounts) AS queued",
     "SELECT id, job_id FROM (SELECT id, enqueue('record_run', id) AS job_id FROM accounts) AS queued",
     take_job_runs, [1, 2, 3, 4, 5]),
    ("SELECT count(*) FROM (SELECT setval('accounts_id_seq', 1000)) AS moved",
     "SELECT count(setval('accounts_id_seq', 1000))", draw_key, 1001),
    ("SELECT enqueue('record_run', id) FROM accounts ORDER BY balance DESC LIMIT 1",
     "SELECT enqueue('record_run', id) FROM (SELECT id FROM accounts ORDER BY balance DESC LIMIT 1) AS chosen",
     take_job_runs, [5]),
    (f"SELECT delete_job(id) {FAILED_JOBS} ORDER BY id DESC LIMIT 1",
     f"SELECT delete_job(max(id)) {FAILED_JOBS}", count_failed_jobs, 4),
    (f"SELECT retry_job(id) {FAILED_JOBS} ORDER BY id DESC LIMIT 1",
     f"SELECT retry_job(max(id)) {FAILED_JOBS}", count_failed_jobs, 4),
]


def create_failed_jobs(connection):
    """Leaves exactly five failed jobs, which succeed if they are retried."""
    connection.execute(f"SELECT delete_job(id) {FAILED_JOBS}")
    connection.execute("UPDATE gate SET is_open = false")
    connection.execute("SELECT enqueue('pass_gate') FROM accounts")
    wait_for_jobs(connection)
    connection.execute("UPDATE gate SET is_open = true")


def find_violations(is_control):
    failure_count = 0
    with start_cluster() as cluster:
        connection = cluster.open_connection("b1")
        create_job_schema(connection)
        connection.execute("""
            CREATE TABLE accounts (id SERIAL PRIMARY KEY, balance INTEGER NOT NULL);
            INSERT INTO accounts (balance) VALUES (10), (20), (30), (40), (50);
            CREATE TABLE gate (is_open BOOLEAN);
            INSERT INTO gate VALUES (true);
            CREATE PROCEDURE pass_gate() AS $$ SELECT fail('closed') FROM gate WHERE NOT is_open $$""")
        for statement, control_statement, observe_effect, expected in CASES:
            text = control_statement if is_control else statement
            create_failed_jobs(connection)
            try:
                rows = connection.execute(text).fetchall()
            except psycopg.NotSupportedError:
                print(f"refused: {text}")
                continue
            actual = observe_effect(connection)
            failure_count += actual != expected
            print(f"{'ok' if actual == expected else 'wrong'}: {text} returned {rows}; "
                  f"{observe_effect.__name__} gives {actual}, expected {expected}")
    return [f"{failure_count} of {len(CASES)} statements had the wrong effect"] if failure_count else []


run_check(find_violations, "each function ran for exactly the expected rows")
