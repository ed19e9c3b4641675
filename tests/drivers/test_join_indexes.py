"""Equality joins without a stored index: each gets an automatic one, and gives PostgreSQL's answer."""

import random

import psycopg
import pytest

COLUMNS = """id INT PRIMARY KEY, ref TEXT, code CHAR(4), cents INT, amount NUMERIC(12,2), wide NUMERIC(19,4),
             ratio FLOAT8, day DATE, booked_at TIMESTAMPTZ, details JSONB"""
# The operands in one list are comparable. {} stands for a table's alias.
KEY_FAMILIES = [
    ["{}.ref", "lower({}.ref)", "coalesce({}.ref, 'a')", "{}.cents::text", "{}.details->>'k'",
     "{}.code::text"],
    ["{}.cents", "-{}.cents", "{}.amount", "-{}.amount", "{}.wide", "{}.id % 3", "{}.cents / 2.0", "{}.ratio",
     "length({}.ref)", "round({}.wide)"],
    ["{}.day", "{}.day + 1", "{}.booked_at", "{}.booked_at::date", "date_trunc('day', {}.booked_at)"],
    ["{}.code", "{}.ref::char(2)"],
    ["{}.details", "{}.details->'k'"],
]
SOURCES = ["r", "w", "(SELECT * FROM r WHERE id % 5 <> 0)", "(SELECT * FROM r ORDER BY id LIMIT 25)", "empty"]
JOIN_SHAPES = [f"SELECT l.id, x.id, x.ref FROM l {kind} JOIN {{source}} x ON {{condition}}"
               for kind in ("", "LEFT", "RIGHT", "FULL")]
SUBQUERY_SHAPES = [
    "SELECT id FROM l WHERE NOT EXISTS (SELECT 1 FROM {source} x WHERE {condition})",
    "SELECT id, (SELECT sum(x.amount) FROM {source} x WHERE {condition}) FROM l",
    "SELECT id, (SELECT x.id FROM {source} x WHERE {condition} ORDER BY x.id DESC LIMIT 1) FROM l",
]
OTHER_SHAPES = [
    "SELECT l.id, x.id FROM l RIGHT JOIN {source} x ON {condition} WHERE x.cents > 0",
    "SELECT l.id, x.id, y.id FROM l RIGHT JOIN {source} x ON {condition} FULL JOIN r y ON y.cents = x.id + 0",
    "SELECT id, ({left}, cents) NOT IN (SELECT {right}, x.cents FROM {source} x WHERE x.id < 12) FROM l",
    "SELECT id, (cents, id % 7) IN (SELECT x.cents, x.id FROM {source} x WHERE {condition}) FROM l",
    "DELETE FROM r AS l WHERE EXISTS (SELECT 1 FROM r x WHERE {condition} AND x.id < l.id) RETURNING id",
    "UPDATE r AS l SET cents = (SELECT count(*) FROM r x WHERE {condition}) RETURNING id, cents",
]
SETTINGS = "-c TimeZone=America/New_York"


def make_row(generator, row_id):
    choices = [["a", "A", "1", "2", "a "], ["a", "1", "A "], [-2, -1, 0, 1, 2], ["1", "-1", "0.5", "2.00"],
               ["1.0000", "0.5", "-2", "0.0001"], [0.5, 1, -0.0, 2], ["2026-03-07", "2026-03-08"],
               ["2026-03-08 00:00-05", "2026-03-08 01:00Z", "2026-03-09 00:00-04"],
               ['{"k": 1}', '{"k": 1.0}', '{"k": "a"}', "1"]]
    values = ("NULL" if generator.random() < 0.15 else f"'{generator.choice(column)}'" for column in choices)
    return f"({row_id}, {', '.join(values)})"


@pytest.fixture(scope="module")
def servers(cluster, postgres_database):
    with (cluster.nodes[0].connect(options=SETTINGS) as quorate,
          psycopg.connect(postgres_database, autocommit=True, options=SETTINGS) as postgres):
        for connection, table_option in ((quorate, "WITHOUT ROWID"), (postgres, "")):
            generator = random.Random(1)
            connection.execute(f"CREATE TABLE empty ({COLUMNS})")
            for table, option in (("l", ""), ("r", ""), ("w", table_option)):
                rows = ", ".join(make_row(generator, row_id) for row_id in range(30))
                connection.execute(f"CREATE TABLE {table} ({COLUMNS}) {option}")
                connection.execute(f"INSERT INTO {table} VALUES {rows}")
        yield quorate, postgres


def fetch_sorted_rows(connection, statement):
    with connection.transaction(force_rollback=True):
        return sorted(connection.execute(statement.replace("%", "%%"), ()).fetchall(), key=repr)


@pytest.mark.parametrize("shape", JOIN_SHAPES + SUBQUERY_SHAPES + OTHER_SHAPES)
def test_random_join_agrees_with_postgres(servers, shape):
    quorate, postgres = servers
    generator = random.Random(shape)
    for _ in range(60):
        pairs = [(generator.choice(family).format("l"), generator.choice(family).format("x"))
                 for family in generator.choices(KEY_FAMILIES, k=generator.choice([1, 1, 2]))]
        terms = [" = ".join(generator.sample(pair, 2)) for pair in pairs]
        terms += generator.choices(["x.cents <> 0", "l.id > 5", "l.ref IS NOT DISTINCT FROM lower(x.ref)"],
                                   k=generator.randrange(2))
        statement = shape.format(source=generator.choice(SOURCES), condition=" AND ".join(terms),
                                 left=pairs[0][0], right=pairs[0][1])
        try:
            expected_rows = fetch_sorted_rows(postgres, statement)
        except psycopg.errors.FeatureNotSupported:  # A FULL JOIN that it can neither hash nor merge.
            continue
        assert fetch_sorted_rows(quorate, statement) == expected_rows, statement


