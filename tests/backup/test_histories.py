"""The archiver and a restore join two logs only if they have the same term at the same index."""

import re
import shutil
import subprocess

import pytest

from support.cluster import BINARY
from support.uncommitted_tail import write_uncommitted_tail
from support.waiting import wait_until


def insert_numbers(node, values):
    for value in values:
        node.query("INSERT INTO numbers VALUES (%s)", value)


def back_up_stopped_node(deployment, node, output_directory):
    """Returns the term and the commit index that the subcommand prints."""
    output = deployment.run_command("backup", "--node", node.name, "--data-dir", node.data_directory,
                                    "--output", output_directory)
    index, term = re.search(r"commit index (\d+), term (\d+)", output).groups()
    return int(term), int(index)


@pytest.mark.parametrize("new_write_count", [2, 20])
def test_archiver_exits_if_its_cluster_uses_archived_indexes_again(deploy, tmp_path, new_write_count):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query("CREATE TABLE numbers (value INTEGER)")
    deployment.stop_node(node)
    shutil.copytree(node.data_directory, tmp_path / "copy")
    deployment.start_nodes()
    with deployment.run_archiver(tmp_path / "archive"):
        insert_numbers(node, range(10))
    deployment.kill_node(node)
    shutil.rmtree(node.data_directory)
    (tmp_path / "copy").rename(node.data_directory)
    deployment.start_nodes()
    insert_numbers(node, range(new_write_count))

    expected_segments = sorted((tmp_path / "archive").iterdir())
    result = subprocess.run([BINARY, "archive", "--config", deployment.config_file, "--output",
                             tmp_path / "archive"], capture_output=True, text=True, timeout=30)
    assert result.returncode == 1 and "has lost commits that the archive holds" in result.stderr
    assert sorted((tmp_path / "archive").iterdir()) == expected_segments


def test_uncommitted_tail_is_neither_joined_to_an_archive_nor_chosen_as_survivor(deploy, tmp_path):
    deployment = deploy("a1", "a2", "b1", "b2", "c1", "c2")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE numbers (value INTEGER)")
    deployment.run_command("verify")
    master = write_uncommitted_tail(deployment, "INSERT INTO numbers VALUES (-1)", write_count=8)
    stale_position = back_up_stopped_node(deployment, master, tmp_path / "stale")

    others = [node for node in deployment.nodes if node is not master]
    for node in others:
        deployment.start_node(node)
    wait_until(lambda: all(node.is_healthy() for node in others), "the other nodes serve")
    insert_numbers(others[0], [0])
    deployment.stop_node(others[0])
    # docs/operations.md, "Lose a majority": the highest term comes before the highest index.
    current_position = back_up_stopped_node(deployment, others[0], tmp_path / "current")
    assert current_position > stale_position and current_position[1] < stale_position[1]

    deployment.start_node(others[0])
    wait_until(lambda: all(node.is_healthy() for node in others), "the other nodes serve")
    with deployment.run_archiver(tmp_path / "archive"):
        insert_numbers(others[0], range(1, 20))
    restored = deploy()
    assert "another history" in restored.restore_node(restored.nodes[0], tmp_path / "stale", "--archive",
                                                      tmp_path / "archive", expected_exit_code=1)
    node = restored.start_from_backup(tmp_path / "current", "--archive", tmp_path / "archive")
    assert node.query("SELECT value FROM numbers ORDER BY value") == [(value,) for value in range(20)]


def test_node_with_a_discarded_history_is_not_copied(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1", "d1")
    *voters, non_voter = deployment.nodes
    with deployment.config_file.open("a") as file:
        file.write("voter = false\n")
    deployment.start_nodes()
    non_voter.query("CREATE TABLE numbers (value INTEGER)")
    for node in deployment.nodes:
        deployment.stop_node(node)
        shutil.copytree(node.data_directory, tmp_path / node.name)
    deployment.start_nodes()
    insert_numbers(non_voter, range(50))
    for node in deployment.nodes:
        deployment.stop_node(node)
    for node in voters:
        shutil.rmtree(node.data_directory)
        (tmp_path / node.name).rename(node.data_directory)
        deployment.start_node(node)
    wait_until(lambda: all(node.is_healthy() for node in voters), "the voters serve")
    insert_numbers(voters[0], [-1])
    deployment.start_node(non_voter)
    wait_until(lambda: (non_voter.get_status() or {}).get("alarm"), "the non-voter raises an alarm")
    assert "another history" in deployment.run_command("backup", "--node", non_voter.name, "--output",
                                                       tmp_path / "backup", expected_exit_code=1)


def test_restored_directory_is_copied_before_its_first_start(deploy, tmp_path):
    deployment, restored = deploy(), deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE numbers AS SELECT 1 AS value")
    deployment.run_command("backup", "--output", tmp_path / "first")
    restored.restore_node(restored.nodes[0], tmp_path / "first")
    back_up_stopped_node(restored, restored.nodes[0], tmp_path / "second")
    assert deploy().start_from_backup(tmp_path / "second").query("SELECT * FROM numbers") == [(1,)]
