"""QuorateNodeLagging fires for "over 50,000 unapplied entries", as `quorate status` counts them.

The alert's expression is quorate_commit_index - quorate_applied_index > 50000. The TMPDIR of c1 is full, so that it
stops at one command, while 120,000 receipts with notes of 400 bytes commit. --control leaves the TMPDIR free.
"""

import os
import subprocess

from common import SQL_PORT, Deployment, SetupError, require_until, run_check

ALERT_THRESHOLD = 50_000
RECEIPT_COUNT = 120_000
LARGE_SORT = ("INSERT INTO receipts WITH RECURSIVE numbers(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM numbers WHERE i < 100000) "
              "SELECT count(DISTINCT hex(zeroblob(400)) || CAST(i AS TEXT)) FROM numbers")


def check_alert_expression(is_control):
    with Deployment(["a1", "b1", "c1"], extra_keys='preferred_master_site = "a"') as cluster:
        cluster.preload_disk_faults()
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_serving()
        require_until(lambda: cluster.get_report()["master"] == "a1", 30, "a1 is the master")
        cluster.execute_sql("c1", "CREATE TABLE receipts (note TEXT)")
        if not is_control:
            (cluster.directory / "c1.temporary_full").touch()
        cluster.execute_sql("a1", LARGE_SORT)
        script_path = cluster.directory / "receipt.sql"
        script_path.write_text("".join(f"\\set n{index} random(100000000000000000, 900000000000000000)\n" for index in range(21))
                               + "INSERT INTO receipts VALUES ('" + " ".join(f":n{index}" for index in range(21)) + "');\n")
        for _ in range(20):
            if cluster.get_report()["commit_index"] >= RECEIPT_COUNT:
                break
            subprocess.run(["pgbench", "-n", "-c", "100", "-j", "2", "-t", "200", "-f", script_path, "-h", cluster.get_host("a1"),
                            "-p", str(SQL_PORT), "-U", "admin", "ledger"], env={**os.environ, "PGPASSWORD": cluster.password},
                           capture_output=True, timeout=60)
        else:
            raise SetupError(f"pgbench did not commit {RECEIPT_COUNT} receipts")
        lag_count = next(node["lag_count"] for node in cluster.get_report()["nodes"] if node["name"] == "c1")
        difference = cluster.get_metric("c1", "quorate_commit_index") - cluster.get_metric("c1", "quorate_applied_index")
        return ((lag_count > ALERT_THRESHOLD) == (difference > ALERT_THRESHOLD),
                f"`quorate status` shows a lag of {lag_count} for c1, and the alert's expression gives {difference:.0f}")


run_check(check_alert_expression)
