"""Known losses that take an operator's mistake, a faulty disk, or damage on several nodes."""

import shutil

import pytest

from history.witness_files import remove_witness_files
from support.database_file import PAGE_BYTES, find_database_file, replace_stored_text
from support.membership import add_nodes, replace_machine, wait_for_marker
from support.small_disk import try_query
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]
OBSERVATION_S = 8


def start_with_note(deploy, *names):
    deployment = deploy(*names)
    deployment.set_keys(verify_interval="1000d")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE notes AS SELECT 'orig' || 'inal' AS body;"
                              "CREATE TABLE others (id INT)")
    for node in deployment.nodes:
        node.query("TABLE notes")
    return deployment


def check_does_not_serve(deployment, node):
    deployment.start_node(node)
    with pytest.raises(TimeoutError):
        wait_until(node.is_healthy, f"{node.name} serves", OBSERVATION_S)


def test_new_machine_with_an_outdated_cluster_file_forms_no_second_cluster(deploy):
    deployment, addition = start_with_note(deploy), deploy("b1", "c1")
    add_nodes(deployment, addition)
    for peer in addition.nodes:
        addition.kill_node(peer)
    replace_machine(deployment, deployment.nodes[0])
    check_does_not_serve(deployment, deployment.nodes[0])


def test_node_whose_directory_has_moved_to_another_file_system_forms_no_new_cluster(deploy, tmp_path):
    deployment = start_with_note(deploy)
    [node] = deployment.nodes
    wait_for_marker(deployment, node)
    deployment.stop_node(node)
    shutil.copytree(node.data_directory, tmp_path / "moved")
    shutil.rmtree(node.data_directory)
    check_does_not_serve(deployment, node)


def test_sole_voter_notices_that_its_disk_has_lost_flushed_writes(deploy, tmp_path):
    """log/end is flushed once a second, so a power loss can undo it together with the frames."""
    deployment = start_with_note(deploy)
    [node] = deployment.nodes
    earlier_log = shutil.copytree(node.data_directory / "log", tmp_path / "log")
    node.query("INSERT INTO others VALUES (1)")
    deployment.kill_node(node)
    shutil.copytree(earlier_log, node.data_directory / "log", dirs_exist_ok=True)
    remove_witness_files(node.data_directory)
    deployment.start_node(node)
    wait_until(lambda: node.is_healthy() or node.get_status().get("wait_reason"), "a1 serves or waits")
    assert not node.is_healthy() or node.query("TABLE others") == [(1,)]


def erase_page(node, text):
    """Zeroes the page that has text, with its trailer."""
    contents = bytearray(find_database_file(node).read_bytes())
    offset = contents.index(text.encode()) // PAGE_BYTES * PAGE_BYTES
    contents[offset:offset + PAGE_BYTES] = bytes(PAGE_BYTES)
    find_database_file(node).write_bytes(contents)


def test_last_intact_copy_of_a_page_outlasts_the_catch_up_of_its_node(deploy):
    deployment = start_with_note(deploy, "a1", "b1", "c1")
    *peers, node = deployment.nodes
    peers[0].query("CREATE TABLE items AS SELECT 'item-' || 'note' AS note")
    node.query("TABLE items")
    deployment.stop_node(node)
    wait_until(lambda: try_query(peers[0], "UPDATE items SET note = 'changed' RETURNING 1"), "a1 commits")
    peers[1].query("TABLE items")
    for peer in peers:
        deployment.stop_node(peer)
        erase_page(peer, "original")
    erase_page(node, "item-note")  # Stalls its replay.
    for member in deployment.nodes:
        for path in member.data_directory.glob("state/pages/changes-*"):  # As after an upgrade.
            path.unlink()
        deployment.start_node(member)
    wait_until(lambda: try_query(node, "TABLE items") == [("changed",)], "c1 is current", 25)
    wait_until(lambda: try_query(node) == [("original",)], "c1 has its page", OBSERVATION_S)


def test_incremental_backup_of_an_inconsistent_database_fails(deploy, tmp_path):
    deployment = start_with_note(deploy)
    [node] = deployment.nodes
    deployment.run_command("backup", "--output", tmp_path / "base")
    node.query("CREATE TABLE items (id BIGINT PRIMARY KEY, body TEXT);"
               "INSERT INTO items VALUES (65, 'a'), (66, 'b'), (67, 'c')")
    deployment.stop_node(node)
    replace_stored_text(node, "\x04B\x03\x00\x0fb", "\x04Z\x03\x00\x0fb")  # Puts the rowids out of order.
    deployment.start_nodes()
    deployment.run_command("backup", "--base", tmp_path / "base", "--output", tmp_path / "increment",
                           expected_exit_code=1)


def test_peer_secret_alone_cannot_copy_the_database(deploy, tmp_path):
    deployment = start_with_note(deploy)
    deployment.config_file.with_name("admin.password").write_text("another password")
    deployment.run_command("backup", "--output", tmp_path / "backup", expected_exit_code=1)
