"""A runaway statement, a huge result, a slow reader and a client that reads nothing each meet a limit."""

import contextlib
import select
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.sql import expect_sqlstate, make_series, receive_outcomes, send_commands
from support.waiting import wait_until

MIB = 1 << 20
ENDLESS_SERIES = make_series(2 ** 62)


@pytest.fixture
def node(start_cluster):
    return start_cluster("--layout", "1", "--no-emulation", "--memory-limit", "1GiB").nodes[0]


def select_mebibytes(count):
    return f"SELECT zeroblob({MIB}) FROM ({make_series(count)})"


def insert_mebibytes(count):
    return f"INSERT INTO blobs {select_mebibytes(count)}"


def test_huge_result_and_working_memory_are_refused(node):
    large_strings = ", ".join(f"hex(zeroblob({20 * MIB + index} + i))" for index in range(16))
    node.query("CREATE TABLE blobs (contents BLOB)")
    with node.connect() as connection:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="result exceeds the limit of 64 MiB"):
            connection.execute(f"DELETE FROM blobs; {select_mebibytes(2 ** 62)}")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="128 MiB of working memory"):
            connection.execute(f"DELETE FROM blobs; {ENDLESS_SERIES}")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="working memory"):
            connection.execute(f"SELECT length(max({large_strings})) FROM ({make_series(1)})")
        assert connection.execute("SELECT 1").fetchall() == [(1,)]
    assert node.get_metric("quorate_pool_bytes") == 0


def test_small_node_refuses_what_it_has_no_memory_for(start_cluster):
    node = start_cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB").nodes[0]
    with node.connect() as connection:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="memory_limit / 32"):
            connection.execute("SELECT length(%b)", (bytes(9 * MIB),))
        connection.execute("BEGIN; CREATE TABLE written (a INT)")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="reply size.*memory_limit / 8"):
            connection.execute(select_mebibytes(20))
        connection.rollback()
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="167772 tokens"):
            connection.execute(f"SELECT 1 IN ({'1,' * 100_000} 1)")
        assert connection.execute("SELECT length(%b)", (bytes(7 * MIB),)).fetchall() == [(7 * MIB,)]


def test_allocation_failure_that_sqlite_ignores_fails_the_statement(start_cluster):
    """json_valid must not return 0 if the document fits the limit of 32 MiB, but its parse does not."""
    node = start_cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB").nodes[0]
    node.query("CREATE TABLE verdicts (is_valid INTEGER)")
    document = """printf('"%.*c"', 17000000, 'x')"""
    assert node.query(f"SELECT unicode({document})") == [(ord('"'),)]
    query = f"SELECT json_valid({document})"
    for prefix in ("", "INSERT INTO verdicts "):
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="working memory"):
            node.query(prefix + query)
    assert node.query("SELECT count(*) FROM verdicts") == [(0,)]


def test_temporary_files_are_limited(start_cluster):
    node = start_cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB").nodes[0]
    node.query("CREATE TABLE totals (total INTEGER)")
    query = f"SELECT count(*) FROM (SELECT DISTINCT printf('%0100000d', i) FROM ({make_series(5000)}))"
    options = "-c statement_timeout=4min"  # The default time limit must not come first on a slow machine.
    with node.connect(autocommit=False, options=options) as block, node.connect(options=options) as single:
        for connection in (single, block):
            with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="temporary files.*256 MiB"):
                connection.execute(f"INSERT INTO totals {query}")
                connection.commit()
        assert single.execute(query).fetchall() == [(5000,)]  # A read has the disk quota instead.
    assert node.query("SELECT count(*) FROM totals") == [(0,)]
    assert node.get_metric("quorate_pool_bytes") == 0


def test_changed_pages_of_all_transactions_share_one_limit(node):
    node.query("CREATE TABLE blobs (contents BLOB)")
    node.query(f"CREATE PROCEDURE fill_blobs() AS $$ {insert_mebibytes(70)}; $$")
    with node.connect(autocommit=False) as block:
        block.execute(insert_mebibytes(70))
        with expect_sqlstate("53000"):
            node.query(insert_mebibytes(70))
        [(job_id,)] = node.query("SELECT enqueue('fill_blobs')")
        node.query("INSERT INTO blobs VALUES (x'00')")
        block.rollback()
    wait_until(lambda: node.query("SELECT job_state(%s)", job_id) == [("committed",)], "the job commits")
    assert node.query("SELECT count(*) FROM blobs") == [(71,)]


def test_default_time_limit_ends_runaway_writes_and_no_read(node):
    """Takes 30 s, because no setting shortens the default."""
    node.query("CREATE TABLE totals (total INTEGER)")
    query = f"SELECT count(*) FROM ({ENDLESS_SERIES})"
    with ThreadPoolExecutor() as executor, node.connect() as reader, node.connect(autocommit=False) as block:
        read = executor.submit(reader.execute, query)
        wait_until(lambda: node.query("SELECT 1 FROM pg_stat_activity WHERE query = %s", query), "it runs")
        block.execute("DELETE FROM totals")
        for write in [executor.submit(node.query, f"INSERT INTO totals {query}"),
                      executor.submit(block.execute, query)]:
            with expect_sqlstate("54000"):
                write.result()
        reader.cancel()
        with expect_sqlstate("57014"):
            read.result()


def test_slow_reader_is_paused_and_then_gets_every_reply(node):
    with node.connect() as connection:
        send_commands(connection, ["SELECT zeroblob(100000)"] * 1000)
        assert select.select([connection], [], [], 60)[0], "no reply has started"
        assert node.query("SELECT 1") == [(1,)]
        assert node.get_metric("quorate_reads_total") < 1000
        assert [outcome.sqlstate for outcome in receive_outcomes(connection, 1000)] == [None] * 1000


def test_client_that_reads_nothing_is_disconnected(node):
    with contextlib.closing(node.connect()) as connection:
        connection.execute("SET tcp_user_timeout = '200ms'")
        send_commands(connection, [select_mebibytes(30)])
        assert select.select([connection], [], [], 60)[0], "no reply has started"
        wait_until(lambda: node.get_metric("quorate_client_connections") == 0, "the client is disconnected")
        with pytest.raises(psycopg.OperationalError):
            receive_outcomes(connection, 1)


def test_clients_that_read_nothing_hold_bounded_memory(node):
    with contextlib.ExitStack() as stack:
        for _ in range(48):
            connection = node.connect()
            stack.callback(connection.close)
            send_commands(connection, [select_mebibytes(30)])
            assert select.select([connection], [], [], 60)[0], "no reply has started"
        with expect_sqlstate("53000"):
            node.query(select_mebibytes(30))
        assert node.query("SELECT 1") == [(1,)]

    def fetch_large_result():
        with contextlib.suppress(psycopg.errors.InsufficientResources):
            return node.query(select_mebibytes(30))

    assert len(wait_until(fetch_large_result, "the closed connections have released their memory")) == 30
