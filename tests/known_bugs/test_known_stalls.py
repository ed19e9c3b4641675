"""Known issues in which one statement or one fault stops other clients. A timeout here only ends a hang."""

import contextlib
import os
import resource
import socket
import subprocess
import time

import pytest

from support.cluster import BINARY, Cluster
from support.outcomes import SUCCESS, get_outcome, receive_sqlstate, send_query
from support.processes import limit_file_size, make_limit_setter
from support.sql import LARGE_SORT, TEMPORARY_FILE_LIMIT_BYTES, make_series
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]
OBSERVATION_S = 8
WRITE = "INSERT INTO receipts VALUES (1)"
DOCUMENTS = "array_fill('1'::jsonb, ARRAY[300000])"
LARGE_DOCUMENT = "to_jsonb(repeat('x', 3000000))"


@pytest.fixture
def connect():
    """A function that takes a node, and options of Node.connect. Its connections close with the test."""
    with contextlib.ExitStack() as stack:
        yield lambda node, **options: stack.enter_context(contextlib.closing(node.connect(**options)))


def start_nodes(deploy, *names, memory_limit="1GiB", **options):
    """Returns a deployment whose master is its first node. The options go to subprocess.Popen."""
    deployment = deploy(*names)
    deployment.set_keys(preferred_master_site="a", memory_limit=memory_limit)
    for node in deployment.nodes:
        deployment.start_node(node, **options)
    wait_until(lambda: Cluster.find_master(deployment.nodes) == deployment.nodes[0], "a1 is master")
    deployment.nodes[0].query("CREATE TABLE receipts (id INTEGER); CREATE TABLE results (value BIGINT)")
    return deployment


def run_query(connection, text, timeout_s=OBSERVATION_S):
    send_query(connection, text)
    return receive_sqlstate(connection, timeout_s)


def get_max_term(nodes):
    return max(node.get_status().get("term", 0) for node in nodes)


def test_handover_beside_a_write_that_has_timed_out_stops_no_other_write(deploy, connect):
    deployment = start_nodes(deploy, "a1", "b1", "c1")
    master, follower, _ = deployment.nodes
    writer = connect(follower)
    run_query(connect(master, options="-c statement_timeout=3s"),
              f"INSERT INTO results VALUES (array_position({DOCUMENTS}, {LARGE_DOCUMENT}))", 10)
    subprocess.run([BINARY, "transfer-master", "--config", deployment.config_file, "--to", "b1"], timeout=20)
    assert run_query(writer, WRITE) == SUCCESS


def test_write_with_many_temporary_files_stops_no_other_write(deploy, connect):
    limit_setter = make_limit_setter(resource.RLIMIT_NOFILE, 1024)
    master, *followers = start_nodes(deploy, "a1", "b1", "c1", preexec_fn=limit_setter).nodes
    master.query("CREATE TABLE notes AS SELECT repeat('x', 900) || generate_series(1, 200) AS note")
    writer, counter = connect(master), connect(master)
    for node in followers * 300:
        connect(node)
    counts = ", ".join(f"count(DISTINCT note || '{index}') AS c{index}" for index in range(800))
    run_query(counter, f"CREATE TABLE counts AS SELECT {counts} FROM notes")
    assert run_query(writer, WRITE) == SUCCESS


def test_followers_without_temporary_space_stop_no_other_write_silently(deploy, connect):
    deployment = start_nodes(deploy, "a1", "b1", "c1", memory_limit="512MiB")
    master, *followers = deployment.nodes
    writer = connect(master)
    with contextlib.ExitStack() as stack:
        for node in followers:
            stack.enter_context(limit_file_size(deployment.get_process_id(node), TEMPORARY_FILE_LIMIT_BYTES))
        send_query(connect(master), f"INSERT INTO results {LARGE_SORT}")
        wait_until(lambda: all("I/O error" in node.read_log() for node in followers), "the sort fails", 25)
        assert (run_query(writer, WRITE) == SUCCESS
                or any(node.get_status().get("alarm") for node in deployment.nodes))


