"""No statement takes a node past memory_limit. Each case may succeed or be refused.

Each case has a cluster of its own. Arguments select cases by name. --control makes each case 100 times smaller.
"""

import sys
import threading

from common import IS_CONTROL, Cluster, encode_message, open_raw_socket, read_until_ready, run_check, try_execute

MEMORY_LIMIT_MIB = 512
MAX_RESIDENT_MIB = 1500
DIVISOR = 100 if IS_CONTROL else 1


def make_series(row_count):
    return f"WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {row_count // DIVISOR}) "


def run_simple_query(connection, query):
    raw_socket = open_raw_socket(connection)
    raw_socket.sendall(encode_message(b"Q", query.encode() + b"\0"))
    return read_until_ready(raw_socket)[-3:]


def run_refused_write(connection):
    """The column descriptions of a command's results. Every node executes it, and then refuses the DELETE."""
    return run_simple_query(
        connection, "SELECT * FROM wide a, wide b, wide c;" * (16_000 // DIVISOR) + "DELETE FROM wide")


def run_reads_without_rows(connection):
    """The column descriptions of each result."""
    return run_simple_query(connection, "SELECT * FROM wide a, wide b, wide c;" * (30_000 // DIVISOR))


def run_serial_draws_in_block(connection):
    """The sequence values that a block records."""
    connection.execute("BEGIN")
    return try_execute(connection, make_series(20_000_000) + "SELECT count(nextval('receipts_id_seq')) FROM s")


def run_repeated_parameter(connection):
    """The copies of a function's arguments."""
    return try_execute(connection, "SELECT length(concat(" + ", ".join(["%(text)s::text"] * 100) + "))",
                       {"text": "x" * (10_000_000 // DIVISOR)})


def run_star_subqueries(connection):
    """The translator's expansion of *."""
    subqueries = ", ".join(["(SELECT 1 FROM (SELECT * FROM wide) q)"] * (15_000 // DIVISOR))
    return try_execute(connection, f"SELECT 1 WHERE 1 IN ({subqueries})")


def run_repeated_show(connection):
    """The results of session statements in a simple query."""
    return run_simple_query(connection, f"SET app.value = '{'x' * 15_000}';" + "SHOW app.value;" * (30_000 // DIVISOR))


def run_unknown_counters(connection):
    """Counters of sequences that do not exist, which every node keeps in memory."""
    outcome = None
    for command_index in range(40):
        outcome = try_execute(connection, make_series(200) + "INSERT INTO wide (c0) SELECT count(quorate_nextval("
                              f"'serial_{command_index}_' || n || printf('%.*c', 100000, 'x'))) FROM s")
    return outcome


CASES = {
    "refused_write": (run_refused_write, "read_only", "1,1,1"),
    "reads_without_rows": (run_reads_without_rows, "read_only", "1"),
    "serial_draws_in_block": (run_serial_draws_in_block, "read_write", "1"),
    "repeated_parameter": (run_repeated_parameter, "read_only", "1"),
    "star_subqueries": (run_star_subqueries, "read_only", "1"),
    "repeated_show": (run_repeated_show, "read_only", "1"),
    "unknown_counters": (run_unknown_counters, "read_write", "1,1,1"),
}


def check_resident_sizes():
    failed_names = []
    for name in [argument for argument in sys.argv[1:] if argument in CASES] or CASES:
        run_case, role, layout = CASES[name]
        with Cluster("--layout", layout, memory_limit=f"{MEMORY_LIMIT_MIB}MiB",
                     max_resident_mib=MAX_RESIDENT_MIB) as cluster:
            admin = cluster.connect("a1")
            admin.execute(f"CREATE USER client PASSWORD 'secret' ROLE {role}")
            admin.execute("CREATE TABLE receipts (id SERIAL PRIMARY KEY)")
            admin.execute("CREATE TABLE wide (" + ", ".join(f"c{index} INTEGER" for index in range(200)) + ")")
            connection = cluster.connect("a1", user="client", password="secret")
            outcomes = []
            thread = threading.Thread(target=lambda: outcomes.append(run_case(connection)), daemon=True)
            thread.start()
            thread.join(60)
            peaks = cluster.peak_resident_mib
            print(f"{name} ({role}): peak MiB {peaks}; killed at {MAX_RESIDENT_MIB} MiB: {cluster.killed_nodes}; "
                  f"{str(outcomes)[:120]}", flush=True)
            if max(peaks.values()) > MEMORY_LIMIT_MIB:
                failed_names.append(name)
    return not failed_names, f"cases past the memory_limit of {MEMORY_LIMIT_MIB} MiB: {failed_names}"


run_check(check_resident_sizes)
