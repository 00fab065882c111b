"""Inputs that would be stored with other values, or would change other records or columns."""

import json
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import LocalCluster, run_buftree
from model import read_export
from plain_flight import PlainClient

import buftree

# How pyarrow reads a pandas Period if pandas is not imported.
_PERIOD_FIELD = pa.field(
    "value",
    pa.int64(),
    metadata={"ARROW:extension:name": "test.period", "ARROW:extension:metadata": ""},
)
_ENCODED_ROWS = {
    "period": pa.table({"id": [1]}).append_column(_PERIOD_FIELD, [[648]]),
    "uuid": pa.table({"id": [1], "value": pa.array([uuid.UUID(int=65).bytes], pa.uuid())}),
}


@pytest.mark.parametrize(
    ("name", "text"),
    [("b.jsonl", '{"id": 3, "price": 1.789}\n'), ("b.csv", "id,price\n3,1.75\n")],
)
def test_sort_writes_no_decimal_point_among_decimal_commas(
    tmp_path: Path, name: str, text: str
) -> None:
    (tmp_path / "a.csv").write_text("id;price\n1;1,75\n2;1,8\n")
    (tmp_path / name).write_text(text)
    arguments = ("sort", tmp_path / "a.csv", tmp_path / name, "--key=id", "--format=csv")
    arguments += ("--output", tmp_path / "sorted")
    assert "decimal points" in run_buftree(*arguments, expected_exit_code=2).stderr
    run_buftree(*arguments, "--normalize")


@pytest.mark.parametrize(
    ("comma_row", "name", "text"),
    [
        ("1;1.234.567;5", "b.jsonl", '{"id": 3, "price": 1.789, "weight": 1}\n'),
        ("1;1,5;5", "b.csv", 'id,price,weight\n3,"1,234,567",1\n'),
        ("1;1.234.567;5", "b.csv", 'id,price,weight\n3,"1,234,567",1\n'),
        ("1;1,75;5", "b.jsonl", '{"id": 3, "price": 1, "weight": 1.789}\n'),
    ],
)
def test_sort_writes_no_number_whose_separator_another_file_contradicts(
    tmp_path: Path, comma_row: str, name: str, text: str
) -> None:
    (tmp_path / "a.csv").write_text(f"id;price;weight\n{comma_row}\n")
    (tmp_path / name).write_text(text)
    paths = [tmp_path / "a.csv", tmp_path / name]
    options = ("--key=id", "--format=csv", "--output", tmp_path / "sorted")
    for ordered_paths in (paths, paths[::-1]):
        process = run_buftree("sort", *ordered_paths, *options, expected_exit_code=2)
        assert "--normalize" in process.stderr
    run_buftree("sort", *paths, *options, "--normalize")


@pytest.mark.parametrize("options", [(), ("--normalize",)])
def test_sort_writes_no_storage_of_an_extension_type_as_csv(
    tmp_path: Path, options: tuple[str, ...]
) -> None:
    pq.write_table(_ENCODED_ROWS["period"], tmp_path / "rows.parquet")
    arguments = ("sort", tmp_path / "rows.parquet", "--key=id", "--output", tmp_path / "sorted")
    process = run_buftree(*arguments, "--format=csv", *options, expected_exit_code=2)
    assert "no spelling in CSV" in process.stderr
    run_buftree(*arguments)


