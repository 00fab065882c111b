"""Kills coordinators while they rejoin etcd, and meanwhile damages one of their directories."""

import contextlib
import random
import re
import shutil
import time
from pathlib import Path

from cluster_under_test import ClusterUnderTest, Process
from disk_faults import copy_directory, flip_bits, restore_directory

DAMAGE_KINDS = ("wipe", "roll-back", "flip-bits", "flip-value")

_RESTART_COUNT = 3
_MAX_DIRECTORY_CHANGE_COUNT = 6
_MAX_REJOIN_SECONDS = 3
_VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
# etcd's KeyValue message up to its value: key, create_revision, mod_revision, version, value size.
_HEAD_RECORD = re.compile(
    rb"\x0a\x0d/buftree/head\x10%s\x18(%s)\x20%s\x2a(%s)" % ((_VARINT,) * 4), re.DOTALL
)


def _decode_varint(data: bytes) -> int:
    return sum((byte & 0x7F) << (7 * index) for index, byte in enumerate(data))


def flip_newest_value(directory: Path, generator: random.Random) -> int:
    """Flips one bit of the newest head of the control log, which no checksum of etcd covers.

    Returns the number of databases that had a head. A rejoining member may have none.
    """
    database_count = 0
    for path in directory.rglob("snap/db"):
        data = bytearray(path.read_bytes())
        matches = list(_HEAD_RECORD.finditer(bytes(data)))
        if not matches:
            continue
        newest = max(matches, key=lambda match: _decode_varint(match[1]))
        bit_index = generator.randrange(8 * _decode_varint(newest[2]))
        for match in matches:  # Free pages hold further copies of the record.
            if match[0] == newest[0]:
                data[match.end() + bit_index // 8] ^= 1 << (bit_index % 8)
        path.write_bytes(data)
        database_count += 1
    return database_count


def _list_paths(directory: Path) -> set[Path]:
    with contextlib.suppress(OSError):
        return set(directory.rglob("*"))
    return set()


def _wait_for_directory_changes(directory: Path, change_count: int) -> None:
    """Each step of a rejoin that a kill can interrupt creates, renames or removes a file."""
    deadline = time.monotonic() + _MAX_REJOIN_SECONDS
    paths = _list_paths(directory)
    while change_count and time.monotonic() < deadline:
        time.sleep(0.001)
        previous_paths, paths = paths, _list_paths(directory)
        change_count -= paths != previous_paths


def kill_during_rejoin(cluster: ClusterUnderTest, coordinator: Process, change_count: int) -> None:
    """Restarts `coordinator`, and kills it after `change_count` changes of its directory."""
    cluster.kill_directory_owners([coordinator])
    cluster.launch_processes([coordinator])
    _wait_for_directory_changes(coordinator.directory, change_count)
    cluster.kill_directory_owners([coordinator])


def interrupt_rejoins(cluster: ClusterUnderTest, generator: random.Random, kind: str) -> None:
    """Starts and ends with a healthy cluster. `kind` is in DAMAGE_KINDS."""
    cluster.wait_until_healthy()
    coordinators = cluster.list_processes("coordinator")
    damaged = generator.choice(coordinators)
    if kind == "roll-back":
        processes = cluster.list_processes("coordinator", "etcd")
        with cluster.pause_processes([item for item in processes if item.id == damaged.id]):
            copy_directory(damaged.directory, damaged.directory.with_suffix(".old"))
        cluster.wait_for_progress()

    damage_index = generator.randrange(_RESTART_COUNT)
    for index in range(_RESTART_COUNT):
        # The first restart is of an intact member, whose copy the recovery may need.
        candidates = [item for item in coordinators if index > 0 or item != damaged]
        rejoining = generator.choice(candidates)
        change_count = generator.randint(1, _MAX_DIRECTORY_CHANGE_COUNT)
        killed = {rejoining, *generator.sample(coordinators, generator.randint(0, 2))}
        if index == damage_index:
            killed.add(damaged)
        print(f"  restarts {rejoining}; after {change_count} changes, kills", *killed, flush=True)
        kill_during_rejoin(cluster, rejoining, change_count)
        # Some batches then reach only the other two members.
        time.sleep(generator.choice([0, 0.5]))
        cluster.kill_directory_owners(list(killed))
        if index == damage_index:
            print(f"  {kind}: {damaged}", flush=True)
            _damage_directory(damaged, generator, kind)
        cluster.launch_processes(list(killed))
        time.sleep(generator.uniform(0, _MAX_REJOIN_SECONDS))
    cluster.wait_until_healthy()
    cluster.restart_processes()


def _damage_directory(coordinator: Process, generator: random.Random, kind: str) -> None:
    directory = coordinator.directory
    match kind:
        case "wipe":
            shutil.rmtree(directory)
        case "roll-back":
            restore_directory(directory.with_suffix(".old"), directory)
        case "flip-bits":
            flip_bits(directory, generator)
        case "flip-value":
            flip_newest_value(directory, generator)
