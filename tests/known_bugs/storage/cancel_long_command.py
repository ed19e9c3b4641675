"""A cancel request or a disconnection stops a command that is not yet in the log.

A long INSERT runs while short writes commit. It is interrupted after the master has announced it, and at least
0.5 s before it would enter the log. `--control` interrupts it during its execution.
"""

import os
import socket
import threading
import time

from common import Cluster, run_check, wait_until

LONG_INSERT = ("INSERT INTO totals WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers "
               "WHERE n < 12000000) SELECT '{}', count(*) FROM numbers")


def write_short_commands(cluster, stop_event):
    with cluster.open_connection() as connection:
        while not stop_event.wait(0.02):
            connection.execute("INSERT INTO events VALUES (1)")


def interrupt_long_insert(cluster, master, method, is_control):
    """Returns whether the INSERT took effect."""
    announcement_count = cluster.get_metric(master, "quorate_announcements_total")
    observer = cluster.open_connection(master)
    connection = cluster.open_connection(master)
    start_time = time.monotonic()
    connection.pgconn.send_query(LONG_INSERT.format(method).encode())
    connection.pgconn.flush()
    if not is_control and not wait_until(
            lambda: cluster.get_metric(master, "quorate_announcements_total") > announcement_count, 30):
        raise RuntimeError("the master did not announce the INSERT")
    execution_seconds = time.monotonic() - start_time
    if not is_control and execution_seconds < 0.6:
        raise RuntimeError(f"the INSERT took only {execution_seconds:.2f} s")
    time.sleep(0.1)
    count_query = f"SELECT count(*) FROM totals WHERE method = '{method}'"
    if observer.execute(count_query).fetchone()[0] != 0:
        raise RuntimeError("the INSERT committed before the interruption")
    if method == "cancel":
        connection.cancel()
    else:
        socket.socket(fileno=os.dup(connection.fileno())).shutdown(socket.SHUT_RDWR)
    interrupt_time = time.monotonic()
    has_committed = wait_until(lambda: observer.execute(count_query).fetchone()[0], max(8, 3 * execution_seconds))
    print(f"{method} after {interrupt_time - start_time:.2f} s:",
          f"committed {time.monotonic() - interrupt_time:.2f} s later" if has_committed else "no effect")
    return has_committed


def check_interruptions(is_control):
    with Cluster("--layout", "1,1,1", "--no-emulation", "--memory-limit", "512MiB") as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE events (n BIGINT); CREATE TABLE totals (method TEXT, total BIGINT)")
        stop_event = threading.Event()
        writer = threading.Thread(target=write_short_commands, args=[cluster, stop_event], daemon=True)
        writer.start()
        methods = [method for method in ("cancel", "disconnect")
                   if interrupt_long_insert(cluster, cluster.find_master(), method, is_control)]
        stop_event.set()
        writer.join()
        return not methods, f"the INSERT committed after: {methods}" if methods else "neither INSERT took effect"


run_check(check_interruptions)
