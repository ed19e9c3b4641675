"""The backup subcommands under faults of their sources and outputs."""

import contextlib
import datetime
import os
import re
import resource
import signal
import sqlite3
import subprocess

import pytest

from support.cluster import BINARY
from support.database_file import PAGE_BYTES, find_database_file, replace_stored_text
from support.processes import limit_file_size
from support.sql import LARGE_SORT, TEMPORARY_FILE_LIMIT_BYTES, make_series
from support.waiting import wait_until

TABLE_LEAF_TYPE = 0x0D
FAST_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
  return result;
}
"""


def start_deployment(deploy, *node_names):
    deployment = deploy(*node_names)
    deployment.start_nodes()
    return deployment


def test_second_run_cannot_use_the_output_of_a_waiting_one(deploy, tmp_path):
    deployment = start_deployment(deploy, "a1", "b1", "c1")
    follower = next(node for node in deployment.nodes if node.get_status()["role"] != "master")
    deployment.kill_node(follower)
    output_directory = tmp_path / "backup"
    with subprocess.Popen([BINARY, "backup", "--config", deployment.config_file, "--node", follower.name,
                           "--output", output_directory]) as first_run:
        wait_until(lambda: list(output_directory.glob("*")), "the output is claimed", timeout_s=5)
        first_run.send_signal(signal.SIGSTOP)
        try:
            output = deployment.run_command("backup", "--output", output_directory, expected_exit_code=1)
        finally:
            first_run.send_signal(signal.SIGCONT)
    assert "never overwritten" in output and first_run.returncode == 1
    assert not output_directory.exists()


def test_archiver_leaves_followers_whose_logs_are_damaged(deploy, tmp_path):
    deployment = start_deployment(deploy, "a1", "b1", "c1")
    deployment.nodes[0].query("CREATE TABLE numbers (value INTEGER)")
    deployment.run_command("backup", "--output", tmp_path / "backup")
    deployment.nodes[0].query("INSERT INTO numbers VALUES (1)")
    deployment.run_command("verify")
    for node in deployment.nodes:
        if node.get_status()["role"] == "master":
            continue
        with min(node.data_directory.glob("log/*.log")).open("r+b") as segment:
            segment.seek(PAGE_BYTES + 40)  # In the first frame after the header.
            segment.write(os.urandom(8))
            os.fsync(segment.fileno())
    with deployment.run_archiver(tmp_path / "archive"):
        wait_until(lambda: list(tmp_path.glob("archive/*.segment")), "the archive has a segment")
    node = deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    assert node.query("SELECT * FROM numbers") == [(1,)]


def test_archiver_follows_a_rotated_secret(deploy, tmp_path):
    deployment = start_deployment(deploy)
    [node] = deployment.nodes
    deployment.run_command("backup", "--output", tmp_path / "backup")
    with deployment.run_archiver(tmp_path / "archive"):
        deployment.stop_node(node)
        deployment.config_file.with_name("cluster.secret").write_text(os.urandom(32).hex())
        deployment.start_nodes()
        node.query("CREATE TABLE numbers AS SELECT 1 AS value")
    restored = deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    assert restored.query("SELECT * FROM numbers") == [(1,)]


def test_restore_takes_a_padded_index_and_leaves_nothing_after_a_failed_write(deploy, tmp_path):
    deployment = start_deployment(deploy)
    deployment.nodes[0].query("CREATE TABLE notes (text TEXT)")
    deployment.run_command("backup", "--output", tmp_path / "backup")
    with deployment.run_archiver(tmp_path / "archive"), deployment.nodes[0].connect() as connection:
        for _ in range(120):
            connection.execute("INSERT INTO notes VALUES (hex(zeroblob(4000)))")
    restored = deploy()
    flags = ("--archive", tmp_path / "archive")
    assert "commit index 100;" in restored.restore_node(restored.nodes[0], tmp_path / "backup", *flags,
                                                        "--until-index", f"{100:020}")

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (2**18, 2**18))

    result = subprocess.run([BINARY, "restore", "--input", tmp_path / "backup", *flags, "--config",
                             restored.config_file, "--node", "a1", "--data-dir", tmp_path / "limited"],
                            preexec_fn=limit_file_size, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1 and "File too large" in result.stderr
    assert not (tmp_path / "limited").exists()


@pytest.mark.parametrize("node_names", [["a1"], ["a1", "a2"]], ids=["source", "quorum"])
def test_restore_to_a_time_is_refused_after_a_jump_of_the_nodes_clock(deploy, tmp_path, node_names):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"],
                   input=FAST_CLOCK_SOURCE, text=True, check=True)
    deployment = deploy(*node_names)
    node, *non_voters = deployment.nodes
    for non_voter in non_voters:  # It becomes the source, and has the archiver's clock.
        text = deployment.config_file.read_text().replace("single_site = false", "single_site = true")
        deployment.config_file.write_text(text + "voter = false\n")
    deployment.start_nodes()
    deployment.run_command("backup", "--output", tmp_path / "backup")
    deployment.stop_node(node)
    deployment.start_node(node, env=os.environ | {"LD_PRELOAD": str(tmp_path / "clock.so"),
                                                  "ASAN_OPTIONS": "verify_asan_link_order=0"})
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "the nodes serve")
    with deployment.run_archiver(tmp_path / "archive"):
        wait_until(lambda: list(tmp_path.glob("archive/*.segment")), "the archive has a segment")
        deployment.run_command("backup", "--output", tmp_path / "later_backup")
        node.query("CREATE TABLE numbers (value INTEGER)")
    target_time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(minutes=1)
    restored = deploy()
    for backup_name, expected_message in (("backup", "clocks disagreed"), ("later_backup", "backup is from")):
        assert expected_message in restored.restore_node(
            restored.nodes[0], tmp_path / backup_name, "--archive", tmp_path / "archive", "--until-time",
            target_time.isoformat(), expected_exit_code=1)


def test_export_saves_the_rows_if_the_key_counters_are_damaged(deploy, tmp_path):
    deployment = start_deployment(deploy)
    [node] = deployment.nodes
    node.query("CREATE TABLE bills (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO bills VALUES (90)")
    deployment.stop_node(node)
    path = find_database_file(node)
    path.write_bytes(path.read_bytes().replace(b"bills" + bytes([90]), b"BILLS" + bytes([90])))
    deployment.start_nodes()
    output = deployment.run_command("export", "--output", tmp_path / "export.sqlite", expected_exit_code=1)
    assert "sqlite_sequence" in output
    with contextlib.closing(sqlite3.connect(tmp_path / "export.sqlite")) as database:
        assert database.execute("SELECT id, seq FROM bills, sqlite_sequence").fetchall() == [(90, 90)]


def test_verify_checks_the_indexes_of_a_table_whose_virtual_column_fails(deploy):
    deployment = start_deployment(deploy)
    [node] = deployment.nodes
    node.query("""CREATE TABLE items (name TEXT, cents INTEGER, quantity INTEGER);
                  CREATE INDEX items_by_name ON items (upper(name));
                  INSERT INTO items VALUES ('item-one', 100, 0);
                  ALTER TABLE items ADD price INTEGER GENERATED ALWAYS AS (cents / quantity)""")
    assert "warning" not in deployment.run_command("verify")
    deployment.stop_node(node)
    replace_stored_text(node, "ITEM-ONE", "ITEM-TWO")
    deployment.start_nodes()
    assert "missing from index items_by_name" in deployment.run_command("verify", expected_exit_code=1)


def test_export_has_every_intact_page_between_damaged_ones(deploy, tmp_path):
    deployment = start_deployment(deploy)
    [node] = deployment.nodes
    node.query(f"""CREATE TABLE notes (id BIGINT PRIMARY KEY, text TEXT);
                   INSERT INTO notes
                   SELECT (i::bigint - 9000) * (i - 9000) * (i - 9000), printf('row%06d%.100c', i, 'x')
                   FROM ({make_series(20000)})""")
    deployment.stop_node(node)
    contents = bytearray(find_database_file(node).read_bytes())
    expected_names = set()
    for number, offset in enumerate(range(PAGE_BYTES, len(contents), PAGE_BYTES)):
        if contents[offset] == TABLE_LEAF_TYPE and number % 7 in (0, 1, 3):
            contents[offset + PAGE_BYTES // 2] ^= 1
        elif contents[offset] == TABLE_LEAF_TYPE:
            expected_names.update(re.findall(rb"row\d{6}", contents[offset:offset + PAGE_BYTES]))
    find_database_file(node).write_bytes(contents)
    deployment.run_command("export", "--node", node.name, "--data-dir", node.data_directory, "--output",
                           tmp_path / "export", expected_exit_code=1)
    with contextlib.closing(sqlite3.connect(tmp_path / "export")) as database:
        names = [name.encode() for name, in database.execute("SELECT substr(text, 1, 9) FROM notes")]
    assert sorted(names) == sorted(expected_names)


def test_damage_in_an_older_log_segment_keeps_the_entries_before_it(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE numbers (value INTEGER)")
    marker = os.urandom(64)  # It survives the log's compression.
    node.query("CREATE TABLE markers AS SELECT %s AS marker", os.urandom(2000) + marker)
    deployment.kill_node(node)
    deployment.start_nodes()  # Starts a new segment.
    deployment.kill_node(node)
    [path] = (path for path in (node.data_directory / "log").glob("*.log") if marker in path.read_bytes())
    path.write_bytes(path.read_bytes().replace(marker, bytes(len(marker))))

    assert "the log is damaged after" in deployment.run_command(
        "backup", "--node", node.name, "--data-dir", node.data_directory, "--salvage", "--output",
        tmp_path / "backup", expected_exit_code=1)
    assert deploy().start_from_backup(tmp_path / "backup").query("SELECT * FROM numbers") == []
    deployment.start_node(node)
    wait_until(lambda: (node.get_status() or {}).get("wait_reason"), "the node waits")
    deployment.stop_node(node)
    (node.data_directory / "has_lost_commits").unlink()
    deployment.start_nodes()
    assert node.query("SELECT * FROM numbers") == []


def test_copy_avoids_the_nearest_follower_if_it_cannot_execute(start_cluster, tmp_path):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "b", needs_emulation=True)
    master, follower = cluster.wait_for_master_in("b"), cluster.get_node("a1")
    master.query("CREATE TABLE results (value BIGINT)")
    with limit_file_size(cluster.get_process_id(follower), TEMPORARY_FILE_LIMIT_BYTES):
        master.query(f"INSERT INTO results {LARGE_SORT}")
        wait_until(lambda: not follower.is_healthy(), "the follower has stopped serving")
        subprocess.run([BINARY, "export", "--config", cluster.config_file, "--output", tmp_path / "export"],
                       check=True, timeout=120)
    with contextlib.closing(sqlite3.connect(tmp_path / "export")) as database:
        assert database.execute("SELECT value FROM results").fetchall() == [(100_000,)]
