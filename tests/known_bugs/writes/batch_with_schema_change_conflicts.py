"""A batch of three statements before one Sync gets 40001 if the first is a schema change."""

import collections
import threading
import time

from psycopg import pq

from common import IS_CONTROL, report_case, run_main

BATCH_COUNT = 20


def run_batch(connection, statements):
    """Sends `statements` and one Sync, without a Flush. Returns the SQLSTATE of the error, or "success"."""
    native = connection.pgconn
    native.enter_pipeline_mode()
    for statement in statements:
        native.send_query_params(statement.encode(), None)
    native.pipeline_sync()
    outcome = "success"
    for _ in range(2 * len(statements) + 1):  # A result and None for each statement, then the Sync.
        result = native.get_result()
        if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
            outcome = result.error_field(pq.DiagnosticField.SQLSTATE).decode()
    native.exit_pipeline_mode()
    return outcome


def insert_rows(connection, stop_event):
    deadline = time.monotonic() + 60
    while not stop_event.is_set() and time.monotonic() < deadline:
        connection.execute("INSERT INTO receipts (amount) VALUES (1)")


def check_batches(cluster):
    connection = cluster.connect()
    connection.execute("CREATE TABLE receipts (id SERIAL PRIMARY KEY, amount INT); CREATE TABLE migrations (version INT)")
    stop_event = threading.Event()
    writers = [threading.Thread(target=insert_rows, args=(cluster.connect(index), stop_event)) for index in range(4)]
    for writer in writers:
        writer.start()
    outcomes = collections.Counter()
    try:
        for version in range(BATCH_COUNT):
            statements = [f"ALTER TABLE receipts ADD COLUMN amount_{version} INT",
                          f"UPDATE receipts SET amount_{version} = amount",
                          f"INSERT INTO migrations VALUES ({version})"]
            if IS_CONTROL:  # The schema change is a command of its own.
                connection.execute(statements.pop(0))
            outcomes[run_batch(connection, statements)] += 1
    finally:
        stop_event.set()
        for writer in writers:
            writer.join()
    failures = []
    report_case(failures, "migration_batch", dict(outcomes), outcomes["40001"] == 0, "no 40001")
    return failures


if __name__ == "__main__":
    run_main(check_batches)
