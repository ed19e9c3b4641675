"""Deletes the files of each test that passes. A whole run would otherwise keep about 15 GB."""

import shutil
from collections.abc import Generator
from typing import Any

import pytest

_HAS_FAILED = pytest.StashKey[bool]()
_FIXTURE_PATH = pytest.StashKey[Any]()


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, Any, None]:
    report = (yield).get_result()
    has_failed = item.stash[_HAS_FAILED] = item.stash.get(_HAS_FAILED, False) or report.failed
    if report.when == "call":
        item.stash[_FIXTURE_PATH] = item.funcargs.get("tmp_path")
    elif report.when == "teardown" and not has_failed and (path := item.stash.get(_FIXTURE_PATH, None)):
        shutil.rmtree(path, ignore_errors=True)
