"""The nodes of an earlier release have different page numbers. After the upgrade they adopt the master's."""

import contextlib
import subprocess
import threading

import pytest

from support.cluster import BINARY
from support.load import FailoverClient
from support.sql import make_series
from support.upgrade_database import LAST_UPGRADE_PROGRAM, PREVIOUS_BINARY
from support.waiting import wait_until


def try_verify(deployment):
    """Returns an empty report if a node was not compared, since it restarts after its copy."""
    result = subprocess.run([BINARY, "verify", "--config", deployment.config_file],
                            capture_output=True, text=True)
    report = result.stdout + result.stderr
    assert "differs" not in report and "inconsistent" not in report, report
    assert result.returncode == 0 or "was not compared" in report, report
    return report if result.returncode == 0 else ""


def test_followers_copy_the_layout_of_the_master_in_turn(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes(PREVIOUS_BINARY)
    deployment.nodes[0].query("CREATE TABLE notes (id BIGINT PRIMARY KEY, body BYTEA)")
    for node in deployment.nodes:
        node.query("SELECT * FROM notes")
    for node in deployment.nodes:
        deployment.stop_node(node)
    deployment.start_nodes()
    deployment.nodes[0].query("INSERT INTO notes VALUES (0, randomblob(10000))")
    assert deployment.run_command("verify").count("has its own page layout") == 3

    for node in deployment.nodes:
        deployment.stop_node(node)
        node.log_file.write_text("")
    deployment.set_keys(layout_copy_delay="1s", preferred_master_site="a")
    deployment.start_nodes()
    master, *followers = deployment.nodes
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is the master")
    keys = []

    def write_until_copied():
        keys.append(len(keys) + 1)
        with contextlib.closing(FailoverClient([master], threading.Event())) as client:
            client.fetch_value(f"INSERT INTO notes VALUES ({keys[-1]}, randomblob(10000)) RETURNING id "
                               f"WITH (request_id = '{keys[-1]}')")
        # Another node may have been the master first, and a follower that copied it must copy again.
        copy_count = sum("received a snapshot" in node.read_log() for node in deployment.nodes)
        if copy_count < 2 or not all(node.is_healthy() for node in deployment.nodes):
            return False
        return "a1, b1, c1 have identical pages" in try_verify(deployment)

    wait_until(write_until_copied, "two nodes have copied the third")
    assert followers[0].query("SELECT count(*) FROM notes") == [(len(keys) + 1,)]
    assert not any("has other effects" in node.read_log() for node in deployment.nodes)


@pytest.mark.skipif(not LAST_UPGRADE_PROGRAM.exists(), reason="needs the upgrade program")
def test_nodes_with_identical_pages_need_no_copy(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes(LAST_UPGRADE_PROGRAM)
    deployment.nodes[0].query(f"""CREATE TABLE notes (id INT PRIMARY KEY, body TEXT);
                                  CREATE INDEX by_length ON notes (length(body));
                                  INSERT INTO notes SELECT i, repeat('x', i) FROM ({make_series(2000)})""")
    for node in deployment.nodes:
        node.query("SELECT count(*) FROM notes")
    for node in deployment.nodes:
        deployment.stop_node(node)
    deployment.start_nodes()
    deployment.nodes[0].query("UPDATE notes SET body = body || body")
    assert "a1, b1, c1 have identical pages" in deployment.run_command("verify")
    assert not any("a snapshot" in node.read_log() for node in deployment.nodes)


def test_verify_ignores_the_page_numbers_of_a_pending_load(deploy_fixture):
    deployment = deploy_fixture("stopped_cluster_2")
    deployment.start_nodes()
    with deployment.nodes[0].connect(autocommit=False) as connection:
        with connection.cursor().copy("COPY notices FROM STDIN") as copy:
            for number in range(90):
                copy.write_row((f"{number}{'x' * 100_000}", 1))
        assert "6 nodes have the same contents" in deployment.run_command("verify")
