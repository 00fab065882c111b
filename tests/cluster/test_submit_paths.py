"""Every input format and operation has one meaning in `submit`, `submit-atomic` and a restore."""

import json
import shutil
import subprocess

import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS
from model import read_export
from plain_flight import FLIGHT_ERRORS, PlainClient

import buftree

_SCHEMA = pa.schema({"shop": pa.int64(), "day": pa.int64(), "cents": pa.int64(), "tag": "string"})
_KEY = ["shop", "day"]
_RECORDS = {(shop, day): (10 * shop + day, "old") for shop in (1, 2) for day in (1, 2)}
# An operation's row, and the records that it changes. None stands for a removed one.
_CHANGES = {
    "insert": ({"shop": 1, "day": 3, "cents": 7, "tag": "new"}, {(1, 3): (7, "new")}),
    "update": ({"shop": 1, "day": 2, "tag": "new"}, {(1, 2): (12, "new")}),
    "delete": ({"shop": 2, "day": 1}, {(2, 1): None}),
    "delete_range": ({"shop": 1, "end_day": 2}, {(1, 1): None}),
    "expire": ({"end_day": 2}, {(1, 1): None, (2, 1): None}),
}


def _write_json_lines(rows, path):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows.to_pylist()))


_WRITERS = {
    "csv": pyarrow.csv.write_csv,
    "json": _write_json_lines,
    "parquet": pq.write_table,
    "arrow": pyarrow.feather.write_feather,
}
with_each_format = pytest.mark.parametrize("file_format", _WRITERS)


def _write_row(directory, file_format, row, partition_names=()):
    """Moves the values of `partition_names` from the file to its path."""
    path = directory.joinpath(*(f"{name}={row[name]}" for name in partition_names), "rows")
    path.parent.mkdir(parents=True, exist_ok=True)
    columns = {name: [value] for name, value in row.items() if name not in partition_names}
    _WRITERS[file_format](pa.table(columns), path)
    return path


def _create_table(client, table, schema=_SCHEMA, key=_KEY):
    client.create_table(table, schema, key)
    rows = [dict(zip(_SCHEMA.names, key + row, strict=True)) for key, row in _RECORDS.items()]
    client.submit(table, pa.Table.from_pylist(rows).select(schema.names))
    return table


def _read_records(client, table):
    rows = [tuple(row.values()) for row in read_export(client, table).to_pylist()]
    return {row[:2]: row[2:] for row in rows}


def _apply_changes(changes):
    return {key: values for key, values in (_RECORDS | changes).items() if values is not None}


@with_each_format
@pytest.mark.parametrize("operation", _CHANGES)
def test_operation_has_one_effect(cluster, client, table, tmp_path, file_format, operation):
    row, changes = _CHANGES[operation]
    row = {"op": operation} | row
    plain, atomic, partitioned, partitioned_atomic = tables = [
        _create_table(client, f"{table}_{index}") for index in range(4)
    ]
    client.create_snapshot(plain, "before")
    cluster.run("export", plain, "--output", tmp_path / "full")
    # The file keeps only its first column, so each of the others is once a partition.
    first_name = "shop" if "shop" in row else "op"
    partition_names = [name for name in row if name != first_name]
    path = _write_row(tmp_path, file_format, row)
    partitioned_path = _write_row(tmp_path / "year=2024", file_format, row, partition_names)
    cluster.run("submit", plain, path, "--update-columns=tag")
    cluster.run("submit", partitioned, tmp_path / "year=2024", "--update-columns=tag")
    arguments = (f"{atomic}={path}", f"{partitioned_atomic}={partitioned_path}")
    cluster.run("submit-atomic", *arguments, "--update-columns=tag")
    cluster.run("export", plain, "--since=before", "--output", tmp_path / "changes")
    cluster.run("submit", table, tmp_path / "full", tmp_path / "changes")
    for name in [table, *tables]:
        assert _read_records(client, name) == _apply_changes(changes), name
        client.drop_table(name)


