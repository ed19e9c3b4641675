"""COMMIT compares only the SQLSTATE of a statement that failed in a savepoint, so two blocks commit
with a result that no serial order gives."""

import psycopg

from common import IS_CONTROL, Cluster, run_check

# With --control, the two checks fail with different SQLSTATEs.
CLOSED_CHECK = "1 / (balance - balance)" if IS_CONTROL else "fail('account is closed')"


def check_serializability():
    with Cluster() as cluster:
        cluster.run_query("a1", f"""
            CREATE TABLE accounts (balance INTEGER, is_closed BOOLEAN);
            CREATE TABLE loans (cents INTEGER);
            INSERT INTO accounts VALUES (0, false);
            CREATE PROCEDURE withdraw(cents INTEGER) AS $$
              SELECT {CLOSED_CHECK} FROM accounts WHERE is_closed;
              SELECT fail('insufficient funds') FROM accounts WHERE balance < :cents;
              UPDATE accounts SET balance = balance - :cents;
            $$""")
        with cluster.connect_node("b1") as lender, cluster.connect_node("a1") as closer:
            try:
                with lender.transaction():
                    try:
                        with lender.transaction():
                            lender.execute("CALL withdraw(100)")
                    except psycopg.errors.RaiseException as error:
                        if error.diag.message_primary == "insufficient funds":  # So the account is open.
                            lender.execute("INSERT INTO loans VALUES (100)")
                    closer.execute("UPDATE accounts SET is_closed = true WHERE NOT EXISTS (SELECT 1 FROM loans)")
            except psycopg.errors.SerializationFailure:
                print("COMMIT gave 40001")
        ((is_closed, loan_count),) = cluster.run_query("a1", "SELECT is_closed, (SELECT count(*) FROM loans) FROM accounts")
    print(f"is_closed {is_closed}, loan_count {loan_count}")
    return ["a closed account has a loan"] if is_closed and loan_count else []


run_check(check_serializability)
