"""Damaged and inconsistent data fails only what needs it, and no node destroys the last copy."""

import contextlib
import re
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import Cluster
from support.database_file import find_database_file, flip_stored_bit, replace_stored_text
from support.sql import expect_sqlstate, make_series, receive_outcomes, send_commands
from support.waiting import wait_until

SINGLE_NODE = ("a1",)
THREE_NODES = ("a1", "b1", "c1")
SCHEMA = """
CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
CREATE TABLE others (value TEXT);
INSERT INTO items VALUES (1, 'item-name', 'item-note');
INSERT INTO others VALUES ('other-value');
CREATE PROCEDURE delete_item() AS $$ DELETE FROM items WHERE id = 1; $$;
"""
HEADER_PAGE_TEXT = "SQLite format 3"


def create_stopped_deployment(deploy, node_names, *statements):
    """Every node's checkpoint holds SCHEMA and the effects of the statements."""
    deployment = deploy(*node_names)
    deployment.start_nodes()
    for statement in (SCHEMA, *statements):
        deployment.nodes[0].query(statement)
    stop_nodes(deployment)
    return deployment


def stop_nodes(deployment):
    master = wait_until(lambda: Cluster.find_master(deployment.nodes), "there is a master")
    for node in deployment.nodes:
        node.query("SELECT count(*) FROM others")
    for node in sorted(deployment.nodes, key=lambda node: node == master):
        deployment.stop_node(node)


def query_until_available(node, statement):
    """Repeats statement while the node restarts or answers 57P03."""
    def try_query():
        with contextlib.suppress(psycopg.OperationalError):
            return [node.query(statement)]

    return wait_until(try_query, f"{node.name} answers")[0]


def query_repaired_rows(node, statement):
    def try_query():
        with contextlib.suppress(psycopg.OperationalError, psycopg.errors.DataCorrupted):
            return [node.query(statement)]

    return wait_until(try_query, f"{node.name} has the data of: {statement}")[0]


def change_item_without(deployment, absent_node, *statements):
    """Leaves the other nodes running, with no copy of the earlier page of `items` in their files."""
    peers = [node for node in deployment.nodes if node != absent_node]
    for peer in peers:
        deployment.start_node(peer)
    for statement in ("UPDATE items SET note = 'changed'", *statements):
        query_until_available(peers[0], statement + " RETURNING 1")
    for peer in peers:
        peer.query("SELECT count(*) FROM items")
    for peer in peers:
        deployment.stop_node(peer)
    for peer in peers:
        deployment.start_node(peer)
    return peers


def run_delete_job(node):
    ((job_id,),) = node.query("SELECT enqueue('delete_item')")
    return wait_until(lambda: node.query("SELECT nullif(job_state(%s), 'pending')", job_id)[0][0],
                      "the job has ended")


def check_no_restart(deployment):
    for node in deployment.nodes:
        assert "restarting" not in node.read_log()
        assert "has other effects" not in node.read_log()


def list_quarantined_files(node, pattern="database.sqlite"):
    return list((node.data_directory / "damaged").rglob(pattern))


@pytest.mark.parametrize("node_names", [SINGLE_NODE, THREE_NODES])
def test_inconsistent_index_fails_only_its_commands_until_reindex(deploy, node_names):
    deployment = create_stopped_deployment(deploy, node_names, "CREATE INDEX by_name ON items (name)")
    for node in deployment.nodes:
        replace_stored_text(node, "item-nameitem-note", "item-nam3item-note")
    deployment.start_nodes()
    for node in deployment.nodes:
        for autocommit in (True, False):
            with node.connect(autocommit) as client:
                with pytest.raises(psycopg.errors.IndexCorrupted, match="REINDEX"):
                    client.execute("DELETE FROM items WHERE id = 1")
    assert run_delete_job(node) == "failed"
    node.query("REINDEX items")
    assert node.query("SELECT id FROM items WHERE name = 'item-nam3'") == [(1,)]
    assert run_delete_job(node) == "committed"
    assert [other.query("SELECT * FROM items") for other in deployment.nodes] == [[]] * len(node_names)
    check_no_restart(deployment)


