"""The journal gives its space back before the database needs it."""

import os
import subprocess

import pytest

from support.cluster import BINARY
from support.sql import make_series
from support.waiting import wait_until

MIB = 2**20


def test_journal_frees_its_blocks_on_a_nearly_full_disk(deploy, tmp_path):
    unshare = "unshare --map-root-user --mount"
    if subprocess.run(f"{unshare} mount -t tmpfs none {tmp_path}", shell=True).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    deployment = deploy("a1")
    (node,) = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE items AS SELECT 0 AS amount, repeat('x', 3000) AS note "
               f"FROM ({make_series(4000)}) AS numbers")
    deployment.stop_node(node)
    # The page store gets a disk with room for the database of 16 MiB, and for one journal of it.
    directory, source = node.data_directory / "state/pages", tmp_path / "pages"
    directory.rename(source)
    directory.mkdir()
    setup = f"mount -t tmpfs -o size={40 * MIB} none {directory} && cp -r {source}/. {directory}"
    wrapper = tmp_path / "run_on_small_disk"
    wrapper.write_text(f"""#!/bin/sh\nexec {unshare} sh -c '{setup} && exec "$@"' sh {BINARY} "$@" """)
    wrapper.chmod(0o700)
    deployment.start_nodes(wrapper)
    journal = f"/proc/{deployment.get_process_id(node)}/root{directory}/double_write"
    node.query("UPDATE items SET amount = 1")

    def is_deallocated():
        status = os.stat(journal)
        return status.st_size > 15 * MIB and status.st_blocks * 512 < MIB

    wait_until(is_deallocated, "the journal has been written back, and has no blocks")
    assert node.query("SELECT sum(amount) FROM items") == [(4000,)]
