"""A read keeps its snapshot while checkpoints pass it, in bounded memory and within the disk quota."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.processes import get_peak_memory_bytes, has_sanitizer
from support.waiting import wait_until

LIMIT_MIB = 256
FILLER_BYTES = 900


def start_node(deploy, row_count, **keys):
    """Returns one node, whose table `accounts` has row_count rows with a total balance of 0."""
    deployment = deploy()
    deployment.set_keys(memory_limit=f"{LIMIT_MIB}MiB", **keys)
    deployment.start_nodes()
    with deployment.nodes[0].connect() as connection:
        connection.execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, filler TEXT)")
        for first_id in range(1, row_count, 2000):
            connection.execute(f"INSERT INTO accounts SELECT g, 0, repeat('x', {FILLER_BYTES})"
                               f" FROM generate_series({first_id}, {first_id + 1999}) g")
    return deployment


@contextlib.contextmanager
def run_transfers(node, row_count):
    """Moves amounts between random accounts, and deletes and inserts runs of them, until the block ends."""
    is_stopping = threading.Event()

    def write_accounts():
        generator = random.Random(1)
        with node.connect() as connection:
            while not is_stopping.is_set():
                ids = generator.sample(range(1, row_count + 1), 200)
                connection.execute("UPDATE accounts SET balance = balance + CASE WHEN id = ANY(%s) THEN 1"
                                   " ELSE -1 END WHERE id = ANY(%s)", (ids[:100], ids))
                connection.execute(f"""CREATE TABLE IF NOT EXISTS moved AS TABLE accounts LIMIT 0;
                    INSERT INTO moved SELECT * FROM accounts WHERE id BETWEEN {ids[0]} AND {ids[0] + 40};
                    DELETE FROM accounts WHERE id IN (SELECT id FROM moved);
                    INSERT INTO accounts TABLE moved; DELETE FROM moved""")

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_accounts)
        try:
            yield
        finally:
            is_stopping.set()
        writer.result()


def wait_for_spilled_pages(node, page_count):
    expected_count = node.get_metric("quorate_spilled_pages_total") + page_count
    wait_until(lambda: node.get_metric("quorate_spilled_pages_total") >= expected_count, "pages are spilled")


def test_export_and_report_see_one_snapshot_of_a_table_larger_than_memory(deploy):
    row_count = 300_000
    deployment = start_node(deploy, row_count)
    node = deployment.nodes[0]
    summary = "SELECT count(*), sum(balance), sum(balance * id) FROM accounts"
    with run_transfers(node, row_count), node.connect() as connection:
        connection.execute("BEGIN READ ONLY")
        [expected_summary] = connection.execute(summary).fetchall()
        assert expected_summary[:2] == (row_count, 0)
        exported_count = weighted_total = 0
        with connection.cursor().copy("COPY accounts TO STDOUT") as copy:
            for row in copy.rows():
                exported_count += 1
                weighted_total += int(row[0]) * int(row[1])
                if exported_count % 100_000 == 1:
                    wait_for_spilled_pages(node, 2000)
        assert (exported_count, 0, weighted_total) == expected_summary
        with connection.cursor("sorted") as cursor:
            cursor.execute("SELECT * FROM accounts ORDER BY filler, -id")
            assert [row[0] for row in cursor.fetchmany(2)] == [row_count, row_count - 1]
        assert connection.execute(summary).fetchall() == [expected_summary]
    wait_until(lambda: node.get_metric("quorate_temporary_file_bytes") == 0, "the temporary files are gone")
    process_id = deployment.get_process_id(node)
    assert has_sanitizer(process_id) or get_peak_memory_bytes(process_id) >> 20 <= LIMIT_MIB


def test_quota_ends_reads_and_no_write(deploy):
    row_count = 60_000
    node = start_node(deploy, row_count, temporary_file_limit="4MiB").nodes[0]
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match=r"temporary_file_limit \(4 MiB\)"):
        node.query("SELECT * FROM accounts ORDER BY filler")
    # With so small a quota, the writes can end any scan that runs beside them.
    with node.connect(autocommit=False) as connection:
        connection.execute("SELECT count(*) FROM accounts")
        with run_transfers(node, row_count):
            wait_until(lambda: "cancelling the reads" in node.read_log(), "the snapshot passes the quota")
            with pytest.raises(psycopg.errors.SerializationFailure, match="temporary_file_limit"):
                connection.execute("SELECT sum(balance) FROM accounts")
        connection.rollback()
        assert connection.execute("SELECT sum(balance) FROM accounts").fetchall() == [(0,)]
