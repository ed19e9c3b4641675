"""A short run of every scenario that `quorate bench --help` lists, for its answers only."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY

LIGHT_LOAD = ["--rate", "300", "--seconds", "1", "--trials", "1", "--jobs", "1000"]
# test_bench.py runs these, with further checks.
COVERED_SCENARIOS = {"burst", "blocks", "crash-all", "demo", "large", "outage", "replicas"}
COMPUTED_PRELOAD = ["--layout", "1,1,1", "--preload-request-ids", "3000000"]
SCENARIO_FLAGS = {"slow-disks": COMPUTED_PRELOAD, "repair": ["--layout", "1,1,1", "--preload-users", "1000"],
                  "schema-changes": ["--preload-users", "1"]}


def list_scenarios() -> list[str]:
    text = subprocess.check_output([BINARY, "bench", "--help"], text=True)
    names = re.findall(r"^  ([a-z-]+)  ", text.split("\nScenarios:\n")[1], re.MULTILINE)
    assert COVERED_SCENARIOS < set(names)
    return [name for name in names if name not in COVERED_SCENARIOS]


@pytest.mark.parametrize("scenario", list_scenarios())
def test_scenario_has_right_answers(scenario: str, tmp_path: Path) -> None:
    report_file = tmp_path / "report.json"
    command = [str(BINARY), "bench", scenario, *LIGHT_LOAD, *SCENARIO_FLAGS.get(scenario, []),
               "--memory-limit", "512MiB", "--json", str(report_file)]
    if scenario.endswith("peak"):
        # It raises the load until the cluster saturates, which must not starve other tests.
        cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
        command = ["taskset", "--cpu-list", cpus, *command, "--layout", "1"]
    process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if "cannot emulate" in process.stdout:
        pytest.skip("this machine cannot emulate links")
    assert process.returncode == 0, process.stdout
    answers = json.loads(report_file.read_text())["answers"]
    assert answers["violations"] == [] and answers["committed_count"] > 0
