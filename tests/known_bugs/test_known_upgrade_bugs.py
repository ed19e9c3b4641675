"""Known issues of the upgrade from release 0.4.0. Each test states the right behavior, and fails."""

from pathlib import Path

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


def measure_upgrade_ticks(deployment, table_count):
    """Returns the CPU time of the upgrade, in clock ticks."""
    [node] = deployment.nodes
    deployment.start_nodes(LAST_UPGRADE_PROGRAM)
    for index in range(table_count):
        node.query(f"CREATE TABLE table_{index} (a TEXT UNIQUE, b TEXT UNIQUE, c TEXT UNIQUE, d TEXT UNIQUE);"
                   f"INSERT INTO table_{index} DEFAULT VALUES")
    deployment.stop_node(node)
    deployment.start_node(node)
    wait_until(node.is_healthy, "the upgrade ends", 300)
    fields = Path(f"/proc/{deployment.get_process_id(node)}/stat").read_text().split()
    return int(fields[13]) + int(fields[14])


def test_upgrade_time_is_linear_in_the_number_of_tables(deploy):
    assert measure_upgrade_ticks(deploy(), 480) < 12 * measure_upgrade_ticks(deploy(), 60)
