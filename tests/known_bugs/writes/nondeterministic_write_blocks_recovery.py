"""Two writes use SQLite's own random generator, so their replay differs.

On six nodes each gives XX000 and two elections. A one-node cluster commits it, and after a crash serves nothing.
"""

import sys
import time
import traceback

import psycopg

from common import IS_CONTROL, Cluster, report_case, run_statement

FIRST_KEY = 100 if IS_CONTROL else 2**63 - 2
VIEW_COLUMNS = "a, b, c, d, e, f, g" if IS_CONTROL else "a, a, a, a, a, a, a"
CASES = {
    "random_rowid_in_excluded": [
        "CREATE TABLE items (id INTEGER PRIMARY KEY, code INT UNIQUE, other_id BIGINT)",
        f"INSERT INTO items VALUES ({FIRST_KEY}, 1, 0)",
        "INSERT INTO items (code) VALUES (2), (1) ON CONFLICT (code) DO UPDATE SET other_id = excluded.id"],
    "random_names_of_duplicate_view_columns": [
        f"CREATE VIEW numbers ({VIEW_COLUMNS}) AS SELECT 1, 2, 3, 4, 5, 6, 7",
        "CREATE TABLE names (name TEXT)",
        "INSERT INTO names SELECT name FROM pragma_table_info('numbers')"],
}


def read_after_restart(cluster, timeout_s=20):
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            return run_statement(cluster.connect(0), "SELECT id FROM receipts")
        except psycopg.OperationalError as error:
            if time.monotonic() > deadline:
                return f"no connection after {timeout_s} s ({str(error).strip()[-110:]})"
            time.sleep(0.5)


def main():
    failures = []
    for name, statements in CASES.items():
        with Cluster("--no-emulation", "--layout", "1") as cluster:
            connection = cluster.connect(0)
            for statement in statements:
                run_statement(connection, statement)  # A refusal keeps the promise.
            connection.execute("CREATE TABLE receipts (id INT); INSERT INTO receipts VALUES (1)")
            cluster.run_control("kill all")
            cluster.run_control("start all")
            actual = read_after_restart(cluster)
            report_case(failures, name, actual, actual == "1", "the acknowledged row 1")
    print(f"FAIL: {len(failures)} cases: {', '.join(failures)}" if failures else "PASS: all cases")
    return 1 if failures else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        traceback.print_exc()
        print(f"ERROR: {error!r}")
        sys.exit(2)
