"""Nodes that each have other damaged pages repair each other, and a damaged source spreads nothing."""

import contextlib
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.database_file import PAGE_BYTES, find_database_file
from support.sql import make_series
from support.waiting import wait_until

THREE_NODES = ("a1", "b1", "c1")
SCHEMA = f"""
CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT UNIQUE, note TEXT);
CREATE TABLE counter AS SELECT 0 AS value;
INSERT INTO items SELECT i, 'name-' || i || hex(zeroblob(100)),
  hex(zeroblob(CASE WHEN i % 500 = 0 THEN 15000 ELSE 150 END)) FROM ({make_series(8000)}) AS numbers;
DELETE FROM items WHERE id BETWEEN 7000 AND 7400"""
QUERY = """SELECT (SELECT sum(length(note || name)) FROM items),
                  (SELECT count(*) FROM (SELECT name FROM items ORDER BY name LIMIT 9000) AS names)"""


def query_until_available(node, statement):
    def try_query():
        with contextlib.suppress(psycopg.OperationalError, psycopg.errors.DataCorrupted):
            return [node.query(statement)]

    return wait_until(try_query, f"{node.name} answers")[0]


def stop_loaded_nodes(deploy, names=THREE_NODES):
    """Returns the deployment and the result of QUERY."""
    deployment = deploy(*names)
    deployment.start_nodes()
    deployment.nodes[0].query(SCHEMA)
    deployment.nodes[0].query("UPDATE counter SET value = value WITH (request_id = 'first')")
    expected_rows = [node.query(QUERY) for node in deployment.nodes][0]
    for node in deployment.nodes:
        deployment.stop_node(node)
    return deployment, expected_rows


def zero_page(node, tree_name, page_type, position):
    """position counts the pages of that tree and type in key order."""
    path = find_database_file(node)
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
        (number,) = database.execute(
            "SELECT pageno FROM dbstat WHERE name LIKE ? AND pagetype = ? ORDER BY path LIMIT 1 OFFSET ?",
            (tree_name, page_type, position)).fetchone()
    with path.open("r+b") as file:
        file.seek((number - 1) * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))


@pytest.mark.parametrize("has_writes", [False, True])
@pytest.mark.parametrize("pages", [
    [("items", "leaf", 3), ("items", "leaf", 4), ("items", "leaf", 900)],
    [("items", "internal", 1), ("sqlite_autoindex_items%", "internal", 0), ("items", "overflow", 80)],
    [("items", "leaf", 3), ("items", "leaf", 900)],
], ids=["leaves", "other_types", "two_voters"])
def test_nodes_with_different_damaged_pages_all_end_intact(deploy, tmp_path, pages, has_writes):
    deployment, expected_rows = stop_loaded_nodes(deploy, THREE_NODES[:len(pages)])
    for node, page in zip(deployment.nodes, pages):
        zero_page(node, *page)
    deployment.start_nodes()
    is_repaired = threading.Event()

    def send_writes():
        while has_writes and not is_repaired.is_set():
            query_until_available(deployment.nodes[0], "UPDATE counter SET value = value + 1")

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(send_writes)
        try:
            for node in deployment.nodes:
                assert query_until_available(node, QUERY) == expected_rows
        finally:
            is_repaired.set()
        writer.result()
    deployment.run_command("status", "--wait-seconds", 60)
    deployment.run_command("verify")
    assert "warning" not in deployment.run_command("backup", "--output", tmp_path / "backup")
    assert all("damaged pages in place" in node.read_log() for node in deployment.nodes)


def damage_record_file(node, pattern):
    path = max(node.data_directory.glob(f"state/records/{pattern}"))
    with path.open("r+b") as file:
        file.seek(10)
        file.write(b"damage")


@pytest.mark.parametrize("pattern", ["MANIFEST-*", "*.sst", "*.ids", "*.idx"])
def test_backup_avoids_a_source_with_damaged_records(deploy, tmp_path, pattern):
    deployment, expected_rows = stop_loaded_nodes(deploy)
    deployment.set_keys(preferred_master_site="a")
    deployment.start_nodes()
    master, *followers = deployment.nodes
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is master")
    for node in followers:  # A backup prefers them.
        damage_record_file(node, pattern)
    deployment.run_command("backup", "--output", tmp_path / "backup")
    for node in followers:
        assert query_until_available(node, QUERY) == expected_rows
