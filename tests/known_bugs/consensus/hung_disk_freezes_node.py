"""The statements of a node with a hung disk must end within their limits.

The master's flushes hang. After the handover, its open connections send a read and a write, each with a
statement_timeout of 2 s.
--follower hangs the flushes of c1 instead, and then restarts b2. /health of c1 then stays 200.
--control hangs the flushes of c1, and restarts nothing.
"""

import sys
import time

import psycopg

from common import DevCluster, preload_disk_faults, require_until, run_check, start_statement

TIMEOUT_SECONDS = 40


def check_waits_end(is_control):
    with preload_disk_faults(), DevCluster("--preferred-master-site", "a") as cluster:
        require_until(lambda: cluster.find_master() in ("a1", "a2"), 30, "a master in site a")
        cluster.execute_sql("b1", "CREATE TABLE t (id INTEGER)")
        uses_follower = "--follower" in sys.argv
        node = "c1" if is_control or uses_follower else cluster.find_master()
        other_nodes = [name for name in cluster.nodes if name != node]
        connections = [psycopg.connect(cluster.nodes[node]["connection_string"], autocommit=True,
                                       options="-c statement_timeout=2000") for _ in range(2)]
        marker_path = cluster.directory / f"{node}.hung"
        marker_path.touch()
        try:
            if uses_follower and not is_control:
                cluster.send_control("restart", "b2")
                cluster.send_control("wait", "b2")
            require_until(lambda: cluster.try_sql("b1", "INSERT INTO t VALUES (1)") and cluster.find_master(other_nodes),
                          20, "another node is the master")
            statements = {"read": start_statement(connections[0], "SELECT count(*) FROM t"),
                          "write": start_statement(connections[1], "INSERT INTO t VALUES (2)")}
            deadline = time.monotonic() + TIMEOUT_SECONDS
            for thread, _ in statements.values():
                thread.join(max(0, deadline - time.monotonic()))
            results = {name: outcomes[0] if outcomes else "no reply" for name, (_, outcomes) in statements.items()}
            cluster.print_statuses()
            can_serve = cluster.get_status(node).get("can_serve")
        finally:
            marker_path.unlink()
        return "no reply" not in results.values(), f"within {TIMEOUT_SECONDS} s at {node}: {results}; can_serve is {can_serve}"


run_check(check_waits_end)
