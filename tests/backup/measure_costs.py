"""Measures each subcommand's time and peak memory, and the burst's latency with and without a backup:

    PYTHONPATH=tests python3 tests/backup/measure_costs.py --size-mib 1000 --rate 40000
"""

import argparse
import contextlib
import os
import shutil
import sqlite3
import subprocess
import tempfile
import time
from pathlib import Path

from support.cluster import BINARY
from support.deployment import Deployment
from support.sql import make_series

ROWS_PER_MIB = 4100
WARM_UP_S = 5


def write_sqlite_file(path: Path, size_mib: int) -> None:
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(f"""
            CREATE TABLE history (id INTEGER PRIMARY KEY, user_id INTEGER, amount NUMERIC(12,2), note TEXT);
            INSERT INTO history SELECT i, i / 300, i % 9973 / 100.0, hex(randomblob(100))
              FROM ({make_series(size_mib * ROWS_PER_MIB)});
            CREATE INDEX history_by_user ON history (user_id)""")


def measure_command(*arguments: object) -> None:
    start_time = time.monotonic()
    process = subprocess.Popen([str(BINARY), *map(str, arguments)], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, arguments
    print(f"{arguments[0]}: {time.monotonic() - start_time:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} s "
          f"of CPU, {usage.ru_maxrss // 1024} MiB at peak", flush=True)


def run_burst(deployment: Deployment, options: argparse.Namespace, *arguments: object) -> None:
    """Runs the subcommand `arguments`, if any, during the burst."""
    with subprocess.Popen([str(BINARY), "bench", "--config", str(deployment.config_file), "--drop-tables",
                           "--rate", str(options.rate), "--seconds", str(options.seconds),
                           "--seed", str(time.time_ns() % 2**31)], stderr=subprocess.DEVNULL) as bench:
        if arguments:
            time.sleep(WARM_UP_S)
            measure_command(*arguments, "--config", deployment.config_file)
    assert bench.returncode == 0


def measure_costs(directory: Path, options: argparse.Namespace) -> None:
    backup, sqlite_file = directory / "backup", directory / "data.sqlite"
    write_sqlite_file(sqlite_file, options.size_mib)
    measure_command("import", "--input", sqlite_file, "--output", backup)
    sqlite_file.unlink()
    with Deployment(directory, options.nodes) as deployment:
        config_file = deployment.config_file
        config_file.write_text(config_file.read_text().replace("512MiB", "4GiB"))
        for node in deployment.nodes:
            measure_command("restore", "--input", backup, "--config", config_file, "--node", node.name,
                            "--data-dir", node.data_directory)
        deployment.start_nodes()
        flags = {"backup": ("--output", backup), "export": ("--output", sqlite_file),
                 "verify": ("--scratch-dir", directory)}
        for command in options.commands:
            shutil.rmtree(backup, ignore_errors=True)
            sqlite_file.unlink(missing_ok=True)
            print(f"\nburst with {command}", flush=True)
            run_burst(deployment, options, *((command, *flags[command]) if command in flags else ()))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=1000)
    parser.add_argument("--rate", type=int, default=40000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--nodes", nargs="+", default=["a1", "b1", "c1"])
    parser.add_argument("--commands", nargs="+", default=["nothing", "backup", "export", "verify"])
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_costs(Path(temporary_directory), parser.parse_args())
