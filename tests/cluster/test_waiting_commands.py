"""A command that waits on the master, for followers or for a reservation, stops without an effect."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.processes import suspend_thread
from support.sql import expect_sqlstate, make_series
from support.waiting import TIMEOUT_SCALE, wait_until

SCHEMA = """
CREATE TABLE accounts (balance INTEGER);
CREATE TABLE reports (total INTEGER);
CREATE TABLE events (id INTEGER);
INSERT INTO accounts VALUES (0);
"""
ROW_COUNT = 10_000_000
LONG_INSERT = ("INSERT INTO reports SELECT balance + "
               f"(SELECT max(i) FROM ({make_series(ROW_COUNT)})) FROM accounts")


@pytest.fixture
def master(start_cluster):
    master = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a").wait_for_master_in("a")
    master.query(SCHEMA)
    return master


def start_announced_insert(master, connection, executor):
    """Returns the future of LONG_INSERT once it waits for followers."""
    def is_announced():
        master.query("INSERT INTO events VALUES (1)")
        return master.get_metric("quorate_announcements_total") >= 1

    connection.execute("SET statement_timeout = '1h'")
    insert = executor.submit(connection.execute, LONG_INSERT)
    wait_until(is_announced, "the master announces the command", timeout_s=120 * TIMEOUT_SCALE)
    return insert


def test_cancelled_command_does_not_commit_after_its_announcement(master):
    with master.connect() as connection, ThreadPoolExecutor() as executor:
        insert = start_announced_insert(master, connection, executor)
        connection.cancel()
        with expect_sqlstate("57014", "40003"):
            insert.result()
        connection.execute("INSERT INTO events VALUES (2)")
        assert connection.execute("SELECT count(*) FROM reports").fetchall() == [(0,)]


def test_write_to_reserved_table_stops_at_its_timeout(master):
    with master.connect() as connection, master.connect() as writer, ThreadPoolExecutor() as executor:
        insert = start_announced_insert(master, connection, executor)
        writer.execute("SET statement_timeout = 100")
        with expect_sqlstate("57014"):
            writer.execute("UPDATE accounts SET balance = 1")
        insert.result()
    assert master.query("SELECT balance, total FROM accounts, reports") == [(0, ROW_COUNT)]


def test_follower_keeps_an_announced_command_through_a_backlog_of_records(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--memory-limit", "256MiB")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query(f"{SCHEMA} CREATE PROCEDURE ignore_blob(contents BLOB) AS $$ SELECT 1 $$")
    with master.connect() as connection, ThreadPoolExecutor() as executor:
        insert = start_announced_insert(master, connection, executor)
        with suspend_thread(cluster.get_process_id(follower), "apply"):
            master.query("SELECT enqueue('ignore_blob', zeroblob(3000000))")
            for _ in range(20):  # Outlasts the follower's link delay.
                master.query("INSERT INTO events VALUES (1)")
        insert.result()
    wait_until(lambda: follower.get_metric("quorate_replay_prepared_total"), "c1 uses its preparation")
