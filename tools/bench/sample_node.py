#!/usr/bin/python3
"""Prints the counters of a running node and its machine as JSON lines, for time_table.py."""

import argparse
import collections
import json
import re
import time
import urllib.request
from pathlib import Path


def read_thread_times(process_id: int) -> dict[str, list[int]]:
    """Returns, by thread ID and name, the nanoseconds on a CPU and those waiting for one."""
    times = {}
    for directory in Path(f"/proc/{process_id}/task").iterdir():
        try:
            name = (directory / "comm").read_text().strip()
            fields = (directory / "schedstat").read_text().split()
        except OSError:  # The thread has ended.
            continue
        times[f"{directory.name} {name}"] = [int(fields[0]), int(fields[1])]
    return times


def read_disk_counters() -> dict[str, int]:
    """Returns the sums over the machine's whole disks. Sectors have 512 bytes, and times are milliseconds."""
    columns = {"reads": 0, "read_sectors": 2, "read_ms": 3, "writes": 4, "write_sectors": 6, "write_ms": 7}
    sums: dict[str, int] = collections.defaultdict(int)
    for device in Path("/sys/block").glob("*/device"):
        fields = (device.parent / "stat").read_text().split()
        for name, column in (columns | {"busy_ms": 9}).items():
            sums[name] += int(fields[column])
    return sums


def fetch_metrics(url: str) -> dict[str, float]:
    with urllib.request.urlopen(url, timeout=5) as response:
        text = response.read().decode()
    return {name: float(value) for name, value in re.findall(r"^(quorate_.*) (\S+)$", text, re.MULTILINE)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_id", type=int)
    parser.add_argument("metrics_url", help="needs allow_anonymous_monitoring")
    parser.add_argument("--interval-seconds", type=float, default=5)
    options = parser.parse_args()
    while Path(f"/proc/{options.process_id}").exists():
        sample = {
            "time": time.time(),
            "cpu_ticks": [int(field) for field in Path("/proc/stat").read_text().split()[1:9]],
            "threads": read_thread_times(options.process_id),
            "disk": read_disk_counters(),
            "metrics": fetch_metrics(options.metrics_url),
        }
        print(json.dumps(sample), flush=True)
        time.sleep(options.interval_seconds - time.time() % options.interval_seconds)


if __name__ == "__main__":
    main()
