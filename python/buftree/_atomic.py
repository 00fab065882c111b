"""The Arrow stream of an atomic batch, which has one column of lists of structs per table."""

from collections.abc import Iterator, Mapping

import pyarrow as pa

from buftree._errors import InvalidInputError
from buftree._gateways import GatewayPool
from buftree._messages import get_message_schema, open_reader, read_messages
from buftree._owned_batch import (
    Batch,
    OwnedAtomicBatch,
    OwnedBatch,
    copy_batch,
    get_batch_data,
    is_in_memory,
)
from buftree._schema import list_range_index_names, parse_table_info


def _get_row_schema(reader: pa.RecordBatchReader) -> pa.Schema:
    """A gateway accepts no dictionary inside a list."""
    return pa.schema(
        field.with_type(field.type.value_type) if pa.types.is_dictionary(field.type) else field
        for field in get_message_schema(reader)
    )


def _check_has_no_range_index(table: str, schema: pa.Schema, gateways: GatewayPool) -> None:
    for name in list_range_index_names(schema):
        table_info = parse_table_info(gateways.call_action("describe_table", table=table))
        if name in table_info.schema.names or name.removeprefix("end_") in table_info.key:
            raise InvalidInputError(
                f"table {table!r}: column {name!r} is a pandas RangeIndex, whose values are not in "
                "the batch; pass preserve_index=True to from_pandas"
            )


def _copy_batches(batches: Mapping[str, Batch]) -> OwnedAtomicBatch:
    """Reads each batch to its end before it opens the next. Tables may share a reader."""
    copies: OwnedAtomicBatch = {}
    reader_copies: dict[pa.RecordBatchReader, OwnedBatch] = {}
    for table in sorted(batches, key=lambda name: _get_read_priority(batches[name])):
        data = get_batch_data(batches[table])
        if not isinstance(data, pa.RecordBatchReader):
            copies[table] = copy_batch(data)
            continue
        if data not in reader_copies:
            reader_copies[data] = copy_batch(data)
        copies[table] = reader_copies[data]
    return {table: copies[table] for table in batches}


def _get_read_priority(batch: Batch) -> int:
    """A reader may refill a table's buffers, and a function's query may end an open reader."""
    if is_in_memory(batch):
        return 0
    return 1 if isinstance(batch, pa.RecordBatchReader) else 2


def read_atomic_batch(batches: Mapping[str, Batch], gateways: GatewayPool) -> OwnedAtomicBatch:
    """Runs all of the caller's code. If there is none, the result shares the caller's buffers."""
    is_borrowed = all(map(is_in_memory, batches.values()))
    owned_batches = dict(batches) if is_borrowed else _copy_batches(batches)
    for table, batch in owned_batches.items():
        _check_has_no_range_index(table, get_batch_data(batch).schema, gateways)
    return owned_batches


def open_atomic_reader(batches: OwnedAtomicBatch) -> pa.RecordBatchReader:
    readers = [open_reader(get_batch_data(batch)) for batch in batches.values()]
    row_schemas = list(map(_get_row_schema, readers))
    list_types = [pa.list_(pa.struct(row_schema)) for row_schema in row_schemas]
    schema = pa.schema(zip(batches, list_types, strict=True))

    def generate_messages() -> Iterator[pa.RecordBatch]:
        empty_lists = [pa.array([[]], list_type) for list_type in list_types]
        for index, reader in enumerate(readers):
            for rows in read_messages(reader, row_schemas[index]):
                columns = empty_lists.copy()
                columns[index] = pa.ListArray.from_arrays(
                    [0, rows.num_rows], rows.to_struct_array(), list_types[index]
                )
                yield pa.RecordBatch.from_arrays(columns, schema=schema)

    return pa.RecordBatchReader.from_batches(schema, generate_messages())
