"""Sorts rows by loading them into a temporary table and exporting that."""

import contextlib
import uuid
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

import pyarrow as pa
import pyarrow.compute as pc

from buftree._errors import BuftreeError, InvalidInputError
from buftree._export_reader import StickyErrorIterator
from buftree._messages import copy_messages, open_reader
from buftree._parts import collect_tables
from buftree._schema import format_schema, list_range_index_names, parse_schema

if TYPE_CHECKING:
    from buftree._client import Client

_BATCH_BYTES = 16 << 20


@contextlib.contextmanager
def open_sort(
    client: "Client", rows: pa.Table | pa.RecordBatchReader, key: Sequence[str]
) -> Iterator[pa.RecordBatchReader]:
    """See Client.open_sort."""
    for name in list_range_index_names(rows.schema):
        raise InvalidInputError(
            f"column {name!r} is a pandas RangeIndex, whose values are not in the rows; "
            "pass preserve_index=True to from_pandas"
        )
    key = [key] if isinstance(key, str) else key
    if not key or any(rows.schema.get_field_index(name) < 0 for name in key):
        raise InvalidInputError(f"key {key!r} must name columns among {rows.schema.names}")
    stored = parse_schema(format_schema(rows.schema, []))
    output_schema = pa.schema(
        field if pa.types.is_timestamp(field.type) else stored_field
        for field, stored_field in zip(rows.schema, stored, strict=True)
    )
    # A reader may refill its buffers while record batches are collected, and views have no size.
    input_batches = copy_messages(open_reader(rows))

    def generate_batches() -> Iterator[pa.Table]:
        row_count = 0
        for batch in collect_tables(input_batches, _BATCH_BYTES):
            yield _add_key_columns(batch.cast(output_schema), key, row_count)
            row_count += batch.num_rows

    table = f"_sort_{uuid.uuid4().hex[:16]}"
    table_schema = _add_key_columns(output_schema.empty_table(), key, 0).schema
    column_count = len(output_schema)
    with _drop_table_on_interrupt(client, table), contextlib.ExitStack() as stack:
        client.create_table(table, table_schema, table_schema.names[column_count:])
        stack.callback(client.drop_table, table)
        client.submit_many(table, generate_batches())
        with client.open_export(table) as export:
            record_batches = (
                pa.RecordBatch.from_arrays(batch.columns[:column_count], schema=output_schema)
                for batch in export.open_reader()
            )
            yield pa.RecordBatchReader.from_batches(
                output_schema, StickyErrorIterator(record_batches)
            )


@contextlib.contextmanager
def _drop_table_on_interrupt(client: "Client", table: str) -> Iterator[None]:
    """An interrupted `create_table` may have taken effect, and an interrupted `drop_table` not."""
    try:
        yield
    except (KeyboardInterrupt, SystemExit):
        with contextlib.suppress(BuftreeError):
            client.drop_table(table)
        raise


def _add_key_columns(rows: pa.Table, key: Sequence[str], first_row_index: int) -> pa.Table:
    """A table's key is unique and has neither nulls nor floats, and some names are reserved."""
    columns = list(rows.columns)
    for name in key:
        columns += [rows[name].is_null(), _convert_to_key(rows[name].combine_chunks())]
    columns.append(pa.arange(first_row_index, first_row_index + rows.num_rows))
    return pa.table(columns, names=[f"column{index}" for index in range(len(columns))])


def _convert_to_key(values: pa.Array) -> pa.Array:
    if pa.types.is_floating(values.type):
        # Adding 0 turns -0 into 0. A negative float is lower the greater its other bits are.
        max_int64 = (1 << 63) - 1
        bits = pc.add(values.cast(pa.float64()), 0.0).view(pa.int64())
        bits = pc.if_else(pc.less(bits, 0), pc.bit_wise_xor(bits, max_int64), bits)
        values = pc.if_else(pc.is_nan(values), max_int64, bits)
    if values.null_count == 0:
        return values
    zeros = pa.py_buffer(bytes(1024))
    buffers = [None] + [zeros] * (values.type.num_buffers - 1)
    return values.fill_null(pa.Array.from_buffers(values.type, 1, buffers)[0])
