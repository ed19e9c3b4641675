"""While other clients exhaust a node's memory, ROLLBACK TO gets 53000 and the block stays aborted.

psycopg only logs an error of ROLLBACK TO, and does not check the tag of COMMIT. So its outer transaction() ends
without an exception, and nothing has committed.
"""

import itertools
import logging
import random
import threading
import time

import psycopg

from common import IS_CONTROL, Cluster, RawClient, make_query, run_check

DURATION_S = 20 if IS_CONTROL else 90
MAX_BLOCK_COUNT = 400
WRITER_COUNT = 16


class WarningRecorder(logging.Handler):
    messages = []

    def emit(self, record):
        if "rollback of" in record.getMessage():
            self.messages.append(record.getMessage())


def open_blocks(cluster, is_done):
    """Opens blocks that have read a table until the node refuses one, closes some of them, and repeats."""
    clients = []
    while not is_done.is_set():
        try:
            clients.append(RawClient(cluster.get_connection_string("b1")))
            is_refused = "E 53000" in clients[-1].run_query("BEGIN; SELECT sum(length(body)) FROM notes")
        except (OSError, psycopg.Error):
            is_refused = True
        if is_refused or len(clients) > MAX_BLOCK_COUNT:
            time.sleep(0.1)
            for client in clients[:len(clients) // 2]:
                client.close()
            del clients[:len(clients) // 2]


def read_slowly(cluster, is_done):
    while not is_done.is_set():
        try:
            client = RawClient(cluster.get_connection_string("b1"))
            client.send_bytes(3 * make_query("SELECT zeroblob(4000000)"))
            time.sleep(random.uniform(0, 1))
            client.close()
        except (OSError, psycopg.Error):
            time.sleep(0.1)


def write_receipts(cluster, is_done, receipt_ids, acknowledged_ids):
    while not is_done.is_set():
        try:
            with cluster.connect_node("b1") as connection:
                while not is_done.is_set():
                    receipt_id = next(receipt_ids)
                    with connection.transaction():
                        connection.execute("INSERT INTO receipts VALUES (%s)", [receipt_id])
                        try:
                            with connection.transaction():
                                connection.execute("INSERT INTO merchants VALUES ('Cafe')")
                        except psycopg.errors.UniqueViolation:
                            pass
                    acknowledged_ids.add(receipt_id)
        except psycopg.Error:
            time.sleep(0.01)


def check_blocks():
    logging.getLogger("psycopg").addHandler(WarningRecorder())
    with Cluster(memory_limit="256MiB") as cluster:
        cluster.run_query("a1", """
            CREATE TABLE receipts (id INTEGER PRIMARY KEY); CREATE TABLE notes (body TEXT);
            WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 3000)
            INSERT INTO notes SELECT printf('%.1000c', 'x') FROM numbers;
            CREATE TABLE merchants (name TEXT PRIMARY KEY); INSERT INTO merchants VALUES ('Cafe')""")
        is_done, receipt_ids, acknowledged_ids = threading.Event(), itertools.count(), set()
        load_functions = [] if IS_CONTROL else 2 * [open_blocks] + 6 * [read_slowly]
        threads = [threading.Thread(target=function, args=(cluster, is_done)) for function in load_functions]
        threads += [threading.Thread(target=write_receipts, args=(cluster, is_done, receipt_ids, acknowledged_ids))
                    for _ in range(WRITER_COUNT)]
        for thread in threads:
            thread.start()
        missing_ids = set()
        deadline = time.monotonic() + DURATION_S
        try:
            while time.monotonic() < deadline and not missing_ids:
                time.sleep(3)
                missing_ids = acknowledged_ids.copy() - {row[0] for row in cluster.run_query("c1", "SELECT id FROM receipts")}
        finally:
            is_done.set()
            for thread in threads:
                thread.join()
    print(f"acknowledged count {len(acknowledged_ids)}, psycopg's warnings {WarningRecorder.messages[:1]}")
    return [f"{len(missing_ids)} transactions ended without an error and did not commit"] if missing_ids else []


run_check(check_blocks)
