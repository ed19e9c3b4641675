"""The known issue of admission. The test states the right behavior, and usually fails."""

import json
import random
import subprocess
import time

import pytest

from support.cluster import BINARY


@pytest.mark.known_bug
@pytest.mark.xfail(reason="known issue")
def test_no_write_is_abandoned_after_a_retry_storm_with_stalls(start_cluster, tmp_path):
    cluster = start_cluster("--layout", "1,1,1", "--bandwidth-mbit", "3", "--preferred-master-site", "a",
                            needs_emulation=True)
    cluster.wait_for_master_in("a")
    report_file = tmp_path / "report.json"
    generator = random.Random(1)
    with subprocess.Popen([BINARY, "bench", "retry-storm", "--config", cluster.config_file, "--rate", "1200",
                           "--connections", "60", "--seconds", "4", "--json", report_file]) as benchmark:
        while benchmark.poll() is None:
            for action, max_delay_s in (("pause", 0.3), ("resume", 0.2)):
                time.sleep(generator.uniform(0, max_delay_s))
                cluster.control(f"{action} b1")
                cluster.control(f"{action} c1")
    phases = {phase["name"]: phase for phase in json.loads(report_file.read_text())["phases"]}
    assert phases["after"]["abandoned_count"] == 0
