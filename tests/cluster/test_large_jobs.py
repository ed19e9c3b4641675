"""Jobs that each fit the limit on changed pages, but not together."""

from support.load import wait_for_jobs
from support.sql import make_series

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
