"""Writes the Parquet parts of an export, and other files that are complete or absent."""

import contextlib
import hashlib
import os
import secrets
from collections.abc import Iterable, Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from buftree._errors import BuftreeError
from buftree._gateways import JsonObject
from buftree._schema import TableInfo

_ROW_GROUP_BYTES = 32 << 20
_MAX_BOUND_BYTES = 4096
_MAX_SECONDS = (2**63 - 1) // 1000


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path) -> None:
    """Durably creates `path` and its missing parents."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_path(path.parent)


@contextlib.contextmanager
def create_file(path: Path, *, replaces: bool = True) -> Iterator[Path]:
    """Yields a temporary path, and durably moves that file to `path` unless an exception is raised.

    Without `replaces`, raises FileExistsError if `path` exists.
    """
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.tmp")
    try:
        yield temporary_path
        sync_path(temporary_path)
        (os.replace if replaces else _move_if_absent)(temporary_path, path)
        sync_path(path.parent)
    finally:
        temporary_path.unlink(missing_ok=True)


def write_part(
    path: Path, table: TableInfo, record_batches: Iterable[pa.RecordBatch]
) -> JsonObject:
    """Returns the part's entry in the manifest."""
    schema = pa.schema(map(_get_parquet_field, table.schema))
    string_names = [field.name for field in schema if pa.types.is_string(field.type)]
    part: JsonObject = {"file": path.name, "row_count": 0, "first_key": None, "last_key": None}
    with create_file(path) as temporary_path:
        with pq.ParquetWriter(
            temporary_path,
            schema,
            compression="zstd",
            use_dictionary=string_names,
            write_statistics=[field.name for field in schema if _has_reliable_bounds(field, table)],
            sorting_columns=[pq.SortingColumn(schema.get_field_index(name)) for name in table.key],
            write_page_checksum=True,
        ) as writer:
            for row_group in collect_tables(record_batches, _ROW_GROUP_BYTES):
                _check_seconds_fit_milliseconds(row_group, table)
                writer.write_table(row_group.cast(schema))
                part["row_count"] += row_group.num_rows
                part["first_key"] = part["first_key"] or _format_key(row_group, table, 0)
                part["last_key"] = _format_key(row_group, table, row_group.num_rows - 1)
        with temporary_path.open("rb") as file:
            part["sha256"] = hashlib.file_digest(file, "sha256").hexdigest()
            part["byte_count"] = file.tell()
    return part


def collect_tables(record_batches: Iterable[pa.RecordBatch], min_bytes: int) -> Iterator[pa.Table]:
    collected: list[pa.RecordBatch] = []
    byte_count = 0
    for record_batch in record_batches:
        collected.append(record_batch)
        byte_count += record_batch.nbytes
        if byte_count >= min_bytes:
            yield pa.Table.from_batches(collected)
            collected, byte_count = [], 0
    if collected:
        yield pa.Table.from_batches(collected)


def _move_if_absent(source: Path, target: Path) -> None:
    try:
        os.link(source, target)
    except OSError:
        if target.exists():
            raise FileExistsError(target) from None
        # FAT and most object store mounts lack links.
        os.replace(source, target)


def _get_parquet_field(field: pa.Field) -> pa.Field:
    """Parquet has no timestamps in seconds, and DuckDB 1.5.1 misreads most long decimals.

    It needs a width of 24 or 32 bytes, and pyarrow derives the width from the precision.
    """
    if _is_timestamp_in_seconds(field):
        return field.with_type(pa.timestamp("ms", field.type.tz))
    if pa.types.is_decimal(field.type) and field.type.precision > 38:
        precision = field.type.precision
        min_precision = 56 if precision <= 57 else 75
        return field.with_type(pa.decimal256(max(precision, min_precision), field.type.scale))
    return field


def _is_timestamp_in_seconds(field: pa.Field) -> bool:
    return bool(pa.types.is_timestamp(field.type) and field.type.unit == "s")


def _check_seconds_fit_milliseconds(rows: pa.Table, table: TableInfo) -> None:
    """Versions up to 0.2.0 stored any number of seconds."""
    for field in rows.schema:
        if not _is_timestamp_in_seconds(field):
            continue
        seconds = rows[field.name].cast(pa.int64())
        overflows = pc.or_(pc.greater(seconds, _MAX_SECONDS), pc.less(seconds, -_MAX_SECONDS))
        row_index = pc.index(overflows, True).as_py()
        if row_index >= 0:
            values = zip(table.key, _format_key(rows, table, row_index), strict=True)
            key = ", ".join(f"{name} = {value}" for name, value in values)
            raise BuftreeError(
                f"column '{field.name}': {seconds[row_index]} seconds overflow Parquet's "
                f"milliseconds in the row with {key}; replace or delete that row"
            )


def _has_reliable_bounds(field: pa.Field, table: TableInfo) -> bool:
    """pyarrow leaves NaN out of the bounds, and writes one bound alone if the other is too long.

    Readers then skip rows that match a filter. A key has neither floats nor long values.
    """
    if pa.types.is_fixed_size_binary(field.type):
        return bool(field.type.byte_width <= _MAX_BOUND_BYTES)
    is_variable = pa.types.is_string(field.type) or pa.types.is_binary(field.type)
    return field.name in table.key or not (is_variable or pa.types.is_floating(field.type))


def _format_key(rows: pa.Table, table: TableInfo, row_index: int) -> list[str]:
    return [_format_key_value(rows[name][row_index]) for name in table.key]


def _format_key_value(value: pa.Scalar) -> str:
    if pa.types.is_binary(value.type) or pa.types.is_fixed_size_binary(value.type):
        return bytes(value.as_py()).hex().upper()
    if pa.types.is_timestamp(value.type):
        value = value.cast(pa.timestamp(value.type.unit))
    return str(value.cast(pa.string()).as_py())
