"""The Arrow stream of an atomic batch, which has one column of lists of structs per table."""

from collections.abc import Iterator, Mapping

import pyarrow as pa

from buftree._errors import InvalidInputError
from buftree._gateways import GatewayPool
from buftree._messages import (
    check_is_not_text_column,
    get_message_schema,
    list_encoded_names,
    list_op_names,
    open_reader,
    read_messages,
)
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


def _has_delete_range(batch: OwnedBatch) -> bool:
    reader = open_reader(get_batch_data(batch))
    messages = read_messages(reader, get_message_schema(reader))
    return any(b"delete_range" in list_op_names(message) for message in messages)


def _check_has_no_range_index(table: str, batch: OwnedBatch, gateways: GatewayPool) -> None:
    """An index `end_...` that the table lacks may be a misnamed bound."""
    for name in list_range_index_names(get_batch_data(batch).schema):
        table_info = parse_table_info(gateways.call_action("describe_table", table=table))
        if (
            name in table_info.schema.names
            or name.removeprefix("end_") in table_info.key
            or (name.lower().startswith("end_") and _has_delete_range(batch))
        ):
            raise InvalidInputError(
                f"table {table!r}: column {name!r} is a pandas RangeIndex, whose values are not in "
                "the batch; pass preserve_index=True to from_pandas"
            )


def _is_empty(batch: OwnedBatch) -> bool:
    return isinstance(batch, pa.Table) and batch.num_rows == 0


def _copy_batches(batches: Mapping[str, Batch]) -> OwnedAtomicBatch:
    """Reads each batch to its end before it opens the next. Tables may share a stream."""
    copies: OwnedAtomicBatch = {}
    # By object id. Each entry keeps its object alive, so that no other gets that id.
    earlier_reads: dict[int, tuple[object, OwnedBatch]] = {}
    for table in sorted(batches, key=lambda name: _get_read_priority(batches[name])):
        data = get_batch_data(batches[table])
        _, earlier_copy = earlier_reads.get(id(data), (None, None))
        # A function may have refilled any object but a reader.
        may_be_refilled = callable(batches[table]) and not isinstance(data, pa.RecordBatchReader)
        if earlier_copy is not None and not may_be_refilled:
            copies[table] = earlier_copy
            continue
        copies[table] = copy_batch(data)
        if earlier_copy is None:
            earlier_reads[id(data)] = (data, copies[table])
        elif _is_empty(copies[table]) and not _is_empty(earlier_copy):
            raise InvalidInputError(
                f"table {table!r}: its function returned a stream that was already read for "
                "another table; pass the stream itself for both tables"
            )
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
        _check_has_no_range_index(table, batch, gateways)
        for name in list_encoded_names(get_batch_data(batch).schema):
            table_info = parse_table_info(gateways.call_action("describe_table", table=table))
            check_is_not_text_column(name, table_info.schema)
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
