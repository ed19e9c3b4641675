"""A large COPY and an index in steps refuse no row before its constraint applies."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.long_changes import SMALL_FLAGS, check_files, wait_for_cleanup
from support.sql import expect_sqlstate
from support.waiting import wait_until

ROW_COUNT = 300
DEFERRED = "DEFERRABLE INITIALLY DEFERRED"
IN_STEPS = "-c quorate.stepped_change_threshold=0 -c statement_timeout=60s"


@pytest.fixture
def node(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", *SMALL_FLAGS)
    master = cluster.wait_for_master()
    master.query(f"""
        CREATE TABLE batches (id INTEGER PRIMARY KEY, ref INTEGER);
        CREATE TABLE notes (id INTEGER PRIMARY KEY, ref INTEGER REFERENCES batches {DEFERRED});
        CREATE TABLE tree (id INTEGER PRIMARY KEY, ref INTEGER REFERENCES batches {DEFERRED},
                           parent_id INTEGER REFERENCES tree {DEFERRED});
        CREATE TABLE codes (code INTEGER);
        INSERT INTO codes VALUES (1), (2);
        CREATE PROCEDURE add_code() AS $$ INSERT INTO codes VALUES (2) ON CONFLICT DO NOTHING $$""")
    yield next(member for member in cluster.nodes if member != master)
    wait_for_cleanup(cluster)
    check_files(cluster)


def copy_rows(connection, table):
    """The data fits no command. Each row refers to its own ID."""
    with connection.cursor().copy(f"COPY {table} (id, ref) FROM STDIN") as copy:
        copy.write("".join(f"{row_id}{' ' * 30_000}\t{row_id}\n" for row_id in range(1, ROW_COUNT + 1)))


def format_parents(count=ROW_COUNT):
    return f"INSERT INTO batches (id) SELECT generate_series(1, {count})"


@pytest.mark.parametrize("table", ["notes", "tree"])
@pytest.mark.parametrize("has_large_parent", [False, True])
def test_parents_may_follow_a_large_copy(node, table, has_large_parent):
    with node.connect(autocommit=False) as connection:
        copy_rows(connection, table)
        copy_rows(connection, "batches") if has_large_parent else connection.execute(format_parents())
        connection.execute("SET CONSTRAINTS ALL IMMEDIATE")
    assert node.query(f"SELECT count(*) FROM {table} t JOIN batches b ON b.id = t.ref") == [(ROW_COUNT,)]


@pytest.mark.parametrize("table", ["notes", "tree"])
def test_missing_parent_fails_the_commit(node, table):
    with node.connect() as connection:
        with expect_sqlstate("23503"):
            copy_rows(connection, table)
        for statement in [
                format_parents(ROW_COUNT - 1), f"ALTER TABLE {table} RENAME TO renamed",
                f"SAVEPOINT s; {format_parents()}; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s"]:
            connection.execute("BEGIN")
            copy_rows(connection, table)
            connection.execute(statement)
            with expect_sqlstate("23503"):
                connection.execute("COMMIT")
    assert node.query(f"SELECT count(*) FROM {table}") == [(0,)]


def test_set_constraints_checks_the_loaded_rows(node):
    with node.connect(autocommit=False, options=IN_STEPS) as connection:
        copy_rows(connection, "notes")
        with expect_sqlstate("23503"):
            connection.execute("SET CONSTRAINTS notes_ref_fkey IMMEDIATE")
        connection.rollback()
        connection.execute("SET CONSTRAINTS ALL IMMEDIATE")
        with expect_sqlstate("23503"):
            copy_rows(connection, "notes")
        connection.rollback()


@pytest.mark.parametrize("timing", ["NOT DEFERRABLE", "DEFERRABLE INITIALLY IMMEDIATE"])
def test_key_that_becomes_immediate_checks_the_loaded_rows(node, timing):
    alteration = f"ALTER TABLE notes ALTER CONSTRAINT notes_ref_fkey {timing}"
    with node.connect(options=IN_STEPS) as connection:
        with expect_sqlstate("23503"), connection.transaction():
            copy_rows(connection, "notes")
            connection.execute(alteration)
        with connection.transaction():
            copy_rows(connection, "notes")
            connection.execute(f"ALTER TABLE tree ALTER CONSTRAINT tree_ref_fkey {timing}")
            connection.execute(format_parents())
            connection.execute(alteration)
    assert node.query("SELECT count(*) FROM notes") == [(ROW_COUNT,)]


def test_set_constraints_checks_a_table_above_the_threshold_of_steps(node):
    node.query(f"{format_parents()}; INSERT INTO notes SELECT id, id FROM batches")
    with node.connect(options=IN_STEPS) as connection, connection.transaction():
        connection.execute("CREATE TABLE unrelated (id INTEGER)")
        connection.execute("INSERT INTO tree (id, ref) VALUES (1, 0)")
        connection.execute("SET CONSTRAINTS notes_ref_fkey IMMEDIATE")
        with expect_sqlstate("23503"), connection.transaction():
            connection.execute("SET CONSTRAINTS ALL IMMEDIATE")
        connection.execute("INSERT INTO batches (id) VALUES (0)")
    assert node.query("SELECT count(*) FROM tree") == [(1,)]


def test_key_that_is_not_valid_still_refuses_a_loaded_orphan(node):
    node.query(f"ALTER TABLE batches ADD FOREIGN KEY (ref) REFERENCES notes {DEFERRED} NOT VALID")
    with expect_sqlstate("23503"), node.connect(autocommit=False) as connection:
        copy_rows(connection, "batches")
        connection.commit()


@pytest.mark.parametrize("commits", [False, True])
def test_duplicate_waits_for_the_outcome_of_a_unique_index(node, commits):
    with node.connect(autocommit=False, options=IN_STEPS) as builder, ThreadPoolExecutor() as executor:
        builder.execute("CREATE UNIQUE INDEX ON codes (code)")
        with node.connect(options="-c lock_timeout=50") as writer:
            with expect_sqlstate("55P03"):
                writer.execute("INSERT INTO codes VALUES (1)")
            with expect_sqlstate("40001"), writer.transaction():
                writer.execute("INSERT INTO codes VALUES (1)")
        write = executor.submit(node.query, "INSERT INTO codes VALUES (1) ON CONFLICT DO NOTHING")
        [(job_id,)] = node.query("SELECT enqueue('add_code')")
        node.query("INSERT INTO codes VALUES (3)")
        wait_until(lambda: node.get_metric("quorate_outstanding_writes") >= 1, "the write waits")
        builder.commit() if commits else builder.rollback()
        write.result()
    wait_until(lambda: node.query(f"SELECT job_state({job_id})") == [("committed",)], "the job has committed")
    assert node.query("SELECT count(*) FROM codes") == [(3 if commits else 5,)]


def test_commit_of_a_load_has_a_deadlock_with_a_holder_that_waits_for_it(node):
    node.query(format_parents())
    with (node.connect(autocommit=False) as loader, node.connect(autocommit=False) as writer,
          ThreadPoolExecutor() as executor):
        copy_rows(loader, "notes")
        loader.execute("UPDATE codes SET code = 5 WHERE code = 1")
        writer.execute("SELECT * FROM codes FOR UPDATE; INSERT INTO notes VALUES (0, 1)")
        commits = [executor.submit(connection.commit) for connection in (writer, loader)]
        try:
            sqlstates = [getattr(commit.exception(timeout=60), "sqlstate", None) for commit in commits]
        finally:
            writer.cancel()
    assert sqlstates == [None, "40P01"]
