"""A record that updates or added columns have taken above 1 MiB can be restored."""

import json
import random
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import MIB, LocalCluster
from model import read_export
from pyarrow import flight

import buftree

_SHARED_UPDATE_BYTES = 64 << 10
_MAX_COLUMN_COUNT = 1024
_KEY_BYTES = 8


def _create_full_record(client: buftree.Client, table: str, **columns: pa.DataType) -> None:
    schema = pa.schema({"id": pa.int64(), "first": pa.binary(), **columns})
    client.create_table(table, schema, ["id"])
    first = random.Random(1).randbytes(MIB - _KEY_BYTES)
    client.submit(table, pa.table({"id": [1], "first": [first]}))


def _assign_value(client: buftree.Client, table: str, name: str, value: object) -> None:
    update = pa.table({"op": ["update"], "id": [1], name: [value]})
    client.submit(table, update, update_columns=[name])


def _check_restore(
    cluster: LocalCluster, client: buftree.Client, table: str, directory: Path
) -> None:
    cluster.run("export", table, "--output", directory / "export")
    cluster.run("submit", f"{table}_copy", directory / "export")
    assert read_export(client, f"{table}_copy").equals(read_export(client, table))


def test_updated_record_is_restored(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    _create_full_record(client, table, second=pa.string())
    _assign_value(client, table, "second", "b" * (_SHARED_UPDATE_BYTES // 2))
    _check_restore(cluster, client, table, tmp_path)


def test_record_with_added_columns_is_restored(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    _create_full_record(client, table)
    client.add_column(table, pa.field("score", pa.decimal256(76, 2)))
    client.add_column(table, pa.field("token", pa.binary(_SHARED_UPDATE_BYTES // 2)))
    client.add_column(table, pa.field("label", pa.binary()))
    _assign_value(client, table, "label", b"b" * (_SHARED_UPDATE_BYTES // 3))
    # This lowers the limit of an update below the size of `label`.
    client.add_column(table, pa.field("note", pa.string()))
    _check_restore(cluster, client, table, tmp_path)


def test_largest_record_is_restored_and_a_larger_one_is_invalid(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    generator = random.Random(1)
    sizes = [_SHARED_UPDATE_BYTES // count for count in range(1, _MAX_COLUMN_COUNT - 1)]
    columns = {f"value{index}": [generator.randbytes(size)] for index, size in enumerate(sizes)}
    record = pa.table({"id": [1], **columns, "last": [generator.randbytes(MIB - _KEY_BYTES)]})
    client.create_table(table, record.schema, ["id"])
    client.submit(table, record)
    for index in (1, 2, _MAX_COLUMN_COUNT - 2, _MAX_COLUMN_COUNT - 1):
        longer_value = record[index][0].as_py() + b"x"
        with pytest.raises(buftree.InvalidInputError, match=f"the limit is {MIB}"):
            client.submit(table, record.set_column(index, record.field(index), [[longer_value]]))
    assert client.execute(table, pa.table({"op": ["lookup"], "id": [1]})).to_pydict() == {
        "op_index": [0],
        **record.to_pydict(),
    }
    _check_restore(cluster, client, table, tmp_path)


_WIDE_FIELD = pa.field("wide", pa.binary(_SHARED_UPDATE_BYTES // 2 + 1))


def test_record_with_an_added_wide_column_is_restored(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    _create_full_record(client, table)
    client.add_column(table, _WIDE_FIELD)
    _check_restore(cluster, client, table, tmp_path)


def test_added_wide_column_is_restored_as_binary(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    _create_full_record(client, table)
    client.add_column(table, _WIDE_FIELD)
    client.submit(table, pa.table({"id": [2], "wide": [b"w" * _WIDE_FIELD.type.byte_width]}))
    schema = pa.schema({"id": pa.int64(), "first": pa.binary(), "wide": pa.binary()})
    client.create_table(f"{table}_copy", schema, ["id"])
    cluster.run("export", table, "--output", tmp_path / "export")
    cluster.run("submit", f"{table}_copy", tmp_path / "export")
    expected = read_export(client, table).to_pydict()
    assert read_export(client, f"{table}_copy").to_pydict() == expected


def test_largest_record_fits_a_message_after_another(cluster, client, table) -> None:
    sizes = {f"v{index}": _SHARED_UPDATE_BYTES // index for index in range(1, 1022)}
    client.create_table(
        table, pa.schema({"k": pa.int64(), **dict.fromkeys([*sizes, "last"], pa.binary())}), ["k"]
    )
    client.add_column(table, pa.field("added", pa.binary(MIB - _KEY_BYTES)))
    values = {name: [bytes(size)] * 2 for name, size in sizes.items()}
    client.submit(table, pa.table({"k": [0, 1], **values, "last": [b"", bytes(MIB - _KEY_BYTES)]}))
    with flight.connect(f"grpc://{cluster.get_gateway_addresses()[0]}") as connection:
        reader = connection.do_get(flight.Ticket(json.dumps({"type": "table", "table": table})))
        record_batches = [chunk.data for chunk in reader]
    assert sum(map(len, record_batches)) == 2
    assert max(rows.serialize().size for rows in record_batches) < 4 * MIB
