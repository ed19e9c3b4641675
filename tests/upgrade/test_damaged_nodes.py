"""Nodes of an earlier release have damage that no statement has read when the cluster is upgraded."""

import os

import pytest

from support.database_file import find_database_file
from support.uncommitted_tail import write_uncommitted_tail
from support.upgrade_database import PREVIOUS_BINARY
from support.waiting import wait_until


def stop_nodes(deployment):
    for node in deployment.nodes:
        node.query("SELECT * FROM receipts")
    for node in deployment.nodes:
        deployment.stop_node(node)


@pytest.fixture
def deployment(deploy):
    """A stopped cluster, with a table for each node whose generated values the upgrade changes."""
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(log_retention="1MiB")
    deployment.start_nodes(PREVIOUS_BINARY)
    with deployment.nodes[0].connect() as connection:
        connection.execute("""CREATE TABLE receipts (id INTEGER, amount FLOAT);
                              CREATE TABLE notes AS SELECT 'unread' AS body""")
        for table in (node.name for node in deployment.nodes):
            connection.execute(f"""
                CREATE TABLE {table} (time_text TEXT,
                                      year TEXT GENERATED ALWAYS AS (strftime('%Y', time_text)) STORED);
                CREATE INDEX {table}_by_year ON {table} (year, upper('{table}' || time_text));
                INSERT INTO {table} VALUES ('2026-01-02 10:00:00+00')""")
    stop_nodes(deployment)
    return deployment


def damage_page(node, marker):
    path = find_database_file(node)
    assert marker in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(marker, marker[::-1]))


def damage_own_indexes(deployment):
    for node in deployment.nodes:
        damage_page(node, f"{node.name.upper()}2026".encode())


def check_years(deployment):
    for node in deployment.nodes:
        for table in (node.name for node in deployment.nodes):
            for access in (f"INDEXED BY {table}_by_year", "NOT INDEXED"):
                assert node.query(f"SELECT count(*) FROM {table} {access} WHERE year = '2026'") == [(1,)]


def crash_with_changed_translation(deployment):
    # The comparison of an integer with a float has a new translation.
    deployment.nodes[0].query("CREATE VIEW large_receipts AS SELECT id FROM receipts WHERE amount > id")
    deployment.nodes[0].query("INSERT INTO receipts (id) VALUES " + ", ".join(["(1)"] * 20))
    return write_uncommitted_tail(deployment, "INSERT INTO receipts VALUES (NULL, 2)", write_count=1)


def crash_with_trimmed_log(deployment):
    [master] = [node for node in deployment.nodes if node.get_status()["role"] == "master"]
    for _ in range(20):
        master.query("INSERT INTO receipts (id) VALUES (length(%s))", os.urandom(500_000))
    return stop_only_master(deployment)


def stop_only_master(deployment):
    """Kills the other nodes, and returns the master."""
    [master] = [node for node in deployment.nodes if node.get_status()["role"] == "master"]
    for node in deployment.nodes:
        if node is not master:
            deployment.kill_node(node)
    deployment.stop_node(master)  # Writes a checkpoint, which trims the log.
    return master


@pytest.mark.parametrize("crash_cluster", [crash_with_changed_translation, crash_with_trimmed_log])
def test_intact_nodes_upgrade_without_the_snapshot(deployment, crash_cluster):
    deployment.start_nodes(PREVIOUS_BINARY)
    damage_page(crash_cluster(deployment), b"unread")
    deployment.start_nodes()
    for node in deployment.nodes:
        assert node.query("SELECT body, (SELECT count(id) FROM receipts) FROM notes") == [("unread", 20)]
    assert "3 nodes have the same contents" in deployment.run_command("verify")


def test_intact_nodes_upgrade_without_the_damaged_records(deployment):
    deployment.start_nodes(PREVIOUS_BINARY)
    deployment.nodes[0].query("CREATE PROCEDURE pay(body TEXT) AS $$ SELECT :body; $$")
    with deployment.nodes[0].connect() as connection:
        for request_id in range(20):
            connection.execute(f"CALL pay('{os.urandom(500).hex()}') WITH (request_id = '{request_id}')")
    master = crash_with_trimmed_log(deployment)
    path = max(master.data_directory.glob("state/records/*.sst"), key=lambda path: path.stat().st_size)
    with path.open("r+b") as table_file:
        table_file.seek(path.stat().st_size // 2)
        table_file.write(b"damaged")
    deployment.start_nodes()
    assert "this node's data is damaged" in master.read_log()
    assert "3 nodes have the same contents" in deployment.run_command("verify")


def test_voters_with_different_damage_are_repaired_before_the_migration(deployment):
    damage_own_indexes(deployment)
    deployment.start_nodes()
    check_years(deployment)
    assert "3 nodes have the same contents" in deployment.run_command("verify")


def test_page_that_no_node_has_leaves_the_other_tables_consistent(deployment):
    damage_own_indexes(deployment)
    for node in deployment.nodes:
        damage_page(node, b"unread")
    deployment.start_nodes()
    check_years(deployment)
    assert all(list(node.data_directory.glob("damaged/*/state")) for node in deployment.nodes)


def test_sole_voter_waits_for_its_intact_non_voter(deploy):
    deployment = deploy("a1", "a2")
    voter, non_voter = deployment.nodes
    text = deployment.config_file.read_text().replace("allow_single_site = false", "allow_single_site = true")
    deployment.config_file.write_text(text + "voter = false\n")
    deployment.start_nodes(PREVIOUS_BINARY)
    voter.query("CREATE TABLE receipts (id INTEGER); CREATE TABLE notes AS SELECT 'unread' AS body")
    stop_nodes(deployment)
    damage_page(voter, b"unread")
    deployment.start_node(voter)
    wait_until(lambda: "waiting for the other nodes" in voter.read_log(), "the voter waits")
    deployment.start_node(non_voter)
    wait_until(voter.is_healthy, "the voter serves")
    assert voter.query("SELECT * FROM notes") == [("unread",)]


@pytest.mark.parametrize("usable_index", range(3))  # The order of the nodes' IDs depends on their ports.
def test_node_with_an_intact_first_page_combines_the_pages(deployment, usable_index):
    for index, node in enumerate(deployment.nodes):
        damage_page(node, b"unread" if index == usable_index else b"SQLite format")
    deployment.start_nodes()
    check_years(deployment)


@pytest.mark.parametrize("is_master_stopped", [False, True])
def test_crashed_voters_that_are_all_damaged_need_a_clean_stop(deployment, is_master_stopped):
    damage_own_indexes(deployment)
    deployment.start_nodes(PREVIOUS_BINARY)
    deployment.nodes[0].query("INSERT INTO receipts VALUES (1, 2)")
    if is_master_stopped:
        stop_only_master(deployment)
    else:
        write_uncommitted_tail(deployment, "INSERT INTO receipts VALUES (NULL, 2)", write_count=1)
    processes = [deployment.start_node(node) for node in deployment.nodes]
    wait_until(lambda: any(process.poll() == 1 for process in processes), "a node refuses the upgrade")
    assert any("is damaged. Nothing was changed" in node.read_log() for node in deployment.nodes)
    for node in deployment.nodes:
        deployment.kill_node(node)
    deployment.start_nodes(PREVIOUS_BINARY)
    stop_nodes(deployment)
    deployment.start_nodes()
    check_years(deployment)
    assert deployment.nodes[0].query("SELECT count(id) FROM receipts") == [(1,)]
