"""Writes a data directory for test_fixtures.py. Run it once for each new format, and keep the older files:

    PYTHONPATH=tests python3 tests/upgrade/write_fixture.py tests/upgrade/data_directory_2.tar.xz
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from support.deployment import Deployment
from support.load import wait_for_jobs
from support.sample_database import NAMES, SCHEMA, write_account
from support.waiting import wait_until


def write_data_directory(output_file: Path) -> None:
    """The first account is in the checkpoint, and the second only in the log."""
    with tempfile.TemporaryDirectory() as directory, Deployment(Path(directory)) as deployment:
        deployment.start_nodes()
        [node] = deployment.nodes
        node.query(SCHEMA)
        write_account(node, NAMES[0])
        wait_for_jobs(node)
        wait_until(lambda: node.get_status()["checkpoint_index"] > 0, "a checkpoint has ended", timeout_s=90)
        write_account(node, NAMES[1])
        deployment.kill_node(node)
        with tarfile.open(output_file, "w:xz") as archive:
            archive.add(node.data_directory, node.name, filter=remove_machine_details)


def remove_machine_details(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    """RocksDB's LOG files are diagnostics that name this machine's paths."""
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return None if Path(member.name).name.startswith("LOG") else member


if __name__ == "__main__":
    write_data_directory(Path(sys.argv[1]))
