"""Most voters of a single site restart beside a running one."""

from support.membership import restart_followers_after_removal
from support.waiting import wait_until


def test_single_site_restarts_although_its_file_lists_a_removed_node(deploy):
    followers = restart_followers_after_removal(deploy("a1", "a2", "a3", "a4"))
    wait_until(lambda: all(node.is_healthy() for node in followers), "the followers serve")
    followers[0].query("CREATE TABLE receipts (id INTEGER)")
