"""Random batches and result options for the `table-changes` load."""

import random
from collections.abc import Sequence
from typing import Any

import pyarrow as pa
from table_change_events import ACCOUNT_COUNT, DAY_COUNT, KEY_COLUMNS, Row

_CONTROL_FIELDS = (
    pa.field("op", pa.string()),
    pa.field("end_account", pa.int32()),
    pa.field("end_day", pa.int32()),
    pa.field("limit", pa.int64()),
)
_MAX_PAYLOAD_BYTES = 800
_COMPARISONS = ("=", "!=", "<", "<=", ">", ">=", "in", "not in", "is", "is not")


def generate_batch(
    generator: random.Random, schema: pa.Schema, update_columns: Sequence[str], has_queries: bool
) -> pa.Table:
    """`schema` is one that the table has had, and has all `update_columns`."""
    value_fields = list(schema)[len(KEY_COLUMNS) :]
    assigned_fields = {"insert": value_fields, "update": [*map(schema.field, update_columns)]}
    ops = ["insert"] * 5 + ["update", "update", "delete"] + ["lookup"] * has_queries
    rows = []
    for op in generator.choices(ops, k=generator.choice([3, 40, 400])):
        row = _generate_key(generator) | {"op": op}
        for field in assigned_fields.get(op, ()):
            if generator.random() < 0.9:
                row[field.name] = _generate_value(generator, field.type)
        rows.append(row)
    range_rows = [_generate_range_delete(generator) for _ in range(generator.choice([0, 0, 0, 2]))]
    for _ in range(generator.randint(1, 6) if has_queries else 0):
        limit = generator.choice([None, None, 0, 1, 20])
        range_rows.append(_generate_bounds(generator) | {"op": "range", "limit": limit})
    for row in range_rows:
        rows.insert(generator.randint(0, len(rows)), row)
    return pa.Table.from_pylist(rows, pa.schema([*schema, *_CONTROL_FIELDS]))


def generate_result_options(generator: random.Random, schema: pa.Schema) -> dict[str, Any]:
    """Returns keyword arguments for `read_result`."""
    fields = [field for field in schema if field.type != pa.binary()]
    options: dict[str, Any] = {}
    if generator.random() < 0.5:
        filtered_fields = generator.sample(fields, generator.randint(1, 2))
        options["filters"] = [_generate_condition(generator, field) for field in filtered_fields]
    if generator.random() < 0.5:
        options["descending"] = True
    if generator.random() < 0.5:
        options["aggregates"] = {"row_count": (None, "count")}
        for field in generator.sample(fields, 3):
            functions = ["count", "count_distinct", "min", "max"]
            function = generator.choice(functions + ["sum", "sum"] * (field.type != pa.string()))
            options["aggregates"][f"{function}_{field.name}"] = (field.name, function)
    return options


def _generate_key(generator: random.Random) -> Row:
    """A quarter of the keys are among 8, on which the writers conflict."""
    if generator.random() < 0.25:
        return {"account": generator.choice([1, 20]), "day": 40 * generator.randrange(4)}
    return {"account": generator.randrange(ACCOUNT_COUNT), "day": generator.randrange(DAY_COUNT)}


def _generate_bounds(generator: random.Random) -> Row:
    """The bounds may be inverted."""
    key = _generate_key(generator)
    end_day = min(max(key["day"] + generator.randint(-2, 60), 0), DAY_COUNT)
    next_account = key["account"] + 1
    forms = [
        key | {"end_day": end_day},
        key | {"end_account": next_account},
        key | {"end_account": next_account, "end_day": end_day // 4},
        {"account": key["account"]},
        key,
    ]
    return generator.choices(forms, weights=[6, 1, 1, 1, 1])[0]


def _generate_range_delete(generator: random.Random) -> Row:
    if generator.random() < 0.85:
        return _generate_bounds(generator) | {"op": "delete_range"}
    column, max_bound = generator.choice([("end_day", 48), ("end_account", 4)])
    return {"op": "expire", column: generator.randint(0, max_bound)}


def _generate_value(generator: random.Random, data_type: pa.DataType) -> Any:
    if data_type == pa.binary():
        return generator.randbytes(generator.randrange(_MAX_PAYLOAD_BYTES))
    if data_type == pa.string():
        return generator.choice(["", "BR", "NG", "US", "x" * 40])
    if data_type == pa.float64():
        return generator.uniform(-1, 1) * 10 ** generator.randrange(12)
    if data_type == pa.int64():
        return generator.randrange(-(10**12), 10**12)
    return generator.randrange(DAY_COUNT)


def _generate_condition(generator: random.Random, field: pa.Field) -> tuple[str, str, Any]:
    comparison = generator.choice(_COMPARISONS)
    operands = [_generate_value(generator, field.type) for _ in range(3)]
    if comparison.startswith("is"):
        return field.name, comparison, None
    return field.name, comparison, operands if comparison.endswith("in") else operands[0]
