"""One slow command or job: unrelated commits go on, on the master and on followers."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.load import FailoverClient, Load, wait_for_jobs
from support.sql import make_series
from support.waiting import TIMEOUT_SCALE, wait_until

SCHEMA = f"""
CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL);
CREATE TABLE reports (balance INTEGER NOT NULL, noise INTEGER NOT NULL);
INSERT INTO accounts VALUES (1, 0);
CREATE PROCEDURE write_report() AS $$
  INSERT INTO reports SELECT balance, (SELECT max(i) FROM ({make_series(3_000_000)})) + random() * 1000
    FROM accounts;
  SELECT max(balance) FROM reports;
$$;
"""
ANNOUNCEMENTS = "quorate_announcements_total"
PREPARED = "quorate_replay_prepared_total"
JOB_TIMEOUT_S = 300 * TIMEOUT_SCALE


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    cluster.wait_for_master_in("a").query(SCHEMA)
    return cluster


def wait_for_prepared_attempts(cluster):
    """A follower that uses such an attempt has installed the entries in between without waiting for it."""
    wait_until(lambda: all(node.get_metric(PREPARED) >= 1 for node in cluster.nodes[1:]),
               "every follower has executed the work ahead of its entry")


def test_unrelated_commits_pass_a_slow_command(cluster):
    master = cluster.get_node("a1")
    with Load(cluster) as load, ThreadPoolExecutor() as executor:
        report = executor.submit(cluster.get_node("b1").query, "CALL write_report()")
        load.wait_for_progress(3)
        assert not report.done()
        assert report.result() == [(0,)]
        assert master.get_metric(ANNOUNCEMENTS) >= 1
        wait_for_prepared_attempts(cluster)
    assert len(cluster.query_replicas("SELECT * FROM reports")) == 1


def test_slow_job_on_a_busy_row_is_serializable(cluster):
    with Load(cluster), cluster.get_node("b1").connect() as connection:
        connection.execute("SELECT enqueue('write_report')")
        balance_before_report = 0
        while True:
            (balance, reported_balance), = connection.execute(
                "UPDATE accounts SET balance = balance + 1 "
                "RETURNING balance, (SELECT max(balance) FROM reports)")
            if reported_balance is not None:
                break
            balance_before_report = balance
        assert reported_balance == balance_before_report
        wait_for_prepared_attempts(cluster)


def test_master_fails_between_announcement_and_entry(cluster):
    master = cluster.get_node("a1")
    client = FailoverClient(cluster.nodes[1:], threading.Event())
    with Load(cluster), contextlib.closing(client), ThreadPoolExecutor() as executor:
        master.query("SELECT enqueue('write_report')")
        report = executor.submit(client.fetch_value, "CALL write_report() WITH (request_id = %s)", "report")
        wait_until(lambda: master.get_metric(ANNOUNCEMENTS) >= 1, "the master announces the work")
        cluster.control("kill a1")
        assert report.result() == 0
        cluster.control("start a1")
        cluster.wait_for_master()
        wait_for_jobs(master)
    assert len(cluster.query_replicas("SELECT * FROM reports")) == 2


def test_node_that_missed_the_announcement_serves_on_while_it_executes_the_command(cluster):
    """c1 is paused while the others execute the command, so they commit on while it does."""
    master, node = cluster.get_node("a1"), cluster.get_node("c1")
    master.query("CREATE TABLE items (id INTEGER)")
    with master.connect() as connection:
        cluster.control("pause c1")
        connection.execute("SET statement_timeout = '1h'")
        connection.execute(f"INSERT INTO reports SELECT 0, max(i) FROM ({make_series(15_000_000)})")
        report_index = int(connection.execute("SHOW quorate.commit_index").fetchone()[0])
        cluster.control("resume c1")
        cluster.wait_for_master()
        while (status := node.get_status())["applied_index"] < report_index:
            assert status["can_serve"]
            connection.execute("INSERT INTO items VALUES (1)")


def start_announced_job(master):
    """Returns the job's execution time in seconds. The master now waits longer than that for followers."""
    def list_job_errors():
        return master.query("SELECT error FROM quorate_jobs WHERE state = 'failed'")

    master.query("CREATE PROCEDURE rebuild() AS $$ "
                 f"INSERT INTO reports SELECT 0, max(i) FROM ({make_series(25_000_000)}) $$")
    master.query("SELECT enqueue('rebuild')")
    started_at = time.monotonic()
    wait_until(lambda: master.get_metric(ANNOUNCEMENTS) >= 1 or list_job_errors(),
               "the master announces the job", JOB_TIMEOUT_S)
    assert list_job_errors() == []
    return time.monotonic() - started_at


def test_handover_leaves_an_announced_job_to_the_successor(cluster):
    def count_announcements():
        return sum(node.get_metric(ANNOUNCEMENTS) for node in followers)

    master, *followers = cluster.nodes
    start_announced_job(master)
    cluster.control("stop a1")
    wait_until(lambda: count_announcements() or followers[0].get_metric(PREPARED),
               "a follower has announced or installed the job", JOB_TIMEOUT_S)
    assert count_announcements() >= 1


def test_job_is_announced_again_after_its_followers_restart(cluster):
    master, *followers = cluster.nodes
    deadline = start_announced_job(master) + time.monotonic()
    for node in followers:
        cluster.control(f"restart {node.name}")
        cluster.control(f"wait {node.name}")
    if cluster.wait_for_master() != master or time.monotonic() > deadline:
        pytest.skip("the master's wait ended during the restarts")
    wait_until(lambda: master.get_metric(ANNOUNCEMENTS) >= 2, "the master announces the job again")
