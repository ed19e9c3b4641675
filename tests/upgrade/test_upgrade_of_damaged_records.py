"""Every node has a damaged block of records during an upgrade, and one of them cannot open its store."""

import contextlib
import os

import psycopg
import pytest

from support.cluster import BINARY
from support.damaged_records import start_upgrade_with_damaged_records
from support.waiting import wait_until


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


@pytest.mark.parametrize("first_binary", [None, BINARY], ids=["upgrade", "restart"])
def test_every_node_serves_although_no_log_can_rebuild_it(deploy, first_binary):
    offset_fractions = (0.3, 0, 0.6)
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(log_retention="1MiB")
    padding = [f"DELETE FROM notes WHERE body = '{os.urandom(400_000).hex()}'" for _ in range(30)]
    command_with_new_result = "INSERT INTO notes VALUES ('a'::char(3)::bytea::text); DELETE FROM notes"
    requests = start_upgrade_with_damaged_records(deployment, offset_fractions,
                                                  [command_with_new_result, *padding], first_binary)
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "the nodes serve", timeout_s=60)
    for node in deployment.nodes:
        node.query("INSERT INTO notes VALUES (NULL)")
        assert node.query("SELECT count(body) FROM notes") == [(len(requests),)]
    with deployment.nodes[offset_fractions.index(0)].connect() as connection:
        for request in requests:
            with contextlib.suppress(psycopg.errors.DataCorrupted, psycopg.errors.CannotConnectNow):
                connection.execute(request)
        assert connection.execute("SELECT count(body) FROM notes").fetchall() == [(len(requests),)]
