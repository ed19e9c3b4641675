"""L8, docs/operations.md (Upgrade): only the upgrade from 279b3df needs its indexes to fit in memory.

A node of 2843095 with a memory_limit of 512 MiB has a partial index of about 1 GiB. --control has a plain index.
"""
import re
from pathlib import Path

from common import BINARY, IS_CONTROL, OLD_BINARY, Cluster, run_statements, run_test


def test_upgrade(directory):
    cluster = Cluster(directory / "cluster", binary=OLD_BINARY).start_nodes()
    run_statements(cluster.open_connection(), [
        "CREATE TABLE receipts (id INTEGER PRIMARY KEY, body TEXT)",
        f"CREATE INDEX by_body ON receipts (body){'' if IS_CONTROL else ' WHERE id >= 0'}"] + [
        f"WITH RECURSIVE numbers (n) AS (SELECT {start} UNION ALL SELECT n + 1 FROM numbers WHERE n < {start + 4999}) "
        f"INSERT INTO receipts SELECT n, (n + 10000000)::text || '{'x' * 700}' FROM numbers"
        for start in range(0, 1_200_000, 5000)])
    cluster.stop_nodes()
    cluster.binary = BINARY
    cluster.start_node("a1")
    cluster.wait_until_serving(timeout=200)
    status = Path(f"/proc/{cluster.processes['a1'].pid}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
    print(f"peak resident size: {peak_mib} MiB")
    return [f"the upgrade used {peak_mib} MiB"] if peak_mib > 512 else []


run_test(test_upgrade, needs_old_binary=True)
