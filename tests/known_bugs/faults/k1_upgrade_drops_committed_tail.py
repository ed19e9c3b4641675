"""An upgrade after a crash keeps every acknowledged write, although disks of site b are bad.

--control leaves site b's disks intact. --no-upgrade keeps the fault, and runs this release throughout.
"""

import functools
import os
import shutil
import sys

from common import BINARY, OLD_BINARY, Cluster, require_until, run_cases

SITE_B = ("b1", "b2")


def check_upgrade(fault, row_count, is_control, faulty_nodes=SITE_B):
    with Cluster(binary=BINARY if "--no-upgrade" in sys.argv else OLD_BINARY) as cluster:
        cluster.execute_sql("a1", "CREATE TABLE receipts (id INTEGER PRIMARY KEY, image BYTEA)")
        cluster.restart_all()
        require_until(lambda: len({cluster.get_status(node).get("applied_index") for node in cluster.nodes}) == 1,
                      10, "all nodes have the same applied index")
        cluster.send_control("pause", "b")
        for node in SITE_B:
            cluster.save_disk(node)
        cluster.send_control("resume", "b")
        cluster.send_control("kill", "c")
        cluster.retry_sql("a1", "SELECT count(*) FROM receipts", 20)
        with cluster.connect("a1") as connection:
            for row_id in range(row_count):
                # find_tail reads 1 MiB of batches, so a large first batch hides all later commit indexes.
                image = os.urandom(1_200_000 if row_id == 0 and row_count > 1 else 10)
                connection.execute("INSERT INTO receipts VALUES (%s, %b)", (row_id, image))
        cluster.stop_supervisor()  # Sends SIGKILL to all nodes.
        for node in () if is_control else faulty_nodes:
            if fault in ("deleted_log", "wipe"):
                shutil.rmtree(cluster.get_data_directory(node) / ("log" if fault == "deleted_log" else ""))
            else:
                cluster.restore_disk(node, is_detectable=fault == "file_copy")
        cluster.binary = BINARY
        if not cluster.start_supervisor():
            return True, "the cluster does not serve"
        counts = {node: cluster.retry_sql(node, "SELECT count(*) FROM receipts", 20)[0][0] for node in cluster.nodes}
        alarms = [node for node in cluster.nodes if cluster.get_status(node).get("alarm")]
        warnings = [line.split("] ")[-1] for line in cluster.read_log("a1").splitlines() if "dropping" in line]
        return (set(counts.values()) == {row_count},
                f"{row_count} rows acknowledged; row counts {counts}; alarms {alarms}; a1 logged {warnings}")


run_cases({
    "rollback_one_write": functools.partial(check_upgrade, "rollback", 1),
    "rollback_200_writes": functools.partial(check_upgrade, "rollback", 200),
    "file_copy_200_writes": functools.partial(check_upgrade, "file_copy", 200),
    "deleted_log_200_writes": functools.partial(check_upgrade, "deleted_log", 200),
    "one_file_copy_200_writes": functools.partial(check_upgrade, "file_copy", 200, faulty_nodes=["b1"]),
    "wipe_200_writes": functools.partial(check_upgrade, "wipe", 200),
})
