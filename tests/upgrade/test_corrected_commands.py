"""A node of an earlier release crashes after commands whose translation or result has since changed."""

import os
from pathlib import Path

import pytest

from support.waiting import wait_until

EARLIER, PREVIOUS = "QUORATE_EARLIER_BINARY", "QUORATE_PREVIOUS_BINARY"
KNOWN_BUG = [pytest.mark.known_bug,
             pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)]
QUERY = "SELECT * FROM notes ORDER BY id"
MIGRATION = "CREATE TABLE drafts (id INT); INSERT INTO notes VALUES (2)"
BLOCK = ["BEGIN", "INSERT INTO notes VALUES (2) WITH (request_id = 'a')",
         "SAVEPOINT s", "DELETE FROM notes", "ROLLBACK TO s", "COMMIT"]


@pytest.mark.parametrize("binary_variable, statements", [
    pytest.param(EARLIER, [
        "CREATE TABLE a (email TEXT CHECK (email ~ '@'))", "INSERT INTO a VALUES ('a@b')",
        "CREATE TABLE b (author TEXT DEFAULT current_user) WITH (request_id = 'b')",
        "CREATE TABLE c (token TEXT DEFAULT gen_random_uuid()); INSERT INTO c VALUES ('a')",
        "CREATE TABLE d (created_at TIMESTAMP DEFAULT (datetime('now')))",
        "CREATE TABLE e (id SERIAL, amount NUMERIC DEFAULT 1.50)"], id="definitions"),
    pytest.param(EARLIER, ["CREATE TABLE prices (amount NUMERIC)"], id="last_command"),
    pytest.param(EARLIER, ["CREATE TABLE prices (amount NUMERIC)", "INSERT INTO prices VALUES (1.5)"],
                 id="inexact_row"),
    pytest.param(EARLIER, BLOCK * 2, id="retry_with_undone_write"),
    pytest.param(PREVIOUS, [
        "CREATE TABLE alerts (id SERIAL, cap FLOAT)",
        "CREATE VIEW excess AS SELECT id > cap AS is_high FROM alerts", MIGRATION], id="view_with_double"),
    pytest.param(PREVIOUS, [
        "CREATE TABLE alerts (id SERIAL)",
        "CREATE VIEW reset AS SELECT setval('alerts_id_seq', 50) AS id", MIGRATION],
        id="view_with_setval", marks=KNOWN_BUG),
    pytest.param(PREVIOUS, [
        "CREATE TABLE rates (rate NUMERIC PRIMARY KEY)", "INSERT INTO rates VALUES (1.0)",
        "ALTER TABLE notes ADD rate NUMERIC REFERENCES rates ON UPDATE CASCADE",
        "UPDATE notes SET rate = 1.0", "UPDATE rates SET rate = 1.00"], id="cascade_of_equal_key"),
    pytest.param(EARLIER, [
        "ALTER TABLE notes ADD parent INT REFERENCES notes ON DELETE CASCADE",
        "INSERT INTO notes VALUES (2, 1)", "DELETE FROM notes WHERE id <= 2"],
        id="count_of_cascaded_rows", marks=KNOWN_BUG),
    pytest.param(EARLIER, ["CREATE TABLE copies AS SELECT * FROM notes"], id="create_table_as",
                 marks=KNOWN_BUG)])
def test_crashed_log_is_replayed(deploy, binary_variable, statements):
    binary = Path(os.environ.get(binary_variable) or pytest.skip(f"needs {binary_variable}"))
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(binary)
    with node.connect() as connection:
        for statement in ("CREATE TABLE notes (id INT PRIMARY KEY)", "INSERT INTO notes VALUES (1)",
                          *statements):
            connection.execute(statement)
    expected_rows = node.query(QUERY)
    deployment.kill_node(node)
    process = deployment.start_node(node)
    wait_until(lambda: process.poll() is not None or node.get_status().get("can_serve"),
               "the node exits or serves")
    assert "cannot reproduce" not in node.read_log()
    assert node.query(QUERY) == expected_rows
