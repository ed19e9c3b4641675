"""The export of a damaged rowid table has the rows of all its intact pages.

Two adjacent leaf pages are damaged, and one more after an intact one. --control damages only the first.
"""
import re
import sqlite3

from common import IS_CONTROL, Cluster, compare_results, run_statements, run_subcommand, run_test

PAGE_BYTES = 4096
TABLE_LEAF_TYPE = 0x0D
ROW_COUNT = 5000


def test_export(directory):
    cluster = Cluster(directory / "cluster").start_nodes()
    with cluster.open_connection() as connection:
        run_statements(connection, [
            "CREATE TABLE notes (id INTEGER PRIMARY KEY, text TEXT)",
            f"""INSERT INTO notes WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids
                WHERE id < {ROW_COUNT}) SELECT id, printf('row%06d%.100c', id, 'x') FROM ids"""])
    cluster.stop_nodes()
    path = cluster.get_data_directory("a1") / "state/pages/database.sqlite"
    contents = bytearray(path.read_bytes())
    leaves = sorted((sorted(re.findall(rb"row\d{6}", contents[offset:offset + PAGE_BYTES])), offset)
                    for offset in range(PAGE_BYTES, len(contents), PAGE_BYTES) if contents[offset] == TABLE_LEAF_TYPE)
    damaged_leaves = leaves[30:31] if IS_CONTROL else [leaves[index] for index in (30, 31, 33)]
    for _, offset in damaged_leaves:
        contents[offset + PAGE_BYTES // 2] ^= 1
    path.write_bytes(contents)
    run_subcommand("export", "--config", cluster.config_path, "--node", "a1", "--data-dir",
                   cluster.get_data_directory("a1"), "--output", directory / "export.sqlite", check=False)
    return compare_results([("rows of intact pages", ROW_COUNT - sum(len(rows) for rows, _ in damaged_leaves),
                             sqlite3.connect(directory / "export.sqlite").execute(
                                 "SELECT count(*) FROM notes").fetchone()[0])])


run_test(test_export)
