"""The DoPut call of one batch."""

import contextlib
import decimal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from typing import TypeAlias

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import flight

from buftree._errors import BuftreeError, InvalidInputError, UnknownOutcomeError
from buftree._gateways import Gateway, JsonObject, decode_json, encode_json
from buftree._schema import find_range_index_name, parse_table_info
from buftree._tracebacks import ErrorTranslator

_ArrowData: TypeAlias = pa.Table | pa.RecordBatch | pa.RecordBatchReader

# A reader can be sent only once. A function is called for every attempt, and must return the same
# rows each time.
Batch: TypeAlias = _ArrowData | Callable[[], _ArrowData]

_MESSAGE_BYTES = 1 << 20
_DECODED_SLICE_ROW_COUNT = 1 << 14
_VIEW_REPLACEMENTS = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}
_PLAIN_REPLACEMENTS = {pa.string(): pa.large_string(), pa.binary(): pa.large_binary()}


class SourceError(Exception):
    """Carries an exception of the caller's function or reader past the retry logic."""

    def __init__(self, error: Exception) -> None:
        super().__init__(error)
        self.error = error


def _raise_source_error(error: Exception) -> None:
    raise SourceError(error) from None


def wrap_source_errors() -> ErrorTranslator:
    return ErrorTranslator(_raise_source_error)


def open_reader(data: _ArrowData) -> pa.RecordBatchReader:
    """Avoids Arrow's C interface, whose export crashes on a cast to views of short strings."""
    if isinstance(data, pa.RecordBatchReader):
        return data
    if isinstance(data, pa.RecordBatch):
        return pa.RecordBatchReader.from_batches(data.schema, [data])
    if isinstance(data, pa.Table):
        return data.to_reader()
    return pa.RecordBatchReader.from_stream(data)


class BatchSource:
    """Reads a Batch once per attempt."""

    def __init__(self, batch: Batch, *, copies_rows: bool = False) -> None:
        """With `copies_rows`, later changes to the buffers of a table or record batch are safe."""
        self.is_in_memory = isinstance(batch, pa.Table | pa.RecordBatch)
        self._batch = _copy_rows(batch) if self.is_in_memory and copies_rows else batch
        self.function = batch if callable(batch) else None
        self._is_repeatable = callable(batch) or self.is_in_memory
        self.is_consumed = False

    def open_reader(self) -> pa.RecordBatchReader:
        return open_reader(self._batch() if callable(self._batch) else self._batch)

    def mark_started(self) -> None:
        """Records that rows are about to be read."""
        self.is_consumed = not self._is_repeatable


def _copy_rows(rows: pa.Table | pa.RecordBatch) -> pa.Table:
    """Returns the messages of `rows` in new buffers."""
    reader = open_reader(rows)
    return pa.Table.from_batches(copy_messages(reader), _get_message_schema(reader))


