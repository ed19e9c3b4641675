"""Injects disk faults into a node, through the preloaded library disk_faults.c."""

import contextlib
import errno
import os
import subprocess
from pathlib import Path
from typing import Iterator


class DiskFaults:
    """Pass `environment` to Deployment.start_node as env. A pattern is an fnmatch pattern of a full path."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        directory.mkdir()
        library = directory / "disk_faults.so"
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        self.environment = {
            **os.environ, "LD_PRELOAD": str(library), "QUORATE_TEST_FAULT_DIRECTORY": str(directory),
            "ASAN_OPTIONS": "verify_asan_link_order=0:" + os.environ.get("ASAN_OPTIONS", "")}

    def fail_next_flush(self, pattern: str) -> None:
        (self._directory / "failed_flush").symlink_to(pattern)

    def make_unreadable(self, path: Path, offset: int, error: int = errno.EIO) -> None:
        """Reads that cover offset fail with error."""
        inode_number = path.stat().st_ino
        os.link(path, self._directory / f"inode_{inode_number}")  # Prevents the reuse of inode_number.
        (self._directory / f"unreadable_{inode_number}").symlink_to(f"{offset} {error}")

    @contextlib.contextmanager
    def hang_calls(self, operation: str, pattern: str = "*") -> Iterator[None]:
        """operation is "flush" or "read"."""
        path = self._directory / f"hung_{operation}"
        path.symlink_to(pattern)
        try:
            yield
        finally:
            path.unlink()
