"""Every column type with its extreme values, key order, and the size limits."""

import itertools
import random
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import MIB, LocalCluster, run_buftree, with_and_without_routing
from model import CheckedTable, Model, assert_rows_equal

import buftree
from buftree._parts import write_part

_MAX_SECONDS = (2**63 - 1) // 1000


def _get_signed_values(bit_count: int) -> list[int]:
    return [
        -(2 ** (bit_count - 1)),
        -(2 ** (bit_count - 1)) + 1,
        -1,
        0,
        1,
        2 ** (bit_count - 1) - 1,
    ]


def _get_unsigned_values(bit_count: int) -> list[int]:
    return [0, 1, 2 ** (bit_count - 1) - 1, 2 ** (bit_count - 1), 2**bit_count - 1]


def _get_decimal_values(precision: int, scale: int) -> list[Decimal]:
    maximum = 10**precision - 1
    return [Decimal(f"{unscaled}e-{scale}") for unscaled in (-maximum, -1, 0, 1, maximum)]


# Each list of values is in ascending order.
KEY_TYPES: dict[str, tuple[pa.DataType, list[Any]]] = {
    **{f"int{n}": (pa.type_for_alias(f"int{n}"), _get_signed_values(n)) for n in (8, 16, 32, 64)},
    **{
        f"uint{n}": (pa.type_for_alias(f"uint{n}"), _get_unsigned_values(n))
        for n in (8, 16, 32, 64)
    },
    **{
        f"timestamp_{unit}": (pa.timestamp(unit, "UTC"), _get_signed_values(64))
        for unit in ("ms", "us", "ns")
    },
    "timestamp_s": (
        pa.timestamp("s", "UTC"),
        [-_MAX_SECONDS, *_get_signed_values(54), _MAX_SECONDS],
    ),
    **{
        f"decimal_{precision}": (
            pa.decimal128(precision, scale),
            _get_decimal_values(precision, scale),
        )
        for precision, scale in [(1, 0), (9, 9), (10, 2), (18, 4), (19, 0), (38, 10)]
    },
    "bool": (pa.bool_(), [False, True]),
    "date32": (pa.date32(), _get_signed_values(32)),
    "string": (pa.string(), ["", "\0", "\0\0", "\1", "a", "a\0", "ab", "\uffff", "\U0001f4b3"]),
    "binary": (
        pa.binary(),
        [b"", b"\0", b"\0\0", b"\0\xff", b"\1", b"\xff", b"\xff\0", b"\xff\xff"],
    ),
    "fixed_binary": (pa.binary(3), [b"\0\0\0", b"\0\0\1", b"\0\xff\0", b"\x80\0\0", b"\xff" * 3]),
}

# Zeros, a denormal, the maximum, infinities, and quiet and signalling NaNs with payloads.
FLOAT_TYPES: dict[str, tuple[pa.DataType, list[Any]]] = {
    "float32": (
        pa.float32(),
        [0, 1 << 31, 1, 0x7F7FFFFF, 0x7F800000, 0xFF800000, 0x7FC00123, 0xFF800001],
    ),
    "float64": (
        pa.float64(),
        [0, 1 << 63, 1, (0x7FF << 52) - 1, 0x7FF << 52, 0xFFF << 52, 2**63 - 5, (0xFFF << 52) + 1],
    ),
}


def _load_all_value_types(
    client: buftree.Client, table: str, types: dict[str, tuple[pa.DataType, list[Any]]]
) -> CheckedTable:
    columns = {name: arrow_type for name, (arrow_type, _) in types.items()} | {"id": pa.int32()}
    checked_table = CheckedTable(client, table, Model(columns, ["id"]))
    generator = random.Random(1)
    inserts = [
        {"id": index}
        | {name: generator.choice([*values, None]) for name, (_, values) in types.items()}
        for index in range(500)
    ]
    checked_table.check_batch([*inserts, {"id": 500}])
    return checked_table


@pytest.mark.sanitizer
def test_values_keep_their_bits_and_nulls(client: buftree.Client, table: str) -> None:
    checked_table = _load_all_value_types(client, table, KEY_TYPES | FLOAT_TYPES)
    checked_table.check_batch([{"op": "range"}, {"op": "lookup", "id": 500}])
    checked_table.check_export()


@pytest.mark.parametrize("exporter", ["cli", "python"])
def test_parquet_export_keeps_values_and_writes_seconds_as_milliseconds(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path, exporter: str
) -> None:
    seconds = {"timestamp_s": (pa.timestamp("s", "UTC"), [-(2**53), -1, 0, 2**53])}
    checked_table = _load_all_value_types(client, table, KEY_TYPES | FLOAT_TYPES | seconds)
    if exporter == "cli":
        cluster.run("export", table, "--output", tmp_path / "export")
    else:
        with client.open_export(table) as export:
            export.write_parquet(tmp_path / "export")
    records = pq.read_table(sorted((tmp_path / "export").glob("*.parquet")))
    assert records["timestamp_s"].type == pa.timestamp("ms", "UTC")
    assert_rows_equal(records.cast(checked_table.model.schema), checked_table.model.get_records())


