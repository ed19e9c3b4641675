"""A node's environment is refused at start-up if it is unusable, and its later faults restart nothing."""

import contextlib
import os
import resource
import subprocess
import tempfile

import psycopg
import pytest

from support.cluster import BINARY, Cluster
from support.processes import limit_file_size, make_limit_setter
from support.sql import LARGE_SORT, TEMPORARY_FILE_LIMIT_BYTES, expect_sqlstate
from support.system_calls import disable_asynchronous_io, disable_direct_io
from support.waiting import wait_until


def start_single_node(deploy, **options):
    deployment = deploy()
    (node,) = deployment.nodes
    process = deployment.start_node(node, **options)
    wait_until(node.is_healthy, "the node serves")
    return node, process


@pytest.mark.parametrize("cause, options", [
    ("fs.aio-max-nr", {"preexec_fn": disable_asynchronous_io}),
    ("O_DIRECT", {"preexec_fn": disable_direct_io}),
    ("limit on open files", {"preexec_fn": make_limit_setter(resource.RLIMIT_NOFILE, 64)}),
    ("TMPDIR", {"env": {**os.environ, "TMPDIR": "/nonexistent"}}),
])
def test_unusable_environment_is_refused_with_its_cause(deploy, cause, options):
    deployment = deploy()
    (node,) = deployment.nodes
    assert deployment.start_node(node, **options).wait(timeout=20) == 1
    assert cause in node.read_log()


@pytest.mark.parametrize("disable_feature", [disable_asynchronous_io, disable_direct_io])
def test_backup_and_restore_need_no_special_io(deploy, tmp_path, disable_feature):
    source, target = deploy(), deploy()
    source.start_nodes()
    source.nodes[0].query("CREATE TABLE items AS SELECT 7 AS value")
    for arguments in (["backup", "--config", source.config_file, "--output", tmp_path / "backup"],
                      ["restore", "--config", target.config_file, "--input", tmp_path / "backup",
                       "--node", "a1", "--data-dir", target.nodes[0].data_directory]):
        subprocess.run([BINARY, *arguments], preexec_fn=disable_feature, check=True, timeout=120)
    target.start_nodes()
    assert target.nodes[0].query("SELECT value FROM items") == [(7,)]


def test_connections_past_the_descriptor_limit_are_refused(deploy):
    node, _ = start_single_node(deploy, preexec_fn=make_limit_setter(resource.RLIMIT_NOFILE, 1024))
    with contextlib.ExitStack() as stack:
        clients = []
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            for _ in range(1100):
                clients.append(stack.enter_context(node.connect(connect_timeout=20)))
        clients[0].execute("CREATE TABLE items (bytes BLOB)")
        for _ in range(20):  # The log opens new segments.
            clients[-1].execute("INSERT INTO items VALUES (%s)", (os.urandom(2**20),))
    assert "restarting" not in node.read_log()


def test_sigterm_stops_a_node_that_a_full_disk_keeps_restarting(deploy):
    deployment = deploy()
    (node,) = deployment.nodes
    # The identity file and the process's output fit, but the database's first page does not.
    process = deployment.start_node(node, preexec_fn=make_limit_setter(resource.RLIMIT_FSIZE, 3072))
    wait_until(lambda: "restarting the process" in node.read_log(), "the node restarts")
    process.terminate()
    assert process.wait(timeout=20) in (0, 1)  # 0 if this run has not yet failed.


def test_failed_temporary_file_fails_only_its_statement_and_delays_a_job(deploy):
    node, process = start_single_node(deploy)
    node.query("CREATE TABLE results (value BIGINT); "
               f"CREATE PROCEDURE count_values() AS $$ INSERT INTO results {LARGE_SORT}; $$")
    with limit_file_size(process.pid, TEMPORARY_FILE_LIMIT_BYTES):
        ((job_id,),) = node.query("SELECT enqueue('count_values')")
        for statement in (LARGE_SORT, "CALL count_values()"):
            with expect_sqlstate("58030"):
                node.query(statement)
        assert node.query("SELECT job_state(%s)", job_id) == [("pending",)]
    assert wait_until(lambda: node.query("SELECT value FROM results"), "the job commits") == [(100_000,)]
    assert "restarting" not in node.read_log()


