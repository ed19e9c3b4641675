"""A committed command that no node can execute again, because its cos had a defect."""

import json
import math
import sqlite3
from contextlib import closing

import pytest

from support.sql import ENDLESS_QUERY, make_series
from support.waiting import wait_until

SCHEMA = """CREATE TABLE factors (id SERIAL PRIMARY KEY, value FLOAT);
            CREATE TABLE notes (id SERIAL PRIMARY KEY, body TEXT)"""
INSERT_COSINE = "INSERT INTO factors (value) VALUES (cos(1::float8))"
LAST_INSERT = "INSERT INTO notes (body) VALUES ('last') RETURNING id WITH (request_id = 'last')"
NOTE_COUNT = 20


@pytest.fixture
def crash_after(deploy, defective_mpfr, monkeypatch):
    """A function that commits a statement and more writes with the defect, and kills all nodes."""
    def run_and_crash(statement, node_names=("a1",)):
        deployment = deploy(*node_names)
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(defective_mpfr))
            patch.setenv("KEEPS_MPFR_VERSION", "1")
            deployment.start_nodes()
        node = deployment.nodes[0]
        node.query(SCHEMA)
        node.query(statement)
        for number in range(NOTE_COUNT - 1):
            node.query("INSERT INTO notes (body) VALUES (%s)", str(number))
        assert node.query(LAST_INSERT) == [(NOTE_COUNT,)]
        wait_until(lambda: not node.query("SELECT 1 FROM quorate_jobs WHERE state = 'pending'"),
                   "no job is pending")
        for node in deployment.nodes:
            deployment.kill_node(node)
        return deployment

    return run_and_crash


def copy_stopped_node(deployment, subcommand, output_path, *flags):
    node = deployment.nodes[0]
    return deployment.run_command(subcommand, "--node", node.name, "--data-dir", node.data_directory,
                                  "--output", output_path, *flags, expected_exit_code=1)


@pytest.mark.parametrize("node_names", [("a1",), ("a1", "b1", "c1")], ids=len)
def test_alarm_leads_to_a_cluster_with_the_later_writes(crash_after, deploy, tmp_path, node_names):
    deployment = crash_after(INSERT_COSINE, node_names)
    for node in deployment.nodes:
        deployment.start_node(node)
    for node in deployment.nodes:
        alarm = wait_until(lambda: (node.get_status() or {}).get("alarm"), f"{node.name} raises an alarm")
        assert "--salvage" in alarm
        wait_until(lambda: alarm in node.read_log(), f"{node.name} logs the alarm")  # On another thread.
    report = deployment.run_command("status", "--json", expected_exit_code=1)
    assert all(node["alarm"] for node in json.JSONDecoder().raw_decode(report)[0]["nodes"])
    for node in deployment.nodes:
        deployment.stop_node(node)

    output = copy_stopped_node(deployment, "backup", tmp_path / "backup", "--salvage")
    assert f'"{INSERT_COSINE}") has other effects' in output and "1 of the log's commands" in output
    restored = deploy(*node_names)
    node = restored.start_from_backup(tmp_path / "backup")
    assert node.query("SELECT * FROM factors") == [(1, math.cos(1))]
    assert node.query(LAST_INSERT) == [(NOTE_COUNT,)]
    assert node.query("SELECT count(*) FROM notes") == [(NOTE_COUNT,)]
    assert node.query("INSERT INTO notes DEFAULT VALUES RETURNING id")[0][0] > NOTE_COUNT
    restored.run_command("verify")


@pytest.mark.parametrize("statement, expected_outcome", [
    ("INSERT INTO factors (value) SELECT 1 WHERE cos(1::float8) <> 0.5", "is omitted"),
    ("INSERT INTO factors VALUES (1, 1 / (cos(0::float8) - 1))", 'fails here with "division by zero"')])
def test_salvage_continues_after_a_command_that_fails(crash_after, tmp_path, statement, expected_outcome):
    output = copy_stopped_node(crash_after(statement), "export", tmp_path / "export.sqlite", "--salvage")
    assert expected_outcome in output
    with closing(sqlite3.connect(tmp_path / "export.sqlite")) as database:
        assert database.execute("SELECT count(*) FROM factors").fetchall() == [(0,)]
        assert database.execute("SELECT count(*) FROM notes").fetchall() == [(NOTE_COUNT,)]


@pytest.mark.parametrize("subcommand", ["backup", "export"])
def test_copy_that_omits_committed_writes_fails(crash_after, tmp_path, subcommand):
    output = copy_stopped_node(crash_after(INSERT_COSINE), subcommand, tmp_path / "output")
    assert "may lack acknowledged writes" in output and "ends before it" in output
    assert (tmp_path / "output").exists() == (subcommand == "export")


def test_salvage_counts_the_jobs_of_a_bulk_enqueue(deploy, tmp_path):
    job_count = 100_000
    deployment = deploy("a1")
    deployment.start_nodes()
    node = deployment.nodes[0]
    node.query(f"CREATE PROCEDURE never_finish() AS $$ {ENDLESS_QUERY} $$")
    node.query(f"SELECT count(enqueue('never_finish')) FROM ({make_series(job_count)})")
    deployment.kill_node(node)
    deployment.run_command("backup", "--node", node.name, "--data-dir", node.data_directory,
                           "--output", tmp_path / "backup", "--salvage")
    assert deploy().start_from_backup(tmp_path / "backup").get_status()["pending_job_count"] == job_count


def test_salvage_counts_the_jobs_that_it_has_queued(crash_after, deploy, tmp_path):
    deployment = crash_after("""CREATE PROCEDURE do_nothing() AS $$ SELECT 1; $$;
                                SELECT enqueue('do_nothing') WHERE 1 / (cos(0::float8) - 1) <> 0""")
    copy_stopped_node(deployment, "backup", tmp_path / "backup", "--salvage")
    node = deploy().start_from_backup(tmp_path / "backup")
    assert node.query("SELECT count(*) FROM quorate_jobs WHERE state = 'pending'") == [(0,)]
    assert node.get_status()["pending_job_count"] == 0
