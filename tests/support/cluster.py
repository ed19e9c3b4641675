"""A real cluster, run by `quorate dev`."""

import contextlib
import json
import os
import re
import subprocess
import urllib.error
import urllib.request
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator, Optional

import psycopg

from support.waiting import wait_until

BINARY = Path(os.environ.get("QUORATE_BINARY", Path(__file__).parents[2] / "build/release/quorate")).resolve()
Connection = psycopg.Connection[tuple[Any, ...]]


class ClusterError(Exception):
    """`quorate dev` failed to start, or refused a command."""


@dataclass(frozen=True)
class Node:
    name: str
    site: str
    is_voter: bool
    sql_port: int
    http_port: int
    connection_string: str
    data_directory: Path
    log_file: Path

    def connect(self, autocommit: bool = True, **parameters: Any) -> Connection:
        """Logs in as admin. The parameters go to psycopg.connect and override the connection string."""
        return psycopg.connect(self.connection_string, autocommit=autocommit, **parameters)

    def query(self, statement: str, *parameters: Any) -> list[tuple[Any, ...]]:
        """Runs one statement on a new connection, and returns its rows, if it has any."""
        with self.connect() as connection:
            cursor = connection.execute(statement, parameters or None)
            return cursor.fetchall() if cursor.description else []

    def fetch(self, path: str) -> Optional[tuple[int, str]]:
        """Returns the status code and body of an HTTP GET, or None if the node does not answer."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{self.http_port}{path}", timeout=2) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError:
            return None

    def get_status(self) -> dict[str, Any]:
        """Returns /status, or an empty dictionary if the node does not answer."""
        response = self.fetch("/status")
        return dict(json.loads(response[1])) if response else {}

    def get_metric(self, name: str) -> float:
        """Returns the sum of the series of a metric, which is 0 if the node does not answer."""
        _, text = self.fetch("/metrics") or (0, "")
        return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))

    def read_log(self) -> str:
        """Returns an empty string once the cluster has removed its directory."""
        return self.log_file.read_text(errors="replace") if self.log_file.exists() else ""

    def is_healthy(self) -> bool:
        response = self.fetch("/health")
        return response is not None and response[0] == 200


class Cluster:
    """Starts `quorate dev` with extra flags, and returns once every node can serve."""

    def __init__(self, *flags: str) -> None:
        self.instance = uuid.uuid4().hex
        self.allows_divergence = False  # Set by a test that causes it.
        self.process = subprocess.Popen(
            ["env", "--default-signal",  # Under nohup, the cluster would otherwise ignore SIGHUP.
             BINARY, "dev", "--free-ports", "--exit-on-eof", "--instance", self.instance, *flags],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.psql_command = self._wait_for_psql_command()
        description = json.loads(self.control("describe"))
        self.name: str = description["name"]
        self.password: str = description["password"]
        self.config_file = Path(description["config_file"])
        self.tls_certificate_file = Path(description["tls_certificate_file"])
        self.is_emulated: bool = description["emulated"]
        self.nodes = [
            Node(node["name"], node["site"], node["voter"], node["sql_port"], node["http_port"],
                 node["connection_string"], Path(node["data_directory"]), Path(node["log_file"]))
            for node in description["nodes"]]

    def _wait_for_psql_command(self) -> str:
        assert self.process.stdout is not None
        output = ""
        for line in self.process.stdout:
            if line.startswith("psql "):
                return str(line)
            output += line
        self.close()
        raise ClusterError(output)

    def close(self) -> None:
        self.process.communicate(timeout=60)

    def control(self, command: str) -> str:
        """Runs a `quorate dev control` command, such as "kill a1" or "cut a b", and returns its output."""
        arguments = [str(BINARY), "dev", "control", "--instance", self.instance, *command.split()]
        result = subprocess.run(arguments, capture_output=True, text=True)
        if result.returncode != 0:
            raise ClusterError(result.stderr)
        return result.stdout

    def get_node(self, name: str) -> Node:
        return next(node for node in self.nodes if node.name == name)

    def get_process_id(self, node: Node) -> int:
        """Returns the process ID of a running node."""
        return int(json.loads(self.control("describe"))["nodes"][self.nodes.index(node)]["process_id"])

    @staticmethod
    def find_master(members: list[Node]) -> Optional[Node]:
        """Returns the member that all `members` follow, if they all can serve."""
        statuses = [node.get_status() for node in members]
        masters = {status.get("master") if status.get("can_serve") else None for status in statuses}
        return next((node for node in members if masters == {node.name}), None)

    def wait_for_master(self, nodes: Optional[list[Node]] = None) -> Node:
        """Waits until all of `nodes` (by default, all nodes) can serve and follow one of them."""
        members = nodes or self.nodes
        return wait_until(lambda: Cluster.find_master(members),
                          f"{[node.name for node in members]} agree on a master")

    def wait_for_master_in(self, *sites: str) -> Node:
        """Waits until the master has moved to one of the sites."""
        return wait_until(lambda: master if (master := self.wait_for_master()).site in sites else None,
                          f"the master is in one of the sites {sites}")

    def query_replicas(self, statement: str) -> list[tuple[Any, ...]]:
        """Returns the rows of statement, after checking that all nodes return the same."""
        rows = self.nodes[0].query(statement)
        for node in self.nodes[1:]:
            assert node.query(statement) == rows, f"{node.name} differs from {self.nodes[0].name}"
        return rows

    def make_serve_command(self, node: Node, data_directory: Optional[Path] = None) -> list[str]:
        """Returns the command line that runs a stopped node of a cluster that has no emulation."""
        return [str(BINARY), "serve", "--config", str(self.config_file), "--node", node.name,
                "--data-dir", str(data_directory or node.data_directory)]

    @contextlib.contextmanager
    def replace_process(self, node: Node, **options: Any) -> Iterator["subprocess.Popen[Any]"]:
        """Stops the node and runs it again, with these options for subprocess.Popen, until the block ends."""
        self.control(f"stop {node.name}")
        with subprocess.Popen(self.make_serve_command(node), **options) as process:
            try:
                self.wait_for_master()
                yield process
            finally:
                process.kill()

    def check_no_divergence(self) -> None:
        """A node that diverges repairs itself from a snapshot, so only its log shows that it did."""
        for node in self.nodes:
            assert "has other effects here" not in node.read_log(), f"{node.name} diverged from the master"

    def format_logs(self, line_count: int = 40) -> str:
        """Returns the last line_count lines of each node's log."""
        return "\n".join(f"{node.name}: {line}" for node in self.nodes
                         for line in node.read_log().splitlines()[-line_count:])
