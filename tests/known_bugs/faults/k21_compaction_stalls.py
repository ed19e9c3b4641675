"""SIGTERM does not wait for a compaction, and starved compaction threads stop no writes.

--control leaves out the slow record files and the competing processes.
"""

import os
import subprocess
import sys
import time
import uuid

from common import Cluster, Writers, run_cases


def make_insert():
    request_id = uuid.UUID(f"{int(time.time() * 1000):012x}7{uuid.uuid4().hex[13:]}")
    # The recorded result of 16 KiB fills the record store quickly.
    return f"UPDATE counters SET value = value + 1 RETURNING randomblob(16000) WITH (request_id = '{request_id}')"


def check_starvation(is_control):
    prefix = ("taskset", "-c", str(min(os.sched_getaffinity(0))))  # One CPU bounds the load on the host.
    with Cluster("--layout", "1", "--no-emulation", command_prefix=prefix) as cluster:
        cluster.execute_sql("a1", "CREATE TABLE counters (value BIGINT); INSERT INTO counters VALUES (0)")
        loop = "import time\nend = time.monotonic() + 90\nwhile time.monotonic() < end: pass"
        competitors = [subprocess.Popen([*prefix, sys.executable, "-c", loop]) for _ in range(0 if is_control else 3)]
        try:
            with Writers(cluster, ["a1"] * 8, make_insert) as writers:
                start_time = time.monotonic()
                while time.monotonic() < start_time + 75 and len(writers.acknowledgement_times) < 40_000:
                    time.sleep(0.5)
                gap = writers.get_longest_gap(start_time, time.monotonic())
            table_count = len(list(cluster.get_data_directory("a1").rglob("*.sst")))
            start_time = time.monotonic()
            cluster.send_control("stop", "a1")
            stop_seconds = time.monotonic() - start_time
        finally:
            for competitor in competitors:
                competitor.kill()
        return gap < 3 and stop_seconds < 9, (
            f"{len(writers.acknowledgement_times)} writes; longest gap {gap:.1f} s; errors {dict(writers.error_counts)}; "
            f"{table_count} tables; SIGTERM took {stop_seconds:.1f} s")


def check_reclaimer(is_control):
    with Cluster("--layout", "1", "--no-emulation", has_disk_faults=True) as cluster:
        cluster.config_path.write_text('request_id_retention = "3s"\n' + cluster.config_path.read_text())
        cluster.restart_all()
        with cluster.connect("a1") as connection:
            connection.execute("CREATE TABLE counters (value BIGINT); INSERT INTO counters VALUES (0)")
            for _ in range(3000):
                connection.execute(make_insert())
            cluster.set_disk_faults("a1", path_pattern="*.sst", read_delay_us=0 if is_control else 300_000)
            time.sleep(4)
            connection.execute(make_insert())  # Advances the horizon.
        time.sleep(45)
        stored_mib = cluster.get_metric("a1", "quorate_request_record_bytes") / 2**20
        start_time = time.monotonic()
        cluster.send_control("stop", "a1")
        stop_seconds = time.monotonic() - start_time
        return stop_seconds < 9, f"with {stored_mib:.0f} MiB of request records left, SIGTERM took {stop_seconds:.1f} s"


run_cases({"starvation": check_starvation, "reclaimer": check_reclaimer})
