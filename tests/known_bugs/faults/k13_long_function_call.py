"""One long function call obeys statement_timeout and a cancel, and stops nobody else.

--control uses a recursive query of the same length, which has interrupt checks.
"""

import os
import threading
import time

import psycopg

from common import Cluster, Writers, make_series, run_cases


def make_expression(is_control, length=1_500_000):
    if is_control:
        return f"(SELECT count(*) FROM ({make_series(10**10)}) s)"
    return f"instr(printf('%.*c', {2 * length}, 'a'), printf('%.*c', {length}, 'a') || 'b')"


def time_statement(connection, text):
    start_time = time.monotonic()
    try:
        connection.execute(text)
        outcome = "success"
    except psycopg.Error as error:
        outcome = error.sqlstate
    return outcome, time.monotonic() - start_time


def check_timeout(is_control):
    with Cluster("--layout", "1", "--no-emulation") as cluster:
        connection = cluster.connect("a1", "-c statement_timeout=500")
        outcome, seconds = time_statement(connection, f"SELECT {make_expression(is_control, 800_000)}")
        return seconds < 3, f"with statement_timeout = 500 ms, the read gave {outcome} after {seconds:.1f} s"


def check_cancel(is_control):
    with Cluster("--layout", "1", "--no-emulation") as cluster:
        connection = cluster.connect("a1")
        threading.Timer(0.5, connection.cancel).start()
        outcome, seconds = time_statement(connection, f"SELECT {make_expression(is_control, 800_000)}")
        return seconds < 3, f"with a cancel after 500 ms, the read gave {outcome} after {seconds:.1f} s"


def check_login(is_control):
    cpu = max(os.sched_getaffinity(0))  # One CPU bounds the load on the host.
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "4GiB", command_prefix=("taskset", "-c", str(cpu))) as cluster:
        cluster.execute_sql("a1", "CREATE USER reader PASSWORD 'secret' ROLE read_only")
        connections = [psycopg.connect(cluster.nodes["a1"]["connection_string"], user="reader", password="secret",
                                       options="-c statement_timeout=15000") for _ in range(200)]
        for connection in connections:
            connection.pgconn.send_query(f"SELECT {make_expression(is_control, 200_000)}".encode())
        time.sleep(15)
        for connection in connections:
            connection.close()
        time.sleep(3)
        outcome = cluster.try_sql("a1", "SELECT 1")
        return outcome == [(1,)], f"3 s after 200 reads timed out and disconnected, a login and SELECT 1 gave {outcome} within 10 s"


def check_handover(is_control):
    with Cluster() as cluster:
        cluster.execute_sql("a1", "CREATE TABLE results (value BIGINT); CREATE TABLE receipts (amount INTEGER)")
        cluster.move_master("a1")
        with Writers(cluster, ["a1"], lambda: "SET statement_timeout = 1000; INSERT INTO receipts VALUES (1)") as writers:
            outcome = cluster.try_sql("b1", f"INSERT INTO results VALUES ({make_expression(is_control)})", "-c statement_timeout=500")
            threading.Thread(target=cluster.try_sql, args=("a1", "SELECT quorate_transfer_master('a2')"), daemon=True).start()
            start_time = time.monotonic()
            time.sleep(20)
            gap = writers.get_longest_gap(start_time, time.monotonic())
            masters = {node: status["term"] for node in cluster.nodes if (status := cluster.get_status(node)).get("role") == "master"}
            return gap < 5, (f"the long write gave {outcome}; after transfer-master, a1's client had no acknowledgement for "
                             f"{gap:.1f} s of 20, and errors {dict(writers.error_counts)}; masters by /status {masters}; "
                             f"a1's /health is 200: {cluster.fetch_http('a1', '/health') is not None}")


run_cases({"timeout": check_timeout, "cancel": check_cancel, "login": check_login, "handover": check_handover})