def test_reference_past_the_end_of_the_file_fails_only_its_statements(deploy):
    deployment = create_stopped_deployment(deploy, THREE_NODES, f"UPDATE items SET note = '{'x' * 6000}'")
    for node in deployment.nodes:
        contents = find_database_file(node).read_bytes()
        # The part of the row that is in its leaf ends with the number of its overflow page.
        cell = re.search(rb"item-namex+....", contents)[0].decode()
        replace_stored_text(node, cell, cell[:-4] + "\0\1\0\0")
    deployment.start_nodes()
    for node in deployment.nodes:
        for statement in ("SELECT note FROM items", "UPDATE items SET note = note || '!'"):
            with expect_sqlstate("XX001"):
                node.query(statement)
        assert node.query("SELECT * FROM others") == [("other-value",)]
    check_no_restart(deployment)


def test_rollback_after_a_dropped_view_and_a_cache_spill_leaves_the_schema_intact(deploy):
    deployment = deploy()
    deployment.start_nodes()
    (node,) = deployment.nodes
    node.query("CREATE TABLE items (id INTEGER PRIMARY KEY, code INTEGER UNIQUE, bytes BLOB)")
    node.query(f"CREATE VIEW wide AS SELECT '{'x' * 9000}' AS value")
    with expect_sqlstate("23505"):
        node.query("DROP VIEW wide; INSERT OR ROLLBACK INTO items "
                   f"SELECT i, i % 2999, zeroblob(3000) FROM ({make_series(3000)}) AS numbers")
    assert node.query("SELECT length(value) FROM wide") == [(9000,)]
    check_no_restart(deployment)


@pytest.mark.parametrize("node_names", [SINGLE_NODE, THREE_NODES])
def test_page_without_an_intact_copy_fails_only_the_statements_that_need_it(deploy, node_names):
    deployment = create_stopped_deployment(deploy, node_names)
    for node in deployment.nodes:
        flip_stored_bit(find_database_file(node), "item-note")
    deployment.start_nodes()
    for statement in ("SELECT * FROM items", "DELETE FROM items WHERE id = 1"):
        for node in deployment.nodes:
            with expect_sqlstate("XX001"):
                query_until_available(node, statement)
    assert run_delete_job(node) == "failed"
    node.query("INSERT INTO others VALUES ('later')")
    for node in deployment.nodes:
        assert node.query("SELECT count(*) FROM others") == [(2,)]
    check_no_restart(deployment)


@pytest.mark.parametrize("damaged_count", [1, 2])
def test_damaged_nodes_take_the_intact_copy_of_a_peer(deploy, damaged_count):
    deployment = create_stopped_deployment(deploy, THREE_NODES)
    deployment.set_keys(preferred_master_site="a")
    for node in deployment.nodes[:damaged_count]:
        flip_stored_bit(find_database_file(node), "item-note")
    deployment.start_nodes()
    for node in deployment.nodes:
        assert query_until_available(node, "SELECT note FROM items") == [("item-note",)]
    assert sum("this node's data is damaged" in node.read_log() for node in deployment.nodes) == damaged_count
    deployment.run_command("verify")


def test_connections_during_the_restart_on_a_snapshot_are_answered_or_closed(deploy):
    deployment = create_stopped_deployment(deploy, THREE_NODES)
    node = deployment.nodes[0]
    change_item_without(deployment, node)
    flip_stored_bit(find_database_file(node), "item-note")
    deployment.start_node(node)
    is_repaired = threading.Event()

    def send_ssl_requests():
        while not is_repaired.is_set():
            with contextlib.suppress(ConnectionError):
                with socket.create_connection(("127.0.0.1", node.sql_port), timeout=20) as client:
                    client.sendall(struct.pack("!ii", 8, 80877103))
                    assert client.recv(1) in (b"N", b"")

    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(send_ssl_requests) for _ in range(4)]
        try:
            assert query_until_available(node, "SELECT note FROM items") == [("changed",)]
        finally:
            is_repaired.set()
    for future in futures:
        future.result()
    assert "received a snapshot" in node.read_log()


