"""Records a history on a local cluster under seeded faults, and checks every promise.

docs/fault-tests.md shows how to run a longer campaign.
"""

import contextlib
import os
import re
import shutil
import subprocess

import pytest

from history.checker import find_violations, format_summary, format_violations
from history.endpoint import read_endpoints
from history.injector import FaultInjector
from history.large_table import LargeTable
from history.model import SUCCESS
from history.recorder import record_history
from support.cluster import BINARY
from support.waiting import wait_until

FIRST_SEED, LAST_SEED = map(int, os.environ.get("HISTORY_SEEDS", "0-0").split("-"))
CAMPAIGN_DURATION_S = float(os.environ.get("HISTORY_SECONDS", "120"))
BENCH_RATE = os.environ.get("HISTORY_BENCH_RATE")
MEMORY_LIMIT = os.environ.get("HISTORY_MEMORY_LIMIT", "256MiB")
LARGE_ROW_COUNT = int(os.environ.get("HISTORY_LARGE_ROWS", "0"))
# A node heals from these, so clients would not notice them.
DEFECT_PATTERN = re.compile("check failed|has other effects|has diverged|differ from those|the nodes differ",
                            re.IGNORECASE)
# The reasons for which `verify` may omit a node whose files were damaged.
DAMAGE_PATTERN = re.compile(r"was not compared: .*(page \d+ of the source is damaged"
                            "|the source has found damage in its data).*")
RESTART_PATTERN = re.compile("was not compared: .*(does not answer|did not answer|has closed the session).*")
REPAIR_MESSAGE = "because this node's data is damaged"


@contextlib.contextmanager
def run_background_load(cluster):
    """Runs `quorate bench` at BENCH_RATE, if that is set."""
    with contextlib.ExitStack() as stack:
        if BENCH_RATE:
            arguments = ["bench", "--config", cluster.config_file, "--rate", BENCH_RATE, "--seconds", "3600"]
            stack.callback(stack.enter_context(subprocess.Popen([BINARY, *arguments])).kill)
        yield


@contextlib.contextmanager
def run_large_table_clients(endpoints, seed):
    """Runs the clients of a table with LARGE_ROW_COUNT rows, unless that is 0."""
    if not LARGE_ROW_COUNT:
        yield
        return
    table = LargeTable(endpoints, seed, LARGE_ROW_COUNT)
    with table.run_clients():
        yield
    print(f"large table: {dict(table.counts)}")


def try_verify(cluster, scratch_directory, damaged_names):
    """Returns the report, or None if `verify` has met injected damage, or a restart that repairs it."""
    repairing_names = {node.name for node in cluster.nodes if is_repairing(node.log_file.read_text())}
    log_sizes = {node.name: len(node.log_file.read_text()) for node in cluster.nodes}
    command = [BINARY, "verify", "--config", cluster.config_file, "--scratch-dir", scratch_directory]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 0:
        return result.stdout
    repairing_names.update(node.name for node in cluster.nodes
                           if REPAIR_MESSAGE in node.log_file.read_text()[log_sizes[node.name]:])
    problems = re.findall(r"(?m)^node (\w+) (.*)", result.stdout)
    assert problems and "differ" not in result.stdout, result.stdout
    for name, problem in problems:
        assert name in damaged_names, result.stdout
        assert DAMAGE_PATTERN.fullmatch(problem) or (
            name in repairing_names and RESTART_PATTERN.fullmatch(problem)), result.stdout
    return None


def is_repairing(log):
    """Whether the node has begun a repair, and has not served since."""
    return REPAIR_MESSAGE in log.rpartition("serves SQL")[2]


@pytest.fixture
def run_faults(start_cluster, tmp_path):
    """The history and the nodes' logs stay in tmp_path."""
    def run(seed, list_episodes):
        cluster = start_cluster("--memory-limit", MEMORY_LIMIT, "--log-retention", "2MiB")
        endpoints = read_endpoints(cluster.config_file)
        injector = FaultInjector(cluster.control, endpoints, seed, tmp_path / "copies")

        def run_episodes():
            with run_large_table_clients(endpoints, seed), run_background_load(cluster):
                injector.run_episodes(list_episodes(injector))

        try:
            history = record_history(endpoints, run_episodes, seed, client_count=18, think_time_s=0.01)
        finally:
            shutil.rmtree(tmp_path / "copies", ignore_errors=True)
            for node in cluster.nodes:
                shutil.copy(node.log_file, tmp_path)
        history.save(tmp_path / "history.json")
        print(format_summary(history))
        assert not (violations := format_violations(find_violations(history))), violations
        assert any(attempt.sqlstate == SUCCESS for each in history.commands for attempt in each.attempts)
        assert any(section.released_at for section in history.lock_sections)
        report = wait_until(lambda: try_verify(cluster, tmp_path, injector.damaged_names),
                            "the damaged nodes are repaired", timeout_s=120)
        assert f"{', '.join(node.name for node in cluster.nodes)} have identical pages" in report
        for node in cluster.nodes:
            assert not list(filter(DEFECT_PATTERN.search, node.log_file.read_text().splitlines()))

    return run


@pytest.mark.parametrize("seed, episodes", [
    (1, ["master", "mixed", "blackout"]),
    (2, ["master", "wipe-site"]),
    (3, ["rollback-site", "damage-node"]),
])
def test_episodes(run_faults, seed, episodes):
    run_faults(seed, lambda injector: episodes)


@pytest.mark.skipif("HISTORY_SEEDS" not in os.environ, reason="HISTORY_SEEDS is not set")
@pytest.mark.timeout(CAMPAIGN_DURATION_S + 300)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_campaign(run_faults, seed):
    run_faults(seed, lambda injector: injector.draw_episodes(CAMPAIGN_DURATION_S))
