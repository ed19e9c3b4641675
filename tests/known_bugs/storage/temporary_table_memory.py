"""`memory_limit` bounds a node's resident size, whatever reads need for DISTINCT.

CONNECTION_COUNT connections each run one read with three count(DISTINCT ...) over a table of 7 MiB. `--one-read` runs a
single read with 200 such aggregates instead. `--control` omits DISTINCT.
"""

import collections
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg

from common import Cluster, run_check

MEMORY_LIMIT_MIB = 256
CONNECTION_COUNT = 1 if "--one-read" in sys.argv else 60
EXPRESSIONS = [f"a || '{index}'" for index in range(200)] if "--one-read" in sys.argv else ["a", "b", "c"]


def read_peak_resident_mib(process_id):
    with open(f"/proc/{process_id}/status") as file:
        return next(int(line.split()[1]) for line in file if line.startswith("VmHWM")) // 1024


def execute_read(connection, query):
    try:
        connection.execute(query)
        return "ok"
    except psycopg.Error as error:
        return error.sqlstate


def check_resident_size(is_control):
    with Cluster("--layout", "1", "--no-emulation", "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as cluster:
        connections = [cluster.open_connection() for _ in range(CONNECTION_COUNT)]
        connections[0].execute("""
            CREATE TABLE notes (id BIGINT PRIMARY KEY, a TEXT, b TEXT, c TEXT);
            INSERT INTO notes WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 60000)
              SELECT n, gen_random_uuid(), gen_random_uuid(), gen_random_uuid() FROM numbers""")
        quantifier = "" if is_control else "DISTINCT"
        query = f"SELECT {', '.join(f'count({quantifier} {expression})' for expression in EXPRESSIONS)} FROM notes"
        with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
            outcomes = collections.Counter(pool.map(lambda connection: execute_read(connection, query), connections))
        peak_mib = read_peak_resident_mib(cluster.nodes["a1"]["process_id"])
        return peak_mib <= MEMORY_LIMIT_MIB, (
            f"the peak resident size is {peak_mib} MiB, and memory_limit is {MEMORY_LIMIT_MIB} MiB; "
            f"outcomes: {dict(outcomes)}")


run_check(check_resident_size)
