"""`quorate init` and `quorate issue-certificate`."""

import stat
import subprocess
import tomllib
from datetime import datetime, timedelta, timezone

import pytest

from support.cluster import BINARY

SITES = "--site a=10.0.1.1,db.example.com --site b=fd00::1,[fd00::2] --site dc3=10.0.3.1,10.0.3.1"


def run_in_directory(directory, arguments):
    return subprocess.run([BINARY, *arguments.split()], cwd=directory, capture_output=True, text=True)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def is_certified(authority_file, certificate_file, *host_options):
    command = ["openssl", "verify", "-x509_strict", "-purpose", "sslserver", "-CAfile", authority_file]
    return subprocess.run([*command, *host_options, certificate_file], capture_output=True).returncode == 0


@pytest.fixture
def output_directory(tmp_path):
    result = run_in_directory(tmp_path, f"init --name ledger --output ledger {SITES}")
    assert (result.returncode, result.stderr) == (0, "")
    return tmp_path / "ledger"


def test_files_are_private_and_describe_the_nodes(output_directory):
    assert stat.S_IMODE(output_directory.stat().st_mode) == 0o700
    assert {stat.S_IMODE(path.stat().st_mode) for path in output_directory.iterdir()} == {0o600}
    nodes = tomllib.loads((output_directory / "cluster.toml").read_text())["nodes"]
    assert [(node["name"], node["sql_address"]) for node in nodes] == [
        ("a1", "10.0.1.1:5441"), ("a2", "db.example.com:5441"), ("b1", "[fd00::1]:5441"),
        ("b2", "[fd00::2]:5441"), ("dc3-1", "10.0.3.1:5441"), ("dc3-2", "10.0.3.1:5442")]


def test_cluster_file_forms_a_cluster_for_an_hour(output_directory):
    text = tomllib.loads((output_directory / "cluster.toml").read_text())["formation_deadline"]
    written_at = datetime.fromtimestamp((output_directory / "cluster.toml").stat().st_mtime, timezone.utc)
    assert timedelta(minutes=55) < datetime.fromisoformat(text) - written_at <= timedelta(minutes=61)


def test_certificate_covers_exactly_the_hosts(output_directory):
    files = output_directory / "ca.crt", output_directory / "server.crt"
    assert is_certified(*files, "-verify_hostname", "db.example.com")
    assert is_certified(*files, "-verify_ip", "fd00::2")
    assert not is_certified(*files, "-verify_ip", "10.0.1.2")


def test_nothing_is_written_if_one_file_exists(output_directory):
    (output_directory / "admin.password").unlink()
    files = read_files(output_directory)
    result = run_in_directory(output_directory, f"init --name ledger --output . {SITES}")
    assert result.returncode == 1 and "exists; nothing was written" in result.stderr
    assert read_files(output_directory) == files


@pytest.mark.parametrize("arguments, expected_message", [
    ("--site a=h1,h2,h3", "allow_single_site"),
    ("--site a=h1 --site h2", "NAME=HOST"),
    ("--site a=h1 --site b=", "not a host name"),
    ("--site a=h1 --site b=h2:5432", "without a port"),
    ('--site a=h1 --site b=h2"', "not a host name"),
    ("--site a=h1 --site b/=h2", "not a name"),
    ("--site a=h1 --site b=h1 --sql-port 65535", "no port above"),
    ("--site a=h1 --site b=h2 --sql-port 7441", "is already the peer_address"),
    ("--site a=h1 --site b=h2 --memory-limit 1MiB", "memory_limit: must be at least")])
def test_bad_arguments_are_refused(tmp_path, arguments, expected_message):
    result = run_in_directory(tmp_path, f"init --name ledger --output ledger {arguments}")
    assert result.returncode == 1 and expected_message in result.stderr
    assert not (tmp_path / "ledger").exists()


def test_certificate_is_issued_for_another_host(output_directory):
    command = "issue-certificate --config cluster.toml --authority . --host sql.example.com --output"
    assert run_in_directory(output_directory, f"{command} renewed").returncode == 0
    assert is_certified(output_directory / "ca.crt", output_directory / "renewed/server.crt",
                        "-verify_hostname", "sql.example.com")
    assert "exists" in run_in_directory(output_directory, f"{command} .").stderr
    (output_directory / "server.key").replace(output_directory / "ca.key")
    assert "does not match" in run_in_directory(output_directory, f"{command} other").stderr


@pytest.mark.parametrize("key_type", ["ed25519", "ed448", "rsa:2048"])
def test_certificate_is_issued_by_an_authority_with_any_key_type(output_directory, key_type):
    command = (f"openssl req -x509 -newkey {key_type} -nodes -subj /CN=authority -keyout ca.key -out ca.crt "
               "-addext keyUsage=keyCertSign")
    subprocess.run(command.split(), cwd=output_directory, check=True, capture_output=True)
    command = "issue-certificate --config cluster.toml --authority . --output new"
    result = run_in_directory(output_directory, command)
    assert result.returncode == 0, result.stderr
    assert is_certified(output_directory / "ca.crt", output_directory / "new/server.crt")


def test_keys_are_issued_again_as_init_wrote_them(output_directory):
    result = run_in_directory(output_directory, "issue-keys --config cluster.toml --output ../keys")
    assert result.returncode == 0, result.stderr
    keys = read_files(output_directory.parent / "keys")
    assert keys.keys() == {"backup.toml", "backup.key", "monitoring.token"}
    assert keys.items() <= read_files(output_directory).items()
