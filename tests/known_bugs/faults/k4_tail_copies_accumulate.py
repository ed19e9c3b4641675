"""After ordinary power losses, with no bad disk, damaged/ does not grow without bound.

In each round the master's site loses its links and then all nodes lose power; that site returns last.
--control starts all sites together.
"""

import os
import time

from common import Cluster, run_cases

ROUND_COUNT = 4


def check_growth(is_control):
    with Cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--log-retention", "64MiB") as cluster:
        cluster.execute_sql("a1", "CREATE TABLE receipts (image BYTEA); INSERT INTO receipts VALUES (NULL)")
        directory = cluster.get_data_directory("a1") / "damaged"
        sizes_mib = []
        for _ in range(ROUND_COUNT):
            cluster.move_master("a1")
            with cluster.connect("a1", "-c statement_timeout=5000") as connection:
                for _ in range(60):
                    connection.execute("UPDATE receipts SET image = %b", (os.urandom(1_000_000),))
                cluster.send_control("isolate", "a")
                connection.pgconn.send_query(b"UPDATE receipts SET image = NULL")
                time.sleep(0.2)
                cluster.send_control("kill", "all")
                connection.close()
            cluster.send_control("heal")
            for command, site in (*(() if is_control else (("start", "b"), ("start", "c"), ("wait", "b"))),
                                  ("start", "all"), ("wait", "all")):
                cluster.send_control(command, site)
            time.sleep(3)
            sizes_mib.append(sum(path.stat().st_size for path in directory.rglob("*.log")) >> 20)
        names = sorted(path.name for path in directory.glob("*"))
        return sizes_mib[-1] < 2 * ROUND_COUNT, f"MiB in damaged/ after each round, for one small command each: {sizes_mib}; {names}"


run_cases({"tail_copies": check_growth})
