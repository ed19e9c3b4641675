"""An operator's side of a cluster: a cluster file to edit, new nodes, and the administrative subcommands."""

import contextlib
import json
import random
import re
import socket
import subprocess
from typing import Any

from support.cluster import BINARY, Cluster, Node
from support.waiting import TIMEOUT_SCALE

# Below the ephemeral ports, which any TCP or UDP socket may get, and above those of the upgrade fixtures.
_RESERVABLE_PORTS = range(20_000, 32_768)


def reserve_port(stack: contextlib.ExitStack) -> int:
    """A node can bind the port with SO_REUSEADDR, but until stack closes no one else gets it."""
    reservation = stack.enter_context(socket.socket())
    for port in random.SystemRandom().sample(_RESERVABLE_PORTS, 100):
        with contextlib.suppress(OSError):
            reservation.bind(("127.0.0.1", port))  # Without SO_REUSEADDR, it fails on a reserved port.
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return port
    raise OSError(f"found no free port in {_RESERVABLE_PORTS}")


class Administrator(contextlib.ExitStack):
    """Works on a copy of the cluster file. The nodes that it starts end with its `with` block."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__()
        self._cluster = cluster
        self.config_file = cluster.config_file.with_name("edited.toml")
        self.config_file.write_text(cluster.config_file.read_text())

    def make_command(self, command: str) -> list[str]:
        """Returns the command line of a subcommand such as "add-node --node d1"."""
        return [str(BINARY), *command.split(), "--config", str(self.config_file)]

    def run_command(self, command: str, expected_exit_code: int = 0) -> str:
        """Returns the subcommand's standard output, followed by its standard error."""
        result = subprocess.run(self.make_command(command), capture_output=True, text=True,
                                timeout=120 * TIMEOUT_SCALE)
        assert result.returncode == expected_exit_code, result.stdout + result.stderr
        return result.stdout + result.stderr

    def get_status(self) -> dict[str, Any]:
        """Returns the output of `quorate status --json`, even if the cluster has no master."""
        result = subprocess.run(self.make_command("status --json"), capture_output=True)
        return dict(json.loads(result.stdout))

    def get_voter_names(self) -> list[str]:
        return [node["name"] for node in self.get_status()["nodes"] if node["voter"]]

    def add_node_table(self, name: str, is_voter: bool = True) -> Node:
        """Adds a node to the file, in the site named by its first letter. Needs --no-emulation."""
        sql_port, peer_port, http_port = (reserve_port(self) for _ in range(3))
        with self.config_file.open("a") as file:
            file.write(f'\n[[nodes]]\nname = "{name}"\nsite = "{name[0]}"\nvoter = {str(is_voter).lower()}\n'
                       f'sql_address = "127.0.0.1:{sql_port}"\npeer_address = "127.0.0.1:{peer_port}"\n'
                       f'http_address = "127.0.0.1:{http_port}"\n')
        cluster = self._cluster
        connection_string = f"postgresql://admin:{cluster.password}@127.0.0.1:{sql_port}/{cluster.name}"
        return Node(name, name[0], is_voter, sql_port, http_port, connection_string,
                    self.config_file.with_name(name), self.config_file.with_name(f"{name}.log"))

    def delete_node_table(self, name: str) -> None:
        tables = re.split(r"(?=\[\[nodes\]\])", self.config_file.read_text())
        self.config_file.write_text("".join(table for table in tables if f'name = "{name}"' not in table))

    def start_node(self, node: Node) -> None:
        """Runs a node from add_node_table, and lists it in the cluster's nodes."""
        command = self.make_command(f"serve --node {node.name}") + ["--data-dir", str(node.data_directory)]
        with node.log_file.open("a") as log_file:
            process = self.enter_context(subprocess.Popen(command, stderr=log_file))
        self.callback(process.kill)
        self._cluster.nodes.append(node)

    def add_node(self, name: str, is_voter: bool = True) -> Node:
        """The procedure of docs/operations.md."""
        node = self.add_node_table(name, is_voter)
        self.start_node(node)
        self.run_command(f"add-node --node {name} --timeout-seconds {60 * TIMEOUT_SCALE}")
        return node

    def remove_node(self, name: str) -> None:
        """Removes a member, drops it from the file and from the cluster's nodes, and leaves it running."""
        self.run_command(f"remove-node --node {name}")
        self.delete_node_table(name)
        self._cluster.nodes.remove(self._cluster.get_node(name))
