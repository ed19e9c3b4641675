"""Makes the fixtures and hooks of tests/support available to all suites."""

import pytest

pytest.register_assert_rewrite("support")
pytest_plugins = ["support.disk_space", "support.fixtures", "support.scheduling"]
