"""A node that restarts while it catches up on a new disk must not act on an old membership.

1. a1 runs alone and stores 100 MiB. Five nodes are added with `quorate add-node`, for three sites of two voters.
   All six restart in turn with the six-node cluster file, without allow_single_site.
2. A row is acknowledged.
3. a1's disk is replaced: it starts with an empty directory. It is killed once while it catches up, and starts again.

--control forms the cluster with all six nodes, and does the same.
--pause replaces the kill by 3 s in which a1 hears no peer.
--old-copy leaves out the kill, and starts a1 on a `cp` of its directory from before step 1's additions.
"""

import os
import shutil
import signal
import sys
import time

import psycopg

from common import LoopbackCluster, SetupError, fetch_status, run_check, wait_until

PADDING_ROW_COUNT = 100
OBSERVATION_SECONDS = 15


def pause_peers(cluster, duration_seconds):
    peers = [process for host, process in cluster.processes.items() if host != "a1"]
    for process in peers:
        process.send_signal(signal.SIGSTOP)
    time.sleep(duration_seconds)
    for process in peers:
        process.send_signal(signal.SIGCONT)


def check_acknowledged_row_survives(is_control):
    uses_old_copy = "--old-copy" in sys.argv
    with LoopbackCluster() as cluster:
        nodes = [cluster.make_node(name) for name in ("a1", "b1", "c1", "a2", "b2", "c2")]
        a1 = nodes[0]
        first_nodes = nodes if is_control else [a1]
        cluster.write_config("first.toml", first_nodes, "allow_single_site = true")
        cluster.write_config("six.toml", nodes)
        for node in first_nodes:
            cluster.start_host(node["name"], node["name"], "first.toml")
        cluster.wait_until_serving(first_nodes)
        with psycopg.connect(cluster.get_connection_string(a1), autocommit=True) as connection:
            connection.execute("CREATE TABLE receipts (id INTEGER PRIMARY KEY); CREATE TABLE padding (contents BYTEA)")
            for _ in range(0 if uses_old_copy else PADDING_ROW_COUNT):
                connection.execute("INSERT INTO padding VALUES (%s)", [os.urandom(1 << 20)])
        if uses_old_copy:
            cluster.kill_host("a1")
            shutil.copytree(cluster.directory / "a1", cluster.directory / "a1-copy")
            cluster.start_host("a1", "a1", "first.toml")
            cluster.wait_until_serving(first_nodes)

        for node in nodes[len(first_nodes):]:
            cluster.start_host(node["name"], node["name"], "six.toml")
            cluster.run_subcommand("add-node", "six.toml", "--node", node["name"])
        for node in nodes:
            cluster.stop_host(node["name"])
            cluster.start_host(node["name"], node["name"], "six.toml")
            cluster.wait_until_serving(nodes)
        print(cluster.run_subcommand("status", "six.toml"))
        cluster.execute_sql(nodes[1], "INSERT INTO receipts VALUES (1)")

        cluster.kill_host("a1")
        shutil.rmtree(cluster.directory / "a1")
        if uses_old_copy:
            (cluster.directory / "a1-copy").rename(cluster.directory / "a1")
        else:
            cluster.start_host("a1", "a1", "six.toml")
            wait_until(lambda: fetch_status(a1["http"]).get("applied_index", 0) >= 10, 30, 0.002)
            commit_index = fetch_status(a1["http"]).get("commit_index", 0)
            if "--pause" in sys.argv:
                pause_peers(cluster, 3)
            else:
                cluster.kill_host("a1")
            if not 10 <= commit_index < PADDING_ROW_COUNT:
                raise SetupError(f"the fault came at commit_index {commit_index}, not during a1's catch-up")
        if "a1" not in cluster.processes:
            cluster.start_host("a1", "a1", "six.toml")

        has_stale_read = False
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            try:
                has_stale_read |= cluster.execute_sql(a1, "SELECT id FROM receipts", "-c statement_timeout=1000") == []
            except psycopg.OperationalError:
                pass
            time.sleep(0.2)
        statuses = [fetch_status(node["http"]) for node in nodes]
        for status in statuses:
            print({key: status.get(key) for key in ("name", "role", "term", "commit_index", "can_serve", "alarm")})
        try:
            cluster.execute_sql(a1, "INSERT INTO receipts VALUES (1)", "-c statement_timeout=2000")
            has_duplicate_key = True
        except psycopg.Error:
            has_duplicate_key = False
        serving_names = [status["name"] for status in statuses if status.get("can_serve")]
        summary = (f"a linearizable read at a1 {'lacked' if has_stale_read else 'never lacked'} the acknowledged row; "
                   f"a second INSERT of its key {'was acknowledged' if has_duplicate_key else 'failed'}; "
                   f"nodes that serve: {', '.join(serving_names)}")
        return not has_stale_read and not has_duplicate_key and len(serving_names) >= 5, summary


run_check(check_acknowledged_row_survives)
