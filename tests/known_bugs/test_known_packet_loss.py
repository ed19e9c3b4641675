"""The README's known issue of a path with a very small MTU. Each test states the ideal behavior."""

import secrets

import pytest

from support.packet_loss import drop_large_packets

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue")]


def test_write_commits_if_the_master_loses_packets_above_800_bytes(start_cluster):
    cluster = start_cluster("--preferred-master-site", "a", needs_emulation=True)
    master = cluster.wait_for_master_in("a")
    master.query("CREATE TABLE items (value TEXT)")
    with cluster.get_node("b1").connect(options="-c statement_timeout=5s") as writer:
        drop_large_packets(cluster, master, 800)
        writer.execute("INSERT INTO items VALUES (%s)", [secrets.token_hex(10_000)])
