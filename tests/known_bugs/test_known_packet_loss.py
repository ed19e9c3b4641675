"""The README's known issue of a path that loses only large packets. Each test states the ideal behavior."""

import contextlib
import secrets

import pytest

from support.packet_loss import drop_large_packets
from support.sql import send_commands
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue")]


def test_master_that_loses_large_packets_is_replaced(start_cluster):
    cluster = start_cluster("--preferred-master-site", "a", needs_emulation=True)
    master = cluster.wait_for_master_in("a")
    master.query("CREATE TABLE items (value TEXT)")
    drop_large_packets(cluster, master)
    with contextlib.closing(master.connect()) as writer:
        send_commands(writer, [f"INSERT INTO items VALUES ('{secrets.token_hex(10_000)}')"])
        others = [node for node in cluster.nodes if node != master]
        wait_until(lambda: cluster.find_master(others), "another voter is master", 8)
