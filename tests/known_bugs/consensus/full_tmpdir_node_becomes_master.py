"""A follower whose TMPDIR is full must not stop writes while the other voters are a quorum.

preferred_master_site is a. The TMPDIR of site a's follower fills, and a command needs a temporary file, so that
follower retries it. The master is then killed and starts again, so five healthy voters are up.
--control fills the TMPDIR of c1, which does not win the election.
--default-placement sets no preferred_master_site, and tries the followers of sites a and b in turn.
"""

import sys
import time

from common import DevCluster, preload_disk_faults, require_until, run_check, wait_until

TIMEOUT_SECONDS = 45
LARGE_SORT = ("INSERT INTO t WITH RECURSIVE numbers(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM numbers WHERE i < 100000) "
              "SELECT count(DISTINCT hex(zeroblob(400)) || CAST(i AS TEXT)) FROM numbers")


def check_writes_resume(is_control):
    uses_default_placement = "--default-placement" in sys.argv
    options = [] if uses_default_placement else ["--preferred-master-site", "a"]
    with preload_disk_faults(), DevCluster(*options) as cluster:
        cluster.execute_sql("b1", "CREATE TABLE t (value BIGINT)")
        candidates = ["c1"] if is_control else ["a1", "a2", "b1", "b2"] if uses_default_placement else ["a1", "a2"]
        for node in candidates:
            master = require_until(cluster.find_master, 30, "a master")
            if node == master:
                continue
            marker_path = cluster.directory / f"{node}.temporary_full"
            marker_path.touch()
            cluster.execute_sql(master, LARGE_SORT)
            require_until(lambda: "cannot execute the command" in cluster.read_log(node), 20, f"{node} retries the command")
            cluster.execute_sql(master, "INSERT INTO t VALUES (1)")
            cluster.send_control("kill", master)
            time.sleep(2)
            cluster.send_control("start", master)
            start_time = time.monotonic()
            if not wait_until(lambda: cluster.try_sql("c2", "INSERT INTO t VALUES (2)"), TIMEOUT_SECONDS):
                cluster.print_statuses()
                return False, (f"no write in {time.monotonic() - start_time:.0f} s with five healthy voters; "
                               f"the master is {cluster.find_master()}, and only the TMPDIR of {node} is full")
            marker_path.unlink()
            require_until(lambda: cluster.try_sql(node, "SELECT count(*) FROM t"), 30, f"{node} catches up")
        return True, "writes resumed after the master's restart"


run_check(check_writes_resume)
