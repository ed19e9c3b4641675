"""Statements that SQLite gets wrong by itself, and views that outlive their tables."""

import random

import psycopg
import pytest


@pytest.fixture
def run_sql(connection, unique_name):
    """A function that runs a statement, in which each @ is a unique prefix, and returns its rows."""
    def run_statement(text):
        cursor = connection.execute(text.replace("@", f"{unique_name}_"))
        return cursor.fetchall() if cursor.description else None

    run_statement("CREATE TABLE @t (x INTEGER NOT NULL, y INTEGER)")
    run_statement("INSERT INTO @t VALUES (1, 1), (2, 0), (7, 2)")
    return run_statement


@pytest.mark.parametrize("condition", ["o.x = 0", "z = 0", "o.rowid = 0", "a.x = b.x AND o.x = 0"])
@pytest.mark.parametrize("join", ["RIGHT", "FULL"])
def test_right_join_keeps_its_rows_after_a_condition_on_the_enclosing_query(run_sql, condition, join):
    assert run_sql(f"SELECT (SELECT count(*) FROM @t a JOIN @t b ON {condition} {join} JOIN @t c ON true) "
                   "FROM @t o, (SELECT x AS z FROM @t LIMIT 1)") == [(3,)] * 3


def test_outer_join_of_a_subquery_that_selects_a_column_of_the_enclosing_query(run_sql):
    subquery = "(SELECT o.x FROM @t) a"
    assert run_sql(f"SELECT (SELECT count(*) FROM {subquery} JOIN @t b ON a.x = 0 RIGHT JOIN @t c ON true), "
                   f"(SELECT count(a.x) FROM @t b LEFT JOIN {subquery} ON b.x = 0), "
                   f"(SELECT max(x) FROM {subquery}) FROM @t o WHERE x = 2") == [(3, 0, 2)]


@pytest.mark.parametrize("hint", ["", "NOT INDEXED"])
def test_right_join_of_a_table_with_a_partial_index(run_sql, hint):
    query = f"SELECT b.x FROM @t a RIGHT JOIN @t b {hint} ON b.y = 1 AND a.x = b.x JOIN @t c ON b.y = 1"
    run_sql("CREATE INDEX @i ON @t (x) WHERE y = 1")
    run_sql(f"CREATE VIEW @v AS {query}")
    run_sql("CREATE INDEX @j ON @t (y) WHERE y = 1")
    assert run_sql(query) == run_sql("SELECT * FROM @v") == [(1,)] * 3


def test_full_join_in_a_view_that_is_older_than_a_partial_index(run_sql):
    run_sql("CREATE VIEW @v AS SELECT b.x FROM @t a FULL OUTER JOIN (@t) b ON b.y = 1")
    run_sql("CREATE INDEX @i ON @t (x) WHERE y = 1")
    assert run_sql("SELECT * FROM @v ORDER BY 1") == [(1,), (1,), (1,), (2,), (7,)]


@pytest.mark.parametrize("condition", ["x IS NULL", "x ISNULL", "(-x) IS NULL", "NOT (x IS NOT NULL)",
                                       "x::int IS NOT DISTINCT FROM NULL",
                                       "EXISTS (SELECT 1 WHERE x IS NULL)"])
def test_not_null_column_is_refused_beside_an_aggregate_of_no_rows(run_sql, condition):
    for query in [f'SELECT {condition}, "count"(*) FROM @t WHERE y = 9',
                  f"SELECT count(*) FROM @t WHERE y = 9 HAVING {condition}"]:
        with pytest.raises(psycopg.errors.GroupingError):
            run_sql(query)


def test_rowid_is_null_in_an_aggregate_of_no_rows(run_sql):
    assert run_sql("SELECT rowid IS NULL, count(*) FROM @t WHERE y = 9") == [(True, 0)]


