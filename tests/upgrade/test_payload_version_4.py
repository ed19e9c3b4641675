"""The files of release e1da65a open whole, and give the answers that it gave."""

import pytest

from support.deployment import run_quorate
from support.typed_database import check_typed_database
from support.upgrade_database import (UPGRADE_PROGRAM, check_log_tail, check_upgrade_database,
                                      extract_fixture, hash_stored_data)
from support.wide_types import check_wide_database

HINT = "build it with `make upgrade-program`"
needs_upgrade_program = pytest.mark.skipif(not UPGRADE_PROGRAM.exists(), reason="needs the upgrade program")


def check_database(deployment, has_pending_job, has_log_tail):
    node = deployment.nodes[0]
    check_wide_database(node, has_pending_job)
    check_upgrade_database(node, has_pending_job)
    check_typed_database(node)
    if has_log_tail:
        check_log_tail(node)
    deployment.run_command("verify")


@pytest.mark.parametrize("kind", ["stopped_node", "stopped_cluster"])
def test_plain_build_opens_stopped_directories(deploy_fixture, plain_build, kind):
    deployment = deploy_fixture(f"{kind}_4")
    deployment.start_nodes()
    check_database(deployment, has_pending_job=kind != "stopped_node", has_log_tail=False)


@needs_upgrade_program
@pytest.mark.parametrize("kind", ["crashed_node", "crashed_cluster"])
def test_crashed_directories_keep_their_answers(deploy_fixture, kind):
    deployment = deploy_fixture(f"{kind}_4")
    deployment.start_nodes()
    check_database(deployment, has_pending_job=True, has_log_tail=True)


def test_plain_build_replays_a_log_with_equal_digests(deploy_fixture, plain_build):
    deployment = deploy_fixture("crashed_node_4")
    deployment.start_nodes()
    check_database(deployment, has_pending_job=True, has_log_tail=True)


def test_plain_build_restores_and_exports_a_backup(deploy, tmp_path, plain_build):
    extract_fixture("backup_4", tmp_path)
    deployment = deploy("a1", "b1", "c1")
    deployment.start_from_backup(tmp_path / "backup")
    check_database(deployment, has_pending_job=True, has_log_tail=False)
    run_quorate("export", "--input", tmp_path / "backup", "--output", tmp_path / "export.sqlite")


@needs_upgrade_program
def test_archive_is_executed(deploy, tmp_path):
    extract_fixture("backup_4", tmp_path)
    deployment = deploy("a1", "b1", "c1")
    deployment.start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    check_database(deployment, has_pending_job=True, has_log_tail=True)


@needs_upgrade_program
def test_log_with_schema_changes_is_replayed(deploy_fixture):
    deployment = deploy_fixture("schema_changes_4")
    deployment.start_nodes()
    assert deployment.nodes[0].query("SELECT * FROM upper_names") == [("ANN",)]


@pytest.mark.parametrize("name", ["stopped_node_2", "stopped_node_3", "crashed_node_3", "schema_changes_4"])
def test_plain_build_changes_nothing_that_it_cannot_upgrade(deploy_fixture, plain_build, tmp_path, name):
    deployment = deploy_fixture(name)
    [node] = deployment.nodes
    expected_hashes = hash_stored_data([node])
    assert deployment.start_node(node).wait(timeout=60) == 1
    assert HINT in node.read_log()
    assert HINT in deployment.run_command("backup", "--node", node.name, "--data-dir", node.data_directory,
                                          "--output", tmp_path / "copy", expected_exit_code=1)
    assert hash_stored_data([node]) == expected_hashes


def test_plain_build_refuses_an_older_backup(deploy, tmp_path, plain_build):
    extract_fixture("backup_3", tmp_path)
    deployment = deploy()
    [node] = deployment.nodes
    assert HINT in deployment.restore_node(node, tmp_path / "backup", expected_exit_code=1)
    assert not node.data_directory.exists()
    assert HINT in run_quorate("export", "--input", tmp_path / "backup", "--output", tmp_path / "export",
                               expected_exit_code=1)
