"""After all nodes restart, four connected voters with good disks must resume writes.

Only the link between sites b and c is down, so a+b and a+c are both connected quorums.
--control also cuts the link between a and c, which leaves fewer paths, and passes.
"""

import time

from common import DevCluster, SetupError, run_check, wait_until

TIMEOUT_SECONDS = 45


def check_writes_resume(is_control):
    with DevCluster() as cluster:
        cluster.execute_sql("a1", "CREATE TABLE t (id INTEGER)")
        cluster.send_control("cut", "b", "c")
        if is_control:
            cluster.send_control("cut", "a", "c")
        if not wait_until(lambda: cluster.try_sql("a1", "INSERT INTO t VALUES (1)"), 10):
            raise SetupError("no write succeeded before the restart")
        cluster.send_control("kill", "all")
        cluster.send_control("start", "all")
        start_time = time.monotonic()
        has_resumed = wait_until(lambda: cluster.try_sql("a1", "INSERT INTO t VALUES (2)"), TIMEOUT_SECONDS)
        elapsed_seconds = time.monotonic() - start_time
        cluster.print_statuses()
        if has_resumed:
            return True, f"writes resumed {elapsed_seconds:.1f} s after the restart"
        return False, f"no write in {elapsed_seconds:.0f} s, with six voters up, intact disks and sites a and b connected"


run_check(check_writes_resume)