def copy_messages(reader: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
    """Yields the rows in new buffers, without views, and without dictionaries except for `op`."""
    for message in _read_messages(reader, _get_message_schema(reader)):
        yield pa.concat_batches([message])


def _get_storage_type(data_type: pa.DataType) -> pa.DataType:
    """The cluster ignores extension types, and those defined in Python are unhashable."""
    while isinstance(data_type, pa.BaseExtensionType):
        data_type = data_type.storage_type
    return data_type


def _get_storage(column: pa.Array) -> pa.Array:
    while isinstance(column.type, pa.BaseExtensionType):
        column = column.storage
    return column


def _get_message_field(field: pa.Field) -> pa.Field:
    """Replaces the types whose slices share a buffer that every message would have to carry."""
    data_type = _get_storage_type(field.type)
    if not pa.types.is_dictionary(data_type):
        return field.with_type(_VIEW_REPLACEMENTS.get(data_type, data_type))
    value_type = _get_storage_type(data_type.value_type)
    is_plain = value_type == data_type.value_type and value_type not in _VIEW_REPLACEMENTS
    if field.name == "op" and is_plain:
        return field.with_type(data_type)
    return field.with_type((_PLAIN_REPLACEMENTS | _VIEW_REPLACEMENTS).get(value_type, value_type))


def _get_message_schema(reader: pa.RecordBatchReader) -> pa.Schema:
    return pa.schema(map(_get_message_field, reader.schema))


def _convert_column(column: pa.Array, field: pa.Field) -> pa.Array:
    column = _get_storage(column)
    if pa.types.is_dictionary(column.type) and not pa.types.is_dictionary(field.type):
        dictionary = _get_storage(column.dictionary)
        # Arrow cannot decode a dictionary of views.
        if dictionary.type in _VIEW_REPLACEMENTS:
            dictionary = dictionary.cast(_VIEW_REPLACEMENTS[dictionary.type])
        column = pa.DictionaryArray.from_arrays(column.indices, dictionary, safe=False)
    return column.cast(field.type)


def _has_values_of_text(converted: pa.Array, text: pa.Array) -> bool:
    """Arrow parses some spellings as other numbers, such as "0xFF" as -1 and "1e400" as inf."""
    type_checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
    if not any(is_number(converted.type) for is_number in type_checks):
        return True
    numbers, expected_numbers = (
        map(decimal.Decimal, column.drop_null().cast(pa.string()).to_pylist())
        for column in (converted, text)
    )
    return all(
        number == expected or (number.is_nan() and expected.is_nan())
        for number, expected in zip(numbers, expected_numbers, strict=True)
    )


def _convert_to_declared_type(column: pa.Array, field: pa.Field) -> pa.Array:
    """A reader of Python may yield other types than its schema has, and a safe cast may round."""
    if column.type == field.type or pa.types.is_null(column.type):
        return column
    with contextlib.suppress(pa.ArrowException, decimal.InvalidOperation):
        converted = column.cast(field.type)
        # Text has many spellings for one value.
        is_text = column.type in (pa.string(), pa.large_string())
        if is_text and _has_values_of_text(converted, column):
            return converted
        restored = converted.cast(column.type)
        # NaN is unequal to itself.
        if pa.types.is_floating(column.type):
            column, restored = (pc.if_else(pc.is_nan(x), None, x) for x in (column, restored))
        if pa.types.is_dictionary(column.type):
            column, restored = column.dictionary_decode(), restored.dictionary_decode()
        if restored.equals(column):
            return converted
    raise InvalidInputError(
        f"column {field.name!r} has values of type {column.type} that change in the type "
        f"{field.type} of the reader's schema"
    )


def _split_by_bytes(record_batch: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    """Yields slices that hold at most _MESSAGE_BYTES, or one row."""
    row_count = record_batch.num_rows
    if row_count <= 1 or record_batch.nbytes <= _MESSAGE_BYTES:
        yield record_batch
        return
    slice_row_count = max(1, row_count * _MESSAGE_BYTES * 7 // 8 // record_batch.nbytes)
    for offset in range(0, row_count, slice_row_count):
        yield from _split_by_bytes(record_batch.slice(offset, slice_row_count))


def _read_messages(reader: pa.RecordBatchReader, schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    for record_batch in reader:
        if record_batch.schema == schema:
            yield from _split_by_bytes(record_batch)
            continue
        if record_batch.schema.names != schema.names:
            raise InvalidInputError(
                f"a record batch has the columns {record_batch.schema.names}, "
                f"but the reader's schema has {schema.names}"
            )
        for offset in range(0, record_batch.num_rows, _DECODED_SLICE_ROW_COUNT):
            rows = record_batch.slice(offset, _DECODED_SLICE_ROW_COUNT)
            declared_columns = map(_convert_to_declared_type, rows.columns, reader.schema)
            columns = list(map(_convert_column, declared_columns, schema))
            yield from _split_by_bytes(pa.RecordBatch.from_arrays(columns, schema=schema))


def _find_omitted_column(
    gateway: Gateway, table: str, schema: pa.Schema
) -> tuple[str | None, set[bytes]]:
    """Returns the name of the pandas RangeIndex of `schema`, and the operations that need it."""
    if (name := find_range_index_name(schema)) is None:
        return None, set()
    table_info = parse_table_info(gateway.call_action("describe_table", {"table": table}))
    op_names = {b"insert"} if name in table_info.schema.names else set()
    if name in (*table_info.key, *(f"end_{key_name}" for key_name in table_info.key), "limit"):
        op_names.add(b"range")
    return name, op_names


def _list_op_names(message: pa.RecordBatch) -> set[bytes]:
    """Returns them in lower case. The cluster accepts any case, and text or bytes."""
    if (op_index := message.schema.get_field_index("op")) < 0:
        return {b"insert"} if message.num_rows else set()
    names = message.column(op_index).unique().to_pylist()
    return {(name if isinstance(name, bytes) else str(name).encode()).lower() for name in names}


def upload_batch(
    gateway: Gateway, command: JsonObject, source: BatchSource, cancellation: threading.Event
) -> JsonObject:
    """Sends one batch and returns its acknowledgement.

    An exception from `source` is raised in a SourceError. It prevents the commit marker, and so
    does setting `cancellation` before the rows have ended.
    """

    def check_is_not_cancelled() -> None:
        if cancellation.is_set():
            raise CancelledError

    check_is_not_cancelled()
    with wrap_source_errors():
        reader = source.open_reader()
    schema = _get_message_schema(reader)
    omitted_column, invalid_op_names = _find_omitted_column(
        gateway, command["table"], reader.schema
    )

    def read_source(reader: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
        with wrap_source_errors():
            for message in _read_messages(reader, schema):
                # The metadata cannot supply the values: it outlasts a sort or filter of the rows.
                if invalid_op_names and invalid_op_names & _list_op_names(message):
                    raise InvalidInputError(
                        f"column {omitted_column!r} is a pandas RangeIndex, whose values are not "
                        "in the batch; pass preserve_index=True to from_pandas, "
                        "or preserve_index=False to send nulls"
                    )
                yield message

    descriptor = flight.FlightDescriptor.for_command(encode_json(command))
    with gateway.use_client() as client:
        writer, metadata_reader = client.do_put(descriptor, schema, gateway.stream_options)
    try:
        check_is_not_cancelled()
        source.mark_started()
        for message in read_source(reader):
            check_is_not_cancelled()
            with gateway.translate_errors():
                writer.write_batch(message)
            # The write may have blocked, and the caller may be using the reader's cursor by now.
            check_is_not_cancelled()
        # The caller may have resumed, and truncated the reader by another use of its connection.
        check_is_not_cancelled()
        with gateway.translate_errors():
            writer.write_metadata(encode_json({"commit": True}))
            writer.done_writing()
            while (metadata := metadata_reader.read()) is not None:
                if "sequence" in (reply := decode_json(metadata)):
                    return reply
            writer.close()
        raise UnknownOutcomeError(f"{gateway.address} ended the call without an acknowledgement")
    finally:
        # A traceback would keep it, and defer its cleanup until a later attempt is reading.
        del reader
        # The destructor would otherwise close the writer, and block while it holds the GIL.
        with contextlib.suppress(BuftreeError), gateway.translate_errors():
            writer.close()
