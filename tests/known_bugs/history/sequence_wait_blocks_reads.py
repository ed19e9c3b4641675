"""On a partitioned node, INSERTs into a SERIAL table in blocks ignore statement_timeout and stop reads.

--control gives the key explicitly, so that no sequence value is reserved.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import wire
from common import run_check, start_cluster

BLOCK_COUNT = 200
MAX_WAIT_SECONDS = 2


def find_violations(is_control):
    with start_cluster() as cluster:
        cluster.open_connection("a1").execute("CREATE TABLE receipts (id SERIAL PRIMARY KEY, amount INTEGER)")
        reader, *writers = [wire.Connection(cluster.nodes["c1"]["connection_string"]) for _ in range(BLOCK_COUNT + 1)]
        for connection in [reader, *writers]:
            connection.execute_query("SET statement_timeout = 200; SET quorate.read_consistency = 'session'")
        cluster.open_connection("c1").execute("SELECT count(*) FROM receipts")
        for connection in writers:
            if (reply := connection.execute_query("BEGIN; SELECT count(*) FROM receipts")).outcome != "ok":
                raise RuntimeError(f"a block did not open: {reply}")
        cluster.send_control("isolate", "c")
        start_time = time.monotonic()
        for connection in writers:
            connection.send_bytes(wire.encode_query(f"INSERT INTO receipts VALUES ({1 if is_control else 'DEFAULT'}, 5)"))
        with ThreadPoolExecutor(1) as executor:
            insert_reply = executor.submit(writers[0].read_reply)
            read_seconds = 0
            while (read_time := time.monotonic()) < start_time + 3:
                read_seconds = max(read_seconds, reader.execute_query("SELECT count(*) FROM receipts").end_time - read_time)
                time.sleep(0.01)
        insert_seconds = insert_reply.result().end_time - start_time
    return [f"{name} took {seconds:.1f} s with a statement_timeout of 0.2 s"
            for name, seconds in [("a session read", read_seconds), ("an INSERT", insert_seconds)]
            if seconds > MAX_WAIT_SECONDS]


run_check(find_violations, "the session read and the INSERT ended in time")
