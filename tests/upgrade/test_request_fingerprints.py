"""The fingerprints that a release has stored must keep matching: a retry returns its first result."""

import pytest

from support.recorded_requests import send_recorded_requests
from support.upgrade_database import UPGRADE_PROGRAM


@pytest.mark.parametrize("payload_version", [2, 3, 4, 5])
def test_retry_of_each_form_returns_its_first_result(deploy_fixture, payload_version):
    if payload_version < 4 and not UPGRADE_PROGRAM.exists():
        pytest.skip("needs the upgrade program")
    deployment = deploy_fixture(f"fingerprints_node_{payload_version}")
    deployment.start_nodes()
    [node] = deployment.nodes
    expected_outcomes = dict(node.query("SELECT name, outcome FROM outcomes"))
    assert len(expected_outcomes) > 75
    assert send_recorded_requests(node, list(expected_outcomes)) == expected_outcomes
    assert node.query("SELECT count(*) FROM attempts") == [(0,)]
