"""The procedures of docs/operations.md that restart nodes. Load checks every answer when its block ends."""

import os
import secrets
import subprocess
import time
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.deployment import Deployment, run_quorate
from support.load import Load
from support.waiting import wait_until


class OperatedDeployment(Deployment):
    wait_for_master = Cluster.wait_for_master
    check_no_divergence = Cluster.check_no_divergence


@pytest.fixture
def deployment(tmp_path):
    with OperatedDeployment(tmp_path, ["a1", "b1", "c1"]) as new_deployment:
        yield new_deployment
        new_deployment.check_no_divergence()


def test_peer_secret_is_rotated_without_a_failed_handshake(deployment, tmp_path):
    deployment.start_nodes()
    (tmp_path / "next.secret").touch(mode=0o600)
    (tmp_path / "next.secret").write_text(secrets.token_hex(32))
    with Load(deployment) as load:
        for own_secret, accepted_secret in [
                ("cluster.secret", "next.secret"), ("next.secret", "cluster.secret"), ("next.secret", None)]:
            deployment.set_keys(secret_file=own_secret, accepted_secret_file=accepted_secret)
            deployment.restart_nodes_in_turn(load.wait_for_progress)
    assert not any("TLS handshake failed" in node.read_log() for node in deployment.nodes)

    node = deployment.nodes[0]
    deployment.stop_node(node)
    deployment.set_keys(secret_file="cluster.secret")
    deployment.start_node(node)
    wait_until(lambda: "TLS handshake failed" in node.read_log(), "the old secret is refused")
    deployment.wait_for_master(deployment.nodes[1:])
    assert "not every member" in deployment.run_command("status", "--wait-seconds", 1, expected_exit_code=1)


def test_certificate_is_rotated_under_load(deployment, tmp_path):
    authority = tmp_path / "authority"
    run_quorate("init", "--name", "ledger", "--site=a=127.0.0.1", "--site=b=127.0.0.1", "--output", authority)
    deployment.set_keys(tls_certificate_file=authority / "server.crt", tls_key_file=authority / "server.key")
    deployment.start_nodes()
    verification = {"sslmode": "verify-full", "sslrootcert": str(authority / "ca.crt")}
    with Load(deployment) as load:
        deployment.nodes[0].connect(**verification).close()
        deployment.run_command("issue-certificate", "--authority", authority, "--host", "localhost",
                               "--output", tmp_path / "renewed")
        deployment.set_keys(tls_certificate_file="renewed/server.crt", tls_key_file="renewed/server.key")
        deployment.restart_nodes_in_turn(load.wait_for_progress)
    for node in deployment.nodes:
        node.connect(host="localhost", hostaddr="127.0.0.1", **verification).close()
        expiry_time = node.get_metric("quorate_certificate_expiry_timestamp_seconds")
        assert round((expiry_time - time.time()) / 86400) == 730


def test_expiry_gauge_reports_the_earliest_certificate_of_a_chain(deploy, tmp_path):
    for name, day_count in (("server", 300), ("intermediate", 10)):
        subprocess.run(f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -days {day_count} "
                       f"-keyout {name}.key >>chain.crt", shell=True, cwd=tmp_path, check=True)
    deployment = deploy()
    deployment.set_keys(tls_certificate_file=tmp_path / "chain.crt", tls_key_file=tmp_path / "server.key")
    deployment.start_nodes()
    expiry_time = deployment.nodes[0].get_metric("quorate_certificate_expiry_timestamp_seconds")
    assert round((expiry_time - time.time()) / 86400) == 10


@pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ, reason="needs QUORATE_PREVIOUS_BINARY")
def test_cluster_of_the_previous_release_is_upgraded(deployment):
    for node in deployment.nodes:
        deployment.start_node(node, Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
    deployment.wait_for_master()
    with Load(deployment) as load:
        load.write_megabytes(5)
        for node in deployment.nodes:
            deployment.stop_node(node)
        deployment.start_nodes()
        load.wait_for_progress()