def start_stalled_node_beside_damaged_peers(deploy, peer_text, *statements):
    """The peers have overwritten the node's damaged page, and are both damaged where they have peer_text."""
    deployment = create_stopped_deployment(deploy, THREE_NODES)
    node = deployment.nodes[-1]
    peers = change_item_without(deployment, node, *statements)
    for peer in peers:
        deployment.kill_node(peer)
        flip_stored_bit(find_database_file(peer), peer_text)
    for peer in peers:
        deployment.start_node(peer)
    for peer in peers:
        with expect_sqlstate("XX001"):
            query_until_available(peer, "SELECT * FROM others")
    flip_stored_bit(find_database_file(node), "item-note")
    deployment.start_node(node)
    assert query_until_available(node, "SELECT note FROM items") == [("changed",)]
    return deployment


def test_stalled_node_keeps_and_shares_a_page_that_is_damaged_on_all_peers(deploy):
    deployment = start_stalled_node_beside_damaged_peers(deploy, "other-value")
    assert deployment.nodes[-1].query("SELECT * FROM others") == [("other-value",)]
    for peer in deployment.nodes[:-1]:
        assert query_repaired_rows(peer, "SELECT * FROM others") == [("other-value",)]
    assert list_quarantined_files(deployment.nodes[-1]) == []
    deployment.run_command("verify")


def test_stalled_node_keeps_its_state_if_no_node_has_the_present_version_of_a_page(deploy):
    deployment = start_stalled_node_beside_damaged_peers(deploy, "later-value",
                                                         "UPDATE others SET value = 'later-value'")
    node = deployment.nodes[-1]
    with expect_sqlstate("XX001"):
        query_until_available(node, "SELECT * FROM others")
    (path,) = list_quarantined_files(node)
    assert b"other-value" in path.read_bytes()


TABLE_NAMES = ("first", "second", "third")


def create_table_for_each_node(deploy):
    statements = [f"CREATE TABLE {name} AS SELECT '{name}' || '-text' AS text, 0 AS count"
                  for name in TABLE_NAMES]
    deployment = create_stopped_deployment(deploy, THREE_NODES, *statements)
    deployment.set_keys(preferred_master_site="a")
    return deployment


def damage_table_of_each_node(deployment):
    for node, name in zip(deployment.nodes, TABLE_NAMES):
        flip_stored_bit(find_database_file(node), f"{name}-text")


def check_tables(deployment, *counts):
    for node in deployment.nodes:
        for name, count in zip(TABLE_NAMES, counts):
            assert query_repaired_rows(node, f"SELECT * FROM {name}") == [(f"{name}-text", count)]
        assert list_quarantined_files(node) == []
    deployment.run_command("status", "--wait-seconds", 60)
    deployment.run_command("verify")


def test_write_that_meets_the_damage_of_both_followers_spreads_none_of_the_master(deploy):
    deployment = create_table_for_each_node(deploy)
    damage_table_of_each_node(deployment)
    for node in deployment.nodes:  # The warm-up of the cache would find the damage before the write.
        (node.data_directory / "state/pages/hot_pages").unlink(missing_ok=True)
    deployment.start_nodes()
    master = deployment.nodes[0]
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is master")
    master.query("UPDATE second SET count = 1; UPDATE third SET count = 1")
    check_tables(deployment, 0, 1, 1)


def test_nodes_whose_replays_all_meet_damage_repair_each_other(deploy):
    deployment = create_table_for_each_node(deploy)
    deployment.start_nodes()
    for name in TABLE_NAMES:  # So the nodes stall at different indexes.
        deployment.nodes[0].query(f"UPDATE {name} SET count = 1")
    for node in deployment.nodes:
        node.query("SELECT count(*) FROM others")
    for node in deployment.nodes:
        deployment.kill_node(node)
    damage_table_of_each_node(deployment)
    for node in deployment.nodes:
        deployment.start_node(node)
    check_tables(deployment, 1, 1, 1)


