"""Writes an export together with other writers, through the files of docs/export.md."""

import contextlib
import fcntl
import functools
import json
import os
import re
import threading
import uuid
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from buftree import _export_files as files
from buftree._errors import BuftreeError, InvalidInputError, RefusedError
from buftree._export_pin import ExportPin
from buftree._export_range import RangeWriter, parse_part_columns
from buftree._gateways import GatewayPool, JsonObject
from buftree._parts import write_part
from buftree._schema import format_schema
from buftree._threads import BoundedPool

DEFAULT_PART_BYTES = 512 << 20
DEFAULT_RESUME_TIMEOUT_SECONDS = 3600

# One slash suffices, because Path collapses two.
_URL_SCHEME = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*:/")


def parse_output_directory(output_directory: str | os.PathLike[str]) -> Path:
    text = os.fspath(output_directory)
    if _URL_SCHEME.match(text):
        raise InvalidInputError(f"output_directory {text!r} is a URL, not a local or mounted path")
    return Path(text)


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
    _check_is_positive(part_bytes=part_bytes, thread_count=thread_count)
    if not (resume and files.has_export(directory)):
        pin, schema = ExportPin.begin(gateways, table, sequence, selection, resume_timeout)
        try:
            _create_plan(gateways, directory, table, pin, schema)
        except InvalidInputError:
            pin.end()
            if not (resume and files.has_export(directory)):
                raise
    with _open_plan(directory) as plan:
        if plan is None:
            manifest = files.read_manifest(directory)
            _check_is_requested_export(manifest, table, sequence, selection)
            _check_is_of_cluster(gateways, manifest)
            return _accept_manifest(directory, None)
        _check_is_requested_export(_start_manifest(plan), table, sequence, selection)
        if (directory / files.MANIFEST_NAME).exists():
            _check_is_of_cluster(gateways, _start_manifest(plan))
        writer = _ExportWriter(gateways, directory, plan, part_bytes)
        manifest = writer.write_files(thread_count)
    # In another cluster or a copy of this one, the pin's id may belong to another export.
    with contextlib.suppress(BuftreeError):
        description = gateways.call_action("describe_table", table=table)
        if writer.pin.is_of_table(description) and writer.pin.is_live():
            writer.pin.end()
    return manifest


def write_pinned_export(
    gateways: GatewayPool,
    directory: Path,
    table: str,
    pin: ExportPin,
    schema: pa.Schema,
    thread_count: int,
) -> JsonObject:
    """See Export.write_parquet."""
    _check_is_positive(thread_count=thread_count)
    created_plan = _create_plan(gateways, directory, table, pin, schema)
    with _open_plan(directory):
        writer = _ExportWriter(gateways, directory, created_plan, DEFAULT_PART_BYTES, pin)
        return writer.write_files(thread_count)


def _check_is_positive(**arguments: int) -> None:
    for name, value in arguments.items():
        if value < 1:
            raise InvalidInputError(f"{name} must be at least 1, not {value}")


def _create_plan(
    gateways: GatewayPool, directory: Path, table: str, pin: ExportPin, schema: pa.Schema
) -> JsonObject:
    """`schema` has the exported columns."""
    description = gateways.call_action("describe_table", table=table)
    if not pin.is_of_table(description):
        raise RefusedError(f"table {table!r} was dropped and created again")
    if "since" in pin.selection:
        schema = schema.remove(schema.get_field_index("op"))
    plan = {
        "version": files.PLAN_VERSION,
        "id": uuid.uuid4().hex,
        "table": table,
        "table_id": pin.table_id or "",
        "schema": format_schema(schema, description["schema"]["key"]),
        "selection": pin.selection,
        "lineage": pin.lineage,
        "range_bytes": list(pin.range_bytes),
        "pin": {"id": pin.id, "sequence": pin.sequence, "tickets": pin.tickets},
    }
    if not files.write_plan(directory, plan):
        raise InvalidInputError(f"output_directory {str(directory)!r} is not empty")
    return plan