def test_parquet_writers_name_the_row_whose_seconds_overflow_milliseconds(
    client: buftree.Client, table: str, tmp_path: Path
) -> None:
    """Only a table of version 0.2.0 or earlier can have such a row, so it comes from a file."""
    rows = pa.table({"id": [6, 7], "ts": pa.array([0, 2**62], pa.timestamp("s", "UTC"))})
    with pa.ipc.new_file(tmp_path / "input.arrow", rows.schema) as writer:
        writer.write_table(rows)
    arguments = ("sort", tmp_path / "input.arrow", "--key", "id", "--output", tmp_path / "cli")
    assert "row with id = 7" in run_buftree(*arguments, expected_exit_code=1).stderr
    client.create_table(table, rows.schema, ["id"])
    with pytest.raises(buftree.BuftreeError, match="row with id = 7"):
        write_part(tmp_path / "cli" / "part", client.describe_table(table), rows.to_batches())
    assert not list((tmp_path / "cli").iterdir())


@pytest.mark.parametrize("type_name", KEY_TYPES)
def test_keys_order_column_by_column(client: buftree.Client, table: str, type_name: str) -> None:
    arrow_type, values = KEY_TYPES[type_name]
    model = Model({"second": arrow_type, "first": arrow_type}, ["first", "second"])
    checked_table = CheckedTable(client, table, model)
    pairs = list(itertools.product(values, repeat=2))
    shuffled_pairs = random.Random(1).sample(pairs, len(pairs))
    checked_table.check_batch([{"first": a, "second": b} for a, b in shuffled_pairs])
    assert model.get_records() == [(b, a) for a, b in pairs]
    checked_table.check_batch(
        [
            *({"op": "range", "first": a} for a in values),
            *({"op": "range", "first": a, "second": b} for a, b in pairs),
            *({"op": "range", "first": a, "end_first": b} for a, b in pairs),
            *({"op": "range", "first": a, "end_second": b} for a, b in pairs),
            *({"op": "lookup", "first": a, "second": b} for a, b in pairs),
        ]
    )
    checked_table.check_export()


@pytest.mark.sanitizer
@with_and_without_routing
def test_random_string_and_binary_keys(client: buftree.Client, table: str) -> None:
    model = Model({"name": pa.string(), "tag": pa.binary(), "count": pa.int64()}, ["name", "tag"])
    checked_table = CheckedTable(client, table, model)
    generator = random.Random(2)

    def generate_operation(count: int) -> dict[str, Any]:
        op = generator.choice(["insert", "insert", "delete", "lookup", "range"])
        suffix = "".join(generator.choices("\0a\u00e9", k=generator.randrange(4)))
        operation = {"op": op, "name": generator.choice(["", "prefix" * 100]) + suffix}
        if op == "range":
            return operation | {"limit": generator.choice([None, 3])}
        tag = bytes(generator.choices([0, 1, 255], k=generator.randrange(4)))
        return operation | {"tag": tag, "count": count if op == "insert" else None}

    checked_table.check_pipelined_batches(
        [[generate_operation(count) for count in range(1000)] for _ in range(4)]
    )
    checked_table.check_export()


@pytest.mark.parametrize("byte", [b"\0", b"a", b"\xff"])
def test_key_size_limit(client: buftree.Client, table: str, byte: bytes) -> None:
    checked_table = CheckedTable(client, table, Model({"name": pa.binary()}, ["name"]))
    checked_table.check_batch(
        [{"op": op, "name": byte * 1024} for op in ("insert", "lookup", "range")]
    )
    with pytest.raises(buftree.InvalidInputError, match=r"row 1\b.*key"):
        client.submit(table, pa.table({"name": [b"short", byte * 1025]}))
    checked_table.check_export()


@with_and_without_routing
def test_record_size_limit(client: buftree.Client, table: str) -> None:
    model = Model({"id": pa.int64(), "payload": pa.binary()}, ["id"])
    checked_table = CheckedTable(client, table, model)
    generator = random.Random(3)
    max_payload_bytes = MIB - 8
    sizes = [max_payload_bytes] * 20 + [10] * 500 + [max_payload_bytes] * 4
    inserts = [
        {"op": "insert", "id": index, "payload": generator.randbytes(size)}
        for index, size in enumerate(sizes)
    ]
    checked_table.check_batch([*inserts, {"op": "range"}, {"op": "lookup", "id": 3}])
    too_large = pa.table({"id": [-1, -2], "payload": [b"", bytes(max_payload_bytes + 1)]})
    with pytest.raises(buftree.InvalidInputError, match=r"row 1\b.*record"):
        client.submit(table, too_large)
    checked_table.check_export()


def test_columns_convert_without_loss(client: buftree.Client, table: str) -> None:
    columns = {
        "id": pa.uint8(),
        "ts": pa.timestamp("us", "UTC"),
        "amount": pa.decimal128(12, 2),
        "name": pa.string(),
        "city": pa.string(),
        "score": pa.float64(),
        "absent": pa.int8(),
    }
    client.create_table(table, pa.schema(columns), ["id"])
    batch = {
        "score": pa.array([0.5], pa.float32()),
        "city": pa.array(["Oslo"], pa.string_view()),
        "name": pa.array(["a"]).dictionary_encode(),
        "amount": pa.array([Decimal("1.5")]),
        "ts": pa.array([3], pa.timestamp("s", "Asia/Tokyo")),
        "id": pa.array([255], pa.int64()),
        "op": pa.array(["insert"]).dictionary_encode(),
    }
    client.submit(table, pa.table(batch))
    result = client.execute(table, pa.table({"op": ["lookup"], "id": [255]}))
    assert_rows_equal(
        result, [(0, 255, 3_000_000, Decimal("1.50"), "a", "Oslo", 0x3FE << 52, None)]
    )
