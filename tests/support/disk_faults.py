"""Injects disk faults into a node, through the preloaded library disk_faults.c."""

import contextlib
import errno
import os
import subprocess
from pathlib import Path
from typing import Callable, ContextManager, Iterator


class DiskFaults:
    """Pass `environment` to Deployment.start_node as env. A pattern is an fnmatch pattern of a full path."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        directory.mkdir()
        library = directory / "disk_faults.so"
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-luring"], check=True)
        self.environment = {
            **os.environ, "LD_PRELOAD": str(library), "QUORATE_TEST_FAULT_DIRECTORY": str(directory),
            "ASAN_OPTIONS": "verify_asan_link_order=0:" + os.environ.get("ASAN_OPTIONS", "")}

    def fail_next_flush(self, pattern: str) -> None:
        (self._directory / "failed_flush").symlink_to(f"*:{pattern}")

    def make_unreadable(self, path: Path, offset: int, error: int = errno.EIO) -> None:
        """Reads that cover offset fail with error."""
        inode_number = path.stat().st_ino
        os.link(path, self._directory / f"inode_{inode_number}")  # Prevents the reuse of inode_number.
        (self._directory / f"unreadable_{inode_number}").symlink_to(f"{offset} {error}")

    def hang_calls(self, operation: str, pattern: str = "*", thread_name: str = "*") -> ContextManager[None]:
        """operation is "flush" or "read", which includes the reads of io_uring."""
        return self._enable_fault(f"hung_{operation}", f"{thread_name}:{pattern}")

    @contextlib.contextmanager
    def hang_process_reads(self, process_id: int, pattern: str,
                           thread_name: str) -> Iterator[Callable[[], bool]]:
        """Hangs the synchronous reads of one process. Yields a function that returns whether one has hung."""
        name = f"hung_read_{process_id}"
        marker = self._directory / f"injected_{name}"
        marker.unlink(missing_ok=True)
        with self._enable_fault(name, f"{thread_name}:{pattern}"):
            yield marker.exists

    def delay_reads(self, pattern: str) -> ContextManager[None]:
        """Each read takes 100 ms longer."""
        return self._enable_fault("slow_read", f"*:{pattern}")

    def fail_reads(self, pattern: str, thread_name: str) -> ContextManager[None]:
        return self._enable_fault("failed_read", f"{thread_name}:{pattern}")

    def lose_writes(self, pattern: str) -> ContextManager[None]:
        """Writes succeed, but overwritten ranges and the 4 KiB at offset 40,960 keep their contents."""
        return self._enable_fault("lost_write", f"*:{pattern}")

    def refuse_threads(self) -> ContextManager[None]:
        return self._enable_fault("refused_thread", "*")

    def has_injected(self, operation: str) -> bool:
        """Whether a "flush" or "read" has hung, or a fault has hit an "asynchronous_read" or a "thread"."""
        return (self._directory / f"injected_{operation}").exists()

    @contextlib.contextmanager
    def _enable_fault(self, name: str, pattern: str) -> Iterator[None]:
        path = self._directory / name
        path.symlink_to(pattern)
        try:
            yield
        finally:
            path.unlink()