@contextlib.contextmanager
def _open_plan(directory: Path) -> Iterator[JsonObject | None]:
    """Keeps a new export out of `directory`. Yields None if it has a manifest and no plan."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(files.lock_directory(directory, fcntl.LOCK_SH))
        plan = None
        try:
            # NFS does not share a directory's lock between machines.
            file = stack.enter_context((directory / files.PLAN_NAME).open("rb"))
            files.try_lock(file, fcntl.LOCK_SH)
            plan = files.parse_plan(file.read())
        except FileNotFoundError:
            if not files.has_export(directory):
                raise
        yield plan


def _start_manifest(plan: JsonObject) -> JsonObject:
    manifest = {
        "version": files.MANIFEST_VERSION,
        "table": plan["table"],
        "table_id": plan["table_id"],
        "export_id": plan["id"],
        "lineage": plan.get("lineage", ""),
        "sequence": plan["pin"]["sequence"],
        "selection": plan["selection"],
    }
    if "since" in plan["selection"]:
        ticket = json.loads(plan["pin"]["tickets"][0])
        manifest["version"] = files.CHANGES_MANIFEST_VERSION
        manifest["since_sequence"] = ticket["since_sequence"]
        manifest["since_snapshot"] = ticket.get("since_snapshot", "")
    return manifest


def _check_is_of_cluster(gateways: GatewayPool, manifest: JsonObject) -> None:
    """Raises InvalidInputError if the table has other rows as of the manifest's sequence number."""
    table, table_id, lineage = manifest["table"], manifest.get("table_id"), manifest.get("lineage")
    try:
        actual_id = gateways.call_action("describe_table", table=table)["table_id"]
    except BuftreeError:
        # A complete export needs neither the cluster nor its table.
        return
    message = f"output_directory holds an export of table {table!r} of"
    if table_id and actual_id != table_id:
        raise InvalidInputError(f"{message} another cluster, or from before it was created again")
    if not lineage:
        return
    reply = gateways.call_action(
        "check_lineage", table=table, sequence=manifest["sequence"], lineage=lineage
    )
    if not reply["has_batches"]:
        raise InvalidInputError(
            f"{message} a copy of this cluster that may have taken other batches"
        )


def _accept_manifest(directory: Path, plan: JsonObject | None) -> JsonObject:
    """Returns another writer's manifest once it is durable, unless it is not that of `plan`."""
    # That writer holds this claim until it knows whether the manifest stays.
    with contextlib.suppress(OSError), (directory / files.format_log_name(0)).open("r+b") as log:
        files.try_lock(log, fcntl.LOCK_EX)
    manifest = files.read_manifest(directory)
    if plan and not files.is_manifest_of_plan(manifest, plan):
        raise InvalidInputError(
            "output_directory has the plan of one export and the manifest of another; "
            "use a new directory for each export, or remove that manifest to continue with the plan"
        )
    files.verify_and_sync_parts(directory, manifest["parts"])
    files.remove_progress_files(directory)
    return manifest


