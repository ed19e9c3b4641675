"""A write that waits for a large COPY takes no worker and no room from other work, and does not poll."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.long_changes import SMALL_FLAGS
from support.sql import expect_sqlstate, receive_outcomes, send_commands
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


def test_first_step_obeys_lock_timeout_while_the_waiters_share_is_full(cluster):
    master = cluster.wait_for_master()
    with (master.connect(autocommit=False) as loader, master.connect() as waiter,
          master.connect(options="-c lock_timeout=50 -c statement_timeout=30s") as other):
        def is_share_full():
            send_commands(other, ["CALL add_item()"])
            return receive_outcomes(other, 1)[0].sqlstate == "53000"

        load_items(loader)
        send_commands(waiter, [f"INSERT INTO items VALUES (0, '{'x' * 4_300_000}')"])
        wait_until(is_share_full, "the large write waits")
        with expect_sqlstate("55P03"):
            load_items(other)
        loader.commit()
        assert receive_outcomes(waiter, 1)[0].sqlstate is None


def test_jobs_run_between_consecutive_loads(cluster):
    job_count, max_load_count = 2000, 100
    master = cluster.wait_for_master()
    is_done = threading.Event()
    end_times = []

    def load_repeatedly():
        with master.connect(autocommit=False) as connection:
            while not is_done.wait(0.1):
                load_items(connection)
                time.sleep(0.2)  # Meanwhile the other loaders begin to wait.
                connection.rollback()
                end_times.append(time.monotonic())

    with ThreadPoolExecutor() as executor, master.connect() as connection:
        loaders = [executor.submit(load_repeatedly) for _ in range(3)]
        try:
            wait_until(lambda: end_times, "a load has ended")
            connection.execute(f"SELECT count(enqueue('add_item')) FROM generate_series(1, {job_count})")
            done_count = 0
            while done_count < job_count and len(end_times) < max_load_count:
                assert not any(loader.done() for loader in loaders)
                # With a job in its window, the scheduler of jobs polls instead of being notified.
                connection.execute("SELECT enqueue_unique('add_other')")
                [(done_count,)] = connection.execute("SELECT count(*) FROM items").fetchall()
                time.sleep(0.05)
        finally:
            is_done.set()
    assert done_count == job_count
