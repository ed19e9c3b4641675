"""A write that takes seconds to cross the links between sites."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

IMAGE_BYTES = 8 << 20
# One copy for the master's neighbor, and one for each other site.
COPY_COUNT = 3


@pytest.fixture
def master(start_cluster):
    cluster = start_cluster("--preferred-master-site", "a", "--bandwidth-mbit", "20", needs_emulation=True)
    node = cluster.wait_for_master_in("a")
    node.query("CREATE TABLE images (contents BYTEA)")
    assert cluster.query_replicas("SELECT count(*) FROM images") == [(0,)]
    return cluster, node


def store_image(node):
    with node.connect(options="-c statement_timeout=120s") as connection:
        connection.execute("INSERT INTO images VALUES (%b)", [os.urandom(IMAGE_BYTES)])


def test_large_write_crosses_a_slow_link_once(master):
    cluster, node = master
    initial_bytes = node.get_metric("quorate_peer_sent_bytes_total")
    store_image(node)
    assert cluster.query_replicas("SELECT count(*) FROM images") == [(1,)]
    assert node.get_metric("quorate_peer_sent_bytes_total") - initial_bytes < (COPY_COUNT + 2) * IMAGE_BYTES


def test_large_write_commits_while_the_link_flaps(master):
    cluster, node = master
    with ThreadPoolExecutor() as pool:
        write = pool.submit(store_image, node)
        for _ in range(30):
            time.sleep(1.25)
            if write.done():
                break
            # Starting `quorate dev control` would lengthen the outage until it causes an election.
            print("isolate a", file=cluster.process.stdin, flush=True)
            time.sleep(0.25)
            print("heal", file=cluster.process.stdin, flush=True)
        assert write.done()
        write.result()
