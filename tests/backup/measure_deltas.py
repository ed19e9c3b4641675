"""Measures catch-up past the log and incremental backups after changes to 1% and 4% of the pages.

The cluster is otherwise idle. `quorate bench repair` measures them under the burst.

    PYTHONPATH=tests python3 tests/backup/measure_deltas.py --size-mib 4000
"""

import argparse
import contextlib
import os
import re
import tempfile
import time
from pathlib import Path

import psycopg
from measure_costs import ROWS_PER_MIB, write_sqlite_file

from support.cluster import Node
from support.database_file import PAGE_BYTES, find_database_file
from support.deployment import Deployment, run_quorate
from support.waiting import wait_until

ROWS_PER_PAGE = ROWS_PER_MIB * PAGE_BYTES // 2**20
TIMEOUT_S = 120


class Measurements:
    def __init__(self, deployment: Deployment, directory: Path, size_mib: int) -> None:
        self.deployment, self.directory, self.row_count = deployment, directory, size_mib * ROWS_PER_MIB
        self.master, _, self.node = deployment.nodes
        self.last_backup = directory / "full"

    def change_pages(self, percent: int) -> None:
        """Rewrites about that share of the pages, evenly spread."""
        ids = range(1, self.row_count, ROWS_PER_PAGE * 100 // percent)
        for first in range(0, len(ids), 200):
            self.master.query("UPDATE history SET note = hex(randomblob(100)) WHERE id = ANY(%s)",
                              list(ids[first:first + 200]))

    def wait_for_snapshot(self, log_offset: int) -> str:
        def read_log() -> str:
            return self.node.read_log()[log_offset:]

        wait_until(lambda: "serves SQL" in read_log().partition("received a snapshot")[2]
                   and is_current(self.node), "c1 serves after a snapshot", TIMEOUT_S)
        return ", ".join(re.findall(r"copied \d+ MiB, as a \w+", read_log()))

    def measure_backup(self, percent: int) -> None:
        output_directory = self.directory / f"increment-{time.monotonic_ns()}"
        start_time = time.monotonic()
        output = self.deployment.run_command("backup", "--base", self.last_backup, "--output",
                                             output_directory, "--node", "b1")
        self.last_backup = output_directory
        size = re.findall(r"[\d.]+ MiB, incremental", output)[0]
        print(f"backup after {percent}%: {time.monotonic() - start_time:.1f} s, {size}")

    def measure_catch_up(self, percent: int) -> None:
        self.deployment.stop_node(self.node)
        self.change_pages(percent)
        for _ in range(140):  # Two log segments.
            self.master.query("DELETE FROM history WHERE id = 0 AND %b IS NULL", os.urandom(1 << 20))
        self.measure_backup(percent)
        self.deployment.run_command("backup", "--base", self.last_backup, "--node", "a1", "--output",
                                    self.directory / f"unused-{time.monotonic_ns()}")  # It trims a1's log.
        log_offset, start_time = len(self.node.read_log()), time.monotonic()
        self.deployment.start_node(self.node)
        transfer = self.wait_for_snapshot(log_offset)
        print(f"catch-up after {percent}%: {time.monotonic() - start_time:.1f} s, {transfer}")


def is_current(node: Node) -> bool:
    with contextlib.suppress(psycopg.OperationalError):
        return node.is_healthy() and node.query("SELECT 1 FROM history WHERE id = 1") == [(1,)]
    return False


def run_measurements(directory: Path, options: argparse.Namespace) -> None:
    imported = options.imported or directory / "imported"
    if not imported.exists():
        write_sqlite_file(directory / "data.sqlite", options.size_mib)
        run_quorate("import", "--input", directory / "data.sqlite", "--output", imported)
        (directory / "data.sqlite").unlink()
    with Deployment(directory, ["a1", "b1", "c1"]) as deployment:
        deployment.set_keys(memory_limit="4GiB", log_retention="1MiB", preferred_master_site="a")
        deployment.start_from_backup(imported)
        measurements = Measurements(deployment, directory, options.size_mib)
        print(f"{find_database_file(measurements.node).stat().st_size >> 20} MiB of pages")
        start_time = time.monotonic()
        deployment.run_command("backup", "--output", measurements.last_backup, "--max-rate", "2GiB")
        print(f"full backup: {time.monotonic() - start_time:.1f} s")
        for percent in (1, 4):
            measurements.measure_catch_up(percent)
            deployment.restart_nodes_in_turn()  # After a snapshot, they would keep their logs.
        output = deployment.run_command("verify", "--in-place", "--max-rate", "2GiB")
        assert "a1, b1, c1 have identical pages" in output


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=4000)
    parser.add_argument("--imported", type=Path, help="keeps the imported data here, for further runs")
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_measurements(Path(temporary_directory), parser.parse_args())
