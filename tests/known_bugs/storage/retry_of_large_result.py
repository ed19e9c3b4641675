"""A retry with a committed request ID returns the first result, and 54000 means no effect.

The result has 6,200,000 large integers, which count as 47 MiB of the limit of 64 MiB. `--control` uses 5,000,000.
"""

import psycopg

from common import Cluster, run_check

COLUMN_COUNT = 100


def check_retry(is_control):
    row_count = 50_000 if is_control else 62_000
    statement = (f"INSERT INTO tokens WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers "
                 f"WHERE n < {row_count}) SELECT 9000000000000000000 + n FROM numbers "
                 f"RETURNING {', '.join(['id'] * COLUMN_COUNT)} WITH (request_id = 'upload-1')")
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "4GiB") as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE tokens (id BIGINT)")
        first_row_count = connection.execute(statement, binary=True).rowcount
        try:
            retry_row_count = connection.execute(statement, binary=True).rowcount
        except psycopg.errors.ProgramLimitExceeded as error:
            return False, f"the first attempt committed {first_row_count} rows, and its retry got 54000: {error}"
        return retry_row_count == first_row_count, f"the attempts returned {first_row_count} and {retry_row_count} rows"


run_check(check_retry)
