"""Writes an export together with other writers, through the files of docs/export.md."""

import contextlib
import fcntl
import functools
import itertools
import json
import os
import shutil
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

import pyarrow as pa

from buftree._errors import BuftreeError, InvalidInputError
from buftree._export_pin import ExportPin
from buftree._gateways import GatewayPool, JsonObject
from buftree._parts import create_directory, create_file, sync_path, write_part
from buftree._schema import format_schema, parse_table_info

DEFAULT_PART_BYTES = 512 << 20
DEFAULT_RESUME_TIMEOUT_SECONDS = 3600

_MANIFEST_NAME = "_manifest.json"
_PLAN_NAME = "_plan.json"
_VERSION = 1


def export_table(
    gateways: GatewayPool,
    table: str,
    directory: Path,
    sequence: int | None,
    selection: JsonObject,
    resume: bool,
    resume_timeout: int,
    part_bytes: int,
    thread_count: int,
) -> JsonObject:
    """See Client.export_parquet."""
    if not (resume and _has_export(directory)):
        pin, schema = ExportPin.begin(gateways, table, sequence, selection, resume_timeout)
        try:
            create_plan(gateways, directory, table, pin, schema)
        except InvalidInputError:
            pin.end()
            if not (resume and _has_export(directory)):
                raise
    try:
        writer = ExportWriter(gateways, directory, part_bytes)
        _check_is_requested_export(writer.describe_export(), table, sequence, selection)
        manifest = writer.write_files(thread_count)
        writer.pin.end()
    except (BuftreeError, OSError):
        if not (directory / _MANIFEST_NAME).exists():
            raise
        # Another writer has completed the export.
        manifest = json.loads((directory / _MANIFEST_NAME).read_text())
        _check_is_requested_export(manifest, table, sequence, selection)
        _remove_progress_files(directory)
    return manifest


def create_plan(
    gateways: GatewayPool, directory: Path, table: str, pin: ExportPin, schema: pa.Schema
) -> None:
    """`schema` has the exported columns."""
    key = gateways.call_action("describe_table", table=table)["schema"]["key"]
    plan = {
        "version": _VERSION,
        "table": table,
        "schema": format_schema(schema, key),
        "selection": pin.selection,
        "pin": {"id": pin.id, "sequence": pin.sequence, "tickets": pin.tickets},
    }
    create_directory(directory)
    if all(path.match(f".{_PLAN_NAME}.*.tmp") for path in directory.iterdir()):
        with contextlib.suppress(FileExistsError):
            with create_file(directory / _PLAN_NAME, replaces=False) as path:
                path.write_text(json.dumps(plan, indent=2) + "\n")
            return
    raise InvalidInputError(f"output_directory {str(directory)!r} is not empty")


