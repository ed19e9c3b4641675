"""The README's known issues of storage. Each test states the ideal behavior."""

import os
import shutil

import pytest

from support.database_file import replace_stored_text
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue")]
OBSERVATION_S = 15


def test_node_and_its_copy_do_not_outvote_the_last_correct_node(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a", log_retention="1MiB")
    deployment.start_nodes()
    master, source, replaced = deployment.nodes
    master.query("CREATE TABLE notes AS SELECT 'orig' || 'inal' AS body")
    for _ in range(72):  # More than a log segment, so that an empty node needs a snapshot.
        master.query("DELETE FROM notes WHERE CAST(body AS BYTEA) = %b", os.urandom(1 << 20))
    for node in deployment.nodes:  # Each writes a checkpoint, and trims its log.
        deployment.run_command("backup", "--node", node.name, "--output", tmp_path / node.name)
    deployment.stop_node(source)
    replace_stored_text(source, "original", "modified")
    deployment.start_node(source)
    wait_until(source.is_healthy, "b1 serves")
    deployment.stop_node(replaced)
    shutil.rmtree(replaced.data_directory)
    deployment.start_node(replaced)
    wait_until(replaced.is_healthy, "c1 serves")
    deployment.run_command("verify", "--in-place", expected_exit_code=1)
    with pytest.raises(TimeoutError):
        wait_until(lambda: "received a snapshot" in master.read_log(), "a1 is overwritten", OBSERVATION_S)
    assert master.query("SELECT body FROM notes") == [("original",)]
