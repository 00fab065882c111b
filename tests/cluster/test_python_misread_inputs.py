"""Python inputs that would lose rows or bounds, and similar ones that are valid."""

import json
from collections.abc import Iterator

import pyarrow as pa
import pytest
from model import read_export

import buftree

_RECORDS = pa.table({"merchant_id": [7, 7], "txn_id": [1, 5], "cents": [10, 50]})
_KEY = ["merchant_id", "txn_id"]


def _add_range_index(rows: pa.Table, name: str | int | None) -> pa.Table:
    index = {"kind": "range", "name": name, "start": 3, "stop": 3 + rows.num_rows, "step": 1}
    return rows.replace_schema_metadata({"pandas": json.dumps({"index_columns": [index]})})


def _assert_is_refused(client: buftree.Client, table: str, rows: pa.Table, message: str) -> None:
    with pytest.raises(buftree.InvalidInputError, match=message):
        client.submit(table, rows)
    with pytest.raises(buftree.InvalidInputError, match=message):
        client.submit_atomic({table: rows.to_reader()})


@pytest.mark.parametrize("name", ["txn", "txn_id_end", "End Txn", "TXN_ID", "End Txn Id", 0])
def test_named_range_index_beside_a_range_is_refused(
    client: buftree.Client, table: str, name: str | int
) -> None:
    client.create_table(table, _RECORDS.schema, _KEY)
    client.submit(table, _RECORDS)
    for row in (
        {"op": "delete_range", "merchant_id": 7},
        {"op": "expire", "end_merchant_id": 8},
        {"op": "range", "merchant_id": 7},
    ):
        rows = _add_range_index(pa.Table.from_pylist([row]), name)
        _assert_is_refused(client, table, rows, f"'{name}' is a pandas RangeIndex")
    assert read_export(client, table).num_rows == 2


@pytest.mark.parametrize("name", ["CENTS", "End Txn Id", "op"])
def test_range_index_with_another_spelling_of_a_column_is_not_dropped(
    client: buftree.Client, table: str, name: str
) -> None:
    client.create_table(table, _RECORDS.schema, _KEY)
    _assert_is_refused(client, table, _add_range_index(_RECORDS.select(_KEY), name), "RangeIndex")


def test_range_index_that_the_batch_has_as_a_column_is_omitted(
    client: buftree.Client, table: str
) -> None:
    client.create_table(table, _RECORDS.schema, _KEY)
    client.submit(table, _add_range_index(_RECORDS, "Txn ID"))
    assert read_export(client, table)["txn_id"].to_pylist() == [1, 5]


def test_row_numbers_are_omitted(client: buftree.Client, table: str) -> None:
    client.create_table(table, _RECORDS.schema, _KEY)
    deletion = pa.table({"op": ["delete_range"], "merchant_id": [7]})
    for rows in (_add_range_index(_RECORDS, "position"), _add_range_index(deletion, None)):
        assert client.submit(table, rows).operation_count == rows.num_rows
        assert client.submit_atomic({table: rows}).operation_count == rows.num_rows


def test_shared_delete_range_may_bound_only_the_common_prefix_of_the_keys(
    client: buftree.Client, table: str
) -> None:
    rows = pa.table({"region": [1, 1, 2], "merchant": [7, 8, 8], "day": [5, 5, 5]})
    keys = {table: ["region", "merchant", "day"], f"{table}_index": ["region", "day", "merchant"]}
    for name, key in keys.items():
        client.create_table(name, rows.schema, key)
    client.submit_atomic(dict.fromkeys(keys, rows))
    op_names = pa.array(["DELETE_RANGE"]).dictionary_encode()
    deletion = pa.table(
        {"op": op_names, "region": [1], "merchant": [8], "day": [1], "end_day": [9]}
    )
    for batch in (deletion, deletion.to_reader(), deletion.to_reader):
        with pytest.raises(buftree.InvalidInputError, match="a batch of its own"):
            client.submit_atomic(dict.fromkeys(keys, batch))
    with pytest.raises(buftree.InvalidInputError, match="a batch of its own"):
        client.submit_atomic({name: lambda: deletion for name in keys})

    operations = {
        "op": ["delete_range", "expire", "insert"],
        "region": [2, None, 1],
        "merchant": [None, None, 9],
        "day": [None, None, 5],
        "end_day": [None, 3, None],
    }
    client.submit_atomic(dict.fromkeys(keys, pa.table(operations)))
    for name in keys:
        assert read_export(client, name)["merchant"].to_pylist() == [7, 8, 9]
    client.submit_atomic({table: deletion, f"{table}_index": deletion.slice(0, 0)})
    assert read_export(client, table)["merchant"].to_pylist() == [7, 9]


