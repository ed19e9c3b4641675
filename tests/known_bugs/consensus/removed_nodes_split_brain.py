"""Two masters must never commit, also after removed nodes restart with their old data.

1. A 2,2,2 cluster loses site c. As docs/operations.md says for a change of address or site, c1 and c2 are removed,
   their tables are edited, and they are added again with empty directories, on the hosts of site d.
2. The old hosts of site c start again, with their old data and cluster file.
3. The network splits into sites a+c and sites b+d, and a client writes on each side. The split repeats up to
   MAX_PARTITION_COUNT times.

The hosts of site d are the network namespaces of two further `quorate dev` nodes, which are removed first.
--control names the replacements d1 and d2.
"""

import concurrent.futures
import re
import subprocess
import time
from pathlib import Path

from common import BINARY, DevCluster, SetupError, require_until, run_check, wait_until

MAX_PARTITION_COUNT = 12


def change_membership(cluster, action, node):
    exit_code, output = cluster.run_subcommand(action, "--node", node)
    if exit_code != 0:
        raise SetupError(f"{action} {node}: {output}")


def filter_tables(config_text, excluded_site):
    return "[[nodes]]".join(table for table in config_text.split("[[nodes]]") if f'\nsite = "{excluded_site}"' not in table)


def write_on_both_sides(cluster, row_id):
    """Returns the rows that were acknowledged."""
    def insert_row(node):
        text = f"INSERT INTO t VALUES ({row_id}, '{node}') WITH (request_id = '{node}-{row_id}')"
        return wait_until(lambda: cluster.try_sql(node, text, "-c statement_timeout=1000"), 3) and (row_id, node)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        return [row for row in pool.map(insert_row, ["a1", "b1"]) if row]


def check_single_master(is_control):
    processes = []
    with DevCluster("--layout", "2,2,2,2") as cluster:
        try:
            return run_scenario(cluster, processes, is_control)
        finally:
            for process in processes:
                process.kill()
                process.wait()


def run_scenario(cluster, processes, is_control):
    namespace_options = {
        host: re.search(r"--peer-network-namespace=[^\0]+",
                        Path(f"/proc/{cluster.nodes[host]['process_id']}/cmdline").read_text()).group()
        for host in ("d1", "d2")}
    for node in ("d1", "d2"):
        change_membership(cluster, "remove-node", node)
    cluster.send_control("wipe", "d")
    config_text = cluster.config_path.read_text()
    cluster.config_path.write_text(filter_tables(config_text, "d"))
    cluster.execute_sql("c1", "CREATE TABLE t (id INTEGER PRIMARY KEY, node TEXT)")

    cluster.send_control("kill", "c")
    for node in ("c1", "c2"):
        change_membership(cluster, "remove-node", node)
    prefix = "d" if is_control else "c"
    cluster.config_path = cluster.directory / "new.toml"
    cluster.config_path.write_text(filter_tables(config_text, "c").replace('name = "d', f'name = "{prefix}'))
    for host, namespace_option in namespace_options.items():
        with open(cluster.directory / f"host-{host}.log", "w") as log:
            processes.append(subprocess.Popen(
                [BINARY, "serve", "--config", cluster.config_path, "--node", prefix + host[1],
                 "--data-dir", cluster.directory / f"host-{host}", namespace_option], stdout=log, stderr=log))
        change_membership(cluster, "add-node", prefix + host[1])
    require_until(lambda: all(cluster.get_status(host).get("can_serve") for host in ("d1", "d2")), 20,
                  "the replacements serve")

    cluster.send_control("start", "c")
    acknowledged_rows = []
    for row_id in range(1, MAX_PARTITION_COUNT + 1):
        time.sleep(1.5)
        for first_site, second_site in ("ab", "ad", "cb", "cd"):
            cluster.send_control("cut", first_site, second_site)
        rows = write_on_both_sides(cluster, row_id)
        acknowledged_rows += rows
        print(f"partition {row_id}: acknowledged {rows}", flush=True)
        if len(rows) == 2:
            cluster.print_statuses()
        cluster.send_control("heal")
        if len(rows) == 2:
            break

    cluster.send_control("kill", "c")
    time.sleep(8)
    print("after the partition has healed and the old hosts are stopped:")
    cluster.print_statuses()
    for node in ("a1", "b1"):
        if cluster.try_sql(node, "SELECT 1 FROM t"):
            stored_rows = cluster.execute_sql(node, "SELECT id, node FROM t")
            print(f"acknowledged rows that {node} lacks: {sorted(set(acknowledged_rows) - set(stored_rows))}")
        else:
            print(f"{node} does not serve; alarm: {cluster.get_status(node).get('alarm')}")
    if len(rows) == 2:
        return False, f"two masters acknowledged the same primary key in partition {row_id}: {rows}"
    if not acknowledged_rows:
        raise SetupError("no write was acknowledged in any partition")
    return True, f"at most one side committed in each of {MAX_PARTITION_COUNT} partitions"


run_check(check_single_master)
