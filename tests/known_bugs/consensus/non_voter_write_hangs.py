"""A write at a non-voter that cannot reach the master must commit or fail within a few seconds.

The link between the master's site and site c is down. c3 is a non-voter, and c1 a voter.
--control sends the write to c1, which gives 57P03 after 5 s.
"""

import threading
import time

import psycopg

from common import DevCluster, require_until, run_check

TIMEOUT_SECONDS = 60


def check_write_ends(is_control):
    node = "c1" if is_control else "c3"
    with DevCluster("--layout", "2,2,2+1", "--preferred-master-site", "a") as cluster:
        require_until(lambda: cluster.find_master() in ("a1", "a2"), 30, "a master in site a")
        cluster.execute_sql(node, "CREATE TABLE t (id INTEGER)")
        connection = psycopg.connect(cluster.nodes[node]["connection_string"], autocommit=True)
        connection.execute("INSERT INTO t VALUES (1)")
        cluster.send_control("cut", "a", "c")
        time.sleep(3)
        outcomes = []

        def send_write():
            try:
                connection.execute("INSERT INTO t VALUES (2)")
                outcomes.append("a commit")
            except psycopg.Error as error:
                outcomes.append(error.sqlstate)

        start_time = time.monotonic()
        thread = threading.Thread(target=send_write, daemon=True)
        thread.start()
        thread.join(TIMEOUT_SECONDS)
        elapsed_seconds = time.monotonic() - start_time
        cluster.print_statuses()
        if outcomes:
            return True, f"the write at {node} ended with {outcomes[0]} after {elapsed_seconds:.1f} s"
        return False, (f"the write at {node} has no reply after {elapsed_seconds:.0f} s; "
                       f"can_serve of {node} is {cluster.get_status(node)['can_serve']}")


run_check(check_write_ends)
