"""Writes the archives fixtures/outdated-*: cluster-0.2.0 with an outdated `tree-data` on node 0.

A later release has recorded an `outdated_granule_offset` in that node's manifest, and was then
killed. Add an archive as release_fixture.py describes.
"""

import ctypes
import struct
import sys
from collections.abc import Iterator
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from release_fixture import NODE_COUNT, extract_archive, write_archive
from tree_manifest import PAGE_BYTES, read_tree_checkpoint


def _find_blocks(contents: bytearray) -> Iterator[tuple[int, int, int]]:
    """Yields the offset, size and entry count of each block of format version 1."""
    offset = 0
    while offset + 12 <= len(contents):
        version, size, entry_count = struct.unpack_from("<III", contents, offset)
        if version != 1:
            offset += PAGE_BYTES - offset % PAGE_BYTES
            continue
        yield offset, size, entry_count
        offset += size


def replace_blocks(path: Path) -> int:
    """Overwrites blocks with other valid ones of equal size, as a reused page can hold them."""
    contents = bytearray(path.read_bytes())
    first_blocks: dict[tuple[int, int], bytearray] = {}
    replaced_count = 0
    for offset, size, entry_count in _find_blocks(contents):
        block = contents[offset : offset + size]
        replacement = first_blocks.setdefault((size, entry_count), block)
        replaced_count += replacement != block
        contents[offset : offset + size] = replacement
    path.write_bytes(contents)
    return replaced_count


def replace_values(path: Path) -> int:
    """Changes the payments' notes. The blocks stay valid, with the same sizes, keys and stamps."""
    compute_checksum = ctypes.CDLL(f"{sys.prefix}/lib/libxxhash.so").XXH3_64bits
    compute_checksum.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    compute_checksum.restype = ctypes.c_uint64
    contents = bytearray(path.read_bytes())
    replaced_count = 0
    for offset, size, _ in _find_blocks(contents):
        # A constant byte plane is stored as a bit width of 0 and the byte.
        body = bytes(contents[offset : offset + size - 8]).replace(b"\0c\0a\0t", b"\0C\0A\0T")
        if not contents.startswith(body, offset):
            replaced_count += 1
            contents[offset : offset + size] = body + struct.pack(
                "<Q", compute_checksum(body, len(body))
            )
    path.write_bytes(contents)
    return replaced_count


def _write_cluster(cluster: LocalCluster) -> None:
    extract_archive("cluster-0.2.0", cluster)
    directory = cluster.directory / "node0"
    assert replace_blocks(directory / "tree-data") > 0
    cluster.start(NODE_COUNT)
    wait_until(
        lambda: "outdated_granule_offset" in read_tree_checkpoint(directory),
        cluster.format_log_tails,
    )
    print(cluster.get_status())
    cluster.kill_processes(cluster.find_pids())


if __name__ == "__main__":
    write_archive("outdated", _write_cluster)
