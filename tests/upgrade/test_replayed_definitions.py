"""A definition of 2843095 may be in one copy's checkpoint and only in another copy's log."""

import os
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY
from support.upgrade_database import deploy_fixture_cluster
from support.waiting import wait_until

pytestmark = pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ,
                                reason="needs QUORATE_PREVIOUS_BINARY")

CREATE_TABLE = "CREATE TABLE receipts (id INTEGER PRIMARY KEY, amount FLOAT)"
# The comparison of an integer with a float has a new translation.
CREATE_VIEW = "CREATE VIEW large_receipts AS SELECT id, amount FROM receipts WHERE amount - 14 > id"
QUERY = "SELECT id FROM large_receipts"


def get_previous_binary():
    return Path(os.environ["QUORATE_PREVIOUS_BINARY"])


def wait_for_rows(nodes, query, expected_rows):
    for node in nodes:
        wait_until(lambda: node.is_healthy() and node.query(query) == expected_rows,
                   f"{query} gives {expected_rows}")


@pytest.mark.parametrize("has_later_write", [True, False])
def test_replicas_with_different_checkpoints_get_the_same_definitions(tmp_path, has_later_write):
    with deploy_fixture_cluster(tmp_path) as deployment:
        deployment.start_nodes(get_previous_binary())
        first = deployment.nodes[0]
        for statement in (CREATE_TABLE, CREATE_VIEW, "INSERT INTO receipts VALUES (1, 20)"):
            first.query(statement)
        wait_for_rows(deployment.nodes, QUERY, [(1,)])
        for node in deployment.nodes[::2]:
            deployment.stop_node(node)  # Writes a checkpoint.
            deployment.start_node(node, get_previous_binary())
            wait_until(node.is_healthy, "the restarted node serves")
        if has_later_write:
            first.query("INSERT INTO receipts VALUES (2, 10)")
            wait_for_rows(deployment.nodes, "SELECT count(*) FROM receipts", [(2,)])
        for node in deployment.nodes:
            deployment.kill_node(node)

        deployment.start_nodes()
        deployment.run_command("verify")
        first.query("CREATE TABLE notes (note TEXT)")
        wait_for_rows(deployment.nodes, QUERY, [(1,)])
        wait_for_rows(deployment.nodes, "SELECT count(*) FROM receipts", [(1 + has_later_write,)])
        assert not any("other effects" in node.read_log() for node in deployment.nodes)


def test_archive_with_a_view_continues_across_the_upgrade(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    deployment.start_nodes(get_previous_binary())
    node.query(CREATE_TABLE)
    subprocess.run([get_previous_binary(), "backup", "--config", deployment.config_file, "--output", backup],
                   check=True)
    with deployment.run_archiver(archive, binary=get_previous_binary()):
        node.query(CREATE_VIEW)
    deployment.stop_node(node)
    deployment.start_nodes(BINARY)
    with deployment.run_archiver(archive):
        node.query("CREATE TABLE notes (note TEXT)")
        node.query("ALTER TABLE receipts RENAME TO expenses")
        node.query("INSERT INTO expenses VALUES (1, 20)")
    assert deploy().start_from_backup(backup, "--archive", archive).query(QUERY) == [(1,)]


def test_late_non_voter_gets_the_same_definitions(deploy):
    deployment = deploy("a1", "b1", "c1", "d1")
    *voters, non_voter = deployment.nodes
    with deployment.config_file.open("a") as file:
        file.write("voter = false\n")
    deployment.start_nodes(get_previous_binary())
    for statement in (CREATE_TABLE, CREATE_VIEW, "INSERT INTO receipts VALUES (1, 20)"):
        non_voter.query(statement)
    wait_for_rows(deployment.nodes, QUERY, [(1,)])
    deployment.stop_node(non_voter)
    for node in voters:
        deployment.kill_node(node)

    for node in voters:
        deployment.start_node(node)
    wait_until(lambda: any("executing the earlier release's log" in node.read_log() for node in voters),
               "a voter executes its log")
    deployment.start_node(non_voter)
    wait_for_rows(deployment.nodes, QUERY, [(1,)])
    query = "SELECT sql FROM sqlite_schema"
    assert all(node.query(query) == non_voter.query(query) for node in voters)
