"""Writes and jobs that wait for an idle holder of a lock do not stop other clients."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.sql import expect_sqlstate, make_series
from support.waiting import wait_until

JOB_COUNT = 35_000  # More than the window of the job scheduler.
WRITER_COUNT = 140  # More than the connections that a node may pause.


@pytest.fixture
def three_sites(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--near-round-trip-ms", "1",
                            "--far-round-trip-ms", "4")
    cluster.wait_for_master_in("a").query("""CREATE TABLE counters (id INT PRIMARY KEY, n INT);
                                             INSERT INTO counters VALUES (1, 0), (2, 0)""")
    return cluster


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_node_loses_its_locks_while_its_commit_waits(three_sites, fault):
    master = three_sites.get_node("a1")
    with (ThreadPoolExecutor(1) as pool, master.connect() as holder,
          three_sites.get_node("b1").connect() as writer):
        holder.execute("BEGIN; SET LOCAL lock_timeout = '20s'")
        holder.execute("SELECT * FROM counters WHERE id = 2 FOR UPDATE")
        writer.execute("BEGIN; SELECT * FROM counters WHERE id = 1 FOR UPDATE; UPDATE counters SET n = 1")
        commit = pool.submit(writer.execute, "COMMIT")
        wait_until(lambda: master.get_metric("quorate_lock_waiters") == 1, "the COMMIT waits")
        three_sites.control(f"{fault} b1")
        try:
            master.query("SET lock_timeout = '20s'; SELECT * FROM counters WHERE id = 1 FOR UPDATE")
        finally:
            holder.execute("ROLLBACK")
            if fault == "pause":
                three_sites.control("resume b1")
        if fault == "pause":
            with expect_sqlstate("40001"):
                commit.result()
        assert commit.exception()
    assert master.query("SELECT sum(n) FROM counters") == [(0,)]


def test_jobs_behind_a_holder_stop_neither_it_nor_other_jobs(three_sites):
    master = three_sites.get_node("a1")
    master.query("CREATE PROCEDURE increment(k INT) AS $$ UPDATE counters SET n = n + 1 WHERE id = :k $$")
    query = "SELECT n FROM counters ORDER BY id"
    with master.connect() as holder, holder.transaction():
        holder.execute("SELECT * FROM counters WHERE id = 1 FOR UPDATE")
        master.query(f"SELECT count(enqueue('increment', 1)) FROM ({make_series(JOB_COUNT)}) s")
        master.query("SELECT enqueue('increment', 2)")
        wait_until(lambda: master.query(query)[1] == (1,), "the job of the free row has run")
        assert master.query(query)[0] == (0,)
    wait_until(lambda: not master.query("SELECT id FROM quorate_jobs LIMIT 1"), "all jobs have run")
    assert three_sites.query_replicas(query) == [(JOB_COUNT,), (1,)]


def test_writes_behind_a_holder_do_not_count_as_overload(three_sites):
    master, node = three_sites.get_node("a1"), three_sites.get_node("b1")

    def increment_row(row_id):
        def try_increment():
            with contextlib.suppress(psycopg.errors.InsufficientResources):
                return node.query(f"UPDATE counters SET n = n + 1 WHERE id = {row_id} RETURNING n")

        return wait_until(try_increment, f"a write of row {row_id} is admitted")

    with ThreadPoolExecutor(WRITER_COUNT) as pool, master.connect() as holder:
        with holder.transaction():
            holder.execute("SET idle_in_transaction_session_timeout = 0")
            holder.execute("SELECT * FROM counters WHERE id = 1 FOR UPDATE")
            writes = [pool.submit(increment_row, 1) for _ in range(WRITER_COUNT)]
            wait_until(lambda: master.get_metric("quorate_lock_waiters") == WRITER_COUNT, "all writes wait")
            time.sleep(0.5)  # A node notices a stall after 0.2 s.
            increment_row(2)
        assert sorted(write.result() for write in writes) == [[(n + 1,)] for n in range(WRITER_COUNT)]
