"""Every node has a damaged block of records during an upgrade, and one of them cannot open its store."""

import os
from pathlib import Path

import pytest

from support.waiting import wait_until


@pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ, reason="needs QUORATE_PREVIOUS_BINARY")
@pytest.mark.xfail(reason="known issue")
def test_node_recovers_from_the_log(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes(Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
    with deployment.nodes[0].connect() as connection:
        connection.execute("CREATE TABLE notes (body TEXT)")
        for request_id in range(200):
            connection.execute(f"""INSERT INTO notes VALUES ('{os.urandom(300).hex()}') RETURNING body
                                   WITH (request_id = '{request_id}')""")
    for node in deployment.nodes:
        node.query("SELECT count(*) FROM notes")
    for node, fraction in zip(deployment.nodes, (0.3, 0, 0.6)):
        deployment.stop_node(node)
        path = max(node.data_directory.glob("state/records/*.sst"), key=os.path.getsize)
        with path.open("r+b") as table_file:
            table_file.seek(int(path.stat().st_size * fraction))
            table_file.write(b"damaged")
    for node in deployment.nodes:
        deployment.start_node(node)
    wait_until(lambda: all(node.is_healthy() for node in deployment.nodes), "the nodes serve", timeout_s=20)
