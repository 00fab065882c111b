"""The columns, filters and aggregates of a result, and the columns and rows of an export."""

import base64
import dataclasses
import datetime
import decimal
import inspect
import numbers
from collections.abc import Collection, Mapping, Sequence
from typing import TypeAlias

import pyarrow as pa

from buftree._errors import InvalidInputError
from buftree._gateways import GatewayPool, JsonObject
from buftree._schema import TableInfo, parse_schema, parse_table_info

# The key columns and `end_` columns of a range operation.
KeyRange: TypeAlias = Mapping[str, str | bytes | int | decimal.Decimal | datetime.date | None]
# (column, operator, value), such as ("amount", ">", 500).
Filters: TypeAlias = Sequence[tuple[str, str, object]]
# (column, function) by the name of the result's column. A count of rows has the column None.
Aggregates: TypeAlias = Mapping[str, tuple[str | None, str]]


@dataclasses.dataclass(frozen=True)
class ResultColumns(TableInfo):
    """A table as its results have it. With aggregates, it has no key."""

    # The optional fields of the result ticket.
    ticket_fields: JsonObject = dataclasses.field(default_factory=dict)

    @property
    def has_filters(self) -> bool:
        return "filters" in self.ticket_fields


def list_names(columns: Sequence[str]) -> list[str]:
    return [columns] if isinstance(columns, str) else list(columns)


def select_result_columns(
    gateways: GatewayPool,
    table: str,
    columns: Sequence[str] | None,
    filters: Filters | None,
    descending: bool,
    aggregates: Aggregates | None,
) -> ResultColumns:
    """Has a gateway validate the selection, so that an invalid one leaves no batch applied."""
    fields = format_export_selection(columns, None, None, filters)
    if descending:
        fields["descending"] = descending
    if aggregates is not None:
        fields["aggregates"] = _format_aggregates(aggregates)
    action = "describe_selection" if fields else "describe_table"
    description = gateways.call_action(action, table=table, **fields)
    info = parse_table_info(description)
    schema = description["result_schema" if fields else "schema"]
    return ResultColumns(
        info.name,
        parse_schema(schema),
        tuple(schema["key"]),
        fields,
        id=info.id,
        added_columns=info.added_columns,
    )


def _format_aggregates(aggregates: Aggregates) -> list[JsonObject]:
    if not isinstance(aggregates, Mapping):
        raise InvalidInputError(f"aggregates must be a mapping, not {type(aggregates).__name__}")
    formatted: list[JsonObject] = []
    for name, description in aggregates.items():
        match name, description:
            case str(), (str() | None as column, str() as function):
                formatted.append({"name": name, "function": function, "column": column})
            case _:
                raise InvalidInputError(
                    f"aggregates[{name!r}] is {description!r}; expected (column, function)"
                )
    return formatted


def _format_operand(value: object) -> object:
    if isinstance(value, pa.Scalar):
        value = value.as_py()
    elif isinstance(value, pa.Array | pa.ChunkedArray):
        value = value.to_pylist()
    if value is None:
        return None
    if isinstance(value, numbers.Real) and not isinstance(value, numbers.Rational):
        return repr(float(value))
    if isinstance(value, Collection) and not isinstance(value, str | bytes | Mapping):
        # A pandas DataFrame would yield the names of its columns. A Series has a dynamic
        # attribute for each label of its index.
        if inspect.getattr_static(value, "columns", None) is not None:
            raise InvalidInputError(
                f"a filter's value is a {type(value).__name__}; pass one of its columns"
            )
        # The order must not depend on a set's, because a resumed export compares its filters.
        return sorted(map(_format_operand, value), key=repr)
    return _format_literal("a filter's value", value)


def _format_filter(condition: object) -> JsonObject:
    match condition:
        case (str() as column, str() as operator, value):
            return {"column": column, "operator": operator, "value": _format_operand(value)}
    raise InvalidInputError(f"the filter {condition!r} is not a tuple (column, operator, value)")


def _format_literal(subject: str, value: object) -> str | JsonObject:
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
    raise InvalidInputError(f"{subject} has the unsupported type {type(value).__name__}")


def format_export_selection(
    columns: Sequence[str] | None,
    key_range: KeyRange | None,
    since: str | None,
    filters: Filters | None,
) -> JsonObject:
    """Returns the fields of the export command, spelled as the command line spells them."""
    selection: JsonObject = {}
    if columns is not None:
        selection["columns"] = list_names(columns)
    if since is not None:
        selection["since"] = since
    bounds = {name: value for name, value in (key_range or {}).items() if value is not None}
    if bounds:
        selection["range"] = {
            name: _format_literal(f"key_range[{name!r}]", value) for name, value in bounds.items()
        }
    if filters:
        selection["filters"] = list(map(_format_filter, filters))
    return selection
