"""Damages the files of a data directory, and controls disk_fault_shim.c."""

import contextlib
import os
import random
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from unittest import mock

# The shim writes these to the node's log, which shows that a fault has taken effect.
READ_ERROR_MESSAGE = "disk_fault_shim: read failed with EIO"
BLOCKED_REQUEST_MESSAGE = "disk_fault_shim: request blocked"

_BAD_SECTOR_MARKER = "unreadable sector 7c1f09e4b2d8"
_SECTOR_BYTES = 512
_FAULTS_PER_FILE = 20


@contextlib.contextmanager
def preload_shim(directory: Path) -> Iterator[None]:
    """Compiles the shim into `directory`, and loads it into every new child process."""
    library_path = directory / "disk_fault_shim.so"
    macros = {
        "BAD_SECTOR_MARKER": _BAD_SECTOR_MARKER,
        "READ_ERROR_MESSAGE": READ_ERROR_MESSAGE,
        "BLOCKED_REQUEST_MESSAGE": BLOCKED_REQUEST_MESSAGE,
    }
    options = ["-O2", "-shared", "-fPIC", *(f'-D{name}="{text}"' for name, text in macros.items())]
    source_path = Path(__file__).with_name("disk_fault_shim.c")
    subprocess.run(["cc", *options, "-o", library_path, source_path], check=True)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library_path)):
        yield


@contextlib.contextmanager
def hang_disk(directory: Path) -> Iterator[None]:
    """Blocks every disk request of the node whose data directory is `directory`."""
    path = directory.with_suffix(".hang")
    path.touch()
    try:
        yield
    finally:
        path.unlink()


def _select_offsets(paths: Iterable[Path], generator: random.Random) -> Iterator[tuple[int, int]]:
    """Yields a descriptor and an allocated offset. Files may be removed or truncated meanwhile."""
    for path in paths:
        with contextlib.suppress(OSError), path.open("r+b", buffering=0) as file:
            size = os.fstat(file.fileno()).st_size
            for _ in range(_FAULTS_PER_FILE if size else 0):
                yield file.fileno(), file.seek(generator.randrange(size), os.SEEK_DATA)
            os.fsync(file.fileno())


def flip_bits(directory: Path, generator: random.Random) -> None:
    """Flips bits in the allocated parts of every file."""
    for descriptor, offset in _select_offsets(directory.rglob("*"), generator):
        if byte := os.pread(descriptor, 1, offset):
            os.pwrite(descriptor, bytes([byte[0] ^ (1 << generator.randrange(8))]), offset)


def destroy_sectors(directory: Path, generator: random.Random, pattern: str = "*") -> None:
    """Makes sectors unreadable in every file whose name matches `pattern`."""
    for descriptor, offset in _select_offsets(directory.rglob(pattern), generator):
        _destroy_sector(descriptor, offset)


def destroy_last_sector(path: Path) -> None:
    """Makes the last sector unreadable that is not all zeros."""
    with path.open("r+b", buffering=0) as file:
        if used_size := len(file.readall().rstrip(b"\0")):
            _destroy_sector(file.fileno(), used_size - 1)
            os.fsync(file.fileno())


def _destroy_sector(descriptor: int, offset: int) -> None:
    sector = _BAD_SECTOR_MARKER.encode().ljust(_SECTOR_BYTES)
    os.pwrite(descriptor, sector, offset - offset % _SECTOR_BYTES)


@contextlib.contextmanager
def hide_directories(directories: list[Path]) -> Iterator[None]:
    """Replaces each directory by an empty one, as a missing mount does, and then restores it."""
    for directory in directories:
        directory.rename(directory.with_suffix(".unmounted"))
        directory.mkdir(mode=0o700)
    yield
    for directory in directories:
        restore_directory(directory.with_suffix(".unmounted"), directory)


def copy_directory(source: Path, destination: Path) -> None:
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


def restore_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination)
    source.rename(destination)
