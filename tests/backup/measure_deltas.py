"""Measures repairs, catch-up past the log, incremental backups and `verify`, idle and under the burst:

    PYTHONPATH=tests python3 tests/backup/measure_deltas.py --size-mib 4000 --rate 40000
"""

import argparse
import contextlib
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Iterator

import psycopg
from measure_costs import ROWS_PER_MIB, write_sqlite_file

from support.cluster import BINARY, Node
from support.database_file import CHECKSUM_OFFSET, PAGE_BYTES, compute_checksum, find_database_file
from support.deployment import PASSWORD, Deployment, run_quorate
from support.waiting import wait_until

ROWS_PER_PAGE = ROWS_PER_MIB * PAGE_BYTES // 2**20
RECEIVED_BYTES = "quorate_snapshot_received_bytes_total"
TIMEOUT_S = 120


class Measurements:
    def __init__(self, deployment: Deployment, directory: Path, size_mib: int) -> None:
        self.deployment, self.directory, self.row_count = deployment, directory, size_mib * ROWS_PER_MIB
        self.master, _, self.node = deployment.nodes
        self.last_backup = directory / "full"
        self.used_page_count = 0

    def change_pages(self, percent: int) -> None:
        """Rewrites about that share of the pages, evenly spread."""
        ids = range(1, self.row_count, ROWS_PER_PAGE * 100 // percent)
        for first in range(0, len(ids), 200):
            self.master.query("UPDATE history SET note = hex(randomblob(100)) WHERE id = ANY(%s)",
                              list(ids[first:first + 200]))

    def find_cold_page(self) -> tuple[int, int]:
        """Returns the file offset of a further leaf of `history`, and one of its rows."""
        self.used_page_count += 1
        with find_database_file(self.node).open("rb") as file:
            offset = self.row_count // ROWS_PER_PAGE // 10 * self.used_page_count * PAGE_BYTES
            while (page := os.pread(file.fileno(), PAGE_BYTES, offset))[0] != 0x0D:
                offset += PAGE_BYTES
        row_id, position = 0, int.from_bytes(page[8:10], "big") + 2  # After the cell's length.
        while True:
            row_id, position = row_id << 7 | page[position] & 0x7F, position + 1
            if page[position - 1] < 0x80:
                return offset, row_id

    def overwrite_page(self, offset: int, keeps_checksum: bool) -> None:
        with find_database_file(self.node).open("r+b") as file:
            page = bytearray(os.pread(file.fileno(), PAGE_BYTES, offset))
            page[CHECKSUM_OFFSET - 20] ^= 1
            if keeps_checksum:
                page[CHECKSUM_OFFSET:] = compute_checksum(bytes(page[:CHECKSUM_OFFSET]))
            os.pwrite(file.fileno(), page, offset)
            os.fsync(file.fileno())

    def wait_for_snapshot(self, log_offset: int) -> str:
        def read_log() -> str:
            return self.node.read_log()[log_offset:]

        wait_until(lambda: "serves SQL" in read_log().partition("received a snapshot")[2]
                   and is_current(self.node), "c1 serves after a snapshot", TIMEOUT_S)
        return ", ".join(re.findall(r"copied \d+ MiB, as a \w+", read_log()))

    def measure_page_repair(self) -> None:
        offset, row_id = self.find_cold_page()
        self.overwrite_page(offset, keeps_checksum=False)
        repair_count = self.node.get_metric("quorate_repaired_pages_total")
        received_bytes = self.node.get_metric(RECEIVED_BYTES)
        with self.node.connect() as client:
            start_time = time.monotonic()
            rows = client.execute("SELECT note FROM history WHERE id = %s", (row_id,)).fetchall()
            elapsed_s = time.monotonic() - start_time
        assert rows == self.master.query("SELECT note FROM history WHERE id = %s", row_id)
        assert self.node.get_metric("quorate_repaired_pages_total") == repair_count + 1
        print(f"read of a damaged page: {elapsed_s * 1000:.0f} ms, "
              f"{self.node.get_metric(RECEIVED_BYTES) - received_bytes:.0f} bytes")

    def measure_verification(self) -> None:
        self.overwrite_page(self.find_cold_page()[0], keeps_checksum=True)
        log_offset, start_time = len(self.node.read_log()), time.monotonic()
        output = self.deployment.run_command("verify", "--in-place", "--max-rate", "2GiB",
                                             expected_exit_code=1)
        assert "node c1 differs in 1 pages" in output, output
        found_time = time.monotonic()
        transfer = self.wait_for_snapshot(log_offset)
        print(f"verify in place: {found_time - start_time:.1f} s; "
              f"repair of its wrong page: {time.monotonic() - found_time:.1f} s, {transfer}")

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


@contextlib.contextmanager
def run_burst(deployment: Deployment, rate: int, seconds: int) -> Iterator[None]:
    """Its clients avoid c1. The block should end before the burst does."""
    ports = zip("abc", (deployment.nodes[index].sql_port for index in (0, 1, 1)))
    command = [str(BINARY), "bench", "--drop-tables", "--rate", str(rate), "--seconds", str(seconds),
               *(f"--node={site}=127.0.0.1:{port}" for site, port in ports)]
    environment = {**os.environ, "PGUSER": "admin", "PGPASSWORD": PASSWORD, "PGDATABASE": "ledger"}
    master = deployment.nodes[0]
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True) as bench:
        try:
            first_index = master.get_status()["commit_index"]
            wait_until(lambda: master.get_status()["commit_index"] > first_index + 4 * rate, "the burst runs")
            first_index, start_time = master.get_status()["commit_index"], time.monotonic()
            yield
            elapsed_s = time.monotonic() - start_time
            print(f"meanwhile {(master.get_status()['commit_index'] - first_index) / elapsed_s:.0f} commits "
                  f"a second for {elapsed_s:.0f} s")
            assert bench.poll() is None, bench.communicate()[0]
        finally:
            bench.kill()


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
        measurements.measure_page_repair()
        for percent in (1, 4):
            measurements.measure_catch_up(percent)
            deployment.restart_nodes_in_turn()  # After a snapshot, they would keep their logs.
        with run_burst(deployment, options.rate, 2 * TIMEOUT_S):
            measurements.measure_page_repair()
            measurements.measure_catch_up(1)
            measurements.measure_verification()
        output = deployment.run_command("verify", "--in-place", "--max-rate", "2GiB")
        assert "a1, b1, c1 have identical pages" in output


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=4000)
    parser.add_argument("--rate", type=int, default=40000)
    parser.add_argument("--imported", type=Path, help="keeps the imported data here, for further runs")
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_measurements(Path(temporary_directory), parser.parse_args())
