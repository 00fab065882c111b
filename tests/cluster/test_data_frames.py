"""Tables that come from pandas, and exports that go to other Arrow libraries."""

import json
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import LocalCluster
from plain_flight import PlainClient

import buftree

_INDEX_NAME = "__index_level_0__"
# What pa.Table.from_pandas returns for a filtered frame.
_ROWS = pa.table({"id": [1, 3], "cents": [5, 9], _INDEX_NAME: [0, 2]})


def test_an_unnamed_index_is_ignored_by_every_interface(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    path = tmp_path / "frame.parquet"
    pq.write_table(_ROWS.set_column(0, "id", [[5, 7]]), path)
    client.create_table(table, _ROWS.schema, ["id"])
    cluster.run("create-table", table, "--from", path, "--key", "id")
    client.submit(table, _ROWS)
    cluster.run("submit", table, path)
    plain = PlainClient(cluster.get_gateway_addresses()[0])
    plain.submit(_ROWS.set_column(0, "id", [[8, 9]]), table=table)
    assert client.execute(table, pa.table({"op": ["range"], _INDEX_NAME: [4]})).to_pydict() == {
        "op_index": [0] * 6,
        "id": [1, 3, 5, 7, 8, 9],
        "cents": [5, 9] * 3,
    }
    with pytest.raises(buftree.InvalidInputError, match="unknown column '__index_level_x__'"):
        client.submit(table, _ROWS.rename_columns({_INDEX_NAME: "__index_level_x__"}))


def test_an_unnamed_index_can_be_the_key(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    pq.write_table(_ROWS, tmp_path / "frame.parquet")
    options = ("--from", tmp_path / "frame.parquet", "--key", _INDEX_NAME, "--dry-run")
    assert json.loads(cluster.run("create-table", table, *options).stdout)["key"] == [_INDEX_NAME]
    client.create_table(table, _ROWS.schema, [_INDEX_NAME])
    client.submit(table, _ROWS)
    assert client.execute(table, pa.table({"op": ["range"]}))[_INDEX_NAME].to_pylist() == [0, 2]


def test_exported_buffers_are_aligned(client: buftree.Client, table: str) -> None:
    row_count = 200_000
    rows = pa.table({"id": range(row_count), "amount": [Decimal("1.50")] * row_count})
    client.create_table(table, rows.schema, ["id"])
    client.submit(table, rows)
    with client.open_export(table) as export:
        record_batches = list(export.open_reader())
    assert sum(map(len, record_batches)) == row_count
    offsets = {
        column.buffers()[1].address % 8 for item in record_batches for column in item.columns
    }
    assert offsets == {0}
