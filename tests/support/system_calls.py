"""Makes system calls of a child process fail, with seccomp filters. These need no privilege."""

import ctypes
import errno
import fcntl
import os
import platform
import struct

_IO_SETUP, _OPENAT, _FCNTL = {"x86_64": (206, 257, 72), "aarch64": (0, 56, 25)}[platform.machine()]
_IO_URING_ENTER = 426
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_SET, _RETURN = 0x20, 0x15, 0x45, 0x06
_RETURN_ERRNO, _RETURN_ALLOW = 0x00050000, 0x7FFF0000
_SECOND_ARGUMENT_OFFSET, _THIRD_ARGUMENT_OFFSET = 24, 32
_PR_SET_SECCOMP, _PR_SET_NO_NEW_PRIVS, _SECCOMP_MODE_FILTER = 22, 38, 2


def _fail_system_call(number: int, error: int, flag: int = 0, command: int = 0) -> None:
    """If they are given, the call's third argument must have flag, and its second must be command."""
    checks = [(_LOAD, 0, 0, _THIRD_ARGUMENT_OFFSET), (_JUMP_IF_SET, 0, 1, flag)] if flag else []
    if command:
        checks[:0] = [(_LOAD, 0, 0, _SECOND_ARGUMENT_OFFSET), (_JUMP_IF_EQUAL, 0, len(checks) + 1, command)]
    instructions = [(_LOAD, 0, 0, 0), (_JUMP_IF_EQUAL, 0, len(checks) + 1, number), *checks,
                    (_RETURN, 0, 0, _RETURN_ERRNO | error), (_RETURN, 0, 0, _RETURN_ALLOW)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    prctl = ctypes.CDLL(None).prctl
    assert prctl(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
    assert prctl(_PR_SET_SECCOMP, _SECCOMP_MODE_FILTER, program) == 0


def disable_asynchronous_io() -> None:
    """A preexec_fn that imitates an exhausted fs.aio-max-nr."""
    _fail_system_call(_IO_SETUP, errno.EAGAIN)


def disable_direct_io() -> None:
    """A preexec_fn that imitates a file system without O_DIRECT."""
    _fail_system_call(_OPENAT, errno.EINVAL, os.O_DIRECT)
    _fail_system_call(_FCNTL, errno.EINVAL, os.O_DIRECT, fcntl.F_SETFL)


def disable_ring_submission() -> None:
    """A preexec_fn that imitates a seccomp profile which allows io_uring_setup, but not io_uring_enter."""
    _fail_system_call(_IO_URING_ENTER, errno.EPERM)
