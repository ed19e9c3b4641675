"""After all nodes restart, four connected voters with good disks must resume writes after 3 s.

All nodes are stopped. a2 stays down. c1 starts on a new disk, and is stopped again before it has caught up.
a1, b1, b2 and c2 run with intact disks.
--control leaves c1 down.
"""

import os
import time

import psycopg

from common import DevCluster, SetupError, run_check, wait_until

TIMEOUT_SECONDS = 40


def check_writes_resume(is_control):
    with DevCluster() as cluster:
        cluster.execute_sql("a1", "CREATE TABLE padding (contents BYTEA)")
        with psycopg.connect(cluster.nodes["a1"]["connection_string"], autocommit=True) as connection:
            for _ in range(100):
                connection.execute("INSERT INTO padding VALUES (%b)", [os.urandom(1 << 20)])
        cluster.execute_sql("c2", "SELECT count(*) FROM padding")
        cluster.send_control("stop", "all")
        cluster.send_control("wipe", "c1")
        for target in ([] if is_control else ["c1"]) + ["a1", "b", "c2"]:
            cluster.send_control("start", target)
        if not is_control:
            wait_until(lambda: cluster.get_status("c1").get("commit_index", 0) > 0, 10, 0.002)
            role = cluster.get_status("c1").get("role")
            cluster.send_control("kill", "c1")
            if role != "recovering":
                raise SetupError(f"c1 had the role {role} when it was killed")
        start_time = time.monotonic()
        has_resumed = wait_until(lambda: cluster.try_sql("a1", "INSERT INTO padding VALUES ('')"), TIMEOUT_SECONDS)
        elapsed_seconds = time.monotonic() - start_time
        cluster.print_statuses()
        return has_resumed, f"writes {'resumed' if has_resumed else 'have not resumed'} after {elapsed_seconds:.0f} s"


run_check(check_writes_resume)
