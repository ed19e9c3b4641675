"""Every node has a damaged block of records during an upgrade, and one of them cannot open its store."""

import os

import pytest

from support.damaged_records import start_upgrade_with_damaged_records
from support.waiting import wait_until


@pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ, reason="needs QUORATE_PREVIOUS_BINARY")
@pytest.mark.parametrize("offset_fractions", [(0.3, 0, 0.6), (0, 0.3, 0.6)])
def test_nodes_recover_from_the_log(deploy, offset_fractions):
    deployment = deploy("a1", "b1", "c1")
    requests = start_upgrade_with_damaged_records(deployment, offset_fractions)
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "the nodes serve", timeout_s=60)
    deployment.run_command("verify")
    with deployment.nodes[1].connect() as connection:
        for request in requests:
            connection.execute(request)
        assert connection.execute("SELECT count(*) FROM notes").fetchall() == [(len(requests),)]
