"""Known issues of slow or damaged nodes, which cost more than they need to."""

import contextlib
import os
import signal
import threading
import time

import pytest

from support.cluster import Cluster
from support.database_file import find_database_file, flip_stored_bit
from support.small_disk import start_damaged_node_on_small_disk, try_query
from support.sql import make_series
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]
OBSERVATION_S = 8
WRITE = f"UPDATE totals SET total = total + (SELECT sum(i) FROM ({make_series(5000)}) numbers)"


@contextlib.contextmanager
def limit_cpu_time(process_id):
    """Lets the process run for 2 ms in every 20, as a CPU quota does."""
    is_stopped = threading.Event()

    def run_loop():
        while not is_stopped.wait(0.002):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(0.018)
            os.kill(process_id, signal.SIGCONT)

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def write_beside_slow_node(deployment, slow_node):
    """Writes for OBSERVATION_S at b1. Returns the statuses of a1 and slow_node at the end."""
    deployment.start_nodes()
    first_node, client_node, _ = deployment.nodes
    first_node.query("CREATE TABLE totals AS SELECT 0::bigint AS total")
    deployment.run_command("transfer-master", "--to", "a1")
    wait_until(lambda: Cluster.find_master(deployment.nodes) == first_node, "a1 is master")
    with limit_cpu_time(deployment.get_process_id(slow_node)), client_node.connect() as connection:
        deadline = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            with connection.pipeline() as pipeline:
                for _ in range(50):
                    connection.execute(WRITE)
                    pipeline.sync()
        return first_node.get_status(), slow_node.get_status()


def test_voter_that_a_site_loss_needs_stays_current(deploy):
    deployment = deploy("a1", "b1", "c1")
    master_status, voter_status = write_beside_slow_node(deployment, deployment.nodes[2])
    assert voter_status["applied_index"] > 0.9 * master_status["commit_index"]


def test_master_with_a_cpu_quota_hands_over(deploy):
    deployment = deploy("a1", "b1", "c1")
    status, _ = write_beside_slow_node(deployment, deployment.nodes[0])
    assert status["role"] != "master"


def test_node_catches_up_without_space_for_a_second_copy_of_the_changed_pages(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")

    def change_on_peers():
        deployment.nodes[0].query("UPDATE notes SET body = 'later note';"
                                  "UPDATE images SET contents = randomblob(1048576) WHERE rowid <= 28")
        deployment.nodes[1].query("TABLE notes")
        for action in (deployment.stop_node, deployment.start_node):  # So their files have the new pages.
            for peer in deployment.nodes[:2]:
                action(peer)

    node = start_damaged_node_on_small_disk(deployment, tmp_path, change_on_peers)
    wait_until(lambda: try_query(node) == [("later note",)] or "free space for a snapshot" in node.read_log(),
               "c1 is intact or has abandoned the repair", 25)
    assert try_query(node) == [("later note",)]


def test_damaged_first_page_costs_no_full_copy(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    node = deployment.nodes[-1]
    node.query("CREATE TABLE notes AS SELECT 'stored note' AS body")
    deployment.stop_node(node)
    flip_stored_bit(find_database_file(node), "SQLite format")
    deployment.start_node(node)
    wait_until(lambda: try_query(node), "c1 serves", 25)
    assert not list(node.data_directory.glob("damaged/*/state"))
