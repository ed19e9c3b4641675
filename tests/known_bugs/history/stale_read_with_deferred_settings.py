"""A read ignores the read_consistency or min_commit_index that is in force when it is sent.

Site c is 300 ms from the others. Each case writes at a1, and reads at c1 as soon as the write is acknowledged.
A case passes if the read returns the new value or is refused. --control leaves out the last SET or RESET of a
batch, and sets min_commit_index before the other statements of a block.
"""

import psycopg

from common import fetch_value, run_check, start_cluster

READ = "SELECT balance FROM accounts"
USE_SESSION = "SET quorate.read_consistency = 'session'"
USE_LINEARIZABLE = "SET quorate.read_consistency = 'linearizable'"
SET_INDEX = "SET quorate.min_commit_index = {index}"
SET_REQUEST_ID = "SET LOCAL quorate.request_id = 'request-{index}'"
# Each is (queries before the write, queries after the write, control queries after the write).
CASES = [
    ([USE_SESSION], [f"{USE_LINEARIZABLE}; {READ}; {USE_SESSION}"], [f"{USE_LINEARIZABLE}; {READ}"]),
    ([USE_SESSION], [f"{SET_INDEX}; {READ}; RESET quorate.min_commit_index"], [f"{SET_INDEX}; {READ}"]),
    ([], [f"{READ}; {USE_SESSION}"], [READ]),
    ([USE_SESSION], ["BEGIN", "SAVEPOINT s", SET_INDEX, READ], ["BEGIN", SET_INDEX, "SAVEPOINT s", READ]),
    ([USE_SESSION], ["BEGIN", SET_REQUEST_ID, SET_INDEX, READ], ["BEGIN", SET_INDEX, SET_REQUEST_ID, READ]),
    ([USE_SESSION], ["BEGIN", "SELECT 1", SET_INDEX, READ], ["BEGIN", SET_INDEX, "SELECT 1", READ]),
]


def read_balance(connection, queries):
    """Returns the value of the last SELECT in `queries`, or the SQLSTATE of the first error."""
    try:
        for text in queries:
            cursor = connection.execute(text)
        while cursor.description is None:
            cursor.nextset()
        return cursor.fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations(is_control):
    stale_count = 0
    with start_cluster("--far-round-trip-ms", "300", "--preferred-master-site", "a") as cluster:
        writer = cluster.open_connection("a1")
        writer.execute("CREATE TABLE accounts (balance INTEGER); INSERT INTO accounts VALUES (0)")
        for setup_queries, queries, control_queries in CASES:
            reader = cluster.open_connection("c1")
            for text in [READ, *setup_queries]:
                reader.execute(text)
            expected = fetch_value(writer, "UPDATE accounts SET balance = balance + 1 RETURNING balance")
            index = writer.info.parameter_status("quorate.commit_index")
            texts = [text.format(index=index) for text in (control_queries if is_control else queries)]
            actual = read_balance(reader, texts)
            reader.close()
            is_stale = isinstance(actual, int) and actual != expected
            stale_count += is_stale
            print(f"{'stale' if is_stale else 'ok'}: {texts} gave {actual}, expected {expected}")
    return [f"{stale_count} of {len(CASES)} reads missed an acknowledged write"] if stale_count else []


run_check(find_violations, "each read saw the acknowledged write or was refused")
