"""Known issues that need no faults. Each test states the right behavior, and fails."""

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


def test_restrict_allows_separate_cascades_beside_a_trigger(connection, unique_name):
    connection.execute("""
        CREATE TABLE {0} (id INT PRIMARY KEY); INSERT INTO {0} VALUES (1), (2);
        CREATE TABLE {0}_replies (id INT PRIMARY KEY REFERENCES {0} ON DELETE CASCADE,
                                  parent INT REFERENCES {0}_replies ON DELETE RESTRICT);
        CREATE TRIGGER {0}_audit AFTER DELETE ON {0} BEGIN SELECT 1; END;
        INSERT INTO {0}_replies VALUES (1, NULL), (2, 1); DELETE FROM {0}""".format(unique_name))


@pytest.mark.parametrize("condition", [
    "b.tags = a.tags", "(SELECT max(id) FROM {} WHERE id = b.n) = a.n",
    "b.n = a.n AND (b.tenant = 1 OR b.id > 9 AND b.id < 99)"])
def test_join_of_one_tenant_hashes_its_key(connection, unique_name, condition):
    connection.execute(f"""CREATE TABLE {unique_name} (id INT PRIMARY KEY, tenant INT, n INT, tags TEXT[]);
                           CREATE INDEX ON {unique_name} (tenant)""")
    plan = str(connection.execute(f"""EXPLAIN QUERY PLAN SELECT b.id FROM {unique_name} a
        LEFT JOIN {unique_name} b ON {condition.format(unique_name)} WHERE a.tenant = 1""").fetchall())
    assert "HASH" in plan or "AUTOMATIC" in plan
