"""A row that differs on one node, in a page with a valid checksum. Load checks the other answers."""

import contextlib
import re
import subprocess
import threading
import time

import psycopg
import pytest

from support.cluster import BINARY
from support.database_file import replace_stored_text
from support.disk_faults import DiskFaults
from support.load import FailoverClient, Load
from support.sql import expect_sqlstate, make_series
from support.waiting import wait_until

ORIGINAL_VALUE = "original-value"
APPEND_SUFFIX = "UPDATE accounts SET value = value || '!' RETURNING value"


def get_altered_value(node):
    return f"altered-on-{node.name}".ljust(len(ORIGINAL_VALUE), "-")


def restart_with_altered_row(cluster, load, *nodes):
    nodes[0].query("CREATE TABLE accounts (id INTEGER PRIMARY KEY, value TEXT)")
    nodes[0].query("INSERT INTO accounts VALUES (1, %s)", ORIGINAL_VALUE)
    load.wait_for_progress()
    row_index = nodes[0].get_status()["commit_index"]
    for node in nodes:
        while node.get_status()["checkpoint_index"] < row_index:
            load.write_megabytes(2)
        cluster.control(f"stop {node.name}")
        replace_stored_text(node, ORIGINAL_VALUE, get_altered_value(node))
        cluster.control(f"start {node.name}")
        cluster.wait_for_master()
        assert node.query("SELECT value FROM accounts") == [(get_altered_value(node),)]


def wait_for_resynchronisation(cluster, node):
    """The node needs a snapshot if a checkpoint of its peers has replaced the page first."""
    def is_repaired(member):
        return re.search("received a snapshot|with the corrected pages", member.read_log())

    wait_until(lambda: is_repaired(node), f"{node.name} is repaired")
    assert "this node's data has diverged" in node.read_log()
    cluster.wait_for_master()
    assert [other for other in cluster.nodes
            if is_repaired(other) or "fetching a snapshot" in other.read_log()] == [node]


@pytest.fixture
def cluster(start_cluster, layout):
    cluster = start_cluster("--layout", layout, "--memory-limit", "256MiB", "--preferred-master-site", "a")
    cluster.allows_divergence = True
    # Otherwise a pass begins after 30 s, and may correct the row before a command reads it.
    cluster.config_file.write_text('verify_interval = "1000d"\n' + cluster.config_file.read_text())
    for node in cluster.nodes:
        cluster.control(f"stop {node.name}")
        cluster.control(f"start {node.name}")
        cluster.wait_for_master()
    return cluster


@pytest.mark.parametrize("layout", ["1,1,1", "1,2,2"])
def test_follower_with_an_altered_row_resynchronises(cluster):
    follower = cluster.get_node("b1")
    with Load(cluster) as load:
        restart_with_altered_row(cluster, load, follower)
        master = cluster.wait_for_master_in("a")
        assert master.query(APPEND_SUFFIX) == [(f"{ORIGINAL_VALUE}!",)]
        with contextlib.suppress(psycopg.OperationalError):  # It may refuse, but not give the altered value.
            assert follower.query("SELECT value FROM accounts") == [(f"{ORIGINAL_VALUE}!",)]
        wait_for_resynchronisation(cluster, follower)
        load.wait_for_progress()
    assert cluster.query_replicas("SELECT value FROM accounts") == [(f"{ORIGINAL_VALUE}!",)]


@pytest.mark.parametrize("layout, origin_name", [("1,1,1", "a1"), ("1,1,1", "c1"), ("1,2,2", "c1")])
def test_master_with_an_altered_row_commits_no_wrong_value(cluster, origin_name):
    master = cluster.get_node("a1")
    with Load(cluster) as load:
        restart_with_altered_row(cluster, load, master)
        cluster.wait_for_master_in("a")
        nodes = [cluster.get_node(origin_name), cluster.get_node("b1")]
        with contextlib.closing(FailoverClient(nodes, threading.Event())) as client:
            assert client.fetch_value(f"{APPEND_SUFFIX} WITH (request_id = 'append')") == f"{ORIGINAL_VALUE}!"
        wait_for_resynchronisation(cluster, master)
        assert "was dropped: too few nodes could reproduce it" in cluster.get_node("b1").read_log()
        load.wait_for_progress()
    assert cluster.query_replicas("SELECT value FROM accounts") == [(f"{ORIGINAL_VALUE}!",)]


@pytest.mark.parametrize("layout", ["1,1,1"])
def test_command_that_no_node_can_reproduce_fails_alone(cluster):
    """With another value on each node, the command is as good as non-deterministic."""
    with Load(cluster) as load:
        restart_with_altered_row(cluster, load, *cluster.nodes)
        cluster.wait_for_master_in("a")
        with expect_sqlstate("XX000"):
            cluster.get_node("c1").query(APPEND_SUFFIX)
        load.wait_for_progress()
    for node in cluster.nodes:
        assert node.query("SELECT value FROM accounts") == [(get_altered_value(node),)]


def test_successor_with_a_busy_worker_loses_no_escalation(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(verify_interval="1000d")  # A pass would correct the row before the command reads it.
    master, successor, origin = deployment.nodes
    deployment.start_nodes()
    master.query(f"""CREATE TABLE accounts AS SELECT 'original' || '-value' AS value;
                     CREATE TABLE totals (total INTEGER);
                     CREATE TABLE numbers AS {make_series(5000)}""")
    for node in deployment.nodes:
        node.query("SELECT total FROM totals")
    for node in deployment.nodes:
        deployment.stop_node(node)
    replace_stored_text(master, ORIGINAL_VALUE, get_altered_value(master))
    faults = DiskFaults(tmp_path / "faults")
    # Each node ranks itself by its own cluster file, so only the origin is badly placed.
    for node, site in zip(deployment.nodes, "aba"):
        deployment.set_keys(preferred_master_site=site)
        deployment.start_node(node, env=faults.environment if node is successor else None)
        wait_until(node.get_status, f"{node.name} has read the cluster file")
    deployment.run_command("status", "--wait-seconds", 60)
    transfer = [BINARY, "transfer-master", "--config", deployment.config_file, "--to", "a1"]
    wait_until(lambda: subprocess.run(transfer).returncode == 0, "a1 is the master")
    successor.query("SELECT value, (SELECT count(*) FROM totals) FROM accounts")
    term = wait_until(origin.get_status, "c1 answers")["term"]
    with origin.connect() as connection:
        handle = connection.pgconn
        with faults.hang_calls("read", "*/database.sqlite"):
            handle.enter_pipeline_mode()
            # The refused command is slow, so that a second worker starts the next one.
            series = make_series(200_000)
            refused = f"UPDATE accounts SET value = value || (SELECT max(i) FROM ({series}) AS n)"
            for statement in (refused, "INSERT INTO totals SELECT sum(i) FROM numbers"):
                handle.send_query_params(statement.encode(), [])
                handle.pipeline_sync()
            # These waits only make the defect likely. The assertion holds for any timing.
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: origin.get_status().get("term", term) > term, "the master resigns", 5)
            time.sleep(0.1)
        connection.close()

    def try_write():
        with contextlib.suppress(psycopg.OperationalError), origin.connect(
                options="-c statement_timeout=2000") as writer:
            return writer.execute("INSERT INTO totals VALUES (0)").rowcount

    wait_until(try_write, "a write at the origin commits")
