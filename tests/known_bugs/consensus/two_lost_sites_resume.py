"""Once two sites have lost their data, writes must not resume without the acknowledged ones.

Site c is cut off while a row is acknowledged. a1's disk is replaced, and while a1 still catches up, a2 and site b
lose their disks too. Then all six start and the link heals.
--control does not start a1 in between, so its directory is still empty.
"""

import os

import psycopg

from common import DevCluster, SetupError, run_check, wait_until

PADDING_ROW_COUNT = 100


def check_writes_stop(is_control):
    with DevCluster() as cluster:
        cluster.execute_sql("c1", "CREATE TABLE receipts (id INTEGER PRIMARY KEY); CREATE TABLE padding (contents BYTEA)")
        cluster.send_control("isolate", "c")
        with psycopg.connect(cluster.nodes["a2"]["connection_string"], autocommit=True) as connection:
            for _ in range(PADDING_ROW_COUNT):
                connection.execute("INSERT INTO padding VALUES (%b)", [os.urandom(1 << 20)])
            connection.execute("INSERT INTO receipts VALUES (1)")

        cluster.send_control("wipe", "a1")
        if not is_control:
            cluster.send_control("start", "a1")
            wait_until(lambda: cluster.get_status("a1").get("applied_index", 0) >= 10, 30, 0.002)
            commit_index = cluster.get_status("a1").get("commit_index", 0)
            cluster.send_control("kill", "a1")
            if not 10 <= commit_index < PADDING_ROW_COUNT:
                raise SetupError(f"a1 was killed at commit_index {commit_index}, not during its catch-up")
        cluster.send_control("wipe", "a2")
        cluster.send_control("wipe", "b")
        cluster.send_control("start", "all")
        cluster.send_control("heal")

        has_resumed = wait_until(lambda: cluster.try_sql("c1", "INSERT INTO receipts VALUES (2) ON CONFLICT DO NOTHING"), 20)
        cluster.print_statuses()
        if not has_resumed:
            return True, "writes did not resume"
        rows = cluster.execute_sql("c1", "SELECT id FROM receipts")
        return (1,) in rows, f"writes resumed without an operator; row 1 was acknowledged, and receipts holds {rows}"


run_check(check_writes_stop)
