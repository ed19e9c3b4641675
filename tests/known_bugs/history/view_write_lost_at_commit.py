"""A block that calls a writing function through a view gets COMMIT, but nothing is committed.

--control calls the same functions without the view. A refusal of the view or of the statement also passes.
"""

import psycopg

from common import create_job_schema, fetch_value, run_check, start_cluster, take_job_runs

QUERY = "SELECT enqueue('record_run', id) AS job_id FROM accounts"


def find_violations(is_control):
    with start_cluster() as cluster:
        connection = cluster.open_connection("a1")
        create_job_schema(connection)
        connection.execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY); INSERT INTO accounts VALUES (1), (2), (3)")
        try:
            connection.execute(f"CREATE VIEW queue_rebuilds AS {QUERY}")
            with cluster.open_connection("b1", autocommit=False) as block_connection:
                rows = block_connection.execute(QUERY if is_control else "SELECT * FROM queue_rebuilds").fetchall()
                block_connection.commit()
        except (psycopg.NotSupportedError, psycopg.errors.ReadOnlySqlTransaction) as error:
            print(f"refused with {error.sqlstate}")
            return []
        arguments = take_job_runs(connection)
        states = [fetch_value(connection, "SELECT job_state(%s)", row) for row in rows]
        if arguments == [1, 2, 3]:
            return []
        return [f"COMMIT succeeded with the job IDs {[row[0] for row in rows]}, but job_state gives {states} "
                f"and the jobs ran with {arguments}, expected [1, 2, 3]"]


run_check(find_violations, "every job of the committed block ran")