def test_replay_repairs_its_pages_without_a_restart_for_each(deploy):
    deployment = create_stopped_deployment(
        deploy, THREE_NODES,
        "CREATE TABLE large (id INTEGER PRIMARY KEY, count INTEGER, note TEXT);"
        f"INSERT INTO large SELECT i, 0, 'row-' || i || repeat('x', 3000) FROM ({make_series(5400)}) s")
    deployment.start_nodes()
    row_ids = range(300, 5401, 300)  # A repair covers 256 neighboring pages.
    for row_id in row_ids:
        deployment.nodes[0].query("UPDATE large SET count = 1 WHERE id = %s", row_id)
    for node in deployment.nodes:
        node.query("SELECT count(*) FROM others")
    for node in deployment.nodes:
        deployment.kill_node(node)
    for node_index, node in enumerate(deployment.nodes):
        for row_id in (row_id for row_id in row_ids if row_id // 300 % 3 != node_index):
            flip_stored_bit(find_database_file(node), f"row-{row_id}x")
    for node in deployment.nodes:
        deployment.start_node(node)
    for node in deployment.nodes:
        assert query_repaired_rows(node, "SELECT sum(count) FROM large") == [(len(row_ids),)]
        # Of its 12 pages, one fails whenever its only donor has not started yet.
        assert node.read_log().count("restarting the process") <= 4
    deployment.run_command("status", "--wait-seconds", 60)
    deployment.run_command("verify", "--in-place")


def test_single_node_that_cannot_open_its_database_exits_and_keeps_it(deploy):
    deployment = create_stopped_deployment(deploy, SINGLE_NODE)
    (node,) = deployment.nodes
    path = find_database_file(node)
    original = path.read_bytes()
    flip_stored_bit(path, HEADER_PAGE_TEXT)
    assert deployment.start_node(node).wait(timeout=20) == 1
    assert "page 1 of" in node.read_log()
    path.write_bytes(original)
    deployment.start_nodes()
    assert node.query("SELECT note FROM items") == [("item-note",)]


def test_damaged_record_block_fails_only_its_request_ids_also_after_a_merge(deploy):
    def make_requests(prefix):
        return [f"INSERT INTO others VALUES ('{prefix}') RETURNING randomblob(50) "
                f"WITH (request_id = '{prefix}-{number}')" for number in range(1000)]

    requests = make_requests("first")
    deployment = create_stopped_deployment(deploy, SINGLE_NODE, "; ".join(requests))
    (node,) = deployment.nodes
    path = max(node.data_directory.rglob("*.ids"), key=lambda path: path.stat().st_size)
    table = bytearray(path.read_bytes())
    table[len(table) // 3] ^= 1
    path.write_bytes(table)
    for number in range(10):  # Each stop flushes a generation, and four start a merge.
        deployment.start_nodes()
        node.query("; ".join(make_requests(number)))
        deployment.stop_node(node)
    deployment.start_nodes()
    wait_until(lambda: f"{path.name} fails its checksum" in node.read_log(), "a merge meets the damage")
    with node.connect() as client:
        send_commands(client, requests)
        assert {outcome.sqlstate for outcome in receive_outcomes(client, len(requests))} == {None, "XX001"}
    assert node.query("SELECT count(*) FROM others WHERE value = 'first'") == [(len(requests),)]
    node.query("DELETE FROM items")
    check_no_restart(deployment)


def test_damaged_table_block_fails_only_its_jobs_also_after_a_compaction(deploy):
    deployment = create_stopped_deployment(
        deploy, SINGLE_NODE, "CREATE PROCEDURE reject(image BYTEA) AS $$ SELECT fail('rejected') $$")
    (node,) = deployment.nodes

    def run_failing_jobs():
        deployment.start_nodes()
        rows = node.query(f"SELECT enqueue('reject', randomblob(200)) FROM ({make_series(1000)}) AS numbers")
        wait_until(lambda: node.get_status()["pending_job_count"] == 0, "the jobs have failed")
        return [job_id for (job_id,) in rows]

    job_ids = run_failing_jobs()
    node.query("SELECT retry_job(%s)", job_ids[0])  # Every later table overlaps this one.
    deployment.stop_node(node)
    path = max(node.data_directory.glob("state/records/*.sst"), key=lambda path: path.stat().st_size)
    table = bytearray(path.read_bytes())
    table[len(table) // 3] ^= 1
    path.write_bytes(table)
    for _ in range(4):  # Each stop flushes a table, and two tables start a compaction.
        run_failing_jobs()
        node.query("SELECT retry_job(%s)", job_ids[0])
        deployment.stop_node(node)
    deployment.start_nodes()
    wait_until(lambda: "compaction error" in node.read_log().lower(), "a compaction meets the damage")
    with node.connect() as client:
        send_commands(client, [f"SELECT job_state({job_id})" for job_id in job_ids[1:]])
        outcomes = {outcome.sqlstate or outcome.first_value
                    for outcome in receive_outcomes(client, len(job_ids) - 1)}
    assert outcomes == {b"failed", "XX001"}
    assert run_delete_job(node) == "committed"
    check_no_restart(deployment)


def test_damaged_crash_history_costs_no_data(deploy):
    deployment = create_stopped_deployment(deploy, SINGLE_NODE)
    (node,) = deployment.nodes
    (node.data_directory / "state/crashes").write_text("damaged")
    deployment.start_nodes()
    assert node.query("SELECT note FROM items") == [("item-note",)]


def test_nodes_that_all_cannot_open_their_databases_keep_them_and_form_no_new_cluster(deploy):
    deployment = create_stopped_deployment(deploy, THREE_NODES)
    for node in deployment.nodes:
        flip_stored_bit(find_database_file(node), HEADER_PAGE_TEXT)
        deployment.start_node(node)
    for node in deployment.nodes:
        wait_until(lambda: node.is_healthy() or "cannot recover yet" in node.read_log(), "recovery has begun")
        assert not node.is_healthy()
        (path,) = list_quarantined_files(node)
        assert b"item-note" in path.read_bytes()


def test_repeated_damage_keeps_every_copy_until_the_node_holds_its_history_again(deploy):
    deployment = create_stopped_deployment(deploy, THREE_NODES)
    node = deployment.nodes[0]
    for copy_count in (1, 2):
        flip_stored_bit(find_database_file(node), HEADER_PAGE_TEXT)
        deployment.start_node(node)
        wait_until(node.get_status, "the node runs without its data")
        deployment.kill_node(node)
        assert len(list_quarantined_files(node)) == copy_count
    deployment.start_nodes()
    assert node.query("SELECT note FROM items") == [("item-note",)]
    wait_until(lambda: not (node.data_directory / "damaged").exists(), "the damaged files are deleted")


def test_single_node_with_a_damaged_log_keeps_it_and_waits_for_the_operator(deploy):
    deployment = create_stopped_deployment(deploy, SINGLE_NODE)
    (node,) = deployment.nodes
    deployment.start_nodes()
    for value in ("first", "second-row", "third"):
        node.query("INSERT INTO others VALUES (%s)", value)
    deployment.kill_node(node)
    (segment,) = (path for path in node.data_directory.glob("log/*.log")
                  if b"second-row" in path.read_bytes())
    flip_stored_bit(segment, "second-row")
    deployment.start_node(node)
    wait_until(lambda: node.is_healthy() or "lost data" in str(node.get_status()), "recovery has begun")
    assert not node.is_healthy()
    deployment.stop_node(node)
    (node.data_directory / "has_lost_commits").unlink()
    deployment.start_nodes()
    assert node.query("SELECT * FROM others ORDER BY value") == [("first",), ("other-value",)]
    assert b"third" in list_quarantined_files(node, segment.name)[0].read_bytes()
