"""ROLLBACK TO removes a block's request ID, so a retry of the same script commits a second time."""

import subprocess

import psycopg

from common import IS_CONTROL, Cluster, run_check

SCRIPT = """BEGIN;
SET LOCAL quorate.request_id = 'payment-1';
INSERT INTO payments (source) VALUES ('psql');
COMMIT;
"""


def send_block(connection):
    """Tries an INSERT in a savepoint, and falls back to an UPDATE. No attempt gets 22023."""
    try:
        with connection.transaction():
            if IS_CONTROL:
                connection.execute("SET LOCAL quorate.request_id = 'payment-2'")
            try:
                with connection.transaction():
                    if not IS_CONTROL:
                        connection.execute("SET LOCAL quorate.request_id = 'payment-2'")
                    connection.execute("INSERT INTO totals VALUES (7, 100)")
            except psycopg.errors.UniqueViolation:
                connection.execute("UPDATE totals SET cents = cents + 100 WHERE user_id = 7")
        return "COMMIT"
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate


def check_retries():
    violations = []
    with Cluster() as cluster:
        cluster.run_query("a1", """
            CREATE TABLE payments (id SERIAL PRIMARY KEY, source TEXT);
            CREATE TABLE totals (user_id INTEGER PRIMARY KEY, cents INTEGER);
            INSERT INTO totals VALUES (7, 0)""")
        for node_name in ("a1", "b1", "c1"):
            result = subprocess.run(
                ["psql", "-X", "-v", f"ON_ERROR_ROLLBACK={'off' if IS_CONTROL else 'on'}", "-f", "-",
                 cluster.get_connection_string(node_name)],
                input=SCRIPT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=30)
            print(f"psql at {node_name}: {result.stdout.splitlines()}")
            with cluster.connect_node(node_name) as connection:
                print(f"psycopg at {node_name}: {send_block(connection)}")
        row_count = cluster.run_query("a1", "SELECT count(*) FROM payments")[0][0]
        cents = cluster.run_query("a1", "SELECT cents FROM totals")[0][0]
        if row_count > 1:
            violations.append(f"request ID payment-1 took effect {row_count} times")
        if cents > 100:
            violations.append(f"request ID payment-2 took effect {cents // 100} times")
    return violations


run_check(check_retries)
