"""The tools that replay a log, when the disk for temporary files is full."""

import os
import subprocess

import pytest

from support.cluster import BINARY

UNSHARE = ["unshare", "--map-root-user", "--mount"]


@pytest.mark.parametrize("subcommand, sends_signal", [("restore", False), ("backup", True)])
def test_replay_that_lacks_space_for_temporary_files_ends(deploy, tmp_path, subcommand, sends_signal):
    temporary_directory, output_directory = tmp_path / "temporary", tmp_path / "output"
    temporary_directory.mkdir()
    mount_command = f"mount -t tmpfs -o size=1M none {temporary_directory}"
    if subprocess.run([*UNSHARE, "sh", "-c", mount_command]).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    with deployment.run_archiver(tmp_path / "archive"):
        node.query("CREATE TABLE totals (total BIGINT)")
        deployment.run_command("backup", "--output", tmp_path / "backup")
        node.query("INSERT INTO totals SELECT count(*) FROM "
                   "(SELECT DISTINCT printf('%0500d', id) FROM generate_series(1, 150000) AS id) AS texts")
    deployment.kill_node(node)
    arguments = {"restore": ["--input", tmp_path / "backup", "--archive", tmp_path / "archive",
                             "--data-dir", output_directory],
                 "backup": ["--data-dir", node.data_directory, "--output", output_directory]}[subcommand]

    with subprocess.Popen([*UNSHARE, "sh", "-c", f'{mount_command} && exec "$@"', "sh", BINARY, subcommand,
                           "--config", deployment.config_file, "--node", node.name, *arguments],
                          env={**os.environ, "TMPDIR": str(temporary_directory)},
                          stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("temporary files" in line for line in process.stderr)
            if sends_signal:
                process.terminate()
            output = process.communicate(timeout=120)[1]
        finally:
            process.kill()
    assert process.returncode == 1 and not output_directory.exists()
    assert sends_signal or "or set TMPDIR" in output
