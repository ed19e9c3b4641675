"""In a batch, a statement runs with the statement_timeout of the batch's end, not with the one set before it.

The first case is the example of docs/sql.md (Schema changes), sent as one query. --control leaves out the RESET.
"""

import psycopg

from common import run_check, start_cluster

SERIES = "WITH RECURSIVE series(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM series WHERE number < 1000000)"
# Each is (statement_timeout of the connection, query, expected outcome).
CASES = [("50", "SET statement_timeout = '20min'; CREATE INDEX invoices_by_amount ON invoices (amount)", "ok"),
         ("0", f"SET statement_timeout = 20; {SERIES} SELECT count(*) FROM series", "57014")]


def find_violations(is_control):
    violations = []
    with start_cluster() as cluster:
        cluster.open_connection("a1").execute(
            f"CREATE TABLE invoices (amount INTEGER); {SERIES} INSERT INTO invoices SELECT number * 7919 % 1000003 FROM series")
        for timeout, text, expected in CASES:
            connection = cluster.open_connection("a1", options=f"-c statement_timeout={timeout}")
            text += "" if is_control else "; RESET statement_timeout"
            try:
                connection.execute(text)
                outcome = "ok"
            except psycopg.Error as error:
                outcome = error.sqlstate
            if outcome != expected:
                violations.append(f"{text[:45]!r}... gave {outcome}, expected {expected}")
    return violations


run_check(find_violations, "each statement ran with the timeout that was set before it")
