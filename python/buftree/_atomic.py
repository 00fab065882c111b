"""The Arrow stream of an atomic batch, which has one column of lists of structs per table."""

import functools
import itertools
from collections.abc import Callable, Iterator, Mapping
from typing import TypeAlias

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
from buftree._schema import (
    TableInfo,
    check_range_indexes_are_unused,
    list_range_index_names,
    parse_table_info,
)

_DescribeTable: TypeAlias = Callable[[str], TableInfo]


def _get_row_schema(reader: pa.RecordBatchReader) -> pa.Schema:
    """A gateway accepts no dictionary inside a list."""
    return pa.schema(
        field.with_type(field.type.value_type) if pa.types.is_dictionary(field.type) else field
        for field in get_message_schema(reader)
    )


def _read_owned_messages(batch: OwnedBatch) -> Iterator[pa.RecordBatch]:
    reader = open_reader(get_batch_data(batch))
    return read_messages(reader, get_message_schema(reader))


def _list_delete_range_columns(batch: OwnedBatch) -> set[str]:
    """Returns the columns that have a value in a `delete_range` row."""
    if "op" not in get_batch_data(batch).schema.names:
        return set()
    return {
        name
        for message in _read_owned_messages(batch)
        if b"delete_range" in list_op_names(message)
        for name, column in zip(message.schema.names, message.columns, strict=True)
        if b"delete_range" in list_op_names(message.select(["op"]).filter(column.is_valid()))
    }


def _check_shared_bounds(
    table: str, other_tables: list[str], batch: OwnedBatch, describe_table: _DescribeTable
) -> None:
    """A bound beyond the common prefix of two keys selects other records in each table."""
    if not other_tables or not (bound_names := _list_delete_range_columns(batch)):
        return
    for other_table in other_tables:
        name_pairs = itertools.zip_longest(
            describe_table(table).key, describe_table(other_table).key
        )
        unshared_pairs = itertools.dropwhile(lambda pair: pair[0] == pair[1], name_pairs)
        for key_name in filter(None, itertools.chain.from_iterable(unshared_pairs)):
            for name in sorted(bound_names & {key_name, f"end_{key_name}"}):
                raise InvalidInputError(
                    f"the bound {name!r} of op 'delete_range' is not in the columns that begin the "
                    f"keys of both {table!r} and {other_table!r}, which share this batch; give "
                    "each table a batch of its own"
                )


def _is_empty(batch: OwnedBatch) -> bool:
    return isinstance(batch, pa.Table) and batch.num_rows == 0


def _are_equal_tables(batch: OwnedBatch, other: OwnedBatch) -> bool:
    return (
        isinstance(batch, pa.Table)
        and isinstance(other, pa.Table)
        and batch.equals(other, check_metadata=True)
    )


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
        elif _are_equal_tables(copies[table], earlier_copy):
            # The tables share it, which restricts the bounds of a `delete_range`.
            copies[table] = earlier_copy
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

    @functools.cache
    def describe_table(table: str) -> TableInfo:
        return parse_table_info(gateways.call_action("describe_table", table=table))

    for index, (table, batch) in enumerate(owned_batches.items()):
        schema = get_batch_data(batch).schema
        if index_names := list_range_index_names(schema):
            for op_names in map(list_op_names, _read_owned_messages(batch)):
                check_range_indexes_are_unused(index_names, op_names, describe_table(table))
        for name in list_encoded_names(schema):
            check_is_not_text_column(name, describe_table(table).schema)
        sharing_tables = [
            other_table
            for other_table in itertools.islice(batches, index)
            if batches[other_table] is batches[table] or owned_batches[other_table] is batch
        ]
        _check_shared_bounds(table, sharing_tables, batch, describe_table)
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
