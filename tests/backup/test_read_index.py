"""A copy covers every write that was acknowledged before it began, or fails."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor

from support.deployment import run_quorate
from support.waiting import wait_until


def test_master_that_cannot_confirm_its_term_is_not_copied(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a")
    deployment.start_nodes()
    master, *followers = deployment.nodes
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is the master")
    master.query("CREATE TABLE entries (id INTEGER)")
    config_file = deployment.config_file.with_name("master_only.toml")
    header, master_table, *_ = re.split(r"(?=\[\[nodes\]\])", deployment.config_file.read_text())
    config_file.write_text(header.replace("single_site = false", "single_site = true") + master_table)

    # The master cannot tell this from a partition, behind which its successor commits.
    for node in followers:
        os.kill(deployment.get_process_id(node), signal.SIGSTOP)
    commands = [("backup", "--output", tmp_path / "backup"), ("export", "--output", tmp_path / "export"),
                ("verify",)]
    with ThreadPoolExecutor(len(commands)) as executor:
        for output in executor.map(
                lambda command: run_quorate(*command, "--config", config_file, expected_exit_code=1),
                commands):
            assert "no master with a quorum answers" in output
    assert not (tmp_path / "backup").exists() and not (tmp_path / "export").exists()
