"""Deep pipelines of large receipts must not shut out other connections of their node.

Two connections pipeline low-priority writes of 100 kB over 20 Mbit/s links with a depth of 100. A third sends
one small high-priority write at a time. --control connects the third to another node.
"""

import base64
import os
import threading
import time

from common import (IS_CONTROL, Cluster, Probe, encode_execution, encode_message, open_raw_socket, read_until_ready,
                    run_check)

OBSERVATION_SECONDS = 20
PIPELINE_DEPTH = 100


def run_pipeline(connection, end_time):
    raw_socket = open_raw_socket(connection)

    def send_write():
        image = base64.b64encode(os.urandom(75_000)).decode()
        raw_socket.sendall(
            encode_execution(f"UPDATE images SET image = '{image}' WITH (priority = 'low')") + encode_message(b"S"))

    try:
        for _ in range(PIPELINE_DEPTH):
            send_write()
        while time.monotonic() < end_time:
            read_until_ready(raw_socket)
            send_write()
    except OSError:
        pass


def check_light_connection():
    with Cluster("--layout", "1,1,1", "--bandwidth-mbit", "20", "--preferred-master-site", "a") as cluster:
        admin = cluster.connect("a1")
        admin.execute("CREATE TABLE images (image TEXT); INSERT INTO images VALUES (''); CREATE TABLE notes (note TEXT)")
        end_time = time.monotonic() + OBSERVATION_SECONDS + 3
        for _ in range(2):
            threading.Thread(target=run_pipeline, args=(cluster.connect("b1"), end_time), daemon=True).start()
        time.sleep(3)
        writer = Probe(cluster, "c1" if IS_CONTROL else "b1", "INSERT INTO notes VALUES ('x') WITH (priority = 'high')")
        time.sleep(OBSERVATION_SECONDS)
        gap_seconds = writer.stop()
    return writer.success_count > 0 and not writer.error_counts, (
        f"the light high-priority connection had {writer.success_count} commits and errors {writer.error_counts} in "
        f"{OBSERVATION_SECONDS} s; its longest gap was {gap_seconds:.1f} s")


run_check(check_light_connection)
