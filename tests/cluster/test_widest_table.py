"""`verify` and `export` select the rowid beside all columns of a table."""

import contextlib
import sqlite3

import psycopg
import pytest


def test_tools_read_a_table_of_2000_columns(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    columns = ", ".join(f"c{index} INTEGER" for index in range(2000))
    node.query(f"CREATE TABLE wide ({columns}); INSERT INTO wide (c0, c1999) VALUES (3, 4)")
    for statement in ("ALTER TABLE wide ADD c2000 INTEGER", f"CREATE TABLE wider ({columns}, c2000 INTEGER)"):
        with pytest.raises(psycopg.Error, match="columns"):
            node.query(statement)
    deployment.run_command("verify")
    deployment.run_command("export", "--output", tmp_path / "export.sqlite")
    with contextlib.closing(sqlite3.connect(tmp_path / "export.sqlite")) as database:
        assert database.execute("SELECT rowid, c0, c1999 FROM wide").fetchall() == [(1, 3, 4)]
