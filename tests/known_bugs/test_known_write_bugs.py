"""The README's known issues of refused or delayed writes. Each test states the right behavior."""

import pytest

from support.cluster import Cluster
from support.sql import make_series
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


def test_status_waits_for_a_restarted_voter_that_executes_a_long_job(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    master = wait_until(lambda: Cluster.find_master(deployment.nodes), "a master is elected")
    follower = next(node for node in deployment.nodes if node is not master)
    master.query("CREATE TABLE totals (amount INTEGER); CREATE PROCEDURE rebuild() AS $$ "
                 f"INSERT INTO totals SELECT max(i) FROM ({make_series(25_000_000)}) $$")
    master.query("SELECT enqueue('rebuild')")
    wait_until(lambda: master.get_metric("quorate_announcements_total"), "the job is announced", 20)
    deployment.stop_node(follower)
    deployment.start_node(follower)
    wait_until(lambda: master.query("SELECT * FROM totals"), "the job has committed", 20)
    job_index = master.get_status()["applied_index"]
    deployment.run_command("status", "--wait-seconds", 15)
    assert follower.get_status()["applied_index"] >= job_index
