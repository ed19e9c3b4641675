"""One slow command or job: unrelated commits go on, and it can be stopped while it waits for followers."""

import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import psycopg
import pytest

from support.announcements import ANNOUNCEMENTS, PREPARED, Announcer
from support.disk_faults import DiskFaults
from support.load import FailoverClient, Load, wait_for_jobs
from support.processes import suspend_thread
from support.sql import LARGE_SORT, expect_sqlstate
from support.waiting import wait_until

SCHEMA = f"""
CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL);
CREATE TABLE reports (balance INTEGER NOT NULL, noise INTEGER NOT NULL);
INSERT INTO accounts VALUES (1, 0);
CREATE PROCEDURE write_report() AS $$
  INSERT INTO reports SELECT balance, ({LARGE_SORT}) + random() * 1000 FROM accounts;
  SELECT max(balance) FROM reports;
$$;
CREATE PROCEDURE ignore_blob(contents BLOB) AS $$ SELECT 1 $$;
"""


@pytest.fixture
def faults(tmp_path):
    return DiskFaults(tmp_path / "faults")


@pytest.fixture
def cluster(start_cluster, faults):
    with mock.patch.dict(os.environ, faults.environment):
        cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a",
                                "--memory-limit", "256MiB")
    cluster.wait_for_master_in("a").query(SCHEMA)
    return cluster


@pytest.fixture
def master(cluster):
    return cluster.get_node("a1")


@pytest.fixture
def announcer(cluster, master, faults):
    with ThreadPoolExecutor() as executor:
        yield Announcer(cluster, master, executor, faults)


def make_report_call(connection):
    connection.execute("SET statement_timeout = '1h'")
    return lambda: connection.execute("CALL write_report()").fetchall()


def wait_for_second_prepared_attempt(nodes):
    """A follower that uses such an attempt has installed the entries in between without waiting for it."""
    wait_until(lambda: all(node.get_metric(PREPARED) == 2 for node in nodes),
               "every follower has executed the work ahead of its entry")


def test_unrelated_commits_pass_a_command_that_no_quorum_has_prepared(cluster, announcer):
    with cluster.get_node("b1").connect() as connection:
        with announcer.hold_work(make_report_call(connection)) as report:
            for node in cluster.nodes * 5:
                announcer.commit_unrelated_write(node)
            assert not report.done()
        assert report.result() == [(0,)]
    wait_for_second_prepared_attempt(announcer.followers)
    assert len(cluster.query_replicas("SELECT * FROM reports")) == 1


def test_command_commits_without_a_follower_that_no_quorum_needs(cluster, master, announcer):
    slow_node = cluster.get_node("c1")
    with (master.connect() as connection,
          announcer.hold_work(make_report_call(connection), [slow_node]) as report):
        assert report.result() == [(0,)]
        announcer.commit_unrelated_write()
        assert slow_node.get_metric(PREPARED) == 1
    wait_for_second_prepared_attempt(announcer.followers)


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
        wait_until(lambda: all(node.get_metric(PREPARED) >= 1 for node in cluster.nodes[1:]),
                   "every follower has executed the job ahead of its entry")


def test_master_fails_between_announcement_and_entry(cluster, master, announcer):
    def call_report():
        return client.fetch_value("CALL write_report() WITH (request_id = %s)", "report")

    with Load(cluster), contextlib.closing(FailoverClient(announcer.followers, threading.Event())) as client:
        with announcer.hold_work(call_report) as report:
            master.query("SELECT enqueue('write_report')")
            cluster.control("kill a1")
        assert report.result() == 0
        cluster.control("start a1")
        cluster.wait_for_master()
        wait_for_jobs(master)
    assert len(cluster.query_replicas("SELECT * FROM reports")) == 2


def test_node_serves_on_while_it_executes_the_entry_of_a_long_command(cluster, master, announcer):
    node = cluster.get_node("c1")
    with master.connect() as connection, announcer.hold_work(make_report_call(connection), [node]) as report:
        report.result()
        report_index = int(connection.execute("SHOW quorate.commit_index").fetchone()[0])
        for _ in range(150):
            announcer.commit_unrelated_write()
            status = node.get_status()
            assert status["can_serve"] and status["applied_index"] < report_index


def test_handover_leaves_an_announced_job_to_the_successor(cluster, master, announcer):
    with announcer.hold_work(lambda: master.query("SELECT enqueue('write_report')")):
        cluster.control("stop a1")
    wait_for_jobs(successor := cluster.wait_for_master(announcer.followers))
    assert len(successor.query("SELECT * FROM reports")) == 1
    # The first was Announcer's. An entry of the old master would have used a second.
    assert successor.get_metric(PREPARED) == 1


def test_restarted_follower_gets_the_announcement_again(cluster, master, announcer):
    slow_node, node = announcer.followers
    cluster.control("stop c1")
    with announcer.hold_work(lambda: master.query("SELECT enqueue('write_report')"), [slow_node]):
        announcement_count = master.get_metric(ANNOUNCEMENTS)
        cluster.control("start c1")
        wait_for_jobs(master)
        assert master.get_metric(ANNOUNCEMENTS) > announcement_count
        wait_until(lambda: node.get_metric(PREPARED), "c1 has executed the job ahead of its entry")


def test_announced_job_commits_once_after_all_followers_restart(cluster, master, announcer):
    with announcer.hold_work(lambda: master.query("SELECT enqueue('write_report')")):
        for node in announcer.followers:
            cluster.control(f"kill {node.name}")
    for node in announcer.followers:
        cluster.control(f"start {node.name}")
    wait_for_jobs(cluster.wait_for_master())
    assert len(cluster.query_replicas("SELECT * FROM reports")) == 1


def test_cancelled_command_does_not_commit_after_its_announcement(master, announcer):
    with master.connect() as connection, announcer.hold_work(make_report_call(connection)) as report:
        connection.cancel()
        with expect_sqlstate("57014", "40003"):
            report.result()
        connection.execute("INSERT INTO unrelated_rows VALUES (2)")
        assert connection.execute("SELECT count(*) FROM reports").fetchall() == [(0,)]


def test_write_to_reserved_table_stops_at_its_timeout(master, announcer):
    def try_get_definite_error():
        """The error is 40003 if the failure does not commit in time, as on an overloaded machine."""
        with pytest.raises(psycopg.Error) as error:
            writer.execute("UPDATE accounts SET balance = 1")
        assert error.value.sqlstate in ("57014", "40003")
        return error.value.sqlstate == "57014"

    with master.connect() as connection, master.connect() as writer:
        with announcer.hold_work(make_report_call(connection)) as report:
            writer.execute("SET statement_timeout = 100")
            wait_until(try_get_definite_error, "the write fails with 57014")
            writer.execute("RESET statement_timeout")
            writer.execute("INSERT INTO unrelated_rows VALUES (2)")
        report.result()
    assert master.query("SELECT accounts.balance, reports.balance FROM accounts, reports") == [(0, 0)]


def test_follower_keeps_an_announced_command_through_a_backlog_of_records(cluster, master, announcer):
    follower = cluster.get_node("c1")
    with master.connect() as connection:
        with (announcer.hold_work(make_report_call(connection)) as report,
              suspend_thread(cluster.get_process_id(follower), "apply")):
            master.query("SELECT enqueue('ignore_blob', zeroblob(3000000))")
            for _ in range(20):  # Outlasts the follower's link delay.
                announcer.commit_unrelated_write()
        report.result()
    wait_for_second_prepared_attempt([follower])
