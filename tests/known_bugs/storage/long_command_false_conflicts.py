"""A long command delays only the writes to pages that it reads.

A batch with request IDs runs for about 4 s, and reads only its own table. Other connections write other tables, also
with request IDs. `--control` omits the request IDs of the long batch.
"""

import threading
import time
import uuid

from common import Cluster, run_check

TARGET_EXECUTION_SECONDS = 4
NUMBERS = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {})"


def add_request_ids(statements):
    return [f"{statement} WITH (request_id = '{uuid.uuid4()}')" for statement in statements]


def measure_command(connection, statements):
    start_time = time.monotonic()
    connection.execute("; ".join(statements))
    return time.monotonic() - start_time


def make_long_batch(row_count):
    return ["INSERT INTO totals VALUES (0)"] * 300 + [
        f"INSERT INTO totals {NUMBERS.format(row_count)} SELECT count(*) FROM numbers"]


def write_accounts(cluster, stop_event):
    with cluster.open_connection() as connection:
        while not stop_event.is_set():
            measure_command(connection, add_request_ids(
                ["UPDATE accounts SET balance = balance + 1"] + ["UPDATE accounts SET balance = 0 WHERE id = 1"] * 20))


def measure_inserts(cluster, stop_event, latencies):
    with cluster.open_connection() as connection:
        while not stop_event.wait(0.02):
            latencies.append(measure_command(connection, ["INSERT INTO events VALUES (1)"]))


def check_unrelated_latency(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", "256MiB") as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE TABLE totals (total BIGINT);
            CREATE TABLE events (n BIGINT);
            CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance BIGINT, padding TEXT);
            INSERT INTO accounts {NUMBERS.format(200)} SELECT n, 1000, '{'x' * 3000}' FROM numbers""")
        row_count = int(2_000_000 * TARGET_EXECUTION_SECONDS / measure_command(connection, make_long_batch(2_000_000)))
        batch = make_long_batch(row_count)
        execution_seconds = measure_command(connection, batch)
        stop_event = threading.Event()
        latencies = []
        threads = [threading.Thread(target=write_accounts, args=[cluster, stop_event], daemon=True) for _ in range(4)]
        threads.append(threading.Thread(target=measure_inserts, args=[cluster, stop_event, latencies], daemon=True))
        for thread in threads:
            thread.start()
        loaded_seconds = measure_command(connection, batch if is_control else add_request_ids(batch))
        stop_event.set()
        for thread in threads:
            thread.join()
        return max(latencies) < execution_seconds / 2, (
            f"the batch took {execution_seconds:.1f} s alone and {loaded_seconds:.1f} s under load; "
            f"an INSERT into another table waited up to {max(latencies):.2f} s")


run_check(check_unrelated_latency)
