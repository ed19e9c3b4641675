"""Commands that have not entered the log commit after a cancel request or a disconnection."""

import time

from common import (IS_CONTROL, SYNC, TERMINATE, Cluster, RawClient, make_execution, make_message, make_query,
                    run_check)

COUNT_QUERY = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) SELECT count(*) FROM n"
INSERT = "INSERT INTO items VALUES (1)"


def make_command(text):
    return make_execution(text) + SYNC


def cancel_behind_read(client):
    first = ("INSERT INTO items " if IS_CONTROL else "") + COUNT_QUERY.format(10**9)
    client.send_bytes(make_command(first) + 3 * make_command(INSERT))
    time.sleep(0.5)
    client.send_cancel()
    client.read_replies(4)


def cancel_deep_pipeline(client):
    insert = make_command(INSERT + ("" if IS_CONTROL else " RETURNING value"))
    client.send_bytes(make_command("INSERT INTO items " + COUNT_QUERY.format(10**9)) + 300 * insert)
    time.sleep(0.5)
    client.send_cancel()
    client.read_replies(301)


def cancel_copy(client):
    """PostgreSQL 18 answers 57014 and loads no row."""
    client.send_bytes(make_query("COPY items FROM STDIN"))
    client.read_message()
    client.send_bytes(make_message(b"d", b"1\n"))
    time.sleep(0.3)
    client.send_cancel()
    time.sleep(0.5)
    client.send_bytes(make_message(b"d", b"2\n") + (make_message(b"f", b"\0") if IS_CONTROL else make_message(b"c", b"")))
    client.read_replies()


def disconnect_with_unread_input(client):
    """The second command waits for the first, a schema change. The unread input exceeds 64 KiB."""
    first = make_query(f"CREATE TABLE other (value INTEGER); INSERT INTO items {COUNT_QUERY.format(10**7)}")
    client.send_bytes(first + make_query(f"{INSERT} /* {'x' * (1_000 if IS_CONTROL else 70_000)} */"))
    time.sleep(0.2)
    client.close()
    time.sleep(12)


def terminate_after_commands(client):
    """PostgreSQL 18 commits the command. Only a disconnection without Terminate may stop it."""
    client.send_bytes(make_command(INSERT + " /* first use of this text */") + TERMINATE)
    if IS_CONTROL:
        client.read_replies()
    client.close()
    time.sleep(1)


CASES = [(cancel_behind_read, 0), (cancel_deep_pipeline, 0), (cancel_copy, 0), (disconnect_with_unread_input, 0),
         (terminate_after_commands, 1)]


def check_cases():
    violations = []
    with Cluster() as cluster:
        cluster.run_query("a1", "CREATE TABLE items (value INTEGER)")
        for run_case, expected_count in CASES:
            cluster.run_query("b1", "DELETE FROM items")
            run_case(RawClient(cluster.get_connection_string("b1")))
            row_count = cluster.run_query("a1", "SELECT count(*) FROM items")[0][0]
            print(f"{run_case.__name__}: row_count {row_count}, expected {expected_count}")
            if row_count != expected_count:
                violations.append(f"{run_case.__name__} committed {row_count} rows")
    return violations


run_check(check_cases)
