"""The quorum commands with the cluster file of a `quorate dev` that emulates links."""

from support.deployment import run_quorate
from support.fixtures import run_cluster


def test_quorum_commands_join_the_emulated_network(tmp_path):
    with run_cluster("--layout", "1,1,1", "--directory", str(tmp_path), needs_emulation=True) as cluster:
        flags = ("--config", cluster.config_file, "--timeout-seconds", 10)
        assert "No voter waits" in run_quorate("trust-disk", *flags)
        assert "exists already" in run_quorate("bootstrap", *flags)
        output = run_quorate("force-quorum", *flags, expected_exit_code=1)
        assert "has a master" in output or "are a quorum" in output
    for command in ("bootstrap", "trust-disk", "force-quorum"):
        assert "is not running" in run_quorate(command, *flags, expected_exit_code=1)