@with_each_format
def test_query_has_one_result(cluster, client, table, tmp_path, file_format):
    _create_table(client, table)
    for index, (row, expected_cents) in enumerate(
        [
            ({"shop": 2, "op": "lookup", "day": 1}, [21]),
            ({"shop": 1, "op": "range", "end_day": 2}, [11]),
            ({"shop": 2, "op": "range", "limit": 1}, [21]),
        ]
    ):
        paths = [_write_row(tmp_path, file_format, row, names) for names in ([], list(row)[1:])]
        results = tmp_path / f"results{index}"
        cluster.run("submit", table, *paths, "--results", results)
        assert pq.read_table(results)["cents"].to_pylist() == 2 * expected_cents
        error = cluster.run("submit-atomic", f"{table}={paths[1]}", expected_exit_code=2).stderr
        assert "cannot have a lookup or a range" in error


@with_each_format
def test_update_without_op_replaces_no_record(cluster, client, table, tmp_path, file_format):
    other = _create_table(client, f"{_create_table(client, table)}_other")
    row, _ = _CHANGES["update"]
    path = _write_row(tmp_path / "without_op", file_format, row)
    other_path = _write_row(tmp_path, file_format, row | {"op": "update"})
    for arguments in (
        ("submit", table, path),
        ("submit-atomic", f"{table}={path}"),
        ("submit-atomic", f"{table}={path}", f"{other}={other_path}"),
        ("submit-atomic", f"{other}={other_path}", f"{table}={path}"),
    ):
        process = cluster.run(*arguments, "--update-columns=tag", expected_exit_code=2)
        assert "'op'" in process.stderr
    assert _read_records(client, table) == _read_records(client, other) == _RECORDS


def test_each_row_beside_an_update_needs_op(cluster, client, table, tmp_path):
    other = _create_table(client, f"{_create_table(client, table)}_other")
    row, _ = _CHANGES["update"]
    rows = [row | {"op": "update"}, row]
    (tmp_path / "rows").write_text("".join(json.dumps(row) + "\n" for row in rows))
    arguments = ("submit", table, tmp_path / "rows", "--update-columns=tag")
    assert "row 1 has no field 'op'" in cluster.run(*arguments, expected_exit_code=2).stderr
    batches = {other: pa.Table.from_pylist(rows[:1]), table: pa.Table.from_pylist(rows[1:])}
    with pytest.raises(buftree.InvalidInputError, match=f"'{table}': update_columns needs"):
        client.submit_atomic(batches, update_columns=["tag"])
    assert _read_records(client, table) == _RECORDS


@with_each_format
def test_tables_take_their_columns_of_one_file(cluster, client, table, tmp_path, file_format):
    index_schema = pa.schema([_SCHEMA.field("tag"), _SCHEMA.field("shop")])
    index = _create_table(client, f"{table}_index", index_schema, ["shop"])
    _create_table(client, table)

    def submit_row(row, *options, expected_exit_code=2):
        path = _write_row(tmp_path, file_format, row)
        arguments = ("submit-atomic", f"{table}={path}", f"{index}={path}", *options)
        return cluster.run(*arguments, expected_exit_code=expected_exit_code).stderr

    row, changes = _CHANGES["insert"]
    assert f"from table '{table}'" in submit_row(row, "--ignore-column=cents")
    assert f"from table '{table}'" in submit_row(row, "--rename=cents=amount")
    assert "'extra' is not in the table" in submit_row(row | {"extra": 1})
    # The index would lose the whole shop.
    for name in ("day", "end_day"):
        error = submit_row({"op": "delete_range", "shop": 1, name: 2})
        assert f"table '{index}'" in error
        assert f"the bound '{name}'" in error
    assert _read_records(client, table) == _RECORDS

    submit_row(row | {"extra": 1}, "--ignore-column=extra", expected_exit_code=0)
    assert _read_records(client, table) == _apply_changes(changes)
    assert read_export(client, index).to_pydict() == {"tag": ["new", "old"], "shop": [1, 2]}


@pytest.mark.parametrize("separator", ["\r", ""])
def test_null_op_is_invalid_between_any_objects(cluster, client, table, tmp_path, separator):
    rows = [{"shop": 3, "day": 1, "tag": '"}'}, {"op": "delete", "shop": 1, "day": 1}]
    rows.append(rows[1] | {"op": None})
    (tmp_path / "rows").write_text(separator.join(map(json.dumps, rows)) + "\n")
    arguments = ("submit", _create_table(client, table), tmp_path / "rows")
    assert "row 2, column 'op'" in cluster.run(*arguments, expected_exit_code=2).stderr


