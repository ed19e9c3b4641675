"""A file copy of a node of release 0.4.0 that has pages of two checkpoints."""

import shutil

from support.cluster import Node
from support.database_file import PAGE_BYTES, find_database_file
from support.deployment import Deployment
from support.upgrade_database import LAST_UPGRADE_PROGRAM

BALANCE_QUERY = "SELECT DISTINCT balance FROM accounts NOT INDEXED"


def run_last_release(deployment: Deployment, script: str) -> None:
    """Returns once every node has applied the script. The nodes keep running."""
    deployment.start_nodes(LAST_UPGRADE_PROGRAM)
    deployment.nodes[0].query(script)
    for node in deployment.nodes:
        node.query(BALANCE_QUERY)


def update_balances(deployment: Deployment) -> bytes:
    """Changes all balances from 100 to 101, and stops the nodes. Returns the last node's earlier file."""
    run_last_release(deployment, """
        CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, padding TEXT);
        CREATE INDEX ON accounts (balance);
        INSERT INTO accounts SELECT i, 100, repeat('x', 500) FROM generate_series(1, 2000) AS i""")
    for node in deployment.nodes:
        deployment.stop_node(node)
    earlier_bytes = find_database_file(deployment.nodes[-1]).read_bytes()
    run_last_release(deployment, "UPDATE accounts SET balance = 101")
    for node in deployment.nodes:
        deployment.stop_node(node)
    return earlier_bytes


def replace_by_copy(node: Node, earlier_bytes: bytes = b"") -> None:
    """The copy gets 50 pages of the table from earlier_bytes."""
    original = node.data_directory.rename(node.data_directory.with_suffix(".original"))
    shutil.copytree(original, node.data_directory)
    with find_database_file(node).open("r+b") as file:
        file.seek(150 * PAGE_BYTES)
        file.write(earlier_bytes[150 * PAGE_BYTES:200 * PAGE_BYTES])
