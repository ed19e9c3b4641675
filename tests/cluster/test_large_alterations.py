"""ALTER TABLE checks or rewrites a large table in steps, and refuses no other client's write."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.long_changes import SMALL_FLAGS, check_files, wait_for_cleanup
from support.sql import expect_sqlstate
from support.waiting import wait_until

ROW_COUNT = 20_000
IN_STEPS = "-c quorate.stepped_change_threshold=0"
# It is 0. For the rows of add_slow_rows it takes minutes in all, so a change lasts until they are deleted.
SLOW_ZERO = "length(md5(repeat('x', CASE WHEN id > 1000000 THEN 1000000 ELSE 1 END + id::int % 2))) - 32"
SLOW_STATEMENTS = {
    "validating rows": f"ALTER TABLE items ADD CONSTRAINT positive CHECK (amount > {SLOW_ZERO})",
    "rewriting rows": f"ALTER TABLE items ALTER amount TYPE NUMERIC(9, 1) USING amount + {SLOW_ZERO}"}
FOREIGN_KEY = "ALTER TABLE items ADD CONSTRAINT owner FOREIGN KEY (owner_id) REFERENCES owners"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", *SMALL_FLAGS)
    yield cluster
    wait_for_cleanup(cluster)
    assert not cluster.query_replicas("SELECT 1 FROM sqlite_schema WHERE name ~ 'tracker|shadow|replaced'")
    check_files(cluster)


@pytest.fixture
def node(cluster):
    """A follower, with the tables `owners` and `items`."""
    master = cluster.wait_for_master()
    master.query(f"""
        CREATE TABLE owners (id INTEGER PRIMARY KEY);
        CREATE TABLE items (id BIGINT PRIMARY KEY, owner_id INTEGER, amount INTEGER, note TEXT UNIQUE);
        CREATE INDEX by_owner ON items (owner_id, amount);
        INSERT INTO owners SELECT generate_series(0, 99);
        INSERT INTO items SELECT g, g % 100, g, 'n' || g FROM generate_series(1, {ROW_COUNT}) g""")
    return next(member for member in cluster.nodes if member != master)


def add_slow_rows(node):
    node.query("INSERT INTO items SELECT 1000000 + g, 1, 1 FROM generate_series(1, 100000) g")


def count_changes(cluster):
    return sum(member.read_log().count("advancing the schema change") for member in cluster.nodes)


def run_in_steps(node, statement):
    with node.connect(options=IN_STEPS) as connection:
        return connection.execute(statement).statusmessage


def wait_for_progress(node, phase, row_count):
    query = "SELECT 1 FROM quorate_schema_changes WHERE phase = %s AND rows_done BETWEEN %s AND rows_total"
    wait_until(lambda: node.query(query, phase, row_count), f"the change has passed {row_count} rows")


def describe_items(node):
    return node.query("""
        SELECT format_type(atttypid, atttypmod) FROM pg_attribute
        WHERE attrelid = 'items'::regclass AND attname = 'amount'
        UNION ALL SELECT conname::text FROM pg_constraint
        WHERE conrelid = 'items'::regclass AND contype IN ('c', 'f') AND convalidated""")


def test_only_the_statements_that_need_every_row_take_steps(cluster, node):
    node.query("CREATE INDEX large_items ON items (note) WHERE amount > 100")
    for action, takes_steps in [
            ("ADD created_at TIMESTAMPTZ NOT NULL DEFAULT now()", False),
            ("ADD backup_id INTEGER NOT NULL DEFAULT 1 CHECK (backup_id > 0) REFERENCES owners", False),
            ("ADD other_id INTEGER, ADD FOREIGN KEY (other_id) REFERENCES owners", False),
            ("DROP backup_id, ALTER amount TYPE BIGINT", False),
            ("ADD CONSTRAINT owner FOREIGN KEY (owner_id) REFERENCES owners NOT VALID", False),
            ("VALIDATE CONSTRAINT owner", True), ("ALTER note SET NOT NULL", True),
            ("ALTER amount TYPE NUMERIC(9, 1), ALTER note TYPE VARCHAR(8)", True),
            ("ADD token UUID NOT NULL UNIQUE DEFAULT gen_random_uuid()", True)]:
        earlier_count = count_changes(cluster)
        run_in_steps(node, f"ALTER TABLE items {action}")
        assert count_changes(cluster) - earlier_count == takes_steps, action
    node.query("CREATE INDEX by_next_owner ON items ((owner_id + 1))")
    run_in_steps(node, "ALTER TABLE items ALTER owner_id TYPE BIGINT")
    assert count_changes(cluster) == earlier_count + 2
    assert node.query("SELECT count(*) FROM items WHERE owner_id + 1 = 1") == [(ROW_COUNT // 100,)]
    node.query("DROP INDEX by_next_owner, large_items")  # check_files lacks their functions.
    assert describe_items(node) == [("numeric(9,1)",), ("items_other_id_fkey",), ("owner",)]
    assert cluster.query_replicas("SELECT count(DISTINCT created_at), count(DISTINCT token), "
                                  "max(amount)::text FROM items") == [(1, ROW_COUNT, f"{ROW_COUNT}.0")]


@pytest.mark.parametrize("phase", SLOW_STATEMENTS)
def test_change_goes_on_after_a_failover_and_sees_every_write(cluster, node, phase):
    master = cluster.wait_for_master()
    add_slow_rows(node)
    with ThreadPoolExecutor() as executor:
        change = executor.submit(run_in_steps, node, SLOW_STATEMENTS[phase])
        wait_for_progress(node, phase, ROW_COUNT // 2)
        node.query("UPDATE items SET amount = -1 WHERE id <= 2; DELETE FROM items WHERE id = 3")
        cluster.control(f"kill {master.name}")
        wait_until(lambda: count_changes(cluster) >= 2, "the next master advances the change")
        wait_for_progress(node, phase, ROW_COUNT // 2)
        node.query("UPDATE items SET amount = 7, id = -id WHERE id <= 2")
        node.query("DELETE FROM items WHERE id > 1000000")
        assert change.result() == "ALTER TABLE"
    cluster.control(f"start {master.name}")
    wait_until(master.is_healthy, "the former master serves")
    assert describe_items(node) != [("integer",)]
    assert cluster.query_replicas("SELECT count(*), sum(amount)::int FROM items") == [
        (ROW_COUNT - 1, sum(range(4, ROW_COUNT + 1)) + 14)]


@pytest.mark.parametrize("phase", SLOW_STATEMENTS)
def test_cancelled_change_leaves_nothing(node, phase):
    add_slow_rows(node)
    with node.connect(options=IN_STEPS) as connection, ThreadPoolExecutor() as executor:
        change = executor.submit(connection.execute, SLOW_STATEMENTS[phase])
        wait_for_progress(node, phase, 1)
        connection.cancel()
        with expect_sqlstate("57014"):
            change.result()
    assert describe_items(node) == [("integer",)]


@pytest.mark.parametrize("statement, write", [
    (FOREIGN_KEY, "DELETE FROM owners WHERE id = 5"), (FOREIGN_KEY, "TRUNCATE owners, owners"),
    (FOREIGN_KEY, "ALTER TABLE owners RENAME TO users"),
    (FOREIGN_KEY, "ALTER TABLE items RENAME owner_id TO user_id"),
    (FOREIGN_KEY, "ALTER TABLE owners ALTER id TYPE BIGINT USING id + 1"),
    ("ALTER TABLE items ALTER amount TYPE SMALLINT", "UPDATE items SET amount = 40000 WHERE id = 5")])
def test_write_that_commits_first_fails_the_block_of_a_finished_change(node, statement, write):
    with node.connect(autocommit=False, options=IN_STEPS) as connection:
        connection.execute(statement)
        node.query(write)
        with expect_sqlstate("40001"):
            connection.commit()
    assert describe_items(node) == [("integer",)]
    assert node.query("SELECT count(*) FROM items") == [(ROW_COUNT,)]


@pytest.mark.parametrize("is_interactive", [False, True])
def test_change_follows_the_earlier_statements_of_its_transaction(node, is_interactive):
    node.query("UPDATE items SET owner_id = 100, amount = -1 WHERE id = 1")
    for statements, sqlstate in [
            (["TRUNCATE owners", FOREIGN_KEY], "23503"),
            (["INSERT INTO owners VALUES (100)", FOREIGN_KEY], None),
            (["ALTER TABLE items ALTER amount TYPE INTEGER USING abs(amount), ADD CHECK (amount > 0)"], None),
            (["UPDATE items SET note = NULL WHERE id = 9", "ALTER TABLE items ALTER note SET NOT NULL"],
             "23502"),
            (["UPDATE items SET note = 'ninth' WHERE id = 9", "ALTER TABLE items RENAME amount TO cents",
              "ALTER TABLE items ALTER cents TYPE BIGINT USING cents * 100"], None)]:
        try:
            with node.connect(autocommit=not is_interactive, options=IN_STEPS) as connection:
                for statement in statements if is_interactive else [";".join(statements)]:
                    connection.execute(statement)
            assert sqlstate is None, statements
        except psycopg.Error as error:
            assert error.sqlstate == sqlstate, statements
    assert node.query("SELECT cents, note FROM items WHERE id IN (1, 9) ORDER BY id") == [
        (100, "n1"), (900, "ninth")]


def test_rewrite_uses_the_functions_and_labels_of_its_transaction(node):
    node.query("CREATE FUNCTION convert_amount(amount INTEGER) RETURNS INTEGER RETURN amount;"
               "CREATE TYPE size AS ENUM ('small'); ALTER TABLE items ADD size TEXT DEFAULT 'small';"
               "ALTER TABLE items ALTER size DROP DEFAULT")
    run_in_steps(node, "CREATE OR REPLACE FUNCTION convert_amount(amount INTEGER) RETURNS INTEGER RETURN 0;"
                       "ALTER TABLE items ALTER amount TYPE INTEGER USING convert_amount(amount)")
    assert node.query("SELECT DISTINCT amount FROM items") == [(0,)]
    conversion = "ALTER TABLE items ALTER size TYPE size USING size::size"
    with expect_sqlstate("22P02"):
        run_in_steps(node, f"ALTER TYPE size RENAME VALUE 'small' TO 'tiny'; {conversion}")
    run_in_steps(node, conversion)
    run_in_steps(node, "ALTER TABLE items ADD CHECK (size <= 'small')")
    assert node.query("SELECT DISTINCT size::text FROM items") == [("small",)]
    node.query("ALTER TABLE items DROP size")  # check_files lacks its collation.


def test_rewrite_uses_the_time_zone_of_its_statement_and_names_the_real_key(node):
    node.query("ALTER TABLE items ADD spent_at TIMESTAMP DEFAULT '2026-01-01 12:00'")
    run_in_steps(node, "SET TIME ZONE 'Asia/Tokyo'; ALTER TABLE items ALTER spent_at TYPE TIMESTAMPTZ")
    assert node.query("SELECT DISTINCT spent_at::text FROM items") == [("2026-01-01 03:00:00+00",)]
    with pytest.raises(psycopg.errors.UniqueViolation) as raised:
        run_in_steps(node, "ALTER TABLE items ALTER note TYPE TEXT USING left(note, 3)")
    assert (raised.value.diag.table_name, raised.value.diag.constraint_name) == ("items", "items_note_key")
    assert "quorate_internal" not in str(raised.value)


def test_conversion_reads_the_uncommitted_rows_of_another_table(node):
    node.query("CREATE TABLE names (id INTEGER PRIMARY KEY, name TEXT); CREATE VIEW all_names AS TABLE names;"
               "CREATE FUNCTION find_name(k INTEGER) RETURNS TEXT STABLE "
               "RETURN (SELECT name FROM names WHERE id = k)")
    for column, expression in [("owner_id", "find_name(owner_id)"),
                               ("amount", "(SELECT name FROM all_names n WHERE n.id = amount % 100)")]:
        run_in_steps(node, "INSERT INTO names SELECT id, 'owner' FROM owners;"
                           f"ALTER TABLE items ALTER {column} TYPE TEXT USING {expression};"
                           "DELETE FROM names")
        assert node.query(f"SELECT DISTINCT {column} FROM items") == [("owner",)]


def test_conversion_must_compute_one_value_from_each_row(node):
    for expression, sqlstate in [("unnest(ARRAY[]::int[])", "0A000"), ("row_number() OVER ()", "42P20"),
                                 ("(SELECT count(*) FROM items)", "0A000")]:
        with expect_sqlstate(sqlstate):
            run_in_steps(node, f"ALTER TABLE items ALTER amount TYPE INTEGER USING {expression}")
    assert node.query("SELECT count(*) FROM items WHERE amount = id") == [(ROW_COUNT,)]


def test_check_is_validated_as_the_user_of_its_statement(node):
    with expect_sqlstate("23514"):
        run_in_steps(node, "ALTER TABLE items ADD CHECK (current_user <> 'admin' OR amount < 0)")


def test_violation_of_a_domain_names_the_domain(node):
    node.query("CREATE DOMAIN required AS INTEGER NOT NULL")
    with pytest.raises(psycopg.errors.NotNullViolation, match="domain required"):
        run_in_steps(node, "ALTER TABLE items ADD extra required")


def test_block_repeats_a_change_and_is_told_of_a_lost_one(node):
    with node.connect(autocommit=False, options=IN_STEPS) as connection:
        for _ in range(2):
            connection.execute("ALTER TABLE items ALTER amount TYPE INTEGER USING amount + 1")
        connection.commit()
        connection.execute(FOREIGN_KEY)
        node.query("ALTER TABLE owners RENAME TO users; ALTER TABLE users RENAME TO owners")
        with expect_sqlstate("40001"):
            connection.execute("CREATE INDEX ON items (amount)")
    assert node.query("SELECT DISTINCT amount - id FROM items") == [(2,)]