def test_tables_share_standard_input(cluster, client, table):
    other = _create_table(client, f"{_create_table(client, table)}_other")
    command = [BINARY, "submit-atomic", f"{table}=-", f"{other}=-", "--cluster", cluster.directory]
    subprocess.run(command, input=b"op,shop\ndelete_range,1\n", check=True, timeout=TIMEOUT_SECONDS)
    expected = _apply_changes({(1, 1): None, (1, 2): None})
    assert _read_records(client, table) == _read_records(client, other) == expected


def test_partition_that_is_renamed_to_no_column_is_invalid(cluster, client, table, tmp_path):
    _create_table(client, table)
    row = {"op": "delete_range", "shop": 1, "cutoff": 2}
    arguments = ("submit", table, _write_row(tmp_path, "csv", row, ["cutoff"]))
    process = cluster.run(*arguments, "--rename=cutoff=end_date", expected_exit_code=2)
    assert "'end_date' is not in the table" in process.stderr
    renames = ("--rename=cutoff=end_day", "--rename=cutoff=day")
    assert "two new names" in cluster.run(*arguments, *renames, expected_exit_code=2).stderr
    cluster.run(*arguments, "--rename=cutoff=end_day")
    assert _read_records(client, table) == _apply_changes({(1, 1): None})


def test_misnamed_bound_in_a_partition_is_invalid(cluster, client, table, tmp_path):
    _create_table(client, table)
    row = {"op": "delete_range", "shop": 1, "end_date": 2}
    path = _write_row(tmp_path, "csv", row, ["end_date"])
    for arguments in ("submit", table, path), ("submit-atomic", f"{table}={path}"):
        assert "may be a range bound" in cluster.run(*arguments, expected_exit_code=2).stderr
    cluster.run("submit", table, path, "--rename=end_date=end_day")
    assert _read_records(client, table) == _apply_changes({(1, 1): None})


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("end_date=1/rows", "id,day,note\n1,01/02/2024,a\n"),
        ("rows", "id,day,note\n1,01.02.2024,a\n"),
    ],
)
def test_saved_file_does_not_block_its_session(cluster, client, table, tmp_path, name, text):
    """The first command saves the rows that 0.7.0 read from `text`, which is now invalid."""
    client.create_table(
        table, pa.schema({"id": "int64", "day": "date32", "note": "string"}), ["id"]
    )
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text(text)
    (tmp_path / "saved").write_text("id,day,note\n1,2024-01-02,a\n")
    (tmp_path / "next").write_text("id\n2\n")
    command = ("submit", table, "--date-order=mdy")
    cluster.run(*command, tmp_path / name, expected_exit_code=2)
    cluster.run(*command, "--session", table, tmp_path / "saved")
    cluster.run(*command, "--session", table, tmp_path / name, tmp_path / "next")
    assert read_export(client, table)["id"].to_pylist() == [1, 2]


def test_option_with_an_empty_value_is_invalid(cluster, client, table, tmp_path):
    _create_table(client, table)
    path = _write_row(tmp_path, "csv", _CHANGES["insert"][0])
    export = ("export", table, "--output", tmp_path / "export")
    for arguments in (
        (*export, "--since", ""),
        (*export, "--since=", "--overwrite"),
        (*export, "--columns", ""),
        (*export, "--threads", ""),
        ("submit", table, path, "--update-columns", ""),
        ("submit", table, "--session=", path, path),
    ):
        cluster.run(*arguments, expected_exit_code=2)
    assert not (tmp_path / "export").exists()
    assert _read_records(client, table) == _RECORDS


@pytest.mark.parametrize("key", [_KEY, _KEY[::-1]])
def test_repeated_session_checks_its_new_exports(cluster, client, table, tmp_path, key):
    _create_table(client, table)
    for shop in (1, 2):
        cluster.run("export", table, f"--range=shop={shop}", "--output", tmp_path / str(shop))
    client.create_table(copy := f"{table}_copy", _SCHEMA, key)
    restore = ("submit", copy, "--session", table, tmp_path / "1")
    cluster.run(*restore)
    client.submit(copy, pa.table({"shop": [2], "day": [1], "tag": ["live"]}))
    assert "would be merged" in cluster.run(*restore, tmp_path / "2", expected_exit_code=2).stderr
    assert _read_records(client, copy)[2, 1] == (None, "live")
    client.submit(copy, pa.table({"op": ["delete"], "shop": [2], "day": [1]}))
    cluster.run(*restore, tmp_path / "2")
    assert _read_records(client, copy) == _RECORDS


