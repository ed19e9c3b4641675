"""The files in which nodes keep their witnesses. See src/node/witness_file.h."""

import contextlib
import os
from pathlib import Path


def find_witness_files(directory: Path) -> list[Path]:
    """Returns those of the nodes whose data directories are `directory`, or are inside it."""
    paths = []
    for path in Path(os.environ.get("RUNTIME_DIRECTORY", "/dev/shm").split(":")[0]).glob("quorate-*.witness"):
        with contextlib.suppress(FileNotFoundError, PermissionError):  # The file of another cluster.
            if Path(os.fsdecode(path.read_bytes().partition(b"\0")[0])).is_relative_to(directory.absolute()):
                paths.append(path)
    return paths


def remove_witness_files(directory: Path) -> None:
    """Has the effect of a reboot on those nodes, which must be stopped."""
    for path in find_witness_files(directory):
        path.unlink(missing_ok=True)
