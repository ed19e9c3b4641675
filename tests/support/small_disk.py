"""Runs a node on a disk that cannot hold two copies of its state."""

import contextlib
import subprocess
from pathlib import Path
from typing import Any, Callable

import psycopg
import pytest

from support.cluster import BINARY, Node
from support.database_file import find_database_file, flip_stored_bit
from support.deployment import Deployment


def try_query(node: Node, text: str = "SELECT body FROM notes") -> list[tuple[Any, ...]] | None:
    with contextlib.suppress(psycopg.OperationalError, psycopg.errors.DataCorrupted):
        return node.query(text)
    return None


def start_damaged_node_on_small_disk(deployment: Deployment, tmp_path: Path,
                                     prepare_peers: Callable[[], None] = lambda: None) -> Node:
    """Returns the last node. Its database has 32 MiB and a damaged page, and its disk has 24 MiB free.

    Deleting the file `padding` in its data directory frees another 32 MiB.
    prepare_peers runs while it is stopped.
    """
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
    prepare_peers()
    flip_stored_bit(find_database_file(node), "stored note")
    source, wrapper = node.data_directory.rename(tmp_path / "source"), tmp_path / "run_on_small_disk"
    node.data_directory.mkdir()
    (source / "padding").write_bytes(bytes(32 * 2**20))
    size_bytes = sum(path.stat().st_size for path in source.rglob("*")) + 24 * 2**20
    setup = (f"mount -t tmpfs -o size={size_bytes} none {node.data_directory}"
             f" && cp -r --sparse=never {source}/. {node.data_directory}")
    wrapper.write_text(f"""#!/bin/sh\nexec {unshare} sh -c '{setup} && exec "$@"' sh {BINARY} "$@" """)
    wrapper.chmod(0o700)
    deployment.start_node(node, wrapper)
    return node
