"""A large COPY and a change in steps use the tables, labels and request IDs that their statements have."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from support.long_changes import LIMIT_MIB, SMALL_FLAGS, check_files, wait_for_cleanup
from support.sql import expect_sqlstate

ROW_COUNT = 200
STEPPED_BYTES = 5 * 2**20  # It also fits one command.
OVERSIZED_BYTES = 9 * 2**20
ITEMS = "CREATE TABLE items (id INTEGER, ref INTEGER, CONSTRAINT one_id UNIQUE (id))"


@pytest.fixture
def node(start_cluster):
    cluster = start_cluster("--layout", "1", *SMALL_FLAGS)
    cluster.nodes[0].query(f"{ITEMS}; INSERT INTO items SELECT -i, 1 FROM generate_series(1, 2000) i")
    yield cluster.nodes[0]
    wait_for_cleanup(cluster)
    check_files(cluster)


def copy_rows(connection, table="items", first_id=1, options="", byte_count=STEPPED_BYTES, ref=1):
    """Only the spaces behind each ID make it large."""
    padding = " " * (byte_count // ROW_COUNT)
    data = "".join(f"{row_id}{padding}\t{ref}\n" for row_id in range(first_id, first_id + ROW_COUNT))
    with connection.cursor() as cursor:
        with cursor.copy(f"COPY {table} (id, ref) FROM STDIN {options}") as copy:
            copy.write(data)
        return cursor.rowcount


def count_loaded_rows(node, table="items"):
    return node.query(f"SELECT count(*) FROM {table} WHERE id > 0")[0][0]


def test_statement_that_restores_a_definition_waits_for_a_load(node):
    node.query("CREATE INDEX by_ref ON items (ref); CREATE TABLE others (id INTEGER PRIMARY KEY)")
    with node.connect(autocommit=False) as loader, node.connect(options="-c lock_timeout=50") as other:
        copy_rows(loader)
        for statement in [
                "ALTER TABLE items DROP CONSTRAINT one_id, ADD CONSTRAINT one_id UNIQUE (id)",
                "DO $$ BEGIN DROP INDEX by_ref; CREATE INDEX by_ref ON items (ref); END $$",
                f"DO $$ BEGIN DROP TABLE items; {ITEMS}; CREATE INDEX by_ref ON items (ref); END $$",
                "DO $$ BEGIN ALTER TABLE items RENAME TO moved; DELETE FROM moved;"
                " ALTER TABLE moved RENAME TO items; END $$",
                "REINDEX TABLE items"]:
            with expect_sqlstate("55P03"):
                other.execute(statement)
        other.execute("REINDEX TABLE others")
    assert count_loaded_rows(node) == ROW_COUNT


def test_view_that_a_trigger_reads_stays_until_the_commit(node):
    node.query("CREATE TABLE rules (level INTEGER); CREATE VIEW inner_view AS SELECT level FROM rules;"
               "CREATE VIEW outer_view AS SELECT level FROM inner_view;"
               "CREATE TRIGGER skip_row BEFORE INSERT ON items WHEN EXISTS (SELECT 1 FROM outer_view)"
               " BEGIN SELECT RAISE(IGNORE); END")
    with node.connect(autocommit=False) as loader, node.connect(options="-c lock_timeout=50") as other:
        copy_rows(loader)
        for view in ("inner_view", "outer_view"):
            with expect_sqlstate("55P03"):
                other.execute(f"CREATE OR REPLACE VIEW {view} AS SELECT 1 AS level")


@pytest.mark.parametrize("statement", [
    f"DROP TABLE items; {ITEMS}", "SAVEPOINT s; CREATE INDEX ON items (ref); ROLLBACK TO s",
    "SET LOCAL quorate.stepped_change_threshold = 0; REINDEX TABLE items"])
def test_copy_that_follows_a_change_of_its_table_names_the_obstacle(node, statement):
    with node.connect() as connection:
        connection.execute(f"BEGIN; {statement}; SAVEPOINT before_copy")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="has created or altered"):
            copy_rows(connection, byte_count=OVERSIZED_BYTES)
        connection.execute("ROLLBACK TO before_copy")
        copy_rows(connection)
        connection.execute("COMMIT")
    assert count_loaded_rows(node) == ROW_COUNT


def test_consecutive_copies_keep_their_request_ids(node):
    def copy_month(connection, month):
        return copy_rows(connection, first_id=1000 * month, options=f"(request_id 'month {month}')",
                         byte_count=OVERSIZED_BYTES)

    with node.connect() as connection:
        copy_month(connection, 2)
        with connection.transaction():
            assert [copy_month(connection, month) for month in (1, 2)] == [ROW_COUNT] * 2
        with connection.transaction():
            assert [copy_month(connection, month) for month in (3, 4, 5, 5)] == [ROW_COUNT] * 4
        assert [copy_month(connection, month) for month in range(1, 6)] == [ROW_COUNT] * 5
    assert count_loaded_rows(node) == 5 * ROW_COUNT


def test_request_id_that_commits_during_an_extended_load_fails_the_block(node):
    node.query("CREATE SCHEMA other; CREATE TABLE other.items (id INTEGER, ref INTEGER)")
    with node.connect(autocommit=False) as loader, node.connect(options="-c search_path=other") as rival:
        copy_rows(loader, options="(request_id 'first')", byte_count=OVERSIZED_BYTES)
        copy_rows(loader, first_id=1000, options="(request_id 'second')", byte_count=OVERSIZED_BYTES)
        copy_rows(rival, first_id=1000, options="(request_id 'second')", byte_count=OVERSIZED_BYTES)
        with expect_sqlstate("40001", "22023"):
            loader.commit()
    assert count_loaded_rows(node) == 0


def test_retry_matches_whether_or_not_it_runs_in_steps(node):
    """A block that has written the table makes the COPY one command."""
    with node.connect() as connection:
        for number in (0, 1):
            for is_command in (number == 0, number != 0):
                with connection.transaction():
                    if is_command:
                        connection.execute(f"DELETE FROM items WHERE id = 0 WITH (request_id = '{number}')")
                    assert copy_rows(connection, first_id=1000 * number + 1,
                                     options=f"(request_id 'copy {number}')") == ROW_COUNT
    assert count_loaded_rows(node) == 2 * ROW_COUNT


def test_retry_matches_after_memory_limit_has_changed(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    for attempt, limit_mib in enumerate((1024, LIMIT_MIB, 1024)):
        deployment.set_keys(memory_limit=f"{limit_mib}MiB")
        deployment.start_nodes()
        with node.connect() as connection:
            connection.execute("CREATE TABLE IF NOT EXISTS items (id INTEGER, ref INTEGER)")
            with connection.transaction():
                connection.execute("INSERT INTO items VALUES (0, 0) WITH (request_id = 'row')")
                assert copy_rows(connection, options="(request_id 'command')",
                                 byte_count=OVERSIZED_BYTES) == ROW_COUNT
            if attempt > 0:
                assert copy_rows(connection, options="(request_id 'steps')") == ROW_COUNT
        assert count_loaded_rows(node) == (2 if attempt > 0 else 1) * ROW_COUNT
        deployment.stop_node(node)


@pytest.mark.parametrize("removal", ["TRUNCATE invoices, lines", "DELETE FROM lines; DELETE FROM invoices"])
def test_removed_children_hide_no_orphan_of_a_reload(node, removal):
    node.query("CREATE TABLE invoices (id INTEGER PRIMARY KEY,"
               " ref INTEGER REFERENCES items (id) DEFERRABLE INITIALLY DEFERRED);"
               "CREATE TABLE lines (ref INTEGER REFERENCES invoices DEFERRABLE INITIALLY DEFERRED);"
               f"INSERT INTO invoices SELECT i, -1 FROM generate_series(1, {ROW_COUNT}) i;"
               "INSERT INTO lines SELECT id FROM invoices, generate_series(1, 2)")
    with node.connect() as connection:
        with expect_sqlstate("23503"), connection.transaction():
            connection.execute(removal)
            copy_rows(connection, "invoices", byte_count=OVERSIZED_BYTES, ref=999_999)
        with connection.transaction():
            connection.execute(removal)
            copy_rows(connection, "invoices", byte_count=OVERSIZED_BYTES, ref=-2)
    assert node.query("SELECT count(*), min(ref) FROM invoices") == [(ROW_COUNT, -2)]


def test_only_old_rows_are_exempt_from_a_key_that_is_not_valid(node):
    node.query("ALTER TABLE items ADD FOREIGN KEY (ref) REFERENCES items (id) NOT VALID")
    with node.connect() as connection:
        with expect_sqlstate("23503"):
            copy_rows(connection, first_id=2, ref=1)
        assert copy_rows(connection, first_id=2, ref=ROW_COUNT) == ROW_COUNT


def test_copy_draws_from_the_restarted_autoincrement_counter(node):
    node.query("CREATE TABLE parts (number INTEGER PRIMARY KEY AUTOINCREMENT, id INTEGER, ref INTEGER)")
    for byte_count in (OVERSIZED_BYTES, STEPPED_BYTES):  # The new table has no counter yet.
        with node.connect(autocommit=False) as connection:
            connection.execute("TRUNCATE parts RESTART IDENTITY")
            copy_rows(connection, "parts", byte_count=byte_count)
        assert node.query("SELECT min(number) FROM parts") == [(1,)]
        node.query("DELETE FROM parts")
        assert node.query("INSERT INTO parts (id) VALUES (1) RETURNING number") == [(ROW_COUNT + 1,)]


def test_commit_of_a_load_needs_the_privilege(node):
    node.query("CREATE USER clerk PASSWORD 'clerk-password' ROLE none; GRANT INSERT ON items TO clerk")
    with node.connect(autocommit=False, user="clerk", password="clerk-password") as loader:
        copy_rows(loader)
        node.query("REVOKE INSERT ON items FROM clerk")
        with expect_sqlstate("40001", "42501", "25006"):
            loader.commit()
    assert count_loaded_rows(node) == 0


@pytest.mark.parametrize("statement, query", [
    ("ALTER TABLE bills ALTER state TYPE BOOLEAN USING state > 'sent'",
     "SELECT count(*) FROM bills WHERE state"),
    ("CREATE INDEX late ON bills ((state > 'sent'))",
     "SELECT count(*) FROM bills INDEXED BY late WHERE (state > 'sent') = true"),
    ("ALTER TABLE bills ADD CHECK (state > 'sent')", "SELECT count(*) FROM bills")])
def test_change_sees_the_label_that_its_transaction_has_added(node, statement, query):
    node.query("CREATE TYPE state AS ENUM ('draft', 'paid'); CREATE TABLE bills (id INTEGER, state state);"
               "INSERT INTO bills SELECT i, 'paid' FROM generate_series(1, 500) i")
    with node.connect(autocommit=False, options="-c quorate.stepped_change_threshold=0") as connection:
        connection.execute("ALTER TYPE state ADD VALUE 'sent' BEFORE 'paid'")
        connection.execute(statement)
    assert node.query(query) == [(500,)]
    node.query("DROP TABLE bills")  # The SQLite of check_files lacks the enum's functions.


def test_dropped_enum_ends_the_check_that_casts_to_it(node):
    node.query("CREATE TYPE state AS ENUM ('1')")
    with node.connect(autocommit=False, options="-c quorate.stepped_change_threshold=0") as connection:
        connection.execute("ALTER TABLE items ADD CHECK (ref::text::state = '1')")
        node.query("DROP TYPE state")
        node.query("INSERT INTO items VALUES (1, 1)")
        connection.rollback()


def test_conversion_shrinks_a_step_that_is_too_large(node):
    node.query("CREATE TABLE documents (id INTEGER PRIMARY KEY, size INTEGER, body TEXT)")
    for row_id in range(40):
        node.query(f"INSERT INTO documents VALUES ({row_id}, 1, repeat('x', 600000))")
    node.query("ALTER TABLE documents ALTER size TYPE TEXT USING size || 'x'")
    assert node.query("SELECT count(*) FROM documents WHERE size = '1x' AND length(body) = 600000") == [(40,)]


def test_rebuild_of_a_deferrable_key_allows_an_exchange(node):
    node.query("CREATE TABLE ranks (rank INTEGER CONSTRAINT one_rank UNIQUE DEFERRABLE);"
               "INSERT INTO ranks SELECT generate_series(1, 2000)")
    with node.connect(autocommit=False, options="-c quorate.stepped_change_threshold=0") as connection:
        connection.execute("REINDEX INDEX one_rank")
        node.query("UPDATE ranks SET rank = 3 - rank WHERE rank <= 2")
        with expect_sqlstate("23505"):
            node.query("INSERT INTO ranks VALUES (1)")
    with expect_sqlstate("23505"):
        node.query("INSERT INTO ranks VALUES (2)")
    node.query("DROP TABLE ranks")  # The SQLite of check_files lacks such keys.


def test_first_step_obeys_lock_timeout(node):
    options = "-c lock_timeout=50 -c statement_timeout=30s -c quorate.stepped_change_threshold=0"
    with node.connect(autocommit=False) as loader, node.connect(options=options) as other:
        copy_rows(loader)
        with expect_sqlstate("55P03"):
            copy_rows(other, first_id=1000)
        with expect_sqlstate("55P03"), other.transaction():
            other.execute("ALTER TABLE items ADD CHECK (ref > 0)")


def test_blocks_that_each_load_the_table_of_the_others_index_do_not_deadlock(node):
    node.query("CREATE TABLE others AS SELECT * FROM items")
    options = "-c statement_timeout=30s -c quorate.stepped_change_threshold=0"
    with (node.connect(autocommit=False, options=options) as first,
          node.connect(autocommit=False, options=options) as second):
        first.execute("CREATE INDEX ON items (ref)")
        second.execute("CREATE INDEX ON others (ref)")
        with expect_sqlstate("40001"):
            copy_rows(first, "others")
        first.rollback()
        first.execute("DELETE FROM others WHERE false")
        first.commit()  # It follows the undoing of the index.
        copy_rows(second, "items")
    assert count_loaded_rows(node) == ROW_COUNT


@pytest.mark.parametrize("holds_index", [False, True])
def test_wait_for_a_lock_of_a_waiting_copy_is_a_deadlock(node, holds_index):
    options = "-c statement_timeout=30s -c quorate.stepped_change_threshold=0"
    with (node.connect(autocommit=False, options=options) as holder,
          node.connect(autocommit=False, options=options) as waiter, ThreadPoolExecutor() as executor):
        holder.execute("CREATE INDEX ON items (ref)") if holds_index else copy_rows(holder)
        waiter.execute("SELECT pg_advisory_xact_lock(1)")
        load = executor.submit(copy_rows, waiter, first_id=1000)
        with expect_sqlstate("40P01"):
            holder.execute("SELECT pg_advisory_xact_lock(1)")
        holder.rollback()
        assert load.result() == ROW_COUNT
    assert count_loaded_rows(node) == ROW_COUNT


@pytest.mark.parametrize("change", ["CREATE INDEX ON items (ref)", "ALTER TABLE items ALTER ref TYPE TEXT"])
@pytest.mark.parametrize("is_in_block", [False, True])
def test_copy_plans_again_after_the_change_that_it_has_waited_for(node, change, is_in_block):
    with (node.connect(autocommit=False, options="-c quorate.stepped_change_threshold=0") as migration,
          node.connect(autocommit=not is_in_block) as loader, ThreadPoolExecutor() as executor):
        migration.execute(change)
        loader.execute("SELECT 1")
        load = executor.submit(copy_rows, loader, byte_count=OVERSIZED_BYTES)
        wait([load], timeout=1)
        migration.commit()
        assert load.result() == ROW_COUNT
    assert count_loaded_rows(node) == ROW_COUNT


@pytest.mark.parametrize("statement", ["SET LOCAL quorate.request_id = 'upload'",
                                       "INSERT INTO uploads VALUES (1) WITH (request_id = 'upload')"])
@pytest.mark.parametrize("overlaps", [False, True])
def test_retry_of_a_block_gets_22023_from_its_copy(node, statement, overlaps):
    node.query("CREATE TABLE uploads (id INTEGER)")
    with node.connect(autocommit=False) as first, node.connect(autocommit=False) as retry:
        for connection in [first, retry] if overlaps else [first]:
            connection.execute(statement)
        copy_rows(first, byte_count=OVERSIZED_BYTES)
        first.commit()
        with expect_sqlstate("22023"):
            if not overlaps:
                retry.execute(statement)
            copy_rows(retry, byte_count=OVERSIZED_BYTES)
        retry.rollback()


@pytest.mark.parametrize("change", ["DROP TABLE items", "ALTER TABLE items RENAME ref TO other"])
def test_retry_gets_its_result_after_a_schema_change(node, change):
    with node.connect() as connection:
        for statement in (change, "SELECT 1"):
            assert copy_rows(connection, options="(request_id 'a')", byte_count=OVERSIZED_BYTES) == ROW_COUNT
            connection.execute(statement)


def test_steps_share_one_statement_timestamp(node):
    node.query("CREATE TABLE events (id INTEGER, ref INTEGER,"
               " sent_at TIMESTAMPTZ DEFAULT statement_timestamp(),"
               " stored_at TIMESTAMPTZ DEFAULT clock_timestamp())")
    with node.connect() as connection:
        copy_rows(connection, "events")
    assert node.query("SELECT count(DISTINCT sent_at), bool_and(sent_at <= stored_at),"
                      " max(stored_at) FILTER (WHERE id = 1) < max(stored_at) FILTER (WHERE id = 129)"
                      " FROM events") == [(1, True, True)]
