"""Times joins and reports on one node and on PostgreSQL without parallel workers, and compares the rows.

A file of report_workloads holds a script that loads its tables, then queries that each follow a comment with
their name.
"""

import argparse
import math
import re
import time
from pathlib import Path
from typing import Any

import psycopg

from support.cluster import Cluster, Connection
from support.postgres import run_postgres

WORKLOAD_DIRECTORY = Path(__file__).parent / "report_workloads"
WORKLOAD_NAMES = sorted(path.stem for path in WORKLOAD_DIRECTORY.glob("*.sql"))


def read_workload(name: str, scale: int) -> tuple[list[str], list[tuple[str, str]]]:
    """Returns the statements that load the tables, and each query with its name."""
    text = (WORKLOAD_DIRECTORY / f"{name}.sql").read_text().replace(":scale", str(scale))
    script, queries = text.replace(":integers", ", ".join(map(str, range(0, 10_000, 5)))).split("\n\n")
    return script.split(";\n"), re.findall(r"-- (.*)\n([^;]*);", queries)


def time_query(connection: Connection, query: str, repeat_count: int) -> tuple[float, list[Any]]:
    """Returns the shortest time in ms, and the rows."""
    durations = []
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        cursor = connection.execute(query, prepare=False)
        durations.append(time.perf_counter() - start_time)
    return min(durations) * 1000, cursor.fetchall() if cursor.description else [(cursor.rowcount,)]


def compare_queries(quorate: Connection, postgres: Connection, queries: list[tuple[str, str]],
                    repeat_count: int) -> None:
    postgres.execute("SET max_parallel_workers_per_gather = 0")
    ratios = []
    for name, query in queries:
        postgres_ms, expected_rows = time_query(postgres, query, repeat_count)
        try:
            quorate_ms, rows = time_query(quorate, query, repeat_count)
            assert rows == expected_rows, f"{name}: {rows[:3]} differs from {expected_rows[:3]}"
        except psycopg.errors.QueryCanceled:
            quorate_ms = math.inf
        ratios.append(quorate_ms / postgres_ms)
        print(f"{quorate_ms:10.1f} | {postgres_ms:13.1f} | {ratios[-1]:5.1f} | {name}", flush=True)
    print(f"{sum(ratio > 2 for ratio in ratios)} of {len(ratios)} queries take over twice PostgreSQL's time.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOAD_NAMES, default=WORKLOAD_NAMES)
    parser.add_argument("--scale", type=int, default=100,
                        help="100 gives a million expenses and 600,000 items of orders")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", default="10s", help="Quorate's statement_timeout for a query")
    parser.add_argument("--analyze", action="store_true", help="run ANALYZE on Quorate too")
    options = parser.parse_args()
    cluster = Cluster("--layout", "1", "--memory-limit", "4GiB")
    try:
        with (run_postgres() as postgres_string, cluster.nodes[0].connect() as quorate,
              psycopg.connect(postgres_string, autocommit=True) as postgres):
            print("Quorate ms | PostgreSQL ms | ratio | query")
            for name in options.workloads:
                statements, queries = read_workload(name, options.scale)
                quorate.execute("SET statement_timeout = '5min'")
                for statement in statements:
                    quorate.execute(statement)
                    postgres.execute(statement)
                postgres.execute("VACUUM ANALYZE")
                if options.analyze:
                    quorate.execute("ANALYZE")
                quorate.execute("SELECT set_config('statement_timeout', %s, false)", [options.timeout])
                compare_queries(quorate, postgres, queries, options.repeats)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
