"""A migration that cannot write a temporary file fails with a message."""

import os
import subprocess
from pathlib import Path

import pytest

from support.sql import make_series


@pytest.mark.skipif("QUORATE_EARLIER_BINARY" not in os.environ, reason="needs QUORATE_EARLIER_BINARY")
def test_restore_reports_a_full_temporary_directory(deploy, tmp_path, monkeypatch):
    library = tmp_path / "full_temporary_files.so"
    source = Path(__file__).with_name("full_temporary_files.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(Path(os.environ["QUORATE_EARLIER_BINARY"]))
    node.query("CREATE TABLE t (v TEXT); CREATE INDEX by_lower_v ON t (lower(v))")
    node.query(f"INSERT INTO t SELECT hex(randomblob(60)) FROM ({make_series(1000)})")
    subprocess.run([os.environ["QUORATE_EARLIER_BINARY"], "backup", "--config", deployment.config_file,
                    "--output", tmp_path / "backup"], check=True)
    deployment.stop_node(node)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        assert "error: " in deployment.run_command(
            "restore", "--input", tmp_path / "backup", "--node", node.name,
            "--data-dir", tmp_path / "restored", expected_exit_code=1)
    assert not (tmp_path / "restored").exists()
