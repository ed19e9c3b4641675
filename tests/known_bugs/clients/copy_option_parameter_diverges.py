"""A parameter for COPY's request_id or priority is converted to the type of the table's column
with the same number. Past the last column, the type is read beyond the end of a vector, so each execution may differ.
"""

import collections
import random
import time

import psycopg

from common import (IS_CONTROL, SYNC, Cluster, RawClient, make_bind, make_execute, make_message, make_parse,
                    run_check, wait_until)

MAX_COLUMN_COUNT = 8


def run_copy(cluster, table, request_id, parameter_count, data):
    """Returns the tag or the error. With --control, the options are literals."""
    options = f"request_id '{request_id}', priority 'low'" if IS_CONTROL else f"request_id $1, priority ${parameter_count}"
    parameters = [] if IS_CONTROL else [request_id] + ["low"] * (parameter_count - 1)
    comment = "x" * random.randint(0, 300)  # A new text is compiled again.
    try:
        client = RawClient(cluster.get_connection_string(random.choice(list(cluster.nodes))), timeout_s=10)
        client.send_bytes(make_parse(f"COPY {table} FROM STDIN WITH ({options}) /* {comment} */")
                          + make_bind(parameters=parameters) + make_execute()
                          + make_message(b"d", data) + make_message(b"c", b"") + SYNC)
        return client.read_replies()[-2]
    except (OSError, psycopg.OperationalError):
        time.sleep(0.2)
        return "connection failure"


def run_copies(cluster, round_index, max_copy_count, duration_s):
    outcomes = collections.Counter()
    deadline = time.monotonic() + duration_s
    while outcomes.total() < max_copy_count and time.monotonic() < deadline:
        column_count = random.randint(1, MAX_COLUMN_COUNT)
        outcomes[run_copy(cluster, f"texts_{column_count}", f"upload-{round_index}-{outcomes.total()}",
                          column_count + 1, b"\t".join([b"x"] * column_count) + b"\n")] += 1
    print(f"outcomes {dict(outcomes)}")
    return outcomes


def create_tables(cluster):
    cluster.run_query("a1", "CREATE TABLE receipts (user_id INTEGER, merchant TEXT)")
    for column_count in range(1, MAX_COLUMN_COUNT + 1):
        columns = ", ".join(f"column_{index} TEXT" for index in range(column_count))
        cluster.run_query("a1", f"CREATE TABLE texts_{column_count} ({columns})")


def can_serve(cluster):
    try:
        return cluster.get_status("a1")["can_serve"]
    except OSError:
        return False


def check_copies():
    # The statement may also be refused as a whole.
    valid_outcomes = {"C COPY 1", "E 0A000", "E 42601", "E 42P02", "E 42P18", "E 08P01"}
    violations = []
    with Cluster() as cluster:
        create_tables(cluster)
        outcome = run_copy(cluster, "receipts", "upload-7", 2, b"7\tCafe\n")
        if outcome not in valid_outcomes:
            violations.append(f"a COPY into (INTEGER, TEXT) gave {outcome}")
        outcomes = run_copies(cluster, 0, max_copy_count=150, duration_s=20)
        divergence_count = sum(cluster.read_log(name).count("has other effects here") for name in cluster.nodes)
        if not set(outcomes) <= valid_outcomes or divergence_count:
            violations.append(f"six nodes gave {dict(outcomes)}, and diverged {divergence_count} times")

    with Cluster("--layout", "1", "--no-emulation") as cluster:
        create_tables(cluster)
        for round_index in range(5):
            run_copies(cluster, round_index, max_copy_count=150, duration_s=8)
            cluster.run_control("kill a1")
            cluster.run_control("start a1")
            try:
                wait_until(lambda: can_serve(cluster), timeout_s=20)
            except TimeoutError:
                print("\n".join(cluster.read_log("a1").splitlines()[-3:]))
                violations.append("a single node cannot replay its log after SIGKILL, and does not serve")
                break
    return violations


run_check(check_copies)
