"""`quorate status` must not say "can lose any one site: yes" while a needed voter cannot vote.

The flushes of c1 hang under a write load. The script reads `quorate status` and /cluster, and then kills site b.
--full-tmpdir fills the TMPDIR of c1 instead. --control kills c1 instead.
"""

import json
import sys
import time

from common import Deployment, require_until, run_check, wait_until

TIMEOUT_SECONDS = 20
LARGE_SORT = ("INSERT INTO receipts WITH RECURSIVE numbers(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM numbers WHERE i < 100000) "
              "SELECT count(DISTINCT hex(zeroblob(400)) || CAST(i AS TEXT)) FROM numbers")


def check_status_is_true(is_control):
    with Deployment(extra_keys='preferred_master_site = "a"') as cluster:
        cluster.preload_disk_faults()
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_serving()
        require_until(lambda: cluster.get_report()["master"] in ("a1", "a2"), 30, "the master is in site a")
        cluster.execute_sql("c1", "CREATE TABLE receipts (amount BIGINT)")
        if is_control:
            cluster.kill_nodes(["c1"])
        elif "--full-tmpdir" in sys.argv:
            (cluster.directory / "c1.temporary_full").touch()
            cluster.execute_sql("a1", LARGE_SORT)
        else:
            (cluster.directory / "c1.hung").touch()
        write_count = 60 if "--full-tmpdir" in sys.argv else 3000
        with cluster.connect("a1") as connection:
            for _ in range(write_count):
                connection.execute("INSERT INTO receipts VALUES (1)")
                time.sleep(12 / write_count)

        exit_code, output = cluster.run_subcommand("status", "--wait-seconds", 1)
        page_report = json.loads(cluster.fetch_http("a1", "/cluster")[1])
        print(f"{output}\nexit code {exit_code}; /cluster has can_lose_any_site = {page_report['can_lose_any_site']}")
        print("c1:", {name: cluster.get_metric("c1", f"quorate_{name}") for name in ("can_serve", "commit_index", "applied_index")},
              "master's unreachable voters:", cluster.get_metric(page_report["master"], "quorate_unreachable_voters"))
        if "can lose any one site: yes" not in output and not page_report["can_lose_any_site"]:
            return True, "`quorate status` reports that the cluster cannot lose a site"
        cluster.kill_nodes(["b1", "b2"])
        if wait_until(lambda: cluster.try_sql("a1", "INSERT INTO receipts VALUES (2)") == [], TIMEOUT_SECONDS):
            return True, "writes resumed without site b"
        return False, (f"`quorate status --wait-seconds` said \"can lose any one site: yes\" and exited with {exit_code}, "
                       f"but no write commits in {TIMEOUT_SECONDS} s without site b")


run_check(check_status_is_true)
