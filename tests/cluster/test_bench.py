"""`quorate bench` on real clusters: it survives faults, and it reports wrong answers."""

import contextlib
import json
import sqlite3
import subprocess
from pathlib import Path
from typing import Any, Callable

import pytest

from support.cluster import BINARY, Cluster
from support.deployment import Deployment
from support.waiting import wait_until

LIGHT_LOAD = ["--rate", "300", "--seconds", "2"]
TIMEOUT_SECONDS = 180


def start_bench(report_file: Path, *arguments: str) -> "subprocess.Popen[str]":
    return subprocess.Popen([str(BINARY), "bench", *arguments, *LIGHT_LOAD, "--json", str(report_file)],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def read_report(process: "subprocess.Popen[str]", report_file: Path, expected_exit_code: int = 0) -> Any:
    output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == expected_exit_code, output
    return json.loads(report_file.read_text())


@pytest.mark.parametrize("scenario", ["demo", "crash-all"])
def test_every_answer_is_right_after_faults(scenario: str, tmp_path: Path) -> None:
    report_file = tmp_path / "report.json"
    process = start_bench(report_file, scenario, "--no-emulation", "--memory-limit", "512MiB")
    report = read_report(process, report_file)
    answers = report["answers"]
    assert answers["violations"] == []
    assert answers["committed_count"] > 1000 and answers["read_count"] > 0 and answers["duplicate_count"] > 0
    assert sum(phase["election_count"] for phase in report["phases"]) >= 1
    assert [phase for phase in report["phases"] if phase["is_measured"]][-1]["acknowledged_count"] > 0


def test_every_answer_is_right_under_a_cpu_limit(tmp_path: Path) -> None:
    report_file = tmp_path / "report.json"
    process = start_bench(report_file, "half-cpu", "--no-emulation", "--layout", "1,1,1",
                          "--memory-limit", "512MiB")
    answers = read_report(process, report_file)["answers"]
    assert answers["violations"] == [] and answers["committed_count"] > 0


def test_blocks_commit_each_receipt_once(tmp_path: Path) -> None:
    report_file = tmp_path / "report.json"
    process = start_bench(report_file, "blocks", "--no-emulation", "--memory-limit", "512MiB")
    answers = read_report(process, report_file)["answers"]
    assert answers["violations"] == []
    assert answers["committed_count"] > 1000 and answers["duplicate_count"] > 0


def test_a_lost_receipt_fails_the_run(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster()
    report_file = tmp_path / "report.json"
    process = start_bench(report_file, "--config", str(cluster.config_file))
    node = cluster.nodes[0]
    wait_until(lambda: node.query("SELECT 1 FROM sqlite_schema WHERE name = 'receipts'"), "the table exists")
    delete = ("DELETE FROM receipts WHERE receipt_id = (SELECT min(receipt_id) FROM receipts) "
              "RETURNING receipt_id")
    [(receipt_id,)] = wait_until(lambda: node.query(delete), "a receipt is deleted")

    violations = read_report(process, report_file, expected_exit_code=1)["answers"]["violations"]
    assert any(f"receipt {receipt_id} " in violation and "missing" in violation for violation in violations)


def test_tables_are_dropped_only_on_request(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster()
    cluster.nodes[0].query("CREATE TABLE accounts AS SELECT 42 AS balance")
    report_file = tmp_path / "report.json"
    refused = start_bench(report_file, "--config", str(cluster.config_file))
    assert "--drop-tables" in refused.communicate(timeout=TIMEOUT_SECONDS)[0] and refused.returncode == 1
    assert cluster.nodes[0].query("SELECT balance FROM accounts") == [(42,)]

    read_report(start_bench(report_file, "--config", str(cluster.config_file), "--drop-tables"), report_file)


def test_site_processes_cover_all_receipts(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster()
    processes = {site: start_bench(tmp_path / site, "--config", str(cluster.config_file), "--site", site)
                 for site in "abc"}
    counts = [read_report(process, tmp_path / site)["answers"]["committed_count"]
              for site, process in processes.items()]
    assert min(counts) > 0
    assert cluster.nodes[0].query("SELECT count(*) FROM receipts") == [(sum(counts),)]


def test_large_checks_the_preloaded_receipts(tmp_path: Path) -> None:
    report_file = tmp_path / "report.json"
    process = start_bench(report_file, "large", "--no-emulation", "--layout", "1", "--memory-limit", "256MiB",
                          "--preload-users", "1", "--preload-request-ids", "2500")
    answers = read_report(process, report_file)["answers"]
    assert answers["violations"] == [] and answers["committed_count"] > 50_000


@pytest.mark.parametrize("scenario", ["demo", "outage", "slow-disks"])
def test_computed_preload_survives_a_failover_and_a_restart(scenario: str, tmp_path: Path) -> None:
    report_file = tmp_path / "report.json"
    process = start_bench(report_file, scenario, "--no-emulation", "--layout", "1,1,1",
                          "--memory-limit", "256MiB", "--preload", "computed",
                          "--preload-request-ids", "3000000")
    answers = read_report(process, report_file)["answers"]
    assert answers["violations"] == [] and answers["committed_count"] > 0


@pytest.mark.parametrize("has_overflow_file", [False, True])
def test_existing_cluster_takes_a_computed_preload(deploy: Callable[..., Deployment], tmp_path: Path,
                                                   has_overflow_file: bool) -> None:
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    report_file = tmp_path / "report.json"
    process = start_bench(report_file, "large", "--config", str(deployment.config_file),
                          "--preload-request-ids", "3000000")
    deployment.callback(process.kill)
    assert process.stdout is not None
    instruction = next(line for line in process.stdout if "quorate bench-preload" in line)
    for node in deployment.nodes:
        deployment.stop_node(node)
    for node in deployment.nodes:
        flags = instruction.split("DIRECTORY")[1].split()
        if has_overflow_file:
            flags[-1:] = ["1MiB", "--slot-overflow-file", tmp_path / f"{node.name}.slots"]
        deployment.run_command("bench-preload", "--node", node.name, "--data-dir", node.data_directory,
                               *flags)
        deployment.start_node(node, flags=["--computed-files"])
    answers = read_report(process, report_file)["answers"]
    assert answers["violations"] == [] and answers["committed_count"] > 0
    if has_overflow_file:
        node = deployment.nodes[0]
        query = "SELECT sum(receipt_count) FROM accounts WHERE user_id <= 100000"
        expected_rows = node.query(query)
        deployment.stop_node(node)
        assert (tmp_path / f"{node.name}.slots").stat().st_size > 0
        deployment.start_node(node, flags=["--computed-files"])
        deployment.run_command("status", "--wait-seconds", 60)
        assert node.query(query) == expected_rows and "checksum" not in node.read_log()


def test_stored_preload_is_an_intact_database(tmp_path: Path) -> None:
    report_file = tmp_path / "report.json"
    process = start_bench(report_file, "large", "--no-emulation", "--layout", "1", "--memory-limit", "256MiB",
                          "--preload", "stored", "--preload-users", "1000", "--directory", str(tmp_path))
    assert read_report(process, report_file)["answers"]["violations"] == []
    path = tmp_path / "a1/state/pages/database.sqlite"
    assert path.stat().st_size > 300_000_000
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
        database.execute("PRAGMA ignore_check_constraints = ON")  # They call the server's functions.
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_replicas_reports_a_read_rate(tmp_path: Path) -> None:
    report_file = tmp_path / "report.json"
    process = start_bench(report_file, "replicas", "--no-emulation", "--layout", "1+1,1,1")
    report = read_report(process, report_file)
    assert report["answers"]["violations"] == []
    [read_rate] = [target for target in report["targets"] if target["name"].startswith("read rate")]
    assert read_rate["measured"] > 0
