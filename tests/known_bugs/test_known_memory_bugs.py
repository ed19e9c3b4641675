"""Statements that crash a node, or take it past memory_limit. Each may wait, or get an error instead."""

import contextlib
import os
import resource
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.outcomes import DISCONNECTED, get_outcome, receive_sqlstate, send_query
from support.processes import get_peak_memory_bytes, make_limit_setter
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]
MEMORY_LIMIT_MIB = 256


@pytest.fixture
def deployment(deploy):
    small_deployment = deploy()
    small_deployment.set_keys(memory_limit=f"{MEMORY_LIMIT_MIB}MiB")
    small_deployment.start_nodes()
    return small_deployment


def check_memory(deployment, text, connection_count=1, setup=None):
    """Sends text on each connection. Fails as soon as the node passes its limit, so that it grows no more."""
    [node] = deployment.nodes
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(node.connect()))
                       for _ in range(connection_count)]
        for connection in connections:
            if setup:
                connection.execute(setup)
            send_query(connection, text)

        def have_all_replied():
            connections[:] = [connection for connection in connections if not receive_sqlstate(connection, 0)]
            assert get_peak_memory_bytes(deployment.get_process_id(node)) >> 20 <= MEMORY_LIMIT_MIB
            return not connections

        wait_until(have_all_replied, "every connection has its reply", 30)


def nest_text(template, level_count):
    prefix, suffix = template.split("{}")
    return prefix * level_count + "0" + suffix * level_count


def test_nested_jsonpath_does_not_crash_the_node(deployment):
    document, path = nest_text("[{}]", 999), nest_text("$.**{last}[{}]", 165)
    with contextlib.closing(deployment.nodes[0].connect()) as connection:
        assert get_outcome(connection, f"SELECT jsonb_path_exists('{document}', '{path}')") != DISCONNECTED


def test_open_cursors_do_not_use_up_the_file_descriptors(deploy):
    deployment = deploy()
    deployment.set_keys(memory_limit="2GiB")
    [node] = deployment.nodes
    deployment.start_node(node, preexec_fn=make_limit_setter(resource.RLIMIT_NOFILE, 1024))
    wait_until(node.is_healthy, "a1 serves")
    with contextlib.closing(node.connect()) as connection, contextlib.closing(node.connect()) as writer:
        writer.execute("CREATE TABLE images (contents BYTEA)")
        for index in range(1000):
            if (get_outcome(connection, f"DECLARE c{index} CURSOR WITH HOLD FOR "
                                        "SELECT i, repeat('x', 100) FROM generate_series(1, 2000) i")
                    or get_outcome(connection, f"MOVE ALL IN c{index}")):
                break
        for _ in range(150):  # Enough for new files of the log.
            assert get_outcome(writer, "INSERT INTO images VALUES (%b)", os.urandom(1 << 20)) == []
    assert "Too many open files" not in node.read_log()


LARGE_NOTE = "(SELECT repeat('x', {}) AS note) notes"
STATEMENTS = {
    "array_to_string": "SELECT array_to_string(array_fill(NULL::text, ARRAY[8000]), '', repeat('x', 100000))",
    "percentile_disc": "SELECT percentile_disc(array_fill(0.5::float8, ARRAY[8000])) "
                       f"WITHIN GROUP (ORDER BY note) FROM {LARGE_NOTE.format(100_000)}",
    "any_value": "SELECT " + ", ".join(f"length(any_value(note || '{index}'))" for index in range(400))
                 + f" FROM {LARGE_NOTE.format(2_000_000)}",
    "jsonpath": "SELECT jsonb_path_exists(('[' || repeat('0,', 100000) || '0]')::jsonb, "
                f"'{nest_text('$[{}]', 200)}')",
    "cube": f"SELECT 1 FROM facts WHERE md5('{'x' * 10**6}') <> '' GROUP BY CUBE ({', '.join('abcdefgh')})",
    "function_argument": f"SELECT measure('{'x' * 3_000_000}')",
    "procedure_body": f"CREATE PROCEDURE run_all() AS $$ {'SELECT 1;' * 700_000} $$",
}


@pytest.mark.parametrize("name", STATEMENTS)
def test_statement_stays_within_the_memory_limit(deployment, name):
    check_memory(deployment, STATEMENTS[name], setup=f"""
        CREATE TABLE facts ({' INT, '.join('abcdefgh')} INT);
        CREATE FUNCTION measure(x TEXT) RETURNS INT LANGUAGE sql
          RETURN length(concat({', '.join('x' * 60)}))""")


def test_batch_that_reads_settings_stays_within_the_memory_limit(deployment):
    check_memory(deployment, "SELECT current_setting('app.s1'), 1;" * 10_000,
                 setup=";".join(f"SET app.s{index} = '1'" for index in range(800)))


@pytest.mark.parametrize("query, column_type, table_count", [
    ("SELECT count(*) FROM information_schema.columns WHERE table_name = 't5'", "TEXT", 300),
    ("SELECT pg_sleep(0.5), count(*) FROM t1", "NUMERIC(12,2) DEFAULT 0 CHECK (c{} >= 0)", 600)],
    ids=["catalog", "table"])
def test_reads_on_a_large_schema_stay_within_the_memory_limit(deployment, query, column_type, table_count):
    columns = ", ".join(f"c{index} {column_type.format(index)}" for index in range(20))
    for first_index in range(0, table_count, 100):
        deployment.nodes[0].query(";".join(f"CREATE TABLE t{index} ({columns})"
                                           for index in range(first_index, first_index + 100)))
    check_memory(deployment, query, connection_count=64)


def test_shared_locks_stay_within_the_memory_limit(deployment):
    [node] = deployment.nodes
    with contextlib.ExitStack() as stack:
        for _ in range(20):
            holder = stack.enter_context(contextlib.closing(node.connect()))
            get_outcome(holder, "SELECT count(pg_advisory_lock_shared(i)) FROM generate_series(1, 90000) i")
        check_memory(deployment, "SELECT count(*) FROM pg_locks")


def test_concurrent_large_copies_wait_for_memory_instead_of_being_disconnected(deployment):
    [node] = deployment.nodes
    node.query("CREATE TABLE lines (body TEXT)")

    def load_lines(_):
        with node.connect() as connection, connection.cursor().copy("COPY lines FROM STDIN") as copy:
            for _ in range(120):
                copy.write(f"{'x' * 999}\n" * 100)

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(load_lines, range(16)))
