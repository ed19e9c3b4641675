"""Writes within the documented limits must commit or be refused.

No fault is injected. With the memory_limit of docs/operations.md (24 GiB), clients of one follower each insert a
value of 16 MiB at the same time, over the default link of 1 Gbit/s. Another client then inserts one small row.
--control uses a memory_limit of 8 GiB, where the excess gets 53000.
"""

import collections
import os
import threading
import time

import psycopg

from common import DevCluster, require_until, run_check

CLIENT_COUNT = 40
VALUE_BYTES = 16 << 20
TIMEOUT_SECONDS = 60


def check_writes_end(is_control):
    with DevCluster("--layout", "1,1", "--preferred-master-site", "a",
                    "--memory-limit", "8GiB" if is_control else "24GiB") as cluster:
        require_until(lambda: cluster.find_master() == "a1", 30, "a1 is the master")
        cluster.execute_sql("b1", "CREATE TABLE uploads (contents BYTEA); CREATE TABLE notes (id INTEGER)")
        value = os.urandom(VALUE_BYTES)
        outcomes = {}

        def start_write(label, text, parameters):
            connection = psycopg.connect(cluster.nodes["b1"]["connection_string"], autocommit=True)
            outcomes[label] = "no reply"

            def send_write():
                start_event.wait()
                try:
                    connection.execute(text, parameters)
                    outcomes[label] = "committed"
                except psycopg.Error as error:
                    outcomes[label] = error.sqlstate

            thread = threading.Thread(target=send_write, daemon=True)
            thread.start()
            return thread

        start_event = threading.Event()
        threads = [start_write(index, "INSERT INTO uploads VALUES (%b)", [value]) for index in range(CLIENT_COUNT)]
        start_event.set()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        time.sleep(20)
        threads.append(start_write("small", "INSERT INTO notes VALUES (1)", None))
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
        final_outcomes = dict(outcomes)
        cluster.print_statuses()
        print(*[line for line in cluster.read_log("b1").splitlines() if "exceeds the limits" in line][-2:], sep="\n")
        holds = "no reply" not in final_outcomes.values()
        small_outcome = final_outcomes.pop("small")
        return holds, f"large writes: {dict(collections.Counter(final_outcomes.values()))}; the later small write: {small_outcome}"


run_check(check_writes_end)
