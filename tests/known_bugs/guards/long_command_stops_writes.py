"""A long command delays only writes to the pages that it reads, and a read_only user delays none.

The command computes for about 6 s. Arguments select cases by name. In each case, --control leaves the trigger out:

  timeout          statement_timeout is 1.3 times the execution time; the control has none.
  quiet_start      The other writes begin after the master has executed the command; in the control, before it.
  read_only_call   A read_only user calls a procedure that only reads; the control sends its statements as a query.
  read_only_batch  A read_only user's query ends in a DELETE, which gets 42501; the control has no DELETE.
"""

import sys
import threading
import time

from common import IS_CONTROL, Cluster, Probe, run_check, try_execute

CASE_NAMES = ["timeout", "quiet_start", "read_only_call", "read_only_batch"]
EXECUTION_SECONDS = 6
MAX_GAP_SECONDS = 2
SHORT_WRITE = "INSERT INTO receipts (note) VALUES ('x')"


def make_long_query(row_count):
    return (f"WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {row_count}) "
            "SELECT count(*) FROM s")


def run_case(cluster, name):
    """Returns the longest time for which no short write committed."""
    admin = cluster.connect(cluster.find_master())
    start_time = time.monotonic()
    admin.execute(make_long_query(10_000_000))
    long_query = make_long_query(int(10_000_000 * EXECUTION_SECONDS / (time.monotonic() - start_time)))
    report = f"SELECT count(*) FROM receipts; {long_query};"
    admin.execute(f"CREATE OR REPLACE PROCEDURE report() AS $$ {report} $$")
    admin.execute(f"CREATE TABLE {name}_totals (total INTEGER)")
    if name.startswith("read_only"):
        connection = cluster.connect("b1", user="reader", password="secret")
        command = report if IS_CONTROL else "CALL report()" if name == "read_only_call" else report + "DELETE FROM receipts"
    else:
        connection = cluster.connect("b1")
        command = f"INSERT INTO {name}_totals {long_query}"
    if name == "timeout" and not IS_CONTROL:
        connection.execute(f"SET statement_timeout = {EXECUTION_SECONDS * 1300}")

    writer = None if name == "quiet_start" and not IS_CONTROL else Probe(cluster, "b1", SHORT_WRITE)
    outcomes = []
    thread = threading.Thread(target=lambda: outcomes.append(try_execute(connection, command)), daemon=True)
    thread.start()
    deadline = time.monotonic() + 60
    while writer is None and time.monotonic() < deadline:
        time.sleep(0.1)
        if admin.execute("SELECT 1 FROM quorate_statements WHERE statement LIKE 'INSERT INTO quiet_start%'").fetchall():
            writer = Probe(cluster, "b1", SHORT_WRITE)
    thread.join(60)
    success_count = writer.success_count
    while writer.success_count < success_count + 3 and time.monotonic() < deadline:
        time.sleep(0.1)
    gap_seconds = writer.stop()
    print(f"{name}: no short write committed for {gap_seconds:.1f} s; the command: {str(outcomes)[:80]}", flush=True)
    return gap_seconds


def check_short_writes():
    with Cluster("--layout", "1,1,1", "--preferred-master-site", "a") as cluster:
        admin = cluster.connect("a1")
        admin.execute("CREATE USER reader PASSWORD 'secret' ROLE read_only")
        admin.execute("CREATE TABLE receipts (id SERIAL PRIMARY KEY, note TEXT)")
        names = [argument for argument in sys.argv[1:] if argument in CASE_NAMES] or CASE_NAMES
        failed_names = [name for name in names if run_case(cluster, name) > MAX_GAP_SECONDS]
    return not failed_names, f"cases that stopped short writes for over {MAX_GAP_SECONDS} s: {failed_names}"


run_check(check_short_writes)
