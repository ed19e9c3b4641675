"""An index of a large table is built in steps, while others write the table."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.long_changes import SMALL_FLAGS, check_files, wait_for_cleanup
from support.sql import expect_sqlstate
from support.waiting import wait_until

ROW_COUNT = 20_000
IN_STEPS = "-c quorate.stepped_change_threshold=0"
# Each entry takes a while to compute, so that a test can act during the scan.
SLOW_KEY = "(md5(repeat(note, 20000)))"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", *SMALL_FLAGS)
    yield cluster
    wait_for_cleanup(cluster)
    assert cluster.query_replicas("SELECT name FROM sqlite_schema WHERE name ~ 'building|tombstones'") == []
    check_files(cluster)


@pytest.fixture
def node(cluster):
    """A follower, with the table `items`."""
    master = cluster.wait_for_master()
    master.query("CREATE TABLE items (id BIGINT PRIMARY KEY, code INTEGER, note TEXT);"
                 "INSERT INTO items SELECT g, g * 7919 % 100003, 'n' || g "
                 f"FROM generate_series(1, {ROW_COUNT}) g")
    return next(member for member in cluster.nodes if member != master)


def list_changes(node):
    return node.query("SELECT name, phase FROM quorate_schema_changes")


def list_indexes(node):
    return [name for name, in node.query(
        "SELECT indexname FROM pg_indexes WHERE tablename = 'items' AND indexname !~ 'pkey' ORDER BY 1")]


def count_builds(cluster):
    return sum(member.read_log().count("advancing the schema change") for member in cluster.nodes)


def run_in_steps(node, statement):
    with node.connect(options=IN_STEPS) as connection:
        return connection.execute(statement).statusmessage


@contextlib.contextmanager
def run_random_writes(nodes, seed):
    """Yields the list of the writes that have committed so far."""
    is_stopping = threading.Event()
    committed = []

    def write_rows(member, generator):
        with member.connect() as connection:
            while not is_stopping.is_set():
                first, other = generator.randrange(ROW_COUNT * 2), generator.randrange(ROW_COUNT * 2)
                condition = f"id BETWEEN {first} AND {first + 20}"
                statement = generator.choice([
                    f"DELETE FROM items WHERE id = {first}",
                    f"INSERT INTO items VALUES ({first}, {-other}, 'i{other}') ON CONFLICT (id) DO NOTHING",
                    f"UPDATE items SET code = -code, note = note || 'u' WHERE {condition}",
                    f"UPDATE items SET id = {other} WHERE id = {first}"])
                with contextlib.suppress(psycopg.errors.UniqueViolation):
                    connection.execute(statement)
                    committed.append(statement)

    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(write_rows, member, random.Random(seed + index))
                   for index, member in enumerate(nodes)]
        try:
            wait_until(lambda: committed, "a write has committed")
            yield committed
        finally:
            is_stopping.set()
        for writer in writers:
            writer.result()


def test_statements_build_their_indexes_beside_writes(cluster, node):
    statements = ["CREATE INDEX CONCURRENTLY by_code ON items (code DESC, note)",
                  "CREATE UNIQUE INDEX by_id ON items ((id * 2)) WHERE code > 50000",
                  "ALTER TABLE items ADD CONSTRAINT one_id UNIQUE (note, id)",
                  "REINDEX INDEX CONCURRENTLY one_id", "REINDEX INDEX by_code"]
    with run_random_writes(cluster.nodes, seed=1):
        for statement in statements:
            run_in_steps(node, statement)
    assert count_builds(cluster) == len(statements)
    assert list_indexes(node) == ["by_code", "by_id", "one_id"]
    assert "by_code" in str(node.query("EXPLAIN QUERY PLAN SELECT note FROM items WHERE code = 5"))
    assert cluster.query_replicas("SELECT count(*) FROM items INDEXED BY by_code WHERE code > -1000000") == \
        node.query("SELECT count(*) FROM items NOT INDEXED")
    node.query("DROP INDEX by_id")  # The SQLite of check_files lacks its functions.


def test_only_a_large_table_takes_steps_by_default(cluster, node):
    node.query("CREATE INDEX ON items (code)")
    assert count_builds(cluster) == 0
    node.query("INSERT INTO items SELECT g, 0, repeat('x', 900) FROM generate_series(100001, 108000) g")
    node.query("CREATE INDEX ON items (note)")
    assert count_builds(cluster) == 1
    node.query("SET quorate.stepped_change_threshold = off; REINDEX items")
    assert count_builds(cluster) == 1


def test_duplicate_fails_the_statement_and_leaves_nothing(cluster, node):
    node.query("UPDATE items SET code = 7919 WHERE id = 15000")
    statement = "CREATE UNIQUE INDEX by_code ON items (code) WITH (request_id = 'first')"
    with pytest.raises(psycopg.errors.UniqueViolation) as raised:
        run_in_steps(node, statement)
    assert raised.value.diag.constraint_name == "by_code"
    assert list_changes(node) == list_indexes(node) == []
    node.query("INSERT INTO items VALUES (0, 7919, ''); DELETE FROM items WHERE id IN (0, 15000)")
    with expect_sqlstate("23505"):
        run_in_steps(node, statement)
    run_in_steps(node, statement.replace("first", "second"))
    with expect_sqlstate("23505"):
        node.query("INSERT INTO items VALUES (0, 7919, '')")


@pytest.mark.parametrize("cause", ["cancel request", "pg_cancel_backend", "statement_timeout"])
def test_cancelled_build_leaves_nothing(cluster, node, cause):
    with node.connect(options=IN_STEPS) as connection, ThreadPoolExecutor() as executor:
        if cause == "statement_timeout":
            connection.execute("SET statement_timeout = 500")
        build = executor.submit(connection.execute, f"CREATE UNIQUE INDEX slow ON items ({SLOW_KEY})")
        if cause != "statement_timeout":
            query = ("SELECT pid FROM pg_stat_progress_create_index WHERE relid = 'items'::regclass AND "
                     "tuples_done BETWEEN 1 AND tuples_total AND phase = 'building index: scanning table'")
            wait_until(lambda: node.query(query), "the scan has begun")
            assert node.query(query) == [(connection.info.backend_pid,)]
            assert list_indexes(node) == []
            if cause == "cancel request":
                connection.cancel()
            else:
                node.query(f"SELECT pg_cancel_backend(pid) FROM ({query}) AS build")
        with expect_sqlstate("57014"):
            build.result()
        connection.execute("RESET statement_timeout")
        connection.execute("INSERT INTO items VALUES (-1, 0, 'same'), (-2, 0, 'same')")
    assert list_changes(node) == list_indexes(node) == []


def test_block_builds_an_index_and_stays_atomic(cluster, node):
    with node.connect(autocommit=False, options=IN_STEPS) as connection:
        for commits in (False, True):
            connection.execute("CREATE TABLE versions (number INTEGER); INSERT INTO versions VALUES (1)")
            assert connection.execute("SELECT count(*) FROM versions").fetchall() == [(1,)]
            connection.execute("INSERT INTO items VALUES (-1, -1, '');"
                               "CREATE UNIQUE INDEX by_code ON items (code);"
                               "CREATE INDEX by_note ON items (note); CREATE INDEX ON versions (number)")
            assert sorted(list_changes(node)) == [
                ("by_code", "waiting for commit"), ("by_note", "waiting for commit")]
            assert list_indexes(node) == []
            node.query("UPDATE items SET note = 'other' WHERE id = 5")
            # These conflict with a row in the primary key too.
            node.query("INSERT INTO items VALUES (1, 7919, '') ON CONFLICT DO NOTHING")
            with expect_sqlstate("55P03"), node.connect(options="-c lock_timeout=50") as writer:
                writer.execute("INSERT INTO items VALUES (-2, 7919, '') ON CONFLICT DO NOTHING")
            if commits:
                connection.commit()
            else:
                connection.rollback()
                connection.execute("INSERT INTO items VALUES (-2, 7919, '')")
                connection.rollback()
    assert list_indexes(node) == ["by_code", "by_note"]
    assert cluster.query_replicas("SELECT id FROM items WHERE code = -1 UNION ALL "
                                  "SELECT id FROM items WHERE note = 'other'") == [(-1,), (5,)]


@pytest.mark.parametrize("is_interactive", [False, True])
@pytest.mark.parametrize("statements", [
    ["DELETE FROM items WHERE id = 0", "CREATE UNIQUE INDEX built ON items (code)"],
    ["INSERT INTO items VALUES (1000000, 0, 'n1')", "DELETE FROM items WHERE id = 1000000",
     "CREATE UNIQUE INDEX built ON items (note)"],
    ["UPDATE items SET code = 0 WHERE id = 1", "UPDATE items SET code = 1 WHERE id = 1",
     "CREATE INDEX built ON items ((1000 / code))"],
    ["ALTER TABLE items RENAME COLUMN code TO other", "CREATE INDEX built ON items (other)"],
    ["ALTER TABLE items ALTER COLUMN code TYPE TEXT", "CREATE INDEX built ON items (code)"],
    ["TRUNCATE items", "CREATE UNIQUE INDEX built ON items (code)"],
    ["SELECT pg_advisory_xact_lock(1)", "CREATE INDEX built ON items (code)"]],
    ids=lambda statements: statements[0])
def test_build_follows_the_earlier_statements_of_its_transaction(cluster, node, statements, is_interactive):
    node.query("INSERT INTO items VALUES (0, 7919, '')")
    with node.connect(autocommit=not is_interactive, options=IN_STEPS) as connection:
        for statement in statements if is_interactive else [";".join(statements)]:
            connection.execute(statement)
    assert list_indexes(node) == ["built"]
    if "/" in statements[-1]:
        node.query("DROP INDEX built")  # The SQLite of check_files lacks its functions.


def test_duplicate_after_the_statement_of_an_index_is_refused(cluster, node):
    with expect_sqlstate("23505"):
        run_in_steps(node, "DELETE FROM items WHERE id = 2; CREATE UNIQUE INDEX ON items (note);"
                           "INSERT INTO items VALUES (0, 0, 'n1'); CREATE INDEX ON items (code)")
    assert list_indexes(node) == []


@pytest.mark.parametrize("is_interactive", [False, True])
def test_block_writes_a_duplicate_after_it_has_undone_its_unique_index(cluster, node, is_interactive):
    statements = ["BEGIN", "SAVEPOINT before_build", *2 * [
        "CREATE UNIQUE INDEX ON items (note)", "ROLLBACK TO before_build"],
        "INSERT INTO items VALUES (-1, 0, 'n1')", "ROLLBACK TO before_build",
        "INSERT INTO items VALUES (0, 0, 'n1')", "COMMIT"]
    with node.connect(options=IN_STEPS) as connection:
        for statement in statements if is_interactive else [";".join(statements)]:
            connection.execute(statement)
    assert count_builds(cluster) == 1
    assert list_indexes(node) == []
    assert cluster.query_replicas("SELECT id FROM items WHERE note = 'n1' ORDER BY id") == [(0,), (1,)]


def test_do_writes_a_duplicate_after_its_block_has_undone_a_unique_index(cluster, node):
    with node.connect(options=IN_STEPS) as connection:
        for statement in ["BEGIN", "SAVEPOINT before_build", "CREATE UNIQUE INDEX ON items (note)",
                          "ROLLBACK TO before_build",
                          "DO $$ BEGIN INSERT INTO items VALUES (0, 0, 'n1'); END $$", "COMMIT"]:
            connection.execute(statement)
    assert list_indexes(node) == []
    assert cluster.query_replicas("SELECT id FROM items WHERE note = 'n1' ORDER BY id") == [(0,), (1,)]


def test_savepoint_resumes_a_block_after_a_failed_build(cluster, node):
    with node.connect(autocommit=False, options=IN_STEPS) as connection:
        connection.execute("CREATE INDEX by_code ON items (code); SAVEPOINT before_build")
        with expect_sqlstate("23505"):
            connection.execute("CREATE UNIQUE INDEX ON items ((code % 10))")
        connection.execute("ROLLBACK TO before_build; INSERT INTO items VALUES (0, 0, '')")
    assert list_indexes(node) == ["by_code"]


@pytest.mark.parametrize("statement, sqlstate", [
    ("TRUNCATE items", None), ("DROP TABLE items", "42P01"), ("ALTER TABLE items DROP COLUMN note", "42703"),
    ("ALTER TABLE items RENAME TO others", "42P01")])
def test_other_statement_makes_a_build_start_again(cluster, node, statement, sqlstate):
    node.query("INSERT INTO items SELECT g, 0, 'n' FROM generate_series(100001, 200000) g")
    with ThreadPoolExecutor() as executor:
        build = executor.submit(run_in_steps, node, f"CREATE INDEX slow ON items ({SLOW_KEY})")
        wait_until(lambda: ("slow", "building index: scanning table") in list_changes(node),
                   "the scan has begun")
        node.query("ANALYZE; ALTER TABLE items ADD COLUMN extra INTEGER; CREATE INDEX ON items (extra)")
        assert count_builds(cluster) == 1
        node.query(statement)
        with expect_sqlstate(sqlstate) if sqlstate else contextlib.nullcontext():
            build.result()
    node.query("DROP INDEX IF EXISTS slow")  # The SQLite of check_files lacks its functions.


def test_build_goes_on_after_a_failover(cluster, node):
    # Only the additional rows are slow. Their number doubles until the master has died during a build.
    key = "(md5(repeat(note, CASE WHEN id > 1000000 THEN 20000 ELSE 1 END)))"
    count_query = "SELECT count(*) FROM items {} WHERE {} > '' AND id < 1000000"
    for slow_row_count in (2000 << exponent for exponent in range(6)):
        master = cluster.wait_for_master()
        survivors = [member for member in cluster.nodes if member != master]
        client = survivors[0]
        client.query("INSERT INTO items SELECT 1000000 + g, 0, 'slow' || g "
                     f"FROM generate_series(1, {slow_row_count}) g ON CONFLICT DO NOTHING")
        earlier_count = count_builds(cluster)
        with ThreadPoolExecutor() as executor, run_random_writes(survivors, seed=2):
            build = executor.submit(run_in_steps, client, f"CREATE INDEX built ON items ({key})")
            wait_until(lambda expected=earlier_count + 1: count_builds(cluster) >= expected, "the build runs")
            cluster.control(f"kill {master.name}")
            assert build.result() == "CREATE INDEX"
        cluster.control(f"start {master.name}")
        wait_until(master.is_healthy, "the former master serves")
        assert cluster.query_replicas(count_query.format("INDEXED BY built", key)) == client.query(
            count_query.format("NOT INDEXED", key))
        client.query("DROP INDEX built")  # The SQLite of check_files lacks its functions.
        if count_builds(cluster) >= earlier_count + 2:
            return
    pytest.fail("every build has ended before its master")


@pytest.mark.parametrize("is_interactive", [False, True])
@pytest.mark.parametrize("column, value", [
    ("extra INTEGER", "NULL"), ("extra TEXT DEFAULT 'it''s'", "'it''s'")])
def test_index_of_a_column_of_the_same_transaction_takes_steps(cluster, node, column, value, is_interactive):
    statements = [f"ALTER TABLE items ADD COLUMN {column}",
                  "CREATE INDEX by_extra ON items (extra DESC, note)",
                  "ALTER TABLE items ADD CONSTRAINT one_code UNIQUE (code, extra)",
                  "UPDATE items SET extra = '5' WHERE id = 5"]
    with node.connect(autocommit=not is_interactive, options=IN_STEPS) as connection:
        for statement in statements if is_interactive else [";".join(statements)]:
            connection.execute(statement)
    assert count_builds(cluster) == 2
    assert cluster.query_replicas(
        f"SELECT count(*) FROM items INDEXED BY by_extra WHERE extra IS NOT DISTINCT FROM {value}"
    ) == [(ROW_COUNT - 1,)]


def test_constraint_takes_over_an_index(cluster, node):
    node.query("CREATE UNIQUE INDEX by_code ON items (code); CREATE UNIQUE INDEX by_note ON items (note);"
               "CREATE UNIQUE INDEX partial ON items (id) WHERE code > 0; CREATE INDEX plain ON items (id)")
    refusals = {"partial": "42809", "plain": "42809", "missing": "42704", "items_pkey": "55000"}
    for index, sqlstate in refusals.items():
        with expect_sqlstate(sqlstate):
            node.query(f"ALTER TABLE items ADD UNIQUE USING INDEX {index}")
    run_in_steps(node, "ALTER TABLE items ADD CONSTRAINT one_code UNIQUE USING INDEX by_code,"
                       "ADD UNIQUE USING INDEX by_note DEFERRABLE")
    assert count_builds(cluster) == 0
    assert list_indexes(node) == ["by_note", "one_code", "partial", "plain"]
    assert node.query("SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint "
                      "WHERE contype = 'u' ORDER BY 1") == [
        ("by_note", "UNIQUE (note) DEFERRABLE"), ("one_code", "UNIQUE (code)")]
    for values in ("(0, 7919, '')", "(0, 0, 'n1')"):
        with expect_sqlstate("23505"):
            node.query(f"INSERT INTO items VALUES {values}")
    node.query("ALTER TABLE items DROP CONSTRAINT by_note")  # The SQLite of check_files cannot parse it.


def test_backup_and_verification_ignore_an_unfinished_index(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    node = deployment.nodes[0]
    node.query("CREATE TABLE items (id BIGINT PRIMARY KEY, note TEXT);"
               f"INSERT INTO items SELECT g, 'n' || g FROM generate_series(1, {10 * ROW_COUNT}) g")
    with node.connect(options=IN_STEPS) as connection, ThreadPoolExecutor() as executor:
        build = executor.submit(connection.execute, f"CREATE UNIQUE INDEX slow ON items ({SLOW_KEY})")
        wait_until(lambda: list_changes(node), "the build has begun")
        node.query("DELETE FROM items WHERE id = 1; INSERT INTO items VALUES (0, 'new')")
        deployment.run_command("verify")
        deployment.run_command("backup", "--output", tmp_path / "backup")
        connection.cancel()
        with expect_sqlstate("57014"):
            build.result()
    restored = deploy("a1").start_from_backup(tmp_path / "backup")
    assert restored.query("SELECT count(*), min(id) FROM items") == [(10 * ROW_COUNT, 0)]
    assert list_indexes(restored) == []
    # No session renews the change there. An equal statement would continue it.
    wait_until(lambda: list_changes(restored) == [], "the master has undone the build")


def test_duplicates_of_a_replaced_column_or_table_do_not_fail_an_index(node):
    node.query("UPDATE items SET code = 0; CREATE TABLE copies AS SELECT id, code, note FROM items")
    run_in_steps(node, "ALTER TABLE copies DROP code; ALTER TABLE copies RENAME note TO code;"
                       "CREATE UNIQUE INDEX ON copies (code)")
    run_in_steps(node, "DROP TABLE items; ALTER TABLE copies RENAME TO items;"
                       "CREATE UNIQUE INDEX by_code ON items (code)")
    assert list_indexes(node) == ["by_code", "copies_code_idx"]


def test_one_query_adds_a_column_with_the_time_and_indexes_it(node):
    run_in_steps(node, "SET statement_timeout = '30s';"
                       "ALTER TABLE items ADD created_at TIMESTAMPTZ DEFAULT now();"
                       "CREATE INDEX by_time ON items (created_at)")
    assert node.query("SELECT count(*) FROM items INDEXED BY by_time "
                      "WHERE created_at = (SELECT created_at FROM items WHERE id = 1)") == [(ROW_COUNT,)]
    node.query("DROP INDEX by_time")  # The SQLite of check_files cannot compute the column of earlier rows.


def test_block_adds_a_column_with_the_time_of_its_statement_and_indexes_it(node):
    with node.connect(autocommit=False, options=f"{IN_STEPS} -c statement_timeout=30s") as connection:
        connection.execute("ALTER TABLE items ADD created_at TIMESTAMPTZ DEFAULT statement_timestamp(), "
                           "ADD CONSTRAINT by_time UNIQUE (created_at, id)")
    with expect_sqlstate("23505"):
        node.query("ALTER TABLE items DROP CONSTRAINT items_pkey; UPDATE items SET id = 2 WHERE id = 1")
    node.query("ALTER TABLE items DROP CONSTRAINT by_time")  # As above.
