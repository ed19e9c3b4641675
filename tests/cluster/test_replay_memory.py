"""A follower stays within memory_limit while it executes many entries of a backlog at once."""

import pytest

from support.processes import get_peak_memory_bytes, has_sanitizer
from support.sql import make_series
from support.waiting import wait_until

LIMIT_MIB = 256
TABLE_COUNT = 40

# Entries run ahead of a slow one unless they change the same table.
BACKLOGS = {
    "large_values": [f"INSERT INTO t{index} SELECT length(randomblob(26000000))"
                     for index in range(TABLE_COUNT)],
    "large_records": [f"INSERT INTO t0 SELECT count(*) FROM ({make_series(10_000_000)})",
                      *(f"CALL make_blob() WITH (request_id = '{index}')" for index in range(250))],
}


# Records that wait for their turn must not even bring the node to the 192 MiB at which its memory guard acts.
@pytest.mark.parametrize("name, stop_command, start_command, max_mib", [
    ("large_values", "pause", "resume", LIMIT_MIB), ("large_values", "kill", "start", LIMIT_MIB),
    ("large_records", "kill", "start", 192)])
def test_follower_replays_large_commands_within_its_limit(
        start_cluster, name, stop_command, start_command, max_mib):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--no-emulation",
                            "--memory-limit", f"{LIMIT_MIB}MiB")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    if has_sanitizer(cluster.get_process_id(follower)):
        pytest.skip("a sanitizer multiplies the resident size")
    follower.query("; ".join(f"CREATE TABLE t{index} (size INT)" for index in range(TABLE_COUNT)))
    follower.query("CREATE PROCEDURE make_blob() AS $$ SELECT zeroblob(900000) $$")
    cluster.control(f"{stop_command} c1")
    with master.connect(options="-c statement_timeout=1h") as connection:
        for statement in BACKLOGS[name]:
            connection.execute(statement)
    cluster.control(f"{start_command} c1")
    commit_index = master.get_status()["commit_index"]
    wait_until(lambda: follower.get_status().get("applied_index", 0) >= commit_index, "c1 has caught up")
    assert get_peak_memory_bytes(cluster.get_process_id(follower)) >> 20 <= max_mib
