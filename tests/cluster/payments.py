"""A small table with a composite key, and seeded operations on it."""

import json
import random
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
from model import Model, Operation

KEY = ["merchant_id", "ts", "txn_id"]
SCHEMA_JSON = {
    "columns": [
        {"name": "merchant_id", "type": "uint64"},
        {"name": "ts", "type": "timestamp[us]"},
        {"name": "txn_id", "type": "int32"},
        {"name": "amount", "type": "decimal(12,2)"},
        {"name": "note", "type": "string"},
    ],
    "key": KEY,
}


def create_model() -> Model:
    columns = {
        "merchant_id": pa.uint64(),
        "ts": pa.timestamp("us", "UTC"),
        "txn_id": pa.int32(),
        "amount": pa.decimal128(12, 2),
        "note": pa.string(),
    }
    return Model(columns, KEY)


def write_schema_file(directory: Path) -> Path:
    path = directory / "schema.json"
    path.write_text(json.dumps(SCHEMA_JSON))
    return path


def create_operation(op: str, *key: int | None, **columns: object) -> Operation:
    return {"op": op, **dict(zip(KEY, key, strict=False)), **columns}


def _generate_key(generator: random.Random, merchant_count: int) -> list[int]:
    return [
        generator.randrange(merchant_count),
        generator.randrange(-3, 4) * 1_000_001,
        generator.randrange(-2, 3),
    ]


def _generate_range(generator: random.Random, merchant_count: int) -> Operation:
    """Generates every valid form of bounds, inverted ones too."""
    lower_bound = _generate_key(generator, merchant_count)[: generator.randint(0, 3)]
    operation = create_operation("range", *lower_bound)
    if generator.random() < 0.7:
        first_index = generator.randint(0, min(len(lower_bound), 2))
        end_key = _generate_key(generator, merchant_count)
        for index in range(first_index, generator.randint(first_index + 1, 3)):
            operation[f"end_{KEY[index]}"] = end_key[index]
    operation["limit"] = generator.choice([None, None, 0, 1, 2, 7, 50])
    return operation


def generate_operations(
    generator: random.Random, count: int, *, merchant_count: int = 20, has_queries: bool = True
) -> list[Operation]:
    """Each merchant has 35 possible keys."""
    weights = [45, 20, 30, 5] if has_queries else [45, 20, 0, 0]
    operations = []
    for op in generator.choices(["insert", "delete", "lookup", "range"], weights, k=count):
        if op == "range":
            operations.append(_generate_range(generator, merchant_count))
            continue
        operation = create_operation(op, *_generate_key(generator, merchant_count))
        if op == "insert":
            amount = Decimal(generator.randrange(-(10**12) + 1, 10**12)).scaleb(-2)
            operation["amount"] = generator.choice([amount, amount, None])
            operation["note"] = generator.choice([None, f'n\u00e9, "{generator.random()}"'])
        operations.append(operation)
    return operations
