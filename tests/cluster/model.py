"""A sequential model of a table, which shares no code with the engine or the clients.

An operation is a dict from column name to value. Values compare exactly: a float is its bits, and
a date or timestamp is an integer. Python orders `str` by code point, which is UTF-8 byte order.
"""

import bisect
import itertools
from collections.abc import Sequence
from typing import Any

import pyarrow as pa

import buftree

Operation = dict[str, Any]
Row = tuple[Any, ...]


def _get_storage_type(arrow_type: pa.DataType) -> pa.DataType:
    if pa.types.is_floating(arrow_type):
        return pa.type_for_alias(f"uint{arrow_type.bit_width}")
    if pa.types.is_temporal(arrow_type):
        return pa.type_for_alias(f"int{arrow_type.bit_width}")
    return arrow_type


def convert_to_rows(table: pa.Table) -> list[Row]:
    columns = (column.combine_chunks() for column in table.columns)
    values = (column.view(_get_storage_type(column.type)).to_pylist() for column in columns)
    return list(zip(*values, strict=True))


def _get_prefix(values: Sequence[Any]) -> Row:
    return tuple(itertools.takewhile(lambda value: value is not None, values))


class Model:
    def __init__(self, columns: dict[str, pa.DataType], key: Sequence[str]) -> None:
        self.schema = pa.schema(columns)
        self.key = list(key)
        self._records: dict[Row, Row] = {}
        self._sorted_keys: list[Row] = []

    def add_column(self, field: pa.Field) -> None:
        self.schema = self.schema.append(field)
        self._records = {key: (*record, None) for key, record in self._records.items()}

    def create_batch(self, operations: Sequence[Operation]) -> pa.Table:
        """Returns a table with the key columns and every column that an operation names."""
        types = {"op": pa.string(), "limit": pa.int64()}
        types |= {field.name: field.type for field in self.schema}
        types |= {f"end_{name}": types[name] for name in self.key}
        used_names = set(self.key).union(*operations)
        return pa.table(
            {
                name: pa.array(
                    [operation.get(name) for operation in operations], _get_storage_type(arrow_type)
                ).view(arrow_type)
                for name, arrow_type in types.items()
                if name in used_names
            }
        )

    def apply_batch(self, operations: Sequence[Operation]) -> list[Row]:
        """Returns the result's rows: `op_index`, then the record."""
        return [
            (op_index, *record)
            for op_index, operation in enumerate(operations)
            for record in self._apply_operation(operation)
        ]

    def get_records(self) -> list[Row]:
        return [self._records[key] for key in self._sorted_keys]

    def _apply_operation(self, operation: Operation) -> list[Row]:
        key = tuple(operation.get(name) for name in self.key)
        match operation.get("op", "insert"):
            case "insert":
                if key not in self._records:
                    bisect.insort(self._sorted_keys, key)
                self._records[key] = tuple(operation.get(name) for name in self.schema.names)
            case "update":
                # An update has exactly the key columns and those that it assigns.
                if key in self._records:
                    record = zip(self.schema.names, self._records[key], strict=True)
                    self._records[key] = tuple(operation.get(*column) for column in record)
            case "delete":
                if self._records.pop(key, None) is not None:
                    del self._sorted_keys[bisect.bisect_left(self._sorted_keys, key)]
            case "lookup":
                return [self._records[key]] if key in self._records else []
            case "range":
                keys = self._sorted_keys[self._find_range(key, operation)]
                return [self._records[key] for key in keys[: operation.get("limit")]]
            case "delete_range":
                self._delete_keys(self._sorted_keys[self._find_range(key, operation)])
            case "expire":
                for index, name in enumerate(self.key):
                    if (end := operation.get(f"end_{name}")) is not None:
                        self._delete_keys([key for key in self._sorted_keys if key[index] < end])
            case op:
                raise ValueError(f"op {op!r} is not defined")
        return []

    def _delete_keys(self, keys: Sequence[Row]) -> None:
        for key in keys:
            del self._records[key]
        self._sorted_keys = [key for key in self._sorted_keys if key in self._records]

    def _find_range(self, key: Row, operation: Operation) -> slice:
        lower_bound = _get_prefix(key)
        end_values = [operation.get(f"end_{name}") for name in self.key]
        end_indices = [index for index, value in enumerate(end_values) if value is not None]
        start = bisect.bisect_left(self._sorted_keys, lower_bound)
        if end_indices:
            upper_bound = key[: end_indices[0]] + _get_prefix(end_values[end_indices[0] :])
            end = bisect.bisect_left(self._sorted_keys, upper_bound)
        else:
            end = bisect.bisect_right(
                self._sorted_keys, lower_bound, key=lambda key: key[: len(lower_bound)]
            )
        return slice(start, end)


def assert_rows_equal(actual: pa.Table, expected: list[Row]) -> None:
    """Reports the first difference only, since rows may be many or large."""
    rows = convert_to_rows(actual)
    for index, (row, expected_row) in enumerate(itertools.zip_longest(rows, expected)):
        if row != expected_row:
            raise AssertionError(
                f"row {index} is {repr(row)[:500]}, expected {repr(expected_row)[:500]} "
                f"({len(rows)} rows, expected {len(expected)})"
            )


def read_export(client: buftree.Client, table: str, sequence: int | None = None) -> pa.Table:
    with client.open_export(table, sequence=sequence) as export:
        return export.open_reader().read_all()


class CheckedTable:
    """A new table whose results, read through the Python client, must equal those of `model`."""

    def __init__(self, client: buftree.Client, name: str, model: Model) -> None:
        client.create_table(name, model.schema, model.key)
        self.client = client
        self.name = name
        self.model = model

    def check_batch(
        self, operations: Sequence[Operation], update_columns: Sequence[str] | None = None
    ) -> list[Row]:
        """Returns the result's rows."""
        result = self.client.execute(
            self.name, self.model.create_batch(operations), update_columns=update_columns
        )
        expected = self.model.apply_batch(operations)
        assert result.column_names == ["op_index", *self.model.schema.names]
        assert result.schema.types[1:] == self.model.schema.types
        assert_rows_equal(result, expected)
        return expected

    def check_pipelined_batches(self, batches: Sequence[Sequence[Operation]]) -> None:
        """Reads no result until every batch has committed."""
        acknowledgements = self.client.submit_many(
            self.name, map(self.model.create_batch, batches), max_in_flight=16
        )
        sequences = [acknowledgement.sequence for acknowledgement in acknowledgements]
        assert sequences == sorted(set(sequences))
        expected = {}
        for operations, acknowledgement in zip(batches, acknowledgements, strict=True):
            has_queries = any(row.get("op") in ("lookup", "range") for row in operations)
            assert acknowledgement.operation_count == len(operations)
            assert acknowledgement.has_queries == has_queries
            rows = self.model.apply_batch(operations)
            if has_queries:
                expected[acknowledgement.sequence] = rows
        results = dict(self.client.read_results(self.name, expected))
        for sequence, rows in expected.items():
            assert_rows_equal(results[sequence], rows)
        self.client.confirm_results(expected)

    def check_export(self) -> None:
        assert_rows_equal(read_export(self.client, self.name), self.model.get_records())
