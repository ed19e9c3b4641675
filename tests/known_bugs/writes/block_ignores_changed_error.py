"""COMMIT compares only the SQLSTATE of a failed statement, so a block that acted on an error is not serializable.

Transaction 1 learns from an error that the account is open but lacks funds, and schedules a retry.
Transaction 2 closes the account if no retry is scheduled. No serial order lets both take effect.
"""

import psycopg

from common import IS_CONTROL, report_case, run_main, run_statement


def check_serializability(cluster):
    first, second = cluster.connect(1), cluster.connect(3)
    first.execute("""
        CREATE TABLE accounts (id INT PRIMARY KEY, is_closed BOOLEAN, balance INT);
        CREATE TABLE retries (account_id INT);
        INSERT INTO accounts VALUES (1, false, 0);
        CREATE PROCEDURE charge(id INT, amount INT) AS $$
          SELECT fail('account is closed') FROM accounts WHERE id = :id AND is_closed;
          SELECT fail('insufficient funds') FROM accounts WHERE id = :id AND balance < :amount;
          UPDATE accounts SET balance = balance - :amount WHERE id = :id;
        $$""")
    first.execute("BEGIN")
    first.execute("SAVEPOINT before_charge")
    try:
        first.execute("CALL charge(1, 5)")
    except psycopg.errors.RaiseException as error:
        assert error.diag.message_primary == "insufficient funds", error
    first.execute("ROLLBACK TO before_charge")
    if IS_CONTROL:  # The block also reads the same fact as a row.
        first.execute("SELECT is_closed FROM accounts WHERE id = 1")
    first.execute("INSERT INTO retries VALUES (1)")
    close_tag = run_statement(second, "UPDATE accounts SET is_closed = true WHERE id NOT IN (SELECT account_id FROM retries)")
    assert close_tag == "UPDATE 1", close_tag
    outcome = run_statement(first, "COMMIT")
    retry_count = run_statement(second, "SELECT count(*) FROM retries JOIN accounts ON id = account_id WHERE is_closed")
    failures = []
    report_case(failures, "write_skew_through_error_message", f"{outcome}, and {retry_count} retries of a closed account",
                outcome == "ERROR 40001" and retry_count == "0", "ERROR 40001, and 0")
    return failures


if __name__ == "__main__":
    run_main(check_serializability)
