"""A damaged node, on a disk that cannot hold two copies of its state."""

from pathlib import Path

import pytest

from support.small_disk import start_damaged_node_on_small_disk, try_query
from support.waiting import wait_until


def restart_peers(deployment):
    """So their database files have the present pages."""
    for peer in deployment.nodes[:-1]:
        try_query(peer)
    for peer in deployment.nodes[:-1]:
        deployment.stop_node(peer)
    for peer in deployment.nodes[:-1]:
        deployment.start_node(peer)


def change_on_peers(deployment, statement):
    """Also overwrites the page that is damaged on the stopped node, so that it needs a delta."""
    deployment.nodes[0].query(f"UPDATE notes SET body = 'later note'; {statement}")
    restart_peers(deployment)


@pytest.mark.parametrize("node_names", [("a1", "b1", "c1"), ("a1", "b1")])
def test_page_is_repaired_in_place(deploy, tmp_path, node_names):
    deployment = deploy(*node_names)
    node = start_damaged_node_on_small_disk(deployment, tmp_path, lambda: restart_peers(deployment))
    wait_until(lambda: try_query(node) == [("stored note",)], "the node is intact")
    wait_until(lambda: try_query(node, "INSERT INTO images VALUES (NULL) RETURNING 1"), "the node votes")
    assert "restarting" not in node.read_log()


def test_one_delta_brings_a_page_that_the_peers_have_only_in_memory(deploy, tmp_path):
    node = start_damaged_node_on_small_disk(deploy("a1", "b1", "c1"), tmp_path)
    wait_until(lambda: try_query(node) == [("stored note",)], "c1 is intact")
    assert node.read_log().count("this node's data is damaged: page") == 1


def test_small_delta_fits(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    node = start_damaged_node_on_small_disk(
        deployment, tmp_path, lambda: change_on_peers(deployment, "DELETE FROM images WHERE rowid = 1"))
    wait_until(lambda: try_query(node) == [("later note",)], "c1 is intact")
    assert "No space left" not in node.read_log()


def test_node_keeps_its_data_until_a_large_delta_fits(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    statement = "UPDATE images SET contents = randomblob(1048576) WHERE rowid <= 28"
    node = start_damaged_node_on_small_disk(deployment, tmp_path,
                                            lambda: change_on_peers(deployment, statement))
    wait_until(lambda: "MiB of free space for a snapshot" in node.read_log(), "c1 has abandoned the repair")
    assert "restarting" not in node.read_log()

    # The mount exists only in the node's namespace.
    Path(f"/proc/{deployment.get_process_id(node)}/root{node.data_directory}/padding").unlink()
    wait_until(lambda: try_query(node) == [("later note",)], "c1 is intact")
    assert try_query(node, "SELECT count(*) FROM images") == [(32,)]
    assert "No space left" not in node.read_log()
