"""A cluster as an operator deploys it: a cluster file, and `quorate serve` for each node."""

import contextlib
import json
import os
import re
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterator, Optional, Sequence

from support.administration import reserve_port
from support.cluster import BINARY, Node
from support.waiting import wait_until

PASSWORD = "deployment-password"


def run_quorate(*arguments: object, expected_exit_code: int = 0) -> str:
    """Returns the subcommand's standard output, followed by its standard error."""
    result = subprocess.run([str(BINARY), *map(str, arguments)], capture_output=True, text=True, timeout=120)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result.stdout + result.stderr


class Deployment(contextlib.ExitStack):
    """A node's site is the first letter of its name. The nodes end with the `with` block.

    A data directory stores its cluster's peer addresses, so one from a fixture needs the same peer_ports.
    """

    def __init__(self, directory: Path, node_names: Sequence[str] = ("a1",),
                 peer_ports: Sequence[int] = ()) -> None:
        super().__init__()
        directory.mkdir(exist_ok=True)
        self.config_file = directory / "cluster.toml"
        self.nodes: list[Node] = []
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        for name, contents in (("cluster.secret", os.urandom(32).hex()), ("admin.password", PASSWORD)):
            (directory / name).touch(mode=0o600)
            (directory / name).write_text(contents)
        text = ('name = "ledger"\nsecret_file = "cluster.secret"\nadmin_password_file = "admin.password"\n'
                f'memory_limit = "512MiB"\nallow_single_site = {str(len(node_names) == 1).lower()}\n')
        for name in node_names:
            sql_port, peer_port, http_port = (reserve_port(self) for _ in range(3))
            peer_port = peer_ports[len(self.nodes)] if peer_ports else peer_port
            text += (f'\n[[nodes]]\nname = "{name}"\nsite = "{name[0]}"\n'
                     f'sql_address = "127.0.0.1:{sql_port}"\npeer_address = "127.0.0.1:{peer_port}"\n'
                     f'http_address = "127.0.0.1:{http_port}"\n')
            connection_string = f"postgresql://admin:{PASSWORD}@127.0.0.1:{sql_port}/ledger"
            self.nodes.append(Node(name, name[0], True, sql_port, http_port, connection_string,
                                   directory / name, directory / f"{name}.log"))
        self.config_file.write_text(text)

    def set_keys(self, **values: Optional[object]) -> None:
        """Sets top-level keys of the cluster file to strings. None deletes a key."""
        text = self.config_file.read_text()
        for key, value in values.items():
            text = re.sub(rf"(?m)^{key} = .*\n", "", text)
            text = text if value is None else f'{key} = "{value}"\n{text}'
        self.config_file.write_text(text)

    def run_command(self, *arguments: object, expected_exit_code: int = 0) -> str:
        """Runs a subcommand with this cluster file."""
        return run_quorate(*arguments, "--config", self.config_file, expected_exit_code=expected_exit_code)

    def restore_node(self, node: Node, backup: Path, *flags: object, expected_exit_code: int = 0) -> str:
        return self.run_command("restore", "--input", backup, "--node", node.name, "--data-dir",
                                node.data_directory, *flags, expected_exit_code=expected_exit_code)

    def start_from_backup(self, backup: Path, *flags: object) -> Node:
        """Restores and starts every node, and returns the first."""
        for node in self.nodes:
            self.restore_node(node, backup, *flags)
        self.start_nodes()
        return self.nodes[0]

    def start_node(self, node: Node, binary: Path = BINARY, flags: Sequence[str] = (),
                   **options: Any) -> "subprocess.Popen[bytes]":
        """The options go to subprocess.Popen."""
        command = [str(binary), "serve", "--config", str(self.config_file), "--node", node.name,
                   "--data-dir", str(node.data_directory), *flags]
        with node.log_file.open("a") as log_file:
            process = self.enter_context(subprocess.Popen(command, stderr=log_file, **options))
        self._processes[node.name] = process
        self.callback(process.kill)
        return process

    @contextlib.contextmanager
    def run_archiver(self, directory: Path, expected_exit_code: int = 0,
                     binary: Path = BINARY) -> Iterator["subprocess.Popen[str]"]:
        """Archives the log during the block, and up to its end."""
        command = [str(binary), "archive", "--config", str(self.config_file), "--output", str(directory)]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert process.stderr is not None
                assert any("archiving from" in line for line in process.stderr)
                yield process
            finally:
                process.terminate()
                print(process.communicate(timeout=60)[1])
        assert process.returncode == expected_exit_code

    def get_process_id(self, node: Node) -> int:
        return self._processes[node.name].pid

    def stop_node(self, node: Node, timeout_s: float | None = None) -> None:
        self._processes[node.name].terminate()
        assert self._processes[node.name].wait(timeout_s) == 0

    def kill_node(self, node: Node) -> None:
        self._processes[node.name].kill()
        self._processes[node.name].wait()

    def restart_nodes_in_turn(self, on_restarted: Callable[[], None] = lambda: None) -> None:
        """The procedure of docs/operations.md."""
        master_name: str = json.loads(self.run_command("status", "--json"))["master"]
        for node in sorted(self.nodes, key=lambda node: node.name == master_name):
            self.stop_node(node)
            self.start_node(node)
            self.run_command("status", "--wait-seconds", 60)
            on_restarted()

    def start_nodes(self, binary: Path = BINARY) -> None:
        """Returns once every node can serve."""
        processes = [self.start_node(node, binary) for node in self.nodes]

        def are_all_healthy() -> bool:
            for node, process in zip(self.nodes, processes):
                assert process.poll() is None, node.read_log()
            return all(node.is_healthy() for node in self.nodes)

        wait_until(are_all_healthy, "every node can serve")
