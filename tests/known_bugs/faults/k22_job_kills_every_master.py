"""A job commits or is reported failed, even if it takes a master past the host's memory.

A watchdog stands in for the kernel: it sends SIGKILL at 4/3 of memory_limit, the host size that
docs/operations.md recommends, and starts the node again as systemd does. The job's DISTINCT aggregates use
temporary tables, which no memory budget counts. --control omits DISTINCT.
"""

import functools
import os
import signal
import threading
import time

from common import Cluster, Writers, make_series, run_cases

MEMORY_LIMIT_MIB = 256
RUN_SECONDS = 45


def read_resident_mib(process_id):
    try:
        with open(f"/proc/{process_id}/statm") as file:
            return int(file.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
    except OSError:
        return 0


def check_kills(is_job, is_control):
    with Cluster("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as cluster:
        terms = " + ".join(f"count({'' if is_control else 'DISTINCT'} body || '{index}')" for index in range(300))
        cluster.execute_sql("a1", f"""
            CREATE TABLE notes (body TEXT); CREATE TABLE reports (total BIGINT); CREATE TABLE receipts (amount INTEGER);
            INSERT INTO notes SELECT i || printf('%.*c', 800, 'x') FROM ({make_series(2500)}) s;
            CREATE PROCEDURE build_report() AS $$ INSERT INTO reports SELECT {terms} FROM notes; $$""")
        killed_nodes, outcomes = [], []
        with Writers(cluster, ["c1", "c2"], lambda: "INSERT INTO receipts VALUES (1)") as writers:
            text = "SELECT enqueue('build_report')" if is_job else "CALL build_report()"
            threading.Thread(target=lambda: outcomes.append(cluster.try_sql("c1", text)), daemon=True).start()
            start_time = time.monotonic()
            while time.monotonic() < start_time + RUN_SECONDS:
                for node, description in cluster.nodes.items():
                    if read_resident_mib(description["process_id"]) > MEMORY_LIMIT_MIB * 4 // 3:
                        os.kill(description["process_id"], signal.SIGKILL)
                        killed_nodes.append(node)
                        cluster.send_control("kill", node)
                        cluster.send_control("start", node)
                        cluster.nodes = cluster.describe_nodes()
                time.sleep(0.01)
            gap = writers.get_longest_gap(start_time, time.monotonic())
            pending_count = cluster.get_status("c1").get("pending_job_count")
            return len(killed_nodes) <= 2 and not pending_count, (
                f"{len(killed_nodes)} kills in {RUN_SECONDS} s: {killed_nodes[:12]}; the statement gave {outcomes}; "
                f"{pending_count} pending jobs; longest gap of other writes {gap:.1f} s; their errors {dict(writers.error_counts)}")


run_cases({"job": functools.partial(check_kills, True), "command": functools.partial(check_kills, False)})
