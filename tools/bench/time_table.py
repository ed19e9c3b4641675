#!/usr/bin/python3
"""Prints Markdown tables of where each node's time went, from the files that sample_node.py wrote."""

import argparse
import collections
import json
import re
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
TICKS_PER_SECOND = 100


def get_increase(first: Sample, last: Sample, pattern: str) -> float:
    """Returns the growth of all metrics whose name matches `pattern` at its start."""
    names = [name for name in last["metrics"] if re.match(pattern, name)]
    return float(sum(last["metrics"][name] - first["metrics"].get(name, 0) for name in names))


def describe_machine(first: Sample, last: Sample) -> dict[str, str]:
    seconds = last["time"] - first["time"]
    ticks = zip(first["cpu_ticks"], last["cpu_ticks"])
    user, nice, system, idle, iowait, irq, softirq, steal = [
        (end - start) / TICKS_PER_SECOND / seconds for start, end in ticks
    ]
    disk = {name: last["disk"][name] - first["disk"][name] for name in last["disk"]}
    row = {
        "entries a second": f"{get_increase(first, last, 'quorate_applied_index') / seconds:.0f}",
        "CPUs busy": f"{user + nice + system + irq + softirq:.2f}",
        "CPUs idle": f"{idle + iowait:.2f}",
        "CPUs stolen": f"{steal:.2f}",
        "MB/s to peers": f"{get_increase(first, last, 'quorate_peer_sent_bytes') / seconds / 1e6:.1f}",
        "reserved CPUs": f"{last['metrics'].get('quorate_reserved_cpus', 0):.0f}",
        "pages read a second: ahead; blocking": "; ".join(
            f"{get_increase(first, last, f'quorate_page_reads_total.*{kind}') / seconds:.0f}"
            for kind in ("ahead", "blocking")
        ),
        "disk busy": f"{disk['busy_ms'] / 1000 / seconds:.0%}",
    }
    for kind in ("read", "write"):
        count = disk[f"{kind}s"]
        megabytes = disk[f"{kind}_sectors"] * 512 / 1e6
        row[f"disk {kind}s a second; MB/s; mean ms"] = (
            f"{count / seconds:.0f}; {megabytes / seconds:.0f}; {disk[f'{kind}_ms'] / max(count, 1):.2f}"
        )
    return row


def describe_threads(first: Sample, last: Sample) -> dict[str, str]:
    """Gives the CPUs that each kind of thread used, and those that it waited for."""
    sums: dict[str, list[float]] = collections.defaultdict(lambda: [0.0, 0.0])
    for thread, times in last["threads"].items():
        kind = re.sub(r"^\d+ |[-_]?\d+$", "", thread)
        for index, start in enumerate(first["threads"].get(thread, [0, 0])):
            sums[kind][index] += (times[index] - start) / 1e9 / (last["time"] - first["time"])
    return {kind: f"{used:.2f}; {queued:.2f}" for kind, (used, queued) in sums.items() if used > 0.01}


def describe_phases(first: Sample, last: Sample) -> dict[str, str]:
    """Gives the upper bounds of the buckets that hold each phase's median and 99th percentile."""
    buckets: dict[str, list[tuple[float, float]]] = collections.defaultdict(list)
    for name, value in last["metrics"].items():
        if match := re.match(r'quorate_phase_seconds_bucket{phase="(.*)",le="(.*)"}', name):
            buckets[match[1]].append((float(match[2]), value - first["metrics"].get(name, 0)))
    return {
        phase: "; ".join(
            f"{1000 * next(bound for bound, count in counts if count >= share * counts[-1][1]):g}"
            for share in (0.5, 0.99)
        )
        for phase, counts in buckets.items()
        if counts[-1][1] > 0
    }


def describe_stalls(first: Sample, last: Sample) -> dict[str, str]:
    """Gives the share of the time in which replay or execution has waited, by cause."""
    seconds = last["time"] - first["time"]
    return {
        phase: f"{get_increase(first, last, f'quorate_phase_seconds_sum.phase=.{phase}') / seconds:.1%}"
        for phase in ("replay_start", "wait_for_prepared", "replay_blocked", "execute_blocked")
    }


def print_table(title: str, columns: dict[str, dict[str, str]]) -> None:
    print(f"| {title} | {' | '.join(columns)} |\n|{' --- |' * (len(columns) + 1)}")
    for row in dict.fromkeys(row for column in columns.values() for row in column):
        print(f"| {row} | {' | '.join(column.get(row, '') for column in columns.values())} |")
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", metavar="NAME=FILE")
    parser.add_argument("--begin", type=float, default=0, help="Unix time of the first sample to use")
    parser.add_argument("--end", type=float, default=float("inf"), help="Unix time of the last one")
    options = parser.parse_args()
    bounds = {}
    for name, path in (argument.split("=", 1) for argument in options.files):
        samples = [json.loads(line) for line in Path(path).read_text().splitlines()]
        samples = [sample for sample in samples if options.begin <= sample["time"] <= options.end]
        if len(samples) < 2:
            parser.error(f"{path} has fewer than two samples between --begin and --end")
        bounds[name] = (samples[0], samples[-1])
    for title, describe in (
        ("machine", describe_machine),
        ("CPUs by thread: running; waiting for one", describe_threads),
        ("phase, ms: p50; p99", describe_phases),
        ("share of the time", describe_stalls),
    ):
        print_table(title, {name: describe(*samples) for name, samples in bounds.items()})


if __name__ == "__main__":
    main()
