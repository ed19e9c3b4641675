"""An idle block of a dropped read_only user must not stop other nodes' writes and jobs.

The block is on the master, and has fetched the first row of a few large results, as a driver's fetch size does.
--control rolls the block back.
"""

import re
import struct
import time

from common import (IS_CONTROL, MIB, Cluster, encode_message, open_raw_socket, read_until_ready, run_check,
                    try_execute)

WORKING_MEMORY_BYTES = 64 * MIB  # An eighth of memory_limit.
BYTES_PER_ROW = 88
TIMEOUT_SECONDS = 70


def make_series(row_count):
    return f"WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {row_count}) "


def get_used_working_bytes(cluster, node_name):
    match = re.search(r'quorate_pool_bytes{pool="working"} (\S+)', cluster.fetch_path(node_name, "/metrics"))
    return float(match.group(1))


def fetch_first_row(raw_socket, portal_name, query):
    raw_socket.sendall(
        encode_message(b"P", b"\0" + query.encode() + b"\0\0\0") + encode_message(b"B", portal_name + b"\0" * 8) +
        encode_message(b"E", portal_name + b"\0" + struct.pack("!i", 1)) + encode_message(b"S"))
    read_until_ready(raw_socket)


def check_writes_and_jobs():
    with Cluster("--layout", "1,1,1", "--preferred-master-site", "a") as cluster:
        master = cluster.find_master()
        admin = cluster.connect("c1")
        admin.execute("CREATE USER reader PASSWORD 'secret' ROLE read_only")
        admin.execute("CREATE TABLE receipts (id SERIAL PRIMARY KEY, amount INTEGER)")
        admin.execute(f"CREATE PROCEDURE rebuild() AS $$ {make_series(20_000)} "
                      "INSERT INTO receipts (amount) SELECT n FROM s ORDER BY -n; $$")

        reader = cluster.connect(master, user="reader", password="secret")
        reader.execute("SET idle_in_transaction_session_timeout = 0")
        reader.execute("BEGIN")
        raw_socket = open_raw_socket(reader)
        for exponent in range(19, 11, -1):
            if get_used_working_bytes(cluster, master) + (2 ** exponent + 700) * BYTES_PER_ROW < WORKING_MEMORY_BYTES:
                fetch_first_row(raw_socket, b"portal%d" % exponent, make_series(2 ** exponent + 1) + "SELECT n FROM s")
        if IS_CONTROL:
            reader.execute("ROLLBACK")
        admin.execute("DROP USER reader")

        job_id = admin.execute("SELECT enqueue('rebuild')").fetchone()[0]
        start_time = time.monotonic()
        while True:
            time.sleep(1)
            sqlstate, _ = try_execute(admin, "INSERT INTO receipts (amount) VALUES " + ", ".join(["(1)"] * 500))
            state = admin.execute("SELECT job_state(%s)", [job_id]).fetchone()[0]
            elapsed_seconds = time.monotonic() - start_time
            has_progress = sqlstate is None and state != "pending"
            if has_progress or elapsed_seconds > TIMEOUT_SECONDS:
                return has_progress, (f"after {elapsed_seconds:.0f} s the job is {state}, and an INSERT of 500 rows at "
                                      f"another node gives {sqlstate or 'no error'}")


run_check(check_writes_and_jobs)
