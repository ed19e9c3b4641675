"""Leaves commands that never commit in a master's log."""

from support.cluster import Node
from support.deployment import Deployment
from support.waiting import wait_until


def write_uncommitted_tail(deployment: Deployment, statement: str, write_count: int) -> Node:
    """Kills all nodes, and returns the master, whose log alone ends with write_count runs of statement."""
    [master] = [node for node in deployment.nodes if node.get_status()["role"] == "master"]
    connections = [master.connect() for _ in range(write_count)]
    for node in deployment.nodes:
        if node is not master:
            deployment.kill_node(node)
    for connection in connections:
        connection.pgconn.send_query(statement.encode())
    wait_until(lambda: bool(master.get_status()["role"] != "master"), "the master has resigned")
    deployment.kill_node(master)
    for connection in connections:
        connection.close()
    return master
