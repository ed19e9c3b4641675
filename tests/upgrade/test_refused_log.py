"""A cluster of 2843095 crashes after a command whose result is now corrected. No remedy loses a write."""

import os
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ,
                                reason="needs QUORATE_PREVIOUS_BINARY")

PREVIOUS_BINARY = Path(os.environ.get("QUORATE_PREVIOUS_BINARY", ""))
QUERY = "SELECT * FROM receipts ORDER BY id"
COMMANDS = ["CREATE TABLE receipts (id SERIAL PRIMARY KEY, label TEXT)",
            "INSERT INTO receipts (label) VALUES ('first')",
            "INSERT INTO receipts (label) VALUES ('a'::char(3)::bytea::text)",  # It had no padding.
            "INSERT INTO receipts (label) VALUES ('last')"]


@pytest.mark.parametrize("restores_backup", [False, True], ids=["clean_stop", "backup"])
def test_earlier_release_recovers_the_refused_directories(deploy, tmp_path, restores_backup):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes(PREVIOUS_BINARY)
    for command in COMMANDS:
        deployment.nodes[0].query(command)
    expected_rows = deployment.nodes[0].query(QUERY)
    for node in deployment.nodes:
        deployment.kill_node(node)
    for node, process in [(node, deployment.start_node(node)) for node in deployment.nodes]:
        assert process.wait(60) == 1
        assert "start the earlier release on all nodes" in node.read_log()

    deployment.start_nodes(PREVIOUS_BINARY)
    if restores_backup:
        subprocess.run([PREVIOUS_BINARY, "backup", "--config", deployment.config_file,
                        "--output", tmp_path / "backup"], check=True)
    for node in deployment.nodes:
        deployment.stop_node(node)
    if restores_backup:
        deployment = deploy("a1", "b1", "c1")
        deployment.start_from_backup(tmp_path / "backup")
    else:
        deployment.start_nodes()
    for node in deployment.nodes:
        assert node.query(QUERY) == expected_rows
