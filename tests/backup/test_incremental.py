"""`quorate backup --base`, and the restore of a chain."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from history.witness_files import remove_witness_files
from support.cluster import BINARY
from support.database_file import flip_stored_bit
from support.deployment import run_quorate
from support.sql import make_series

QUERY = "SELECT count(*), sum(amount), sum(length(padding)) FROM accounts"


def add_amount(node, number):
    return node.query(f"UPDATE accounts SET amount = amount + 1 WHERE id = {number * 10} "
                      f"RETURNING randomblob(900) WITH (request_id = 'request-{number}')")


def count_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


@pytest.fixture
def deployment(deploy, tmp_path):
    """Has 16 MiB of pages, and the backup tmp_path/backups/full."""
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE accounts (id SERIAL PRIMARY KEY, amount INTEGER, padding BYTEA);"
                              "INSERT INTO accounts (amount, padding) "
                              f"SELECT 0, randomblob(3900) FROM ({make_series(4000)}) s")
    add_amount(deployment.nodes[0], 1)
    deployment.run_command("backup", "--node", "a1", "--output", tmp_path / "backups/full")
    return deployment


def back_up(deployment, directory, name, base_name, *flags):
    return deployment.run_command("backup", "--base", directory / base_name, "--output", directory / name,
                                  *flags)


def read_digests(deployment):
    """The counts that `verify` prints, and every row."""
    counts = re.findall(r"(?m)^ +\d+  .*", deployment.run_command("verify"))
    return counts, deployment.nodes[0].query("SELECT id, amount, md5(padding) FROM accounts ORDER BY id")


def test_chain_from_several_nodes_restores_to_equal_contents(deployment, deploy, tmp_path):
    directory, node = tmp_path / "backups", deployment.nodes[0]
    changes = ["DELETE FROM accounts WHERE id > 3000",
               "INSERT INTO accounts (amount, padding) SELECT 5, padding FROM accounts WHERE id <= 40",
               "CREATE INDEX by_amount ON accounts (amount)", "SELECT 1"]
    results, base_name = {}, "full"
    for round_number, change in enumerate(changes, start=1):
        node.query(change)
        for number in range(round_number * 10, round_number * 10 + 10):
            results[number] = add_amount(node, number)
        if round_number == 2:
            deployment.restart_nodes_in_turn()
        name = f"increment-{round_number}"
        source = deployment.nodes[round_number % 3]
        output = back_up(deployment, directory, name, base_name, "--node", source.name)
        assert "incremental from commit index" in output and "warning" not in output
        assert count_bytes(directory / name) < count_bytes(directory / "full") / 20
        base_name = name

    moved_directory = directory.rename(tmp_path / "moved")
    restored = deploy("a1", "b1", "c1")
    restored.start_from_backup(moved_directory / base_name)
    assert read_digests(restored) == read_digests(deployment)
    assert {number: add_amount(restored.nodes[1], number) for number in results} == results
    insert = "INSERT INTO accounts (amount) VALUES (0) RETURNING id > 4040"
    assert restored.nodes[0].query(insert) == [(True,)]
    assert "exported commit index" in run_quorate("export", "--input", moved_directory / base_name,
                                                  "--output", tmp_path / "export.sqlite")

    # The restored cluster continues the chain, and the original one cannot continue that.
    assert "incremental" in back_up(restored, moved_directory, "restored", base_name)
    for number in range(100, 110):
        add_amount(node, number)
    assert "writing a full backup" in back_up(deployment, moved_directory, "other", "restored")


def test_backup_after_a_rollback_that_repeats_terms_is_full(deploy, tmp_path):
    """The files are overwritten in place, so the node cannot detect their rollback."""
    deployment = deploy()
    deployment.start_nodes()
    (node,) = deployment.nodes
    node.query("CREATE TABLE first AS SELECT 0 AS value; CREATE TABLE second AS SELECT 0 AS value")
    deployment.stop_node(node)
    shutil.copytree(node.data_directory, tmp_path / "image")
    deployment.start_nodes()
    node.query("UPDATE first SET value = 1")
    deployment.run_command("backup", "--output", tmp_path / "abandoned")
    deployment.stop_node(node)
    for name in ("state", "log"):
        shutil.rmtree(node.data_directory / name)
    shutil.copytree(tmp_path / "image", node.data_directory, dirs_exist_ok=True)
    remove_witness_files(node.data_directory)
    deployment.start_nodes()
    for _ in range(3):
        node.query("UPDATE second SET value = value + 1")
    assert "writing a full backup" in back_up(deployment, tmp_path, "later", "abandoned")
    assert deploy().start_from_backup(tmp_path / "later").query("SELECT * FROM first, second") == [(0, 3)]


def test_missing_replaced_or_damaged_link_is_named(deployment, deploy, tmp_path):
    directory = tmp_path / "backups"
    deployment.nodes[0].query("CREATE TABLE notes AS SELECT 'stored' || ' note' AS body")
    back_up(deployment, directory, "increment", "full")
    restored = deploy()
    (node,) = restored.nodes

    def fail_restore(*arguments):
        return restored.restore_node(node, *arguments, expected_exit_code=1)

    base = (directory / "full").rename(tmp_path / "elsewhere")
    assert "name that backup with --base" in fail_restore(directory / "increment")
    deployment.run_command("backup", "--output", directory / "full")
    assert "name that backup with --base" in fail_restore(directory / "increment")

    damaged = shutil.copytree(directory / "increment", directory / "damaged")
    flip_stored_bit(damaged / "page_delta/pages", "stored note")
    assert "page_delta/pages fails its checksum" in fail_restore(damaged, "--base", base)
    assert not node.data_directory.exists()

    restored.start_from_backup(directory / "increment", "--base", base)
    assert node.query("SELECT * FROM notes") == [("stored note",)]
    assert node.query(QUERY) == deployment.nodes[0].query(QUERY)


def test_archive_continues_an_incremental_backup(deployment, deploy, tmp_path):
    with deployment.run_archiver(tmp_path / "archive"):
        add_amount(deployment.nodes[0], 2)
        back_up(deployment, tmp_path / "backups", "increment", "full")
        add_amount(deployment.nodes[0], 3)
    node = deploy().start_from_backup(tmp_path / "backups/increment", "--archive", tmp_path / "archive")
    assert node.query("SELECT sum(amount) FROM accounts") == [(3,)]


def test_increment_needs_only_the_manifest_of_its_base(deployment, deploy, tmp_path):
    directory, node = tmp_path / "backups", deployment.nodes[0]
    shutil.move(directory / "full", tmp_path / "elsewhere")
    (directory / "full").mkdir()
    shutil.copy(tmp_path / "elsewhere/manifest", directory / "full")
    add_amount(node, 2)
    back_up(deployment, directory, "first", "full")
    assert count_bytes(directory / "first") < count_bytes(tmp_path / "elsewhere") / 4
    restored = deploy().start_from_backup(directory / "first", "--base", tmp_path / "elsewhere")
    assert restored.query(QUERY) == node.query(QUERY)


def test_incremental_backup_restores_after_the_link_to_its_base_has_changed(deploy, tmp_path):
    """A nightly full backup ends during an hourly incremental one, and updates the link `latest`."""
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    node.query("CREATE TABLE images (contents BYTEA)")
    deployment.run_command("backup", "--output", tmp_path / "nightly")
    node.query("INSERT INTO images VALUES ('a')")
    deployment.run_command("backup", "--output", tmp_path / "hourly", "--base", tmp_path / "nightly")
    node.query("INSERT INTO images SELECT randomblob(3000) FROM generate_series(1, 999)")
    link = tmp_path / "latest"
    link.symlink_to("hourly")

    with subprocess.Popen([BINARY, "backup", "--config", deployment.config_file, "--base", link, "--max-rate",
                           "1MiB", "--output", tmp_path / "next"],
                          stderr=subprocess.PIPE, text=True) as process:
        assert any("copying node" in line for line in process.stderr)
        link.unlink()
        link.symlink_to("nightly")
        process.communicate(timeout=120)
    assert process.returncode == 0
    assert deploy().start_from_backup(tmp_path / "next").query("SELECT count(*) FROM images") == [(1000,)]
