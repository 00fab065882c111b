"""Writes one key range of an export, and records its parts in the range's log."""

import dataclasses
import json
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import pyarrow as pa

from buftree._errors import BuftreeError, InvalidInputError
from buftree._export_files import MANIFEST_NAME, PLAN_NAME, format_part_name, parse_plan
from buftree._gateways import JsonObject
from buftree._parts import write_part
from buftree._schema import TableInfo, parse_table_info


def parse_part_columns(plan: JsonObject) -> TableInfo:
    """Returns the table as the parts of `plan` have it."""
    table = parse_table_info(plan)
    if "since" not in plan["selection"]:
        return table
    op_field = pa.field("op", pa.string(), nullable=False)
    return dataclasses.replace(table, schema=table.schema.append(op_field))


def _split_rows(rows: pa.RecordBatch, max_bytes: int) -> Iterator[pa.RecordBatch]:
    if rows.nbytes <= max_bytes or rows.num_rows == 1:
        yield rows
        return
    yield from _split_rows(rows.slice(0, rows.num_rows // 2), max_bytes)
    yield from _split_rows(rows.slice(rows.num_rows // 2), max_bytes)


class RangeWriter:
    """Needs an exclusive lock on `log`. Raises an error if the export is complete or replaced."""

    def __init__(self, directory: Path, plan: JsonObject, index: int, log: BinaryIO) -> None:
        self._directory = directory
        self._plan = plan
        self._index = index
        self._log = log
        log.seek(0)
        *lines, torn_line = log.read().split(b"\n")
        log.truncate(log.tell() - len(torn_line))
        # The writer that completes an export removes its plan before the logs.
        if parse_plan((directory / PLAN_NAME).read_bytes())["id"] != plan["id"]:
            raise BuftreeError("another export has replaced this one")
        if (directory / MANIFEST_NAME).exists():
            raise BuftreeError("the export is complete")
        entries = list(map(json.loads, lines))
        if any(entry["export_id"] != plan["id"] for entry in entries):
            raise InvalidInputError(f"{log.name!r} belongs to another export than {PLAN_NAME}")
        self.parts: list[JsonObject] = [part for entry in entries for part in entry["parts"]]
        if any(part["file"] != format_part_name(index, i) for i, part in enumerate(self.parts)):
            raise BuftreeError("a shared output_directory needs a file system with locks")
        # For the rows after `parts`; empty at the end of the range.
        self.ticket: str = entries[-1]["ticket"] if entries else plan["pin"]["tickets"][index]

    def write_rows(self, messages: Iterator[tuple[pa.RecordBatch, str]], part_bytes: int) -> None:
        """Takes the remaining record batches, each with the ticket for the rows after it.

        A part has at most `part_bytes` before compression, or one row.
        """
        # A killed writer's unfinished part may take the space that the range needs.
        for path in self._directory.glob(f".part-{self._index:07}-*.tmp"):
            path.unlink(missing_ok=True)
        table = parse_part_columns(self._plan)
        message = next(messages, None)

        def take_part_rows() -> Iterator[pa.RecordBatch]:
            nonlocal message
            byte_count = 0
            while message and (byte_count := byte_count + message[0].nbytes) <= part_bytes:
                rows, self.ticket = message
                yield rows
                message = next(messages, None)

        while self.ticket:
            logged_count = len(self.parts)
            part_rows: list[Iterator[pa.RecordBatch]] = []
            if message and message[0].nbytes > part_bytes:
                # A ticket exists only between record batches, so these parts are logged together.
                rows, self.ticket = message
                part_rows += (iter([piece]) for piece in _split_rows(rows, part_bytes))
                message = next(messages, None)
            elif message:
                part_rows.append(take_part_rows())
            for record_batches in part_rows:
                path = self._directory / format_part_name(self._index, len(self.parts))
                self.parts.append(write_part(path, table, record_batches))
            if message is None:
                self.ticket = ""
            self._append_entry(self.parts[logged_count:])

    def _append_entry(self, parts: list[JsonObject]) -> None:
        entry = {"export_id": self._plan["id"], "parts": parts, "ticket": self.ticket}
        self._log.write(json.dumps(entry).encode() + b"\n")
        self._log.flush()
        os.fdatasync(self._log.fileno())
