"""`quorate backup` and `quorate restore`."""

import contextlib
import dataclasses
import os
import re
import shutil
import signal
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import BINARY
from support.deployment import Deployment, run_quorate
from support.load import Load, wait_for_jobs
from support.sample_database import check_sample_database, write_sample_database
from support.sql import ENDLESS_QUERY
from support.waiting import wait_until

NODE_NAMES = ("a1", "b1", "c1")


@pytest.fixture(scope="module")
def sample_backup(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sample")
    with Deployment(directory, NODE_NAMES) as deployment:
        deployment.start_nodes()
        write_sample_database(deployment.nodes[0])
        deployment.run_command("backup", "--output", directory / "backup")
    return directory / "backup"


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_restored_cluster_has_all_state_and_takes_an_empty_node(deploy, sample_backup):
    files = read_files(sample_backup)
    deployment = deploy("x1", "y1", "z1")
    check_sample_database(deployment.start_from_backup(sample_backup))
    assert read_files(sample_backup) == files

    node = deployment.nodes[2]
    deployment.kill_node(node)
    shutil.rmtree(node.data_directory)
    deployment.start_node(node)
    wait_until(node.is_healthy, "the empty node has caught up")
    assert "3 nodes have the same contents" in deployment.run_command("verify")


def test_backup_is_private(sample_backup):
    for path in [sample_backup, *sample_backup.rglob("*")]:
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path


def test_backup_under_load_is_one_commit_and_has_every_earlier_write(start_cluster, deploy, tmp_path):
    cluster = start_cluster("--no-emulation", "--layout", "1,1,1")
    with Load(cluster) as load:
        load.write_megabytes(6)
        [(earlier_count,)] = cluster.nodes[0].query("SELECT count(*) FROM entries")
        with ThreadPoolExecutor() as executor:
            verification = executor.submit(run_quorate, "verify", "--config", cluster.config_file)
            output = run_quorate("backup", "--config", cluster.config_file, "--output", tmp_path / "backup",
                                 "--max-rate", "2MiB")
        assert "received" in output
        assert "have the same contents" in verification.result()

    node = deploy().start_from_backup(tmp_path / "backup")
    wait_for_jobs(node)
    counters = node.query("SELECT writer, entry_count, job_count FROM counters ORDER BY writer")
    assert counters == node.query("SELECT writer, count(*), max(number) FROM entries GROUP BY writer")
    assert sum(count for _, count, _ in counters) >= earlier_count
    for writer, count, _ in counters:
        for number in (count, count + 1, count + 1):
            assert node.query("CALL add_entry(%s, %s) WITH (request_id = %s)",
                              writer, number, f"{writer}-{number}") == [(number,)]


def test_backup_reads_a_follower(start_cluster, tmp_path):
    cluster = start_cluster("--no-emulation", "--layout", "1,1,1", "--preferred-master-site", "a")
    cluster.wait_for_master_in("a")
    output = run_quorate("backup", "--config", cluster.config_file, "--output", tmp_path / "backup")
    assert "copying node b1" in output or "copying node c1" in output


def truncate_file(path):
    os.truncate(path, path.stat().st_size - 1)


def flip_bit(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


@pytest.mark.parametrize("damage_file", [truncate_file, flip_bit, os.remove])
def test_damage_to_any_file_is_refused(deploy, sample_backup, tmp_path, damage_file):
    deployment = deploy()
    [node] = deployment.nodes
    backup = shutil.copytree(sample_backup, tmp_path / "backup")
    for path, contents in read_files(backup).items():
        if contents:
            damage_file(path)
            assert path.name in deployment.restore_node(node, backup, expected_exit_code=1)
            assert not node.data_directory.exists()
            path.write_bytes(contents)


def test_existing_data_is_never_overwritten(deploy, sample_backup):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.restore_node(node, sample_backup)
    files = read_files(node.data_directory)
    assert "never overwritten" in deployment.restore_node(node, sample_backup, expected_exit_code=1)
    assert "never overwritten" in deployment.run_command("backup", "--output", node.data_directory,
                                                         expected_exit_code=1)
    assert read_files(node.data_directory) == files


def test_node_refuses_an_interrupted_restore(deploy, sample_backup):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.restore_node(node, sample_backup)
    (node.data_directory / "complete").rename(node.data_directory / "restoring")
    assert deployment.start_node(node).wait(timeout=60) == 1
    assert "interrupted restore" in node.read_log()


def test_node_refuses_an_empty_directory_inside_a_restored_one(deploy, sample_backup):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.restore_node(node, sample_backup)
    inner_node = dataclasses.replace(node, data_directory=node.data_directory / node.name)
    assert deployment.start_node(inner_node).wait(timeout=60) == 1
    assert "is inside the data directory" in node.read_log()


def test_empty_option_value_is_refused(deploy, sample_backup, tmp_path):
    deployment = deploy()
    assert "--archive is empty" in deployment.restore_node(
        deployment.nodes[0], sample_backup, "--archive", "", "--until-index", 10**6, expected_exit_code=1)
    assert "--config is empty" in run_quorate("export", "--config", "", "--output", tmp_path / "export",
                                              expected_exit_code=1)


def test_backup_needs_the_secret(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.config_file.with_name("cluster.secret").write_text("x" * 32)
    assert "secret" in deployment.run_command("backup", "--output", tmp_path / "backup", expected_exit_code=1)
    assert not (tmp_path / "backup").exists()


def test_old_cluster_and_both_restores_are_different_clusters(deploy, tmp_path):
    deployment = deploy(*NODE_NAMES)
    node = deployment.nodes[2]
    deployment.start_nodes()
    deployment.run_command("backup", "--output", tmp_path / "backup")
    for generation in range(2):
        for old_node in deployment.nodes:
            old_node.query(f"CREATE TABLE {old_node.name} (value INTEGER)")
        for old_node in deployment.nodes:
            deployment.kill_node(old_node)
            old_node.data_directory.rename(tmp_path / f"{old_node.name}-{generation}")
        assert deployment.start_from_backup(tmp_path / "backup").query("SELECT * FROM sqlite_schema") == []

        deployment.kill_node(node)
        with swap_directories(node.data_directory, tmp_path / f"{node.name}-{generation}"):
            node.log_file.unlink()
            assert deployment.start_node(node).wait(timeout=60) == 1
            assert "belongs to another cluster" in node.read_log()
        deployment.start_node(node)
        wait_until(node.is_healthy, "the node is back")


@contextlib.contextmanager
def swap_directories(path, replacement):
    saved_path = path.rename(path.with_suffix(".saved"))
    replacement.rename(path)
    yield
    shutil.rmtree(path)
    saved_path.rename(path)


def test_node_restored_from_another_backup_is_refused(deploy, sample_backup, tmp_path):
    other = deploy()
    other.start_nodes()
    other.run_command("backup", "--output", tmp_path / "other")
    deployment = deploy(*NODE_NAMES)
    for node, backup in zip(deployment.nodes, (sample_backup, sample_backup, tmp_path / "other")):
        deployment.restore_node(node, backup)
    processes = [deployment.start_node(node) for node in deployment.nodes]
    assert processes[2].wait(timeout=60) == 1
    assert "belongs to another cluster" in deployment.nodes[2].read_log()


def test_voters_that_were_not_restored_are_named(deploy, sample_backup):
    deployment = deploy(*NODE_NAMES)
    deployment.restore_node(deployment.nodes[0], sample_backup)
    for node in deployment.nodes:
        deployment.start_node(node)
    reason = "a backup was restored on a1, but not on b1, c1; run `quorate restore` for every node"
    wait_until(lambda: deployment.nodes[0].get_status().get("wait_reason") == reason, "a1 gives the reason")
    wait_until(lambda: f"a1 cannot recover yet: {reason}" in deployment.run_command(
        "status", expected_exit_code=1), "`quorate status` shows the reason")

    for node in deployment.nodes[1:]:
        wait_until(lambda: "a backup was restored on a1" in (node.get_status().get("wait_reason") or ""),
                   f"{node.name} gives the reason")
    for node in deployment.nodes[1:]:
        deployment.kill_node(node)
        shutil.rmtree(node.data_directory)
    for node in deployment.nodes[1:]:
        deployment.restore_node(node, sample_backup)
        deployment.start_node(node)
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "the cluster has formed")
    assert [node.get_status()["wait_reason"] for node in deployment.nodes] == [None] * 3


def test_survivor_of_a_lost_majority_is_backed_up(deploy, tmp_path):
    deployment = deploy(*NODE_NAMES)
    deployment.start_nodes()
    survivor = deployment.nodes[2]
    write_sample_database(survivor)
    for node in deployment.nodes[:2]:
        deployment.kill_node(node)
    wait_until(lambda: survivor.get_status()["master"] is None, "the survivor has no master")
    assert "--data-dir" in deployment.run_command("backup", "--output", tmp_path / "online",
                                                  expected_exit_code=1)

    offline_flags = ("backup", "--node", survivor.name, "--data-dir", survivor.data_directory,
                     "--output", tmp_path / "offline")
    assert "in use" in deployment.run_command(*offline_flags, expected_exit_code=1)
    deployment.kill_node(survivor)
    deployment.run_command(*offline_flags)
    check_sample_database(deploy().start_from_backup(tmp_path / "offline"))


def start_slow_copy(deployment, command, output_path):
    """Starts the nodes and the subcommand, and returns its process once it is receiving pages."""
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE blobs AS SELECT randomblob(10000000) AS bytes")
    return start_copy(deployment, command, output_path, "1MiB", "[1-9]")


def start_copy(deployment, command, output_path, max_rate, received_mib_pattern):
    """Returns the subcommand's process once it has reported that many MiB."""
    process = deployment.enter_context(subprocess.Popen(
        [BINARY, command, "--scratch-dir" if command == "verify" else "--output", output_path, "--config",
         deployment.config_file, "--max-rate", max_rate],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
    deployment.callback(process.kill)
    assert any(re.search(f"received {received_mib_pattern}", line) for line in process.stdout)
    return process


def test_backup_survives_a_restart_of_its_source_and_keeps_its_pages(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE blobs (id INTEGER PRIMARY KEY, bytes BYTEA)")
    for number in range(80):
        node.query(f"INSERT INTO blobs VALUES ({number}, randomblob(1000000))")
    deployment.restart_nodes_in_turn()
    # Its progress is saved after 16 MiB.
    process = start_copy(deployment, "backup", tmp_path / "backup", "10MiB", "(1[89]|[2-9][0-9])")
    process.send_signal(signal.SIGSTOP)
    node.query("UPDATE blobs SET bytes = 'changed' WHERE id IN (1, 59); DELETE FROM blobs WHERE id = 2")
    deployment.restart_nodes_in_turn()  # The copy cannot end before this checkpoint.
    deployment.kill_node(node)
    deployment.start_nodes()
    process.send_signal(signal.SIGCONT)
    assert "retrying" in process.communicate(timeout=120)[0]
    assert process.returncode == 0
    assert int(re.findall(r"continuing a full copy after its first (\d+) MiB", node.read_log())[0]) >= 16
    query = "SELECT id, md5(bytes) FROM blobs ORDER BY id"
    assert deploy().start_from_backup(tmp_path / "backup").query(query) == node.query(query)


@pytest.mark.parametrize("command", ["backup", "verify"])
def test_copy_fails_if_its_cluster_is_replaced(deploy, tmp_path, command):
    deployment = deploy()
    [node] = deployment.nodes
    process = start_slow_copy(deployment, command, tmp_path / "output")
    deployment.kill_node(node)
    shutil.rmtree(node.data_directory)
    for marker in deployment.config_file.parent.glob("*.member"):
        marker.unlink()
    deployment.start_nodes()
    assert "the data of node a1 was replaced" in process.communicate(timeout=120)[0]
    assert process.returncode == 1


@pytest.mark.parametrize("command", ["backup", "export", "verify"])
def test_interrupted_copy_leaves_no_file(deploy, tmp_path, command):
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    output_path = output_directory / "export.sqlite" if command == "export" else output_directory
    process = start_slow_copy(deploy(), command, output_path)
    process.terminate()
    assert "interrupted by a signal" in process.communicate(timeout=120)[0]
    assert process.returncode == 1
    assert list(output_directory.iterdir()) == []


@pytest.mark.parametrize("command", ["backup", "restore", "archive", "import", "export", "verify"])
def test_help_has_an_example(command):
    assert f"Example:\n  quorate {command} " in run_quorate(command, "--help")


def test_backup_holds_a_large_recorded_result_and_a_large_job(deploy, tmp_path):
    """The record store keeps the job in a blob file."""
    source, backup = deploy(), tmp_path / "backup"
    source.start_nodes()
    source.nodes[0].query("CREATE TABLE blobs (contents BLOB)")
    statement = "INSERT INTO blobs VALUES (randomblob(100000)) RETURNING contents WITH (request_id = 'large')"
    rows = source.nodes[0].query(statement)
    source.nodes[0].query(f"CREATE PROCEDURE scan(image BYTEA) AS $$ {ENDLESS_QUERY} $$")
    source.nodes[0].query("SELECT enqueue('scan', randomblob(100000))")
    source.run_command("backup", "--output", backup)
    assert list(backup.rglob("*.blob")) and list(backup.rglob("*.ids"))
    restored_node = deploy().start_from_backup(backup)
    assert restored_node.query(statement) == rows
    assert restored_node.query("SELECT count(*) FROM quorate_jobs") == [(1,)]
