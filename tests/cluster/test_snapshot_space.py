"""A node that needs a snapshot, on a disk that cannot hold two copies of its state."""

from pathlib import Path

from support.small_disk import start_damaged_node_on_small_disk, try_query
from support.waiting import wait_until


def test_node_keeps_its_data_until_a_snapshot_fits(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    node = start_damaged_node_on_small_disk(deployment, tmp_path)
    wait_until(lambda: try_query(node) or "cannot store an intact copy" in node.read_log(),
               "c1 has completed or abandoned the repair")
    assert "MiB of free space for a snapshot" in node.read_log()
    wait_until(lambda: try_query(node, "SELECT count(*) FROM images") == [(32,)], "c1 serves its data")
    assert "restarting" not in node.read_log()

    # The mount exists only in the node's namespace.
    Path(f"/proc/{deployment.get_process_id(node)}/root{node.data_directory}/padding").unlink()
    wait_until(lambda: try_query(node) == [("stored note",)], "c1 is intact")
    assert "No space left" not in node.read_log()


def test_node_keeps_data_that_the_quorum_needs(deploy, tmp_path):
    node = start_damaged_node_on_small_disk(deploy("a1", "b1"), tmp_path)
    wait_until(lambda: not try_query(node) and "cannot store an intact copy" in node.read_log(),
               "b1 has abandoned the repair")
    wait_until(lambda: try_query(node, "INSERT INTO images VALUES (NULL) RETURNING 1"), "b1 votes")
    assert "MiB of free space for a snapshot" in node.read_log()
    assert "restarting" not in node.read_log()
