"""With request_id_retention, version 7 UUIDs expire: they are refused for good, and their records go."""

import os
import re
import subprocess
import time
import uuid

import pytest

from support.deployment import run_quorate
from support.sql import expect_sqlstate, receive_outcomes, send_commands
from support.waiting import wait_until

INSERT = "INSERT INTO notes (value) VALUES ('a') RETURNING id WITH (request_id = %s)"
EXPIRED = "55000"
HOUR_S = 3600
RECORD_BYTES = "quorate_request_record_bytes"


def make_uuid7(age_s=0):
    time_digits = f"{int((time.time() - age_s) * 1000):012x}"
    return f"{time_digits[:8]}-{time_digits[8:]}-7{str(uuid.uuid4())[15:]}"


def restart_with_retention(cluster, retention, signal_command="stop"):
    text = re.sub(r"request_id_retention.*\n", "", cluster.config_file.read_text())
    cluster.config_file.write_text(f'request_id_retention = "{retention}"\n{text}' if retention else text)
    for command in (signal_command, "start"):
        for node in cluster.nodes:
            cluster.control(f"{command} {node.name}")
    cluster.wait_for_master()


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--no-emulation", "--layout", "1,1,1")
    cluster.nodes[0].query("CREATE TABLE notes (id INTEGER PRIMARY KEY, value TEXT)")
    return cluster


def test_expired_id_is_refused_for_good(cluster):
    node = cluster.get_node("c1")
    old_id, new_id = make_uuid7(2 * HOUR_S), make_uuid7()
    permanent_ids = [str(uuid.uuid4()), f"order-{old_id}"]
    kept_ids = [new_id, *permanent_ids]
    for _ in range(2):  # By default nothing expires.
        assert [node.query(INSERT, request_id) for request_id in [*kept_ids, old_id]] == [
            [(1,)], [(2,)], [(3,)], [(4,)]]

    def check_ids(node):
        for request_id in (old_id, make_uuid7(3 * HOUR_S)):
            with expect_sqlstate(EXPIRED):
                node.query(INSERT, request_id)
        with node.connect() as connection, expect_sqlstate(EXPIRED), connection.transaction():
            connection.execute(f"SET LOCAL quorate.request_id = '{make_uuid7(3 * HOUR_S)}'")
            connection.execute("INSERT INTO notes (value) VALUES ('block')")
        assert [node.query(INSERT, request_id) for request_id in kept_ids] == [[(1,)], [(2,)], [(3,)]]

    for retention in ("1h", "30d", None):
        restart_with_retention(cluster, retention, "kill")
        check_ids(node)

    master = cluster.wait_for_master()
    cluster.control(f"kill {master.name}")
    survivors = [other for other in cluster.nodes if other != master]
    check_ids(cluster.wait_for_master(survivors))
    assert survivors[0].query("SELECT count(*) FROM notes") == [(4,)]


def test_block_refuses_an_expired_id_before_its_statement_runs(cluster):
    restart_with_retention(cluster, "1h")
    node = cluster.get_node("b1")
    node.query("INSERT INTO notes VALUES (1, 'a')")
    request = f"INSERT INTO notes VALUES (1, 'a') WITH (request_id = '{make_uuid7(2 * HOUR_S)}')"
    for autocommit in (True, False):
        with expect_sqlstate(EXPIRED), node.connect(autocommit=autocommit) as connection:
            connection.execute(request)


def test_id_from_the_future_expires_no_other(cluster):
    restart_with_retention(cluster, "1h")
    node = cluster.get_node("b1")
    assert node.query(INSERT, make_uuid7(-1000 * HOUR_S)) == [(1,)]
    assert node.query(INSERT, make_uuid7(HOUR_S / 2)) == [(2,)]


def test_clock_that_is_ahead_expires_only_ids_as_old_as_those_it_saw(cluster):
    """A client whose IDs are two hours old looks to the master like its own clock being two hours ahead."""
    node = cluster.get_node("b1")
    refused_id = make_uuid7(2 * HOUR_S)
    restart_with_retention(cluster, "1s")
    with expect_sqlstate(EXPIRED):
        node.query(INSERT, refused_id)
    restart_with_retention(cluster, "3h")
    with expect_sqlstate(EXPIRED):
        node.query(INSERT, refused_id)
    assert node.query(INSERT, make_uuid7(2 * HOUR_S)) == [(1,)]


def test_clock_of_one_node_expires_no_id(deploy, tmp_path, monkeypatch):
    library = tmp_path / "clock_ahead.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], check=True, text=True,
                   input=f"""
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec* time) {{
          const int result = syscall(SYS_clock_gettime, clock, time);
          if (clock == CLOCK_REALTIME) time->tv_sec += {3 * HOUR_S};
          return result;
        }}""")
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a", request_id_retention="1h")
    master, *followers = deployment.nodes
    deployment.start_node(master, env={**os.environ, "LD_PRELOAD": str(library)})
    for follower in followers:
        deployment.start_node(follower)
    wait_until(lambda: master.is_healthy() and master.get_status()["role"] == "master", "a1 is the master")
    master.query("CREATE TABLE notes (id INTEGER PRIMARY KEY, value TEXT)")
    assert master.query(INSERT, make_uuid7(-3 * HOUR_S)) == [(1,)]
    assert master.query(INSERT, make_uuid7()) == [(2,)]
    with expect_sqlstate(EXPIRED):
        master.query(INSERT, make_uuid7(2 * HOUR_S))


def test_expired_records_free_their_space_and_stay_refused_after_a_restore(cluster, deploy, tmp_path):
    node = cluster.get_node("b1")
    old_ids = [make_uuid7(2 * HOUR_S) for _ in range(500)]
    permanent_id = str(uuid.uuid4())
    assert node.query(INSERT, permanent_id) == [(1,)]
    with node.connect() as connection:
        send_commands(connection, [f"UPDATE notes SET value = 'b' RETURNING randomblob(2000) "
                                   f"WITH (request_id = '{request_id}')" for request_id in old_ids])
        assert {outcome.sqlstate for outcome in receive_outcomes(connection, len(old_ids))} == {None}

    def get_table_bytes(other):
        return sum(path.stat().st_size for path in (other.data_directory / "state").rglob("*.ids"))

    restart_with_retention(cluster, "1h")
    assert all(get_table_bytes(other) > 2000 * len(old_ids) for other in cluster.nodes)
    assert node.query(INSERT, make_uuid7()) == [(2,)]
    assert "have the same contents" in run_quorate("verify", "--config", cluster.config_file)
    wait_until(lambda: all(0 < other.get_metric(RECORD_BYTES) < 50_000 for other in cluster.nodes),
               "every node has removed the records")
    assert all(get_table_bytes(other) < 100_000 for other in cluster.nodes)

    run_quorate("backup", "--config", cluster.config_file, "--output", tmp_path / "backup")
    restart_with_retention(cluster, None, "kill")
    for other in (node, deploy().start_from_backup(tmp_path / "backup")):
        with expect_sqlstate(EXPIRED):
            other.query(INSERT, old_ids[0])
        assert other.query(INSERT, permanent_id) == [(1,)]
