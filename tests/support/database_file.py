"""Changes a stopped node's database file, as docs/formats.md describes it."""

import ctypes
import re
from pathlib import Path

from support.cluster import Node

PAGE_BYTES = 4096
CHECKSUM_OFFSET = 4088


def compute_checksum(data: bytes) -> bytes:
    hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_bytes.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    hash_bytes.restype = ctypes.c_uint64
    return int(hash_bytes(data, len(data))).to_bytes(8, "big")


def find_database_file(node: Node) -> Path:
    return node.data_directory / "state/pages/database.sqlite"


def flip_stored_bit(path: Path, text: str) -> None:
    """Damages the first occurrence of text, so that its checksum fails."""
    contents = bytearray(path.read_bytes())
    contents[contents.index(text.encode())] ^= 1
    path.write_bytes(contents)


def replace_stored_text(node: Node, original: str, replacement: str, expected_count: int = 1) -> None:
    """original must occur expected_count times, and be as long as replacement. Checksums stay valid."""
    path = find_database_file(node)
    contents = bytearray(path.read_bytes())
    offsets = [match.start() for match in re.finditer(re.escape(original.encode()), contents)]
    assert len(offsets) == expected_count
    for offset in offsets:
        contents[offset:offset + len(original)] = replacement.encode()
        page_offset = offset - offset % PAGE_BYTES
        contents[page_offset + CHECKSUM_OFFSET:page_offset + PAGE_BYTES] = compute_checksum(
            bytes(contents[page_offset:page_offset + CHECKSUM_OFFSET]))
    path.write_bytes(contents)
