"""An upgrade waits for the voters that only a log names."""

from support.upgrade_database import deploy_fixture_cluster, extract_fixture
from support.waiting import wait_until


def test_first_node_waits_for_the_voters_that_it_had_added(tmp_path):
    extract_fixture("grown_cluster_3", tmp_path)
    with deploy_fixture_cluster(tmp_path) as deployment:
        first, *others = deployment.nodes[::2]
        deployment.start_node(first)
        wait_until(lambda: any(text in first.read_log() for text in ("waiting for the other", "executing")),
                   "the first node has decided")
        assert "executing" not in first.read_log()
        for node in others:
            deployment.start_node(node)
        wait_until(first.is_healthy, "the first node serves")
        assert first.query("SELECT * FROM names") == [("acknowledged",)]
