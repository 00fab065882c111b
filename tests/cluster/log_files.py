"""Reads the record headers of a node's segment log, as docs/internals/log.md describes them."""

import struct
from collections.abc import Iterator
from pathlib import Path

from tree_manifest import PAGE_BYTES

# The header's checksum, the segment index, and the size of the contents.
_HEADER = struct.Struct("<Q24xII")
_ORIGIN_INDEX = 0xFFFF_FFFF
_DATA_COUNT_SHIFT = 28


def _parse_segment_indices(contents: bytes) -> Iterator[int]:
    offset = 0
    while offset + _HEADER.size <= len(contents):
        checksum, index, size = _HEADER.unpack_from(contents, offset)
        if checksum == 0:
            return
        offset += _HEADER.size + size
        offset += -offset % (PAGE_BYTES if index == _ORIGIN_INDEX else 8)
        if index != _ORIGIN_INDEX:
            yield index


def count_fragments(node_directory: Path) -> int:
    """Returns the number of records that are data or parity fragments of updates."""
    return sum(
        index >> _DATA_COUNT_SHIFT != 0
        for path in node_directory.glob("log-v2-updates-*")
        for index in _parse_segment_indices(path.read_bytes())
    )
