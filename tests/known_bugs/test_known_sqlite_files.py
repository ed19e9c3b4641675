"""`import` and `export` must keep the meaning of a database, or name what they change."""

import contextlib
import sqlite3

import pytest

from support.deployment import run_quorate
from support.outcomes import get_outcome

pytestmark = [pytest.mark.known_bug,
              pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)]


@pytest.mark.parametrize("script, statement, expected_outcome", [
    ("""CREATE TABLE items (amount NUMERIC, parts NUMERIC); INSERT INTO items VALUES (7, 2);
        CREATE VIEW shares AS SELECT amount / parts FROM items""", "TABLE shares", [(3,)]),
    ("CREATE TABLE shares (owner TEXT CHECK (owner NOT LIKE 'admin%'))",
     "INSERT INTO shares VALUES ('ADMIN')", "23514"),
    ("CREATE TABLE shares (sold_on DATE); INSERT INTO shares VALUES ('02-03-04')",
     "SELECT sold_on::text FROM shares", [("02-03-04",)])], ids=["division", "like", "ambiguous_date"])
def test_import_keeps_the_answer_of_its_file(deploy, tmp_path, script, statement, expected_outcome):
    with contextlib.closing(sqlite3.connect(tmp_path / "app.sqlite")) as database:
        database.executescript(script)
    output = run_quorate("import", "--input", tmp_path / "app.sqlite", "--output", tmp_path / "backup")
    with deploy().start_from_backup(tmp_path / "backup").connect() as connection:
        assert get_outcome(connection, statement) == expected_outcome or '"shares"' in output


def test_exported_numeric_key_has_its_parent(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("""
        CREATE TABLE rates (rate NUMERIC PRIMARY KEY); CREATE TABLE prices (rate NUMERIC REFERENCES rates);
        INSERT INTO rates VALUES (1.0); INSERT INTO prices VALUES (1.00)""")
    output = deployment.run_command("export", "--output", tmp_path / "app.sqlite")
    with contextlib.closing(sqlite3.connect(tmp_path / "app.sqlite")) as database:
        assert database.execute("PRAGMA foreign_key_check").fetchall() == [] or "foreign key" in output
