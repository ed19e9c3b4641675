"""A COPY that is larger than a command runs in steps, and stays all or nothing."""

import contextlib
import io
import random
import struct
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.deployment import Deployment, run_quorate
from support.disk_faults import DiskFaults
from support.long_changes import LIMIT_MIB, SMALL_FLAGS, check_files, wait_for_cleanup
from support.processes import get_peak_memory_bytes, has_sanitizer
from support.protocol import Client, make_message, make_query, open_session_socket
from support.sql import expect_sqlstate
from support.waiting import wait_until

FILLER = "x" * 200
ROW_COUNT = 50_000


@pytest.fixture
def cluster(start_cluster):
    """Three nodes, which must have freed all garbage and agree after the test."""
    cluster = start_cluster("--layout", "1,1,1", *SMALL_FLAGS)
    yield cluster
    wait_for_cleanup(cluster)
    check_files(cluster)


@pytest.fixture
def node(cluster):
    """A follower, with the table `items`."""
    master = cluster.wait_for_master()
    master.query("CREATE TABLE items (id INTEGER PRIMARY KEY, code INTEGER UNIQUE, filler TEXT);"
                 "CREATE TABLE others (id INTEGER PRIMARY KEY)")
    return next(member for member in cluster.nodes if member != master)


def make_items(ids):
    return [(number, number * 7919 % 10_000_019, FILLER) for number in ids]


def format_rows(rows):
    return "".join("\t".join("\\N" if value is None else str(value) for value in row) + "\n" for row in rows)


def copy_rows(connection, table, rows, options=""):
    """Returns the row count of the tag."""
    with connection.cursor() as cursor:
        with cursor.copy(f"COPY {table} FROM STDIN {options}") as copy:
            stream = io.StringIO(format_rows(rows))
            while block := stream.read(1 << 16):
                copy.write(block)
        return cursor.rowcount


def load_rows(node, table, rows, options=""):
    with node.connect() as connection:
        return copy_rows(connection, table, rows, options)


def count_rows(cluster, table="items"):
    return cluster.query_replicas(f"SELECT count(*) FROM {table}")[0][0]


def is_waiting(future):
    with contextlib.suppress(TimeoutError):
        future.result(timeout=0.5)
    return not future.done()


def test_load_of_several_times_the_memory(start_cluster):
    cluster = start_cluster("--layout", "1", *SMALL_FLAGS)
    node = cluster.nodes[0]
    node.query("CREATE TABLE documents (id BIGINT PRIMARY KEY, body TEXT)")
    with node.connect() as connection, connection.cursor().copy("COPY documents FROM STDIN") as copy:
        for first_id in range(0, 600_000, 1000):
            copy.write(format_rows((number, "y" * 1000) for number in range(first_id, first_id + 1000)))
    assert node.query("SELECT count(*), sum(length(body)) FROM documents") == [(600_000, 600_000_000)]
    process_id = cluster.get_process_id(node)
    assert has_sanitizer(process_id) or get_peak_memory_bytes(process_id) >> 20 <= LIMIT_MIB


@pytest.mark.parametrize("copy_format", ["csv", "binary"])
def test_formats_in_one_message(cluster, node, copy_format):
    rows = make_items(range(ROW_COUNT))
    if copy_format == "csv":
        data = "".join(f'{number},{code},"{filler}"\r\n' for number, code, filler in rows).encode()
    else:
        data = b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"".join(
            struct.pack("!hiiiii", 3, 4, number, 4, code, len(filler)) + filler.encode()
            for number, code, filler in rows) + b"\xff\xff"
    with open_session_socket(node.connection_string) as session_socket:
        query = make_query(f"COPY items FROM STDIN (FORMAT {copy_format})")
        packet = query + make_message(b"d", data) + make_message(b"c", b"")
        replies = Client(session_socket).send_packet(packet)
    assert replies == [("C", f"COPY {ROW_COUNT}\0".encode()), ("Z", b"I")]
    assert cluster.query_replicas("SELECT * FROM items ORDER BY id") == rows


