"""Builds that are not safe together refuse each other. Other libraries may differ while results do not."""

import contextlib
import math
import re

import psycopg
import pytest

from support.cluster import BINARY
from support.sql import expect_sqlstate
from support.waiting import wait_until

SCHEMA = """CREATE TABLE angles (x FLOAT); CREATE INDEX by_cosine ON angles (cos(x));
            INSERT INTO angles VALUES (1)"""


@pytest.fixture
def replace_mpfr(defective_mpfr, monkeypatch):
    """A function after which cos returns 0.5 in each new process."""
    return lambda: monkeypatch.setenv("LD_PRELOAD", str(defective_mpfr))


def test_nodes_with_different_sqlite_sources_refuse_each_other(deploy, tmp_path):
    contents = BINARY.read_bytes()
    patched_source = BINARY.with_name("sqlite3.c").read_bytes()
    source_id = re.search(rb'quorate_sqlite_digest\[\] = "(\w+)"', patched_source)[1]
    other_id = b"x" + source_id[1:]
    other_binary = tmp_path / "quorate"
    other_binary.write_bytes(contents.replace(source_id, other_id))
    other_binary.chmod(0o700)
    deployment = deploy("a1", "b1")
    first, second = deployment.nodes
    deployment.start_node(first)
    deployment.start_node(second, other_binary)
    for node, own, other in ((first, source_id, other_id), (second, other_id, source_id)):
        pattern = f"the peer's SQLite version is .*{other.decode()}.*, but this node's is .*{own.decode()}"
        wait_until(lambda: re.search(pattern, node.read_log()), f"{node.name} logs the refusal")
        assert not node.is_healthy()


def test_crashed_node_rejoins_with_another_mpfr_and_rebuilds_its_indexes(deploy, replace_mpfr):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    node = deployment.nodes[0]
    node.query(SCHEMA)
    deployment.run_command("verify")  # It checkpoints.
    node.query("INSERT INTO angles VALUES (2)")
    deployment.kill_node(node)
    replace_mpfr()
    deployment.start_node(node)
    wait_until(node.is_healthy, "the node is back")
    assert "the checkpoint has MPFR" in node.read_log()
    assert 'peer "a1" has MPFR' in deployment.nodes[1].read_log()
    assert node.query("SELECT x FROM angles WHERE cos(x) = 0.5 ORDER BY x") == [(1,), (2,)]
    assert node.query("DELETE FROM angles WHERE x = 1 RETURNING x") == [(1,)]
    assert "a snapshot" not in node.read_log()


def test_index_with_a_function_is_not_built_in_steps_while_libraries_differ(
        deploy, replace_mpfr, monkeypatch):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    node, _, other_node = deployment.nodes
    node.query("CREATE TABLE angles (x FLOAT); INSERT INTO angles VALUES (1), (2)")

    def restart_other_node():
        deployment.stop_node(other_node)
        deployment.start_node(other_node)
        deployment.run_command("status", "--wait-seconds", 60)

    replace_mpfr()
    restart_other_node()
    setting = "SET quorate.stepped_change_threshold = 0; "
    with expect_sqlstate("55000"):
        node.query(setting + "CREATE INDEX by_cosine ON angles (cos(x))")
    with expect_sqlstate("55000"):
        other_node.query(setting + "CREATE INDEX by_cosine ON angles (x) WHERE cos(x) = 0.5")
    node.query(setting + "CREATE INDEX by_angle ON angles (x) WHERE x > 1")
    assert other_node.query("SELECT x FROM angles WHERE cos(x) = 0.5 ORDER BY x") == [(1,), (2,)]

    monkeypatch.delenv("LD_PRELOAD")
    restart_other_node()
    node.query(setting + "CREATE INDEX by_cosine ON angles (cos(x))")
    assert other_node.query("SELECT x FROM angles INDEXED BY by_cosine WHERE cos(x) > 0") == [(1,)]


