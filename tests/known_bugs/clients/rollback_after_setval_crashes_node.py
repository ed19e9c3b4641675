"""A pipelined ROLLBACK after setval() aborts the node while earlier replies wait for the client."""

import time

from common import (IS_CONTROL, SYNC, Cluster, RawClient, make_bind, make_execute, make_parse, make_query,
                    run_check)


def check_rollback():
    with Cluster() as cluster:
        cluster.run_query("a1", """
            CREATE TABLE notes (id SERIAL PRIMARY KEY, body TEXT);
            WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 12000)
            INSERT INTO notes SELECT n, printf('%.1000c', 'x') FROM numbers;
            CREATE USER application WITH PASSWORD 'secret' ROLE read_write""")
        bystander = cluster.connect_node("b1")
        port = cluster.nodes["b1"]["sql_port"]
        client = RawClient(f"host=127.0.0.1 port={port} dbname={cluster.description['name']} "
                           "user=application password=secret")
        client.run_query("BEGIN")
        client.run_query("SELECT 1" if IS_CONTROL else "SELECT setval('notes_id_seq', 12000)")
        client.send_bytes(make_parse("SELECT body FROM notes") + make_bind(portal="p") + make_execute("p", 1) + SYNC)
        client.read_replies()
        # Two more fetches and the ROLLBACK, from a client that starts to read 1 s later.
        client.send_bytes(make_execute("p", 11000) + SYNC + make_execute("p") + SYNC + make_query("ROLLBACK"))
        time.sleep(1)
        try:
            print(client.read_replies(3)[-2:])
            bystander.execute("SELECT 1")
        except Exception as error:
            print("\n".join(line for line in cluster.read_log("b1").splitlines() if "heck failed" in line or "crit" in line))
            return [f"the node closed its connections: {error!r}"]
    return []


run_check(check_rollback)