@pytest.mark.parametrize("key", [["copy", *_KEY], [*_KEY, "copy"]])
def test_export_in_a_partition_replaces_no_record(cluster, client, table, tmp_path, key):
    _create_table(client, table)
    client.create_table(copy := f"{table}_copy", _SCHEMA.append(pa.field("copy", pa.int8())), key)
    for name in ("first/copy=1", "second/copy=02"):
        cluster.run("export", table, "--output", tmp_path / name)
        cluster.run("submit", copy, (tmp_path / name).parent)
    client.submit(copy, pa.table({"copy": [2], "shop": [2], "day": [1], "tag": ["live"]}))
    process = cluster.run("submit", copy, tmp_path / "second", expected_exit_code=2)
    assert "would be merged" in process.stderr
    assert sorted(read_export(client, copy)["tag"].to_pylist()) == ["live", *["old"] * 7]


def test_changes_null_no_column_that_they_lack(cluster, client, table, tmp_path):
    copy = _create_table(client, f"{_create_table(client, table)}_copy")
    client.add_column(copy, pa.field("score", pa.int64()))
    client.submit(copy, pa.table({"shop": [1], "day": [1], "score": [9]}))
    client.create_snapshot(table, "before")
    client.submit(table, pa.table({"shop": [1], "day": [1]}))
    client.export_parquet(table, tmp_path, since="before")
    assert "column 'score'" in cluster.run("submit", copy, tmp_path, expected_exit_code=2).stderr
    assert _read_records(client, copy)[1, 1] == (None, None, 9)
    client.drop_table(table)


def test_unrelated_export_does_not_excuse_a_column_that_changes_lack(
    cluster, client, table, tmp_path
):
    copy = _create_table(client, f"{_create_table(client, table)}_copy")
    client.add_column(copy, pa.field("score", pa.int64()))
    client.submit(copy, pa.table({"shop": [1], "day": [1], "score": [9]}))
    client.create_snapshot(table, "before")
    client.submit(table, pa.table({"shop": [1], "day": [1]}))
    client.export_parquet(table, tmp_path / "changes", since="before", key_range={"shop": 1})
    client.export_parquet(copy, tmp_path / "other", key_range={"shop": 99})
    process = cluster.run(
        "submit", copy, tmp_path / "changes", tmp_path / "other", expected_exit_code=2
    )
    assert "column 'score'" in process.stderr
    assert _read_records(client, copy)[1, 1] == (None, None, 9)
    client.drop_table(table)


def test_range_of_a_finer_timestamp_key_needs_only_that_range_to_be_empty(
    cluster, client, table, tmp_path
):
    client.create_table(table, pa.schema({"ts": pa.timestamp("s")}), ["ts"])
    client.submit(table, pa.table({"ts": ["2024-01-02"]}))
    client.export_parquet(table, tmp_path, key_range={"ts": "2024-01-01", "end_ts": "2024-02-01"})
    for month, exit_code in [("01", 2), ("06", 0)]:
        client.create_table(f"{table}_{month}", pa.schema({"ts": pa.timestamp("ms")}), ["ts"])
        client.submit(f"{table}_{month}", pa.table({"ts": [f"2024-{month}-01T12:00:00.5"]}))
        cluster.run("submit", f"{table}_{month}", tmp_path, expected_exit_code=exit_code)


def test_changes_need_the_same_key_columns(cluster, client, table, tmp_path):
    client.create_snapshot(_create_table(client, table), "before")
    index = _create_table(client, f"{table}_index", key=["tag", *_KEY])
    client.submit(table, pa.table({"shop": [1], "day": [1], "tag": ["new"]}))
    client.export_parquet(table, tmp_path, since="before")
    assert "column 'tag'" in cluster.run("submit", index, tmp_path, expected_exit_code=2).stderr
    client.drop_table(table)


def test_range_of_a_converted_key_replaces_no_record(cluster, client, table, tmp_path):
    _create_table(client, table)
    client.export_parquet(table, tmp_path, key_range={"shop": 2, "end_shop": 10})
    client.create_table(copy := f"{table}_copy", _SCHEMA.set(0, pa.field("shop", "string")), _KEY)
    client.submit(copy, pa.table({"shop": ["2"], "day": [1]}))
    assert "would be merged" in cluster.run("submit", copy, tmp_path, expected_exit_code=2).stderr