class _ExportWriter:
    """One writer's work on `plan`."""

    def __init__(
        self,
        gateways: GatewayPool,
        directory: Path,
        plan: JsonObject,
        part_bytes: int,
        live_pin: ExportPin | None = None,
    ) -> None:
        self.pin = live_pin or ExportPin(
            gateways, **plan["pin"], selection=plan["selection"], table_id=plan["table_id"]
        )
        self._gateways = gateways
        self._plan = plan
        self._directory = directory
        self._part_bytes = part_bytes
        self._lock = threading.Lock()
        self._live_pin = live_pin
        self._is_stopped = False
        self._range_parts: dict[int, list[JsonObject]] = {}

    def write_files(self, thread_count: int) -> JsonObject:
        """Returns the manifest."""
        manifest_path = self._directory / files.MANIFEST_NAME
        if manifest_path.exists():
            return _accept_manifest(self._directory, self._plan)
        with contextlib.ExitStack() as stack:
            try:
                parts = self._write_parts(thread_count)
                # The claim on range 0 lets one writer at a time complete the export.
                stack.enter_context(self._claim_range(0, fcntl.LOCK_EX))
            except (BuftreeError, OSError):
                if not manifest_path.exists():
                    raise
                return _accept_manifest(self._directory, self._plan)
            # Resuming the pin would have checked that.
            if self._live_pin is None:
                _check_is_of_cluster(self._gateways, _start_manifest(self._plan))
            return self._complete_export(parts)

    def _write_parts(self, thread_count: int) -> list[JsonObject]:
        indices = range(len(self.pin.tickets))
        with contextlib.ExitStack() as stack:
            stack.callback(self._end_own_pin)
            executor = stack.enter_context(BoundedPool(thread_count, "buftree-export"))
            stack.callback(setattr, self, "_is_stopped", True)
            # The second pass waits for other writers' ranges, and finishes those of failed ones.
            for operation in (fcntl.LOCK_EX | fcntl.LOCK_NB, fcntl.LOCK_EX):
                list(executor.map(functools.partial(self._write_range, operation), indices))
        return [part for index in indices for part in self._range_parts[index]]

    def _get_live_pin(self) -> ExportPin:
        with self._lock:
            self._live_pin = self._live_pin or self.pin.resume(self._plan["table"])
            return self._live_pin

    def _end_own_pin(self) -> None:
        if self._live_pin is not None and self._live_pin is not self.pin:
            self._live_pin.end()

    @contextlib.contextmanager
    def _claim_range(self, index: int, lock_operation: int) -> Iterator[RangeWriter | None]:
        with (self._directory / files.format_log_name(index)).open("a+b") as log:
            is_locked = files.try_lock(log, lock_operation)
            yield RangeWriter(self._directory, self._plan, index, log) if is_locked else None

    def _write_range(self, lock_operation: int, index: int) -> None:
        if index in self._range_parts or self._is_stopped:
            return
        with self._claim_range(index, lock_operation) as writer:
            if writer is None:
                return
            if writer.ticket:
                writer.write_rows(self._read_rows(writer.ticket), self._part_bytes)
            self._range_parts[index] = writer.parts

    def _read_rows(self, ticket: str) -> Iterator[tuple[pa.RecordBatch, str]]:
        for message in self._get_live_pin().read_rows(ticket):
            if self._is_stopped:
                raise BuftreeError("another range has failed")
            yield message

    def _complete_export(self, parts: list[JsonObject]) -> JsonObject:
        directory = self._directory
        if not parts:
            # Readers take the schema from a part.
            path = directory / files.format_part_name(0, 0)
            parts = [write_part(path, parse_part_columns(self._plan), [])]
        # Left by killed writers.
        paths = {*directory.glob(".part-*.tmp"), *directory.glob("part-???????-??????.parquet")}
        for path in paths - {directory / part["file"] for part in parts}:
            path.unlink(missing_ok=True)
        files.verify_and_sync_parts(directory, parts)
        manifest = _start_manifest(self._plan) | {
            "row_count": sum(part["row_count"] for part in parts),
            "schema": self._plan["schema"],
            "parts": parts,
        }
        files.write_manifest(directory, manifest)
        files.remove_progress_files(directory)
        return manifest


def _sort_filter_values(selection: JsonObject) -> JsonObject:
    """The order of the values of `in` selects nothing, and differs between the clients."""
    filters = [
        condition | {"value": sorted(set(map(repr, condition["value"])))}
        if isinstance(condition["value"], list)
        else condition
        for condition in selection.get("filters", [])
    ]
    return selection | {"filters": filters}


def _check_is_requested_export(
    export: JsonObject, table: str, sequence: int | None, selection: JsonObject
) -> None:
    actual_selection = export.get("selection", {})
    has_selection = _sort_filter_values(actual_selection) == _sort_filter_values(selection)
    if export["table"] != table or sequence not in (None, export["sequence"]) or not has_selection:
        raise InvalidInputError(
            f"output_directory holds an export of table {export['table']!r} "
            f"as of sequence {export['sequence']}"
            + ("" if has_selection else f" with the selection {actual_selection}")
        )
