"""The README's known issues that need no faults. Each test states the right behavior, and fails."""

import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


@pytest.mark.parametrize("query", [
    "SELECT (kind = 'number' AND n > 0)::int * rank() OVER () "
    "FROM (SELECT kind, value::int + 1 AS n FROM {}) q ORDER BY 1 DESC LIMIT 1",
    "SELECT max((kind = 'number' AND n > 0)::int) FROM (SELECT 'word' AS kind) k "
    "FULL JOIN (SELECT kind, value::int + 1 AS n FROM {}) q USING (kind)",
])
def test_guard_protects_a_computation(connection, unique_name, query):
    connection.execute(f"""CREATE TABLE {unique_name} (kind TEXT, value TEXT);
                           INSERT INTO {unique_name} VALUES ('number', '1'), ('word', 'a')""")
    assert connection.execute(query.format(unique_name)).fetchall() == [(1,)]


@pytest.mark.parametrize("condition", [
    "(a, b) = (SELECT 5::float8, 1)", "(a, b) > (SELECT 5::float8, 1)"])
def test_index_serves_comparison_with_double(connection, unique_name, condition):
    connection.execute(f"CREATE TABLE {unique_name} (a BIGINT, b BIGINT, name TEXT, PRIMARY KEY (a, b))")
    plan = connection.execute(f"EXPLAIN QUERY PLAN SELECT * FROM {unique_name} WHERE {condition}").fetchall()
    assert plan[0][3].startswith("SEARCH")


@pytest.mark.parametrize("key, value", [
    ("lower(name)", "a.name"), ("wide", "a.narrow")])
def test_index_serves_a_join(connection, unique_name, key, value):
    connection.execute(f"""
        CREATE TABLE {unique_name} (name TEXT, wide NUMERIC(19,4), narrow NUMERIC(12,2), day DATE);
        CREATE INDEX {unique_name}_index ON {unique_name} ({key})""")
    plan = connection.execute(f"""EXPLAIN QUERY PLAN
        SELECT (SELECT count(*) FROM {unique_name} WHERE {key} = {value}) FROM {unique_name} a""").fetchall()
    assert any(f"INDEX {unique_name}_index (" in row[3] for row in plan)


def test_index_serves_a_condition_outside_a_lateral_subquery(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id INT PRIMARY KEY, n INT)")
    plan = connection.execute(f"""EXPLAIN QUERY PLAN SELECT total FROM {unique_name} a JOIN LATERAL
        (SELECT id, a.n + n AS total FROM {unique_name}) b ON b.id = a.id""").fetchall()
    assert any(row[3].startswith("SEARCH") for row in plan)


def test_restrict_allows_separate_cascades_beside_a_trigger(connection, unique_name):
    connection.execute("""
        CREATE TABLE {0} (id INT PRIMARY KEY); INSERT INTO {0} VALUES (1), (2);
        CREATE TABLE {0}_replies (id INT PRIMARY KEY REFERENCES {0} ON DELETE CASCADE,
                                  parent INT REFERENCES {0}_replies ON DELETE RESTRICT);
        CREATE TRIGGER {0}_audit AFTER DELETE ON {0} BEGIN SELECT 1; END;
        INSERT INTO {0}_replies VALUES (1, NULL), (2, 1); DELETE FROM {0}""".format(unique_name))


def test_groups_whose_maximum_grows_fit_the_working_memory(start_cluster):
    node = start_cluster("--layout", "1", "--memory-limit", "256MiB").nodes[0]
    assert node.query(
        "SELECT sum(length(longest)) FROM (SELECT max(repeat('x', g / 20000 * 2000)) AS longest"
        " FROM generate_series(0, 39999) g GROUP BY g % 20000) groups") == [(40_000_000,)]


@pytest.mark.parametrize("statements, expected", [
    ("""CREATE FUNCTION {0}_sum() RETURNS BIGINT LANGUAGE sql AS 'SELECT sum(n) FROM {0}';
        CREATE TEMP TABLE {0} AS SELECT 7 AS n; SELECT {0}_sum()""", 7),
    ("""CREATE FUNCTION {0}_sum() RETURNS BIGINT LANGUAGE sql AS 'SELECT sum(n) FROM {0}';
        UPDATE {0} SET n = {0}_sum(); SELECT max(n) FROM {0}""", 3),
    ("""CREATE FUNCTION {0}_draw() RETURNS FLOAT8 LANGUAGE sql AS 'SELECT random() AS x';
        SELECT count(DISTINCT x) FROM (SELECT {0}_draw() AS x, generate_series(1, 2)) q""", 2),
    ("""CREATE FUNCTION {0}_draw(n INT) RETURNS SETOF FLOAT8 LANGUAGE sql AS 'SELECT random()';
        SELECT count(DISTINCT x) FROM {0}, {0}_draw(n) x""", 2),
    ("SELECT name FROM {0} ORDER BY ROW(name, n)", "a"),
])
def test_functions_and_rows_answer_as_in_postgres(connection, unique_name, statements, expected):
    with connection.transaction(force_rollback=True):
        connection.execute(f"""CREATE TABLE {unique_name} (n INT, name TEXT COLLATE "en-US-x-icu");
                               INSERT INTO {unique_name} VALUES (1, 'B'), (1, 'a')""")
        for statement in statements.format(unique_name).split(";"):
            cursor = connection.execute(statement)
        assert cursor.fetchone() == (expected,)
