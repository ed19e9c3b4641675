"""A definition of 2843095 may be in one copy's checkpoint and only in another copy's log."""

import os
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY

pytestmark = pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ,
                                reason="needs QUORATE_PREVIOUS_BINARY")

CREATE_TABLE = "CREATE TABLE receipts (id INTEGER PRIMARY KEY, amount NUMERIC(12,2))"
CREATE_VIEW = "CREATE VIEW large_receipts AS SELECT id, amount FROM receipts WHERE amount > 15"
QUERY = "SELECT id FROM large_receipts"


def get_previous_binary():
    return Path(os.environ["QUORATE_PREVIOUS_BINARY"])


def test_archive_with_a_view_continues_across_the_upgrade(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    deployment.start_nodes(get_previous_binary())
    node.query(CREATE_TABLE)
    subprocess.run([get_previous_binary(), "backup", "--config", deployment.config_file, "--output", backup],
                   check=True)
    with deployment.run_archiver(archive, binary=get_previous_binary()):
        node.query(CREATE_VIEW)
    deployment.stop_node(node)
    deployment.start_nodes(BINARY)
    with deployment.run_archiver(archive):
        node.query("CREATE TABLE notes (note TEXT)")
        node.query("INSERT INTO receipts VALUES (1, 20)")
    assert deploy().start_from_backup(backup, "--archive", archive).query(QUERY) == [(1,)]
