"""Follows the procedures of docs/operations.md and docs/backup.md on six nodes under load.
Prints the time and the peak memory of each:

    PYTHONPATH=tests python3 tests/backup/measure_procedures.py --size-mib 1024 --seconds 50
"""

import argparse
import contextlib
import dataclasses
import datetime
import json
import secrets
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Iterator

from measure_costs import measure_command, write_sqlite_file
from support.cluster import BINARY, Node
from support.deployment import Deployment, run_quorate
from support.processes import get_peak_memory_bytes, limit_file_size
from support.waiting import wait_until

NODE_NAMES = ["a1", "a2", "b1", "b2", "c1", "c2"]
WARM_UP_S = 3


class Operator:
    def __init__(self, deployment: Deployment, options: argparse.Namespace) -> None:
        self._deployment = deployment
        self._options = options
        self._directory = deployment.config_file.parent
        self._backup = self._directory / "backup"

    def _start_load(self, seconds: int) -> "subprocess.Popen[bytes]":
        node = self._deployment.nodes[0]
        index = node.get_status()["commit_index"]
        with (self._directory / "bench.log").open("w") as log_file:
            bench = self._deployment.enter_context(subprocess.Popen(
                [str(BINARY), "bench", "--config", str(self._deployment.config_file), "--drop-tables",
                 "--rate", str(self._options.rate), "--seconds", str(seconds), "--seed",
                 str(secrets.randbits(31)), "--json", str(self._directory / "bench.json")],
                stdout=log_file, stderr=log_file))
        self._deployment.callback(bench.kill)
        wait_until(lambda: node.get_status()["commit_index"] > index + self._options.rate, "the load runs")
        time.sleep(WARM_UP_S)
        return bench

    @contextlib.contextmanager
    def _run_load(self, seconds: int) -> Iterator[None]:
        """The load must outlast the block. `quorate bench` then checks every answer on every node."""
        bench = self._start_load(seconds)
        start_time = time.monotonic()
        yield
        assert time.monotonic() - start_time < seconds - WARM_UP_S, "the load has ended; raise --seconds"
        assert bench.wait() == 0, (self._directory / "bench.log").read_text()
        phase = json.loads((self._directory / "bench.json").read_text())["phases"][-1]
        gap_ms = max(site["longest_gap_ms"] for site in phase["sites"].values())
        print(f"  right answers; longest gap {gap_ms:.0f} ms, p99 {phase['headline']['p99_ms']:.0f} ms, "
              f"{phase['busy_count']} busy errors, {phase['abandoned_count']} writes abandoned", flush=True)

    @contextlib.contextmanager
    def _measure_step(self, description: str) -> Iterator[None]:
        """The step ends when all members serve."""
        start_time = time.monotonic()
        yield
        self._deployment.run_command("status", "--wait-seconds", 100)
        peak_bytes = max(get_peak_memory_bytes(self._deployment.get_process_id(node))
                         for node in self._deployment.nodes)
        print(f"{description}: {time.monotonic() - start_time:.1f} s, {peak_bytes // 2**20} MiB at peak on "
              "the largest node", flush=True)

    def _erase_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self._deployment.kill_node(node)
        for node in nodes:
            shutil.rmtree(node.data_directory)

    def _issue_certificate(self) -> None:
        authority, output = self._directory / "authority", self._directory / secrets.token_hex(4)
        if not authority.exists():
            run_quorate("init", "--name=ledger", "--site=a=127.0.0.1", "--site=b=127.0.0.1",
                        "--output", authority)
        self._deployment.run_command("issue-certificate", "--authority", authority, "--output", output)
        self._deployment.set_keys(tls_certificate_file=output / "server.crt",
                                  tls_key_file=output / "server.key")

    def deploy(self) -> None:
        sqlite_file = self._directory / "data.sqlite"
        write_sqlite_file(sqlite_file, self._options.size_mib)
        measure_command("import", "--input", sqlite_file, "--output", self._backup)
        sqlite_file.unlink()
        self._deployment.set_keys(preferred_master_site="a", memory_limit=self._options.memory_limit)
        with self._measure_step("deploy: restore six nodes in turn, and start them"):
            self._issue_certificate()
            for node in self._deployment.nodes:
                self._deployment.restore_node(node, self._backup)
            self._deployment.start_nodes(self._options.previous_binary)
        shutil.rmtree(self._backup)

    def upgrade(self) -> None:
        with self._run_load(self._options.seconds), self._measure_step("rolling upgrade"):
            self._deployment.restart_nodes_in_turn()

    def rotate_secret(self) -> None:
        (self._directory / "next.secret").touch(mode=0o600)
        (self._directory / "next.secret").write_text(secrets.token_hex(32))
        with self._run_load(2 * self._options.seconds), self._measure_step("rotate the peer secret"):
            for own_file, accepted_file in [("cluster.secret", "next.secret"),
                                            ("next.secret", "cluster.secret"), ("next.secret", None)]:
                self._deployment.set_keys(secret_file=own_file, accepted_secret_file=accepted_file)
                self._deployment.restart_nodes_in_turn()

    def rotate_certificate(self) -> None:
        with self._run_load(self._options.seconds), self._measure_step("rotate the certificate"):
            self._issue_certificate()
            self._deployment.restart_nodes_in_turn()

    def replace_node(self) -> None:
        node = self._deployment.nodes[2]
        with self._run_load(self._options.seconds):
            self._erase_nodes([node])
            with self._measure_step("replace a node's disk"):
                self._deployment.start_node(node)

    def fill_disk(self) -> None:
        node = self._deployment.nodes[2]
        with self._run_load(self._options.seconds):
            with limit_file_size(self._deployment.get_process_id(node), 0):
                wait_until(lambda: not node.is_healthy(), f"{node.name} has stopped serving")
                time.sleep(5)
            with self._measure_step("full disk: serve again after space is freed"):
                wait_until(node.is_healthy, f"{node.name} serves")

    def lose_site(self) -> None:
        """The nodes of site d take over the addresses of site c, where the load expects nodes."""
        deployment = self._deployment
        with self._run_load(2 * self._options.seconds):
            self._erase_nodes(deployment.nodes[4:])
            with self._measure_step("lose a site: remove two nodes, add two"):
                for node in deployment.nodes[4:]:
                    deployment.run_command("remove-node", "--node", node.name)
                deployment.config_file.write_text(deployment.config_file.read_text().replace(
                    'name = "c', 'name = "d').replace('site = "c"', 'site = "d"'))
                deployment.nodes[4:] = [dataclasses.replace(node, name="d" + node.name[1:], site="d")
                                        for node in deployment.nodes[4:]]
                for node in deployment.nodes[4:]:
                    deployment.start_node(node)
                for node in deployment.nodes[4:]:
                    deployment.run_command("add-node", "--node", node.name)
            assert "can lose any one site: yes" in deployment.run_command("status")

    def copy_cluster(self) -> None:
        output = self._directory / "copy"
        for arguments in [("backup", "--output", output), ("export", "--output", output / "export.sqlite"),
                          ("verify", "--scratch-dir", output, "--node", "a2", "b1")]:
            with self._run_load(self._options.seconds * 3 // 2):
                measure_command(*arguments, "--config", self._deployment.config_file)
            shutil.rmtree(output)

    def archive(self) -> None:
        archive, restored = self._directory / "archive", self._directory / "restored"
        node = self._deployment.nodes[0]
        with self._deployment.run_archiver(archive) as archiver:
            self._deployment.run_command("backup", "--output", self._backup)
            first_index = node.get_status()["commit_index"]
            with self._run_load(self._options.seconds):
                time.sleep(self._options.seconds - 2 * WARM_UP_S)
                index = node.get_status()["commit_index"]
                now = datetime.datetime.now(datetime.timezone.utc).isoformat()
            cpu_ns = sum(int((task / "schedstat").read_text().split()[0])
                         for task in Path(f"/proc/{archiver.pid}/task").iterdir())
            peak_bytes = get_peak_memory_bytes(archiver.pid)
        segments = sorted(archive.glob("*.segment"))  # They start at the oldest entry that the log retains.
        print(f"archive: {node.get_status()['commit_index'] - int(segments[0].stem)} entries, "
              f"{sum(path.stat().st_size for path in segments) // 2**20} MiB of files, "
              f"{cpu_ns / 1e9:.1f} s of CPU, {peak_bytes // 2**20} MiB at peak")
        for target in (("--until-index", index), ("--until-time", now)):
            print(f"{target[0]}, about {index - first_index} entries after the backup: ", end="")
            measure_command("restore", "--input", self._backup, "--archive", archive, *target, "--config",
                            self._deployment.config_file, "--node", node.name, "--data-dir", restored)
            shutil.rmtree(restored)
        shutil.rmtree(self._backup)

    def lose_majority(self) -> None:
        """The load ends with the old cluster, and a new one then checks the new cluster."""
        deployment = self._deployment
        bench = self._start_load(self._options.seconds)
        self._erase_nodes(deployment.nodes[:4])
        bench.kill()
        with self._measure_step("lose a majority: back up two survivors, restore six nodes in turn"):
            survivors = deployment.nodes[4:]
            for node in survivors:
                deployment.stop_node(node)
            indexes = {}
            for node in survivors:
                output = deployment.run_command("backup", "--node", node.name, "--data-dir",
                                                node.data_directory, "--output", self._backup / node.name)
                indexes[node.name] = int(output.split("commit index ")[1].split(",")[0])
                shutil.rmtree(node.data_directory)
            deployment.start_from_backup(self._backup / max(indexes, key=indexes.__getitem__))
        shutil.rmtree(self._backup)
        with self._run_load(2 * WARM_UP_S):
            pass


PROCEDURES = {procedure.__name__: procedure for procedure in (
    Operator.upgrade, Operator.rotate_certificate, Operator.rotate_secret, Operator.replace_node,
    Operator.fill_disk, Operator.archive, Operator.lose_site, Operator.lose_majority,
    Operator.copy_cluster)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=100, help="needs 9 times this much disk, plus 3 GiB")
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--seconds", type=int, default=30, help="of load; up to twice in long procedures")
    parser.add_argument("--memory-limit", default="512MiB")
    parser.add_argument("--previous-binary", type=Path, default=BINARY, help="runs until the first restart")
    parser.add_argument("--procedures", nargs="+", choices=PROCEDURES, default=PROCEDURES)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Deployment(Path(directory), NODE_NAMES) as deployment:
        operator = Operator(deployment, options)
        try:
            operator.deploy()
            for name in options.procedures:
                PROCEDURES[name](operator)
        except Exception:
            for node in deployment.nodes:
                print(*(f"{node.name}: {line}" for line in node.read_log().splitlines()[-20:]), sep="\n")
            raise


if __name__ == "__main__":
    main()
