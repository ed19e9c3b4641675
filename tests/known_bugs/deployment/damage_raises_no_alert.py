"""A checksum mismatch is counted in quorate_damaged_reads_total, so that QuorateDataDamaged fires.

Each case changes one byte on one stopped follower, starts it and reads the table there. The script samples the metric
every 20 ms for 20 s. Prometheus, at an interval of 15 s, is sure to see it only if it is above 0 for that long.
--control damages the same page of a single node, which cannot repair itself.
"""

import threading
import time

from common import Deployment, SetupError, run_check

SAMPLE_SECONDS = 20
SCRAPE_INTERVAL_SECONDS = 15
PAGE_BYTES = 4096


def change_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


def damage_table_page(directory):
    change_byte(directory / "state/pages/database.sqlite", 10 * PAGE_BYTES + 2000)


def damage_first_page(directory):
    change_byte(directory / "state/pages/database.sqlite", 2000)


def damage_log(directory):
    path = max((directory / "log").iterdir(), key=lambda path: len(path.read_bytes().rstrip(b"\0")))
    change_byte(path, 20 * PAGE_BYTES + 80)


def measure_visible_seconds(cluster, node):
    """Starts `node`, and returns for how long its metric is above 0."""
    cluster.start_nodes([node])
    threading.Timer(2, cluster.try_sql, (node, "SELECT sum(length(note)) FROM receipts")).start()
    sample_times = []
    deadline = time.monotonic() + SAMPLE_SECONDS
    while time.monotonic() < deadline:
        if cluster.get_metric(node, "quorate_damaged_reads_total"):
            sample_times.append(time.monotonic())
        time.sleep(0.02)
    return sample_times[-1] - sample_times[0] if sample_times else 0


def check_damage_is_counted(is_control):
    cases = [("a1", damage_table_page)] if is_control else [("b1", damage_log), ("c1", damage_first_page), ("c2", damage_table_page)]
    with Deployment(["a1"]) if is_control else Deployment() as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_serving()
        with cluster.connect("a1") as connection:
            connection.execute("CREATE TABLE receipts (note TEXT)")
            for _ in range(200):
                connection.execute("INSERT INTO receipts VALUES (%s)", ["x" * 900])
        missed_cases = []
        for node, damage in cases:
            cluster.execute_sql(node, "SELECT count(*) FROM receipts")
            (cluster.kill_nodes if damage is damage_log else cluster.stop_nodes)([node])
            damage(cluster.directory / node)
            visible_seconds = measure_visible_seconds(cluster, node)
            log_lines = [line[28:150] for line in cluster.read_log(node).splitlines() if "damaged" in line or "checksum" in line]
            if not log_lines:
                raise SetupError(f"{node} did not detect {damage.__name__}")
            print(f"{damage.__name__}: the metric is above 0 for {visible_seconds:.1f} s; log: {log_lines[0]}")
            if visible_seconds < SCRAPE_INTERVAL_SECONDS:
                missed_cases.append(f"{damage.__name__} ({visible_seconds:.1f} s)")
            cluster.wait_until_serving()
        return not missed_cases, f"damage that QuorateDataDamaged misses: {', '.join(missed_cases) or 'none'}"


run_check(check_damage_is_counted)
