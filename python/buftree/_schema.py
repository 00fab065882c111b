"""Conversion between Arrow schemas and the protocol's table schemas."""

import contextlib
import dataclasses
import re
from collections.abc import Mapping, Sequence, Set

import pyarrow as pa

from buftree._errors import InvalidInputError
from buftree._gateways import JsonObject

_SIMPLE_TYPES = {
    name: pa.type_for_alias(name)
    for name in (
        *("int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64"),
        *("float32", "float64", "bool", "date32", "string", "binary"),
    )
}
_SIMPLE_TYPE_NAMES = {arrow_type: name for name, arrow_type in _SIMPLE_TYPES.items()} | {
    pa.large_string(): "string",
    pa.string_view(): "string",
    pa.large_binary(): "binary",
    pa.binary_view(): "binary",
}
_MAX_DECIMAL128_PRECISION = 38
_PANDAS_INDEX_NAME = re.compile(r"__index_level_\d+__")


@dataclasses.dataclass(frozen=True)
class TableInfo:
    """A table's name, its columns as results and exports have them, and its key columns."""

    name: str
    schema: pa.Schema
    key: tuple[str, ...]
    # Differs for each table that is created, in any cluster.
    id: str | None = dataclasses.field(default=None, compare=False, repr=False, kw_only=True)
    # By name, the sequence number of each column that was added after the creation.
    added_columns: Mapping[str, int] = dataclasses.field(
        default_factory=dict, compare=False, repr=False, kw_only=True
    )


def get_schema_sequence(table: TableInfo) -> int:
    """Returns the field of a result ticket that keeps later columns out of the stream."""
    return max(table.added_columns.values(), default=0)


def drop_later_columns(table: TableInfo, result: pa.Table, sequence: int) -> pa.Table:
    """Removes the columns that were added to `table` after the batch `sequence`."""
    if sequence >= get_schema_sequence(table):
        return result
    added_columns = table.added_columns
    return result.select(
        [name for name in result.column_names if added_columns.get(name, 0) < sequence]
    )


def format_table_reference(name: str, table_id: str | None) -> JsonObject:
    """Returns the fields of a request that must not reach a later table of the same name."""
    return {"table": name} | ({"table_id": table_id} if table_id else {})


def format_type(column_name: str, arrow_type: pa.DataType) -> str:
    if arrow_type in _SIMPLE_TYPE_NAMES:
        return _SIMPLE_TYPE_NAMES[arrow_type]
    if pa.types.is_dictionary(arrow_type):
        return format_type(column_name, arrow_type.value_type)
    if pa.types.is_timestamp(arrow_type):
        return f"timestamp[{arrow_type.unit}]"
    if pa.types.is_decimal(arrow_type):
        return f"decimal({arrow_type.precision},{arrow_type.scale})"
    if pa.types.is_fixed_size_binary(arrow_type):
        return f"fixed_binary({arrow_type.byte_width})"
    raise InvalidInputError(f"column {column_name!r} has the unsupported type {arrow_type}")


def _parse_type(type_name: str) -> pa.DataType:
    match re.findall(r"\w+", type_name):
        case ["timestamp", unit]:
            return pa.timestamp(unit, "UTC")
        case ["decimal", precision, scale]:
            is_wide = int(precision) > _MAX_DECIMAL128_PRECISION
            return (pa.decimal256 if is_wide else pa.decimal128)(int(precision), int(scale))
        case ["fixed_binary", byte_width]:
            return pa.binary(int(byte_width))
        case _:
            return _SIMPLE_TYPES[type_name]


def format_schema(schema: pa.Schema, key: Sequence[str]) -> JsonObject:
    columns = [
        {"name": field.name, "type": format_type(field.name, field.type)} for field in schema
    ]
    return {"columns": columns, "key": [key] if isinstance(key, str) else list(key)}


def remove_pandas_index(schema: pa.Schema, key: Sequence[str]) -> pa.Schema:
    """Removes what pyarrow stores of an index without a name, which gateways ignore in a batch."""
    return pa.schema(
        field
        for field in schema
        if field.name in key or not _PANDAS_INDEX_NAME.fullmatch(field.name)
    )


def list_range_index_names(schema: pa.Schema) -> list[str]:
    """Returns the pandas index, or levels of a MultiIndex, that only the metadata has."""
    names = []
    with contextlib.suppress(ValueError):
        match schema.pandas_metadata:
            case {"index_columns": list(levels)}:
                for level in levels:
                    match level:
                        case {"kind": "range", "name": str(name) | int(name)}:
                            names.append(str(name))
    column_names = set(map(_normalize_name, schema.names)) if names else set()
    return [name for name in names if _normalize_name(name) not in column_names]


def _normalize_name(name: str) -> str:
    """The command line matches names regardless of case, spaces, hyphens and underscores."""
    return re.sub(r"[\s_-]", "", name.lower())


def check_range_indexes_are_unused(
    index_names: Sequence[str], op_names: Set[bytes], table: TableInfo
) -> None:
    """Raises InvalidInputError if the operations `op_names` may depend on an omitted RangeIndex.

    The metadata cannot supply its values, because it outlasts a sort or filter of the rows.
    """
    column_names = set(map(_normalize_name, table.schema.names))
    end_names = (f"end_{name}" for name in table.key)
    selector_names = set(map(_normalize_name, (*table.key, *end_names, "op", "limit")))
    # An error preferably names a known column.
    for name in sorted(index_names, key=lambda name: _normalize_name(name) not in selector_names):
        if _normalize_name(name) in selector_names:
            dependent_op_names = op_names
        elif _normalize_name(name) in column_names:
            dependent_op_names = op_names & {b"insert", b"update", b"delete_range", b"expire"}
        else:
            # It may be a misnamed bound.
            dependent_op_names = op_names & {b"range", b"delete_range", b"expire"}
        if dependent_op_names:
            raise InvalidInputError(
                f"table {table.name!r}: column {name!r} is a pandas RangeIndex, whose values are "
                "not in the batch; pass preserve_index=True to from_pandas, or "
                "preserve_index=False to omit it, unless it is a range bound"
            )


def parse_schema(schema: JsonObject) -> pa.Schema:
    key = schema["key"]
    return pa.schema(
        pa.field(column["name"], _parse_type(column["type"]), nullable=column["name"] not in key)
        for column in schema["columns"]
    )


def parse_table_info(description: JsonObject) -> TableInfo:
    schema = description["schema"]
    columns = parse_schema(schema)
    sequences = description.get("added_column_sequences", [])
    added_names = columns.names[len(columns) - len(sequences) :]
    return TableInfo(
        description["table"],
        columns,
        tuple(schema["key"]),
        id=description["table_id"],
        added_columns=dict(zip(added_names, sequences, strict=True)),
    )
