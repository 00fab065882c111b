"""The Arrow stream of an atomic batch, which has one column of lists of structs per table."""

from collections.abc import Iterator, Mapping

import pyarrow as pa

from buftree._errors import InvalidInputError
from buftree._gateways import GatewayPool
from buftree._messages import ArrowData, get_message_schema, open_reader, read_messages
from buftree._owned_batch import Batch, is_in_memory
from buftree._schema import find_range_index_name, parse_table_info


def _get_row_schema(reader: pa.RecordBatchReader) -> pa.Schema:
    """A gateway accepts no dictionary inside a list."""
    return pa.schema(
        field.with_type(field.type.value_type) if pa.types.is_dictionary(field.type) else field
        for field in get_message_schema(reader)
    )


def _check_has_no_range_index(table: str, schema: pa.Schema, gateways: GatewayPool) -> None:
    if (name := find_range_index_name(schema)) is None:
        return
    table_info = parse_table_info(gateways.call_action("describe_table", table=table))
    if name in table_info.schema.names or name.removeprefix("end_") in table_info.key:
        raise InvalidInputError(
            f"table {table!r}: column {name!r} is a pandas RangeIndex, whose values are not in "
            "the batch; pass preserve_index=True to from_pandas"
        )


def combine_batches(batches: Mapping[str, Batch], gateways: GatewayPool) -> ArrowData:
    """Returns the atomic batch of `batches`. It shares the buffers of those that are in memory."""
    if not isinstance(batches, Mapping) or not batches:
        raise InvalidInputError("an atomic batch maps at least one table name to its rows")
    readers = [open_reader(batch() if callable(batch) else batch) for batch in batches.values()]
    for table, reader in zip(batches, readers, strict=True):
        _check_has_no_range_index(table, reader.schema, gateways)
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

    if all(map(is_in_memory, batches.values())):
        return pa.Table.from_batches(generate_messages(), schema)
    return pa.RecordBatchReader.from_batches(schema, generate_messages())
