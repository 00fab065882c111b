"""Small loop-mounted file systems. A test without permission to mount is skipped."""

import contextlib
import errno
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import MIB


@contextlib.contextmanager
def mount_small_disk(directory: Path, image_path: Path, size_mib: int) -> Iterator[None]:
    directory.mkdir(parents=True)
    with image_path.open("wb") as image:
        image.truncate(size_mib * MIB)
    with contextlib.ExitStack() as stack:
        stack.callback(image_path.unlink)
        try:
            subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", image_path], check=True)
            subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            pytest.skip(f"cannot mount a file system: {error}")
        stack.callback(lambda: subprocess.run(["umount", "--lazy", directory], check=True))
        yield


def fill_disk(path: Path) -> None:
    """Appends to `path` until its file system has no space."""
    with path.open("ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(MIB))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
