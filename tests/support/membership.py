"""Builds deployments whose nodes have different cluster files."""

import re
import shutil
from pathlib import Path

from history.witness_files import remove_witness_files
from support.cluster import Cluster, Node
from support.deployment import Deployment
from support.waiting import wait_until


def wait_for_reason(node: Node, text: str) -> None:
    wait_until(lambda: text in (node.get_status().get("wait_reason") or ""), f"{node.name} reports {text}")


def split_tables(deployment: Deployment) -> list[str]:
    """Returns the top-level keys of the cluster file, then each node's table."""
    return re.split(r"(?=\[\[nodes\]\])", deployment.config_file.read_text())


def allow_single_site(deployment: Deployment) -> None:
    text = deployment.config_file.read_text()
    deployment.config_file.write_text(text.replace("allow_single_site = false", "allow_single_site = true"))


def trust_disks_after_outage(deployment: Deployment | Cluster) -> None:
    """Affects the nodes that start from now on."""
    text = deployment.config_file.read_text()
    deployment.config_file.write_text(f"trust_disks_after_outage = true\n{text}")


def restart_followers_after_removal(deployment: Deployment) -> list[Node]:
    """Starts deployment, and removes its last node, which stays in the file. Returns the followers."""
    allow_single_site(deployment)
    *voters, removed_node = deployment.nodes
    deployment.start_nodes()
    deployment.run_command("remove-node", "--node", removed_node.name)
    deployment.kill_node(removed_node)
    master = wait_until(lambda: [node for node in voters if node.get_status()["role"] == "master"],
                        "a master is elected")[0]
    followers = [node for node in voters if node is not master]
    for node in followers:
        deployment.kill_node(node)
    for node in followers:
        deployment.start_node(node)
    return followers


def share_secret(source: Deployment, target: Deployment) -> None:
    secret = source.config_file.with_name("cluster.secret").read_text()
    target.config_file.with_name("cluster.secret").write_text(secret)


def wait_for_marker(deployment: Deployment, node: Node) -> Path:
    return wait_until(lambda: next(deployment.config_file.parent.glob(f"{node.name}-*.member"), None),
                      f"{node.name} has a marker")


def replace_machine(deployment: Deployment, node: Node) -> None:
    """Kills node, and deletes its data directory, its marker and its witness."""
    marker = wait_for_marker(deployment, node)
    deployment.kill_node(node)
    marker.unlink()
    remove_witness_files(node.data_directory)
    shutil.rmtree(node.data_directory)


def save_volume(deployment: Deployment, node: Node, image: Path) -> Path:
    """Restarts the running node, and copies its data directory to image in between."""
    deployment.stop_node(node)
    shutil.copytree(node.data_directory, image)
    deployment.start_node(node)
    return image


def roll_back_volume(deployment: Deployment, node: Node, image: Path) -> None:
    """Kills node, and moves image in place of its data directory. A volume keeps its inode numbers."""
    deployment.kill_node(node)
    (node.data_directory / "lock").replace(image / "lock")
    shutil.rmtree(node.data_directory)
    image.rename(node.data_directory)


def add_nodes(deployment: Deployment, addition: Deployment) -> None:
    """Adds the nodes of addition to the running deployment, whose cluster file stays as it is."""
    share_secret(deployment, addition)
    addition.config_file.write_text("".join(split_tables(deployment) + split_tables(addition)[1:]))
    for node in addition.nodes:
        addition.start_node(node)
        addition.run_command("add-node", "--node", node.name)
