"""A known issue: nobody drops the temporary objects of a node that is no member."""

import psycopg
import pytest

from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


@pytest.mark.parametrize("operation", ["restore", "remove-node"])
def test_temporary_view_of_a_node_that_is_no_member_is_dropped(deploy, tmp_path, operation):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    member = deployment.nodes[0]
    member.query("CREATE TABLE receipts (id INTEGER)")
    with deployment.nodes[2].connect() as connection:
        connection.execute("CREATE TEMPORARY VIEW recent AS SELECT id FROM receipts")
        if operation == "restore":
            deployment.run_command("backup", "--output", tmp_path / "backup")
            member = deploy("d1").start_from_backup(tmp_path / "backup")
        else:
            deployment.run_command("remove-node", "--node", "c1")

    def try_drop_table():
        try:
            return member.query("DROP TABLE IF EXISTS receipts") == []
        except (psycopg.errors.DependentObjectsStillExist, psycopg.OperationalError):
            return False

    wait_until(try_drop_table, "no temporary view depends on the table", 10)
