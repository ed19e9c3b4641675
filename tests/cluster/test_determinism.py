"""Every replica computes the same rows, or the statement is refused."""

import contextlib
import os

import psycopg
import pytest

from support.sql import make_series


def test_clock_and_random_values_survive_a_replay(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    cluster.control("kill c1")
    cluster.nodes[0].query("""
        CREATE TABLE events (number BIGINT, bytes BLOB, text TEXT, stamp TIMESTAMP,
                             id UUID DEFAULT gen_random_uuid(), created TIMESTAMPTZ DEFAULT now());
        CREATE TABLE audit (number BIGINT, created TIMESTAMPTZ);
        CREATE TRIGGER on_event AFTER INSERT ON events
        BEGIN INSERT INTO audit VALUES (random() * 1e18, now()); END""")
    for _ in range(10):
        cluster.nodes[1].query("INSERT INTO events (number, bytes, text, stamp) "
                               "VALUES (random() * 1e18, randomblob(8), datetime('now'), CURRENT_TIMESTAMP)")
    query = "SELECT * FROM events, audit ORDER BY events.rowid, audit.rowid"
    rows = cluster.nodes[0].query(query)
    assert len({row[0] for row in rows}) == len({row[4] for row in rows}) == 10

    cluster.control("kill all")
    cluster.control("start all")
    cluster.wait_for_master()
    assert cluster.query_replicas(query) == rows


def test_time_zone_of_a_node_does_not_change_rows(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--no-emulation")
    with cluster.replace_process(cluster.nodes[2], env={**os.environ, "TZ": "Asia/Tokyo"}) as process:
        cluster.nodes[2].query("CREATE TABLE times (value TEXT)")
        with contextlib.suppress(psycopg.NotSupportedError):
            cluster.nodes[2].query("INSERT INTO times VALUES (datetime('2026-01-01 00:00', 'localtime'))")
        assert cluster.query_replicas("SELECT * FROM times") in ([], [("2026-01-01 00:00:00",)])
        assert process.poll() is None


def test_statistics_give_the_same_rowids_after_a_restart(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    cluster.nodes[0].query(f"""
        CREATE TABLE source (low INTEGER, high INTEGER, id INTEGER);
        CREATE INDEX by_high ON source (high, id DESC);
        CREATE INDEX by_low ON source (low, id);
        CREATE TABLE copies (id INTEGER);
        INSERT INTO source SELECT 0, i / 10, i FROM ({make_series(1000)})""")
    copy_rows = "INSERT INTO copies SELECT id FROM source WHERE low = 0 AND high = 5"
    cluster.nodes[0].query(copy_rows)
    cluster.nodes[0].query("ANALYZE")
    cluster.control("restart c1")
    cluster.wait_for_master().query(copy_rows)
    ids = [row[1] for row in cluster.query_replicas("SELECT rowid, id FROM copies ORDER BY rowid")]
    assert ids == [*range(50, 60), *range(59, 49, -1)], "ANALYZE must have changed the plan"


@pytest.mark.parametrize("statement, refusal_sqlstate", [
    (f"INSERT INTO {{0}} VALUES ({2**31 - 1}, 'last'); INSERT INTO {{0}} (value) VALUES ('next')", "22003"),
    ("CREATE TABLE {0}_rowids (value TEXT); "
     f"INSERT INTO {{0}}_rowids (rowid) VALUES ({2**63 - 1}); "
     "INSERT INTO {0}_rowids VALUES ('next')", "22003"),
    ("INSERT INTO {0} (value) VALUES (last_insert_rowid() || ' ' || changes())", "55000"),
    ("INSERT INTO {0} (value) VALUES (total_changes())", "42883"),
    ("INSERT INTO {0} (value) VALUES (sqlite_version())", "42883"),
    ("INSERT INTO {0} (value) SELECT rootpage FROM sqlite_master", "0A000"),
    ("CREATE TEMP VIEW {0} AS SELECT 1 AS id, 'temporary' AS value", "0A000"),
])
def test_local_state_is_replicated_or_refused(cluster, connection, table, statement, refusal_sqlstate):
    try:
        connection.execute(statement.format(table))
    except psycopg.Error as error:
        assert error.sqlstate == refusal_sqlstate, error
    assert (1, "temporary") not in cluster.query_replicas(f"SELECT * FROM {table} ORDER BY id")
    cluster.check_no_divergence()
    assert not any("restarting" in node.read_log() for node in cluster.nodes)


@pytest.mark.parametrize("statement", [
    "INSERT INTO {0} VALUES (1, 'a') RETURNING id",
    "WITH source AS (SELECT 1, 'a') INSERT INTO {0} SELECT * FROM source RETURNING id",
])
def test_write_that_returns_rows_is_replicated(cluster, connection, table, statement):
    assert connection.execute(statement.format(table)).fetchall() == [(1,)]
    assert cluster.query_replicas(f"SELECT * FROM {table}") == [(1, "a")]
