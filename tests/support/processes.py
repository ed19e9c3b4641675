"""Faults and measurements that act on a node's process."""

import contextlib
import ctypes
import os
import re
import resource
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

_PTRACE_DETACH = 17
_PTRACE_SYSCALL = 24
_PTRACE_SEIZE = 0x4206
_PTRACE_INTERRUPT = 0x4207
# Without it, a tracer that exits during a system call stop leaves a fatal SIGTRAP to the thread.
_PTRACE_O_TRACESYSGOOD = 1
_OPENAT_NUMBERS = {"x86_64": 257, "aarch64": 56}
_WAIT_FOR_THREADS = 0x40000000  # __WALL


def get_peak_memory_bytes(process_id: int) -> int:
    match = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process_id}/status").read_text())
    assert match is not None
    return int(match[1]) * 1024


def has_sanitizer(process_id: int) -> bool:
    """Whether a sanitizer's shadow memory and allocator add to the process's resident memory."""
    return re.search(r"/lib[at]san\.so", Path(f"/proc/{process_id}/maps").read_text()) is not None


@contextlib.contextmanager
def limit_file_size(process_id: int, size_bytes: int) -> Iterator[None]:
    """Fails every write past size_bytes of a file, as a full disk would."""
    original_limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE)
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (size_bytes, original_limits[1]))
    yield
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, original_limits)


def _call_ptrace(request: int, thread_id: int, options: int = 0) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, ctypes.c_long(options)) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request:#x} on thread {thread_id} failed")


def find_thread_ids(process_id: int, thread_name: str) -> list[int]:
    thread_ids = []
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            if (task / "comm").read_text().strip() == thread_name:
                thread_ids.append(int(task.name))
    assert thread_ids, f"process {process_id} has no thread named {thread_name}"
    return thread_ids


@contextlib.contextmanager
def starve_thread(process_id: int, thread_name: str) -> Iterator[None]:
    """Pins each thread named thread_name to one CPU, beside three busy loops. It keeps the idle priority."""
    cpus = os.sched_getaffinity(process_id)
    busy_loop = f"import os\nwhile os.getppid() == {os.getpid()}: pass"
    with contextlib.ExitStack() as stack:
        for _ in range(3):
            competitor = stack.enter_context(subprocess.Popen([sys.executable, "-c", busy_loop]))
            stack.callback(competitor.kill)
            os.sched_setaffinity(competitor.pid, {max(cpus)})
        for thread_id in find_thread_ids(process_id, thread_name):
            os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
            os.sched_setaffinity(thread_id, {max(cpus)})
            stack.callback(os.sched_setaffinity, thread_id, cpus)
        yield


@contextlib.contextmanager
def suspend_thread_at_file_creation(process_id: int, thread_name: str) -> Iterator[threading.Event]:
    """Stops each thread named thread_name when it next creates a file, and then sets the yielded event.

    Use this for a thread pool. If an idle thread stops inside pthread_cond_wait, glibc can block the threads
    that signal the condition variable too. While RocksDB opens an existing table, it holds a mutex that one
    in 128 of the other tables shares, so a stop there would sometimes block a flush.
    """
    thread_ids = find_thread_ids(process_id, thread_name)
    attachment_barrier = threading.Barrier(len(thread_ids) + 1, timeout=60)
    is_resuming = threading.Event()
    has_stopped = threading.Event()

    def trace_thread(thread_id: int) -> None:
        """The kernel resumes thread_id when the calling thread exits."""
        _call_ptrace(_PTRACE_SEIZE, thread_id, _PTRACE_O_TRACESYSGOOD)
        _call_ptrace(_PTRACE_INTERRUPT, thread_id)
        attachment_barrier.wait()
        while not is_resuming.wait(0.001):
            if os.waitpid(thread_id, _WAIT_FOR_THREADS | os.WNOHANG)[0]:
                call_number, *arguments = Path(f"/proc/{thread_id}/syscall").read_text().split()
                is_open = int(call_number) == _OPENAT_NUMBERS[os.uname().machine]
                if not is_open or not int(arguments[2], 16) & os.O_CREAT:
                    _call_ptrace(_PTRACE_SYSCALL, thread_id)
                else:
                    has_stopped.set()

    with ThreadPoolExecutor(len(thread_ids)) as executor:
        results = executor.map(trace_thread, thread_ids)
        try:
            attachment_barrier.wait()
            yield has_stopped
        finally:
            is_resuming.set()
            list(results)


@contextlib.contextmanager
def suspend_thread(process_id: int, thread_name: str) -> Iterator[None]:
    """Stops each thread named thread_name while the others run, as a hung system call would."""
    with contextlib.ExitStack() as stack:
        for thread_id in find_thread_ids(process_id, thread_name):
            _call_ptrace(_PTRACE_SEIZE, thread_id)
            _call_ptrace(_PTRACE_INTERRUPT, thread_id)
            os.waitpid(thread_id, _WAIT_FOR_THREADS)
            stack.callback(_call_ptrace, _PTRACE_DETACH, thread_id)
        yield


def make_limit_setter(limit_name: int, value: int) -> Callable[[], None]:
    return lambda: resource.setrlimit(limit_name, (value, value))
