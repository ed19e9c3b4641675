"""Files that earlier releases wrote must keep opening. Never regenerate one to make a test pass."""

import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from support.deployment import run_quorate
from support.sample_database import check_sample_database
from support.upgrade_database import (CLUSTER_NODE_NAMES, check_log_tail, check_upgrade_database,
                                      deploy_fixture_cluster, extract_fixture, hash_stored_data,
                                      write_upgrade_database)
from support.waiting import wait_until


@pytest.fixture
def earlier_binary():
    return Path(os.environ.get("QUORATE_EARLIER_BINARY") or pytest.skip("QUORATE_EARLIER_BINARY is not set"))


def deploy_fixture(deploy, name):
    deployment = deploy()
    extract_fixture(name, deployment.config_file.parent)
    return deployment


@pytest.fixture
def fixture_cluster(request, tmp_path):
    extract_fixture(getattr(request, "param", "stopped_cluster_2"), tmp_path)
    with deploy_fixture_cluster(tmp_path) as deployment:
        yield deployment
    print(*(node.read_log() for node in deployment.nodes), sep="\n")


def check_nodes_refuse_to_start(deployment):
    expected_hashes = hash_stored_data(deployment.nodes)
    processes = [deployment.start_node(node) for node in deployment.nodes]
    for node, process in zip(deployment.nodes, processes):
        assert process.wait(timeout=60) == 1
        assert "start the earlier release on all nodes" in node.read_log()
    assert hash_stored_data(deployment.nodes) == expected_hashes


def test_stopped_node_opens_whole(deploy):
    deployment = deploy_fixture(deploy, "stopped_node_2")
    deployment.start_nodes()
    deployment.run_command("verify")
    assert 'index "people_by_email" is no longer unique' in deployment.nodes[0].read_log()
    check_upgrade_database(deployment.nodes[0], has_pending_job=False)


def test_upgrade_survives_crashes(deploy):
    deployment, reference = (deploy_fixture(deploy, "stopped_node_2") for _ in range(2))
    [node] = deployment.nodes
    delay_s = 0.001
    while "replayed the log" not in node.read_log():
        node.log_file.write_text("")
        process = deployment.start_node(node)
        while not any(text in node.read_log() for text in ("upgrading", "replayed the log")):
            assert process.poll() is None
            time.sleep(0.001)
        time.sleep(delay_s)
        deployment.kill_node(node)
        delay_s *= 1.5
    query = "SELECT name, sql FROM sqlite_schema"
    deployment.start_nodes()
    reference.start_nodes()
    assert node.query(query) == reference.nodes[0].query(query)
    check_upgrade_database(node, has_pending_job=False)


def test_cluster_stopped_at_different_indexes_opens_whole(fixture_cluster):
    deployment = fixture_cluster
    deployment.start_nodes()
    assert "receiving a snapshot" in deployment.nodes[0].read_log()
    # Three logs have index 177, so it may have committed if another site's disks were rolled back.
    logs = "".join(node.read_log() for node in deployment.nodes)
    executed_ranges = re.findall(r"executing the earlier release's log from index (\d+ to \d+)", logs)
    assert set(executed_ranges) == {"177 to 177"}
    assert not any("which never committed" in node.read_log() for node in deployment.nodes)
    check_upgrade_database(deployment.nodes[0], has_pending_job=True)

    emptied_node = deployment.nodes[-1]  # Its neighbor's log begins with the earlier release's commands.
    deployment.kill_node(emptied_node)
    shutil.rmtree(emptied_node.data_directory)
    deployment.start_node(emptied_node)
    wait_until(emptied_node.is_healthy, "the emptied node has caught up")
    assert not re.search("has other effects|has diverged", emptied_node.read_log())
    assert "6 nodes have the same contents" in deployment.run_command("verify")


@pytest.mark.parametrize("fixture_cluster", ["deposed_cluster_2", "deposed_cluster_3"], indirect=True)
def test_tail_that_cannot_have_committed_is_set_aside(fixture_cluster):
    fixture_cluster.start_nodes()
    [node] = [node for node in fixture_cluster.nodes if "which never committed" in node.read_log()]
    assert list(node.data_directory.glob("damaged/tail-*/*.log"))
    assert node.query("SELECT * FROM names") == [("acknowledged",)]
    assert "6 nodes have the same contents" in fixture_cluster.run_command("verify")


