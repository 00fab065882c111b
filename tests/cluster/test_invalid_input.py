"""Invalid input is refused whole, with its cause, and the cluster carries on."""

import random
from decimal import Decimal

import bulk_data
import payments
import pyarrow as pa
import pytest
from model import CheckedTable, read_export

import buftree

# Row 2 of each batch is invalid: (replaced columns, the column and value that the error names).
INVALID_ROWS = {
    "unknown_op": ({"op": ["insert", "insert", "upsert"]}, "op", "upsert"),
    "null_op": ({"op": ["insert", "insert", None]}, "op", "null"),
    "null_key": ({"txn_id": [1, 2, None]}, "txn_id", "null"),
    "null_key_in_lookup": (
        {"op": ["insert", "insert", "lookup"], "txn_id": [1, 2, None]},
        "txn_id",
        "null",
    ),
    "negative_unsigned": ({"merchant_id": [1, 2, -77]}, "merchant_id", "-77"),
    "integer_overflow": ({"txn_id": [1, 2, 2**31]}, "txn_id", "2147483648"),
    "fractional_integer": ({"txn_id": [1.0, 2.0, 3.5]}, "txn_id", "3.5"),
    "decimal_scale": ({"amount": [Decimal(1), None, Decimal("1.234")]}, "amount", "1.234"),
    "decimal_precision": ({"amount": [Decimal(1), None, Decimal(10**10)]}, "amount", "10000000000"),
    "timestamp_precision": (
        {"ts": pa.array([1000, 2000, 123456789], pa.timestamp("ns", "UTC"))},
        "ts",
        "123456789",
    ),
    "invalid_utf8": ({"note": pa.array([b"a", b"b", b"bad\xff"]).view(pa.string())}, "note", ""),
    "negative_limit": (
        {"op": ["insert", "insert", "range"], "limit": [None, None, -5]},
        "limit",
        "-5",
    ),
    "null_inside_lower_bound": (
        {"op": ["insert", "insert", "range"], "ts": pa.array([1, 2, None], pa.timestamp("us"))},
        "ts",
        "null",
    ),
    "null_inside_upper_bound": (
        {
            "op": ["insert", "insert", "range"],
            "end_merchant_id": [None, None, 5],
            "end_txn_id": [None, None, 5],
        },
        "end_ts",
        "null",
    ),
}


def _create_batch(**columns: object) -> pa.Table:
    valid_columns = {
        "merchant_id": [100, 101, 102],
        "ts": pa.array([1, 2, 3], pa.timestamp("us", "UTC")),
        "txn_id": [1, 2, 3],
    }
    return pa.table(valid_columns | columns)


@pytest.fixture
def checked_table(client: buftree.Client, table: str) -> CheckedTable:
    return CheckedTable(client, table, payments.create_model())


@pytest.mark.sanitizer
@pytest.mark.parametrize("case", INVALID_ROWS)
def test_invalid_row_is_named(checked_table: CheckedTable, case: str) -> None:
    columns, column_name, value = INVALID_ROWS[case]
    with pytest.raises(buftree.InvalidInputError, match=r"row 2\b") as error:
        checked_table.client.submit(checked_table.name, _create_batch(**columns))
    error.match(rf"\b{column_name}\b")
    assert value in str(error.value)
    checked_table.check_batch(payments.generate_operations(random.Random(1), 20))
    checked_table.check_export()


@pytest.mark.parametrize(
    ("batch", "column_name"),
    [
        (_create_batch(ammount=[1, 2, 3]), "ammount"),
        (_create_batch().drop_columns("txn_id"), "txn_id"),
        (_create_batch().append_column("txn_id", [[4, 5, 6]]), "txn_id"),
        (_create_batch(amount=[[1], [2], [3]]), "amount"),
        (_create_batch(end_note=["a", "b", "c"]), "end_note"),
    ],
    ids=["unknown", "missing_key", "duplicate", "nested_type", "end_of_value_column"],
)
def test_invalid_column_is_named(
    checked_table: CheckedTable, batch: pa.Table, column_name: str
) -> None:
    with pytest.raises(buftree.InvalidInputError, match=column_name):
        checked_table.client.submit(checked_table.name, batch)
    checked_table.check_export()


@pytest.mark.parametrize("invalid_index", [5, 59_999])
def test_one_invalid_row_refuses_a_large_batch(
    client: buftree.Client, table: str, invalid_index: int
) -> None:
    bulk_data.create_table(client, table)
    ops = ["insert"] * 60_000
    ops[invalid_index] = "upsert"
    batch = bulk_data.create_records(range(60_000)).append_column("op", pa.array(ops))
    with pytest.raises(buftree.InvalidInputError, match=rf"row {invalid_index}\b.*upsert"):
        client.submit(table, batch)
    client.submit(table, bulk_data.create_records([7]))
    bulk_data.assert_records_equal(read_export(client, table), [7])


@pytest.mark.sanitizer
def test_nothing_after_an_invalid_batch_commits(client: buftree.Client, table: str) -> None:
    bulk_data.create_table(client, table)
    batches = [bulk_data.create_key_batch("insert", [index]) for index in range(12)]
    batches[5] = bulk_data.create_key_batch("upsert", [5])
    acknowledgements: list[buftree.Acknowledgement] = []
    with pytest.raises(buftree.InvalidInputError, match="upsert"):
        client.submit_many(table, batches, on_acknowledgement=acknowledgements.append)
    assert len(acknowledgements) == 5
    assert read_export(client, table)["id"].to_pylist() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("name", ["op", "limit", "op_index", "sequence", "end_id"])
def test_reserved_column_name_is_refused(client: buftree.Client, table: str, name: str) -> None:
    with pytest.raises(buftree.InvalidInputError, match=rf"\b{name}\b"):
        client.create_table(table, pa.schema({"id": pa.int64(), name: pa.int64()}), ["id"])


@pytest.mark.parametrize(
    ("key", "expected_message"),
    [(["score"], "score"), (["absent"], "absent"), (["id", "id"], "id"), ([], "key")],
)
def test_invalid_key_is_refused(
    client: buftree.Client, table: str, key: list[str], expected_message: str
) -> None:
    with pytest.raises(buftree.InvalidInputError, match=expected_message):
        client.create_table(table, pa.schema({"id": pa.int64(), "score": pa.float64()}), key)
    assert table not in [info.name for info in client.list_tables()]


def test_unknown_table_is_named(client: buftree.Client, table: str) -> None:
    for call in (client.describe_table, client.drop_table, client.open_export):
        with pytest.raises(buftree.InvalidInputError, match=table):
            call(table)
    with pytest.raises(buftree.InvalidInputError, match=table):
        client.submit(table, _create_batch())
