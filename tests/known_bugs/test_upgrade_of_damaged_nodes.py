"""Every voter has a damaged index, each of another table, whose values the upgrade changes."""

import contextlib
import os
from pathlib import Path

import psycopg
import pytest

from support.database_file import find_database_file
from support.waiting import wait_until


@pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ, reason="needs QUORATE_PREVIOUS_BINARY")
@pytest.mark.xfail(reason="known issue")
def test_merged_repair_after_the_upgrade_gives_consistent_indexes(deploy):
    deployment = deploy("a1", "b1")
    deployment.start_nodes(Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
    for node in deployment.nodes:
        with node.connect() as connection:
            connection.execute(f"""
                CREATE TABLE {node.name} (time_text TEXT,
                                          year TEXT GENERATED ALWAYS AS (strftime('%Y', time_text)) STORED);
                CREATE INDEX {node.name}_by_year ON {node.name} (year, upper('{node.name}' || time_text));
                INSERT INTO {node.name} VALUES ('2026-01-02 10:00:00+00')""")
    deployment.nodes[0].query("SELECT * FROM b1")
    for node in deployment.nodes:
        deployment.stop_node(node)
        path = find_database_file(node)
        path.write_bytes(path.read_bytes().replace(f"{node.name.upper()}2026".encode(), b"XXXXXX"))
    deployment.start_nodes()

    def try_count_rows():
        with contextlib.suppress(psycopg.Error):
            return [node.query(f"""SELECT (SELECT count(*) FROM {table} WHERE year = '2026'),
                                          (SELECT count(*) FROM {table} NOT INDEXED WHERE year = '2026')""")
                    for node in deployment.nodes for table in ("a1", "b1")]

    for [(index_count, scan_count)] in wait_until(try_count_rows, "the nodes are repaired", timeout_s=40):
        assert index_count == scan_count
