"""Overload brings busy errors and delay, never a silent drop or an election."""

import json
import re
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from support.cluster import BINARY
from support.sql import ENDLESS_QUERY, make_series, receive_outcomes, send_commands
from support.waiting import wait_until

LINK_COMMANDS_PER_S = 450  # About what a link of 3 Mbit/s carries.


def test_overload_gives_busy_errors_that_have_no_effect(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    cluster.nodes[0].query("CREATE TABLE totals (total BIGINT)")
    term = cluster.wait_for_master_in("a").get_status()["term"]
    statement = f"INSERT INTO totals SELECT sum(i) FROM ({make_series(100_000)})"
    was_refused = threading.Event()

    def write_until_refused(connection):
        """Returns the number of commands that succeeded."""
        success_count = 0
        with connection:
            while not was_refused.is_set():
                try:
                    success_count += connection.execute(statement).rowcount
                except psycopg.errors.InsufficientResources as error:
                    was_refused.set()
                    assert re.fullmatch(r"retry_after_ms=\d+", error.diag.message_detail)
        return success_count

    connections = [cluster.nodes[1].connect() for _ in range(100)]
    with ThreadPoolExecutor(len(connections)) as executor:
        success_counts = executor.map(write_until_refused, connections)
        has_seen_refusal = was_refused.wait(60)
        was_refused.set()
    assert has_seen_refusal
    assert cluster.query_replicas("SELECT count(*) FROM totals") == [(sum(success_counts),)]
    assert cluster.nodes[1].query(f"{statement} RETURNING total") == [(100_000 * 100_001 // 2,)]
    assert cluster.wait_for_master().get_status()["term"] == term


@pytest.mark.exclusive
@pytest.mark.parametrize("rate", [LINK_COMMANDS_PER_S, 1200])
def test_goodput_returns_unaided_after_a_retry_storm(start_cluster, tmp_path, rate):
    """The link is the bottleneck, so the storm of 3 * rate is an overload on any machine."""
    cluster = start_cluster("--layout", "1,1,1", "--bandwidth-mbit", "3", needs_emulation=True)
    report_file = tmp_path / "report.json"
    subprocess.run([BINARY, "bench", "retry-storm", "--config", cluster.config_file, "--rate", str(rate),
                    "--connections", "60", "--seconds", "4", "--json", report_file], check=True, timeout=180)
    phases = {phase["name"]: phase for phase in json.loads(report_file.read_text())["phases"]}
    assert phases["late storm"]["busy_count"] > 0 and phases["late storm"]["acknowledged_count"] > 0
    assert phases["after"]["acknowledged_count"] > 0 and phases["after"]["abandoned_count"] == 0
    assert sum(phase["election_count"] for phase in phases.values()) == 0


def test_retry_joins_the_attempt_in_flight(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    master = cluster.wait_for_master()
    master.query("CREATE TABLE draws (value BIGINT)")
    statement = (f"INSERT INTO draws SELECT max(random()) * 1e18 FROM ({make_series(5_000_000)}) "
                 "RETURNING value "
                 "WITH (request_id = 'draw')")
    with master.connect() as first, master.connect() as second:
        send_commands(first, [statement])
        wait_until(lambda: master.get_metric("quorate_outstanding_writes"), "the attempt is in flight")
        time.sleep(0.15)  # Only a slow attempt can be joined.
        rows = second.execute(statement).fetchall()
        receive_outcomes(first, 1)
    assert master.get_metric("quorate_joined_retries_total") == 1
    assert cluster.query_replicas("SELECT value FROM draws") == rows


def test_queued_command_is_dropped_after_its_timeout(start_cluster):
    node = start_cluster("--layout", "1").wait_for_master()
    node.query("CREATE TABLE numbers (number INTEGER)")
    with node.connect() as connection:
        send_commands(connection, ["SET statement_timeout = 3000", f"INSERT INTO numbers {ENDLESS_QUERY}",
                                   "SET statement_timeout = 1", "INSERT INTO numbers VALUES (1)",
                                   "SET statement_timeout = 0", "INSERT INTO numbers VALUES (2)"])
        assert receive_outcomes(connection, 6)[3].sqlstate in ("57014", "40003")
    assert node.query("SELECT number FROM numbers") == [(2,)]


def test_queued_command_is_dropped_after_its_client_disconnects(start_cluster):
    node = start_cluster("--layout", "1").wait_for_master()
    node.query("CREATE TABLE numbers (number INTEGER)")
    connection = node.connect()
    send_commands(connection, [f"INSERT INTO numbers {ENDLESS_QUERY}", "INSERT INTO numbers VALUES (1)"])
    wait_until(lambda: node.get_metric("quorate_master_queued_tasks") == 2, "the master has both commands")
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
        duplicate.shutdown(socket.SHUT_RDWR)
    connection.close()
    wait_until(lambda: node.get_metric("quorate_master_queued_tasks") == 0, "the master's queue is empty")
    assert node.query("SELECT number FROM numbers") == []


def test_established_client_is_served_during_a_storm_of_logins(start_cluster):
    node = start_cluster("--layout", "1", "--tls").wait_for_master()
    node.query("CREATE TABLE numbers (number INTEGER)")
    with node.connect() as established, ExitStack() as stack, ThreadPoolExecutor(32) as executor:
        for _ in range(200):  # These logins never finish.
            stack.enter_context(socket.create_connection(("127.0.0.1", node.sql_port)))
        logins = [executor.submit(node.query, "SELECT 1") for _ in range(200)]
        write_count = 0
        while not all(login.done() for login in logins):
            write_count += established.execute("INSERT INTO numbers VALUES (1)").rowcount
    assert [login.result() for login in logins] == [[(1,)]] * 200
    assert node.query("SELECT count(*) FROM numbers") == [(write_count,)]
