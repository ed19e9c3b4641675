"""Runs the scripts of the README's known issues. Each starts its own cluster, and exits with 1 on its bug."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
SUPPORT_MODULES = {"common"}
SCRIPTS = sorted(path for path in DIRECTORY.glob("*/*.py") if path.stem not in SUPPORT_MODULES)


@pytest.mark.known_bug
@pytest.mark.timeout(600)
@pytest.mark.xfail(reason="known issue")  # Not strict, since many depend on timing.
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_known_bug(script):
    process = subprocess.Popen([sys.executable, "-B", script], start_new_session=True)
    try:
        exit_code = process.wait(480)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    if exit_code == 2:
        pytest.skip("the set-up failed; upgrades need QUORATE_OLD_BINARY, a build of 279b3df")
    assert exit_code == 0
