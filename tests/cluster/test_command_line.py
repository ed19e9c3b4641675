"""`quorate serve` and `quorate dev` as a user runs them."""

import re
import signal
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY, ClusterError
from support.waiting import wait_until


def run_quorate(*arguments, **options):
    return subprocess.run([BINARY, *arguments], capture_output=True, text=True, timeout=120, **options)


def is_running(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False


def list_commands(*command):
    """Yields the command and all its subcommands, each with its help text."""
    help_text = run_quorate(*command, "--help", check=True).stdout
    yield " ".join(command), help_text
    if command != ("dev", "control"):
        for name in re.findall(r"(?m)^  ([a-z-]+) ", help_text.partition("Subcommands:")[2].split("\n\n")[0]):
            yield from list_commands(*command, name)


def test_every_subcommand_has_an_example():
    help_texts = dict(list_commands())
    assert {"init", "serve", "dev control"} <= set(help_texts)
    assert [command for command, text in help_texts.items()
            if f"quorate {command}" not in text.partition("Example")[2]] == []


def test_mistyped_key_names_its_line(tmp_path):
    (tmp_path / "cluster.toml").write_text('name = "ledger"\nmemory_limt = "1GiB"\n')
    result = run_quorate("serve", "--config", "cluster.toml", "--node", "a1", "--data-dir", "data",
                         cwd=tmp_path)
    assert result.returncode == 1
    assert "cluster.toml:2: memory_limt: unknown key" in result.stderr
    assert not (tmp_path / "data").exists()


def test_dev_takes_commands_on_standard_input(unique_name):
    result = run_quorate("dev", "--layout", "1", "--no-emulation", "--free-ports", "--instance", unique_name,
                         input="kill z9\ncut a a\nkill a1\nstatus\nquit\n")
    assert result.returncode == 0
    assert "postgresql://admin:" in result.stdout and "stopped" in result.stdout
    assert 'no node or site is named "z9"' in result.stderr and "no emulated links" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_dev_leaves_nothing_behind(start_cluster, signal_number):
    cluster = start_cluster("--layout", "1,1,1")
    process_ids = [cluster.get_process_id(node) for node in cluster.nodes]
    cluster.control("pause c1")
    cluster.process.send_signal(signal_number)
    wait_until(lambda: not cluster.config_file.parent.exists(), "the directory is removed")
    assert not any(is_running(process_id) for process_id in process_ids)
    cluster.process.wait(timeout=60)
    with pytest.raises(ClusterError, match="not running"):
        cluster.control("status")


def test_dev_keeps_a_given_directory_across_runs(start_cluster, tmp_path):
    flags = ("--layout", "1,1,1", "--directory", str(tmp_path))
    cluster = start_cluster(*flags)
    cluster.nodes[0].query("CREATE TABLE kept AS SELECT 7 AS id")
    cluster.control("quit")
    assert start_cluster(*flags).query_replicas("SELECT * FROM kept") == [(7,)]


def test_psql_connects_with_a_verified_certificate(start_cluster):
    cluster = start_cluster("--layout", "1", "--tls")
    address = (f"{cluster.nodes[0].connection_string}?sslmode=verify-full"
               f"&sslrootcert={cluster.tls_certificate_file}")
    assert subprocess.check_output(["psql", "-XAt", "-c", "SELECT 6 * 7", address], text=True) == "42\n"


def test_emulated_links_have_their_round_trips(start_cluster):
    node = start_cluster("--layout", "1,1,1", needs_emulation=True).nodes[0]

    def get_round_trips():
        round_trips = {member["name"]: member["round_trip_ms"] for member in node.get_status()["members"]}
        return round_trips if round_trips["b1"] and round_trips["c1"] else None

    round_trips = wait_until(get_round_trips, "a1 has measured its round trips")
    assert round_trips["b1"] >= 10 and round_trips["c1"] >= 40
