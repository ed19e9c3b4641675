"""`quorate verify`. test_backup.py runs it under load."""

import re

import pytest

from support.database_file import replace_stored_text
from support.deployment import run_quorate
from support.fixtures import run_cluster
from support.sample_database import write_sample_database
from support.waiting import wait_until


@pytest.fixture
def deployment(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    write_sample_database(deployment.nodes[0])
    deployment.nodes[0].query("""
        CREATE TABLE notes (text TEXT DEFAULT 'default-one'); INSERT INTO notes VALUES ('note-one');
        CREATE TABLE tags (text TEXT); CREATE INDEX tags_by_text ON tags (upper(text));
        INSERT INTO tags VALUES ('tag-one')""")
    return deployment


def test_equal_nodes_pass_and_a_stopped_node_is_named(deployment, tmp_path):
    scratch = tmp_path / "scratch"
    output = deployment.run_command("verify", "--scratch-dir", scratch)
    assert re.search(r'40 +table "deposits"', output) and re.search(r"44 +request IDs", output)
    assert "3 nodes have the same contents" in output
    assert list(scratch.iterdir()) == []

    deployment.kill_node(deployment.nodes[2])
    assert "node c1 was not compared" in deployment.run_command("verify", expected_exit_code=1)
    assert "2 nodes have the same" in deployment.run_command("verify", "--node", "a1", "b1")


def test_member_that_the_cluster_file_lacks_is_named(deployment):
    deployment.config_file.write_text(deployment.config_file.read_text().rpartition("[[nodes]]")[0])
    assert "node c1 was not compared" in deployment.run_command("verify", expected_exit_code=1)
    assert "2 nodes have the same" in deployment.run_command("verify", "--node", "a1", "b1")


def test_client_name_depends_on_the_network_namespace(deployment, tmp_path):
    """Clients with the same name would replace each other's connections."""
    def list_client_hosts(node):
        return set(re.findall(r"channel to client \d+ on (.+): connected", node.read_log()))

    for _ in range(2):
        deployment.run_command("verify")
    [host] = list_client_hosts(deployment.nodes[0])
    with run_cluster("--layout", "1,1,1", "--directory", str(tmp_path / "dev"),
                     needs_emulation=True) as cluster:
        run_quorate("verify", "--config", cluster.config_file)
        [emulated_host] = list_client_hosts(cluster.nodes[0])
    assert emulated_host != host


def test_cluster_with_emulated_links_is_reached(tmp_path):
    with run_cluster("--layout", "1,1,1", "--directory", str(tmp_path), needs_emulation=True) as cluster:
        assert "3 nodes have the same" in run_quorate("verify", "--config", cluster.config_file)
        assert "verified backup" in run_quorate("backup", "--config", cluster.config_file,
                                                "--output", tmp_path / "backup")
    assert "is not running" in run_quorate("verify", "--config", cluster.config_file, expected_exit_code=1)


@pytest.mark.parametrize("original, expected_pattern", [
    ("note-one", r'node b1 differs in table "notes"'),
    ("('default-one", r'node b1 differs in definition of "notes"'),
    ("TAG-ONE", r"node b1 was not compared: .* missing from index tags_by_text"),
])
def test_difference_names_the_node_and_the_table(deployment, tmp_path, original, expected_pattern):
    node = deployment.nodes[1]
    deployment.run_command("backup", "--node", node.name, "--output", tmp_path / "backup")  # It checkpoints.
    deployment.kill_node(node)
    replace_stored_text(node, original, original[:-3] + "two")
    deployment.start_node(node)
    wait_until(node.is_healthy, "the node is back")
    output = deployment.run_command("verify", expected_exit_code=1)
    assert re.search(expected_pattern, output)
    assert len(re.findall("^node ", output, re.MULTILINE)) == 1
