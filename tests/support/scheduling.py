"""Distributes tests among pytest-xdist's workers, so that all of them finish at about the same time."""

from typing import Any

import pytest
from xdist.scheduler import LoadScheduling

# A worker must know its next test before it can run the current one.
_MAX_ASSIGNED_TEST_COUNT = 2


class _ShortQueueScheduling(LoadScheduling):  # type: ignore[misc]
    """The base class assigns dozens of consecutive tests at once, so one worker gets all the slow ones."""

    def _send_tests(self, node: Any, test_count: int) -> None:
        super()._send_tests(node, min(test_count, _MAX_ASSIGNED_TEST_COUNT - len(self.node2pending[node])))


def pytest_xdist_make_scheduler(config: pytest.Config, log: Any) -> Any:
    return _ShortQueueScheduling(config, log)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Starts the tests that need more than the default timeout first."""
    items.sort(key=lambda item: item.get_closest_marker("timeout") is None)
