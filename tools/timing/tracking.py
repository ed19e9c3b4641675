"""Times normal writes while their node tracks a backlog of other commands that it has sent to the master."""

import collections
import contextlib
import dataclasses
import re
import statistics
import time
from pathlib import Path

from support.cluster import Cluster, Connection, Node
from support.processes import get_peak_memory_bytes
from support.sql import ENDLESS_QUERY, receive_outcomes, send_commands
from support.waiting import wait_until
from timing.pgbench import run_pgbench
from timing.shapes import SCHEMA, SHAPES

# A node tracks one write of each priority for each 128 KiB of memory_limit. It uses only what it needs.
CLUSTER_FLAGS = ("--layout", "1,1,1", "--preferred-master-site", "a", "--memory-limit", "128GiB")
HEADER = ("  tracked  runs/s  p50 ms  p99 ms  vote ms  origin µs  master µs follower µs"
          "  origin MiB  master MiB")
LOW_PRIORITY_THREAD_COUNT = 8
BACKLOG_CONNECTION_COUNT = 100
SHAPE = dataclasses.replace(SHAPES["insert"], client_count=128)


def read_thread_cpu_seconds(process_id: int) -> dict[str, float]:
    return {task.name: int((task / "schedstat").read_text().split()[0]) / 1e9
            for task in Path(f"/proc/{process_id}/task").iterdir()}


def measure_thread_cpu_seconds(process_id: int, initial_seconds: dict[str, float]) -> dict[str, float]:
    return {thread: seconds - initial_seconds.get(thread, 0)
            for thread, seconds in read_thread_cpu_seconds(process_id).items()}


def read_replay_totals(node: Node) -> list[float]:
    """Returns the sum and the count of the seconds from a batch's arrival to the end of its execution."""
    _, text = node.fetch("/metrics") or (0, "")
    return [float(re.findall(rf'^quorate_phase_seconds_{part}{{phase="replay"}} (\S+)$', text, re.M)[0])
            for part in ("sum", "count")]


def connect_with_low_priority(stack: contextlib.ExitStack, node: Node, count: int) -> list[Connection]:
    connections = [stack.enter_context(contextlib.closing(node.connect())) for _ in range(count)]
    for connection in connections:
        connection.execute("SET quorate.priority = 'low'; SET statement_timeout = '1h'")
    return connections


def occupy_low_priority_threads(connections: list[Connection], master: Node, process_id: int) -> list[str]:
    """Starts a command that never ends on each connection, and returns the threads that run them."""
    for connection in connections:
        send_commands(connection, [f"INSERT INTO backlog {ENDLESS_QUERY}"])
    wait_until(lambda: master.get_metric("quorate_master_queued_tasks") == len(connections), "all are queued")
    initial_seconds = read_thread_cpu_seconds(process_id)
    time.sleep(1)
    seconds = measure_thread_cpu_seconds(process_id, initial_seconds)
    return sorted(seconds, key=seconds.__getitem__)[-len(connections):]


def send_backlog(connection: Connection, numbers: range) -> None:
    connection.pgconn.prepare(b"add", b"INSERT INTO backlog VALUES ($1) WITH (request_id = $2)")
    send_commands(connection, [])
    for number in numbers:
        connection.pgconn.send_query_prepared(b"add", [b"%d" % number, b"backlog-%d" % number])
        connection.pgconn.pipeline_sync()


def time_writes(cluster: Cluster, nodes: list[Node], ignored_threads: list[str], seconds: int,
                rate: int) -> str:
    """nodes are the origin, the master and another follower."""
    process_ids = [cluster.get_process_id(node) for node in nodes]
    initial_cpu_seconds = [read_thread_cpu_seconds(process_id) for process_id in process_ids]
    initial_replay_seconds, initial_batch_count = read_replay_totals(nodes[0])
    latencies_us, elapsed_seconds = run_pgbench(nodes[0], SHAPE, seconds, rate)
    replay_seconds, batch_count = read_replay_totals(nodes[0])
    vote_ms = 1000 * (replay_seconds - initial_replay_seconds) / (batch_count - initial_batch_count)
    costs_us = [sum(used for thread, used in measure_thread_cpu_seconds(process_id, initial).items()
                    if thread not in ignored_threads) * 1e6 / len(latencies_us)
                for process_id, initial in zip(process_ids, initial_cpu_seconds)]
    percentiles = statistics.quantiles(latencies_us, n=100)
    peaks_mib = [get_peak_memory_bytes(process_id) >> 20 for process_id in process_ids]
    return (f"{len(latencies_us) / elapsed_seconds:7.0f} {percentiles[49] / 1000:7.1f} "
            f"{percentiles[98] / 1000:7.1f} {vote_ms:8.2f} {costs_us[0]:10.0f} {costs_us[1]:10.0f} "
            f"{costs_us[2]:11.0f} {peaks_mib[0]:11} {peaks_mib[1]:11}")


def time_with_backlog(tracked_count: int, seconds: int, rate: int) -> str:
    """Returns a line of the table under HEADER. Checks that each command of the backlog then commits once."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(contextlib.closing(Cluster(*CLUSTER_FLAGS)))
        master = cluster.wait_for_master_in("a")
        origin, follower = cluster.get_node("b1"), cluster.get_node("c1")
        origin.query(SCHEMA + "; CREATE TABLE backlog (number INTEGER)")
        blockers = connect_with_low_priority(stack, master, LOW_PRIORITY_THREAD_COUNT)
        blocked_threads = occupy_low_priority_threads(blockers, master, cluster.get_process_id(master))

        senders = connect_with_low_priority(stack, origin, BACKLOG_CONNECTION_COUNT)
        shares = [range(index, tracked_count, len(senders)) for index in range(len(senders))]
        for sender, numbers in zip(senders, shares):
            send_backlog(sender, numbers)

        def is_backlog_tracked() -> bool:
            return (origin.get_metric("quorate_outstanding_writes") == tracked_count
                    and master.get_metric("quorate_master_queued_tasks") == tracked_count + len(blockers))

        wait_until(is_backlog_tracked, f"{tracked_count} commands wait in the master's queue")
        line = time_writes(cluster, [origin, master, follower], blocked_threads, seconds, rate)
        wait_until(is_backlog_tracked, "the backlog is unchanged")

        for blocker in blockers:
            blocker.cancel()
        sqlstates = collections.Counter(outcome.sqlstate for sender, numbers in zip(senders, shares)
                                        for outcome in receive_outcomes(sender, len(numbers)))
        [counts] = cluster.query_replicas("SELECT count(*), count(DISTINCT number) FROM backlog")
        if sqlstates != {None: tracked_count} or counts != (tracked_count, tracked_count):
            raise RuntimeError(f"{line}\n{tracked_count} commands gave {sqlstates} and the counts {counts}\n"
                               + cluster.format_logs(10))
    return f"{tracked_count:9} {line}"
