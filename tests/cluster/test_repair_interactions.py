"""Damage affects only what needs it, also beside other damage, long reads and unreadable sectors."""

import re

import psycopg
import pytest

from support.database_file import find_database_file, flip_stored_bit, replace_stored_text
from support.disk_faults import DiskFaults
from support.small_disk import try_query
from support.sql import expect_sqlstate
from support.waiting import wait_until

THREE_NODES = ("a1", "b1", "c1")
SCHEMA = """CREATE TABLE items AS SELECT 'item-' || 'note' AS note;
            CREATE TABLE others AS SELECT 'other-' || 'value' AS value"""


def stop_current_nodes(deployment, nodes):
    for node in nodes:
        wait_until(lambda: try_query(node, "SELECT 1"), f"{node.name} is current")
    for node in nodes:
        deployment.stop_node(node)


def create_stopped_deployment(deploy, names, *statements):
    deployment = deploy(*names)
    deployment.set_keys(verify_interval="1000d", preferred_master_site="a")
    deployment.start_nodes()
    for statement in (SCHEMA, *statements):
        deployment.nodes[0].query(statement)
    stop_current_nodes(deployment, deployment.nodes)
    for node in deployment.nodes:  # The warm-up of the cache would find damage.
        (node.data_directory / "state/pages/hot_pages").unlink(missing_ok=True)
    return deployment


def read_sqlstate(node, statement):
    try:
        node.query(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def wait_for_lost_page(node, statement):
    wait_until(lambda: read_sqlstate(node, statement) == "XX001", f"{node.name} has given up the repair")


def write_checkpoint(deployment, node, output_directory):
    deployment.run_command("export", "--node", node.name, "--output", output_directory)


def test_page_is_taken_from_a_node_whose_summaries_cannot_vouch_for_it(deploy):
    deployment = create_stopped_deployment(deploy, THREE_NODES)
    *peers, node = deployment.nodes
    for peer in peers:
        deployment.start_node(peer)
    wait_until(lambda: try_query(peers[0], "UPDATE items SET note = 'changed' RETURNING 1"), "a1 commits")
    stop_current_nodes(deployment, peers)
    for peer in peers:
        flip_stored_bit(find_database_file(peer), "other-value")
    for member in deployment.nodes:
        for path in member.data_directory.glob("state/pages/changes-*"):
            path.unlink()
    flip_stored_bit(find_database_file(node), "item-note")  # Stalls its replay.
    for member in deployment.nodes:
        deployment.start_node(member)
    for member in reversed(deployment.nodes):
        wait_until(lambda: try_query(member, "SELECT note FROM items") == [("changed",)], "it is current")
        assert not list(member.data_directory.glob("damaged/*/state"))
        wait_until(lambda: read_sqlstate(member, "SELECT * FROM others") is None, "the page is intact")
        assert member.query("SELECT * FROM others") == [("other-value",)]


def test_page_that_all_nodes_have_damaged_leaves_the_master_in_place(deploy):
    deployment = create_stopped_deployment(deploy, THREE_NODES)
    for node in deployment.nodes:
        flip_stored_bit(find_database_file(node), "other-value")
    deployment.start_nodes()
    master = deployment.nodes[0]
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is master")
    # 57P03 would mean that the node counts as unhealthy, and hands over.
    assert read_sqlstate(master, "UPDATE others SET value = 'new'") == "XX001"
    assert master.query("UPDATE items SET note = 'changed' RETURNING 1") == [(1,)]


def test_page_that_all_nodes_have_damaged_does_not_prevent_the_repair_of_records(deploy):
    request = "UPDATE items SET note = note RETURNING 'first-' || 'result' WITH (request_id = 'first')"
    deployment = create_stopped_deployment(deploy, THREE_NODES, request)
    for node in deployment.nodes:
        flip_stored_bit(find_database_file(node), "other-value")
    node = deployment.nodes[0]
    for path in node.data_directory.glob("state/records/*"):
        if path.is_file() and b"first-result" in path.read_bytes():
            flip_stored_bit(path, "first-result")
    deployment.start_nodes()
    for member in deployment.nodes:
        wait_for_lost_page(member, "SELECT * FROM others")
    wait_until(lambda: node.get_status()["role"] == "master", "a1 is master")
    assert read_sqlstate(node, request) is not None
    wait_until(lambda: "received a snapshot" in node.read_log(), "a1 has received the records")
    assert wait_until(lambda: try_query(node, request), "the retry succeeds") == [("first-result",)]


def test_voters_restart_for_their_repairs_in_turn(deploy, tmp_path):
    deployment = create_stopped_deployment(deploy, ("a1", "a2", "b1", "b2", "c1"))
    nodes = deployment.nodes[-2:]
    for node in nodes:
        replace_stored_text(node, "other-value", "wrong-value")
    faults = DiskFaults(tmp_path / "faults")
    for node in deployment.nodes:
        deployment.start_node(node, env=faults.environment)
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "every node serves")
    log_offsets = [len(node.read_log()) for node in nodes]
    pattern = r"(?m)^(\S+) .*(?:restarting to use|received a snapshot)[\s\S]*?^(\S+) .*replayed the log"
    with faults.delay_reads("*/log/*"):  # Lengthens each restart.
        deployment.run_command("verify", "--in-place", expected_exit_code=1)
        for node, offset in zip(nodes, log_offsets):
            # A node can read its corrected page while it waits for its turn.
            wait_until(lambda: re.search(pattern, node.read_log()[offset:]), "it has restarted")
            wait_until(lambda: try_query(node, "SELECT * FROM others") == [("other-value",)], "it is right")
    earlier, later = sorted(re.search(pattern, node.read_log()[offset:]).groups()
                            for node, offset in zip(nodes, log_offsets))
    assert earlier[1] <= later[0]


