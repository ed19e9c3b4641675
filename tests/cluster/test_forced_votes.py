"""A write that only one site can execute is not acknowledged until another site holds its effects."""

import contextlib
import math
import os

import psycopg
import pytest

from support.waiting import wait_until


def wait_for_reply(node, statement):
    node.query(statement)


def wait_for_refused_retry(node, statement):
    prefix = "BEGIN; SET LOCAL quorate.request_id = 'first'"

    def is_refused():
        try:
            retry.execute(f"ROLLBACK; {prefix}")
        except psycopg.OperationalError:
            pass
        except psycopg.errors.InvalidParameterValue:
            return True
        return False

    with contextlib.closing(node.connect()) as first, contextlib.closing(node.connect()) as retry:
        first.pgconn.send_query(f"{prefix}; {statement}; COMMIT".encode())
        retry.execute("SET quorate.read_consistency = session")
        wait_until(is_refused, "the retry gets 22023")


@pytest.mark.parametrize("confirm_write", [wait_for_reply, wait_for_refused_retry])
def test_acknowledged_write_survives_the_loss_of_the_only_site_that_executed_it(deploy, defective_mpfr,
                                                                                confirm_write):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a")
    master, refusing, absent = deployment.nodes
    defective_environment = {**os.environ, "LD_PRELOAD": str(defective_mpfr)}
    deployment.start_node(master)
    for node in (refusing, absent):
        deployment.start_node(node, env=defective_environment)
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes)
               and master.get_status()["role"] == "master", "site a has the master")
    master.query("CREATE TABLE factors (value FLOAT)")
    deployment.stop_node(absent)

    confirm_write(master, "INSERT INTO factors VALUES (cos(1::float8))")
    deployment.kill_node(master)
    assert "cannot be dropped" in master.read_log()
    deployment.kill_node(refusing)  # Without site a, the other two recover only if both have restarted.
    for node in (refusing, absent):
        deployment.start_node(node, env=defective_environment)
    for node in (refusing, absent):
        wait_until(node.is_healthy, f"{node.name} serves")
    assert refusing.query("SELECT value FROM factors") == [(math.cos(1),)]
