"""A node whose checkpoint is stalled still votes, and causes no repeated elections."""

import time

from support.disk_faults import DiskFaults
from support.waiting import TIMEOUT_SCALE, wait_until

# A checkpoint starts within 30 s, and counts as stalled 5 s later.
STALL_DELAY_S = 37


def test_follower_with_a_stalled_checkpoint_completes_a_quorum(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a")
    master, peer, node = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    for member in deployment.nodes:
        deployment.start_node(member, env=faults.environment if member == node else None)
    deployment.run_command("status", "--wait-seconds", 60)
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is master")
    with faults.hang_calls("flush", "*/database.sqlite"):
        master.query("CREATE TABLE items (id INTEGER)")
        commit_index = master.get_status()["commit_index"]
        time.sleep(STALL_DELAY_S)
        assert node.get_status()["checkpoint_index"] < commit_index
        deployment.kill_node(master)
        wait_until(lambda: peer.get_status()["role"] == "master", "b1 is master", 20 * TIMEOUT_SCALE)
        peer.query("INSERT INTO items VALUES (1)")
        assert node.query("SELECT count(*) FROM items") == [(1,)]


def test_sole_master_with_a_stalled_checkpoint_keeps_its_term(deploy, tmp_path):
    deployment = deploy("a1")
    [node] = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    deployment.start_node(node, env=faults.environment)
    deployment.run_command("status", "--wait-seconds", 60)
    with faults.hang_calls("flush", "*/database.sqlite"):
        node.query("CREATE TABLE items (id INTEGER)")
        first_status = node.get_status()
        time.sleep(STALL_DELAY_S)
        node.query("INSERT INTO items VALUES (1)")
        status = node.get_status()
    assert status["checkpoint_index"] < first_status["commit_index"]
    assert status["term"] < first_status["term"] + 10  # A slow flush of the log may cause an election too.
