"""Writes a fixture for test_fixtures.py. Run it once for each new format, and keep the older files:

    PYTHONPATH=tests python3 tests/upgrade/write_fixture.py tests/upgrade/data_directory_2.tar.xz
    PYTHONPATH=tests python3 tests/upgrade/write_fixture.py tests/upgrade/backup_2.tar.xz

The first account is in the checkpoint or the backup, and the second only in the log or the archive.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from support.deployment import Deployment
from support.load import wait_for_jobs
from support.sample_database import NAMES, SCHEMA, write_account
from support.waiting import wait_until


def finish_data_directory(deployment: Deployment) -> list[Path]:
    [node] = deployment.nodes
    wait_until(lambda: node.get_status()["checkpoint_index"] > 0, "a checkpoint has ended", timeout_s=90)
    write_account(node, NAMES[1])
    deployment.kill_node(node)
    return [node.data_directory]


def finish_backup(deployment: Deployment) -> list[Path]:
    backup, archive = (deployment.config_file.with_name(name) for name in ("backup", "archive"))
    deployment.run_command("backup", "--output", backup)
    with deployment.run_archiver(archive):
        write_account(deployment.nodes[0], NAMES[1])
    return [backup, archive]


def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def write_fixture(output_file: Path) -> None:
    with tempfile.TemporaryDirectory() as directory, Deployment(Path(directory)) as deployment:
        deployment.start_nodes()
        [node] = deployment.nodes
        node.query(SCHEMA)
        write_account(node, NAMES[0])
        wait_for_jobs(node)
        finish_fixture = finish_backup if output_file.name.startswith("backup") else finish_data_directory
        with tarfile.open(output_file, "w:xz") as archive:
            for path in finish_fixture(deployment):
                archive.add(path, path.name, filter=remove_owner)


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