@pytest.mark.parametrize("shape", JOIN_SHAPES + SUBQUERY_SHAPES)
def test_every_equality_is_searched(servers, shape):
    for family in KEY_FAMILIES:
        for left in family:
            for right in family:
                statement = shape.format(source="r", condition=f"{left.format('l')} = {right.format('x')}")
                plan = fetch_sorted_rows(servers[0], f"EXPLAIN QUERY PLAN {statement}")
                assert any(row[3].startswith("SEARCH") for row in plan), statement


def test_index_on_a_date_serves_a_comparison_with_a_timestamp(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (day DATE UNIQUE, note TEXT)")
    for condition in ("day = (SELECT max(day) FROM {}) + INTERVAL '1 day'", "day > now()"):
        query = f"EXPLAIN QUERY PLAN SELECT note FROM {unique_name} WHERE {condition.format(unique_name)}"
        assert connection.execute(query).fetchall()[0][3].startswith("SEARCH")


def test_index_serves_a_condition_outside_a_lateral_subquery(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id INT PRIMARY KEY, n INT)")
    plan = connection.execute(f"""EXPLAIN QUERY PLAN SELECT total FROM {unique_name} a JOIN LATERAL
        (SELECT id, a.n + n AS total FROM {unique_name}) b ON b.id = a.id""").fetchall()
    assert any(row[3].startswith("SEARCH") for row in plan)


@pytest.mark.parametrize("key, value", [
    ("lower(name)", "a.name"), ("wide", "a.narrow")])
def test_index_of_another_form_serves_a_join(connection, unique_name, key, value):
    connection.execute(f"""
        CREATE TABLE {unique_name} (name TEXT, wide NUMERIC(19,4), narrow NUMERIC(12,2), day DATE);
        CREATE INDEX {unique_name}_index ON {unique_name} ({key})""")
    plan = connection.execute(f"""EXPLAIN QUERY PLAN
        SELECT (SELECT count(*) FROM {unique_name} WHERE {key} = {value}) FROM {unique_name} a""").fetchall()
    assert any(f"INDEX {unique_name}_index (" in row[3] for row in plan)


@pytest.mark.parametrize("condition, expected_count", [
    ("(a, b) = (SELECT 5::float8, 1)", 1), ("(a, b) > (SELECT 5::float8, 1)", 3),
    ("(SELECT 5.5::float8, 1) >= (a, b)", 3), ("(a, b) = (SELECT 5::float8, 1 WHERE false)", 0),
    ("(a, b) = (SELECT 2::float8 ^ 53, 1)", 2), ("(a, b) IN ((x, 1), (x + 1, 2))", 1)])
def test_index_serves_row_comparison_with_double(connection, unique_name, condition, expected_count):
    connection.execute(f"""
        CREATE TABLE {unique_name} (a BIGINT, b BIGINT, name TEXT, PRIMARY KEY (a, b));
        INSERT INTO {unique_name} VALUES (4, 1), (5, 1), (5, 2), (9007199254740992, 1),
                                         (9007199254740993, 1)""")
    query = f"SELECT count(*), max(name) FROM (SELECT 5::float8 AS x) k, {unique_name} WHERE {condition}"
    plan = connection.execute(f"EXPLAIN QUERY PLAN {query}").fetchall()
    assert any(row[3].startswith(f"SEARCH {unique_name} USING INDEX") for row in plan)
    assert connection.execute(query).fetchall() == [(expected_count, None)]


@pytest.mark.parametrize("condition", ["NOT EXISTS (SELECT 1 FROM refunds r WHERE r.order_id = o.id)",
                                       "(SELECT count(*) FROM refunds r WHERE r.order_id = o.id) = 0"])
def test_subquery_that_rejects_a_row_keeps_other_rows_with_its_join_key(servers, condition):
    statements = """
        CREATE TABLE orders AS SELECT i AS id, i % 50 AS customer_id FROM generate_series(1, 2000) i;
        CREATE TABLE refunds (order_id INT PRIMARY KEY);
        CREATE TABLE customers (id INT PRIMARY KEY, tier INT);
        CREATE TABLE addresses (customer_id INT, kind INT);
        CREATE INDEX addresses_by_customer ON addresses (customer_id);
        INSERT INTO refunds SELECT id FROM orders WHERE id % 7 < 3;
        INSERT INTO customers SELECT i, i % 2 FROM generate_series(0, 49) i;
        INSERT INTO addresses SELECT i % 50, i / 50 FROM generate_series(0, 149) i"""
    query = f"""SELECT count(*) FROM orders o CROSS JOIN customers c CROSS JOIN addresses a
                WHERE c.id = o.customer_id AND c.tier = 1 AND a.customer_id = c.id AND a.kind = 1
                  AND {condition}"""
    for connection in servers:
        connection.execute(statements)
        try:
            assert connection.execute(query).fetchall() == [(571,)]
        finally:
            connection.execute("DROP TABLE orders, refunds, customers, addresses")
