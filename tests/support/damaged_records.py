"""Restarts a cluster in which every node has a damaged block of records."""

import os
from collections.abc import Sequence
from pathlib import Path

from support.deployment import Deployment
from support.upgrade_database import PREVIOUS_BINARY


def start_upgrade_with_damaged_records(deployment: Deployment, offset_fractions: Sequence[float],
                                       extra_statements: Sequence[str] = (),
                                       first_binary: Path | None = None) -> list[str]:
    """Returns the committed requests. A node whose offset fraction is 0 cannot open its record store.

    first_binary writes the data, and is PREVIOUS_BINARY by default.
    """
    deployment.start_nodes(first_binary or PREVIOUS_BINARY)
    requests = [f"""INSERT INTO notes VALUES ('{os.urandom(300).hex()}') RETURNING body
                    WITH (request_id = '{request_id}')""" for request_id in range(200)]
    with deployment.nodes[0].connect() as connection:
        for statement in ("CREATE TABLE notes (body TEXT)", *extra_statements, *requests):
            connection.execute(statement)
    for node in deployment.nodes:
        node.query("SELECT count(*) FROM notes")
    for node, fraction in zip(deployment.nodes, offset_fractions):
        deployment.stop_node(node)
        # PREVIOUS_BINARY keeps its request records in tables. Only a table is read when the store opens.
        request_paths = list(node.data_directory.glob("state/records/*.ids")) if fraction > 0 else []
        path = max(request_paths or node.data_directory.glob("state/records/*.sst"), key=os.path.getsize)
        with path.open("r+b") as table_file:
            table_file.seek(int(path.stat().st_size * fraction))
            table_file.write(b"damaged")
    for node in deployment.nodes:
        deployment.start_node(node)
    return requests
