"""Every database that a cluster accepts can be backed up, restored, verified, exported and imported."""

import contextlib
import os
import sqlite3

import psycopg
import pytest

from support.database_file import replace_stored_text
from support.deployment import run_quorate
from support.random_sql import ScriptGenerator
from support.sql import make_series

SEED_COUNT = int(os.environ.get("QUORATE_BACKUP_SEED_COUNT", 3))
UNUSUAL_SCRIPT = """
CREATE TABLE late_key (s TEXT NOT NULL, id INTEGER PRIMARY KEY) WITHOUT ROWID;
INSERT INTO late_key VALUES ('a', 1);
CREATE TABLE documents (id INTEGER PRIMARY KEY, body TEXT, price NUMERIC(8,2));
INSERT INTO documents VALUES (1, '{"a": 1}', 1.5), (2, 'malformed', 2.5);
ALTER TABLE documents ADD COLUMN a AS (json_extract(body, '$.a'));
ALTER TABLE documents ADD COLUMN note TEXT DEFAULT 'none';
CREATE VIEW failing AS SELECT json_extract(body, '$.a') AS a, price * 2 AS doubled FROM documents;
CREATE TABLE shadowed (rowid TEXT, oid TEXT, _rowid_ TEXT);
INSERT INTO shadowed VALUES ('a', 'b', 'c');
CREATE TABLE "12" (id INTEGER PRIMARY KEY AUTOINCREMENT, "it's" TEXT);
INSERT INTO "12" VALUES (-2147483648, 'first'), (5, 'last');
CREATE TABLE wide_key (id BIGINT PRIMARY KEY, note TEXT);
INSERT INTO wide_key VALUES (-9223372036854775807 - 1, 'first'), (5, 'last');
"""
UNUSUAL_QUERIES = ["SELECT * FROM late_key", "SELECT id, body, price, note FROM documents",
                   'SELECT * FROM "12"', "SELECT * FROM shadowed", "SELECT * FROM wide_key"]


@pytest.fixture
def deployment(deploy):
    deployment = deploy()
    deployment.start_nodes()
    return deployment


def read_rows(node, queries):
    return [sorted(node.query(query), key=repr) for query in queries]


def query_file(path, query):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        return connection.execute(query).fetchall()


def check_copies(deploy, deployment, directory, queries):
    deployment.run_command("verify")
    assert "warning" not in deployment.run_command("backup", "--output", directory / "backup")
    deployment.run_command("export", "--output", directory / "export.sqlite")
    run_quorate("import", "--input", directory / "export.sqlite", "--output", directory / "imported")
    for name in ("backup", "imported"):
        copy = deploy().start_from_backup(directory / name)
        assert read_rows(copy, queries) == read_rows(deployment.nodes[0], queries)


def test_unusual_definitions(deploy, deployment, tmp_path):
    deployment.nodes[0].query(UNUSUAL_SCRIPT)
    check_copies(deploy, deployment, tmp_path, UNUSUAL_QUERIES)


def test_import_keeps_a_virtual_column_that_fails(deploy, tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "input.sqlite")) as connection:
        connection.executescript(UNUSUAL_SCRIPT)
    run_quorate("import", "--input", tmp_path / "input.sqlite", "--output", tmp_path / "imported")
    node = deploy().start_from_backup(tmp_path / "imported")
    assert node.query("SELECT a FROM documents WHERE id = 1") in ([(1,)], [("1",)])
    assert node.query("SELECT body, note FROM documents WHERE id = 2") == [("malformed", "none")]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_schemas(deploy, deployment, tmp_path, seed):
    [node] = deployment.nodes
    with node.connect() as connection:
        for number in range(20):
            for statement in ScriptGenerator(seed * 20 + number, prefix=f"s{number}_").make_script(60):
                try:
                    connection.execute(statement)
                except psycopg.Error:
                    assert not connection.broken
    tables = node.query("SELECT name FROM sqlite_schema WHERE type = 'table' AND name GLOB 's[0-9]*'")
    queries = [f"SELECT id, parent, amount, extra FROM {name}" for (name,) in tables]
    assert any(read_rows(node, queries))
    check_copies(deploy, deployment, tmp_path, queries)


