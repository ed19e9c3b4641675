"""Nodes with replaced disks must not form a second cluster beside the running one.

The cluster starts with a1, and grows to six nodes with `add-node`. a1 then starts on an empty directory, with the
cluster file from before the growth. The other voters are up and reachable throughout.
--three-nodes does the same with a1, b1 and c1, after a stop of all nodes. The other three start 3 s later.
--control starts the empty nodes with the current cluster file.
"""

import shutil
import sys
import time

from common import SIX_NODES, Deployment, run_check, wait_until


def check_one_cluster(is_control):
    first_nodes = ["a1", "b1", "c1"] if "--three-nodes" in sys.argv else ["a1"]
    with Deployment(first_nodes) as cluster:
        cluster.write_config("first.toml", first_nodes)
        cluster.start_nodes(first_nodes, "first.toml")
        cluster.wait_until_serving("first.toml")
        cluster.execute_sql("a1", "CREATE TABLE receipts (id BIGINT PRIMARY KEY, note TEXT)")
        cluster.write_config("cluster.toml", SIX_NODES)
        for node in sorted(set(SIX_NODES) - set(first_nodes)):
            cluster.start_nodes([node])
            cluster.require_subcommand("add-node", "--node", node)
        cluster.execute_sql("b1", "INSERT INTO receipts VALUES (1, 'first')")
        # With their data, the nodes accept the old file without a warning.
        for node in first_nodes:
            cluster.stop_nodes([node])
            cluster.start_nodes([node], "first.toml")
            cluster.wait_until_serving()
        print("warnings of a1:", [line for line in cluster.read_log("a1").splitlines() if " warning " in line])

        late_nodes = ["a2", "b2", "c2"] if "--three-nodes" in sys.argv else []
        cluster.stop_nodes(first_nodes + late_nodes)
        for node in first_nodes:
            shutil.rmtree(cluster.directory / node)
        time.sleep(2)
        cluster.start_nodes(first_nodes, "cluster.toml" if is_control else "first.toml")
        time.sleep(3)
        cluster.start_nodes(late_nodes)
        wait_until(lambda: cluster.fetch_http("a1", "/health")[0] == 200, 15)
        time.sleep(10)
        exit_code, output = cluster.run_subcommand("status", "--wait-seconds", 1)
        print(f"{output}\nexit code {exit_code}")
        for node, process in cluster.processes.items():
            if process.poll() is not None:
                print(f"{node} has exited: {cluster.read_log(node).splitlines()[-1]}")
        health_code = cluster.fetch_http("a1", "/health")[0]
        result = cluster.try_sql("a1", "CREATE TABLE IF NOT EXISTS receipts (id BIGINT PRIMARY KEY, note TEXT); "
                                       "INSERT INTO receipts VALUES (2, 'second')")
        rows = {node: cluster.try_sql(node, "SELECT id FROM receipts ORDER BY id") for node in ("a1", "b1")}
        if result == [] and not rows["a1"] == rows["b1"] == [(1,), (2,)]:
            return False, f"a second cluster formed: rows 1 and 2 were acknowledged, the nodes read {rows}, and a1's /health is {health_code}"
        return True, f"one cluster: {rows}"


run_check(check_one_cluster)
