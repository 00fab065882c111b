"""Writes the archives fixtures/outdated-*: cluster-0.2.0 with an outdated `tree-data` on node 0.

A later release has recorded an `outdated_granule_offset` in that node's manifest, and was then
killed. Add an archive as release_fixture.py describes.
"""

import struct
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from release_fixture import NODE_COUNT, extract_archive, write_archive
from tree_manifest import PAGE_BYTES, read_tree_checkpoint


def replace_blocks(path: Path) -> int:
    """Overwrites blocks with other valid ones of equal size, as a reused page can hold them."""
    contents = bytearray(path.read_bytes())
    first_blocks: dict[tuple[int, int], bytearray] = {}
    offset = replaced_count = 0
    while offset + 12 <= len(contents):
        version, size, entry_count = struct.unpack_from("<III", contents, offset)
        if version != 1:
            offset += PAGE_BYTES - offset % PAGE_BYTES
            continue
        block = contents[offset : offset + size]
        replacement = first_blocks.setdefault((size, entry_count), block)
        replaced_count += replacement != block
        contents[offset : offset + size] = replacement
        offset += size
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