def test_inconsistent_index_is_reported_and_loses_no_row(deploy, deployment, tmp_path):
    [node] = deployment.nodes
    node.query("CREATE TABLE tags (text TEXT); CREATE UNIQUE INDEX by_text ON tags (hex(text));"
               "INSERT INTO tags VALUES ('tag-one'), ('tag-two')")
    deployment.stop_node(node)
    replace_stored_text(node, "tag-two", "tag-one")
    deployment.start_nodes()
    assert "missing from index by_text" in deployment.run_command("verify", expected_exit_code=1)
    deployment.run_command("backup", "--output", tmp_path / "backup")
    assert 'index "by_text" is left out' in deployment.run_command("export", "--output", tmp_path / "export")
    assert query_file(tmp_path / "export", "SELECT * FROM tags") == [("tag-one",)] * 2
    assert deploy().start_from_backup(tmp_path / "backup").query("SELECT * FROM tags") == [("tag-one",)] * 2


@pytest.mark.parametrize("is_running", [True, False])
def test_export_skips_only_the_rows_of_damaged_pages(deployment, tmp_path, is_running):
    [node] = deployment.nodes
    for table, option in (("intact", ""), ("plain", ""), ("keyed", "WITHOUT ROWID")):
        node.query(f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, text TEXT) {option}; INSERT INTO {table} "
                   f"SELECT i, '{table}-' || i || '-' || hex(zeroblob(200)) FROM ({make_series(1000)})")
    node.query("CREATE TABLE large (id INTEGER PRIMARY KEY, text TEXT);"
               "INSERT INTO large VALUES (1, 'a'), (2, hex(zeroblob(9000)) || 'last-page'), (3, 'c')")
    expected_rows = {table: set(node.query(f"SELECT * FROM {table}"))
                     for table in ("intact", "plain", "keyed", "large")}
    deployment.stop_node(node)
    path = node.data_directory / "state/pages/database.sqlite"
    contents = path.read_bytes()
    for text in (b"plain-200-", b"plain-700-", b"keyed-505-", b"last-page"):
        contents = contents.replace(text, text.upper())
    path.write_bytes(contents)

    flags = () if is_running else ("--node", node.name, "--data-dir", node.data_directory)
    if is_running:
        deployment.start_nodes()
    deployment.run_command("backup", *flags, "--output", tmp_path / "backup", expected_exit_code=1)
    output = deployment.run_command("export", *flags, "--output", tmp_path / "export", expected_exit_code=1)
    assert 'damaged pages of "keyed", "large", "plain"' in output
    for table, max_lost_count in (("intact", 0), ("plain", 18), ("keyed", 9), ("large", 1)):
        rows = set(query_file(tmp_path / "export", f"SELECT * FROM {table}"))
        assert rows <= expected_rows[table] and len(expected_rows[table] - rows) <= max_lost_count


def test_enums_arrays_and_schemas(deploy, deployment, tmp_path):
    deployment.nodes[0].query("""
        CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy');
        CREATE SCHEMA audit;
        CREATE TABLE audit.events (id SERIAL PRIMARY KEY, mood mood CHECK (mood > 'sad'), label TEXT,
                                   is_good BOOLEAN GENERATED ALWAYS AS (mood > 'ok') STORED,
                                   duration INTERVAL UNIQUE, rates FLOAT[] UNIQUE);
        CREATE INDEX ON audit.events (id) WHERE mood < 'happy';
        CREATE VIEW moods AS SELECT label::mood FROM audit.events ORDER BY mood;
        INSERT INTO audit.events (mood, label, duration, rates)
            VALUES ('ok', 'ok', '2 days', '{10}'), ('happy', 'sad', '10 days', '{9}');
        ALTER TABLE audit.events ADD version INT DEFAULT 1, ALTER version SET DEFAULT 2""")
    check_copies(deploy, deployment, tmp_path,
                 ['SELECT id, mood::text, is_good, duration::text, version FROM "audit.events"'])
