"""Makes system calls of a child process fail, with seccomp filters. These need no privilege."""

import ctypes
import errno
import os
import platform
import struct

_IO_SETUP, _OPENAT, _FCNTL = {"x86_64": (206, 257, 72), "aarch64": (0, 56, 25)}[platform.machine()]
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_SET, _RETURN = 0x20, 0x15, 0x45, 0x06
_RETURN_ERRNO, _RETURN_ALLOW = 0x00050000, 0x7FFF0000
_THIRD_ARGUMENT_OFFSET = 32
_PR_SET_SECCOMP, _PR_SET_NO_NEW_PRIVS, _SECCOMP_MODE_FILTER = 22, 38, 2


def _fail_system_call(number: int, error: int, flag: int = 0) -> None:
    """With a flag, the call fails only if its third argument has that flag."""
    flag_check = [(_LOAD, 0, 0, _THIRD_ARGUMENT_OFFSET), (_JUMP_IF_SET, 0, 1, flag)] if flag else []
    instructions = [(_LOAD, 0, 0, 0), (_JUMP_IF_EQUAL, 0, len(flag_check) + 1, number), *flag_check,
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
    for number in (_OPENAT, _FCNTL):
        _fail_system_call(number, errno.EINVAL, os.O_DIRECT)
