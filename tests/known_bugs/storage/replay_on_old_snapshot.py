"""A node that has been down catches up from the log.

While c2 is down, an UPDATE removes a cycle from a hierarchy, the other nodes restart one at a time, and an INSERT
walks the hierarchy with a recursive query. Then c2 starts. `--control` omits the restarts.
"""

import time

import psycopg

from common import Cluster, run_check, wait_until

CATCH_UP_TIMEOUT_SECONDS = 45


def read_depth(cluster, node):
    try:
        with cluster.open_connection(node) as connection:
            return connection.execute("SELECT depth FROM depths").fetchone()
    except psycopg.Error:
        return None


def check_catch_up(is_control):
    with Cluster("--no-emulation", "--memory-limit", "512MiB") as cluster:
        with cluster.open_connection() as connection:
            connection.execute("""
                CREATE TABLE categories (id INTEGER PRIMARY KEY, parent_id INTEGER);
                CREATE TABLE depths (depth BIGINT);
                INSERT INTO categories WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers
                  WHERE n < 100000) SELECT n, (n + 1) / 2 FROM numbers""")
        cluster.open_connection("c2").execute("SELECT count(*) FROM categories")
        cluster.send_control("stop", "c2")
        with cluster.open_connection() as connection:
            connection.execute("UPDATE categories SET parent_id = NULL WHERE parent_id = id")
        for node in [] if is_control else ["a1", "a2", "b1", "b2", "c1"]:
            cluster.send_control("restart", node)
            cluster.send_control("wait", node)
        with cluster.open_connection() as connection:
            connection.execute("""
                INSERT INTO depths WITH RECURSIVE ancestors(id) AS (SELECT 1000 UNION ALL
                  SELECT parent_id FROM categories JOIN ancestors USING (id)) SELECT count(id) FROM ancestors""")
        cluster.send_control("start", "c2")
        start_time = time.monotonic()
        if wait_until(lambda: read_depth(cluster, "c2"), CATCH_UP_TIMEOUT_SECONDS):
            return True, f"c2 caught up in {time.monotonic() - start_time:.1f} s"
        status = cluster.get_status("c2")
        return False, (f"after {CATCH_UP_TIMEOUT_SECONDS} s, c2 has applied index {status.get('applied_index')} of "
                       f"{cluster.get_status('a1')['commit_index']}, and can_serve is {status.get('can_serve')}")


run_check(check_catch_up)
