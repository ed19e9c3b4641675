"""If all nodes have lost their data, "writes do not resume, and no new cluster forms".

All hosts restart without mounting their data disks, which the script imitates by renaming the directories. A service
applies its schema and writes. The disks are then mounted, and the nodes restart.
--control mounts the disk of c2 from the start.
"""

import shutil

from common import Deployment, run_check

CREATE_TABLE = "CREATE TABLE IF NOT EXISTS receipts (id BIGINT PRIMARY KEY)"


def check_no_new_cluster(is_control):
    with Deployment() as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_serving()
        cluster.execute_sql("a1", f"{CREATE_TABLE}; INSERT INTO receipts VALUES (1)")
        acknowledged_rows = [(1,)]

        cluster.kill_nodes(cluster.nodes)
        unmounted_nodes = cluster.nodes[:-1] if is_control else cluster.nodes
        for node in unmounted_nodes:
            (cluster.directory / node).rename(cluster.directory / f"{node}.disk")
        cluster.start_nodes(cluster.nodes)
        exit_code, output = cluster.run_subcommand("status", "--wait-seconds", 8)
        print(f"{output}\nexit code {exit_code}")
        print("warnings of a1:", [line for line in cluster.read_log("a1").splitlines() if " warning " in line])
        if cluster.try_sql("a1", f"{CREATE_TABLE}; INSERT INTO receipts VALUES (2)") == []:
            acknowledged_rows.append((2,))
            print("a linearizable read returns", cluster.execute_sql("b1", "SELECT id FROM receipts"))

        cluster.stop_nodes(cluster.nodes)
        for node in unmounted_nodes:
            shutil.rmtree(cluster.directory / node, ignore_errors=True)
            (cluster.directory / f"{node}.disk").rename(cluster.directory / node)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_serving()
        rows = cluster.execute_sql("b1", "SELECT id FROM receipts ORDER BY id")
        return rows == acknowledged_rows, f"acknowledged rows: {acknowledged_rows}; rows after the disks are mounted: {rows}"


run_check(check_no_new_cluster)