def test_session_that_saved_an_extension_type_as_text_is_repeatable(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    rows = pa.table({"id": [1], "value": [uuid.UUID(int=65).bytes.decode()]})
    client.create_table(table, rows.schema, ["id"])
    gateway = PlainClient(cluster.get_gateway_addresses()[0])
    with gateway.client:
        attempt = gateway.call_action("open_session", session=table)["attempt"]
        gateway.submit(rows, table=table, session=table, attempt=attempt, counter=0)
    path = tmp_path / "rows.parquet"
    pq.write_table(_ENCODED_ROWS["uuid"], path)
    cluster.run("submit", table, path, "--session", table)
    process = cluster.run("submit", table, path, path, "--session", table, expected_exit_code=2)
    assert "is no text" in process.stderr


def test_shared_delete_range_may_bound_only_the_common_prefix_of_the_keys(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    rows = pa.table({"region": [1, 1, 2], "merchant": [7, 8, 8], "day": [5, 5, 5]})
    keys = {table: ["region", "merchant", "day"], f"{table}_index": ["region", "day", "merchant"]}
    for name, key in keys.items():
        client.create_table(name, rows.schema, key)
        client.submit(name, rows)
    path = tmp_path / "deletion.csv"
    arguments = ("submit-atomic", *(f"{name}={path}" for name in keys))
    path.write_text("op,region,merchant,day,end_day\ndelete_range,1,8,1,9\n")
    assert "a file of its own" in cluster.run(*arguments, expected_exit_code=2).stderr
    path.write_text("op,region,merchant,day,end_day\ndelete_range,2,,,\nexpire,,,,3\n")
    cluster.run(*arguments)
    for name in keys:
        assert read_export(client, name)["merchant"].to_pylist() == [7, 8]


@pytest.mark.parametrize("kind", _ENCODED_ROWS)
def test_extension_type_is_stored_only_as_its_storage_type(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path, kind: str
) -> None:
    rows = _ENCODED_ROWS[kind]
    client.create_table(table, pa.schema({"id": pa.int64(), "value": pa.string()}), ["id"])
    pq.write_table(rows, tmp_path / "rows.parquet")
    process = cluster.run("submit", table, tmp_path / "rows.parquet", expected_exit_code=2)
    assert "is no text" in process.stderr
    for open_batch in (lambda: rows, rows.to_reader):
        with pytest.raises(buftree.InvalidInputError, match="is no text"):
            client.submit(table, open_batch())
        with pytest.raises(buftree.InvalidInputError, match="is no text"):
            client.submit_atomic({table: open_batch()})

    storage_type = pa.int64() if kind == "period" else pa.binary(16)
    raw_table = f"{table}_raw"
    client.create_table(raw_table, pa.schema({"id": pa.int64(), "value": storage_type}), ["id"])
    cluster.run("submit", raw_table, tmp_path / "rows.parquet")
    for open_batch in (lambda: rows, rows.to_reader):
        client.submit(raw_table, open_batch())
        client.submit_atomic({raw_table: open_batch()})
    assert read_export(client, raw_table).num_rows == 1


def _create_deletion(
    index_name: str, index_length: int, operation: str = "delete_range"
) -> pa.Table:
    index = {"kind": "range", "name": index_name, "start": 3, "stop": 3 + index_length, "step": 1}
    metadata = {"index_columns": [index], "columns": [], "column_indexes": []}
    rows = pa.table({"op": [operation], "merchant_id": [7]})
    return rows.replace_schema_metadata({"pandas": json.dumps(metadata)})


@pytest.mark.parametrize(
    ("index_name", "index_length"), [("end_txn", 1), ("end_txn", 2), ("end_txn_id", 2)]
)
def test_range_index_that_may_be_a_bound_is_not_dropped(
    cluster: LocalCluster,
    client: buftree.Client,
    table: str,
    tmp_path: Path,
    index_name: str,
    index_length: int,
) -> None:
    rows = pa.table({"merchant_id": [7, 7], "txn_id": [1, 5]})
    client.create_table(table, rows.schema, rows.column_names)
    client.submit(table, rows)
    deletion = _create_deletion(index_name, index_length)
    pq.write_table(deletion, tmp_path / "deletion.parquet")
    process = cluster.run("submit", table, tmp_path / "deletion.parquet", expected_exit_code=2)
    assert " bound" in process.stderr
    with pytest.raises(buftree.InvalidInputError, match="RangeIndex"):
        client.submit(table, deletion)
    with pytest.raises(buftree.InvalidInputError, match="RangeIndex"):
        client.submit_atomic({table: deletion})
    assert read_export(client, table).num_rows == 2


@pytest.mark.parametrize("operation", ["delete_range", "expire", "range"])
@pytest.mark.parametrize(("index_name", "index_length"), [("txn", 1), ("End Txn", 2), (2, 1)])
def test_unknown_range_index_of_any_name_is_refused_beside_a_range(
    cluster: LocalCluster,
    client: buftree.Client,
    table: str,
    tmp_path: Path,
    operation: str,
    index_name: str | int,
    index_length: int,
) -> None:
    rows = pa.table({"merchant_id": [7, 7], "txn_id": [1, 5]})
    client.create_table(table, rows.schema, rows.column_names)
    client.submit(table, rows)
    path = tmp_path / "deletion.parquet"
    pq.write_table(_create_deletion(index_name, index_length, operation), path)
    assert "may be a bound" in cluster.run("submit", table, path, expected_exit_code=2).stderr
    assert read_export(client, table).num_rows == 2
    pq.write_table(_create_deletion(index_name, index_length), path)
    cluster.run("submit", table, path, "--ignore-column", index_name)
    assert read_export(client, table).num_rows == 0


def test_partition_value_continues_after_an_escaped_nul(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, pa.schema({"code": pa.string(), "cents": pa.int64()}), ["code"])
    for suffix in "ab":
        (tmp_path / f"code=DE%00{suffix}").mkdir()
        pq.write_table(pa.table({"cents": [1]}), tmp_path / f"code=DE%00{suffix}/rows.parquet")
    cluster.run("submit", table, tmp_path)
    assert read_export(client, table)["code"].to_pylist() == ["DE\0a", "DE\0b"]


def test_restored_changes_add_no_ignored_column(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    rows = pa.table({"id": [1, 2], "card": ["a", "b"]})
    target = f"{table}_target"
    client.create_table(table, rows.schema, ["id"])
    client.create_table(target, rows.select(["id"]).schema, ["id"])
    client.submit(table, rows[:1])
    cluster.run("create-snapshot", table, "monday")
    sequence = client.list_snapshots(table)["monday"]
    cluster.run("export", table, "--at", sequence, "--output", tmp_path / "base")
    cluster.run("add-column", table, "label", "string")
    client.submit(table, rows[1:])
    cluster.run("export", table, "--since=monday", "--output", tmp_path / "changes")
    cluster.run("drop-snapshot", table, "monday")
    cluster.run("submit", target, tmp_path / "base", tmp_path / "changes", "--ignore-column=card")
    assert read_export(client, target).to_pydict() == {"id": [1, 2], "label": [None, None]}


class _SingleUseStream:
    def __init__(self, rows: pa.Table) -> None:
        self._reader = rows.to_reader()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self._reader.__arrow_c_stream__(requested_schema)


class _StreamIterator(_SingleUseStream):
    """Like the result of Polars' collect_batches()."""

    def __iter__(self) -> "_StreamIterator":
        return self

    def __next__(self) -> pa.RecordBatch:
        return self._reader.read_next_batch()


@pytest.mark.parametrize("stream_class", [_SingleUseStream, _StreamIterator])
def test_stream_that_was_already_read_is_refused(
    client: buftree.Client, table: str, stream_class: type[_SingleUseStream]
) -> None:
    rows = pa.table({"id": [1]})
    client.create_table(table, rows.schema, ["id"])
    stream = stream_class(rows)
    assert client.submit(table, stream).operation_count == 1
    with pytest.raises(buftree.InvalidInputError, match="already read"):
        client.submit(table, stream)
    assert client.submit(table, stream_class(rows)).operation_count == 1


def test_shared_file_is_recognized_under_another_spelling(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    rows = pa.table({"id": [1], "day": [3]})
    client.create_table(table, rows.schema, ["id", "day"])
    client.create_table(f"{table}_ids", rows.select(["id"]).schema, ["id"])
    (tmp_path / "day=2").mkdir()
    (tmp_path / "day=2/rows.csv").write_text("op,id\ndelete_range,1\n")
    arguments = (f"{table}={tmp_path}/day=2/rows.csv", f"{table}_ids={tmp_path}/./day=2/rows.csv")
    process = cluster.run("submit-atomic", *arguments, expected_exit_code=2)
    assert "a file of its own" in process.stderr


def test_advice_to_disregard_directories_excludes_op_and_bounds(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, pa.schema({"id": pa.int64(), "shop": pa.string()}), ["id"])
    path = tmp_path / "op=delete/shop=NULL/rows.csv"
    path.parent.mkdir(parents=True)
    path.write_text("id\n1\n")
    assert (
        "'op' or a range bound" in cluster.run("submit", table, path, expected_exit_code=2).stderr
    )


class _DataFrame(list[str]):
    """Like that of pandas, it yields the names of its columns."""

    columns = ("shop",)


def test_data_frame_is_no_list_of_filter_values(client: buftree.Client, table: str) -> None:
    client.create_table(table, pa.schema({"id": pa.int64(), "shop": pa.string()}), ["id"])
    filters = [("shop", "not in", _DataFrame(["shop"]))]
    with pytest.raises(buftree.InvalidInputError, match="one of its columns"):
        client.execute(table, pa.table({"op": ["range"]}), filters=filters)
