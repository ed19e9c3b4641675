"""A node that starts on a file copy serves only pages that a peer has confirmed."""

import shutil
import time

import pytest

from support.database_file import PAGE_BYTES, find_database_file
from support.small_disk import try_query
from support.sql import make_series
from support.waiting import wait_until

QUERY = "SELECT DISTINCT balance FROM accounts"


def stop_current_nodes(deployment):
    for node in deployment.nodes:
        node.query(QUERY)
    for node in deployment.nodes:
        deployment.stop_node(node)


def replace_by_copy(node):
    original = node.data_directory.rename(node.data_directory.with_suffix(".original"))
    shutil.copytree(original, node.data_directory)
    shutil.rmtree(original)


def create_mixed_file(deployment):
    """Stops the nodes. The second half of the last one's pages is from before an update of all rows."""
    node = deployment.nodes[-1]
    deployment.start_nodes()
    node.query("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, padding TEXT);"
               f"INSERT INTO accounts SELECT i, 100, repeat('x', 500) FROM ({make_series(2000)}) s")
    stop_current_nodes(deployment)
    earlier_bytes = find_database_file(node).read_bytes()
    deployment.start_nodes()
    node.query("UPDATE accounts SET balance = 101")
    stop_current_nodes(deployment)
    offset = len(earlier_bytes) // PAGE_BYTES // 2 * PAGE_BYTES
    with find_database_file(node).open("r+b") as file:
        file.seek(offset)
        file.write(earlier_bytes[offset:])


@pytest.mark.parametrize("names, copy_count", [(("a1", "b1", "c1"), 1), (("a1", "b1", "c1"), 3),
                                               (("a1", "b1"), 1)])
def test_copy_with_pages_of_an_earlier_checkpoint_is_corrected_before_it_serves(deploy, names, copy_count):
    deployment = deploy(*names)
    create_mixed_file(deployment)
    for node in deployment.nodes[-copy_count:]:
        replace_by_copy(node)
    for node in deployment.nodes:
        deployment.start_node(node)
    for node in reversed(deployment.nodes):
        assert wait_until(lambda: try_query(node, QUERY), f"{node.name} serves") == [(101,)]
        assert node.get_metric("quorate_damaged_reads_total") == 0
        assert not (node.data_directory / "is_unchecked_copy").exists()


def test_copy_of_a_single_node_serves_with_a_warning(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE accounts AS SELECT 100 AS balance")
    deployment.stop_node(node)
    replace_by_copy(node)
    deployment.start_nodes()
    assert node.query(QUERY) == [(100,)]
    assert "no peer can check the pages of this copy" in node.read_log()


def test_damaged_page_is_not_repaired_from_an_unchecked_copy(deploy):
    deployment = deploy("a1", "b1", "c1")
    damaged_node, intact_node, copied_node = deployment.nodes
    create_mixed_file(deployment)
    replace_by_copy(copied_node)
    with find_database_file(damaged_node).open("r+b") as file:
        file.seek(200 * PAGE_BYTES)
        file.write(b"\xff" * PAGE_BYTES)
    deployment.set_keys(verify_interval="1s")
    # These two have no quorum, so the copy stays unchecked.
    for node in (copied_node, damaged_node):
        deployment.start_node(node)
    wait_until(lambda: "fails its checksum" in damaged_node.read_log(), "verification finds the damage")
    time.sleep(2)  # The repair is retried several times.
    deployment.start_node(intact_node)
    for node in deployment.nodes:
        assert wait_until(lambda: try_query(node, QUERY), f"{node.name} serves") == [(101,)]
