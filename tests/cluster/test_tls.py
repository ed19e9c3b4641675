"""The ciphers of client TLS, and how subcommands authenticate a node."""

import socket
import ssl
import struct
import subprocess

import psycopg
import pytest


def make_certificate(directory, name, algorithm, *flags):
    """Returns the keys of the cluster file for a new certificate, which is self-signed without `flags`."""
    certificate_file, key_file = directory / f"{name}.crt", directory / f"{name}.key"
    subprocess.run(["openssl", "req", "-x509", "-nodes", "-newkey", algorithm, "-subj", f"/CN={name}",
                    "-out", certificate_file, "-keyout", key_file, *flags], check=True, capture_output=True)
    return {"tls_certificate_file": certificate_file, "tls_key_file": key_file}


def start_deployment(deploy, keys):
    deployment = deploy()
    deployment.set_keys(**keys)
    deployment.start_nodes()
    return deployment


def transfer_master(deployment, expected_exit_code=0):
    return deployment.run_command("transfer-master", "--to", "a1", expected_exit_code=expected_exit_code)


@pytest.mark.parametrize("mistake, expected_error", [
    ("certificate", "cannot load tls_certificate_file"), ("key", "cannot load tls_key_file"),
    ("plaintext", "is not loopback")])
def test_invalid_tls_settings_leave_no_data_directory(deploy, tmp_path, mistake, expected_error):
    deployment = deploy()
    [node] = deployment.nodes
    keys = make_certificate(tmp_path, "node", "ed25519")
    if mistake == "certificate":
        keys["tls_certificate_file"].write_text("not a certificate")
    elif mistake == "key":
        keys["tls_key_file"] = make_certificate(tmp_path, "other", "ed25519")["tls_key_file"]
    else:
        keys = {}
        text = deployment.config_file.read_text()
        deployment.config_file.write_text(text.replace('sql_address = "127.0.0.1', 'sql_address = "0.0.0.0'))
    deployment.set_keys(**keys)
    assert deployment.start_node(node).wait(60) == 1
    assert expected_error in node.read_log()
    assert not node.data_directory.exists()


def test_tls_1_2_needs_forward_secrecy(deploy, tmp_path):
    node = start_deployment(deploy, make_certificate(tmp_path, "node", "rsa:2048")).nodes[0]

    def negotiate_cipher(ciphers):
        context = ssl.create_default_context(cafile=tmp_path / "node.crt")
        context.check_hostname = False
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers(ciphers)
        with socket.create_connection(("127.0.0.1", node.sql_port), timeout=60) as client:
            client.sendall(struct.pack("!II", 8, 80877103))
            assert client.recv(1) == b"S"
            with context.wrap_socket(client) as tls_client:
                return tls_client.cipher()[0]

    assert negotiate_cipher("kRSA:ALL").startswith("ECDHE-")
    with pytest.raises(ssl.SSLError, match="HANDSHAKE_FAILURE"):
        negotiate_cipher("ALL:!kECDHE")


@pytest.mark.parametrize("algorithm", ["rsa:2048", "ed25519"])
def test_subcommand_ignores_the_certificates_in_the_home_directory(deploy, tmp_path, monkeypatch, algorithm):
    deployment = start_deployment(deploy, make_certificate(tmp_path, "node", algorithm))
    (tmp_path / ".postgresql").mkdir()
    make_certificate(tmp_path / ".postgresql", "root", "ed25519")
    (tmp_path / ".postgresql/postgresql.crt").write_text("not a certificate")
    monkeypatch.setenv("HOME", str(tmp_path))
    assert "a1 is the master" in transfer_master(deployment)


@pytest.mark.parametrize("address, is_trusted", [("127.0.0.1", True), ("127.0.0.2", False)])
def test_node_without_channel_binding_needs_a_trusted_certificate(deploy, tmp_path, address, is_trusted):
    issuer = make_certificate(tmp_path, "issuer", "ed25519")
    deployment = start_deployment(deploy, make_certificate(
        tmp_path, "node", "ed25519", "-CA", issuer["tls_certificate_file"], "-CAkey", issuer["tls_key_file"],
        "-addext", f"subjectAltName=IP:{address}"))
    deployment.set_keys(**make_certificate(tmp_path, "other", "ed25519"))
    assert "the certificate of node a1 is not in" in transfer_master(deployment, expected_exit_code=1)
    with (tmp_path / "other.crt").open("a") as certificate_file:
        certificate_file.write(issuer["tls_certificate_file"].read_text())
    transfer_master(deployment, expected_exit_code=0 if is_trusted else 1)


def test_psycopg_receives_replies_of_many_records(deploy, tmp_path):
    node = start_deployment(deploy, make_certificate(tmp_path, "node", "rsa:2048")).nodes[0]
    for text_length, row_counts in [(2000, range(60, 80)), (5000, range(5, 40))]:
        for row_count in row_counts:
            with psycopg.connect(node.connection_string, sslmode="require", autocommit=True) as connection:
                cursor = connection.execute(
                    f"WITH RECURSIVE n(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n "
                    f"WHERE id < {row_count}) SELECT id, printf('%.{text_length}c', 'x') AS body FROM n")
                assert cursor.rowcount == row_count
