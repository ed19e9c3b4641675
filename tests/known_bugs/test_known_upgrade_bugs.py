"""A known issue of the upgrade from release 0.4.0. The test states the right behavior, and fails."""

import pytest

from support.mixed_copy import BALANCE_QUERY, replace_by_copy, run_last_release, update_balances
from support.small_disk import try_query
from support.upgrade_database import LAST_UPGRADE_PROGRAM
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue"),
              pytest.mark.skipif(not LAST_UPGRADE_PROGRAM.exists(), reason="needs the upgrade program")]


def test_copy_with_the_latest_checkpoint_does_not_replace_intact_pages(deploy):
    deployment = deploy("a1", "b1", "c1")
    *peers, copied_node = deployment.nodes
    earlier_bytes = update_balances(deployment)
    run_last_release(deployment, "CREATE TABLE notes (body TEXT)")
    deployment.stop_node(copied_node)
    for peer in peers:
        deployment.kill_node(peer)
    replace_by_copy(copied_node, earlier_bytes)
    deployment.start_nodes()
    for node in deployment.nodes:
        assert wait_until(lambda: try_query(node, BALANCE_QUERY), f"{node.name} serves") == [(101,)]
