"""The procedures of docs/operations.md that restart nodes. Load checks every answer when its block ends."""

import json
import os
import re
import secrets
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

    def set_keys(self, **values):
        """Sets top-level keys of the cluster file to strings. None deletes a key."""
        text = self.config_file.read_text()
        for key, value in values.items():
            text = re.sub(rf"(?m)^{key} = .*\n", "", text)
            text = text if value is None else f'{key} = "{value}"\n{text}'
        self.config_file.write_text(text)

    def restart_nodes_in_turn(self, load):
        master_name = json.loads(self.run_command("status", "--json"))["master"]
        for node in sorted(self.nodes, key=lambda node: node.name == master_name):
            self.stop_node(node)
            self.start_node(node)
            self.run_command("status", "--wait-seconds", 60)
            load.wait_for_progress()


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
            deployment.restart_nodes_in_turn(load)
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
        deployment.restart_nodes_in_turn(load)
    for node in deployment.nodes:
        node.connect(host="localhost", hostaddr="127.0.0.1", **verification).close()
        expiry_time = node.get_metric("quorate_certificate_expiry_timestamp_seconds")
        assert round((expiry_time - time.time()) / 86400) == 730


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
