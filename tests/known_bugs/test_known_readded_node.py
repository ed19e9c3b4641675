"""A known issue of a node that is removed and added again. The test states the right behavior, and fails."""

import contextlib

import psycopg
import pytest

from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_session_that_has_lost_its_temporary_table_writes_no_permanent_one(deploy):
    deployment = deploy("a1", "b1", "c1", "d1")
    deployment.start_nodes()
    member, removed = deployment.nodes[0], deployment.nodes[-1]
    member.query("CREATE TABLE receipts AS SELECT 1 AS id")
    with removed.connect() as connection:
        connection.execute("CREATE TEMP TABLE receipts (id INT)")
        deployment.run_command("remove-node", "--node", removed.name)
        wait_until(lambda: not member.query("SELECT 1 FROM pg_class WHERE relpersistence = 't'"),
                   "the removed node's table is dropped")
        deployment.run_command("add-node", "--node", removed.name)
        wait_until(removed.is_healthy, "the node can serve again")
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute("DELETE FROM receipts")
    assert member.query("TABLE receipts") == [(1,)]
