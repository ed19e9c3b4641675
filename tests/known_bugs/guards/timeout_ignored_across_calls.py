"""Statement_timeout stops a statement between two function calls.

The statement makes 300 calls of well under a second each. --control spends the time in cheap steps instead.
"""

import time

from common import IS_CONTROL, Cluster, run_check, try_execute


def make_query(row_count, expression):
    return (f"WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {row_count}) "
            f"SELECT {expression} FROM s")


def check_timeout():
    with Cluster("--layout", "1", "--no-emulation") as cluster:
        connection = cluster.connect("a1")
        connection.execute("CREATE TABLE suffixes (suffix TEXT)")
        connection.execute("INSERT INTO suffixes " + make_query(300, "n::text"))
        connection.execute("SET statement_timeout = '1s'")
        start_time = time.monotonic()
        if IS_CONTROL:
            sqlstate, _ = try_execute(connection, make_query(100_000_000, "count(*)"))
        else:
            sqlstate, _ = try_execute(connection, "SELECT count(upper(%s || suffix)) FROM suffixes", ["é" * 3_000_000])
        elapsed_seconds = time.monotonic() - start_time
    return sqlstate == "57014" and elapsed_seconds < 2, (
        f"with a statement_timeout of 1 s, the statement gave {sqlstate or 'its result'} after {elapsed_seconds:.1f} s")


run_check(check_timeout)
