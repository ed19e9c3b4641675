"""Polling with a timeout."""

import os
import time
from typing import Callable, Optional, TypeVar

Result = TypeVar("Result")

# Multiplies the timeouts that only end a hung test. The Makefile sets it for the sanitizers.
TIMEOUT_SCALE = int(os.environ.get("QUORATE_TEST_TIMEOUT_SCALE", "1"))


def wait_until(get_result: Callable[[], Optional[Result]], description: str,
               timeout_s: float = 60 * TIMEOUT_SCALE) -> Result:
    """Calls get_result until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(0.02)
    return result
