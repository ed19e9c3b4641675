"""Whatever clients ask for, the peak resident size of every node stays within memory_limit.

QUORATE_TEST_MEMORY_LIMIT_MIB scales the tests to another limit than the smallest.
"""

import collections
import contextlib
import os
import select
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.cluster import Cluster
from support.processes import get_peak_memory_bytes, has_sanitizer, suspend_thread_at_file_creation
from support.protocol import make_query, open_session_socket, read_messages
from support.sql import expect_sqlstate, make_series, send_commands
from support.waiting import wait_until

MIB = 1 << 20
LIMIT_MIB = int(os.environ.get("QUORATE_TEST_MEMORY_LIMIT_MIB", 256))
# Requests that one client at a time can make.
COMMAND_MIB = min(LIMIT_MIB // 32, 64) - 1
RESULT_MIB = min(LIMIT_MIB // 16, 64) - 1
OVERLAY_MIB = (LIMIT_MIB - 160) // 10
CLIENT_COUNT = 16


def select_mebibytes(count):
    return f"SELECT zeroblob({MIB}) FROM ({make_series(count)})"


def read_large_blobs(connection):
    assert len(connection.execute(select_mebibytes(RESULT_MIB)).fetchall()) == RESULT_MIB


def read_many_integers(connection):
    row_count = RESULT_MIB * MIB // 100
    assert connection.execute(make_series(row_count)).rowcount == row_count


def read_endless_result(connection):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute(f"DELETE FROM numbers WHERE number < 0; {make_series(2**62)}")


def read_result_larger_than_memory(connection):
    with connection.cursor().copy(f"COPY ({select_mebibytes(LIMIT_MIB // 2)}) TO STDOUT") as copy:
        assert sum(1 for _ in copy) == LIMIT_MIB // 2


def sort_rows(connection):
    connection.execute("SET statement_timeout = '4min'")  # Under ThreadSanitizer it exceeds the default.
    rows = f"SELECT printf('%0100000d', -i) AS digits FROM ({make_series(LIMIT_MIB * 2)})"
    query = f"SELECT count(*) FROM (SELECT digits FROM ({rows}) ORDER BY 1 OFFSET 1)"
    assert connection.execute(query).fetchall() == [(LIMIT_MIB * 2 - 1,)]


def write_many_pages(connection):
    connection.execute(f"INSERT INTO blobs {select_mebibytes(OVERLAY_MIB)}")


def write_many_pages_in_block(connection):
    with connection.transaction():
        write_many_pages(connection)


def write_with_large_result(connection):
    connection.execute(f"INSERT INTO blobs SELECT x'00' FROM ({make_series(RESULT_MIB)})"
                       f" RETURNING zeroblob({MIB})")


def write_large_parameter(connection):
    connection.execute("INSERT INTO blobs VALUES (%b)", (os.urandom(COMMAND_MIB * MIB),))


def write_many_literals(connection):
    connection.execute("INSERT INTO numbers VALUES " + ",".join(["(1)"] * min(LIMIT_MIB * 100, 400_000)))


def read_with_many_tokens(connection):
    query = "SELECT 1 IN (" + ",".join(["1"] * min(LIMIT_MIB * 250, 900_000)) + ")"
    assert connection.execute(query).fetchall() == [(True,)]


def copy_rows(connection):
    with connection.cursor().copy("COPY texts FROM STDIN") as copy:
        for _ in range(COMMAND_MIB * 16):
            copy.write(os.urandom(MIB // 32).hex() + "\n")


REQUESTS = [read_large_blobs, read_many_integers, read_endless_result,
            read_result_larger_than_memory, sort_rows, write_many_pages,
            write_many_pages_in_block, write_with_large_result, write_large_parameter, write_many_literals,
            read_with_many_tokens, copy_rows]


def try_request(node, request):
    """Returns False after an error that allows a retry."""
    try:
        with contextlib.closing(node.connect()) as connection:
            request(connection)
    except psycopg.Error as error:
        # None is a connection that the node closed with 53000 while the client was still sending.
        if error.sqlstate not in ("53000", "40001", "40003", "57P03", None):
            raise
        return False
    return True


def run_request(node, request):
    wait_until(lambda: try_request(node, request), f"{request.__name__} succeeds")


def run_concurrently(nodes, requests):
    with ThreadPoolExecutor(len(requests)) as executor:
        list(executor.map(try_request, nodes * len(requests), requests))


@pytest.fixture
def cluster(start_cluster):
    """Three nodes with full page caches. Checks their peak memory after the test."""
    cluster = start_cluster("--layout", "1,1,1", "--no-emulation", "--memory-limit", f"{LIMIT_MIB}MiB")
    process_ids = {node.name: cluster.get_process_id(node) for node in cluster.nodes}
    cluster.nodes[0].query("CREATE TABLE blobs (contents BLOB); CREATE TABLE texts (contents TEXT);"
                           "CREATE TABLE numbers (number INTEGER)")
    for _ in range(7):
        run_request(cluster.nodes[0], write_many_pages)
    yield cluster
    counts = " UNION ALL ".join(f"SELECT count(*) FROM {table}" for table in ("blobs", "texts", "numbers"))
    for node in cluster.nodes:
        run_request(node, lambda connection: connection.execute(counts))
    cluster.query_replicas(counts)
    peaks_mib = {name: get_peak_memory_bytes(process_id) // MIB for name, process_id in process_ids.items()}
    print("peak MiB:", peaks_mib)
    if not has_sanitizer(process_ids["a1"]):
        assert max(peaks_mib.values()) <= LIMIT_MIB, peaks_mib


@pytest.mark.parametrize("request_", REQUESTS)
def test_many_clients_make_the_same_large_request(cluster, request_):
    run_concurrently(cluster.nodes[-1:], [request_] * CLIENT_COUNT)
    run_request(cluster.nodes[-1], request_)


def test_clients_of_all_nodes_mix_large_requests(cluster):
    run_concurrently(cluster.nodes, REQUESTS * len(cluster.nodes) * 2)


def test_clients_of_all_nodes_send_the_largest_commands(cluster):
    run_concurrently(cluster.nodes, [write_large_parameter, copy_rows] * CLIENT_COUNT)


def get_follower(cluster):
    master = cluster.wait_for_master()
    return next(node for node in cluster.nodes if node != master)


def pipeline_unread_calls(node, result_sizes):
    """Reads no reply until the node has stopped committing. Returns the count of each type of reply."""
    node.query("CREATE PROCEDURE get_blob(size INTEGER) AS $$"
               " INSERT INTO numbers VALUES (1); SELECT zeroblob(:size) $$")
    packet = b"".join(make_query(f"CALL get_blob({size})") for size in result_sizes)
    counts = collections.Counter()
    with open_session_socket(node.connection_string) as client, ThreadPoolExecutor(1) as executor:
        executor.submit(client.sendall, packet)
        last_index = None
        while last_index != (last_index := node.get_status().get("commit_index", last_index)):
            time.sleep(1)
        for message_type, _ in read_messages(client.makefile("rb")):
            counts[message_type] += 1
            if counts["Z"] == len(result_sizes):
                break
    assert counts["C"] + counts["40003"] + counts["53000"] == len(result_sizes), counts
    assert node.query("SELECT count(*) FROM numbers") == [(counts["C"] + counts["40003"],)]
    return counts


def test_slow_reader_of_pipelined_calls_gets_every_result(cluster):
    call_count = LIMIT_MIB * 8
    assert pipeline_unread_calls(get_follower(cluster), [200_000] * call_count)["D"] == call_count


@pytest.mark.parametrize("get_node", [get_follower, Cluster.wait_for_master])
def test_results_of_pipelined_calls_grow_suddenly(cluster, get_node):
    pipeline_unread_calls(get_node(cluster), [1] * 2000 + [200_000] * LIMIT_MIB * 8)


def test_many_clients_read_no_replies_of_medium_size(cluster):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(open_session_socket(cluster.nodes[0].connection_string))
                   for _ in range(150)]
        for client in clients:
            client.sendall(make_query("SELECT zeroblob(100000)") * 60)
        for client in clients:
            assert client.recv(1)
        assert cluster.nodes[0].query("SELECT 1") == [(1,)]


def test_clients_send_many_short_statements(cluster):
    def run_short_statements(connection):
        with contextlib.suppress(psycopg.errors.ProgramLimitExceeded):
            connection.execute("SELECT 1;" * statement_count)

    for statement_count in (LIMIT_MIB * 50, 250_000, COMMAND_MIB * MIB // 9):
        run_concurrently(cluster.nodes[-1:], [run_short_statements] * 8)


@pytest.mark.parametrize("job_count, argument_mib", [(300, 1), (150, 4)])
def test_large_failed_jobs_are_listed(cluster, job_count, argument_mib):
    node = cluster.wait_for_master()
    enqueue = f"SELECT enqueue('refuse_blob', zeroblob({argument_mib * MIB}))"
    node.query("CREATE PROCEDURE refuse_blob(contents BLOB) AS $$ SELECT fail('refused') $$")
    job_ids = []
    for _ in range(job_count):
        run_request(node, lambda client: job_ids.extend(client.execute(enqueue).fetchone()))
    for job_id in job_ids:
        wait_until(lambda: node.query("SELECT job_state(%s)", job_id) == [("failed",)], "the job has failed")

    def check_value(query, expected):
        def read_value(connection):
            assert connection.execute(query).fetchall() == [(expected,)]

        run_request(node, read_value)

    check_value("SELECT state FROM quorate_jobs LIMIT 1", "failed")
    check_value("SELECT delete_job(id) FROM quorate_jobs LIMIT 1 WITH (request_id = 'delete')", True)
    check_value("SELECT count(*) FROM quorate_jobs", job_count - 1)
    joined_views = ", ".join(f"quorate_jobs AS j{index}" for index in range(40))
    with expect_sqlstate("54000", "53000"):
        node.query(f"SELECT 1 FROM {joined_views} LIMIT 1")
    run_concurrently([node], [lambda client: client.execute("SELECT id FROM quorate_jobs")] * CLIENT_COUNT)


@pytest.mark.parametrize("argument_mib", [4, min(COMMAND_MIB, 15)])
def test_large_jobs_fail_while_compactions_lag(cluster, argument_mib):
    master, job_count = cluster.wait_for_master(), 30
    master.query("CREATE PROCEDURE refuse_blob(contents BLOB) AS $$ SELECT fail('refused') $$")
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes:
            stack.enter_context(suspend_thread_at_file_creation(cluster.get_process_id(node), "rocksdb:low"))
        for _ in range(job_count):
            run_request(master, lambda client: client.execute(
                f"SELECT enqueue('refuse_blob', zeroblob({argument_mib * MIB}))"))
            wait_until(lambda: master.get_status().get("pending_job_count") == 0, "the job has failed")
        for node in cluster.nodes:
            run_request(node, lambda client: client.execute("SELECT id FROM quorate_jobs"))
    assert cluster.query_replicas("SELECT count(*) FROM quorate_jobs") == [(job_count,)]


@pytest.mark.parametrize("job_count, argument_bytes", [(1, 2 * MIB), (100, MIB), (2_000_000, 1)])
def test_clients_queue_many_bytes_of_jobs(cluster, job_count, argument_bytes):
    def queue_jobs(connection):
        with contextlib.suppress(psycopg.errors.ProgramLimitExceeded):
            connection.execute(f"SELECT count(enqueue('ignore_blob', zeroblob({argument_bytes})))"
                               f" FROM ({make_series(job_count)})")

    node = cluster.wait_for_master()
    node.query("CREATE PROCEDURE ignore_blob(contents BLOB) AS $$ SELECT 1 $$")
    for _ in range(3):
        run_concurrently(cluster.nodes, [queue_jobs] * CLIENT_COUNT)
    wait_until(lambda: node.get_status().get("pending_job_count") == 0, "all jobs have finished")


def test_kernel_cannot_refill_returned_memory(start_cluster):
    """While a process may use huge pages, the kernel merges its sparse pages into resident huge ones."""
    cluster = start_cluster("--layout", "1", "--memory-limit", "512MiB")
    node, process_id = cluster.nodes[0], cluster.get_process_id(cluster.nodes[0])
    if has_sanitizer(process_id):
        pytest.skip("a sanitizer replaces the allocator")
    node.query("CREATE TABLE blobs (contents BLOB)")

    def has_returned_memory():
        run_concurrently([node], [write_many_pages, read_large_blobs, write_large_parameter] * 5)
        return node.get_metric("quorate_memory_purges_total") > 0

    wait_until(has_returned_memory, "the node has returned memory to the kernel")
    assert "THP_enabled:\t1" not in Path(f"/proc/{process_id}/status").read_text()


def test_clients_read_no_replies(cluster):
    with contextlib.ExitStack() as stack:
        for index in range(200):
            connection = stack.enter_context(contextlib.closing(cluster.nodes[0].connect()))
            send_commands(connection, [select_mebibytes(RESULT_MIB if index < 16 else 1)] * 8)
            assert select.select([connection], [], [], 60)[0], "no reply has started"
        assert cluster.nodes[0].query("SELECT 1") == [(1,)]


def test_many_blocks_stay_open(cluster):
    query = "SELECT instr(contents, x'01') FROM blobs WHERE rowid = 1"  # It fills SQLite's cache.
    with contextlib.ExitStack() as stack:
        for _ in range(300):
            connection = stack.enter_context(contextlib.closing(cluster.nodes[0].connect(autocommit=False)))
            with contextlib.suppress(psycopg.errors.InsufficientResources):
                connection.execute(query)
        assert cluster.nodes[0].query("SELECT 1") == [(1,)]


def test_follower_catches_up_on_large_commands(cluster):
    master = cluster.wait_for_master()
    follower = next(node for node in cluster.nodes if node != master)
    cluster.control(f"pause {follower.name}")
    for index in range(16):
        master.query(f"CREATE TABLE t{index} (contents BLOB)")
    for index in range(16):
        run_request(master, lambda connection: connection.execute(
            f"INSERT INTO t{index} {select_mebibytes(OVERLAY_MIB)}"))
    cluster.control(f"resume {follower.name}")
