"""A session can outlive the removal of its node, if that node is added again without a restart."""

import contextlib
import time

import psycopg

from support.waiting import wait_until


def test_write_of_a_temporary_table_reaches_no_permanent_one(deploy):
    deployment = deploy("a1", "b1", "c1", "d1")
    deployment.start_nodes()
    member, removed = deployment.nodes[0], deployment.nodes[-1]
    member.query("CREATE TABLE receipts AS SELECT 1 AS id")
    with removed.connect() as connection:
        connection.execute("CREATE TEMP TABLE receipts (id INT)")
        deployment.run_command("remove-node", "--node", removed.name)
        time.sleep(3)  # Each node looks for abandoned temporary tables once a second.
        deployment.run_command("add-node", "--node", removed.name)
        wait_until(removed.is_healthy, "the node can serve again")
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute("DELETE FROM receipts")
    assert member.query("TABLE receipts") == [(1,)]
