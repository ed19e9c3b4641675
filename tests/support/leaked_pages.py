"""Leaks the pages that only a damaged page refers to."""

import time
from pathlib import Path

from support.database_file import find_database_file, flip_stored_bit
from support.deployment import Deployment
from support.sql import make_series
from support.waiting import wait_until


def back_up_after_drop_of_damaged_table(deployment: Deployment, output_directory: Path) -> str:
    """deployment has one node. Returns the output of the backup, which must succeed."""
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE documents AS SELECT 'row-' || i || repeat('.', 20000) AS body "
               f"FROM ({make_series(500)}) s")
    deployment.stop_node(node)
    flip_stored_bit(find_database_file(node), "row-250.")
    deployment.start_nodes()
    node.query("DROP TABLE documents")
    for _ in range(2):  # The gauge follows a change of the schema within a second.
        time.sleep(0.6)
        wait_until(lambda: node.get_metric("quorate_pending_long_changes") == 0, "the pages are free")
    return deployment.run_command("backup", "--output", output_directory)
