"""A NUMERIC that is stored as text refers to a number in an untyped column, or to its own text there."""

import pytest

from support.sql import expect_sqlstate


@pytest.fixture(autouse=True)
def roll_back_test(connection):
    with connection.transaction(force_rollback=True):
        yield


def expect_violation(connection, statement):
    with expect_sqlstate("23503"), connection.transaction():
        connection.execute(statement)


@pytest.mark.parametrize("parent, child, orphan", [
    ("7", "7.00", "7.00000000000000000001"), ("7::float8", "7", "-7"), ("'7.0'", "7.0", "7"),
    ("1e-5::float8", "0.00001", "0.000010000000000000000001"),
    ("9007199254740993", "9007199254740993", "9007199254740992"),
    ("4611686018427387904::float8", "4611686018427387904", "4611686018427388000"),
    ("-1e20::float8", "-100000000000000000000", "-100000000000000000001")])
def test_child_has_only_an_equal_parent(connection, parent, child, orphan):
    connection.execute(f"""
        CREATE TABLE parents (id UNIQUE);
        CREATE TABLE children (id NUMERIC UNIQUE REFERENCES parents (id) ON DELETE CASCADE);
        INSERT INTO parents VALUES ({parent}); INSERT INTO children VALUES ({child})""")
    for value in ["NULL", "'word'", "x'37'", "'Infinity'::float8", "1e308::float8", "5e-324::float8"]:
        connection.execute(f"INSERT INTO parents VALUES ({value})")
    expect_violation(connection, f"UPDATE children SET id = {orphan}")
    connection.execute("DELETE FROM parents WHERE rowid > 1")
    expect_violation(connection, "UPDATE parents SET id = 1")
    connection.execute("DELETE FROM parents")
    assert connection.execute("SELECT * FROM children").fetchall() == []


def test_key_combines_a_number_and_text_and_refers_to_its_own_row(connection):
    connection.execute("""
        CREATE TABLE nodes (a, b, x NUMERIC(20,2), y NUMERIC, UNIQUE (a, b),
                            FOREIGN KEY (x, y) REFERENCES nodes (a, b) ON UPDATE CASCADE);
        INSERT INTO nodes VALUES (1, '2', 1, 2); UPDATE nodes SET a = 3""")
    assert connection.execute("SELECT x::text, y::text FROM nodes").fetchall() == [("3.00", "2")]


def test_added_column_finds_its_parent(connection):
    connection.execute("""
        CREATE TABLE parents (id PRIMARY KEY); INSERT INTO parents VALUES (7);
        CREATE TABLE children AS SELECT 1 AS id;
        ALTER TABLE children ADD a NUMERIC DEFAULT 7 REFERENCES parents""")
    expect_violation(connection, "ALTER TABLE children ADD b NUMERIC DEFAULT 8 REFERENCES parents")


def test_second_parent_of_a_child_hides_no_orphan(connection):
    connection.execute("""
        CREATE TABLE nodes (id PRIMARY KEY, parent NUMERIC REFERENCES nodes);
        INSERT INTO nodes VALUES ('7', 7)""")
    expect_violation(connection, "INSERT INTO nodes VALUES (1, 9), (7, NULL)")
    connection.execute("INSERT INTO nodes VALUES (1, 9), (7, NULL), (9, NULL)")


@pytest.mark.parametrize("clause", ["", "ON DELETE RESTRICT", "ON DELETE CASCADE", "ON DELETE SET NULL"])
@pytest.mark.parametrize("statement", ["DROP TABLE nodes", "DELETE FROM nodes"])
def test_child_with_two_parents_goes_with_them(connection, clause, statement):
    connection.execute(f"""
        CREATE TABLE nodes (id PRIMARY KEY, parent NUMERIC REFERENCES nodes {clause});
        INSERT INTO nodes VALUES (7, NULL), ('7', NULL), (8, 7); {statement}""")


@pytest.mark.parametrize("first, second", [("7", "'7'"), ("'7'", "7")])
@pytest.mark.parametrize("change", ["DELETE FROM parents", "UPDATE parents SET id = rowid + 100"])
def test_child_needs_one_of_its_two_parents(connection, first, second, change):
    connection.execute(f"""
        CREATE TABLE parents (id PRIMARY KEY); CREATE TABLE children (id NUMERIC REFERENCES parents);
        INSERT INTO parents VALUES ({first}), ({second}); INSERT INTO children VALUES (7)""")
    expect_violation(connection, change)
    connection.execute(f"{change} WHERE rowid = 1")
    expect_violation(connection, f"{change} WHERE rowid = 2")


def test_cascade_copies_an_equal_number_of_another_type(connection):
    connection.execute("""
        CREATE TABLE parents (id PRIMARY KEY);
        CREATE TABLE children (id REFERENCES parents ON UPDATE CASCADE);
        INSERT INTO parents VALUES (7); INSERT INTO children VALUES (7); UPDATE parents SET id = 7::float8""")
    assert connection.execute("SELECT typeof(id) FROM children").fetchall() == [("real",)]
