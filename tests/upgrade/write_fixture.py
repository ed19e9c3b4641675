"""Writes a fixture for test_fixtures.py with a released binary. Keep the files of older releases:

    QUORATE_BINARY=released/quorate PYTHONPATH=tests python3 tests/upgrade/write_fixture.py \\
        tests/upgrade/stopped_cluster_3.tar.xz

The file's name is a key of WRITERS, and the version of the release's log payload.
"""

import dataclasses
import functools
import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import Callable

import psycopg

from support.cluster import Node
from support.deployment import Deployment
from support.erased_casts import ERASED_CASTS, JSONB_EACH_PROCEDURES
from support.legacy_definitions import REFUSED_STATEMENTS, UPGRADABLE_STATEMENTS
from support.legacy_requests import REQUEST_SCHEMA, send_requests
from support.load import wait_for_jobs
from support.random_definitions import DIALECT_GRAMMAR, make_cases, make_executor, record_answers
from support.recorded_answers import RecordedDatabase
from support.recorded_requests import write_recorded_requests
from support.release_0_4_database import LARGE_ROW_COUNT, copy_large_rows, write_release_database
from support.sample_database import write_sample_database
from support.sql import expect_sqlstate
from support.typed_database import write_typed_database
from support.uncommitted_tail import write_uncommitted_tail
from support.upgrade_database import deploy_fixture_cluster, write_log_tail, write_upgrade_database
from support.waiting import wait_until
from support.wide_types import enqueue_wide_job, write_wide_database


def write_stopped_node(deployment: Deployment) -> list[Path]:
    [node] = deployment.nodes
    write_upgrade_database(node, has_pending_job=False)
    wait_for_jobs(node)
    deployment.stop_node(node)
    return [node.data_directory]


def write_crashed_nodes(deployment: Deployment) -> list[Path]:
    """The checkpoints are followed by calls with request IDs and by jobs."""
    write_upgrade_database(deployment.nodes[0], has_pending_job=True)
    enqueue_wide_job(deployment.nodes[0])
    deployment.run_command("verify")  # It checkpoints.
    write_log_tail(deployment.nodes[0])
    for node in deployment.nodes:
        deployment.kill_node(node)
    return [node.data_directory for node in deployment.nodes]


def write_schema_changes(deployment: Deployment) -> list[Path]:
    """The checkpoint is followed by definitions whose translation later releases have changed."""
    [node] = deployment.nodes
    deployment.run_command("verify")  # It checkpoints.
    for statement in ["CREATE TABLE names (name TEXT)", "CREATE TABLE copies (name TEXT)",
                      "CREATE VIEW upper_names AS SELECT upper(name) AS name FROM copies WHERE name > 'a'",
                      "CREATE TRIGGER copy_name AFTER INSERT ON names BEGIN "
                      "INSERT INTO copies SELECT name FROM names WHERE name = new.name; END",
                      "CREATE INDEX names_by_name ON names (name)", "INSERT INTO names VALUES ('ann')",
                      "CREATE USER clerk", "DROP USER clerk"]:
        node.query(statement)
    deployment.kill_node(node)
    return [node.data_directory]


def write_rolled_back_cluster(deployment: Deployment) -> list[Path]:
    """Only site a has the last acknowledged write: site c was down, and site b returns to earlier copies."""
    nodes = deployment.nodes
    nodes[0].query("CREATE TABLE names (name TEXT)")
    deployment.run_command("verify")  # It checkpoints.
    for node in nodes[4:]:
        deployment.kill_node(node)
    wait_until(lambda: nodes[0].get_status()["master"] in ("a1", "a2", "b1", "b2"), "there is a master")
    nodes[0].query("SELECT * FROM names")
    copies = [shutil.copytree(node.data_directory, deployment.config_file.with_name("copies") / node.name)
              for node in nodes[2:4]]
    nodes[0].query("INSERT INTO names VALUES ('acknowledged')")
    for node in nodes[:4]:
        deployment.kill_node(node)
    return [node.data_directory for node in nodes if node.site != "b"] + copies


def write_deposed_cluster(deployment: Deployment) -> list[Path]:
    """Only the master's log has the last write, which never committed."""
    deployment.nodes[0].query("CREATE TABLE names AS SELECT 'acknowledged' AS name")
    deployment.run_command("verify")  # It checkpoints.
    write_uncommitted_tail(deployment, "INSERT INTO names VALUES ('uncommitted')", write_count=1)
    return [node.data_directory for node in deployment.nodes]


