"""Nodes that fall behind under load. Load checks every answer when its block ends."""

import os
import re

import pytest

from support.load import Load
from support.processes import get_peak_memory_bytes, has_sanitizer, limit_file_size, suspend_thread
from support.sql import ENDLESS_QUERY, expect_sqlstate, make_series, receive_outcomes, send_commands
from support.waiting import TIMEOUT_SCALE, wait_until

MEMORY_LIMIT_MIB = 256
FLAGS = ("--layout", "1,1,1", "--log-retention", "1MiB", "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")


def limit_bandwidth(cluster, megabits):
    for site in "ab":
        cluster.control(f"link {site} c --bandwidth-mbit {megabits}")


def count_snapshots(node):
    return node.read_log().count("received a snapshot")


def wait_for_transfer(node):
    wait_until(lambda: node.get_metric("quorate_snapshot_received_bytes_total") > 0, "a transfer starts")


def check_peak_memory(cluster):
    if has_sanitizer(cluster.get_process_id(cluster.nodes[0])):
        pytest.skip("the resident memory includes the sanitizer's")
    peaks_mib = {node.name: get_peak_memory_bytes(cluster.get_process_id(node)) // 2**20
                 for node in cluster.nodes}
    assert max(peaks_mib.values()) <= MEMORY_LIMIT_MIB, peaks_mib


def test_node_behind_the_retained_log_gets_a_snapshot(start_cluster):
    cluster = start_cluster(*FLAGS)
    with Load(cluster) as load:
        cluster.control("kill c1")
        load.write_megabytes(200)
        cluster.control("start c1")
    assert count_snapshots(cluster.get_node("c1")) == 1


def test_node_takes_a_snapshot_when_the_log_would_take_much_longer_to_replay(start_cluster):
    """The writes are expensive and serial, and go on, so the replay hardly gains on them."""
    cluster = start_cluster("--layout", "1,1,1", "--no-emulation", "--preferred-master-site", "a")
    master, node = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query("CREATE TABLE counter AS SELECT 0 AS value")
    statement = (f"UPDATE counter SET value = value + (SELECT min(i) FROM ({make_series(200_000)}))"
                 " RETURNING value WITH (request_id = %s)")
    values = []
    cluster.control("wipe c1")
    with master.connect() as writer:
        def write_and_count_snapshots():
            values.extend(writer.execute(statement, (f"write-{len(values)}",)).fetchone())
            return count_snapshots(node)

        for _ in range(300):
            write_and_count_snapshots()
        cluster.control("start c1")
        wait_until(write_and_count_snapshots, "c1 has received a snapshot")
    cluster.wait_for_master()
    assert "faster than the replay" in node.read_log()
    assert count_snapshots(node) == 1
    assert node.query(statement, "write-0") == [(1,)]
    assert values == list(range(1, len(values) + 1))
    assert cluster.query_replicas("SELECT value FROM counter") == [(len(values),)]


