"""`quorate archive`, and restores up to a commit index or a time."""

import datetime
import os
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from support.cluster import BINARY
from support.deployment import Deployment
from support.sql import receive_outcomes, send_commands
from support.waiting import wait_until

PIPELINED_COUNT = 200


def get_time():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def list_segments(archive):
    return sorted(archive.glob("*.segment"))


def get_archiver_error(deployment, archive):
    return deployment.run_command("archive", "--output", archive, expected_exit_code=1)


def insert_and_archive(node, archive, value):
    """Returns the commit index, once the archive holds it."""
    segment_count = len(list_segments(archive))
    with node.connect() as connection:
        connection.execute("INSERT INTO numbers VALUES (%s)", (value,))
        [(index,)] = connection.execute("SHOW quorate.commit_index")
    wait_until(lambda: len(list_segments(archive)) > segment_count, "the archive has a new segment")
    return int(index)


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    """The backup has the number 1. Then come 2, 3, an interruption of archiving, and pipelined numbers."""
    directory = tmp_path_factory.mktemp("history")
    history = SimpleNamespace(backup=directory / "backup", archive=directory / "archive")
    history.start_time = get_time()
    with Deployment(directory) as deployment:
        deployment.start_nodes()
        [node] = deployment.nodes
        with deployment.run_archiver(history.archive):
            wait_until(lambda: list_segments(history.archive), "the archive has a segment")
            node.query("CREATE TABLE numbers (value INTEGER); INSERT INTO numbers VALUES (1)")
            wait_until(lambda: len(list_segments(history.archive)) > 1, "the archive has the table")
            deployment.run_command("backup", "--output", history.backup)
            history.second_index = insert_and_archive(node, history.archive, 2)
            history.second_time = get_time()
            history.third_index = insert_and_archive(node, history.archive, 3)
        history.interruption_time = get_time()
        with node.connect() as connection:
            values = range(4, 4 + PIPELINED_COUNT)
            send_commands(connection, [f"INSERT INTO numbers VALUES ({value})" for value in values])
            receive_outcomes(connection, PIPELINED_COUNT)
        with deployment.run_archiver(history.archive):
            assert "in use" in get_archiver_error(deployment, history.archive)
    return history


def restore_numbers(deploy, history, *flags, archive=None):
    """Returns n, after checking that the restored table holds the numbers 1 to n."""
    node = deploy().start_from_backup(history.backup, "--archive", archive or history.archive, *flags)
    values = [value for value, in node.query("SELECT value FROM numbers ORDER BY rowid")]
    assert values == list(range(1, len(values) + 1))
    return len(values)


def get_refusal(deploy, history, *flags, archive=None):
    deployment = deploy()
    output = deployment.restore_node(deployment.nodes[0], history.backup, *flags,
                                     "--archive", archive or history.archive, expected_exit_code=1)
    assert not deployment.nodes[0].data_directory.exists()
    return output


def test_restore_to_the_end(deploy, history):
    assert restore_numbers(deploy, history) == 3 + PIPELINED_COUNT


def test_restore_to_an_index_even_inside_a_batch(deploy, history):
    assert restore_numbers(deploy, history, "--until-index", history.second_index - 1) == 1
    assert restore_numbers(deploy, history, "--until-index", history.second_index) == 2
    for count in (100, 101):
        assert restore_numbers(deploy, history, "--until-index", history.third_index + count) == 3 + count


def test_restore_to_a_time(deploy, history):
    assert restore_numbers(deploy, history, "--until-time", history.second_time) == 2


def test_unreachable_targets_are_refused(deploy, history):
    assert "restore an older one" in get_refusal(deploy, history, "--until-index", 1)
    assert "restore an older one" in get_refusal(deploy, history, "--until-time", history.start_time)
    assert "before the target" in get_refusal(deploy, history, "--until-index", 10**9)
    assert "before the target" in get_refusal(deploy, history, "--until-time", get_time())
    assert "was interrupted" in get_refusal(deploy, history, "--until-time", history.interruption_time)
    assert "yesterday" in get_refusal(deploy, history, "--until-time", "yesterday")


def test_gap_and_damage_are_detected(deploy, history, tmp_path):
    archive = shutil.copytree(history.archive, tmp_path / "archive")
    segment = archive / f"{history.third_index:020}.segment"
    segment.write_bytes(segment.read_bytes()[:-1])
    assert f"{segment} fails its checksum" in get_refusal(deploy, history, archive=archive)
    segment.unlink()
    assert f"lacks the indexes {history.third_index} to" in get_refusal(deploy, history, archive=archive)
    assert restore_numbers(deploy, history, "--until-index", history.second_index, archive=archive) == 2


