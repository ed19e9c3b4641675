"""Times reconciliation joins and grouped reports on one node and on PostgreSQL, and compares the rows."""

import argparse
import time
from typing import Any

import psycopg

from support.cluster import Cluster, Connection
from support.postgres import run_postgres

COLUMNS = "id INT PRIMARY KEY, ref TEXT, amount NUMERIC(12,2), currency TEXT, booked_at TIMESTAMPTZ"
JOINS = [
    "SELECT count(*) FROM l RIGHT JOIN r ON l.ref = r.ref",
    "SELECT count(*) FROM l FULL JOIN r ON l.amount = r.amount",
    "SELECT count(*) FROM l WHERE NOT EXISTS (SELECT 1 FROM r WHERE r.ref = l.ref)",
    "SELECT sum((SELECT count(*) FROM r WHERE r.ref = l.ref)) FROM l",
    "SELECT count(*) FROM l JOIN r ON lower(l.ref) = lower(r.ref)",
    "SELECT count(*) FROM l JOIN r ON coalesce(l.ref, '') = coalesce(r.ref, '')",
    "SELECT count(*) FROM l JOIN r ON l.amount = -r.amount AND l.currency = r.currency",
    "SELECT count(*) FROM l LEFT JOIN r ON l.amount = -r.amount AND l.currency = r.currency",
    "SELECT count(*) FROM l LEFT JOIN r ON l.id = r.amount",
    "SELECT count(*) FROM l JOIN r ON l.booked_at::date = r.booked_at::date",
    "SELECT count(*) FROM l WHERE (ref, amount) NOT IN (SELECT ref, amount FROM r)",
    "DELETE FROM r WHERE EXISTS (SELECT 1 FROM r o WHERE o.ref = r.ref AND o.id < r.id) RETURNING id",
    "UPDATE l SET currency = 'X' WHERE (SELECT count(*) FROM r WHERE r.ref = l.ref) > 1 RETURNING id",
]
REPORTS = [
    "SELECT sum(amount) FROM expenses",
    "SELECT sum(cents), avg(amount), max(amount) FROM expenses",
    "SELECT category, count(*), sum(cents) FROM expenses GROUP BY 1 ORDER BY 1",
    "SELECT category, count(*), sum(amount) FROM expenses GROUP BY 1 ORDER BY 1",
    "SELECT user_id, sum(amount) FROM expenses GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    "SELECT date_trunc('month', spent_at), category, sum(amount) FROM expenses GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT count(DISTINCT user_id) FROM expenses WHERE amount > 100",
]
ROWS_PER_INSERT = 100_000


def make_series(first: int, last: int) -> str:
    return f"WITH RECURSIVE s(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM s WHERE i < {last})"


def load_tables(connection: Connection, join_row_count: int, report_row_count: int) -> None:
    """Half of the references of l and r match. Only l (ref) has an index."""
    for table, offset, sign in (("l", 0, 1), ("r", join_row_count // 2, -1)):
        connection.execute(f"""
            CREATE TABLE {table} ({COLUMNS});
            INSERT INTO {table} {make_series(1, join_row_count)}
            SELECT i, 'Ref-' || (i + {offset}), {sign} * (i + {offset}) / 100.0, 'EUR',
                   DATE '2000-01-01' + (i + {offset}) FROM s""")
    connection.execute("""
        CREATE INDEX l_by_ref ON l (ref);
        CREATE TABLE expenses (id INT PRIMARY KEY, user_id INT, category TEXT, amount NUMERIC(12,2),
                               cents INT, spent_at TIMESTAMPTZ)""")
    for first in range(0, report_row_count, ROWS_PER_INSERT):
        connection.execute(f"""
            INSERT INTO expenses {make_series(first, min(first + ROWS_PER_INSERT, report_row_count) - 1)}
            SELECT i, i::bigint * 7919 % 10007, 'category ' || i % 12, i % 49999 / 100.0, i % 49999,
                   DATE '2025-01-01' + i % 730 FROM s""")


def time_statement(connection: Connection, statement: str, repeat_count: int) -> tuple[float, list[Any]]:
    """Returns the shortest time in ms, and the rows."""
    durations = []
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        rows = connection.execute(statement, prepare=False).fetchall()
        durations.append(time.perf_counter() - start_time)
    return min(durations) * 1000, rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--join-rows", type=int, default=20_000)
    parser.add_argument("--report-rows", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    cluster = Cluster("--layout", "1", "--memory-limit", "4GiB")
    try:
        with (run_postgres() as postgres_string, cluster.nodes[0].connect() as quorate,
              psycopg.connect(postgres_string, autocommit=True) as postgres):
            for connection in (quorate, postgres):
                connection.execute("SET TIME ZONE 'UTC'")
                load_tables(connection, options.join_rows, options.report_rows)
            postgres.execute("VACUUM ANALYZE")
            postgres.execute("SET max_parallel_workers_per_gather = 0")
            print("Quorate ms | PostgreSQL ms | statement")
            for statement in JOINS + REPORTS:
                postgres_ms, expected_rows = time_statement(postgres, statement, options.repeats)
                try:
                    quorate_ms, rows = time_statement(quorate, statement, options.repeats)
                except psycopg.errors.QueryCanceled:
                    print(f"{'timeout':>10} | {postgres_ms:13.0f} | {statement}", flush=True)
                    continue
                assert rows == expected_rows, statement
                print(f"{quorate_ms:10.0f} | {postgres_ms:13.0f} | {statement}", flush=True)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
