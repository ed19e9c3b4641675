"""Empty, old, corrupt, full and hung disks under load. Load checks every answer when its block ends."""

import shutil
import time

import pytest

from support.load import Load
from support.processes import limit_file_size, suspend_thread
from support.waiting import wait_until


@pytest.mark.parametrize("target", ["c1", "master-site"])
def test_wiped_nodes_catch_up(start_cluster, target):
    cluster = start_cluster()
    with Load(cluster) as load:
        cluster.wait_for_master()
        cluster.control(f"wipe {target}")
        load.wait_for_progress()
        cluster.control("start all")


def test_site_returns_with_old_copies_of_its_directories(start_cluster, tmp_path):
    cluster = start_cluster()
    site_nodes = cluster.nodes[:2]
    with Load(cluster) as load:
        cluster.control("kill a")
        for node in site_nodes:
            shutil.copytree(node.data_directory, tmp_path / node.name)
        cluster.control("start a")
        cluster.wait_for_master()
        load.wait_for_progress(100)
        cluster.control("wipe a")
        for node in site_nodes:
            shutil.move(tmp_path / node.name, node.data_directory)
        cluster.control("start a")
        load.wait_for_progress()


def test_node_with_corrupt_files_takes_its_state_from_a_peer(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    with Load(cluster) as load:
        load.write_megabytes(5)
        cluster.control("stop c1")
        for path in cluster.get_node("c1").data_directory.rglob("*"):
            if path.is_file() and path.stat().st_size > 8192:
                with path.open("r+b") as file:
                    file.seek(4096)
                    file.write(b"corrupt!" * 512)
        cluster.control("start c1")


def test_follower_that_cannot_read_a_page_while_executing_never_skips_the_entry(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    master, node = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    master.query("CREATE TABLE items AS SELECT 'original-value' AS value")
    assert cluster.query_replicas("SELECT count(*) FROM items") == [(1,)]
    cluster.control("stop c1")
    (path,) = node.data_directory.rglob("database.sqlite")
    path.write_bytes(path.read_bytes().replace(b"original-value", b"corrupt!-value"))
    cluster.control("start c1")
    cluster.wait_for_master()
    assert "fails its checksum" not in node.read_log()
    master.query("UPDATE items SET value = value || '!'")
    wait_until(lambda: "fails its checksum" in node.read_log(), "c1 finds the damage")
    wait_until(lambda: node.read_log().count("serves SQL") > 2, "c1 restarts")
    cluster.wait_for_master()
    assert cluster.query_replicas("SELECT * FROM items") == [("original-value!",)]


def test_node_whose_record_table_fails_an_assertion_takes_its_state_from_a_peer(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--memory-limit", "256MiB")
    node = cluster.get_node("c1")
    with Load(cluster) as load:
        load.write_megabytes(40)
        wait_until(lambda: node.get_status()["checkpoint_index"] > 0, "a checkpoint flushes the records")
        cluster.control("kill c1")
        # A table may have a second hard link.
        for path in {path.stat().st_ino: path for path in node.data_directory.rglob("*.sst")}.values():
            table = bytearray(path.read_bytes())
            metaindex_key_offset = table.rfind(b"partitionedfilter.rocksdb.")
            if metaindex_key_offset < 0:  # The kill interrupted this table's flush, so the store ignores it.
                continue
            # The properties block's last byte precedes a 5-byte trailer and the metaindex's entry header.
            table[metaindex_key_offset - 3 - 5 - 1] ^= 0xFF
            path.write_bytes(table)
        cluster.control("start c1")
    assert "a record table is corrupt" in node.read_log()


@pytest.mark.parametrize("is_master", [False, True])
def test_node_whose_writes_fail_stops_and_recovers_unaided(start_cluster, is_master):
    cluster = start_cluster("--layout", "1,1,1")
    with Load(cluster) as load:
        node = cluster.wait_for_master() if is_master else cluster.get_node("c1")
        with limit_file_size(cluster.get_process_id(node), 0):
            wait_until(lambda: not node.is_healthy(), f"{node.name} stops serving")
            load.wait_for_progress()
            time.sleep(3)  # The node restarts, and fails again while it opens its files.


def test_master_whose_disk_hangs_is_replaced(start_cluster):
    cluster = start_cluster()
    with Load(cluster) as load:
        master = cluster.wait_for_master()
        others = [node for node in cluster.nodes if node != master]
        with suspend_thread(cluster.get_process_id(master), "log"):
            cluster.wait_for_master(others)
            load.wait_for_progress()


def test_master_leaves_a_site_whose_disks_are_slow(start_cluster):
    cluster = start_cluster("--preferred-master-site", "a")
    with Load(cluster) as load:
        cluster.wait_for_master_in("a")
        process_ids = [cluster.get_process_id(node) for node in cluster.nodes[:2]]

        def delay_flush_and_check_master():
            with suspend_thread(process_ids[0], "log"), suspend_thread(process_ids[1], "log"):
                time.sleep(0.5)
                return cluster.get_node("b1").get_status()["master"] not in (None, "a1", "a2")

        wait_until(delay_flush_and_check_master, "the master has left site a")
        load.wait_for_progress()
