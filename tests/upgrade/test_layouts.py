"""The nodes of an earlier release have different page numbers. After the upgrade they adopt the master's."""

import contextlib
import threading

from support.load import FailoverClient
from support.upgrade_database import PREVIOUS_BINARY
from support.waiting import wait_until


def test_followers_copy_the_layout_of_the_master_in_turn(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes(PREVIOUS_BINARY)
    deployment.nodes[0].query("CREATE TABLE notes (id BIGINT PRIMARY KEY, body BYTEA)")
    for node in deployment.nodes:
        node.query("SELECT * FROM notes")
    for node in deployment.nodes:
        deployment.stop_node(node)
    deployment.start_nodes()
    deployment.nodes[0].query("INSERT INTO notes VALUES (0, randomblob(10000))")
    assert deployment.run_command("verify").count("has its own page layout") == 3

    for node in deployment.nodes:
        deployment.stop_node(node)
        node.log_file.write_text("")
    deployment.set_keys(layout_copy_delay="1s", preferred_master_site="a")
    deployment.start_nodes()
    master, *followers = deployment.nodes
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is the master")
    keys = []

    def write_until_copied():
        keys.append(len(keys) + 1)
        with contextlib.closing(FailoverClient([master], threading.Event())) as client:
            client.fetch_value(f"INSERT INTO notes VALUES ({keys[-1]}, randomblob(10000)) RETURNING id "
                               f"WITH (request_id = '{keys[-1]}')")
        # Another node may have been the master first, and a follower that copied it must copy again.
        copy_count = sum("received a snapshot" in node.read_log() for node in deployment.nodes)
        if copy_count < 2 or not all(node.is_healthy() for node in deployment.nodes):
            return False
        with contextlib.suppress(AssertionError):  # A node restarts after its copy.
            return "a1, b1, c1 have identical pages" in deployment.run_command("verify")

    wait_until(write_until_copied, "two nodes have copied the third")
    assert followers[0].query("SELECT count(*) FROM notes") == [(len(keys) + 1,)]
