"""One read must not take a node's resident size past memory_limit."""

import argparse
import json
import os
import subprocess
import sys

from sql_cases import execute_statement, start_cluster

MEMORY_LIMIT_MIB = 512  # start_cluster sets it.
SETUP = [
    "CREATE TABLE expenses (id INT PRIMARY KEY, user_id INT, note TEXT)",
    "INSERT INTO expenses WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 700) "
    f"SELECT n, n % 10, '{'x' * 8200}' FROM r",
]


def make_report_query(is_control):
    """Selects 490,000 rows of 41 columns. For each row, max allocates and frees a copy of a note; count does not."""
    test = "count(note) <> 0" if is_control else "max(note) <> ''"
    return (f"SELECT (SELECT {test} FROM expenses WHERE id = e.id){', e.user_id' * 40} "
            "FROM expenses e, expenses other")


def make_nested_query(is_control):
    """SQLite copies the condition into both operands of each UNION, so its program grows exponentially with the depth."""
    condition = "user_id = 1"
    for _ in range(2 if is_control else 16):
        condition = ("EXISTS (SELECT 1 FROM (SELECT user_id FROM expenses UNION SELECT id FROM expenses) s "
                     f"WHERE user_id IN (SELECT user_id FROM expenses WHERE {condition}))")
    return f"SELECT 1 WHERE {condition}"


def get_peak_resident_mib(instance):
    description = subprocess.run([os.environ["QUORATE_BINARY"], "dev", "--instance", instance, "control", "describe"],
                                 capture_output=True, text=True, check=True).stdout
    with open(f"/proc/{json.loads(description)['nodes'][0]['process_id']}/status") as status:
        return next(int(line.split()[1]) // 1024 for line in status if line.startswith("VmHWM"))


def measure_query(name, sql):
    instance = f"queries-memory-{os.getpid()}"
    with start_cluster("1", instance) as connection:
        for statement in SETUP:
            if isinstance(result := execute_statement(connection, statement), str):
                raise RuntimeError(f"set-up statement {statement!r} failed with {result}")
        result = connection.pgconn.exec_(sql.encode())
        peak_mib = get_peak_resident_mib(instance)
    outcome = (result.error_message or result.command_status).decode().splitlines()[0]
    print(f"{name}: peak resident size {peak_mib} MiB; {outcome}")
    return peak_mib


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_args().control
    try:
        peak_mib = max(measure_query("report", make_report_query(is_control)),
                       measure_query("nested subqueries", make_nested_query(is_control)))
    except Exception as error:
        print(f"ERROR: {error!r}")
        sys.exit(2)
    is_exceeded = peak_mib > MEMORY_LIMIT_MIB
    print(f"{'FAIL' if is_exceeded else 'PASS'}: peak resident size {peak_mib} MiB with memory_limit {MEMORY_LIMIT_MIB} MiB")
    sys.exit(int(is_exceeded))
