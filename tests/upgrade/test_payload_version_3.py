"""The files of release 2843095 open whole, and give the answers that it gave."""

import pytest

from support.typed_database import check_typed_database
from support.upgrade_database import check_log_tail, check_upgrade_database, extract_fixture


@pytest.fixture
def start_fixture(deploy_fixture):
    def start_nodes(name):
        deployment = deploy_fixture(name)
        deployment.start_nodes()
        return deployment

    return start_nodes


@pytest.mark.parametrize("kind", ["stopped_node", "crashed_node", "stopped_cluster", "crashed_cluster"])
def test_directories_keep_their_answers(start_fixture, kind):
    deployment = start_fixture(f"{kind}_3")
    node = deployment.nodes[0]
    check_upgrade_database(node, has_pending_job=kind != "stopped_node")
    check_typed_database(node)
    if kind.startswith("crashed"):
        check_log_tail(node)
    deployment.run_command("verify")
    assert not any("earlier release's definitions" in node.read_log() for node in deployment.nodes)


@pytest.mark.parametrize("has_archive", [False, True])
def test_backup_and_archive_keep_their_answers(deploy, tmp_path, has_archive):
    extract_fixture("backup_3", tmp_path)
    flags = ("--archive", tmp_path / "archive") if has_archive else ()
    node = deploy().start_from_backup(tmp_path / "backup", *flags)
    check_upgrade_database(node, has_pending_job=True)
    check_typed_database(node)
    if has_archive:
        check_log_tail(node)


@pytest.mark.parametrize("version", [2, 3])
def test_write_that_one_site_has_lost_survives_the_upgrade(start_fixture, version):
    for node in start_fixture(f"rolled_back_cluster_{version}").nodes:
        assert node.query("SELECT * FROM names") == [("acknowledged",)]


def test_log_with_schema_changes_is_replayed(start_fixture):
    assert start_fixture("schema_changes_3").nodes[0].query("SELECT * FROM upper_names") == [("ANN",)]
