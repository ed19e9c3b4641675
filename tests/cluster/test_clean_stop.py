"""After SIGTERM a node's checkpoint holds its whole log, so it starts even if commands' results change."""

import pytest

from support.sql import make_series
from support.waiting import wait_until

SCHEMA = """CREATE TABLE factors (value FLOAT);
            CREATE PROCEDURE add_factor() AS $$
              INSERT INTO factors VALUES (cos(1::float8)); SELECT enqueue('add_factor') $$"""
JOB_CHAIN_COUNT = 2000
SIX_NODES = ("a1", "a2", "b1", "b2", "c1", "c2")


def count_factors(node):
    return node.query("SELECT count(*) FROM factors")[0][0]


@pytest.mark.parametrize("node_names, is_simultaneous",
                         [(("a1",), True), (SIX_NODES, True), (SIX_NODES, False)],
                         ids=["one node", "six at once", "six in turn"])
def test_stop_while_jobs_run_leaves_nothing_to_replay(deploy, defective_mpfr, monkeypatch, node_names,
                                                      is_simultaneous):
    deployment = deploy(*node_names)
    processes = [deployment.start_node(node) for node in deployment.nodes]
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "every node can serve")
    node = deployment.nodes[0]
    node.query(SCHEMA)
    node.query(f"SELECT count(enqueue('add_factor')) FROM ({make_series(JOB_CHAIN_COUNT)}) AS ids")
    wait_until(lambda: count_factors(node) > JOB_CHAIN_COUNT, "the jobs run")
    row_count = count_factors(node)
    for group in [processes] if is_simultaneous else [[process] for process in processes]:
        for process in group:
            process.terminate()
        assert [process.wait() for process in group] == [0] * len(group)

    for stopped in deployment.nodes:
        assert "must replay" not in stopped.read_log()
    monkeypatch.setenv("LD_PRELOAD", str(defective_mpfr))
    deployment.start_nodes()
    for restarted in deployment.nodes:
        assert "cannot reproduce" not in restarted.read_log()
    assert count_factors(node) >= row_count
