"""/status, /health and /metrics of a running cluster."""

import re

from support.waiting import wait_until


def test_status_describes_the_node(cluster, connection, table):
    master = cluster.wait_for_master()
    index = int(connection.info.parameter_status("quorate.commit_index"))
    for node in cluster.nodes:
        wait_until(lambda: node.get_status()["applied_index"] >= index, f"{node.name} has applied {index}")
        status = node.get_status()
        assert (status["name"], status["site"], status["master"]) == (node.name, node.site, master.name)
        assert status["role"] == ("master" if node == master else "follower")
        assert status["term"] >= 1 and status["commit_index"] >= index and status["pending_job_count"] == 0
        assert node.is_healthy()


def test_metrics_time_the_phases_of_a_command(cluster, table):
    code, text = cluster.wait_for_master().fetch("/metrics")
    assert code == 200
    assert re.search(r'^quorate_phase_seconds_count\{phase="\w+"\} [1-9]', text, re.MULTILINE)
    assert cluster.password not in text and table not in text
