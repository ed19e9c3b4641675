"""What a backup host, a monitoring client and a user at an isolated node can and cannot do."""

import base64
import json
import re
import shutil
import subprocess
import urllib.error
import urllib.request

import psycopg
import pytest

from support.cluster import BINARY
from support.deployment import run_quorate
from support.waiting import wait_until

SESSION_OPTIONS = "-c quorate.read_consistency=session"
REMOTE_HEADERS = {"X-Forwarded-For": "192.0.2.1"}


def issue_keys(deployment, directory):
    deployment.run_command("issue-keys", "--output", directory)
    return directory


def fetch_with_headers(node, path, headers):
    request = urllib.request.Request(f"http://127.0.0.1:{node.http_port}{path}", headers=headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(request, timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_backup_key_serves_the_reading_tools_and_no_others(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE notes AS SELECT 'stored note' AS note")
    config_file = issue_keys(deployment, tmp_path / "keys") / "backup.toml"
    run_quorate("backup", "--config", config_file, "--output", tmp_path / "backup")
    run_quorate("export", "--config", config_file, "--output", tmp_path / "export.sqlite")
    run_quorate("verify", "--config", config_file)
    assert b"stored note" in (tmp_path / "export.sqlite").read_bytes()
    for arguments in (["status"], ["serve", "--node", "a1", "--data-dir", tmp_path / "data"]):
        assert "backup_key_file" in run_quorate(*arguments, "--config", config_file, expected_exit_code=1)


def test_node_that_has_only_the_backup_key_cannot_join(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    a1, _, c1 = deployment.nodes
    key = (issue_keys(deployment, tmp_path / "keys") / "backup.key").read_text().strip()
    deployment.kill_node(c1)
    shutil.rmtree(c1.data_directory)
    deployment.config_file.with_name("cluster.secret").write_text(key)
    deployment.start_node(c1)
    wait_until(lambda: "has only the backup key" in a1.read_log() + deployment.nodes[1].read_log(),
               "a member refuses c1")
    assert wait_until(c1.get_status, "c1 has started")["commit_index"] == 0


def test_keys_of_the_accepted_secret_work_until_it_is_removed(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    keys = issue_keys(deployment, tmp_path / "keys")
    headers = {**REMOTE_HEADERS, "Authorization": "Bearer " + (keys / "monitoring.token").read_text().strip()}
    deployment.config_file.with_name("next.secret").write_text("n" * 32)
    for accepted_file, exit_code, status_code in (("cluster.secret", 0, 200), (None, 1, 401)):
        deployment.set_keys(secret_file="next.secret", accepted_secret_file=accepted_file)
        deployment.start_nodes()
        run_quorate("backup", "--config", keys / "backup.toml", "--output", tmp_path / f"backup{exit_code}",
                    expected_exit_code=exit_code)
        assert fetch_with_headers(node, "/metrics", headers)[0] == status_code
        deployment.stop_node(node)


def test_tools_under_new_names_add_no_metric_series(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()

    def count_series_after_backup(host_name):
        subprocess.run(["unshare", "--map-root-user", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"',
                        host_name, BINARY, "backup", "--config", deployment.config_file,
                        "--output", tmp_path / host_name], check=True)
        return len(re.findall("(?m)^quorate_peer_", deployment.nodes[0].fetch("/metrics")[1]))

    assert count_series_after_backup("first") == count_series_after_backup("second")


def test_remote_client_needs_the_token_for_topology_and_metrics(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    node = deployment.nodes[0]
    token = (issue_keys(deployment, tmp_path / "keys") / "monitoring.token").read_text().strip()
    basic_credentials = base64.b64encode(f"anyone:{token}".encode()).decode()
    for authorization, is_valid in [("", False), ("Bearer ", False), (f"Bearer {token[:-1]}", False),
                                    ("Basic !", False), (f"Digest {token}", False), (f"Bearer {token}", True),
                                    (f"basic {basic_credentials}", True)]:
        headers = {**REMOTE_HEADERS, "Authorization": authorization}
        for path in ("/", "/cluster", "/metrics"):
            assert fetch_with_headers(node, path, headers)[0] == (200 if is_valid else 401), authorization
        assert fetch_with_headers(node, "/health", headers) == (200, "ok\n")
        status = json.loads(fetch_with_headers(node, "/status", headers)[1])
        assert status["name"] == "a1" and status["commit_index"] > 0
        assert bool(status["members"]) == bool(status["version"]) == is_valid


@pytest.mark.parametrize("keys, expected_code", [
    ("allow_anonymous_monitoring = true\n", 200),
    ("allow_plaintext_clients = true\n", 200),
    ("allow_plaintext_clients = true\nallow_anonymous_monitoring = false\n", 401)])
def test_trusted_network_needs_no_token(deploy, keys, expected_code):
    deployment = deploy()
    deployment.config_file.write_text(keys + deployment.config_file.read_text())
    deployment.start_nodes()
    assert fetch_with_headers(deployment.nodes[0], "/metrics", REMOTE_HEADERS)[0] == expected_code


def test_isolated_node_stops_serving_session_reads(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(isolated_read_timeout="2s")
    deployment.start_nodes()
    a1, *others = deployment.nodes
    a1.query("CREATE TABLE notes AS SELECT 'stored note' AS note")

    def try_read(connection):
        try:
            return connection.execute("SELECT note FROM notes").fetchall()
        except psycopg.Error as error:
            return error.sqlstate

    with a1.connect(options=SESSION_OPTIONS) as connection:
        assert try_read(connection) == [("stored note",)]
        for node in others:
            deployment.kill_node(node)
        wait_until(lambda: try_read(connection) == "57P03", "the open connection is refused")
        with pytest.raises(psycopg.OperationalError, match="no master"):
            a1.connect(options=SESSION_OPTIONS)
        for node in others:
            deployment.start_node(node)
        wait_until(lambda: try_read(connection) == [("stored note",)], "a1 serves again")
