"""The columns of a result, and the columns and keys of an export."""

import base64
import dataclasses
import datetime
import decimal
import numbers
from collections.abc import Mapping, Sequence
from typing import TypeAlias

import pyarrow as pa

from buftree._errors import InvalidInputError
from buftree._gateways import JsonObject
from buftree._schema import TableInfo

# The key columns and `end_` columns of a range operation.
KeyRange: TypeAlias = Mapping[str, str | bytes | int | decimal.Decimal | datetime.date | None]


@dataclasses.dataclass(frozen=True)
class ResultColumns(TableInfo):
    """A table as its results have it."""

    # The field of the result ticket; None for all columns.
    requested_names: list[str] | None = None


def _list_names(columns: Sequence[str]) -> list[str]:
    return [columns] if isinstance(columns, str) else list(columns)


def select_result_columns(table: TableInfo, columns: Sequence[str] | None) -> ResultColumns:
    if columns is None:
        return ResultColumns(
            table.name, table.schema, table.key, id=table.id, added_columns=table.added_columns
        )
    names = _list_names(columns)
    for name in names:
        if name not in table.schema.names:
            raise InvalidInputError(
                f"cannot select column {name!r}; the columns are {', '.join(table.schema.names)}"
            )
    schema = pa.schema(field for field in table.schema if field.name in (*table.key, *names))
    return ResultColumns(
        table.name, schema, table.key, names, id=table.id, added_columns=table.added_columns
    )


def _format_bound(name: str, value: object) -> str | JsonObject:
    match value:
        case bytes():
            return {"base64": base64.b64encode(value).decode()}
        case bool():
            return str(value).lower()
        case datetime.date():
            return value.isoformat()
        case decimal.Decimal():
            return format(value, "f")
        # A subclass, such as an enumeration, may print something else than its value.
        case str():
            return str.__str__(value)
        case int():
            return int.__repr__(value)
        case numbers.Integral():
            return str(int(value))
    raise InvalidInputError(f"key_range[{name!r}] has the unsupported type {type(value).__name__}")


def format_export_selection(
    columns: Sequence[str] | None, key_range: KeyRange | None, since: str | None
) -> JsonObject:
    """Returns the fields of the export command, spelled as the command line spells them."""
    selection: JsonObject = {}
    if columns is not None:
        selection["columns"] = _list_names(columns)
    if since is not None:
        selection["since"] = since
    bounds = {name: value for name, value in (key_range or {}).items() if value is not None}
    if bounds:
        selection["range"] = {name: _format_bound(name, value) for name, value in bounds.items()}
    return selection