def test_output_of_sort_keeps_partitions_and_empty_strings(cluster, client, table, tmp_path):
    schema = pa.schema({"tag": "string", "price": pa.decimal128(9, 2), "shop": pa.int64()})
    client.create_table(table, schema, ["price"])
    (tmp_path / "rows.csv").write_text('tag;price\n"";12,50\nnew;13,50\n')
    options = ("--key=price", "--format=csv", "--output", tmp_path / "shop=7")
    cluster.run("sort", tmp_path / "rows.csv", *options)
    cluster.run("submit", table, tmp_path / "shop=7")
    rows = read_export(client, table).select(["tag", "shop"])
    assert rows.to_pydict() == {"tag": ["", "new"], "shop": [7, 7]}


def test_range_index_without_values_is_not_dropped(cluster, client, table, tmp_path):
    _create_table(client, table)
    index = {"kind": "range", "name": "cents", "start": 0, "stop": 5, "step": 1}
    metadata = {"pandas": json.dumps({"index_columns": [index], "columns": []})}
    rows = pa.table({"op": ["update"], "shop": [1], "day": [1]}, metadata=metadata)
    pq.write_table(rows, tmp_path / "rows")
    arguments = ("submit", table, tmp_path / "rows", "--update-columns=cents")
    assert "RangeIndex" in cluster.run(*arguments, expected_exit_code=2).stderr
    with pytest.raises(buftree.InvalidInputError, match="RangeIndex"):
        client.sort(rows, ["shop"])


def test_counter_without_a_session_is_invalid(cluster, client, table):
    _create_table(client, table)
    plain = PlainClient(cluster.get_gateway_addresses()[0])
    rows = pa.table({"shop": [3], "day": [1]})
    with pytest.raises(FLIGHT_ERRORS, match="need a"):
        plain.submit(rows, table=table, session="", attempt=1, counter=0)


def test_only_changes_have_a_new_manifest_version(cluster, client, table, tmp_path):
    _create_table(client, table)
    client.create_snapshot(table, "before")
    assert client.export_parquet(table, tmp_path / "full")["version"] == 1
    client.submit(table, pa.table({"op": ["delete"], "shop": [1], "day": [1]}))
    assert client.export_parquet(table, tmp_path / "python", since="before")["version"] == 2
    cluster.run("export", table, "--since=before", "--output", tmp_path / "cli")
    manifest_path = tmp_path / "cli/_manifest.json"
    manifest = json.loads(manifest_path.read_text())
    assert manifest["version"] == 2
    # As 0.7.0 wrote it.
    del manifest["since_snapshot"]
    manifest_path.write_text(json.dumps(manifest | {"version": 1}))
    cluster.run("submit", f"{table}_copy", tmp_path / "full", tmp_path / "cli")
    assert _read_records(client, f"{table}_copy") == _apply_changes({(1, 1): None})
    client.drop_table(table)


def test_changes_of_a_diverged_copy_continue_no_chain(private_cluster, tmp_path):
    cluster = private_cluster
    cluster.start(2)
    with buftree.connect(cluster.directory) as client:
        _create_table(client, "rows")
        client.create_snapshot("rows", "common")
        client.export_parquet("rows", tmp_path / "common")
    cluster.stop()
    shutil.copytree(cluster.directory, tmp_path / "copy")
    cluster.start(2)
    with buftree.connect(cluster.directory) as client:
        client.submit("rows", pa.table({"shop": [3], "day": [1]}))
        client.export_parquet("rows", tmp_path / "original")
    cluster.stop()
    shutil.rmtree(cluster.directory)
    (tmp_path / "copy").rename(cluster.directory)
    cluster.start(2)

    with buftree.connect(cluster.directory) as client:
        client.submit("rows", pa.table({"shop": [4], "day": [1]}))
        client.create_snapshot("rows", "diverged")
        client.export_parquet("rows", tmp_path / "first", since="common")
        client.submit("rows", pa.table({"shop": [5], "day": [1]}))
        client.export_parquet("rows", tmp_path / "python", since="diverged")
        cluster.run("export", "rows", "--since=diverged", "--output", tmp_path / "cli")
        for name in ("python", "cli"):
            arguments = ("submit", name, tmp_path / "original", tmp_path / name)
            assert "other batches" in cluster.run(*arguments, expected_exit_code=2).stderr
            cluster.run("submit", name, tmp_path / "common", tmp_path / "first", tmp_path / name)
            assert _read_records(client, name) == _read_records(client, "rows")