@pytest.mark.parametrize("declared_type", [pa.string(), pa.large_string(), pa.string_view()])
def test_extension_type_is_not_converted_to_declared_text(
    client: buftree.Client, table: str, declared_type: pa.DataType
) -> None:
    schema = pa.schema({"id": pa.int64(), "month": declared_type})
    client.create_table(table, schema, ["id"])
    period_type = pa.opaque(pa.int64(), "period", "test")
    for field, column in (
        (pa.field("month", period_type), period_type.wrap_array(pa.array([648]))),
        (pa.field("month", pa.int64(), metadata={"ARROW:extension:name": "test.period"}), [[648]]),
    ):
        rows = pa.table({"id": [1]}).append_column(field, column)
        with pytest.raises(buftree.InvalidInputError, match="is no text"):
            client.submit(table, pa.RecordBatchReader.from_batches(schema, rows.to_batches()))


_STREAM_ROWS = pa.table({"id": range(10), "score": [float("nan")] * 10})


class _Stream:
    """Neither an iterator nor sized. It fails once, before the record batch `failure_index`."""

    def __init__(self, is_rescannable: bool, failure_index: int | None = None) -> None:
        record_batches = _STREAM_ROWS.to_batches(2)
        self.record_batches = record_batches if is_rescannable else iter(record_batches)
        self._failure_index = failure_index

    def _read_record_batches(self) -> Iterator[pa.RecordBatch]:
        for index, record_batch in enumerate(self.record_batches):
            if index == self._failure_index:
                self._failure_index = None
                raise OSError("the source timed out")
            yield record_batch

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        reader = pa.RecordBatchReader.from_batches(_STREAM_ROWS.schema, self._read_record_batches())
        return reader.__arrow_c_stream__(requested_schema)


@pytest.mark.parametrize("failure_index", [0, 2, 4])
def test_rest_of_a_partly_read_stream_is_refused(
    client: buftree.Client, table: str, failure_index: int
) -> None:
    client.create_table(table, _STREAM_ROWS.schema, ["id"])
    stream = _Stream(is_rescannable=False, failure_index=failure_index)
    with pytest.raises(OSError, match="timed out"):
        client.submit(table, stream)
    for _ in range(2):
        with pytest.raises(buftree.InvalidInputError, match="already read in part"):
            client.submit(table, stream)


def test_rescannable_stream_is_read_again(client: buftree.Client, table: str) -> None:
    client.create_table(table, _STREAM_ROWS.schema, ["id"])
    stream = _Stream(is_rescannable=True, failure_index=2)
    with pytest.raises(OSError, match="timed out"):
        client.submit(table, stream)
    assert client.submit(table, stream).operation_count == 10
    stream.record_batches = _STREAM_ROWS[7:].to_batches()
    assert client.submit(table, stream).operation_count == 3
    stream.record_batches = []
    assert client.submit(table, pa.RecordBatchReader.from_stream(stream)).operation_count == 0


@pytest.mark.xfail(
    reason="its reads equal those of a single-use stream",
    raises=buftree.InvalidInputError,
    strict=True,
)
@pytest.mark.parametrize("failure_index", [None, 0])
def test_rescannable_stream_is_accepted_after_any_read(
    client: buftree.Client, table: str, failure_index: int | None
) -> None:
    client.create_table(table, _STREAM_ROWS.schema, ["id"])
    stream = _Stream(is_rescannable=True, failure_index=failure_index)
    try:
        client.submit(table, stream)
    except OSError:
        assert client.submit(table, stream).operation_count == 10
    else:
        stream.record_batches = []
        assert client.submit(table, stream).operation_count == 0


class _Series(list[int]):
    """Like that of pandas, it has an attribute for each label of its index."""

    def __getattr__(self, name: str) -> int:
        if name != "columns":
            raise AttributeError(name)
        return self[0]


def test_series_with_the_label_columns_is_a_list_of_filter_values(
    client: buftree.Client, table: str
) -> None:
    client.create_table(table, _RECORDS.schema, _KEY)
    client.submit(table, _RECORDS)
    filters = [("cents", "in", _Series([50]))]
    result = client.execute(table, pa.table({"op": ["range"]}), filters=filters)
    assert result["txn_id"].to_pylist() == [5]