def test_node_without_its_peers_changes_nothing(fixture_cluster):
    deployment = fixture_cluster
    node = deployment.nodes[-1]
    expected_hashes = hash_stored_data([node])
    deployment.start_node(node)
    wait_until(lambda: "waiting for the other nodes" in node.read_log(), "the node waits")
    deployment.stop_node(node)
    assert hash_stored_data([node]) == expected_hashes


def test_log_tail_is_executed(deploy):
    deployment = deploy_fixture(deploy, "crashed_node_2")
    deployment.start_nodes()
    check_upgrade_database(deployment.nodes[0], has_pending_job=True)
    check_log_tail(deployment.nodes[0])


@pytest.mark.parametrize("fixture_cluster", ["crashed_cluster_2"], indirect=True)
def test_log_tail_of_a_cluster_is_executed(fixture_cluster):
    fixture_cluster.start_nodes()
    check_upgrade_database(fixture_cluster.nodes[0], has_pending_job=True)
    check_log_tail(fixture_cluster.nodes[0])
    assert "6 nodes have the same contents" in fixture_cluster.run_command("verify")


def test_log_tail_with_a_changed_result_is_refused(deploy, tmp_path):
    deployment = deploy_fixture(deploy, "changed_node_2")
    check_nodes_refuse_to_start(deployment)
    assert "with the earlier release" in deployment.run_command(
        "backup", "--node", "a1", "--data-dir", deployment.nodes[0].data_directory,
        "--output", tmp_path / "backup", expected_exit_code=1)


def test_backup_restores_whole_and_exports(deploy, tmp_path):
    extract_fixture("backup_2", tmp_path)
    deployment = deploy("a1", "b1", "c1")
    node = deployment.start_from_backup(tmp_path / "backup")
    assert "3 nodes have the same contents" in deployment.run_command("verify")
    check_upgrade_database(node, has_pending_job=True)
    run_quorate("export", "--input", tmp_path / "backup", "--output", tmp_path / "export.sqlite")
    totals = subprocess.check_output(["sqlite3", tmp_path / "export.sqlite", "SELECT total FROM totals"])
    assert list(map(float, totals.split())) == [2, 2]


def test_archive_is_executed(deploy, tmp_path):
    extract_fixture("backup_2", tmp_path)
    node = deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    check_upgrade_database(node, has_pending_job=True)
    check_log_tail(node)


def test_archive_with_a_changed_result_is_refused(deploy, tmp_path):
    extract_fixture("changed_node_2", tmp_path)
    deployment = deploy()
    [node] = deployment.nodes
    flags = (tmp_path / "backup", "--archive", tmp_path / "archive")
    output = deployment.restore_node(node, *flags, expected_exit_code=1)
    assert "at index 4 has other effects" in output and "With the earlier release" in output
    assert deployment.start_from_backup(*flags, "--until-index", 3).query("SELECT * FROM names") == [("a",)]


def test_files_with_payload_version_1(deploy, tmp_path):
    check_nodes_refuse_to_start(deploy_fixture(deploy, "data_directory_1"))  # Its log has a failed command.
    extract_fixture("backup_1", tmp_path)
    node = deploy().start_from_backup(tmp_path / "backup")
    assert node.query("SELECT balance FROM accounts WHERE name = 'first'") == [(2,)]


def test_earlier_release_folds_the_logs_of_a_crashed_cluster(deploy, earlier_binary):
    deployment = deploy(*CLUSTER_NODE_NAMES)
    deployment.start_nodes(earlier_binary)
    write_upgrade_database(deployment.nodes[0], has_pending_job=False)
    deployment.nodes[0].query("UPDATE people SET email = lower('Ö') WHERE id = 3")
    for node in deployment.nodes:
        deployment.kill_node(node)
    check_nodes_refuse_to_start(deployment)
    deployment.start_nodes(earlier_binary)
    wait_until(lambda: all(node.get_status()["pending_job_count"] == 0 for node in deployment.nodes),
               "no job is pending")
    for node in deployment.nodes:
        deployment.stop_node(node)
    deployment.start_nodes()
    assert not any("a snapshot" in node.read_log() for node in deployment.nodes)
    check_upgrade_database(deployment.nodes[0], has_pending_job=False)


def test_earlier_release_folds_an_archive(deploy, tmp_path, earlier_binary):
    extract_fixture("backup_1", tmp_path)
    deployment = deploy()
    flags = ["--config", deployment.config_file, "--node", "a1", "--data-dir", "scratch"]
    for command in ("restore --input backup --archive archive", "backup --output folded"):
        subprocess.run([earlier_binary, *command.split(), *flags], cwd=tmp_path, check=True)
    check_sample_database(deployment.start_from_backup(tmp_path / "folded"))
