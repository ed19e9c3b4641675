"""A scenario refuses a backlog that it cannot reach."""

import subprocess

from support.cluster import BINARY


def test_starvation_refuses_more_jobs_than_can_stay_pending() -> None:
    process = subprocess.run(
        [BINARY, "bench", "starvation", "--jobs", "1000001", "--layout", "1", "--no-emulation",
         "--rate", "300", "--seconds", "1"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert process.returncode != 0 and "at most --jobs 1000000" in process.stdout, process.stdout
