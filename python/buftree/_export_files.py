"""The files and locks of an export's directory; see docs/export.md."""

import contextlib
import fcntl
import json
import os
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO

from buftree._errors import BuftreeError, InvalidInputError, RefusedError
from buftree._gateways import JsonObject
from buftree._parts import create_directory, create_file, sync_path

MANIFEST_NAME = "_manifest.json"
MANIFEST_VERSION = 1
# A client that does not know "since" would restore the changes as a whole table.
CHANGES_MANIFEST_VERSION = 2
PLAN_NAME = "_plan.json"
PLAN_VERSION = 2

_LOCK_RETRY_DELAY_SECONDS = 0.01
_LOCK_TIMEOUT_SECONDS = 60


def format_part_name(range_index: int, part_index: int) -> str:
    return f"part-{range_index:07}-{part_index:06}.parquet"


def format_log_name(range_index: int) -> str:
    return f"_range-{range_index:07}.jsonl"


def has_export(directory: Path) -> bool:
    """In this order, because the manifest is written before the plan is removed."""
    return (directory / PLAN_NAME).exists() or (directory / MANIFEST_NAME).exists()


def try_lock(file: BinaryIO | int, operation: int) -> bool:
    """Returns False if that would block. A file system without locks is used without them."""
    try:
        fcntl.flock(file, operation)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True


@contextlib.contextmanager
def lock_directory(
    directory: Path, operation: int, is_unneeded: Callable[[], bool] = lambda: False
) -> Iterator[bool]:
    """Polls for the lock, and yields False if `is_unneeded` returns True first."""
    descriptor = os.open(directory, os.O_DIRECTORY)
    deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
    try:
        while not (is_locked := try_lock(descriptor, operation | fcntl.LOCK_NB)):
            if is_unneeded():
                break
            if time.monotonic() > deadline:
                raise RefusedError(f"another process has locked {str(directory)!r} for a minute")
            time.sleep(_LOCK_RETRY_DELAY_SECONDS)
        yield is_locked
    finally:
        os.close(descriptor)


def write_plan(directory: Path, plan: JsonObject) -> bool:
    """Returns False, and changes nothing, unless `directory` is empty or absent."""
    create_directory(directory)
    # Once there is a plan, its writers keep shared locks.
    with lock_directory(directory, fcntl.LOCK_EX, lambda: has_export(directory)) as is_locked:
        if not is_locked:
            return False
        if not all(path.match(f".{PLAN_NAME}.*.tmp") for path in directory.iterdir()):
            return False
        try:
            with create_file(directory / PLAN_NAME, replaces=False) as path:
                path.write_text(json.dumps(plan, indent=2) + "\n")
        except FileExistsError:
            return False
        # Writers on other machines may have started and completed an export since the check above.
        if (directory / MANIFEST_NAME).exists() and not is_manifest_of_plan(
            read_manifest(directory), plan
        ):
            (directory / PLAN_NAME).unlink()
            return False
    return True


def parse_plan(text: bytes) -> JsonObject:
    plan: JsonObject = json.loads(text)
    if plan["version"] not in (1, PLAN_VERSION):
        raise InvalidInputError(f"{PLAN_NAME} has the version {plan['version']}")
    return {"id": plan["pin"]["id"], "table_id": "", "selection": {}} | plan


def read_manifest(directory: Path) -> JsonObject:
    manifest: JsonObject = json.loads((directory / MANIFEST_NAME).read_text())
    if manifest["version"] not in (MANIFEST_VERSION, CHANGES_MANIFEST_VERSION):
        raise InvalidInputError(f"{MANIFEST_NAME} has the version {manifest['version']}")
    return manifest


def is_manifest_of_plan(manifest: JsonObject, plan: JsonObject) -> bool:
    """The manifests of version 1 plans may have no id."""
    if manifest.get("export_id") or plan["version"] > 1:
        return bool(manifest.get("export_id") == plan["id"])
    return (manifest["table"], manifest["sequence"]) == (plan["table"], plan["pin"]["sequence"])


def write_manifest(directory: Path, manifest: JsonObject) -> None:
    """Leaves no manifest after an error."""
    try:
        with create_file(directory / MANIFEST_NAME) as path:
            path.write_text(json.dumps(manifest, indent=2) + "\n")
    except OSError:
        # The sync of the directory may have failed after the rename.
        (directory / MANIFEST_NAME).unlink(missing_ok=True)
        raise


def verify_and_sync_parts(directory: Path, parts: list[JsonObject]) -> None:
    """Parts that were copied from other writers' disks may not be durable yet."""
    for part in parts:
        path = directory / part["file"]
        if not path.exists() or (part.get("sha256") and path.stat().st_size != part["byte_count"]):
            raise BuftreeError(
                f"{path.name} is missing or has another size than it was written with"
            )
        sync_path(path)
    sync_path(directory)


def remove_progress_files(directory: Path) -> None:
    """The export is complete even if files remain."""
    # The export that `buftree export --overwrite` has set aside.
    shutil.rmtree(directory / "_replaced", ignore_errors=True)
    with contextlib.suppress(OSError):
        for path in [directory / PLAN_NAME, *directory.glob("_range-*.jsonl")]:
            path.unlink(missing_ok=True)
