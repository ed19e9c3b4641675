"""Metrics, the alert rules and the view quorate_statements, against a running cluster."""

import contextlib
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.load import wait_for_jobs
from support.sql import ENDLESS_QUERY, expect_sqlstate, make_series, send_commands
from support.waiting import wait_until

PACKAGING_DIRECTORY = Path(__file__).parents[2] / "packaging"


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool, of Debian's package prometheus")
def test_alert_rules_fire_as_specified():
    subprocess.run(["promtool", "check", "rules", PACKAGING_DIRECTORY / "alerts.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", PACKAGING_DIRECTORY / "alerts_test.yml"], check=True)


def test_master_serves_every_metric_of_the_alert_rules(start_cluster):
    master = start_cluster("--layout", "1", "--tls", "--no-emulation").wait_for_master()
    master.query("CREATE TABLE t (id INTEGER)")
    with expect_sqlstate("42P01"):
        master.query("SELECT * FROM missing")
    names = set(re.findall(r"quorate_\w+", (PACKAGING_DIRECTORY / "alerts.yml").read_text()))
    assert len(names) > 10
    wait_until(lambda: names <= set(re.findall(r"(?m)^\w+", master.fetch("/metrics")[1])),
               f"the master serves {names}", timeout_s=10)


def test_every_node_lists_statements_without_their_literals(cluster, connection, table):
    for number in range(3):
        connection.execute(f"INSERT INTO {table} VALUES ({number}, 'private {number}') /* private */")
    connection.execute(f"CREATE PROCEDURE {table}_job() AS $$ UPDATE {table} SET value = 'private'; $$")
    connection.execute(f"SELECT enqueue('{table}_job')")
    wait_for_jobs(cluster.nodes[0])
    for node in cluster.nodes:
        node.query(f"SELECT id FROM {table} WHERE value = 'private'")
        rows = {(kind, text): count for kind, text, count in node.query(
            "SELECT kind, statement, execution_count FROM quorate_statements WHERE max_ms >= mean_ms")}
        assert rows["write", f"INSERT INTO {table} VALUES (?, ?)"] >= 3
        assert rows["read", f"SELECT id FROM {table} WHERE value = ?"] == 1
        assert rows["job", f"{table}_job"] >= 1
        assert "private" not in str(rows)


def test_conflicts_are_counted_for_the_statement_that_is_executed_again(cluster, connection, table):
    master = cluster.wait_for_master()
    connection.execute(f"INSERT INTO {table} VALUES (1, '0')")
    series = make_series(200_000)
    slow_update = f"UPDATE {table} SET value = (SELECT max(i)::text || random() FROM ({series}))"

    def count_conflicts():
        with ThreadPoolExecutor() as executor:
            list(executor.map(master.query, [slow_update] * 4))
        return master.query("SELECT conflict_count FROM quorate_statements WHERE statement LIKE %s",
                            f"UPDATE {table} %")[0][0]

    assert wait_until(count_conflicts, "concurrent updates of one row conflict") > 0


def test_statements_are_visible_only_to_admins_and_never_to_a_write(cluster, connection, table):
    connection.execute(f"CREATE USER {table} PASSWORD 'private'")
    connection.execute(f"CREATE VIEW {table}_view AS SELECT statement FROM quorate_statements")
    with cluster.nodes[0].connect(user=table, password="private") as user_connection:
        for name in ["quorate_statements", f"{table}_view"]:
            with expect_sqlstate("42501"):
                user_connection.execute(f"SELECT count(*) FROM {name}")
    with expect_sqlstate("0A000"):
        connection.execute(f"INSERT INTO {table} (value) SELECT statement FROM quorate_statements")
    assert not re.search("private|SCRAM", str(cluster.nodes[0].query("SELECT * FROM quorate_statements")))


def test_former_master_reports_no_queued_tasks(start_cluster):
    cluster = start_cluster("--layout", "1,1", "--no-emulation")
    master = cluster.wait_for_master()
    (follower,) = (node for node in cluster.nodes if node != master)
    master.query("CREATE TABLE numbers (number INTEGER)")
    with contextlib.closing(master.connect()) as connection:
        send_commands(connection, [f"INSERT INTO numbers {ENDLESS_QUERY}"])
        wait_until(lambda: master.get_metric("quorate_master_queued_tasks") == 1, "the command is queued")
        cluster.control(f"kill {follower.name}")
        wait_until(lambda: master.get_status().get("role", "master") != "master", "the master has resigned")
        wait_until(lambda: master.get_metric("quorate_master_queued_tasks") == 0, "the gauge is cleared")
