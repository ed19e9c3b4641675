"""Keeps the timeouts of a process from expiring."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

LIBRARY_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

constexpr long kNanosecondsPerSecond = 1000000000;

static long read_clock_ns() {
  timespec now;
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  return now.tv_sec * kNanosecondsPerSecond + now.tv_nsec;
}

static long read_delayed_clock_ns() {
  static const long start_ns = read_clock_ns();
  if (access(FLAG_PATH, F_OK) == 0) return start_ns;
  static const long delay_ns = read_clock_ns() - start_ns;
  return read_clock_ns() - delay_ns;
}

extern "C" int clock_gettime(clockid_t clock, timespec* result) noexcept {
  if (clock != CLOCK_MONOTONIC) return syscall(SYS_clock_gettime, clock, result);
  const int saved_errno = errno;
  const long now_ns = read_delayed_clock_ns();
  *result = {now_ns / kNanosecondsPerSecond, now_ns % kNanosecondsPerSecond};
  errno = saved_errno;
  return 0;
}
"""


@contextlib.contextmanager
def freeze_monotonic_clock(directory: Path) -> Iterator[dict[str, str]]:
    """Yields the environment for a process whose CLOCK_MONOTONIC advances only after the block."""
    library, flag_file = directory / "frozen_clock.so", directory / "is_clock_frozen"
    subprocess.run(["c++", "-shared", "-fPIC", f'-DFLAG_PATH="{flag_file}"', "-o", library, "-xc++", "-"],
                   input=LIBRARY_SOURCE, text=True, check=True)
    flag_file.touch()
    try:
        yield {**os.environ, "LD_PRELOAD": str(library),
               "ASAN_OPTIONS": "verify_asan_link_order=0:" + os.environ.get("ASAN_OPTIONS", "")}
    finally:
        flag_file.unlink()