def test_log_and_archive_are_not_replayed_to_another_result(deploy, tmp_path, replace_mpfr, monkeypatch):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query(SCHEMA)
    with deployment.run_archiver(tmp_path / "archive"):
        deployment.run_command("backup", "--output", tmp_path / "backup")
        node.query("UPDATE angles SET x = cos(x)")
    deployment.kill_node(node)

    replace_mpfr()
    restored = deploy()
    assert "the archive has MPFR" in restored.restore_node(
        restored.nodes[0], tmp_path / "backup", "--archive", tmp_path / "archive", expected_exit_code=1)
    assert "the node had MPFR" in deployment.run_command(
        "backup", "--node", node.name, "--data-dir", node.data_directory, "--output", tmp_path / "offline",
        expected_exit_code=1)
    assert deployment.start_node(node).wait(timeout=60) == 1
    assert "with the earlier libraries" in node.read_log()

    monkeypatch.delenv("LD_PRELOAD")
    deployment.start_nodes()
    assert node.query("SELECT x FROM angles") == [(math.cos(1),)]
    deployment.run_command("verify")
    deployment.stop_node(node)
    replace_mpfr()
    deployment.start_nodes()
    assert node.query("DELETE FROM angles WHERE cos(x) = 0.5 RETURNING x") == [(math.cos(1),)]


@pytest.mark.parametrize("has_other_mpfr", [False, True])
def test_restored_build_of_an_index_is_continued_only_with_the_same_libraries(
        deploy, tmp_path, replace_mpfr, has_other_mpfr):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query("CREATE TABLE angles (x FLOAT); INSERT INTO angles VALUES (1), (2)")
    statement = "SET quorate.stepped_change_threshold = 0; CREATE INDEX by_cosine ON angles (cos(x))"
    with node.connect(autocommit=False) as connection:
        connection.execute(statement)
        deployment.run_command("backup", "--output", tmp_path / "backup")
    if has_other_mpfr:
        replace_mpfr()
    restored = deploy().start_from_backup(tmp_path / "backup")
    restored.query("INSERT INTO angles VALUES (3)")
    restored.query(statement)
    assert restored.query("SELECT x FROM angles INDEXED BY by_cosine WHERE cos(x) >= 0.5 ORDER BY x") == (
        [(1,), (2,), (3,)] if has_other_mpfr else [(1,)])


@pytest.mark.parametrize("condition", ["", "WHERE x > 0"])
def test_unique_index_whose_keys_become_equal_misses_no_row(deploy, replace_mpfr, condition):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    definition = f"CREATE UNIQUE INDEX by_cosine ON angles (cos(x)) {condition}"
    node.query(f"CREATE TABLE angles (x FLOAT); {definition}; INSERT INTO angles VALUES (1), (2)")
    deployment.stop_node(node)
    replace_mpfr()
    deployment.start_nodes()
    assert 'index "by_cosine" of table "angles" cannot be rebuilt' in node.read_log()
    query = "SELECT x FROM angles WHERE cos(x) = 0.5 AND x > 0 ORDER BY x"
    assert node.query(query) == [(1,), (2,)]
    with expect_sqlstate("23505"):
        node.query("INSERT INTO angles VALUES (3)")
    node.query(f"DELETE FROM angles WHERE x = 2; DROP INDEX by_cosine; {definition}")
    assert node.query(query) == [(1,)]
    deployment.run_command("verify")


def test_index_whose_build_is_replayed_with_another_library_finds_its_rows(deploy, tmp_path, replace_mpfr):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query("CREATE TABLE angles (x FLOAT); INSERT INTO angles VALUES (1), (2)")
    with deployment.run_archiver(tmp_path / "archive"):
        deployment.run_command("backup", "--output", tmp_path / "backup")
        node.query("SET quorate.stepped_change_threshold = 0; CREATE INDEX by_cosine ON angles (cos(x))")
    replace_mpfr()
    restored = deploy().start_from_backup(tmp_path / "backup", "--archive", tmp_path / "archive")
    assert restored.query("SELECT count(*) FROM angles INDEXED BY by_cosine WHERE cos(x) = 0.5") == [(2,)]


def test_node_does_not_keep_the_logged_keys_of_another_library(deploy, replace_mpfr):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    node, _, other_node = deployment.nodes
    node.query("CREATE TABLE angles (x FLOAT); INSERT INTO angles VALUES (1), (2)")
    other_node.query("SELECT * FROM angles")
    deployment.stop_node(other_node)
    wait_until(lambda: node.get_status()["master"] in ("a1", "b1"), "there is a master")
    node.query("SET quorate.stepped_change_threshold = 0; CREATE INDEX by_cosine ON angles (cos(x))")
    replace_mpfr()
    deployment.start_node(other_node)

    def count_rows():
        with contextlib.suppress(psycopg.OperationalError):  # It restarts after its snapshot.
            return other_node.query("SELECT count(*) FROM angles INDEXED BY by_cosine WHERE cos(x) = 0.5")

    assert wait_until(count_rows, "the node serves") == [(2,)]
