"""Decodes the last checkpoint in a node's `tree-manifest` to protobuf's text format."""

import ast
import re
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from local_cluster import REPOSITORY

PAGE_BYTES = 4096
_FRAME_HEADER_BYTES = 16
# The tag of ManifestRecord.checkpoint.
_CHECKPOINT_TAG = b"\x12"


def _parse_records(contents: bytes) -> Iterator[bytes]:
    (committed_size,) = struct.unpack_from("<Q", contents, 16)
    offset = PAGE_BYTES
    while offset < committed_size:
        (frame_size,) = struct.unpack_from("<Q", contents, offset + 8)
        offset += _FRAME_HEADER_BYTES
        frame_end = offset + frame_size
        while offset < frame_end:
            (record_size,) = struct.unpack_from("<I", contents, offset)
            yield contents[offset + 4 : offset + 4 + record_size]
            offset += 4 + record_size
        offset += -offset % PAGE_BYTES


def _decode_message(proto_path: str, type_name: str, message: bytes) -> str:
    command = ["protoc", f"--decode={type_name}", proto_path]
    return subprocess.check_output(command, input=message, cwd=REPOSITORY / "src").decode()


def read_tree_checkpoint(node_directory: Path) -> str:
    records = _parse_records((node_directory / "tree-manifest").read_bytes())
    *_, record = (record for record in records if record.startswith(_CHECKPOINT_TAG))
    return _decode_message(
        "tree/storage/manifest.proto", "buftree.tree.stored.ManifestRecord", record
    )


def read_node_checkpoint(node_directory: Path) -> str:
    """Returns the NodeCheckpoint that the tree's checkpoint has as its `state`."""
    [literal] = re.findall(r'^ *state: (".*")$', read_tree_checkpoint(node_directory), re.MULTILINE)
    state = ast.literal_eval(f"b{literal}")
    return _decode_message("node/checkpoint.proto", "buftree.wire.NodeCheckpoint", state)