@pytest.mark.parametrize("names", [("a1",), THREE_NODES], ids=len)
def test_damaged_old_page_fails_no_long_read_that_does_not_need_it(deploy, tmp_path, names):
    deployment = create_stopped_deployment(deploy, names)
    deployment.start_nodes()
    node = deployment.nodes[-1]
    node.query("SELECT * FROM others")
    with node.connect() as reader:
        reader.execute("BEGIN READ ONLY; SELECT * FROM items")
        node.query("INSERT INTO items VALUES ('later')")
        write_checkpoint(deployment, node, tmp_path / "first")
        flip_stored_bit(find_database_file(node), "other-value")
        node.query("UPDATE others SET value = 'changed'")
        write_checkpoint(deployment, node, tmp_path / "second")
        assert reader.execute("SELECT * FROM items").fetchall() == [("item-note",)]
        assert node.get_metric("quorate_damaged_reads_total") > 0
        if len(names) > 1:
            assert reader.execute("SELECT * FROM others").fetchall() == [("other-value",)]
        else:
            with expect_sqlstate("XX001"):
                reader.execute("SELECT * FROM others")


def list_used_segments(node):
    return [path for path in sorted(node.data_directory.glob("log/*.log")) if any(path.read_bytes()[:512])]


@pytest.mark.parametrize("is_end_mark", [False, True])
def test_unreadable_sector_without_log_entries_does_not_stop_a_single_node(deploy, tmp_path, is_end_mark):
    deployment = create_stopped_deployment(deploy, ["a1"])
    [node] = deployment.nodes
    deployment.start_nodes()  # Its segment is a preallocated one.
    node.query("UPDATE items SET note = 'changed'")
    deployment.stop_node(node)
    faults = DiskFaults(tmp_path / "faults")
    path = node.data_directory / "log/end" if is_end_mark else list_used_segments(node)[-1]
    faults.make_unreadable(path, 0 if is_end_mark else path.stat().st_size - 512)
    deployment.start_node(node, env=faults.environment)
    assert wait_until(lambda: try_query(node, "SELECT * FROM items"), "a1 serves") == [("changed",)]


def test_node_with_an_unreadable_log_entry_catches_up(deploy, tmp_path):
    deployment = create_stopped_deployment(deploy, THREE_NODES)
    node = deployment.nodes[-1]
    deployment.start_nodes()
    for number in range(20):
        node.query("UPDATE items SET note = %s", str(number))
    deployment.kill_node(node)
    path = list_used_segments(node)[-1]
    faults = DiskFaults(tmp_path / "faults")
    faults.make_unreadable(path, 10 * 4096)
    deployment.start_node(node, env=faults.environment)
    assert wait_until(lambda: try_query(node, "SELECT * FROM items"), "c1 serves") == [("19",)]
    assert "restarting" not in node.read_log()
    assert not list(node.data_directory.glob("damaged/*/state"))
    (copy,) = node.data_directory.glob(f"damaged/log-*/{path.name}")
    assert copy.read_bytes()[10 * 4096:11 * 4096] == b"\xff" * 4096
