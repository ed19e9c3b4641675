"""Known issues of writes that wait for a lock. Each test states the right behavior, and fails."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.sql import expect_sqlstate, make_series
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


@pytest.fixture
def pool():
    with ThreadPoolExecutor(40) as executor:
        yield executor


@pytest.fixture
def holder(cluster, pool):
    """It closes before `pool`, whose tasks may wait for its locks."""
    with cluster.nodes[-1].connect() as open_connection:
        yield open_connection
        open_connection.execute("ROLLBACK")


def count_waiters(cluster):
    return cluster.wait_for_master().get_metric("quorate_lock_waiters")


def test_large_update_is_not_passed_by_later_holders(cluster, connection, holder, pool, table):
    connection.execute(f"INSERT INTO {table} SELECT i, 'old' FROM ({make_series(1000)}) s")
    claim = f"BEGIN; SELECT id FROM {table} WHERE id = {{}} FOR UPDATE SKIP LOCKED"
    with cluster.nodes[0].connect() as next_holder:
        holder.execute(claim.format(1000))
        update = pool.submit(connection.execute, f"UPDATE {table} SET value = 'new'")
        for row_id in range(999, 979, -1):
            wait_until(lambda: update.done() or count_waiters(cluster), "the UPDATE waits or has ended")
            next_holder.execute(claim.format(row_id))
            holder.execute("ROLLBACK")
            holder, next_holder = next_holder, holder
        is_done = wait_until(lambda: [update.done()] if update.done() or count_waiters(cluster) else None,
                             "the UPDATE waits or has ended")[0]
        holder.execute("ROLLBACK")
    update.result()
    assert is_done


def test_holder_commits_while_large_writes_wait_for_it(cluster, connection, holder, pool, table):
    update = f"UPDATE {table} SET value = %s WHERE id = 1"
    connection.execute(f"INSERT INTO {table} VALUES (1, '')")
    holder.execute(f"BEGIN; SELECT id FROM {table} FOR UPDATE")
    holder.execute(update, ["x" * 20_000])
    writes = []
    for _ in range(40):
        writes.append(pool.submit(cluster.nodes[-1].query, update, "y" * 1_000_000))
        wait_until(lambda: count_waiters(cluster) + sum(write.done() for write in writes) == len(writes),
                   "each write waits or is refused")
        time.sleep(0.1)  # The node learns within 40 ms that the write waits.
    holder.execute("COMMIT")


def test_truncation_of_a_large_table_waits_for_a_table_lock(connection, holder, table):
    connection.execute(f"INSERT INTO {table} SELECT i, repeat('x', 1000) FROM ({make_series(12_000)}) s")
    connection.execute("SET lock_timeout = 50")
    holder.execute(f"BEGIN; LOCK TABLE {table}")
    with expect_sqlstate("55P03"):
        connection.execute(f"TRUNCATE {table}")


def test_write_has_the_lock_timeout_of_its_statement(connection, holder, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'old'); SET statement_timeout = '3s'")
    holder.execute(f"BEGIN; SELECT id FROM {table} FOR UPDATE")
    with expect_sqlstate("55P03"):
        connection.execute(f"SET lock_timeout = 50; UPDATE {table} SET value = 'new'; RESET lock_timeout")


def test_waiting_write_has_a_blocking_process(cluster, connection, holder, pool, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'old')")
    query = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
    holder.execute(f"BEGIN; SELECT id FROM {table} FOR UPDATE")
    update = pool.submit(connection.execute, f"UPDATE {table} SET value = 'new'")
    wait_until(lambda: count_waiters(cluster), "the UPDATE waits")
    rows = cluster.nodes[0].query(query)
    holder.execute("ROLLBACK")
    update.result()
    assert rows == [([holder.info.backend_pid],)]


def test_function_draws_a_value_after_a_session_lock_in_one_batch(connection, unique_name):
    connection.execute(f"""CREATE SEQUENCE {unique_name};
        CREATE FUNCTION {unique_name}() RETURNS INT8 LANGUAGE sql AS $$ SELECT nextval('{unique_name}') $$""")
    connection.execute(f"SELECT pg_advisory_lock(1); SELECT {unique_name}()")