class ExportWriter:
    """One writer's work on the plan in `directory`."""

    def __init__(
        self,
        gateways: GatewayPool,
        directory: Path,
        part_bytes: int = DEFAULT_PART_BYTES,
        is_pin_live: bool = False,
    ) -> None:
        self._plan = json.loads((directory / _PLAN_NAME).read_text())
        if self._plan["version"] != _VERSION:
            raise InvalidInputError(f"{_PLAN_NAME} has the version {self._plan['version']}")
        self.pin = ExportPin(
            gateways, **self._plan["pin"], selection=self._plan.get("selection", {})
        )
        self._directory = directory
        self._part_bytes = part_bytes
        self._table = parse_table_info(self._plan)
        self._lock = threading.Lock()
        self._live_pin = self.pin if is_pin_live else None
        self._is_stopped = False
        self._range_parts: dict[int, list[JsonObject]] = {}

    def describe_export(self) -> JsonObject:
        return {
            "version": _VERSION,
            "table": self._table.name,
            "sequence": self.pin.sequence,
            "selection": self.pin.selection,
        }

    def write_files(self, thread_count: int) -> JsonObject:
        """Returns the manifest."""
        indices = range(len(self.pin.tickets))
        with contextlib.ExitStack() as stack:
            stack.callback(self._end_own_pin)
            # Keeps a new export from replacing this one.
            _try_lock(stack.enter_context((self._directory / _PLAN_NAME).open("rb")), fcntl.LOCK_SH)
            executor = stack.enter_context(ThreadPoolExecutor(thread_count))
            stack.callback(setattr, self, "_is_stopped", True)
            # The second pass waits for other writers' ranges, and finishes those of failed ones.
            for operation in (fcntl.LOCK_EX | fcntl.LOCK_NB, fcntl.LOCK_EX):
                list(executor.map(functools.partial(self._write_range, operation), indices))
            return self._complete_export([p for i in indices for p in self._range_parts[i]])

    def _get_live_pin(self) -> ExportPin:
        with self._lock:
            self._live_pin = self._live_pin or self.pin.resume(self._table.name)
            return self._live_pin

    def _end_own_pin(self) -> None:
        if self._live_pin is not None and self._live_pin is not self.pin:
            self._live_pin.end()

    def _write_range(self, lock_operation: int, index: int) -> None:
        if index in self._range_parts or self._is_stopped:
            return
        with (self._directory / f"_range-{index:07}.jsonl").open("a+b") as log:
            if not _try_lock(log, lock_operation):
                return
            parts, ticket = self._read_log(log, index)
            rows = self._get_live_pin().read_rows(ticket) if ticket else iter(())

            def take_part_rows() -> Iterator[pa.RecordBatch]:
                nonlocal ticket
                byte_count = 0
                while byte_count < self._part_bytes:
                    if self._is_stopped:
                        raise BuftreeError("another range has failed")
                    record_batch, ticket = next(rows, (None, ""))
                    if record_batch is None:
                        return
                    byte_count += record_batch.nbytes
                    yield record_batch

            while ticket:
                part_rows = take_part_rows()
                new_parts = []
                if (first_rows := next(part_rows, None)) is not None:
                    path = self._directory / _format_part_name(index, len(parts))
                    all_rows = itertools.chain([first_rows], part_rows)
                    new_parts.append(write_part(path, self._table, all_rows))
                entry = {"export_id": self.pin.id, "parts": new_parts, "ticket": ticket}
                log.write(json.dumps(entry).encode() + b"\n")
                log.flush()
                os.fdatasync(log.fileno())
                parts += new_parts
            self._range_parts[index] = parts

    def _read_log(self, log: BinaryIO, index: int) -> tuple[list[JsonObject], str]:
        """Returns the range's finished parts, and the ticket for its other rows, if any."""
        log.seek(0)
        *lines, torn_line = log.read().split(b"\n")
        log.truncate(log.tell() - len(torn_line))
        # The writer that completes an export removes its plan before the logs.
        (self._directory / _PLAN_NAME).open("rb").close()
        if (self._directory / _MANIFEST_NAME).exists():
            raise BuftreeError("the export is complete")
        entries = list(map(json.loads, lines))
        if any(entry["export_id"] != self.pin.id for entry in entries):
            raise InvalidInputError(f"{log.name!r} belongs to another export than {_PLAN_NAME}")
        parts = [part for entry in entries for part in entry["parts"]]
        if any(part["file"] != _format_part_name(index, i) for i, part in enumerate(parts)):
            raise BuftreeError("a shared output_directory needs a file system with locks")
        return parts, entries[-1]["ticket"] if entries else self.pin.tickets[index]

    def _complete_export(self, parts: list[JsonObject]) -> JsonObject:
        directory = self._directory
        for path in directory.glob(".part-*.tmp") if parts else []:
            path.unlink(missing_ok=True)
        # Readers take the schema from a part.
        parts = parts or [write_part(directory / _format_part_name(0, 0), self._table, [])]
        for part in parts:
            if (directory / part["file"]).stat().st_size != part["byte_count"]:
                raise BuftreeError(f"{part['file']} has another size than it was written with")
        part_paths = {directory / part["file"] for part in parts}
        for path in set(directory.glob("part-???????-??????.parquet")) - part_paths:
            path.unlink(missing_ok=True)
        sync_path(directory)
        manifest = self.describe_export() | {
            "row_count": sum(part["row_count"] for part in parts),
            "schema": self._plan["schema"],
            "parts": parts,
        }
        with create_file(directory / _MANIFEST_NAME) as path:
            path.write_text(json.dumps(manifest, indent=2) + "\n")
        _remove_progress_files(directory)
        return manifest


def _format_part_name(range_index: int, part_index: int) -> str:
    return f"part-{range_index:07}-{part_index:06}.parquet"


def _has_export(directory: Path) -> bool:
    """In this order, because the manifest is written before the plan is removed."""
    return (directory / _PLAN_NAME).exists() or (directory / _MANIFEST_NAME).exists()


def _check_is_requested_export(
    export: JsonObject, table: str, sequence: int | None, selection: JsonObject
) -> None:
    actual_selection = export.get("selection", {})
    if (
        export["table"] != table
        or sequence not in (None, export["sequence"])
        or actual_selection != selection
    ):
        raise InvalidInputError(
            f"output_directory holds an export of table {export['table']!r} "
            f"as of sequence {export['sequence']}"
            + ("" if actual_selection == selection else f" with the selection {actual_selection}")
        )


def _try_lock(file: BinaryIO, operation: int) -> bool:
    """Returns False if that would block. A file system without locks is used without them."""
    try:
        fcntl.flock(file, operation)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True


def _remove_progress_files(directory: Path) -> None:
    # The export that `buftree export --overwrite` has set aside.
    shutil.rmtree(directory / "_replaced", ignore_errors=True)
    for path in [directory / _PLAN_NAME, *directory.glob("_range-*.jsonl")]:
        path.unlink(missing_ok=True)