def test_follower_whose_temporary_file_fails_retries_the_command(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    master = wait_until(lambda: Cluster.find_master(deployment.nodes), "there is a master")
    follower = next(node for node in deployment.nodes if node != master)
    master.query("CREATE TABLE results (value BIGINT)")
    with limit_file_size(deployment.get_process_id(follower), TEMPORARY_FILE_LIMIT_BYTES):
        master.query(f"INSERT INTO results {LARGE_SORT}")
        wait_until(lambda: "I/O error" in follower.read_log(), "the follower's execution fails")
    wait_until(lambda: follower.get_status().get("applied_index") == master.get_status()["commit_index"],
               "the follower has caught up")
    assert follower.query("SELECT value FROM results") == [(100_000,)]
    assert "restarting" not in follower.read_log()
    assert "has other effects" not in follower.read_log()


def test_follower_that_retries_a_command_does_not_stay_master(deploy):
    deployment = deploy("a1", "a2", "b1", "c1", "d1")
    deployment.set_keys(preferred_master_site="a")
    deployment.start_nodes()
    master = wait_until(lambda: Cluster.find_master(deployment.nodes[:2]), "the master is in site a")
    follower = next(node for node in deployment.nodes[:2] if node != master)
    master.query("CREATE TABLE results (value BIGINT)")
    with limit_file_size(deployment.get_process_id(follower), TEMPORARY_FILE_LIMIT_BYTES):
        master.query(f"INSERT INTO results {LARGE_SORT}")
        wait_until(lambda: "I/O error" in follower.read_log(), "the follower's execution fails")
        deployment.kill_node(master)
        successor = wait_until(lambda: Cluster.find_master(deployment.nodes[2:]), "a healthy node is master")
        wait_until(successor.is_healthy, "the new master serves")
        successor.query("INSERT INTO results VALUES (1)")


@pytest.mark.parametrize("link", ["trigger", "cascade"])
def test_deepest_chain_of_triggers_fits_the_stack_whatever_its_limit(deploy, link):
    node, _ = start_single_node(deploy, preexec_fn=make_limit_setter(resource.RLIMIT_STACK, 256 * 2**10))
    last = 1010
    statements = ["CREATE TABLE t0 (id INTEGER PRIMARY KEY)"]
    for number in range(1, last + 1):
        reference = f"REFERENCES t{number - 1} ON DELETE CASCADE" if link == "cascade" else ""
        statements.append(f"CREATE TABLE t{number} (id INTEGER PRIMARY KEY {reference})")
        if link == "trigger":
            statements.append(
                f"CREATE TRIGGER d{number} AFTER DELETE ON t{number - 1} BEGIN DELETE FROM t{number}; END")
    statements += ["CREATE TABLE results (value BIGINT)",
                   f"CREATE TRIGGER deepest AFTER DELETE ON t{last} BEGIN "
                   f"INSERT INTO results VALUES ({' + '.join(['old.id'] * 300)}); END"]
    with node.connect(options="-c statement_timeout=1h") as client:
        for first in range(0, len(statements), 100):
            client.execute("; ".join(statements[first:first + 100]))
        client.execute("; ".join(f"INSERT INTO t{number} VALUES (1)" for number in range(last + 1)))
        with expect_sqlstate("54000"):
            client.execute("DELETE FROM t0")
        client.execute("DELETE FROM t15")
        assert client.execute("SELECT value FROM results").fetchall() == [(300,)]


def test_data_directory_in_memory_is_refused(deploy):
    deployment = deploy()
    (node,) = deployment.nodes
    environment = {name: value for name, value in os.environ.items() if "DATA_IN_MEMORY" not in name}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        node.data_directory.symlink_to(directory)
        assert deployment.start_node(node, env=environment).wait(timeout=20) == 1
    assert "is tmpfs or ramfs" in node.read_log()
