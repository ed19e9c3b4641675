"""Killed, paused and restarted nodes under load. Load checks every answer when its block ends."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.load import Load
from support.waiting import wait_until


@pytest.mark.parametrize("target", ["master", "master-site", "c", "all"])
def test_kill_loses_and_duplicates_nothing(start_cluster, target):
    cluster = start_cluster()
    with Load(cluster) as load:
        for _ in range(2):
            cluster.wait_for_master()
            cluster.control(f"kill {target}")
            if target != "all":
                load.wait_for_progress()
            cluster.control("start all")
            load.wait_for_progress()


def test_request_id_outlives_checkpoints_and_restarts(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    statement = "INSERT INTO items VALUES (random() * 1e18) RETURNING value WITH (request_id = 'first')"
    cluster.nodes[0].query("CREATE TABLE items (value BIGINT)")
    rows = cluster.nodes[0].query(statement)
    index = max(node.get_status()["commit_index"] for node in cluster.nodes)
    with Load(cluster) as load:
        while any(node.get_status()["checkpoint_index"] <= index for node in cluster.nodes):
            load.write_megabytes(10)
        cluster.control("kill all")
        cluster.control("start all")
    assert cluster.query_replicas(statement) == rows
    assert cluster.query_replicas("SELECT * FROM items") == rows


def test_kill_during_a_checkpoint_leaves_rows_request_ids_and_jobs_in_agreement(start_cluster):
    cluster = start_cluster("--layout", "1", "--no-emulation")
    (database_file,) = cluster.nodes[0].data_directory.rglob("database.sqlite")
    with Load(cluster) as load:
        while database_file.stat().st_size < 2**20:  # The first checkpoint has over 30 MiB to write.
            load.write_megabytes(1)
        cluster.control("kill all")
        cluster.control("start all")
        load.wait_for_progress()


def test_two_sites_resume_after_all_nodes_crash(start_cluster):
    cluster = start_cluster()
    with Load(cluster) as load:
        cluster.control("kill all")
        for site in "bc":
            cluster.control(f"start {site}")
        load.wait_for_progress()
        cluster.control("start a")


@pytest.mark.parametrize("target", ["master", "master-site"])
def test_paused_master_gives_no_stale_answer_when_it_resumes(start_cluster, target):
    cluster = start_cluster()
    with Load(cluster) as load:
        paused_names = cluster.control(f"pause {target}").split()[1:]
        running_nodes = [node for node in cluster.nodes if node.name not in paused_names]
        cluster.wait_for_master(running_nodes).query("CREATE TABLE after_pause (id INTEGER)")
        cluster.control("resume all")
        load.wait_for_progress()


def test_rolling_restart(start_cluster):
    cluster = start_cluster()
    with Load(cluster) as load:
        for node in cluster.nodes:
            cluster.control(f"restart {node.name}")
            cluster.wait_for_master()
            load.wait_for_progress()


def test_stopped_master_hands_over_to_its_neighbour_and_restarts_from_a_checkpoint(start_cluster):
    cluster = start_cluster(needs_emulation=True)
    with Load(cluster):
        master = cluster.wait_for_master_in("a", "b")
        (neighbour,) = (node for node in cluster.nodes if node.site == master.site and node != master)
        status = master.get_status()
        cluster.control(f"stop {master.name}")
        assert f"master: {neighbour.name}" in master.read_log().split("stopping")[-1]
        cluster.control(f"start {master.name}")
        assert wait_until(master.get_status, "it answers")["checkpoint_index"] >= status["applied_index"] > 0


@pytest.mark.parametrize("fault", ["stop", "kill", "pause"])
def test_client_of_a_surviving_node_sees_only_delay_in_a_failover(start_cluster, fault):
    cluster = start_cluster("--preferred-master-site", "a")
    cluster.wait_for_master_in("a").query("CREATE TABLE items (number INTEGER)")
    with cluster.get_node("c1").connect() as connection, ThreadPoolExecutor() as executor:
        injection = executor.submit(cluster.control, f"{fault} master")
        count = final_count = 0
        while final_count < 5:
            count += 1
            connection.execute("INSERT INTO items VALUES (%s)", (count,))
            assert connection.execute("SELECT count(*) FROM items").fetchone() == (count,)
            final_count += injection.done()
    injection.result()


def test_blocked_log_output_stalls_neither_requests_nor_a_clean_stop(start_cluster):
    cluster = start_cluster("--layout", "1", "--no-emulation")
    read_end, write_end = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_end, b"x")
    os.set_blocking(write_end, True)
    with cluster.replace_process(cluster.nodes[0], stderr=write_end) as process:
        with Load(cluster) as load:
            load.wait_for_progress()
        process.terminate()
        assert process.wait(timeout=60) == 0
    os.close(read_end)
    os.close(write_end)
