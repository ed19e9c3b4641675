"""Builds deployments whose nodes have different cluster files."""

import re
import shutil
from pathlib import Path

from support.cluster import Node
from support.deployment import Deployment
from support.waiting import wait_until


def wait_for_reason(node: Node, text: str) -> None:
    wait_until(lambda: text in (node.get_status().get("wait_reason") or ""), f"{node.name} reports {text}")


def split_tables(deployment: Deployment) -> list[str]:
    """Returns the top-level keys of the cluster file, then each node's table."""
    return re.split(r"(?=\[\[nodes\]\])", deployment.config_file.read_text())


def share_secret(source: Deployment, target: Deployment) -> None:
    secret = source.config_file.with_name("cluster.secret").read_text()
    target.config_file.with_name("cluster.secret").write_text(secret)


def wait_for_marker(deployment: Deployment, node: Node) -> Path:
    return wait_until(lambda: next(deployment.config_file.parent.glob(f"{node.name}-*.member"), None),
                      f"{node.name} has a marker")


def replace_machine(deployment: Deployment, node: Node) -> None:
    """Kills node, and deletes its data directory and its marker."""
    marker = wait_for_marker(deployment, node)
    deployment.kill_node(node)
    marker.unlink()
    shutil.rmtree(node.data_directory)


def add_nodes(deployment: Deployment, addition: Deployment) -> None:
    """Adds the nodes of addition to the running deployment, whose cluster file stays as it is."""
    share_secret(deployment, addition)
    addition.config_file.write_text("".join(split_tables(deployment) + split_tables(addition)[1:]))
    for node in addition.nodes:
        addition.start_node(node)
        addition.run_command("add-node", "--node", node.name)
