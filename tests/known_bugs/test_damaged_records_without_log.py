"""In an upgrade, every node has damaged records, one cannot open them, and no log can rebuild them."""

import os

import pytest

from support.damaged_records import start_upgrade_with_damaged_records
from support.waiting import wait_until


@pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ, reason="needs QUORATE_PREVIOUS_BINARY")
@pytest.mark.xfail(reason="known issue")
def test_every_node_serves(deploy):
    deployment = deploy("a1", "b1", "c1")
    command_with_new_result = "INSERT INTO notes VALUES ('a'::char(3)::bytea::text)"
    start_upgrade_with_damaged_records(deployment, (0.3, 0, 0.6), [command_with_new_result])
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "the nodes serve", timeout_s=20)
