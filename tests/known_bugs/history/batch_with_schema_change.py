"""In the extended protocol, the statements after a schema change are described by running the batch locally.

So the retry of a committed batch with request IDs gets 42P01 instead of its first results, and a batch that arrives
whole can get 40001. --control sends the same batches as simple queries.
"""

import threading

import wire
from common import run_check, start_cluster

MIGRATION = ["CREATE TABLE accounts_new (id INTEGER PRIMARY KEY, balance NUMERIC)",
             "INSERT INTO accounts_new SELECT id, balance FROM accounts",
             "DROP TABLE accounts",
             "ALTER TABLE accounts_new RENAME TO accounts"]
CONTENDED_BATCH = ["UPDATE accounts SET balance = balance + 1 RETURNING balance",
                   "CREATE TABLE IF NOT EXISTS audit (note TEXT)",
                   "INSERT INTO audit VALUES ('deposit')"]
ATTEMPT_COUNT = 20


def execute_batch(connection, texts, is_simple_query):
    if is_simple_query:
        return connection.execute_query("; ".join(texts))
    connection.send_bytes(b"".join(map(wire.encode_execution, texts)) + wire.SYNC)
    return connection.read_reply()


def update_until_stopped(connection, stop_event):
    while not stop_event.is_set():
        connection.execute("UPDATE accounts SET balance = balance + 1")


def find_violations(is_control):
    violations = []
    with start_cluster() as cluster:
        connection = wire.Connection(cluster.nodes["c1"]["connection_string"])
        connection.execute_query("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER); "
                                 "INSERT INTO accounts VALUES (1, 0)")
        texts = [f"{text} WITH (request_id = 'migration-{index}')" for index, text in enumerate(MIGRATION)]
        first_reply, retry_reply = [execute_batch(connection, texts, is_control) for _ in range(2)]
        if first_reply.outcome != "ok":
            raise RuntimeError(f"the migration failed: {first_reply}")
        if retry_reply.results != first_reply.results:
            violations.append(f"the retry of a committed batch gave {retry_reply.outcome} {retry_reply.message}")

        stop_event = threading.Event()
        thread = threading.Thread(target=update_until_stopped, args=[cluster.open_connection("a1"), stop_event], daemon=True)
        thread.start()
        outcomes = [execute_batch(connection, CONTENDED_BATCH, is_control).outcome for _ in range(ATTEMPT_COUNT)]
        stop_event.set()
        thread.join()
        if "40001" in outcomes:
            violations.append(f"{outcomes.count('40001')} of {ATTEMPT_COUNT} batches that arrived whole got 40001")
    return violations


run_check(find_violations, "the retry returned its first results, and no whole batch got 40001")
