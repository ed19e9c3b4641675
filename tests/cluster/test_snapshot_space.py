"""A node that needs a snapshot, on a disk that cannot hold two copies of its state."""

import contextlib
import subprocess

import psycopg
import pytest

from support.cluster import BINARY
from support.database_file import find_database_file, flip_stored_bit
from support.waiting import wait_until


def try_query(node, text="SELECT body FROM notes"):
    with contextlib.suppress(psycopg.OperationalError, psycopg.errors.DataCorrupted):
        return node.query(text)


def start_damaged_node_on_small_disk(deployment, tmp_path):
    """Returns the last node. Its database has 32 MiB and a damaged page, and its disk has 24 MiB free."""
    unshare = "unshare --map-root-user --mount"
    if subprocess.run(f"{unshare} mount -t tmpfs none {tmp_path}", shell=True).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    deployment.set_keys(log_retention="1MiB")
    deployment.start_nodes()
    node = deployment.nodes[-1]
    node.query("CREATE TABLE images (contents BYTEA); CREATE TABLE notes AS SELECT 'stored note' AS body")
    for _ in range(32):
        node.query("INSERT INTO images VALUES (randomblob(1048576))")
    deployment.stop_node(node)
    flip_stored_bit(find_database_file(node), "stored note")
    source, wrapper = node.data_directory.rename(tmp_path / "source"), tmp_path / "run_on_small_disk"
    node.data_directory.mkdir()
    size_bytes = sum(path.stat().st_size for path in source.rglob("*")) + 24 * 2**20
    setup = (f"mount -t tmpfs -o size={size_bytes} none {node.data_directory}"
             f" && cp -r --sparse=never {source}/. {node.data_directory}")
    wrapper.write_text(f"""#!/bin/sh\nexec {unshare} sh -c '{setup} && exec "$@"' sh {BINARY} "$@" """)
    wrapper.chmod(0o700)
    deployment.start_node(node, wrapper)
    return node


def test_snapshot_replaces_data_that_a_quorum_holds(deploy, tmp_path):
    node = start_damaged_node_on_small_disk(deploy("a1", "b1", "c1"), tmp_path)
    wait_until(lambda: try_query(node) == [("stored note",)], "c1 is intact")
    assert "deleting this node's data" in node.read_log()
    assert "No space left" not in node.read_log()


def test_node_keeps_data_that_the_quorum_needs(deploy, tmp_path):
    node = start_damaged_node_on_small_disk(deploy("a1", "b1"), tmp_path)
    wait_until(lambda: not try_query(node) and "cannot store an intact copy" in node.read_log(),
               "b1 has abandoned the repair")
    wait_until(lambda: try_query(node, "INSERT INTO images VALUES (NULL) RETURNING 1"), "b1 votes")
    assert "MiB of free space for a snapshot" in node.read_log()
    assert "restarting" not in node.read_log()
