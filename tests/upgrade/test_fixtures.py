"""Files that earlier releases wrote must keep opening. Never regenerate one to make a test pass."""

import tarfile
from pathlib import Path

import pytest

from support.sample_database import check_sample_database


def list_fixtures(kind):
    return sorted(path.name for path in Path(__file__).parent.glob(f"{kind}_*.tar.xz"))


def extract_fixture(name, directory):
    with tarfile.open(Path(__file__).with_name(name)) as archive:
        archive.extractall(directory)


@pytest.mark.parametrize("fixture_name", list_fixtures("data_directory"))
def test_data_directory_opens_and_replays_its_log(deploy, fixture_name):
    deployment = deploy()
    [node] = deployment.nodes
    extract_fixture(fixture_name, node.data_directory.parent)
    deployment.start_nodes()
    assert "has other effects here" not in node.read_log()
    check_sample_database(node)


@pytest.mark.parametrize("fixture_name", list_fixtures("backup"))
def test_backup_and_archive_restore(deploy, tmp_path, fixture_name):
    extract_fixture(fixture_name, tmp_path)
    check_sample_database(deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive"))