def test_long_queue_for_one_row_leaves_the_master_in_place(deploy, connect, request):
    waiter_count, holder_count = 3000, 100
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    request.addfinalizer(lambda: resource.setrlimit(resource.RLIMIT_NOFILE, limits))
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    nodes = start_nodes(deploy, "a1", "b1", "c1").nodes
    nodes[0].query("CREATE TABLE accounts (id INTEGER PRIMARY KEY);"
                   f"INSERT INTO accounts SELECT generate_series(0, {holder_count})")
    lock = "SELECT * FROM accounts WHERE id = {} FOR NO KEY UPDATE"
    first_holder, *holders = (connect(nodes[0]) for _ in range(holder_count + 1))
    for row_id, holder in enumerate([first_holder, *holders]):
        holder.execute(f"BEGIN; {lock.format(row_id)}")
    for index, row_id in enumerate([0] * waiter_count + list(range(1, holder_count + 1))):
        send_query(connect(nodes[index % 3]), f"BEGIN; {lock.format(row_id)}")
    wait_until(lambda: nodes[0].get_metric("quorate_lock_waiters") == waiter_count + holder_count,
               "all blocks wait", 5)
    term = get_max_term(nodes)
    for holder in holders:
        send_query(holder, lock.format(0))
    time.sleep(OBSERVATION_S)
    assert get_max_term(nodes) == term


def test_reads_of_pg_stat_activity_beside_many_locks_leave_the_master_in_place(deploy, connect):
    nodes = start_nodes(deploy, "a1", "b1", "c1").nodes
    for index in range(5):
        connect(nodes[1]).execute(f"SELECT count(pg_advisory_lock({index} * 90000 + i)) "
                                  "FROM generate_series(1, 90000) i")
    term = get_max_term(nodes)
    pollers = [connect(nodes[0]) for _ in range(32)]
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        for poller in pollers:
            send_query(poller, "SELECT count(*) FROM pg_stat_activity")
        wait_until(lambda: all([receive_sqlstate(poller, 0) for poller in pollers]), "all have a reply", 20)
        assert get_max_term(nodes) == term


@pytest.mark.parametrize("query", [
    f"SELECT array_position({DOCUMENTS}, {LARGE_DOCUMENT})", f"SELECT ARRAY[{LARGE_DOCUMENT}] && {DOCUMENTS}",
    "SELECT " + ", ".join(f"set_config('app.tag', '{index}', false)" for index in range(30_000))],
    ids=["array_position", "array_overlap", "set_config"])
def test_statement_ends_after_its_timeout(deploy, connect, query):
    [node] = start_nodes(deploy).nodes
    assert run_query(connect(node, options="-c statement_timeout=1s"), query) is not None


@pytest.mark.parametrize("query", [
    "SELECT count(*) FROM pg_stat_activity", "SELECT pg_terminate_backend({})",
    f"SELECT count(*) FROM ({make_series(300_000)}) numbers"], ids=["activity", "termination", "report"])
def test_endless_reads_of_one_user_stop_no_read_of_another(deploy, connect, query):
    [node] = start_nodes(deploy).nodes
    node.query("CREATE USER guest PASSWORD 'secret' ROLE none")
    guests = [connect(node, user="guest", password="secret") for _ in range(64)]
    for guest in guests:
        send_query(guest, "SELECT pg_sleep(600)")
    time.sleep(2)
    assert run_query(connect(node), query.format(guests[0].info.backend_pid), 5) == SUCCESS


def test_slow_blocks_stop_no_short_statement(deploy, connect):
    [node] = start_nodes(deploy).nodes
    client = connect(node)
    others = [connect(node) for _ in range(800)]
    for other in others:
        other.execute("BEGIN")
    for other in others:
        send_query(other, "SELECT pg_sleep(60)")
    for _ in range(20):
        time.sleep(0.1)
        assert run_query(client, "SELECT 1", 3) == SUCCESS


def test_unread_replies_of_one_user_refuse_no_reply_of_another(deploy, connect):
    [node] = start_nodes(deploy, memory_limit="512MiB").nodes
    node.query("CREATE USER guest PASSWORD 'secret' ROLE none")
    for _ in range(7):
        guest = connect(node, user="guest", password="secret")
        with socket.socket(fileno=os.dup(guest.fileno())) as duplicate:
            duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        send_query(guest, "SELECT repeat('x', 8000000)")
        time.sleep(0.2)
    wait_until(lambda: run_query(connect(node), "SELECT repeat('y', 12000000)") == SUCCESS,
               "the other user gets its reply", 3)


