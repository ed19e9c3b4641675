"""Quorate.min_commit_index and quorate.read_consistency are ignored once a block has a snapshot."""

import psycopg

from common import IS_CONTROL, Cluster, run_check

# The statement that the reader sends before it learns the index.
FIRST_STATEMENTS = ["SELECT 1", "SAVEPOINT s", "SET LOCAL quorate.request_id = 'r1'"]


def read_balance(reader, setting):
    """Returns None if the node refuses the setting or the read, which the promise allows."""
    try:
        reader.execute(setting)
        return reader.execute("SELECT balance FROM accounts").fetchone()[0]
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        print(f"refused with {error.sqlstate}")
        reader.rollback()
        return None


def check_reads():
    violations = []
    with Cluster() as cluster, cluster.connect_node("a1") as writer:
        writer.execute("CREATE TABLE accounts (balance INTEGER); INSERT INTO accounts VALUES (0)")
        for first_statement in FIRST_STATEMENTS:
            with cluster.connect_node("b1", autocommit=False) as reader:  # The default of psycopg.
                if not IS_CONTROL:
                    reader.execute(first_statement)
                expected = writer.execute("UPDATE accounts SET balance = balance + 1 RETURNING balance").fetchone()[0]
                index = int(writer.info.parameter_status("quorate.commit_index"))
                actual = read_balance(reader, f"SET quorate.min_commit_index = {index}")
                read_index = reader.info.parameter_status("quorate.commit_index")
            print(f"{first_statement}: min_commit_index {index}, read at index {read_index}, "
                  f"balance {actual}, expected {expected}")
            if actual not in (None, expected):
                violations.append(f"stale read after {first_statement}")

        cluster.run_query("c1", "SELECT 1")
        with cluster.connect_node("c1", autocommit=False, options="-c quorate.read_consistency=session") as reader:
            cluster.run_control("isolate c")
            expected = writer.execute("UPDATE accounts SET balance = balance + 1 RETURNING balance").fetchone()[0]
            if not IS_CONTROL:  # The block begins after the acknowledgement.
                reader.execute("SAVEPOINT s")
            actual = read_balance(reader, "SET LOCAL quorate.read_consistency = linearizable")
        print(f"linearizable read at an isolated node: balance {actual}, expected {expected} or an error")
        if actual not in (None, expected):
            violations.append("stale linearizable read at an isolated node")
    return violations


run_check(check_reads)
