"""The data of releases before e1da65a needs a program that `make upgrade-program` builds."""

import contextlib

import pytest

from support.upgrade_database import UPGRADE_PROGRAM, deploy_fixture_cluster, extract_fixture

MODULES_FOR_PLAIN_BUILD = ("version_4", "version_5", "versions", "fingerprints", "data_of_defects")


@pytest.fixture(autouse=True, scope="module")
def require_upgrade_program(request):
    if not UPGRADE_PROGRAM.exists() and not request.module.__name__.endswith(MODULES_FOR_PLAIN_BUILD):
        pytest.skip("needs `make upgrade-program`")


@pytest.fixture
def deploy_fixture(deploy, tmp_path):
    with contextlib.ExitStack() as stack:
        def deploy_nodes(name):
            is_cluster = "cluster" in name
            deployment = stack.enter_context(deploy_fixture_cluster(tmp_path)) if is_cluster else deploy()
            extract_fixture(name, deployment.config_file.parent)
            return deployment

        yield deploy_nodes


@pytest.fixture
def plain_build(monkeypatch, tmp_path):
    monkeypatch.setenv("QUORATE_UPGRADE_PROGRAM", str(tmp_path / "missing"))
