"""Jobs that compete for a memory pool."""

import contextlib

import pytest

from support.load import wait_for_jobs
from support.sql import ENDLESS_QUERY, expect_sqlstate, make_series
from support.waiting import wait_until

ROW_COUNT = 90_000  # About three quarters of the limit.
JOB_COUNT = 100


def test_large_jobs_take_turns(start_cluster):
    [node] = start_cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB").nodes
    node.query(f"""CREATE TABLE caches (id INTEGER PRIMARY KEY, version BIGINT, body TEXT);
                   INSERT INTO caches SELECT i, 1000, '{"x" * 100}' FROM ({make_series(ROW_COUNT)}) AS ids;
                   CREATE PROCEDURE rebuild() AS $$ UPDATE caches SET version = version + 1 $$""")
    node.query(f"SELECT count(enqueue('rebuild')) FROM ({make_series(JOB_COUNT)}) AS ids")
    wait_for_jobs(node)
    assert node.query("SELECT DISTINCT version FROM caches") == [(1000 + JOB_COUNT,)]
    [(execution_count,)] = node.query(
        "SELECT sum(execution_count) FROM quorate_statements WHERE kind = 'job'")
    assert execution_count <= 5 * JOB_COUNT


@pytest.mark.parametrize("statement", [
    f"INSERT INTO images SELECT zeroblob(100000) FROM ({make_series(1000)}) AS ids",
    f"SELECT count(enqueue('exceed_limit')) FROM ({make_series(1_000_000)}) AS ids",
], ids=["changed_pages", "working_memory"])
def test_oversized_work_fails_while_others_hold_memory(start_cluster, statement):
    [node] = start_cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB").nodes
    node.query(f"""CREATE TABLE images (contents BYTEA); CREATE TABLE drafts (contents BYTEA);
                   CREATE PROCEDURE exceed_limit() AS $$ {statement} $$""")
    with contextlib.closing(node.connect(autocommit=False, options="-c statement_timeout=1h")) as holder:
        holder.execute("INSERT INTO drafts VALUES (zeroblob(2500000))")  # Larger than SQLite's own cache.
        holder.pgconn.send_query(f"SELECT randomblob(1000000), ({ENDLESS_QUERY})".encode())
        wait_until(lambda: node.get_metric('quorate_pool_bytes{pool="working"}') > 0, "memory is held")
        with expect_sqlstate("54000"):
            node.query("CALL exceed_limit()")
        node.query("SELECT enqueue('exceed_limit')")
        wait_for_jobs(node)
    assert node.query("SELECT state, left(error, 5) FROM quorate_jobs") == [("failed", "54000")]


@pytest.mark.parametrize("statement", ["SELECT enqueue('measure_blob')", "CALL match_name('José')"])
def test_work_that_fits_commits_while_a_read_holds_a_third_of_the_pool(start_cluster, statement):
    [node] = start_cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB").nodes
    node.query(r"""CREATE TABLE results (value BOOLEAN);
        CREATE PROCEDURE measure_blob() AS $$ INSERT INTO results VALUES (randomblob(24000000) NOTNULL) $$;
        CREATE PROCEDURE match_name(name TEXT) AS $$ INSERT INTO results VALUES (:name ~ '^\w{3,30}') $$""")
    with contextlib.closing(node.connect(options="-c statement_timeout=1h")) as holder:
        holder.pgconn.send_query(f"SELECT randomblob(12000000), ({ENDLESS_QUERY})".encode())
        wait_until(lambda: node.get_metric('quorate_pool_bytes{pool="working"}') > 0, "memory is held")
        node.query(statement)
        wait_for_jobs(node)
        assert node.query("SELECT value FROM results") == [(True,)]
