"""`export` writes the complete file, or exits with 1."""

import contextlib
import os
import sqlite3
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY

SCHEMA = """
CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT NOT NULL, n INT, twice INT GENERATED ALWAYS AS (n * 2) STORED);
CREATE UNIQUE INDEX by_v ON t (v);
CREATE VIEW lowered AS SELECT lower(v) AS v FROM t;
INSERT INTO t (v, n) WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 60)
  SELECT hex(randomblob(60)), i FROM s;
CREATE TABLE k (a TEXT PRIMARY KEY) WITHOUT ROWID;
INSERT INTO k SELECT v FROM t;
"""


@pytest.fixture
def backup(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query(SCHEMA)
    deployment.run_command("backup", "--output", tmp_path / "backup")
    return tmp_path / "backup"


def run_export(backup, path, **environment):
    return subprocess.run([BINARY, "export", "--input", backup, "--output", path],
                          capture_output=True, text=True, env=os.environ | environment)


def dump_file(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        return list(database.iterdump())


def test_read_error_gives_the_complete_file_or_a_failure(backup, tmp_path):
    library = tmp_path / "read_fault.so"
    source = Path(__file__).with_name("read_fault.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    assert run_export(backup, tmp_path / "expected").returncode == 0
    exit_codes = set()
    for suffix in ("database.sqlite", "export.sqlite"):
        for index in range(1, 25):
            path = tmp_path / f"{suffix}.{index}"
            result = run_export(backup, path, LD_PRELOAD=str(library), FAULT_SUFFIX=suffix,
                                FAULT_INDEX=str(index),
                                ASAN_OPTIONS=os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0")
            exit_codes.add(result.returncode)
            if result.returncode == 0:
                assert dump_file(path) == dump_file(tmp_path / "expected"), result.stderr
    assert exit_codes - {0} == {1}


@pytest.mark.parametrize("suffix", ["-wal", "-journal"])
def test_export_refuses_a_path_with_a_journal(backup, tmp_path, suffix):
    (tmp_path / f"output{suffix}").touch()
    result = run_export(backup, tmp_path / "output")
    assert result.returncode == 1 and f"output{suffix} exists" in result.stderr
