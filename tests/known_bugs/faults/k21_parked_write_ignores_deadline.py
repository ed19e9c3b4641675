"""A write that waits for a long command's reservation gets 57014 at its timeout or cancel.

--control makes the write itself slow instead, so that it is running and not parked.
"""

import functools
import threading
import time

import psycopg

from common import Cluster, Writers, make_series, require_until, run_cases


def check_parked_write(should_cancel, is_control):
    with Cluster("--layout", "1,1,1") as cluster:
        cluster.execute_sql("a1", "CREATE TABLE accounts (amount BIGINT); INSERT INTO accounts VALUES (0);"
                                  "CREATE TABLE reports (total BIGINT); CREATE TABLE receipts (amount INTEGER);"
                                  "CREATE TABLE others (amount INTEGER)")
        slow_count = f"(SELECT count(*) FROM ({make_series(30_000_000)}) s)"
        connection = cluster.connect("b1", "" if should_cancel else "-c statement_timeout=300")
        with Writers(cluster, ["b1"], lambda: "INSERT INTO receipts VALUES (1)"), \
                Writers(cluster, ["b1"], lambda: "UPDATE accounts SET amount = amount + 1") as account_writer:
            if not is_control:
                threading.Thread(target=cluster.try_sql, daemon=True,
                                 args=("a1", f"INSERT INTO reports SELECT amount + {slow_count} FROM accounts")).start()
                require_until(lambda: time.monotonic() - account_writer.acknowledgement_times[-1] > 0.7, 40,
                              "the long command has reserved the table")
            if should_cancel:
                threading.Timer(0.3, connection.cancel).start()
            outcomes = []
            for text in (f"INSERT INTO accounts VALUES ({slow_count if is_control else -1})", *["INSERT INTO others VALUES (1)"] * 3):
                start_time = time.monotonic()
                try:
                    connection.execute(text)
                    outcome = "success"
                except psycopg.Error as error:
                    outcome = error.sqlstate
                outcomes.append((outcome, round(time.monotonic() - start_time, 1)))
            holds = outcomes[0][0] == "57014" and all(outcome == "success" and seconds < 1 for outcome, seconds in outcomes[1:])
            return holds, f"(outcome, seconds) of the write {outcomes[0]}, and of three later ones to another table {outcomes[1:]}"


run_cases({"timeout": functools.partial(check_parked_write, False), "cancel": functools.partial(check_parked_write, True)})