@pytest.mark.parametrize("separator", [",", "", "--"])
@pytest.mark.parametrize("preceding_count", [0, 1, 3, 100])
def test_window_concatenation_keeps_empty_strings(run_sql, separator, preceding_count):
    texts = random.Random(preceding_count).choices(["", "", None, "é"], k=60)
    rows = ", ".join(f"({index}, {'NULL' if text is None else repr(text)})"
                     for index, text in enumerate(texts))
    run_sql(f"CREATE VIEW @v AS SELECT string_agg(column2, '{separator}') OVER w FROM (VALUES {rows}) "
            f"WINDOW w AS (ORDER BY column1 ROWS {preceding_count} PRECEDING)")
    frames = [[text for text in texts[max(index - preceding_count, 0):index + 1] if text is not None]
              for index in range(len(texts))]
    assert run_sql("SELECT * FROM @v") == [(separator.join(frame) if frame else None,) for frame in frames]


@pytest.mark.parametrize("statements", [
    "CREATE TABLE @t (x NUMERIC(6,2), y INTEGER)",
    "CREATE TABLE @t (y INTEGER); ALTER TABLE @t ADD COLUMN x NUMERIC(6,2)",
    "CREATE VIEW @t AS SELECT 7::numeric AS x, 2 AS y"])
def test_table_under_a_view_cannot_return_with_other_types(run_sql, statements):
    run_sql("CREATE VIEW @v AS SELECT x, y FROM @t; CREATE VIEW @w AS SELECT x / y FROM @v")
    for statement in ["DROP TABLE @t", "DROP VIEW @v"]:
        with pytest.raises(psycopg.errors.DependentObjectsStillExist, match="Drop view"):
            run_sql(statement)
    run_sql(f"DROP VIEW @w; DROP VIEW @v; DROP TABLE @t; {statements}")


def test_migration_changes_types_once_the_view_is_dropped(run_sql):
    create_view = "CREATE VIEW @v AS SELECT x / y AS ratio FROM @t WHERE x = 7"
    run_sql(create_view)
    run_sql("CREATE TABLE @new (x NUMERIC(6,2), y INTEGER); INSERT INTO @new SELECT * FROM @t; "
            f"DROP VIEW @v; DROP TABLE @t; ALTER TABLE @new RENAME TO @t; {create_view}")
    assert run_sql("SELECT * FROM @v") == [(3.5,)]


def test_table_that_a_trigger_writes_cannot_return_with_other_types(run_sql):
    run_sql("CREATE TABLE @source (x INTEGER)")
    run_sql("CREATE TRIGGER @copy AFTER INSERT ON @source BEGIN INSERT INTO @t VALUES (new.x, 1); END")
    run_sql("DROP TABLE @t")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist, match="Drop trigger"):
        run_sql("CREATE TABLE @t (x DATE, y INTEGER)")
    run_sql("DROP TABLE @source; CREATE TABLE @t (x DATE, y INTEGER)")


def test_rename_keeps_the_excluded_row_of_a_trigger(run_sql):
    run_sql("CREATE TABLE @old (id INTEGER PRIMARY KEY, total INTEGER); INSERT INTO @old VALUES (1, 100)")
    run_sql("CREATE TRIGGER @add AFTER INSERT ON @t BEGIN INSERT INTO @old VALUES (1, new.x) "
            "ON CONFLICT (id) DO UPDATE SET total = total + excluded.total; END")
    run_sql("ALTER TABLE @old RENAME TO @new; INSERT INTO @t VALUES (5, 0)")
    assert run_sql("SELECT total FROM @new") == [(105,)]


def test_order_by_a_column_added_to_a_table_of_only_a_key(run_sql):
    run_sql("CREATE TABLE @tags (id INTEGER PRIMARY KEY) WITHOUT ROWID; INSERT INTO @tags VALUES (1)")
    run_sql("ALTER TABLE @tags ADD COLUMN weight INTEGER")
    assert run_sql("SELECT id, weight FROM @tags WHERE id IN (1, 2) ORDER BY weight") == [(1, None)]
