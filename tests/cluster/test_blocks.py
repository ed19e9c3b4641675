"""Interactive blocks, which share SQLite connections, and whose reads only the master repeats."""

import contextlib
import random
import time

import pytest

from support.sql import expect_sqlstate


def fetch_row(connection, statement):
    return connection.execute(statement).fetchone()


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN READ ONLY"])
def test_statement_timestamp_advances_and_now_is_the_time_of_begin(connection, begin):
    query = "SELECT now(), statement_timestamp(), statement_timestamp()"
    connection.execute(begin)
    time.sleep(0.01)
    first, second = fetch_row(connection, query), fetch_row(connection, query)
    assert first[0] == second[0] < first[1] == first[2] < second[1]
    connection.execute("COMMIT")
    assert len(set(fetch_row(connection, query))) == 1


def test_commit_stores_the_time_of_each_statement(cluster, connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id INT, at TIMESTAMPTZ DEFAULT statement_timestamp())")
    connection.execute("BEGIN")
    rows = [fetch_row(connection, f"INSERT INTO {unique_name} (id) VALUES ({n}) RETURNING *") for n in (1, 2)]
    connection.execute(f"INSERT INTO {unique_name} (id) VALUES (3); COMMIT")
    stored = cluster.query_replicas(f"SELECT * FROM {unique_name} ORDER BY id")
    assert stored[:2] == rows
    assert stored[0][1] < stored[1][1] < stored[2][1]


def test_interleaved_blocks_keep_their_own_state(cluster, connection, table):
    connection.execute(f"CREATE PROCEDURE {table}(n INT) AS $$ SELECT 1 $$")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(cluster.nodes[0].connect()) for _ in range(4)]

        def run_on_all(statement):
            cursors = [client.execute(statement.format(n=n)) for n, client in enumerate(clients, 1)]
            return [cursor.fetchone()[0] for cursor in cursors if cursor.description]

        run_on_all("BEGIN")
        times = run_on_all("SELECT now()")
        run_on_all(f"INSERT INTO {table} SELECT {{n}} * 10 + i, 'a' FROM generate_series(1, {{n}}) AS i")
        run_on_all(f"UPDATE {table} SET value = repeat('b', 5000) WHERE id / 10 = {{n}}")
        job_ids = run_on_all(f"SELECT enqueue_unique('{table}', {{n}})")
        assert run_on_all("SELECT changes()") == [1, 2, 3, 4]
        assert run_on_all("SELECT last_insert_rowid()") == [11, 22, 33, 44]
        assert run_on_all(f"SELECT enqueue_unique('{table}', {{n}})") == job_ids
        clients[0].execute("SAVEPOINT s")
        lengths = run_on_all(f"SELECT sum(length(value)) FROM {table} WHERE id / 10 = {{n}}")
        assert lengths == [5000, 10000, 15000, 20000]
        assert run_on_all("SELECT now()") == times
        run_on_all("COMMIT")
    assert cluster.query_replicas(f"SELECT count(*) FROM {table}") == [(10,)]


def test_idle_block_keeps_its_schema_and_its_writes(cluster, connection, table):
    connection.execute(f"BEGIN; INSERT INTO {table} VALUES (1, 'a')")
    for node in cluster.nodes:
        node.query(f"ALTER TABLE {table} ADD {node.name} INT")
        assert connection.execute(f"SELECT * FROM {table}").fetchall() == [(1, "a")]
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")


@pytest.mark.parametrize("query", ["SELECT value FROM {} WHERE id = 1",
                                   "SELECT now(), random(), value FROM {} WHERE id = 1",
                                   "SELECT CASE WHEN value = 'b' THEN job_state(1) END FROM {} WHERE id = 1",
                                   "SELECT CASE WHEN value = 'b' THEN now() IS NULL ELSE false END FROM {} "
                                   "WHERE id = 1"])
def test_replicas_agree_although_they_skip_the_reads(cluster, connection, table, query):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a')")
    with connection.transaction():
        connection.execute(query.format(table))
        row = connection.execute(f"INSERT INTO {table} VALUES (2, now()::text) RETURNING *").fetchone()
    with expect_sqlstate("40001"), connection.transaction():
        connection.execute(query.format(table))
        connection.execute(f"INSERT INTO {table} VALUES (3, now()::text)")
        cluster.nodes[0].query(f"UPDATE {table} SET value = 'b' WHERE id = 1")
    assert cluster.query_replicas(f"SELECT * FROM {table} ORDER BY id") == [(1, "b"), row]


QUERIES = ["SELECT value FROM {table} WHERE id = {id}",
           "SELECT count(*), max(value) FROM {table} WHERE id BETWEEN {id} AND {id} + 150",
           "SELECT id FROM {table} WHERE id BETWEEN {id} AND {id} + 150 ORDER BY value",
           "SELECT sum(id) OVER (ORDER BY id) FROM {table} WHERE id BETWEEN {id} AND {id} + 20",
           "SELECT count(*) FROM {table} WHERE value = 'changed {id}'",
           "SELECT a.value, b.value FROM {table} a JOIN {table} b ON b.id = a.id + 90 WHERE a.id = {id}",
           "SELECT count(*) FROM information_schema.columns WHERE table_name = '{table}'"]
CHANGES = ["UPDATE {table} SET value = 'changed {id}' WHERE id = {id}",
           "DELETE FROM {table} WHERE id BETWEEN {id} AND {id} + 30",
           "INSERT INTO {table} SELECT i, repeat('n', 900) FROM generate_series({id}, {id} + 20) AS i "
           "ON CONFLICT DO NOTHING"]


@pytest.mark.parametrize("seed", [1, 2])
def test_block_commits_exactly_if_its_queries_still_have_their_results(cluster, connection, table, seed):
    """The master skips a query whose pages are unchanged, so a page missing from its list would show here."""
    generator = random.Random(seed)
    connection.execute(f"""CREATE TABLE {table}_log (n INT); CREATE INDEX {table}_value ON {table} (value);
        INSERT INTO {table} SELECT i * 2, repeat('v', 200) || i FROM generate_series(1, 1500) AS i""")
    master = cluster.wait_for_master()
    earlier_skip_count = master.get_metric("quorate_skipped_block_queries_total")
    outcomes = []
    with cluster.nodes[0].connect() as other:
        for number in range(80):
            base_id = generator.randrange(1400) * 2

            def format_statement(template):
                return template.format(table=table, id=base_id + generator.choice([0, 0, 2, 11, 90, 400]))

            queries = [format_statement(generator.choice(QUERIES)) for _ in range(3)]
            connection.execute("BEGIN")
            # In one round trip they share a connection, whose cache has the pages of the earlier ones.
            cursor = connection.execute("; ".join(queries))
            results = [cursor.fetchall()]
            while cursor.nextset():
                results.append(cursor.fetchall())
            connection.execute(f"INSERT INTO {table}_log VALUES ({number})")
            other.execute(f"ALTER TABLE {table} ADD c{number} INT" if number % 20 == 19
                          else format_statement(generator.choice(CHANGES)))
            is_unchanged = results == [other.execute(query).fetchall() for query in queries]
            with contextlib.nullcontext() if is_unchanged else expect_sqlstate("40001"):
                connection.execute("COMMIT")
            outcomes.append(is_unchanged)
    assert 10 < sum(outcomes) < 70
    assert master.get_metric("quorate_skipped_block_queries_total") > earlier_skip_count + 20
    assert cluster.query_replicas(f"SELECT count(*) FROM {table}_log") == [(sum(outcomes),)]