def write_stopped_cluster(deployment: Deployment) -> list[Path]:
    """The nodes stop in turn while jobs run, so their checkpoints differ, and each log has a tail."""
    write_upgrade_database(deployment.nodes[0], has_pending_job=True)
    enqueue_wide_job(deployment.nodes[0])
    for node in deployment.nodes:
        deployment.stop_node(node)
    return [node.data_directory for node in deployment.nodes]


def write_backup(deployment: Deployment) -> list[Path]:
    backup, archive = (deployment.config_file.with_name(name) for name in ("backup", "archive"))
    write_upgrade_database(deployment.nodes[0], has_pending_job=True)
    enqueue_wide_job(deployment.nodes[0])
    deployment.run_command("backup", "--output", backup)
    with deployment.run_archiver(archive):
        write_log_tail(deployment.nodes[0])
    return [backup, archive]


def write_changed_node(deployment: Deployment) -> list[Path]:
    """The log and the archive end with a command whose result has changed since 279b3df."""
    [node] = deployment.nodes
    backup, archive = (deployment.config_file.with_name(name) for name in ("backup", "archive"))
    node.query("CREATE TABLE names (name TEXT)")
    deployment.run_command("backup", "--output", backup)
    with deployment.run_archiver(archive):
        node.query("INSERT INTO names VALUES ('a')")
        node.query("INSERT INTO names VALUES (lower('É'))")
    deployment.kill_node(node)
    return [node.data_directory, backup, archive]


def write_statements(statements: list[str], deployment: Deployment) -> list[Path]:
    [node] = deployment.nodes
    for statement in statements:
        node.query(statement)
    deployment.stop_node(node)
    return [node.data_directory]


def write_recorded_node(database: RecordedDatabase, deployment: Deployment) -> list[Path]:
    database.write(deployment.nodes[0])
    return write_statements([], deployment)


def write_requests_node(deployment: Deployment) -> list[Path]:
    for statement in REQUEST_SCHEMA:
        deployment.nodes[0].query(statement)
    send_requests(deployment.nodes[0])
    return write_statements([], deployment)


def write_grown_cluster(deployment: Deployment) -> list[Path]:
    """a1's checkpoint has no other member. Its log has b1 and c1, which alone hold the last write."""
    first, *others = deployment.nodes[::2]
    for node in deployment.nodes:
        deployment.kill_node(node)
        shutil.rmtree(node.data_directory)
    config_text = deployment.config_file.read_text().replace("site = false", "site = true")
    deployment.config_file.write_text(config_text[:config_text.index('[[nodes]]\nname = "a2"')])
    deployment.start_node(first)
    wait_until(first.is_healthy, "the first node serves")
    first.query("CREATE TABLE names (name TEXT)")
    deployment.stop_node(first)
    deployment.config_file.write_text(config_text)
    deployment.start_node(first)
    wait_until(first.is_healthy, "the first node serves")
    for node in others:
        deployment.start_node(node)
        deployment.run_command("add-node", "--node", node.name)
    deployment.kill_node(first)
    wait_until(lambda: others[0].get_status()["master"] in ("b1", "c1"), "there is a master")
    others[0].query("INSERT INTO names VALUES ('acknowledged')")
    for node in others:
        deployment.kill_node(node)
    return [node.data_directory for node in (first, *others)]


def write_random_node(deployment: Deployment) -> list[Path]:
    """answers.json has the cases, and the release's answers."""
    [node] = deployment.nodes
    cases = make_cases(0, DIALECT_GRAMMAR, 300)
    with node.connect() as connection:
        answers = record_answers(make_executor(connection, psycopg.Error), cases)
    deployment.stop_node(node)
    answers_file = deployment.config_file.with_name("answers.json")
    answers_file.write_text(json.dumps({"cases": list(map(dataclasses.asdict, cases)), "answers": answers}))
    return [node.data_directory, answers_file]


def write_fingerprints_node(deployment: Deployment) -> list[Path]:
    write_recorded_requests(deployment.nodes[0])
    return write_statements([], deployment)


def write_corrected_log(deployment: Deployment) -> list[Path]:
    """The logs and the archive have all of the release's database. The increment has only its first half."""
    node = deployment.nodes[0]
    backup, increment, archive = map(deployment.config_file.with_name, ("backup", "increment", "archive"))
    write_sample_database(node)
    deployment.run_command("backup", "--output", backup)
    with deployment.run_archiver(archive):
        node.query("CREATE TABLE names AS SELECT 'ann' AS name")
        deployment.run_command("backup", "--output", increment, "--base", backup)
        write_release_database(node)
    with node.connect() as connection:
        connection.execute("CREATE TEMPORARY TABLE scratch AS SELECT 1 AS id")
        for member in deployment.nodes:
            deployment.kill_node(member)
    directories = [member.data_directory for member in deployment.nodes]
    return directories + ([backup, increment, archive] if len(directories) == 1 else [])


