"""A rollback that nothing can show. See journal/bugs/rollback-of-all-voters.md."""

import pytest

from history.witness_files import remove_witness_files
from support.membership import roll_back_volume, save_volume
from support.waiting import wait_until


@pytest.mark.known_bug
@pytest.mark.xfail(reason="known issue", raises=AssertionError, strict=True)
def test_rebooted_sole_voter_does_not_serve_an_older_volume(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE notes (id INTEGER)")
    image = save_volume(deployment, node, tmp_path / "image")
    wait_until(node.is_healthy, "a1 serves")
    node.query("INSERT INTO notes VALUES (1)")
    roll_back_volume(deployment, node, image)
    remove_witness_files(node.data_directory)
    deployment.start_node(node)
    wait_until(lambda: node.is_healthy() or node.get_status().get("wait_reason"), "a1 serves or waits")
    assert not node.is_healthy() or node.query("TABLE notes") == [(1,)]
