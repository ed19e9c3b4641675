"""The hash tables of GROUP BY and of joins change no result, whether or not they are full."""

import random

import psycopg
import pytest

from support.sql import expect_sqlstate
from timing.reports import read_workload

ROW_COUNT = 150_000
AGGREGATES = """count(*), count(note) FILTER (WHERE id % 3 = 0), sum(id), sum(amount), avg(amount),
                min(note), max(wide), sum(ratio), bool_or(id % 7 = 0), var_pop(id), bit_or(id)"""
KEYS = {
    "few groups": "id % 5",
    "null first": "nullif(id % 3, 1), note",
    "equal numerics": "round(id % 4, id % 3)",
    "equal doubles": "ratio * (id % 3 - 1)",
    "padded text": "CASE WHEN id % 2 = 0 THEN note::char(6) ELSE note::char(9) END",
    "enum": "kind",
    "full table with hits": "CASE WHEN id % 4 = 0 THEN id % 1000 ELSE id * 7919::bigint % 11003 END",
    "full table with misses": "CASE WHEN id % 50 = 0 THEN 0 ELSE id % 70001 END",
}


@pytest.fixture(scope="module")
def servers(cluster, postgres_database):
    with (cluster.nodes[0].connect() as quorate,
          psycopg.connect(postgres_database, autocommit=True) as postgres):
        for connection in (quorate, postgres):
            connection.execute("CREATE TYPE grouped_kind AS ENUM ('z', 'a', 'a0')")
            connection.execute("""CREATE TABLE grouped (id INT PRIMARY KEY, note TEXT, amount NUMERIC(12,2),
                                  wide NUMERIC(30,1), ratio FLOAT8, kind grouped_kind, small INT)""")
            connection.execute(f"""
                INSERT INTO grouped SELECT i, nullif('n' || i % 11 * 10, 'n0'), i % 977 / 100.0,
                  i % 31 / 10.0, i % 8 / 4.0, (ARRAY['z', 'a', 'a0'])[i % 4]::grouped_kind, nullif(i % 13, 5)
                FROM generate_series(1, {ROW_COUNT}) i""")
        yield quorate, postgres


@pytest.mark.parametrize("key", KEYS.values(), ids=KEYS)
def test_groups_equal_those_of_postgres(servers, key):
    query = f"SELECT {AGGREGATES} FROM grouped GROUP BY {key} ORDER BY {key}"
    quorate, postgres = servers
    assert "HASH TABLE" in str(quorate.execute(f"EXPLAIN QUERY PLAN {query}").fetchall())
    assert quorate.execute(query).fetchall() == postgres.execute(query).fetchall()


def test_correlated_grouping_starts_anew_for_each_row(servers):
    query = """SELECT (SELECT sum(amount) FROM grouped WHERE id < n * 99 GROUP BY note ORDER BY note LIMIT 1)
               FROM generate_series(1, 9) n"""
    quorate, postgres = servers
    assert quorate.execute(query).fetchall() == postgres.execute(query).fetchall()


def test_growing_states_are_sorted(servers):
    plan = servers[0].execute("EXPLAIN QUERY PLAN SELECT array_agg(id) FROM grouped GROUP BY note").fetchall()
    assert "GROUP BY" in str(plan) and "HASH TABLE" not in str(plan)


def make_join(generator):
    conditions = [generator.choice(choices) for choices in (
        ["a.id = f.id % 7", "a.note = f.note AND a.id < 40", "a.id = f.small", "a.id IN (f.small, 3)"],
        ["b.id = a.small", "b.id = f.small", "b.id = a.id AND b.small = f.small", "b.id = a.small + n"],
        ["b.note > 'n5'", "a.kind = 'a'", "b.id > n",
         "a.note <> f.note AND a.ratio < 1", "b.amount > a.ratio"])]
    join_type = generator.choice(["", "", "LEFT"])
    return f"""SELECT (SELECT count(*) || ' ' || sum(f.id + coalesce(b.id, 0)) FROM grouped f
                       JOIN grouped a ON {conditions[0]} {join_type} JOIN grouped b ON {conditions[1]}
                       WHERE f.id < 500 AND {conditions[2]})
               FROM generate_series(1, 9, 4) n"""


def test_joins_skip_only_the_keys_that_give_no_row(servers):
    generator = random.Random(1)
    queries = [make_join(generator) for _ in range(60)]
    quorate, postgres = servers
    plans = [str(quorate.execute(f"EXPLAIN QUERY PLAN {query}").fetchall()) for query in queries]
    assert sum("FAILED KEYS" in plan for plan in plans) > len(plans) / 2
    for query in queries:
        assert quorate.execute(query).fetchall() == postgres.execute(query).fetchall(), query


def test_groups_whose_maximum_grows_fit_the_working_memory(start_cluster):
    node = start_cluster("--layout", "1", "--memory-limit", "256MiB").nodes[0]
    assert node.query(
        "SELECT sum(length(longest)) FROM (SELECT max(repeat('x', g / 20000 * 2000)) AS longest"
        " FROM generate_series(0, 39999) g GROUP BY g % 20000) groups") == [(40_000_000,)]


def test_joins_of_one_tenant_equal_those_of_postgres(servers):
    statements, queries = read_workload("tenants", scale=3)
    quorate, postgres = servers
    for statement in statements + [query for _, query in queries] + ["TABLE lines", "TABLE payments"]:
        cursors = [connection.execute(statement) for connection in (quorate, postgres)]
        rows, expected_rows = (sorted(cursor.fetchall(), key=repr) if cursor.description else cursor.rowcount
                               for cursor in cursors)
        assert rows == expected_rows, statement


def test_join_larger_than_the_working_memory_writes_the_same_pages_on_all_nodes(start_cluster):
    row_count = 20_000
    cluster = start_cluster("--layout", "3", "--memory-limit", "256MiB")
    join = f"""SELECT a.id, length(b.note) + b.id AS total FROM notes a
               LEFT JOIN notes b ON b.tenant = a.tenant AND b.n = a.id
               WHERE a.tenant = 1 AND a.id < {row_count // 2}"""
    with cluster.nodes[0].connect() as connection:
        connection.execute(f"""
            CREATE TABLE notes (tenant INT, id INT, n INT, note TEXT, PRIMARY KEY (tenant, id));
            INSERT INTO notes SELECT 1, i, i / 2, repeat('x', 100) FROM generate_series(0, {row_count - 1}) i;
            CREATE TABLE totals (id INT, total INT)""")
        assert "HASH" in str(connection.execute(f"EXPLAIN QUERY PLAN {join}").fetchall())
        connection.execute(f"INSERT INTO totals {join}")
        wide_join = """SELECT sum(length(b.note)) FROM notes a
                       LEFT JOIN (SELECT n, repeat(note, 20) AS note FROM notes LIMIT 99999) b
                       ON b.n = a.id"""
        assert connection.execute(wide_join).fetchall() == [(2000 * row_count,)]
        connection.execute("SET statement_timeout = '200ms'")
        with expect_sqlstate("57014"):  # It replays 20,000 rows for each of 400 million pairs.
            connection.execute("""SELECT count(*) FROM notes a JOIN notes b ON b.note = a.note
                                  JOIN notes c ON c.note = b.note""")
    for node in cluster.nodes:
        assert node.query("TABLE totals") == [(index // 2, 100 + index) for index in range(row_count)]
    cluster.check_no_divergence()