def test_long_write_delays_no_write_to_a_table_that_it_has_read(deploy, connect):
    [node] = start_nodes(deploy).nodes
    send_query(connect(node), "INSERT INTO results SELECT length(pg_sleep(4 + 0 * count(*))) FROM receipts")
    writer = connect(node, options="-c statement_timeout=2s")
    for _ in range(100):
        time.sleep(0.1)
        assert run_query(writer, WRITE) == SUCCESS


def test_large_write_on_a_slow_link_delays_no_later_write(start_cluster, connect):
    cluster = start_cluster("--layout", "1,1,1", "--bandwidth-mbit", "10", "--preferred-master-site", "a",
                            needs_emulation=True)
    master = cluster.wait_for_master_in("a")
    master.query("CREATE TABLE receipts (id INTEGER); CREATE TABLE images (contents BYTEA)")
    uploader, writer = connect(master), connect(master)
    uploader.pgconn.nonblocking = 0
    uploader.pgconn.send_query_params(b"INSERT INTO images VALUES ($1)", [os.urandom(7 << 20)], None, [1])
    time.sleep(1)
    writer.execute(WRITE)
    assert receive_sqlstate(uploader, 0.5) is None, "the small write has waited for the large one"


def test_site_keeps_serving_after_its_round_trip_has_grown(start_cluster, connect):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", "--far-round-trip-ms", "10",
                            needs_emulation=True)
    master = cluster.wait_for_master_in("a")
    master.query("CREATE TABLE images AS SELECT zeroblob(1) AS contents")
    uploader, reader = connect(master), connect(cluster.get_node("c1"))

    def upload_images(duration_s):
        start_time = time.monotonic()
        for index in range(duration_s * 20):  # 5 MB a second.
            uploader.execute("UPDATE images SET contents = %b", [os.urandom(250_000)])
            time.sleep(max(0, start_time + index / 20 - time.monotonic()))

    upload_images(8)
    for site in "ab":
        cluster.control(f"link {site} c --delay-ms 100")
    for _ in range(3):
        send_query(reader, "SELECT count(*) FROM images")
        upload_images(6)
        assert receive_sqlstate(reader, 10) == SUCCESS


def test_schema_of_many_tables_is_dropped_within_a_timeout_that_its_creation_meets(deploy, connect):
    [node] = start_nodes(deploy).nodes
    connection = connect(node, options="-c statement_timeout=8s")
    connection.execute("CREATE SCHEMA tenant; CREATE TABLE tenant.parents (id INTEGER PRIMARY KEY)")
    connection.execute(";".join(f"CREATE TABLE tenant.t{index} (id INTEGER REFERENCES tenant.parents)"
                                for index in range(1500)))
    assert get_outcome(connection, "DROP SCHEMA tenant CASCADE") == []


HUNG_OPEN_SOURCE = b"""
    #define _GNU_SOURCE
    #include <string.h>
    #include <sys/prctl.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    enum { kCreateFlag = 0100, kWorkingDirectory = -100 };
    int open(const char* path, int flags, int mode) {
      char thread_name[16] = "";
      prctl(PR_GET_NAME, thread_name);
      while (strstr(thread_name, "rocksdb:low") && strstr(path, ".sst") && !(flags & kCreateFlag)) pause();
      return syscall(SYS_openat, kWorkingDirectory, path, flags, mode);
    }
    int open64(const char*, int, int) __attribute__((alias("open")));"""


def test_compaction_that_hangs_in_open_stops_no_write(deploy, connect, tmp_path):
    library = tmp_path / "hung_open.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"],
                   input=HUNG_OPEN_SOURCE, check=True)
    [node] = start_nodes(deploy, memory_limit="256MiB", env={**os.environ, "LD_PRELOAD": str(library)}).nodes
    connection = connect(node)
    connection.execute("CREATE PROCEDURE reject(image BYTEA) AS $$ SELECT fail('rejected') $$")
    for _ in range(1000):
        assert run_query(connection, "SELECT enqueue('reject', randomblob(250000))") == SUCCESS
