"""Caches and copies count toward memory_limit, and a node serves again once the load has ended."""

import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.processes import get_peak_memory_bytes, has_sanitizer
from support.sql import expect_sqlstate, make_series
from support.waiting import wait_until

LIMIT_MIB = 256


def try_block(node):
    with contextlib.suppress(psycopg.errors.InsufficientResources), node.connect() as connection:
        return connection.execute("BEGIN; SELECT 1")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--layout", "1", "--no-emulation", "--memory-limit", f"{LIMIT_MIB}MiB")


@pytest.fixture
def node(cluster):
    """Checks after the test that the node stayed within its limit, and accepts a block."""
    yield cluster.nodes[0]
    process_id = cluster.get_process_id(cluster.nodes[0])
    if not has_sanitizer(process_id):
        assert get_peak_memory_bytes(process_id) >> 20 <= LIMIT_MIB
        wait_until(lambda: try_block(cluster.nodes[0]), "the node accepts a block")


def run_clients(node, client_count, run_client):
    def connect_and_run(index):
        with node.connect() as connection:
            run_client(connection, index)

    with ThreadPoolExecutor(client_count) as executor:
        list(executor.map(connect_and_run, range(client_count)))


def execute_with_retries(connection, text, parameters=None):
    def try_statement():
        with contextlib.suppress(psycopg.errors.InsufficientResources):
            return connection.execute(text, parameters)

    return wait_until(try_statement, "the statement finds memory")


def test_plans_of_many_large_writes(node):
    node.query("CREATE TABLE wide (" + ", ".join(f"c{index} INTEGER" for index in range(1000)) + ")")

    def copy_wide_rows(connection, _):
        for index in range(200):
            query = " UNION ALL ".join(["SELECT * FROM wide"] * 40)
            execute_with_retries(connection, f"INSERT INTO wide {query} WHERE c0 = %s + {index}", [1])

    run_clients(node, 2, copy_wide_rows)


def test_plans_of_idle_connections_are_released(cluster, node):
    if has_sanitizer(cluster.get_process_id(node)):
        pytest.skip("MemoryGuard needs the allocator that a sanitizer replaces")
    node.query("CREATE TABLE wide (" + ", ".join(f"c{index} INTEGER" for index in range(200)) + ")")
    half_share_bytes = (LIMIT_MIB << 20) // 64
    has_many_plans = threading.Event()

    def compile_queries(connection, _):
        def try_exceed_half_share():
            for index in range(20):
                query = f"SELECT * FROM wide a, wide b WHERE a.c0 = %s + {index}"
                execute_with_retries(connection, query, [1])
            if node.get_metric("quorate_plan_bytes") > half_share_bytes:
                has_many_plans.set()
            return has_many_plans.is_set()

        wait_until(try_exceed_half_share, "the plans exceed half of their share")

    run_clients(node, 24, compile_queries)
    wait_until(lambda: node.get_metric("quorate_plan_bytes") <= half_share_bytes, "the plans are released")


def test_large_regular_expressions(node):
    def match_names(connection, _):
        for length in range(248, 256):
            query = rf"SELECT 'José' ~ '^\w{{1,{length}}}$', 'José' ~ '^\w{{1,3}}$'"
            assert execute_with_retries(connection, query).fetchall() == [(True, False)]

    run_clients(node, 12, match_names)


def test_temporary_tables_spill_to_files(node):
    row_count = 12_000
    node.query(f"CREATE TABLE notes AS SELECT printf('%0100d', i) AS note FROM ({make_series(row_count)})")
    counts = ", ".join(f"count(DISTINCT note || '{index}')" for index in range(140))
    assert node.query(f"SELECT {counts} FROM notes") == [(row_count,) * 140]


LARGE_TEXT = "printf('%.*c', 5000000, 'x')"
OVERSIZED_QUERIES = {
    "arguments": f"SELECT length(concat({', '.join(['t'] * 100)})) FROM texts",
    "star_columns": f"SELECT 1 IN ({', '.join(['(SELECT 1 FROM (SELECT * FROM wide) q)'] * 3000)})",
    "recorded_draws": f"SELECT count(nextval('texts_id_seq')) FROM ({make_series(6_000_000)})",
}


@pytest.mark.parametrize("name", OVERSIZED_QUERIES)
def test_statement_past_its_working_memory(node, name):
    node.query("CREATE TABLE wide (" + ", ".join(f"c{index} INTEGER" for index in range(1000)) + ");"
               f"CREATE TABLE texts (id SERIAL, t TEXT); INSERT INTO texts (t) VALUES ({LARGE_TEXT})")
    with node.connect(autocommit=False) as connection, expect_sqlstate("54000"):
        connection.execute(OVERSIZED_QUERIES[name])


GROWING_VALUES = {
    "replace": ("length(replace(%s, '0', %s))", ["0" * 10_000, "x" * 10_000]),
    "format": ("length(format('%60000000s', 'x'))", None),
    "jsonb_numbers": ("%s::jsonb ->> 0", [f"[{'1e1999,' * 100_000}1]"]),
    "jsonb_members": ("replace(%s, 'x', %s)::jsonb ->> ''", ["{" + "x" * 2200 + '"":1}', '"":1,' * 1000]),
    "randomblob": ("length(randomblob(60000000))", None),
    "array": ("'a' = ANY(%s::text[])", [f"{{{'b,' * 990_000}b}}"]),
}


@pytest.mark.parametrize("name", GROWING_VALUES)
def test_value_counts_while_it_grows(node, name):
    expression, parameters = GROWING_VALUES[name]

    def compute_value(connection, _):
        with expect_sqlstate("54000", "53000"):
            connection.execute(f"SELECT {expression}", parameters)

    run_clients(node, 4 if name == "jsonb_members" else 12, compute_value)


def test_object_with_many_keys_fits_up_to_the_size_of_a_command(node):
    document = json.dumps(dict.fromkeys(range(600_000), 1))
    assert node.query("SELECT length(%s::jsonb::text)", document) == [(len(document),)]


def test_read_set_of_records_counts_as_working_memory(node):
    node.query("CREATE TABLE results (value BIGINT)")
    with node.connect(options="-c statement_timeout=1h") as connection, expect_sqlstate("54000"):
        connection.execute(f"INSERT INTO results SELECT count(job_state(i)) FROM ({make_series(1_500_000)})")