@pytest.mark.parametrize("seed", range(4))
def test_random_loads_with_triggers_equal_their_model(cluster, node, seed):
    """The trigger updates, deletes and overwrites rows with overflow pages, in trees that the load shares."""
    generator = random.Random(seed)
    node.query(f"""
        CREATE TABLE totals (bucket INTEGER, hits INTEGER, note TEXT, PRIMARY KEY (bucket))
            {"WITHOUT ROWID" if seed % 2 else ""};
        CREATE INDEX totals_by_hits ON totals (hits);
        INSERT INTO totals SELECT g, 0, repeat('a', g % 7 * 1500 + 1) FROM generate_series(0, 499) g;
        INSERT INTO others SELECT g FROM generate_series(0, 99999) g;
        CREATE TRIGGER count_item AFTER INSERT ON items WHEN NEW.id % 10 = 0 BEGIN
          UPDATE totals SET hits = hits + 1 WHERE bucket = NEW.code % 500;
          UPDATE totals SET note = replace(note, 'a', 'b') WHERE bucket = NEW.id % 490;
          DELETE FROM others WHERE id BETWEEN NEW.id % 100000 AND NEW.id % 100000 + 30;
        END""")
    ids = generator.sample(range(1_000_000), 4 * ROW_COUNT)
    committed_rows = []
    for round_number in range(4):
        rows = make_items(sorted(ids[round_number::4]) if generator.random() < 0.5 else ids[round_number::4])
        if round_number == seed:
            position = generator.randrange(ROW_COUNT // 2, ROW_COUNT)
            with pytest.raises(psycopg.errors.UniqueViolation, match=f"line {position + 1}:"):
                load_rows(node, "items", rows[:position] + rows[:1] + rows[position:])
        else:
            assert load_rows(node, "items", rows) == ROW_COUNT
            committed_rows += rows
        counted_rows = [row for row in committed_rows if row[0] % 10 == 0]
        hits = [0] * 500
        for _, code, _ in counted_rows:
            hits[code % 500] += 1
        changed_buckets = {number % 490 for number, _, _ in counted_rows}
        deleted_ids = {number % 100_000 + offset for number, _, _ in counted_rows for offset in range(31)}
        assert cluster.query_replicas("SELECT * FROM totals ORDER BY 1") == [
            (bucket, hits[bucket], "ab"[bucket in changed_buckets] * (bucket % 7 * 1500 + 1))
            for bucket in range(500)]
        assert {number for number, in node.query("TABLE others")} == set(range(100_000)) - deleted_ids
    assert cluster.query_replicas("SELECT * FROM items ORDER BY id") == sorted(committed_rows)


@pytest.mark.parametrize("last_row, sqlstate", [
    (("many", 1, ""), "22P02"), ((-1, 2), "22P04"), ((0, -1, ""), "23505"), ((-1, 2**40, ""), "22003")])
def test_error_in_the_last_row_loads_nothing(cluster, node, last_row, sqlstate):
    with pytest.raises(psycopg.Error, match=f"line {ROW_COUNT + 1}") as raised:
        load_rows(node, "items", [*make_items(range(ROW_COUNT)), last_row])
    assert raised.value.sqlstate == sqlstate
    node.query("INSERT INTO items VALUES (1, 1, '')")
    assert count_rows(cluster) == 1


@pytest.mark.parametrize("taken_id", [1, 31_234])
def test_serial_key_that_is_taken_fails_the_load(cluster, node, taken_id):
    node.query("CREATE TABLE parts (id SERIAL PRIMARY KEY, filler TEXT);"
               f"INSERT INTO parts VALUES ({taken_id})")
    with pytest.raises(psycopg.errors.UniqueViolation, match=f"line {taken_id}:"):
        load_rows(node, "parts (filler)", [(FILLER,)] * ROW_COUNT)
    assert count_rows(cluster, "parts") == 1


def test_row_that_leaves_the_direct_path_repeats_no_call_of_nextval(cluster, node):
    node.query("CREATE SEQUENCE tickets; CREATE TABLE parts "
               "(id SERIAL PRIMARY KEY, line INTEGER, ticket BIGINT DEFAULT nextval('tickets'), filler TEXT)")
    rows = [(line, "y" * 100_000 if line % 9000 == 50 else FILLER) for line in range(1, ROW_COUNT + 1)]
    load_rows(node, "parts (line, filler)", rows)
    assert count_rows(cluster, "parts WHERE id = line AND ticket = line") == ROW_COUNT


def test_load_ends_while_over_half_of_the_page_cache_stays_dirty(deploy, tmp_path):
    half_cache_bytes = (512 - 160) * 2**20 * 55 // 200
    deployment = deploy()
    [node] = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    deployment.start_node(node, env=faults.environment)
    wait_until(node.is_healthy, "the node serves")
    node.query("CREATE TABLE items (id INTEGER PRIMARY KEY, code INTEGER, filler TEXT);"
               "CREATE TABLE others (filler TEXT)")
    with (faults.hang_calls("flush", thread_name="checkpoint"),
          node.connect(options="-c statement_timeout=60s") as connection):
        for _ in range(half_cache_bytes // 4096 // 1000 + 1):  # Each row takes a page.
            connection.execute("INSERT INTO others SELECT repeat('x', 3000) FROM generate_series(1, 1000)")
        wait_until(lambda: node.get_metric("quorate_dirty_page_bytes") > half_cache_bytes,
                   "the pages are dirty")
        assert copy_rows(connection, "items", make_items(range(ROW_COUNT))) == ROW_COUNT


def test_deferred_unique_key_is_checked(cluster, node):
    node.query("CREATE TABLE seats (id INTEGER UNIQUE DEFERRABLE INITIALLY DEFERRED, code INT, note TEXT)")
    with expect_sqlstate("23505"):
        load_rows(node, "seats", make_items([*range(ROW_COUNT), 7]))
    assert load_rows(node, "seats", make_items(range(ROW_COUNT))) == ROW_COUNT == count_rows(cluster, "seats")
    node.query("DROP TABLE seats")  # The SQLite of check_files cannot parse its definition.


def test_temporary_table_hides_the_permanent_one(cluster, node):
    with node.connect() as connection:
        connection.execute("CREATE TEMPORARY TABLE items (id INTEGER PRIMARY KEY, code INTEGER, filler TEXT)")
        copy_rows(connection, "items", make_items(range(ROW_COUNT)))
        assert connection.execute("SELECT count(*) FROM items").fetchall() == [(ROW_COUNT,)]
    assert count_rows(cluster) == 0


def test_others_see_the_old_table_and_its_writers_wait(cluster, node):
    node.query("CREATE TABLE owners (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO owners VALUES (1), (2);"
               "ALTER TABLE items ADD COLUMN owner_id INTEGER DEFAULT 1 REFERENCES owners;"
               "INSERT INTO items VALUES (-1, -1, '', 2)")
    with node.connect(autocommit=False) as loader, ThreadPoolExecutor(8) as executor:
        copy_rows(loader, "items (id, code, filler)", make_items(range(ROW_COUNT)))
        assert loader.execute("SELECT count(*) FROM items").fetchall() == [(ROW_COUNT + 1,)]
        assert count_rows(cluster) == 1
        node.query("INSERT INTO others VALUES (1); INSERT INTO owners VALUES (3)")
        node.query("UPDATE owners SET name = 'a'")
        node.query("CREATE INDEX ON others (id); DELETE FROM items WHERE id = -5")
        with expect_sqlstate("57014"), node.connect(options="-c statement_timeout=200") as connection:
            connection.execute("DELETE FROM items")
        writes = {sqlstate: [executor.submit(node.query, statement) for statement in statements]
                  for sqlstate, statements in {
                      None: ["INSERT INTO items VALUES (-2, -2, '', 2)", "CREATE INDEX ON items (owner_id)",
                             "REINDEX items"],
                      "23505": ["INSERT INTO items VALUES (7, -7, '', 2)"],
                      "23503": ["DELETE FROM owners WHERE id = 1", "UPDATE owners SET id = 9 WHERE id = 1"],
                  }.items()}
        assert all(is_waiting(write) for group in writes.values() for write in group)
        loader.commit()
        for sqlstate, group in writes.items():
            for write in group:
                with expect_sqlstate(sqlstate) if sqlstate else contextlib.nullcontext():
                    write.result()
    assert count_rows(cluster) == ROW_COUNT + 2


def test_block_reloads_a_table_and_loads_its_child(cluster, node):
    node.query("INSERT INTO items SELECT g, -g, '' FROM generate_series(1, 5000) g")
    node.query("CREATE TABLE parts (id SERIAL, item_id INTEGER REFERENCES items,"
               "at TIMESTAMPTZ DEFAULT now(), filler TEXT)")
    with node.connect(autocommit=False) as connection:
        connection.execute("INSERT INTO others VALUES (1); DELETE FROM items")
        assert copy_rows(connection, "items", make_items(range(ROW_COUNT))) == ROW_COUNT
        assert copy_rows(connection, "items", make_items(range(ROW_COUNT, 2 * ROW_COUNT))) == ROW_COUNT
        parts = [(2 * number, FILLER) for number in range(ROW_COUNT)]
        copy_rows(connection, "parts (item_id, filler)", parts)
        connection.execute("UPDATE items SET filler = '' WHERE id = 1")
        connection.execute("INSERT INTO parts (item_id) VALUES (1)")
        assert count_rows(cluster) == 5000
    assert cluster.query_replicas("SELECT count(*), min(code), min(filler) FROM items") == [
        (2 * ROW_COUNT, 0, "")]
    assert cluster.query_replicas("SELECT count(DISTINCT id), count(DISTINCT at) FROM parts") == [
        (ROW_COUNT + 1, 1)]


@pytest.mark.parametrize("restart, first_id", [
    ("TRUNCATE parts RESTART IDENTITY", 1),
    ("ALTER SEQUENCE parts_id_seq RESTART WITH 900000", 900_000),
    ("SAVEPOINT undone; TRUNCATE parts RESTART IDENTITY; ROLLBACK TO undone", 101)])
def test_load_draws_from_the_sequence_that_its_block_has_restarted(cluster, node, restart, first_id):
    with node.connect() as connection:
        connection.execute("CREATE TABLE parts (id SERIAL PRIMARY KEY, filler TEXT)")
        connection.execute("INSERT INTO parts (filler) SELECT '' FROM generate_series(1, 100)")
        connection.execute("DELETE FROM parts")
        with connection.transaction():
            connection.execute(restart)
            copy_rows(connection, "parts (filler)", [(FILLER,)] * ROW_COUNT)
        last_id = first_id + ROW_COUNT - 1
        assert cluster.query_replicas("SELECT min(id), max(id) FROM parts") == [(first_id, last_id)]
        assert connection.execute("INSERT INTO parts DEFAULT VALUES RETURNING id").fetchone()[0] > last_id


@pytest.mark.parametrize("change", [
    "ALTER TYPE part_state RENAME VALUE 'new' TO 'unused'", "TRUNCATE parts RESTART IDENTITY"])
def test_change_of_an_enum_or_a_sequence_waits_for_a_load(cluster, node, change):
    node.query("CREATE TYPE part_state AS ENUM ('new');"
               "CREATE TABLE parts (id SERIAL, state part_state, filler TEXT)")
    with node.connect(autocommit=False) as loader, ThreadPoolExecutor() as executor:
        copy_rows(loader, "parts (state, filler)", [("new", FILLER)] * ROW_COUNT)
        write = executor.submit(node.query, change)
        assert is_waiting(write)
        loader.commit()
        write.result()
    expected_labels = [("unused",)] if change.startswith("ALTER") else []
    assert cluster.query_replicas("SELECT DISTINCT state::text FROM parts") == expected_labels
    node.query("DROP TABLE parts")  # The SQLite of check_files lacks the enum's functions.


@pytest.mark.parametrize("preparation, query, expected_value", [
    ("ALTER SEQUENCE parts_id_seq INCREMENT BY 10 RESTART WITH 10", "SELECT max(id) FROM parts", 250_000),
    ("INSERT INTO orders VALUES (5)", "SELECT count(*) FROM parts JOIN orders ON id = part_id", 1)])
def test_load_sees_the_sequence_options_and_deferred_keys_of_its_block(
        cluster, node, preparation, query, expected_value):
    node.query("CREATE TABLE parts (id SERIAL PRIMARY KEY, filler TEXT);"
               "CREATE TABLE orders (part_id INTEGER REFERENCES parts DEFERRABLE INITIALLY DEFERRED)")
    with node.connect(autocommit=False) as connection:
        connection.execute(preparation)
        copy_rows(connection, "parts (filler)", [(FILLER,)] * 25_000)  # Over half a command.
    assert cluster.query_replicas(query) == [(expected_value,)]


def test_rollback_undoes_a_load(cluster, node):
    with node.connect(autocommit=False) as connection:
        copy_rows(connection, "items", make_items(range(ROW_COUNT)))
        connection.rollback()
        connection.execute("INSERT INTO others VALUES (1); SAVEPOINT before_load")
        copy_rows(connection, "items", make_items(range(ROW_COUNT)))
        connection.execute("ROLLBACK TO before_load; INSERT INTO others VALUES (2)")
    node.query("INSERT INTO items VALUES (1, 1, '')")
    assert (count_rows(cluster), count_rows(cluster, "others")) == (1, 2)


@pytest.mark.parametrize("key", ["id INTEGER PRIMARY KEY", "id TEXT PRIMARY KEY"])
def test_row_may_refer_to_a_later_one(cluster, node, key):
    column_type = key.split()[1]
    node.query(f"CREATE TABLE tree ({key}, parent_id {column_type} REFERENCES tree, filler TEXT)"
               + (" WITHOUT ROWID" if column_type == "TEXT" else ""))
    rows = [(number, ROW_COUNT - 1 - number, FILLER) for number in range(ROW_COUNT)]
    with expect_sqlstate("23503"):
        load_rows(node, "tree", rows[:31_000] + rows[31_001:])
    assert load_rows(node, "tree", rows) == ROW_COUNT == count_rows(cluster, "tree")


@pytest.mark.parametrize("preparation, cause", [
    ("BEGIN; INSERT INTO items VALUES (-1, -1, '')", "has already written"),
    ("BEGIN; ALTER TABLE items DROP CONSTRAINT items_code_key", "has created or altered"),
    ("CREATE PROCEDURE greet() AS $$ SELECT 1 $$; CREATE TRIGGER queue AFTER INSERT ON items WHEN NEW.id = 5"
     " BEGIN SELECT enqueue('greet'); END", "changes jobs"),
])
def test_load_that_cannot_run_in_steps_is_one_command(cluster, node, preparation, cause):
    with node.connect() as connection:
        connection.execute(preparation)
        assert copy_rows(connection, "items", make_items(range(20_000))) == 20_000
        connection.rollback()
        if preparation.startswith("BEGIN"):
            connection.execute(preparation)
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match=cause):
            copy_rows(connection, "items", make_items(range(20_000, 20_000 + ROW_COUNT)))
        connection.rollback()


def test_retry_with_a_request_id_loads_nothing(cluster, node):
    rows = make_items(range(ROW_COUNT))
    for member in cluster.nodes:
        assert load_rows(member, "items", rows, "(request_id 'first')") == ROW_COUNT
    with expect_sqlstate("22023"):
        load_rows(node, "items", rows[1:], "(request_id 'first')")
    for _ in range(2):
        with expect_sqlstate("23505"):
            load_rows(node, "items", rows, "(request_id 'second')")
        node.query("DELETE FROM items WHERE id < 10")
    assert count_rows(cluster) == ROW_COUNT - 10


def test_backup_during_a_load_has_none_of_its_rows(tmp_path):
    with Deployment(tmp_path / "source") as source:
        source.start_nodes()
        source.nodes[0].query("CREATE TABLE items (id INTEGER PRIMARY KEY, code INTEGER UNIQUE, filler TEXT)")
        with source.nodes[0].connect(autocommit=False) as connection:
            copy_rows(connection, "items", make_items(range(ROW_COUNT)))
            source.run_command("backup", "--output", tmp_path / "backup")
            source.run_command("verify")
    run_quorate("export", "--input", tmp_path / "backup", "--output", tmp_path / "export.sqlite")
    with Deployment(tmp_path / "restored") as restored:
        node = restored.start_from_backup(tmp_path / "backup")
        node.query("INSERT INTO items VALUES (1, 1, '')")
        assert node.query("SELECT count(*) FROM items") == [(1,)]


def test_user_without_the_privilege_locks_nothing(cluster, node):
    node.query("CREATE USER guest PASSWORD 'guest-password' ROLE read_only")
    with expect_sqlstate("42501"), node.connect(user="guest", password="guest-password") as connection:
        copy_rows(connection, "items", make_items(range(ROW_COUNT)))


def test_concurrent_loads_of_one_table_take_turns(cluster, node):
    with ThreadPoolExecutor() as executor:
        loads = [executor.submit(load_rows, member, "items", make_items(range(index, 3 * ROW_COUNT, 3)))
                 for index, member in enumerate(cluster.nodes)]
        assert [load.result() for load in loads] == [ROW_COUNT] * 3
    assert count_rows(cluster) == 3 * ROW_COUNT


@pytest.mark.parametrize("fault", ["kill_master", "kill_origin", "cancel", "disconnect"])
def test_fault_in_the_middle_leaves_all_rows_or_none(cluster, node, fault):
    """The trigger only makes the load slow."""
    node.query("CREATE TRIGGER delay BEFORE INSERT ON items BEGIN"
               " SELECT count(*) FROM generate_series(1, 400 + NEW.id % 2); END")
    master = cluster.wait_for_master()
    start_index = master.get_status()["commit_index"]
    connection = node.connect()
    with ThreadPoolExecutor() as executor, contextlib.closing(connection):
        load = executor.submit(copy_rows, connection, "items", make_items(range(ROW_COUNT)))
        wait_until(lambda: master.get_status()["commit_index"] > start_index + 30, "steps have committed")
        assert not load.done()
        if fault == "cancel":
            connection.cancel()
        elif fault == "disconnect":
            master.query("SELECT pg_terminate_backend(%s)", connection.info.backend_pid)
        else:
            cluster.control(f"kill {(master if fault == 'kill_master' else node).name}")
        with contextlib.nullcontext() if fault == "kill_master" else pytest.raises(psycopg.Error):
            assert load.result() == ROW_COUNT
    if fault.startswith("kill"):
        cluster.control(f"start {(master if fault == 'kill_master' else node).name}")
    cluster.wait_for_master().query("INSERT INTO items VALUES (-1, -1, '')")
    assert count_rows(cluster) == 1 + (ROW_COUNT if fault == "kill_master" else 0)


def test_lock_timeout_ends_the_wait_for_a_load(node):
    with node.connect(autocommit=False) as loader, node.connect(options="-c lock_timeout=100") as writer:
        copy_rows(loader, "items", make_items(range(ROW_COUNT)))
        with expect_sqlstate("55P03"):
            writer.execute("INSERT INTO items (id) VALUES (-1)")
        with expect_sqlstate("55P03"), writer.transaction():
            writer.execute("INSERT INTO items (id) VALUES (-2)")
    assert node.query("SELECT count(*), min(id) FROM items") == [(ROW_COUNT, 0)]


def test_loader_that_waits_for_a_lock_of_a_waiting_write_gets_a_deadlock_error(node):
    node.query("INSERT INTO others VALUES (1)")
    with (node.connect(autocommit=False) as loader, node.connect(autocommit=False) as writer,
          ThreadPoolExecutor() as executor):
        copy_rows(loader, "items", make_items(range(ROW_COUNT)))
        writer.execute("SELECT * FROM others FOR UPDATE; INSERT INTO items (id) VALUES (-1)")
        commit = executor.submit(writer.commit)
        with expect_sqlstate("40P01"):
            loader.execute("SELECT * FROM others FOR UPDATE")
        loader.rollback()
        commit.result()
    assert node.query("SELECT id FROM items") == [(-1,)]


def test_block_writes_a_table_after_it_has_undone_its_load(cluster, node):
    with node.connect(autocommit=False) as loader:
        loader.execute("SAVEPOINT outer_savepoint; INSERT INTO others VALUES (1); SAVEPOINT before_load")
        copy_rows(loader, "items", make_items(range(ROW_COUNT)))
        loader.execute("ROLLBACK TO before_load; INSERT INTO items (id) VALUES (-1)")
        loader.execute("ROLLBACK TO outer_savepoint; INSERT INTO items (id) VALUES (-2)")
    assert cluster.query_replicas("SELECT id FROM items UNION ALL SELECT id FROM others") == [(-2,)]
