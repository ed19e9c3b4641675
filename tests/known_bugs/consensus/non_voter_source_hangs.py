"""A non-voter must keep serving while another node's disk hangs and healthy voters are reachable.

The layout is 2,2,2+1. The flushes of c1 hang while 30 MiB are written, and then those of c2. Each time, the
non-voter c3 must answer a linearizable read.
--control kills the voter instead.
"""

import os

import psycopg

from common import DevCluster, preload_disk_faults, run_check, wait_until

TIMEOUT_SECONDS = 40


def check_non_voter_serves(is_control):
    with preload_disk_faults(), DevCluster("--layout", "2,2,2+1") as cluster:
        cluster.execute_sql("c3", "CREATE TABLE padding (contents BYTEA)")
        for voter in ("c1", "c2"):
            marker_path = cluster.directory / f"{voter}.hung"
            marker_path.touch()
            try:
                if is_control:
                    cluster.send_control("kill", voter)
                with psycopg.connect(cluster.nodes["a1"]["connection_string"], autocommit=True) as connection:
                    for _ in range(30):
                        connection.execute("INSERT INTO padding VALUES (%b)", [os.urandom(1 << 20)])
                if not wait_until(lambda: cluster.try_sql("c3", "SELECT count(*) FROM padding"), TIMEOUT_SECONDS):
                    cluster.print_statuses()
                    return False, f"c3 answered no read in {TIMEOUT_SECONDS} s while only the disk of {voter} hung"
            finally:
                marker_path.unlink()
            cluster.send_control("start", voter)
            cluster.send_control("wait", "all")
        return True, "c3 served during both faults"


run_check(check_non_voter_serves)
