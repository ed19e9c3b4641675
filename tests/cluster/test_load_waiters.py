"""A write that waits for a large COPY takes no worker and no room from other work, and does not poll."""

import contextlib
import time

import pytest

from support.long_changes import SMALL_FLAGS
from support.sql import receive_outcomes, send_commands
from support.waiting import wait_until

LOADED_DATA = "".join(f"{row_id}\t{'x' * 50_000}\n" for row_id in range(1, 101))


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", *SMALL_FLAGS)
    cluster.wait_for_master().query("""
        CREATE TABLE items (id INTEGER, note TEXT);
        CREATE TABLE others (id INTEGER);
        CREATE SEQUENCE attempts;
        CREATE PROCEDURE add_item() AS $$ INSERT INTO items VALUES (-nextval('attempts'), '') $$;
        CREATE PROCEDURE add_other() AS $$ INSERT INTO others VALUES (1) $$""")
    return cluster


def find_follower(cluster):
    return next(node for node in cluster.nodes if node != cluster.wait_for_master())


def load_items(connection):
    with connection.cursor().copy("COPY items FROM STDIN") as copy:
        copy.write(LOADED_DATA)


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK", "handover"])
def test_waiting_jobs_leave_the_window_and_all_run_afterwards(cluster, end):
    job_count = 40_000  # More than the window holds.
    master = cluster.wait_for_master()
    with find_follower(cluster).connect(autocommit=False) as loader:
        load_items(loader)
        master.query(f"SELECT count(enqueue('add_item')) FROM generate_series(1, {job_count})")
        master.query("SELECT enqueue('add_other')")
        wait_until(lambda: master.query("SELECT 1 FROM others"), "the job of another table has run")
        wait_until(lambda: master.get_metric("quorate_oldest_job_age_seconds") > 0,
                   "the gauge has the waiting jobs")
        if end == "handover":
            cluster.control(f"stop {master.name}")
            cluster.control(f"start {master.name}")
            master = cluster.wait_for_master()
        loader.rollback() if end == "ROLLBACK" else loader.commit()
    wait_until(lambda: master.query("SELECT count(*) FROM items WHERE id < 0") == [(job_count,)],
               "all jobs have run")


def test_waiting_commands_neither_poll_nor_fill_the_window(cluster):
    master, follower = cluster.wait_for_master(), find_follower(cluster)
    with contextlib.ExitStack() as stack:
        loader = stack.enter_context(follower.connect(autocommit=False))
        waiters = [stack.enter_context(follower.connect()) for _ in range(200)]
        load_items(loader)
        for index, waiter in enumerate(waiters):
            send_commands(waiter, ["CALL add_item()"] * 2)
            if index % 20 == 19:  # Until the master has set them aside, they are load like any other.
                count = 2 * (index + 1)
                wait_until(lambda count=count: master.get_metric("quorate_master_queued_tasks") >= count,
                           "the master has the writes")
                follower.query("CALL add_other()")
        time.sleep(1)
        assert follower.get_metric("quorate_write_window") == 0
        follower.query("CREATE TABLE unrelated (id INTEGER)")
        loader.commit()
        assert {outcome.sqlstate for waiter in waiters for outcome in receive_outcomes(waiter, 2)} == {None}
    # Each attempt draws a value. One that polled would have drawn about 20.
    assert master.query("SELECT count(*), -min(id) < 3 * count(*) FROM items WHERE id < 0") == [(400, True)]


def test_large_waiting_commands_leave_room_for_the_load(cluster):
    follower = find_follower(cluster)
    with contextlib.ExitStack() as stack:
        loader = stack.enter_context(follower.connect(autocommit=False, options="-c statement_timeout=30s"))
        waiters = [stack.enter_context(follower.connect()) for _ in range(6)]
        load_items(loader)
        for waiter in waiters:  # Together they pass the node's bound on outstanding bytes.
            send_commands(waiter, [f"INSERT INTO items VALUES (0, '{'x' * 2**20}')"])
        wait_until(lambda: follower.get_metric("quorate_outstanding_writes") >= 4, "the writes wait")
        load_items(loader)
        loader.commit()
        sqlstates = [receive_outcomes(waiter, 1)[0].sqlstate for waiter in waiters]
    assert None in sqlstates and set(sqlstates) <= {None, "53000"}
    assert follower.query("SELECT count(*) FROM items") == [(200 + sqlstates.count(None),)]