def write_truncated_node(deployment: Deployment) -> list[Path]:
    """A TRUNCATE succeeds on an executor that has written its table. It then fails on a new executor."""
    [node] = deployment.nodes
    backup, archive = (deployment.config_file.with_name(name) for name in ("backup", "archive"))
    node.query("""CREATE TYPE state AS ENUM ('draft', 'sent', 'paid');
                  CREATE TABLE invoices (id SERIAL PRIMARY KEY, state state);
                  CREATE INDEX unpaid ON invoices (id) WHERE state < 'paid'""")
    for _ in range(100):
        node.query("INSERT INTO invoices (state) VALUES ('draft')")
    deployment.run_command("backup", "--output", backup)
    with deployment.run_archiver(archive):
        node.query("TRUNCATE invoices RESTART IDENTITY")
        node.query("INSERT INTO invoices (state) VALUES ('paid'); CREATE TABLE payments (id INT)")
        with expect_sqlstate("42704"):
            node.query("TRUNCATE invoices RESTART IDENTITY")
        node.query("INSERT INTO payments VALUES (1)")
    deployment.kill_node(node)
    return [node.data_directory, backup, archive]


def write_loading_node(deployment: Deployment) -> list[Path]:
    """The checkpoint has a load and an index that open blocks have not committed, and a temporary table."""
    [node] = deployment.nodes
    node.query("CREATE TABLE documents (id INT PRIMARY KEY, body TEXT); CREATE TABLE drafts (LIKE documents)")
    copy_large_rows(node)
    with node.connect() as loader, node.connect() as builder:
        loader.execute("CREATE TEMPORARY TABLE scratch AS SELECT 1 AS id")
        builder.execute("BEGIN")
        builder.execute("CREATE INDEX documents_by_length ON documents (length(body))")
        loader.execute("BEGIN")
        with loader.cursor().copy("COPY drafts FROM STDIN") as copy:
            for number in range(LARGE_ROW_COUNT):
                copy.write_row((number, "x" * 100_000))
        wait_until(lambda: node.get_metric("quorate_pending_long_changes") == 2, "both changes are pending")
        deployment.run_command("verify")  # It checkpoints.
        deployment.kill_node(node)
        loader.close()
        builder.close()
    return [node.data_directory]


WRITERS: dict[str, Callable[[Deployment], list[Path]]] = {
    "stopped_node": write_stopped_node, "stopped_cluster": write_stopped_cluster,
    "crashed_cluster": write_crashed_nodes, "crashed_node": write_crashed_nodes,
    "backup": write_backup, "changed_node": write_changed_node, "schema_changes": write_schema_changes,
    "rolled_back_cluster": write_rolled_back_cluster, "deposed_cluster": write_deposed_cluster,
    "definitions_node": functools.partial(write_statements, UPGRADABLE_STATEMENTS),
    "refused_node": functools.partial(write_statements, REFUSED_STATEMENTS), "random_node": write_random_node,
    "casts_node": functools.partial(write_recorded_node, ERASED_CASTS),
    "procedures_node": functools.partial(write_recorded_node, JSONB_EACH_PROCEDURES),
    "requests_node": write_requests_node, "grown_cluster": write_grown_cluster,
    "fingerprints_node": write_fingerprints_node, "corrected_node": write_corrected_log,
    "corrected_cluster": write_corrected_log, "truncated_node": write_truncated_node,
    "loading_node": write_loading_node}

DATABASE_WRITERS: dict[int, list[Callable[[Node], None]]] = {
    2: [write_typed_database], 3: [write_typed_database], 4: [write_typed_database, write_wide_database],
    5: [write_release_database]}


def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def write_fixture(output_file: Path) -> None:
    kind, _, version = output_file.name.partition(".")[0].rpartition("_")
    deploy = deploy_fixture_cluster if kind.endswith("cluster") else Deployment
    with tempfile.TemporaryDirectory() as directory, deploy(Path(directory)) as deployment:
        deployment.start_nodes()
        if kind.startswith(("stopped", "crashed", "backup")):
            for write_database in DATABASE_WRITERS[int(version)]:
                write_database(deployment.nodes[0])
        with tarfile.open(output_file, "w:xz") as archive:
            for path in WRITERS[kind](deployment):
                archive.add(path, path.name, filter=remove_owner)


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
