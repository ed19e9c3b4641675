"""A file copy whose first start is the upgrade serves only pages that a peer has confirmed."""

import pytest

from support.mixed_copy import BALANCE_QUERY, replace_by_copy, update_balances
from support.small_disk import try_query
from support.upgrade_database import LAST_UPGRADE_PROGRAM
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(not LAST_UPGRADE_PROGRAM.exists(), reason="needs the upgrade program")


@pytest.mark.parametrize("are_peers_copies", [False, True])
@pytest.mark.parametrize("is_mixed", [False, True])
def test_copy_serves_only_current_rows(deploy, is_mixed, are_peers_copies):
    deployment = deploy("a1", "b1", "c1")
    *peers, copied_node = deployment.nodes
    earlier_bytes = update_balances(deployment)
    replace_by_copy(copied_node, earlier_bytes if is_mixed else b"")
    for peer in peers if are_peers_copies else []:
        replace_by_copy(peer)
    deployment.set_keys(preferred_master_site="c")
    deployment.start_nodes()
    for node in deployment.nodes:
        assert wait_until(lambda: try_query(node, BALANCE_QUERY), f"{node.name} serves") == [(101,)]
