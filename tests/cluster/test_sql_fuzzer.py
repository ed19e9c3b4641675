"""Random SQL scripts must not stop a node, make it diverge, or break an index or a foreign key.

For a longer run: QUORATE_FUZZER_ROUNDS=200 pytest -n 4 tests/cluster/test_sql_fuzzer.py
"""

import os
import re

import pytest

from support.deployment import run_quorate
from support.random_sql import ScriptGenerator, run_script

SCRIPTS_PER_ROUND = 20
STATEMENTS_PER_SCRIPT = 150
# The classes of errors that a statement causes itself, unlike those of a node's or the cluster's trouble.
STATEMENT_ERROR_CLASSES = ("0A", "21", "22", "23", "25", "2B", "3B", "42", "54", "P0")


def list_orphans(connection, parents):
    return [(table, row) for table, parent in parents.items() for row in connection.execute(
        f"SELECT id, parent FROM {table} NOT INDEXED WHERE parent IS NOT NULL "
        f"AND parent NOT IN (SELECT id + 0 FROM {parent} NOT INDEXED)")]


@pytest.mark.parametrize("round_index", range(int(os.environ.get("QUORATE_FUZZER_ROUNDS", "2"))))
def test_random_scripts_leave_all_nodes_equal_and_consistent(start_cluster, round_index):
    cluster = start_cluster("--layout", "1,1,1", "--no-emulation")
    process_ids = [cluster.get_process_id(node) for node in cluster.nodes]
    log_sizes = [len(node.read_log()) for node in cluster.nodes]
    failure_count = 0
    for seed in range(round_index * SCRIPTS_PER_ROUND, (round_index + 1) * SCRIPTS_PER_ROUND):
        generator = ScriptGenerator(seed, prefix=f"seed{seed}_")
        with cluster.nodes[seed % len(cluster.nodes)].connect() as connection:
            failures = run_script(connection, generator.make_script(STATEMENTS_PER_SCRIPT))
            assert [(statement, error) for statement, error in failures
                    if not error.sqlstate.startswith(STATEMENT_ERROR_CLASSES)] == [], f"seed {seed}"
            assert list_orphans(connection, generator.parents) == []
        failure_count += len(failures)

    assert failure_count < SCRIPTS_PER_ROUND * STATEMENTS_PER_SCRIPT / 2
    assert "3 nodes have the same" in run_quorate("verify", "--config", cluster.config_file)
    assert [cluster.get_process_id(node) for node in cluster.nodes] == process_ids
    for node, log_size in zip(cluster.nodes, log_sizes):
        assert not re.findall(".*(?:restart|discard|damaged|diverge|corrupt).*", node.read_log()[log_size:])
