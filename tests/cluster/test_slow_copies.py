"""A snapshot or backup ends although its source hangs, or changes pages faster than they are copied."""

import os
import random
import signal
import subprocess

from support.cluster import BINARY
from support.processes import suspend_thread
from support.sql import make_series
from support.waiting import TIMEOUT_SCALE, wait_until

ROW_COUNT = 8000  # One page each.
TIMEOUT_S = 180 * TIMEOUT_SCALE


def create_accounts(node):
    node.query("CREATE TABLE accounts (id INTEGER PRIMARY KEY, amount INTEGER, padding BYTEA)")
    for first_id in range(0, ROW_COUNT, 1000):
        node.query(f"INSERT INTO accounts SELECT {first_id} + i, 0, randomblob(3900) "
                   f"FROM ({make_series(1000)}) s")
        node.query("DELETE FROM accounts WHERE id = 0 AND padding = %b", os.urandom(1 << 20))  # Log volume.


def update_accounts_until(node, is_finished):
    with node.connect() as connection:
        def update_accounts():
            first_id = random.randrange(ROW_COUNT - 200)
            connection.execute("UPDATE accounts SET amount = amount + 1 WHERE id > %s AND id <= %s",
                               (first_id, first_id + 200))
            return is_finished()

        wait_until(update_accounts, "the copy has ended", TIMEOUT_S)


def test_slow_backup_ends_under_steady_writes(deploy, tmp_path):
    deployment = deploy()
    deployment.set_keys(memory_limit="256MiB")
    deployment.start_nodes()
    create_accounts(deployment.nodes[0])
    command = [BINARY, "backup", "--config", deployment.config_file, "--max-rate", "2MiB", "--output",
               tmp_path / "backup"]
    process = deployment.enter_context(subprocess.Popen(command))
    deployment.callback(process.kill)
    update_accounts_until(deployment.nodes[0], lambda: process.poll() is not None)
    assert process.returncode == 0
    restored_node = deploy().start_from_backup(tmp_path / "backup")
    assert restored_node.query("SELECT count(*), sum(amount) % 200 FROM accounts") == [(ROW_COUNT, 0)]


def test_snapshot_over_a_narrow_link_ends_under_steady_writes(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--memory-limit", "256MiB", "--log-retention", "1MiB",
                            "--preferred-master-site", "a", needs_emulation=True)
    master, node = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    create_accounts(master)
    for command in ("stop all", "start all", "wait all", "wipe c1", "link a c --bandwidth-mbit 20",
                    "link b c --bandwidth-mbit 20", "start c1"):
        cluster.control(command)

    def has_caught_up():
        """A node that has just started can be healthy up to 2,000 entries behind."""
        commit_index = master.get_status()["commit_index"]
        return node.get_status().get("applied_index", 0) >= commit_index - 100 and node.is_healthy()

    update_accounts_until(master, has_caught_up)
    assert "received a snapshot" in node.read_log()
    assert cluster.query_replicas("SELECT count(*), sum(amount) % 200 FROM accounts") == [(ROW_COUNT, 0)]


def test_snapshot_moves_to_another_source_if_a_checkpoint_hangs(start_cluster):
    cluster = start_cluster("--layout", "2,2,2", "--memory-limit", "256MiB", "--log-retention", "1MiB",
                            "--preferred-master-site", "a", needs_emulation=True)
    master, nearest, node = cluster.wait_for_master_in("a"), cluster.get_node("c1"), cluster.get_node("c2")
    create_accounts(master)
    for command in ("stop all", "start all", "wait all", "wipe c2"):
        cluster.control(command)
    with suspend_thread(cluster.get_process_id(nearest), "checkpoint"):
        cluster.control("start c2")
        wait_until(node.is_healthy, "c2 serves")
    assert "checkpoint does not advance" in node.read_log()
    assert node.query("SELECT count(*) FROM accounts") == [(ROW_COUNT,)]


def test_non_voter_moves_to_another_source_if_a_log_hangs(start_cluster):
    cluster = start_cluster("--layout", "2,2,2+1", "--preferred-master-site", "a", needs_emulation=True)
    master, node = cluster.wait_for_master_in("a"), cluster.get_node("c3")
    master.query("CREATE TABLE items (contents BYTEA)")
    for round_count, name in enumerate(("c1", "c2"), start=1):
        with suspend_thread(cluster.get_process_id(cluster.get_node(name)), "log"):
            for _ in range(20):  # More than the master sends to a follower that does not vote.
                master.query("INSERT INTO items VALUES (%b)", os.urandom(1 << 20))
            commit_index = master.get_status()["commit_index"]
            wait_until(lambda: node.get_status()["applied_index"] >= commit_index, "c3 has caught up")
            assert node.query("SELECT count(*) FROM items") == [(20 * round_count,)]
        wait_until(lambda: cluster.get_node(name).get_status()["can_vote"], f"{name} votes again")


def test_peers_keep_their_logs_while_a_node_installs_a_snapshot(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--log-retention", "1MiB", "--preferred-master-site", "a")
    master, node = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    create_accounts(master)
    for command in ("stop all", "start all", "wait all", "wipe c1", "start c1"):
        cluster.control(command)
    process_id = cluster.get_process_id(node)
    wait_until(lambda: "received a snapshot" in node.read_log(), "the transfer has ended", TIMEOUT_S)
    os.kill(process_id, signal.SIGSTOP)
    try:
        for _ in range(140):  # More than two log segments.
            master.query("DELETE FROM accounts WHERE id = 0 AND padding = %b", os.urandom(1 << 20))
        index = master.get_status()["commit_index"]
        wait_until(lambda: all(peer.get_status().get("checkpoint_index", 0) >= index
                               for peer in cluster.nodes[:2]), "a1 and b1 have checkpoints", TIMEOUT_S)
    finally:
        os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: node.get_status().get("commit_index", 0) >= index, "c1 has caught up", TIMEOUT_S)
    assert node.read_log().count("no log reaches back") == 1