def test_restored_cluster_does_not_continue_the_archive(deploy, history):
    deployment = deploy()
    deployment.start_from_backup(history.backup)
    assert "another cluster" in get_archiver_error(deployment, history.archive)


def test_archiver_exits_if_its_cluster_is_replaced(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    command = [BINARY, "archive", "--config", deployment.config_file, "--output", tmp_path / "archive"]
    process = deployment.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
    deployment.callback(process.kill)
    assert any("archiving from" in line for line in process.stderr)
    deployment.kill_node(node)
    shutil.rmtree(node.data_directory)
    for marker in deployment.config_file.parent.glob("*.member"):
        marker.unlink()
    deployment.start_nodes()
    assert "start a new archive" in process.communicate(timeout=60)[1]
    assert process.returncode == 1


def test_archiver_follows_the_cluster_through_failures(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    history = SimpleNamespace(backup=tmp_path / "backup", archive=tmp_path / "archive")
    deployment.nodes[0].query("CREATE TABLE numbers (value INTEGER)")
    deployment.run_command("backup", "--output", history.backup)
    with deployment.run_archiver(history.archive):
        for value, node in enumerate(deployment.nodes, 1):
            deployment.kill_node(node)
            other_node = deployment.nodes[value % 3]
            wait_until(lambda: other_node.get_status()["master"] not in (None, node.name),
                       "there is a master")
            index = insert_and_archive(other_node, history.archive, value)
            deployment.start_node(node)
            wait_until(node.is_healthy, "the node is back")
    assert restore_numbers(deploy, history, "--until-index", index) == 3


def test_archiver_continues_after_the_log_was_trimmed(deploy, tmp_path, capsys):
    deployment = deploy()
    deployment.config_file.write_text('log_retention = "1MiB"\n' + deployment.config_file.read_text())
    deployment.start_nodes()
    [node] = deployment.nodes
    archive = tmp_path / "archive"
    node.query("CREATE TABLE numbers (value INTEGER); CREATE TABLE padding (bytes BLOB)")
    with deployment.run_archiver(archive):
        deployment.run_command("backup", "--output", tmp_path / "old")
    for _ in range(20):
        node.query("INSERT INTO padding VALUES (%b)", os.urandom(2**20))
    deployment.run_command("backup", "--output", tmp_path / "new")  # Its checkpoint trims the log.
    with deployment.run_archiver(archive, expected_exit_code=1):
        node.query("INSERT INTO numbers VALUES (1)")
    assert "the archive has a gap; take a new backup" in capsys.readouterr().out
    assert "has a gap" in get_refusal(deploy, SimpleNamespace(backup=tmp_path / "old", archive=archive))
    assert restore_numbers(deploy, SimpleNamespace(backup=tmp_path / "new", archive=archive)) == 1


def test_archiver_waits_for_members_before_it_accepts_a_gap(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(log_retention="1MiB")
    deployment.start_nodes()
    first, second, wiped = deployment.nodes
    history = SimpleNamespace(backup=tmp_path / "backup", archive=tmp_path / "archive")
    first.query("CREATE TABLE numbers (value INTEGER); CREATE TABLE padding (bytes BLOB)")
    for _ in range(20):
        first.query("INSERT INTO padding SELECT %b WHERE false", os.urandom(2**20))
    for node in deployment.nodes:  # The checkpoint of a backup trims its source's log.
        deployment.run_command("backup", "--node", node.name, "--output", tmp_path / f"trim-{node.name}")
    with deployment.run_archiver(history.archive):
        first.query("INSERT INTO numbers VALUES (1)")
        deployment.run_command("backup", "--output", history.backup)
    first.query("INSERT INTO numbers VALUES (2)")
    deployment.stop_node(wiped)
    shutil.rmtree(wiped.data_directory)
    deployment.start_node(wiped)
    deployment.run_command("status", "--wait-seconds", 60)
    assert "received a snapshot" in wiped.read_log()

    deployment.kill_node(first)
    deployment.kill_node(second)
    command = [BINARY, "archive", "--config", deployment.config_file, "--output", history.archive]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            line = next(line for line in process.stderr if "no node that answers" in line)
            assert "for a1, b1, which may have it" in line
            deployment.start_node(first)
            deployment.start_node(second)
            deployment.run_command("status", "--wait-seconds", 60)
        finally:
            process.terminate()
            print(process.communicate(timeout=60)[1])
    assert process.returncode == 0
    assert restore_numbers(deploy, history) == 2
