"""Each of two voters repairs a damaged page that is intact on the other. --control damages only one voter."""
import time

import psycopg

from common import LoopbackCluster, form_cluster, run_check, start_nodes, stop_nodes, wait_until

ROW_COUNT = 300


def can_read_all_rows(cluster, node):
    try:
        return cluster.execute_sql(node, "SELECT count(v) FROM b") == [(ROW_COUNT,)]
    except psycopg.Error:
        return False


def check_repair(is_control):
    with LoopbackCluster() as cluster:
        nodes = [cluster.make_node(name) for name in ("a1", "b1")]
        form_cluster(cluster, nodes)
        cluster.execute_sql(nodes[0], "CREATE TABLE b (id INTEGER PRIMARY KEY, v TEXT)")
        cluster.execute_sql(nodes[0], "INSERT INTO b VALUES " + ",".join(
            f"({row_id}, 'MARK{row_id:04}{'x' * 1500}')" for row_id in range(ROW_COUNT)))
        time.sleep(1)
        stop_nodes(cluster, nodes)
        for node, row_id in zip(nodes, [50] if is_control else [50, 200]):
            path = cluster.directory / node["name"] / "state/pages/database.sqlite"
            with open(path, "r+b") as file:
                file.seek(path.read_bytes().rindex(f"MARK{row_id:04}".encode()))
                file.write(b"ZZZZZZZZ")
        start_nodes(cluster, nodes)
        holds = wait_until(lambda: all([can_read_all_rows(cluster, node) for node in nodes]), 70, 1)
        return holds, "both nodes read all rows" if holds else "some node cannot read table b after 70 s"


run_check(check_repair)
