"""An integer column keeps its index against a double, and SQLite's date functions read CURRENT_TIME."""

import psycopg
import pytest


@pytest.mark.parametrize("condition", [
    "amount = floor(5.5::float8)", "floor(5.5::float8) = amount", "amount < date_part('epoch', now()) - 3600",
    "amount BETWEEN sqrt(16::float8) AND sqrt(36::float8)", "amount = (SELECT 5::float8)",
    "(SELECT 5.5::float8) > amount", "amount IN (SELECT 5::float8)", "amount IN (sqrt(25::float8), 7)",
    "amount = ANY('{5,5.5}'::float8[])", "amount = ANY(ARRAY[sqrt(25::float8)])",
    "amount = CASE WHEN now() > '2000-01-01' THEN 5::float8 END",
    "(amount, name) = (sqrt(25::float8), 'small')", "(sqrt(25::float8), 'z') > (amount, name)",
    "amount IS NOT DISTINCT FROM sqrt(25::float8)", "(amount, name) IN (SELECT 5::float8, 'small')",
    "(amount, name) IS NOT DISTINCT FROM (sqrt(25::float8), 'small')",
    "(amount, name) IN ((sqrt(25::float8), 'small'), (7, 'large'))",
    "(amount, name) BETWEEN (sqrt(25::float8), 'a') AND (sqrt(36::float8), 'a')"])
def test_index_serves_comparison_with_double(connection, unique_name, condition):
    connection.execute(f"""
        CREATE TABLE {unique_name} (name TEXT, amount BIGINT);
        CREATE INDEX {unique_name}_index ON {unique_name} (amount);
        INSERT INTO {unique_name} VALUES ('small', 5), ('large', 9007199254740993)""")
    query = f"SELECT name FROM {unique_name} WHERE {condition}"
    assert connection.execute(query).fetchall() == [("small",)]
    plan = connection.execute(f"EXPLAIN QUERY PLAN {query}").fetchall()
    assert {row[3].split()[0] for row in plan if unique_name in row[3]} == {"SEARCH"}


@pytest.mark.parametrize("zone", ["UTC", "America/New_York", "Asia/Kolkata"])
def test_sqlite_date_function_reads_current_time(connection, zone):
    connection.execute(f"SET TIME ZONE '{zone}'")
    query = "SELECT strftime('%H:%M', CURRENT_TIME) = strftime('%H:%M', CURRENT_TIMESTAMP)"
    assert connection.execute(query).fetchone() == (True,)


def test_composite_key_with_a_cast_uses_both_index_columns(connection, unique_name):
    connection.execute(f"""
        CREATE TABLE {unique_name} (country CHAR(2), id INT, PRIMARY KEY (country, id));
        CREATE TABLE {unique_name}_child (
            code TEXT, account INT, FOREIGN KEY (code, account) REFERENCES {unique_name});
        CREATE INDEX {unique_name}_index ON {unique_name}_child (code, account)""")
    plan = connection.execute(f"EXPLAIN QUERY PLAN DELETE FROM {unique_name}").fetchall()
    assert any("(code=? AND account=?)" in row[3] for row in plan), plan


