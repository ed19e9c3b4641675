"""The README's known issue of memory. The test states the right behavior, and usually fails."""

import pytest

from support.processes import get_peak_memory_bytes
from support.sql import make_series
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


def test_follower_replays_large_commands_within_its_limit(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--memory-limit", "256MiB")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query("; ".join(f"CREATE TABLE t{index} (size INT, count INT)" for index in range(40)))
    cluster.control("pause c1")
    for index in range(40):
        master.query(f"INSERT INTO t{index} SELECT length(randomblob(26000000)), "
                     f"(SELECT count(*) FROM ({make_series(300_000)}))")
    cluster.control("resume c1")
    commit_index = master.get_status()["commit_index"]
    wait_until(lambda: follower.get_status().get("applied_index", 0) >= commit_index, "c1 has caught up")
    assert get_peak_memory_bytes(cluster.get_process_id(follower)) >> 20 <= 256
