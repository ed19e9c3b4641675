"""Times a shape with pgbench, and checks that each acknowledged run took effect once."""

import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from support.cluster import Cluster, Node
from support.waiting import wait_until
from timing.shapes import VARIABLES, Shape

HEADER = "shape                      runs/s  p50 ms  p99 ms  origin µs  master µs follower µs"
# A thread of pgbench logs in and prepares statements for one client at a time, and each takes a round trip.
CLIENTS_PER_THREAD = 8


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_log(directory: Path) -> tuple[list[int], float]:
    """Returns the latencies of the successful runs in microseconds, by their end, and the seconds spanned."""
    rows = [line.split() for path in directory.glob("log.*") for line in path.read_text().splitlines()]
    if not rows:
        raise RuntimeError("pgbench finished no run: its logins count toward --seconds, so raise that")
    runs = sorted((int(row[4]) * 10**6 + int(row[5]), int(row[2])) for row in rows if row[2].isdigit())
    start_us = min(end_us - latency_us for end_us, latency_us in runs)
    return [latency_us for _, latency_us in runs], (runs[-1][0] - start_us) / 1e6


def run_pgbench(node: Node, shape: Shape, seconds: int, rate: int) -> tuple[list[int], float]:
    """A rate of 0 runs the clients in a closed loop. Otherwise latency counts from the scheduled start."""
    login = conninfo_to_dict(node.connection_string)
    environment = {**os.environ, "PGPASSWORD": login.pop("password")}  # Other users can read arguments.
    with tempfile.TemporaryDirectory() as directory:
        arguments = ["pgbench", "--no-vacuum", "--file=-", f"--protocol={shape.mode}",
                     f"--jobs={max(shape.client_count // CLIENTS_PER_THREAD, 4)}",
                     f"--client={shape.client_count}", f"--time={seconds}", "--max-tries=10", "--log",
                     f"--log-prefix={directory}/log", "--define=is_first_run=1", "--random-seed=rand",
                     *([f"--rate={rate}"] if rate else []), make_conninfo(**login)]
        process = subprocess.run(arguments, input=VARIABLES + shape.script, text=True, capture_output=True,
                                 env=environment)
        # pgbench ends a client at a busy error, and goes on with the others.
        busy_count = process.stderr.count("retry_after_ms")
        if process.returncode != 0 and process.stderr.count("aborted in command") != (busy_count or -1):
            raise RuntimeError(f"pgbench failed: {process.stderr[:500]}")
        if busy_count != 0:
            print(f"(in the next line, {busy_count} of {shape.client_count} clients ended at a busy error)")
        return read_log(Path(directory))


def time_shape(cluster: Cluster, origin: Node, shape: Shape, seconds: int, rate: int) -> str:
    """Returns a line of the table under HEADER, without the shape's name."""
    master = cluster.wait_for_master()
    follower = next(node for node in cluster.nodes if node.site != master.site)
    process_ids = [cluster.get_process_id(node) for node in (origin, master, follower)]
    initial_count = origin.query(shape.count_query)[0][0]
    initial_cpu_seconds = [read_cpu_seconds(process_id) for process_id in process_ids]
    latencies_us, elapsed_seconds = run_pgbench(origin, shape, seconds, rate)
    time.sleep(0.1)  # Lets the master's status count the last jobs.
    wait_until(lambda: master.get_status().get("pending_job_count") == 0, "all jobs have run")
    costs_us = [(read_cpu_seconds(process_id) - initial) * 1e6 / len(latencies_us) / shape.statement_count
                for process_id, initial in zip(process_ids, initial_cpu_seconds)]
    effect_count = cluster.query_replicas(shape.count_query)[0][0] - initial_count
    if effect_count != len(latencies_us):
        raise RuntimeError(f"{len(latencies_us)} runs were acknowledged, but {effect_count} took effect")
    # The first half includes the runs that fell due during the logins.
    percentiles = statistics.quantiles(latencies_us[(len(latencies_us) - 1) // 2:], n=100)
    return (f"{len(latencies_us) / elapsed_seconds:8.0f} {percentiles[49] / 1000:7.1f} "
            f"{percentiles[98] / 1000:7.1f} {costs_us[0]:10.0f} {costs_us[1]:10.0f} {costs_us[2]:11.0f}")
