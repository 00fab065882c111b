"""Divides Arrow data into the messages of an upload."""

import contextlib
import decimal
import weakref
from collections.abc import Iterator
from typing import TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from buftree._errors import InvalidInputError

ArrowData: TypeAlias = pa.Table | pa.RecordBatch | pa.RecordBatchReader

_MESSAGE_BYTES = 1 << 20
_DECODED_SLICE_ROW_COUNT = 1 << 14
_VIEW_REPLACEMENTS = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}
_PLAIN_REPLACEMENTS = {pa.string(): pa.large_string(), pa.binary(): pa.large_binary()}
# By bit width. From this magnitude on, several integers round to one float.
_EXACT_INTEGER_LIMITS = {16: 2.0**11, 32: 2.0**24, 64: 2.0**53}
# Keys of a field's metadata. Arrow keeps the first for an extension type that is not registered.
_EXTENSION_NAME_KEY = b"ARROW:extension:name"
_REMOVED_EXTENSION_KEY = b"buftree:removed_extension"
# Reading one of these again would silently yield none of its rows, or only the last ones.
_consumed_readers: weakref.WeakSet[pa.RecordBatchReader] = weakref.WeakSet()
# By object id, because they need not be hashable.
_consumed_iterators: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()


def open_reader(data: ArrowData) -> pa.RecordBatchReader:
    """Avoids Arrow's C interface, whose export crashes on a cast to views of short strings."""
    if isinstance(data, pa.RecordBatchReader):
        return data
    if isinstance(data, pa.RecordBatch):
        return pa.RecordBatchReader.from_batches(data.schema, [data])
    if isinstance(data, pa.Table):
        return data.to_reader()
    if id(data) in _consumed_iterators:
        raise InvalidInputError(
            "this stream is an iterator that was already read for another batch; pass a new one, a "
            "function that opens one, or the unacknowledged_batches of the earlier error"
        )
    reader = pa.RecordBatchReader.from_stream(data)
    # Other objects, such as a DataFrame, yield their rows again.
    if isinstance(data, Iterator):
        # TypeError means that it supports no weak reference.
        with contextlib.suppress(TypeError):
            _consumed_iterators[id(data)] = data
    return reader


def copy_messages(reader: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
    """Yields the rows in new buffers, without views, and without dictionaries except for `op`."""
    if reader in _consumed_readers:
        raise InvalidInputError(
            "this RecordBatchReader was already read for another batch; pass a new reader, a "
            "function that opens one, or the unacknowledged_batches of the earlier error"
        )
    _consumed_readers.add(reader)
    for message in read_messages(reader, get_message_schema(reader)):
        yield _copy_dictionaries(pa.concat_batches([message]))


def _copy_dictionaries(message: pa.RecordBatch) -> pa.RecordBatch:
    """Arrow's concatenation copies the indices of a dictionary array, but shares its values."""
    for index, field in enumerate(message.schema):
        if pa.types.is_dictionary(field.type):
            column = message.column(index)
            dictionary = pa.concat_arrays([column.dictionary])
            column = pa.DictionaryArray.from_arrays(
                column.indices, dictionary, ordered=field.type.ordered, safe=False
            )
            message = message.set_column(index, field, column)
    return message


def is_view_type(data_type: pa.DataType) -> bool:
    """Also true for a dictionary or an extension type of string or binary views."""
    data_type = _get_storage_type(data_type)
    if pa.types.is_dictionary(data_type):
        return is_view_type(data_type.value_type)
    return data_type in _VIEW_REPLACEMENTS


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


def _has_extension_type(field: pa.Field) -> bool:
    data_type = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
    keys = {_EXTENSION_NAME_KEY, _REMOVED_EXTENSION_KEY}
    return isinstance(data_type, pa.BaseExtensionType) or not keys.isdisjoint(field.metadata or {})


def get_message_schema(reader: pa.RecordBatchReader) -> pa.Schema:
    """Marks each field with an extension type, so that list_encoded_names finds it in a copy."""
    return pa.schema(
        _get_message_field(field).with_metadata({_REMOVED_EXTENSION_KEY: b""})
        if _has_extension_type(field)
        else _get_message_field(field)
        for field in reader.schema
    )


def _has_text_storage(field: pa.Field) -> bool:
    storage_type = _get_message_field(field).type
    if pa.types.is_dictionary(storage_type):
        storage_type = storage_type.value_type
    return storage_type in (pa.string(), pa.large_string())


def list_encoded_names(schema: pa.Schema) -> list[str]:
    """Returns the columns of an extension type whose storage is no text, such as UUID."""
    fields = filter(_has_extension_type, schema)
    return [field.name for field in fields if not _has_text_storage(field)]


def check_is_not_text_column(name: str, target_schema: pa.Schema) -> None:
    """Raises InvalidInputError if the encoded column `name` is text in `target_schema`."""
    target_name = name if name in target_schema.names else name.removeprefix("end_")
    if any(field.name == target_name and _has_text_storage(field) for field in target_schema):
        raise InvalidInputError(
            f"column {name!r} has an extension type such as UUID or a pandas Period, which is no "
            "text; convert it to strings, or use a column of its storage type"
        )


def list_op_names(message: pa.RecordBatch) -> set[bytes]:
    """Returns them in lower case. The cluster accepts any case, and text or bytes."""
    if (op_index := message.schema.get_field_index("op")) < 0:
        return {b"insert"} if message.num_rows else set()
    names = message.column(op_index).unique().to_pylist()
    return {(name if isinstance(name, bytes) else str(name).encode()).lower() for name in names}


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


def _check_floats_are_exact(column: pa.Array, field: pa.Field) -> None:
    """Applies the gateway's rule for floats, which it cannot see after a conversion here."""
    column = _get_storage(column)
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if not pa.types.is_floating(column.type):
        return
    values = column.cast(pa.float64())
    limit = _EXACT_INTEGER_LIMITS[column.type.bit_width]
    if large_values := values.filter(pc.greater_equal(pc.abs(values), limit)):
        raise InvalidInputError(
            f"column {field.name!r} has the {column.type} {large_values[0]}, which may be a "
            f"rounded integer, but the type {field.type} in the reader's schema"
        )


def convert_to_declared_type(column: pa.Array, field: pa.Field) -> pa.Array:
    """Raises InvalidInputError if a value would change. Even a safe cast of Arrow may round."""
    if column.type == field.type or pa.types.is_null(column.type):
        return column
    if pa.types.is_integer(field.type) or pa.types.is_decimal(field.type):
        _check_floats_are_exact(column, field)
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


def read_messages(reader: pa.RecordBatchReader, schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    for record_batch in reader:
        # Arrow would write an empty slice of strings with all offsets of its parent.
        if record_batch.num_rows == 0:
            continue
        if record_batch.schema == schema:
            yield from _split_by_bytes(record_batch)
            continue
        if record_batch.schema.names != schema.names:
            raise InvalidInputError(
                f"a record batch has the columns {record_batch.schema.names}, "
                f"but the reader's schema has {schema.names}"
            )
        for name in list_encoded_names(record_batch.schema):
            check_is_not_text_column(name, schema)
        for offset in range(0, record_batch.num_rows, _DECODED_SLICE_ROW_COUNT):
            rows = record_batch.slice(offset, _DECODED_SLICE_ROW_COUNT)
            # A reader of Python may yield other types than its schema has.
            declared_columns = map(convert_to_declared_type, rows.columns, reader.schema)
            columns = list(map(_convert_column, declared_columns, schema))
            yield from _split_by_bytes(pa.RecordBatch.from_arrays(columns, schema=schema))