def test_index_of_a_long_numeric_serves_an_integer_parameter(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (n NUMERIC(19,4) UNIQUE, name TEXT)")
    connection.execute(f"INSERT INTO {unique_name} VALUES (5, 'equal'), (5.0001, 'greater')")
    query = f"SELECT name FROM {unique_name} WHERE n = %s"
    assert connection.execute(query, [5]).fetchall() == [("equal",)]
    assert connection.execute(f"EXPLAIN QUERY PLAN {query}", [5]).fetchall()[0][3].startswith("SEARCH")


def test_index_serves_a_parameter_between_a_column_and_a_computed_numeric(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (low NUMERIC(12,2) UNIQUE, name TEXT)")
    query = f"EXPLAIN QUERY PLAN SELECT name FROM {unique_name} WHERE %s BETWEEN low AND low + 10"
    assert connection.execute(query, [5]).fetchall()[0][3].startswith("SEARCH")


def test_cast_of_an_untyped_value_selects_the_format_of_postgres(connection):
    query = """SELECT format(json_extract('"%L"', '$')::text, 'a')"""
    assert connection.execute(query).fetchone() == ("'a'",)


def test_integer_beside_fail_needs_a_cast_to_be_a_condition(connection):
    query = "SELECT 1 WHERE (SELECT CASE WHEN 2 > 1 THEN 1 ELSE fail('x') END)"
    with pytest.raises(psycopg.errors.DatatypeMismatch):
        connection.execute(query)
    assert connection.execute(query + "::boolean").fetchall() == [(1,)]


@pytest.mark.parametrize("expression, expected", [
    ("round(coalesce(price, CASE WHEN quantity > 0 THEN fail('a') ELSE fail('b') END) * 0.05, 2)", "0.04"),
    ("CAST(0.9 * coalesce(quantity, fail('x')) AS INTEGER)", "3")])
def test_value_beside_fail_keeps_postgres_rules(connection, unique_name, expression, expected):
    connection.execute(f"""CREATE TABLE {unique_name} (price NUMERIC(12,2), quantity INT);
                           INSERT INTO {unique_name} VALUES (0.70, 3)""")
    assert str(connection.execute(f"SELECT {expression} FROM {unique_name}").fetchone()[0]) == expected


@pytest.mark.parametrize("condition", [
    "CASE u WHEN %s THEN true END", "CASE %s WHEN u THEN true END", "nullif(u, %s) IS NULL", "u = (%s)",
    "u = ANY(ARRAY[%s])", "%s IN (SELECT u)", "greatest(u, %s) = u"])
def test_untyped_parameter_matches_untyped_number(connection, unique_name, condition):
    connection.execute(f"CREATE TABLE {unique_name} (u); INSERT INTO {unique_name} VALUES (7)")
    query = f"SELECT count(*) FROM {unique_name} WHERE "
    expected = connection.execute(query + "u = %s", ["7"]).fetchone()
    assert connection.execute(query + condition, ["7"]).fetchone() == expected


@pytest.mark.parametrize("argument", ["%s", "%s::jsonb"])
def test_jsonb_each_without_a_path_is_that_of_postgres(connection, argument):
    query = f"SELECT * FROM jsonb_each({argument})"
    assert connection.execute(query, ['{"a": true}']).fetchall() == [("a", True)]
    query = f"SELECT key FROM jsonb_each({argument}, '$')"
    assert connection.execute(query, ['{"a": true}']).fetchall() == [("a",)]


@pytest.mark.parametrize("condition", [
    "CASE u WHEN 1 THEN false WHEN %s THEN true END", "u IN (2, %s)", "u = ANY(ARRAY[2, %s])", "(%s) = u"])
def test_untyped_parameter_takes_no_type_from_other_items(connection, unique_name, condition):
    connection.execute(f"CREATE TABLE {unique_name} (u); INSERT INTO {unique_name} VALUES (7), ('7'), (1)")
    query = f"SELECT count(*) FROM {unique_name} WHERE {condition}"
    assert connection.execute(query, ["7"]).fetchone() == (2,)


@pytest.mark.parametrize("condition", ["%s = u", "(%s) = u"])
def test_untyped_parameter_before_a_column_uses_its_index(connection, unique_name, condition):
    connection.execute(f"CREATE TABLE {unique_name} (u UNIQUE, other)")
    plan = connection.execute(f"EXPLAIN QUERY PLAN SELECT * FROM {unique_name} WHERE {condition}", ["7"])
    assert "SEARCH" in str(plan.fetchall())


def test_json_path_beside_fail_is_refused(connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("""SELECT coalesce('{"a": 5}'::jsonb, fail('missing')) ->> '$.a'""")


def test_enqueue_drops_the_spaces_that_do_not_fit_a_varchar(connection, unique_name):
    connection.execute(f"CREATE PROCEDURE {unique_name}(code VARCHAR(3)) AS $$ SELECT :code $$")
    assert connection.execute(f"SELECT enqueue('{unique_name}', 'abc  ') IS NOT NULL").fetchone() == (True,)


@pytest.mark.parametrize("options", ["(FORMAT csv, FORMAT text)", "(HEADER, HEADER false)", "CSV CSV"])
def test_repeated_copy_option_is_refused(connection, options):
    with pytest.raises(psycopg.errors.SyntaxError):
        with connection.cursor().copy(f"COPY (SELECT 1) TO STDOUT {options}") as copy:
            list(copy)
