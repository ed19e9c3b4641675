"""Releases that are not safe together refuse each other."""

import sqlite3

from support.cluster import BINARY
from support.waiting import wait_until


def test_nodes_with_different_sqlite_versions_refuse_each_other(deploy, tmp_path):
    version = sqlite3.sqlite_version
    other_version = "9" + version[1:]
    other_binary = tmp_path / "quorate"
    other_binary.write_bytes(
        BINARY.read_bytes().replace(f"{version}\0".encode(), f"{other_version}\0".encode()))
    other_binary.chmod(0o700)
    deployment = deploy("a1", "b1")
    first, second = deployment.nodes
    deployment.start_node(first)
    deployment.start_node(second, other_binary)
    for node, own, other in ((first, version, other_version), (second, other_version, version)):
        message = f'the peer\'s SQLite version is "{other}", but this node\'s is "{own}"'
        wait_until(lambda: message in node.read_log(), f"{node.name} logs the refusal")
        assert not node.is_healthy()
