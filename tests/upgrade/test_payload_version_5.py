"""The files of release 0.4.0 open whole, also where a logged command has another result now."""

import subprocess

import pytest

from support.deployment import run_quorate
from support.release_0_4_database import LARGE_ROW_COUNT, check_release_database
from support.sample_database import check_sample_database
from support.upgrade_database import (LAST_UPGRADE_PROGRAM, UPGRADE_PROGRAM, check_log_tail,
                                      check_upgrade_database, extract_fixture, hash_stored_data)
from support.waiting import wait_until

needs_upgrade_program = pytest.mark.skipif(not LAST_UPGRADE_PROGRAM.exists(),
                                           reason="needs the upgrade program")


def check_database(deployment, has_pending_job, has_log_tail):
    node = deployment.nodes[0]
    check_release_database(node)
    check_upgrade_database(node, has_pending_job)
    if has_log_tail:
        check_log_tail(node)
    deployment.run_command("verify")


def check_corrected_database(deployment):
    node = deployment.nodes[0]
    check_release_database(node)
    check_sample_database(node)
    assert node.query("SELECT * FROM names") == [("ann",)]
    return deployment.run_command("verify")


@pytest.mark.parametrize("kind", ["stopped_node", "stopped_cluster", "crashed_node"])
def test_plain_build_opens_directories_whose_commands_keep_their_digests(deploy_fixture, plain_build, kind):
    deployment = deploy_fixture(f"{kind}_5")
    deployment.start_nodes()
    check_database(deployment, has_pending_job=kind != "stopped_node", has_log_tail=kind == "crashed_node")


@needs_upgrade_program
def test_crashed_cluster_keeps_its_jobs_and_request_ids(deploy_fixture):
    deployment = deploy_fixture("crashed_cluster_5")
    deployment.start_nodes()
    check_database(deployment, has_pending_job=True, has_log_tail=True)


@needs_upgrade_program
@pytest.mark.parametrize("kind", ["node", "cluster"])
def test_log_with_corrected_commands_keeps_its_results(deploy_fixture, kind):
    deployment = deploy_fixture(f"corrected_{kind}_5")
    deployment.start_nodes()
    assert any("executing the earlier release's log" in node.read_log() for node in deployment.nodes)
    check_corrected_database(deployment)


@needs_upgrade_program
def test_chain_and_archive_with_corrected_commands_restore_to_identical_pages(deploy, tmp_path):
    extract_fixture("corrected_node_5", tmp_path)
    deployment = deploy("a1", "b1", "c1")
    deployment.start_from_backup(tmp_path / "increment", "--archive", tmp_path / "archive")
    assert "a1, b1, c1 have identical pages" in check_corrected_database(deployment)


def test_plain_build_refuses_another_result_and_changes_nothing(deploy_fixture, plain_build):
    deployment = deploy_fixture("truncated_node_5")
    [node] = deployment.nodes
    expected_hashes = hash_stored_data([node])
    assert deployment.start_node(node).wait(timeout=120) == 1
    assert "-0.4.0 can read it, but is missing: build it with `make upgrade-program`" in node.read_log()
    assert hash_stored_data([node]) == expected_hashes


def test_plain_build_restores_and_exports_a_backup(deploy, tmp_path, plain_build):
    extract_fixture("backup_5", tmp_path)
    deployment = deploy()
    deployment.start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    check_database(deployment, has_pending_job=True, has_log_tail=True)
    run_quorate("export", "--input", tmp_path / "backup", "--output", tmp_path / "export.sqlite")


@needs_upgrade_program
@pytest.mark.parametrize("uses_archive", [False, True])
def test_truncate_that_needed_the_collation_of_an_enum_is_replayed(deploy, tmp_path, uses_archive):
    """The log has one that succeeded, and one that failed on an executor without the collation."""
    deployment = deploy()
    if uses_archive:
        extract_fixture("truncated_node_5", tmp_path)
        deployment.start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    else:
        extract_fixture("truncated_node_5", deployment.config_file.parent)
        deployment.start_nodes()
    assert deployment.nodes[0].query("SELECT * FROM invoices, payments") == [(1, "paid", 1)]


def test_uncommitted_load_and_index_and_temporary_table_are_removed(deploy_fixture, plain_build):
    deployment = deploy_fixture("loading_node_5")
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query("INSERT INTO drafts VALUES (1, 'a')")
    node.query("CREATE INDEX documents_by_length ON documents (length(body))")
    query = "SELECT count(*), (SELECT count(*) FROM drafts) FROM documents WHERE length(body) = 100000"
    assert node.query(query) == [(LARGE_ROW_COUNT, 1)]
    wait_until(lambda: node.get_metric("quorate_pending_long_changes") == 0, "the changes have ended")
    assert node.query("SELECT to_regclass('scratch')") == [(None,)]
    deployment.run_command("verify")


@needs_upgrade_program
def test_archive_continues_through_two_upgrades(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    for number, flags in enumerate([{"binary": UPGRADE_PROGRAM}, {"binary": LAST_UPGRADE_PROGRAM}, {}]):
        deployment.start_nodes(**flags)
        if number == 0:
            node.query("CREATE TABLE numbers (number INT)")
            subprocess.run([UPGRADE_PROGRAM, "backup", "--config", deployment.config_file,
                            "--output", tmp_path / "backup"], check=True)
        with deployment.run_archiver(tmp_path / "archive", **flags):
            node.query(f"CREATE VIEW view_{number} AS SELECT sum(number) + {number} AS total FROM numbers")
            node.query(f"INSERT INTO numbers VALUES ({10 ** number})")
        deployment.stop_node(node)
    restored = deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    assert restored.query("SELECT * FROM view_0, view_1, view_2") == [(111, 112, 113)]
