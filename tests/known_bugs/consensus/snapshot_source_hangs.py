"""A node that needs a snapshot must catch up although the nearest source's disk hangs.

c2 is cut off until no log reaches back to its own. c1's flushes then hang, and c2 is connected again.
Four healthy voters could supply the snapshot.
--control kills c1 instead.
"""

import os
import time

import psycopg

from common import DevCluster, SetupError, preload_disk_faults, run_check, wait_until

TIMEOUT_SECONDS = 60


def check_node_catches_up(is_control):
    with preload_disk_faults(), DevCluster("--log-retention", "1MiB", "--memory-limit", "256MiB") as cluster:
        cluster.execute_sql("c2", "CREATE TABLE padding (contents BYTEA)")
        cluster.send_control("isolate", "c2")
        with psycopg.connect(cluster.nodes["c1"]["connection_string"], autocommit=True) as connection:
            for _ in range(60):
                connection.execute("INSERT INTO padding VALUES (%b)", [os.urandom(1 << 20)])
        marker_path = cluster.directory / "c1.hung"
        marker_path.touch()
        try:
            if is_control:
                cluster.send_control("kill", "c1")
            cluster.execute_sql("a1", "INSERT INTO padding VALUES ('')")
            time.sleep(6)
            cluster.send_control("heal")
            start_time = time.monotonic()
            is_serving = wait_until(lambda: cluster.try_sql("c2", "SELECT count(*) FROM padding"), TIMEOUT_SECONDS)
            elapsed_seconds = time.monotonic() - start_time
            cluster.print_statuses()
        finally:
            marker_path.unlink()
        snapshot_lines = [line for line in cluster.read_log("c2").splitlines() if "snapshot" in line]
        print(*snapshot_lines, sep="\n")
        if not snapshot_lines:
            raise SetupError("c2 did not need a snapshot")
        return is_serving, f"c2 {'serves' if is_serving else 'does not serve'} {elapsed_seconds:.0f} s after its link healed"


run_check(check_node_catches_up)
