"""Damage to the data directory of a stopped node. Each function returns a description of what it did."""

import random
import shutil
from pathlib import Path

from history.witness_files import remove_witness_files

_SECTOR_BYTES = 512

FILE_PATTERNS = ["state/pages/database.sqlite", "state/pages/checkpoint", "log/*.log", "state/records/*.sst",
                 "state/records/*.ids", "state/records/*.idx", "state/records/MANIFEST-*",
                 "consensus", "identity"]


def _get_used_size(path: Path) -> int:
    """Log segments are preallocated with zeros."""
    return len(path.read_bytes().rstrip(b"\0"))


def _list_used_files(directory: Path, pattern: str) -> list[Path]:
    return [path for path in sorted(directory.glob(pattern)) if _get_used_size(path) > 0]


def corrupt_file(directory: Path, pattern: str, generator: random.Random) -> str:
    """Inverts up to 16 bytes of one of the last three files that match pattern."""
    paths = _list_used_files(directory, pattern)
    if not paths:
        return f"no file matches {pattern}"
    path = generator.choice(paths[-3:])
    used_size = _get_used_size(path)
    offsets = sorted({generator.randrange(used_size) for _ in range(generator.choice([1, 16]))})
    with path.open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            inverted_byte = file.read(1)[0] ^ 0xFF
            file.seek(offset)
            file.write(bytes([inverted_byte]))
    return f"inverted {len(offsets)} bytes of {path}, from offset {offsets[0]}"


def tear_log_tail(directory: Path, generator: random.Random) -> str:
    """Zeroes the last sectors of the newest log segment, although they may have been flushed."""
    paths = _list_used_files(directory, "log/*.log")
    if not paths:
        return "the log is empty"
    used_size = _get_used_size(paths[-1])
    offset = max(used_size // _SECTOR_BYTES - generator.choice([1, 8, 100]), 0) * _SECTOR_BYTES
    with paths[-1].open("r+b") as file:
        file.seek(offset)
        file.write(bytes(used_size - offset))
    return f"zeroed {paths[-1]} from offset {offset}"


def restore_directory(directory: Path, copy: Path) -> str:
    """As after a reboot from a disk image, the lock file keeps its inode, and no witness remains."""
    remove_witness_files(directory)
    for path in directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.name != "lock":
            path.unlink()
    shutil.copytree(copy, directory, dirs_exist_ok=True)
    return f"rolled {directory} back"
