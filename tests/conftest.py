"""Makes the fixtures and hooks of tests/support available to all suites."""

import os

import pytest

# Some tests need a small disk, and the directory for temporary files may be a tmpfs.
os.environ["QUORATE_ALLOW_DATA_IN_MEMORY"] = "1"

pytest.register_assert_rewrite("support")
pytest_plugins = ["support.disk_space", "support.fixtures", "support.scheduling"]
