"""Compiled regular expressions must not keep a node past memory_limit after their clients have left.

32 connections of a read_only user each match 8 patterns such as ^\\w{1,255}$ against the name José, and disconnect.
--control stores Jose instead, for which the compiled patterns are small.
"""

import concurrent.futures
import time

from common import IS_CONTROL, Cluster, run_check, try_execute

MEMORY_LIMIT_MIB = 512
CONNECTION_COUNT = 32
IDLE_SECONDS = 20


def run_queries(cluster):
    with cluster.connect("a1", user="reader", password="secret") as connection:
        for max_length in range(248, 256):
            try_execute(connection, "SELECT count(*) FROM people WHERE name ~ %s", [rf"^\w{{1,{max_length}}}$"])


def check_idle_node():
    with Cluster("--layout", "1", "--no-emulation", memory_limit=f"{MEMORY_LIMIT_MIB}MiB") as cluster:
        admin = cluster.connect("a1")
        admin.execute("CREATE USER reader PASSWORD 'secret' ROLE read_only")
        admin.execute("CREATE TABLE people (name TEXT)")
        admin.execute("INSERT INTO people VALUES (%s)", ["Jose" if IS_CONTROL else "José"])
        with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            list(executor.map(run_queries, [cluster] * CONNECTION_COUNT))
        time.sleep(IDLE_SECONDS)
        sqlstate, _ = try_execute(cluster.connect("a1", autocommit=False), "SELECT 1")
        resident_mib, peak_mib = cluster.get_resident_mib("a1"), cluster.peak_resident_mib["a1"]
    return sqlstate is None and peak_mib <= MEMORY_LIMIT_MIB, (
        f"after {IDLE_SECONDS} idle seconds, SELECT 1 in a block gives {sqlstate or 'a row'}; the resident size is "
        f"{resident_mib} MiB, its peak {peak_mib} MiB and its limit {MEMORY_LIMIT_MIB} MiB")


run_check(check_idle_node)
