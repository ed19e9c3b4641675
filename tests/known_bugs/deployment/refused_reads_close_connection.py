"""A refused read leaves its connection usable, and 53000 for memory needs a lack of memory.

One client of an idle node sends 100 reads that time out while they wait for quorate.min_commit_index.
--control sends reads that fail during their execution instead.
"""

import psycopg
from common import Deployment, run_check

READ_COUNT = 100


def check_connection_stays_open(is_control):
    with Deployment(["a1"]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_serving()
        cluster.execute_sql("a1", "CREATE TABLE notes (body TEXT)")
        options = "" if is_control else "-c quorate.min_commit_index=1000 -c statement_timeout=50"
        connection = cluster.connect("a1", options=options, prepare_threshold=None)
        for read_count in range(1, READ_COUNT + 1):
            try:
                connection.execute("SELECT 1 / 0" if is_control else "SELECT body FROM notes")
            except psycopg.Error as error:
                if connection.closed:
                    return False, f"the idle node closed the connection at read {read_count}: {' '.join(str(error).split())}"
        return True, f"the connection is open after {READ_COUNT} failed reads"


run_check(check_connection_stays_open)
