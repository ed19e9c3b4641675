"""After a crash, the one node whose snapshot the others need for their upgrade has a damaged page."""

import os
from pathlib import Path

import pytest

from support.database_file import find_database_file
from support.uncommitted_tail import write_uncommitted_tail
from support.waiting import wait_until

PREVIOUS_BINARY = Path(os.environ.get("QUORATE_PREVIOUS_BINARY", ""))


def crash_with_changed_translation(deployment):
    # The comparison of an integer with a float has a new translation.
    deployment.nodes[0].query("CREATE VIEW large_receipts AS SELECT id FROM receipts WHERE amount > id")
    return write_uncommitted_tail(deployment, "INSERT INTO receipts VALUES (1, 2)", write_count=1)


def crash_with_trimmed_log(deployment):
    [master] = [node for node in deployment.nodes if node.get_status()["role"] == "master"]
    for _ in range(20):
        master.query("INSERT INTO receipts (id) VALUES (length(%s))", os.urandom(500_000))
    for node in deployment.nodes:
        if node is not master:
            deployment.kill_node(node)
    deployment.stop_node(master)  # Writes a checkpoint, which trims the log.
    return master


@pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ, reason="needs QUORATE_PREVIOUS_BINARY")
@pytest.mark.xfail(reason="known issue")
@pytest.mark.parametrize("crash_cluster", [crash_with_changed_translation, crash_with_trimmed_log])
def test_intact_nodes_upgrade_without_the_snapshot(deploy, crash_cluster):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(log_retention="1MiB")
    deployment.start_nodes(PREVIOUS_BINARY)
    deployment.nodes[0].query("""CREATE TABLE receipts (id INTEGER, amount FLOAT);
                                 CREATE TABLE notes AS SELECT 'unread' AS body""")
    for node in deployment.nodes:
        node.query("SELECT * FROM notes")
    for node in deployment.nodes:
        deployment.stop_node(node)
    deployment.start_nodes(PREVIOUS_BINARY)
    path = find_database_file(crash_cluster(deployment))
    path.write_bytes(path.read_bytes().replace(b"unread", b"UNREAD"))

    for node in deployment.nodes:
        deployment.start_node(node)
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "the nodes serve", timeout_s=20)