def test_one_transfer_suffices_when_it_outlasts_the_retained_log(start_cluster):
    cluster = start_cluster(*FLAGS, needs_emulation=True)
    node = cluster.get_node("c1")
    with Load(cluster) as load:
        cluster.control("wipe c1")
        load.write_megabytes(200)
        limit_bandwidth(cluster, 20 // TIMEOUT_SCALE)  # The transfer must outlast the writes.
        cluster.control("start c1")
        wait_for_transfer(node)
        load.write_megabytes(200)
        limit_bandwidth(cluster, 0)
    assert count_snapshots(node) == 1


@pytest.mark.parametrize("fault", ["full disk", "crash", "lost source"])
def test_transfer_that_fails_halfway_is_completed_unaided(start_cluster, fault):
    cluster = start_cluster(*FLAGS, needs_emulation=True)
    node = cluster.get_node("c1")
    with Load(cluster) as load:
        cluster.control("wipe c1")
        load.write_megabytes(200)
        limit_bandwidth(cluster, 10 if fault == "lost source" else 100)
        cluster.control("start c1")
        wait_for_transfer(node)
        if fault == "crash":
            wait_until(lambda: node.get_metric("quorate_snapshot_received_bytes_total") > 64 * 2**20,
                       "c1 has received 64 MiB")
            cluster.control("kill c1")
            cluster.control("start c1")
        elif fault == "lost source":
            cluster.control("isolate c")
            wait_until(lambda: "the source is unreachable" in node.read_log(), "c1 gives up its source")
            cluster.control("heal")
        else:
            with limit_file_size(cluster.get_process_id(node), 2**20):
                wait_until(lambda: "File too large" in node.read_log(), "a write fails")
        limit_bandwidth(cluster, 0)
    if fault == "crash":
        assert int(re.search(r"last attempt copied (\d+) MiB", node.read_log())[1]) < 190, "it must resume"


def test_slow_follower_keeps_every_node_within_its_memory_limit(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB",
                            needs_emulation=True)
    with Load(cluster) as load:
        limit_bandwidth(cluster, 10)
        load.write_megabytes(MEMORY_LIMIT_MIB + 50)
        limit_bandwidth(cluster, 0)
    check_peak_memory(cluster)


def test_follower_that_receives_faster_than_it_executes_stays_within_its_memory_limit(start_cluster):
    """Without its `apply` thread, a node executes until its page cache is full. Its network and log go on."""
    cluster = start_cluster("--layout", "1,1,1", "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB",
                            "--preferred-master-site", "a")
    master, node = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    with Load(cluster) as load:
        with suspend_thread(cluster.get_process_id(node), "apply"):
            load.write_megabytes(MEMORY_LIMIT_MIB + 50)
            status = master.get_status()
            assert status["members"][2]["voted_index"] < status["commit_index"] - 100
    check_peak_memory(cluster)


def test_slow_read_that_spans_checkpoints_stalls_no_write_and_pins_bounded_memory(start_cluster):
    cluster = start_cluster("--layout", "1", "--no-emulation", "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")
    (node,) = cluster.nodes
    row_count = MEMORY_LIMIT_MIB + 50
    # The writes may outlast the default limit of 30 s for a read.
    with node.connect(options="-c statement_timeout=1h") as reader, node.connect() as writer:
        writer.execute("CREATE TABLE blobs (id INTEGER PRIMARY KEY, bytes BLOB)")
        for number in range(row_count):
            writer.execute("INSERT INTO blobs VALUES (%s, zeroblob(1048576))", (number,))
        # The read outlasts all writes at any speed, and a write that waits for it fails.
        reader.execute("SET statement_timeout = '1h'")
        writer.execute("SET statement_timeout = '30s'")
        send_commands(reader, [f"SELECT ({ENDLESS_QUERY}), length(bytes) FROM blobs"])
        first_index = node.get_status()["commit_index"]
        for number in range(row_count):
            writer.execute("UPDATE blobs SET bytes = randomblob(1048576) WHERE id = %s", (number,))
        assert node.get_status()["checkpoint_index"] > first_index
        reader.cancel()
        assert receive_outcomes(reader, 1)[0].sqlstate in ("57014", "40001")
    check_peak_memory(cluster)


def test_node_that_is_far_behind_refuses_clients_instead_of_holding_them(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", needs_emulation=True)
    master, node = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query("CREATE TABLE items (bytes BLOB)")
    with node.connect() as client, master.connect() as writer:
        limit_bandwidth(cluster, 1)
        inserts = [f"INSERT INTO items VALUES (x'{os.urandom(2000).hex()}')" for _ in range(2000)]
        send_commands(writer, inserts)
        count = sum(outcome.sqlstate is None for outcome in receive_outcomes(writer, 2000))
        wait_until(lambda: not node.is_healthy(), "c1 reports that it cannot serve")
        client.execute("SET statement_timeout = 2000")
        for statement in ("INSERT INTO items VALUES (NULL)", "SELECT count(*) FROM items"):
            with expect_sqlstate("57P03"):
                client.execute(statement)
        limit_bandwidth(cluster, 0)
        cluster.wait_for_master()
        # Under a sanitizer its replay is slow, so c1 may take a snapshot. That closes the connection.
        assert count_snapshots(node) == 0 or has_sanitizer(cluster.get_process_id(node))
        with node.connect() if count_snapshots(node) else client as reader:
            assert reader.execute("SELECT count(*) FROM items").fetchall() == [(count,)]
