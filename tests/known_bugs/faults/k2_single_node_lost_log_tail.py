"""A sole voter that has lost flushed log entries waits, and does not serve an older state.

The last cases apply the same damage to one site of other layouts. --control leaves the log intact.
"""

import functools
import os

from common import Cluster, run_cases

ROW_COUNT = 100
BLOCK_BYTES = 4096


def damage_log(data_directory, fault):
    path = max(path for path in data_directory.glob("log/*.log") if any(path.read_bytes()[:512]))
    used_bytes = -(-len(path.read_bytes().rstrip(b"\0")) // BLOCK_BYTES) * BLOCK_BYTES
    if fault == "deleted_segment":
        return path.unlink()
    if fault == "empty_segment":
        return os.truncate(path, 0)
    byte_count = {"zeroed_sector": 512, "zeroed_50_frames": 50 * BLOCK_BYTES}[fault]
    with open(path, "r+b") as file:
        file.seek(used_bytes - byte_count)
        file.write(bytes(byte_count))


def check_lost_tail(layout, damaged_nodes, fault, is_control):
    with Cluster("--layout", layout, "--no-emulation") as cluster:
        cluster.execute_sql("a1", "CREATE TABLE receipts (id INTEGER PRIMARY KEY)")
        cluster.restart_all()
        with cluster.connect("a1") as connection:
            for row_id in range(ROW_COUNT):
                connection.execute(f"INSERT INTO receipts VALUES ({row_id})")
        cluster.send_control("kill", "all")
        for node in () if is_control else damaged_nodes:
            damage_log(cluster.get_data_directory(node), fault)
        log_length = len(cluster.read_log("a1"))
        cluster.send_control("start", "all")
        outcomes = {node: cluster.retry_sql(node, "SELECT count(*) FROM receipts", 12) for node in cluster.nodes}
        warning_count = sum(" info " not in line for line in cluster.read_log("a1")[log_length:].splitlines())
        holds = all(isinstance(outcome, str) or outcome == [(ROW_COUNT,)] for outcome in outcomes.values())
        return holds, f"{ROW_COUNT} rows acknowledged; the nodes answer {outcomes}; a1 logged {warning_count} warnings"


run_cases({
    **{f"single_{fault}": functools.partial(check_lost_tail, "1", ["a1"], fault)
       for fault in ("deleted_segment", "empty_segment", "zeroed_50_frames", "zeroed_sector")},
    **{f"layout_{layout}": functools.partial(check_lost_tail, layout, nodes, "deleted_segment")
       for layout, nodes in (("1+1", ["a1"]), ("1,1", ["a1"]), ("2", ["a1"]), ("2,1", ["a1", "a2"]), ("3", ["a1"]),
                             ("1,1,1", ["a1"]), ("3,1", ["a1", "a2", "a3"]), ("2,2,2", ["a1", "a2"]))},
})
