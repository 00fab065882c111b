"""Whatever a table accepts can be exported, and a restore keeps every record or is refused."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import run_buftree

import buftree


def _export_rows(cluster, client, table, directory, rows, key):
    client.create_table(table, rows.schema, key)
    client.submit(table, rows)
    cluster.run("export", table, "--output", directory)


def _read_table(cluster, table, directory):
    cluster.run("export", table, "--output", directory)
    return pq.read_table(directory).to_pydict()


@pytest.mark.parametrize("names", [[" op"], ["limit "], ["amount", "amount "], ["Op", " end_id"]])
def test_restore_keeps_names_with_outer_spaces(cluster, client, table, tmp_path, names):
    rows = pa.table({"id": [1, 2]} | {name: ["delete", name] for name in names})
    _export_rows(cluster, client, table, tmp_path / "export", rows, ["id"])
    cluster.run("submit", f"{table}_copy", tmp_path / "export")
    assert _read_table(cluster, f"{table}_copy", tmp_path / "copy") == rows.to_pydict()


def test_csv_column_with_outer_spaces_is_not_the_operation(cluster, client, table, tmp_path):
    client.create_table(table, pa.schema({"id": pa.int64(), " op": pa.string()}), ["id"])
    (tmp_path / "input.csv").write_text("id, op\n1, delete\n")
    cluster.run("submit", table, tmp_path / "input.csv")
    assert _read_table(cluster, table, tmp_path / "export") == {"id": [1], " op": ["delete"]}


@pytest.mark.parametrize(
    ("columns", "key", "options", "is_accepted"),
    [
        ({"shop": pa.int64(), "code": pa.string()}, ["shop"], (), False),
        ({"shop": pa.int64()}, ["shop"], ("--ignore-column", "code"), False),
        ({"shop": pa.int64(), "code": pa.int64()}, ["shop", "code"], (), False),
        ({"Code": pa.string(), "id": pa.int8()}, ["Code", "id"], ("--rename", "shop=id"), True),
    ],
)
def test_restore_into_another_key_merges_no_records(
    cluster, client, table, tmp_path, columns, key, options, is_accepted
):
    rows = pa.table({"shop": [1, 1], "code": ["01", "1"]})
    _export_rows(cluster, client, table, tmp_path / "export", rows, ["shop", "code"])
    client.create_table(f"{table}_copy", pa.schema(columns), key)
    arguments = ("submit", f"{table}_copy", tmp_path / "export", *options)
    process = cluster.run(*arguments, expected_exit_code=0 if is_accepted else 2)
    assert is_accepted or "key column 'code'" in process.stderr
    restored_rows = _read_table(cluster, f"{table}_copy", tmp_path / "copy")
    assert len(restored_rows[key[0]]) == (2 if is_accepted else 0)


@pytest.mark.parametrize("damage", ["unfinished", "missing part", "changed part"])
def test_exports_in_partition_directories_are_verified(cluster, client, table, tmp_path, damage):
    backup = tmp_path / "backup"
    _export_rows(cluster, client, table, backup / "day=1", pa.table({"id": [7]}), ["id"])
    cluster.run("export", table, "--output", backup / "day=2")
    schema = pa.schema({"day": pa.int64(), "id": pa.int64()})
    client.create_table(f"{table}_copy", schema, ["day", "id"])
    sort_arguments = (
        "sort",
        backup,
        "--key",
        "day",
        "--output",
        tmp_path / "sorted",
        "--overwrite",
    )
    cluster.run("submit", f"{table}_copy", backup)
    run_buftree(*sort_arguments)
    expected = {"day": [1, 2], "id": [7, 7]}
    assert _read_table(cluster, f"{table}_copy", tmp_path / "copy") == expected
    assert pq.read_table(tmp_path / "sorted").to_pydict() == expected

    (part,) = (backup / "day=2").glob("part-*")
    if damage == "unfinished":
        (backup / "day=2" / "_manifest.json").unlink()
    elif damage == "missing part":
        part.unlink()
    else:
        pq.write_table(pa.table({"id": [8]}), part)
    assert "day=2" in cluster.run("submit", f"{table}_copy", backup, expected_exit_code=2).stderr
    assert "day=2" in run_buftree(*sort_arguments, expected_exit_code=2).stderr


def test_largest_timestamps_of_seconds_are_restored(cluster, client, table, tmp_path):
    max_seconds = (2**63 - 1) // 1000
    seconds = pa.array([-max_seconds, max_seconds], pa.timestamp("s", "UTC"))
    _export_rows(cluster, client, table, tmp_path / "export", pa.table({"ts": seconds}), ["ts"])
    cluster.run("submit", f"{table}_copy", tmp_path / "export")
    query = pa.table({"op": ["range"], "end_ts": pa.array([2**63 - 1], seconds.type)})
    assert client.execute(f"{table}_copy", query)["ts"].combine_chunks() == seconds


@pytest.mark.parametrize("name", ["key_ts", "value_ts"])
@pytest.mark.parametrize("seconds", [2**63 // 1000 + 1, -(2**63)])
def test_timestamp_that_parquet_cannot_store_is_not_inserted(client, table, name, seconds):
    schema = pa.schema(dict.fromkeys(["key_ts", "value_ts"], pa.timestamp("s", "UTC")))
    client.create_table(table, schema, ["key_ts"])
    rows = pa.table({"key_ts": [0, 1], "value_ts": [0, 1]} | {name: [0, seconds]}, schema)
    with pytest.raises(buftree.InvalidInputError, match=f"row 1, column '{name}'"):
        client.submit(table, rows)
    client.submit(table, rows.append_column("op", [["insert", "delete"]]))


def test_restore_merges_with_no_other_records(cluster, client, table, tmp_path):
    backup, copy = tmp_path / "backup" / "day=1", f"{table}_copy"
    _export_rows(cluster, client, table, backup, pa.table({"id": [1]}), ["id"])
    client.submit(table, pa.table({"op": ["delete", "insert"], "id": [1, 2]}))
    cluster.run("export", table, "--output", backup.with_name("day=2"))
    (tmp_path / "rows.csv").write_text("id\n3\n")
    for arguments in (
        (table, backup),
        (copy, backup, backup.with_name("day=2")),
        (copy, backup.parent),
        (copy, tmp_path / "rows.csv", backup),
    ):
        assert "would be merged" in cluster.run("submit", *arguments, expected_exit_code=2).stderr
    assert _read_table(cluster, table, tmp_path / "refused") == {"id": [2]}

    for _ in range(2):
        cluster.run("submit", copy, backup, tmp_path / "rows.csv", "--session", table)
    assert _read_table(cluster, copy, tmp_path / "restored") == {"id": [1, 3]}
    cluster.run("submit", table, *backup.glob("*.parquet"))
    assert _read_table(cluster, table, tmp_path / "merged") == {"id": [1, 2]}


def test_restore_of_a_range_needs_only_that_range_to_be_empty(cluster, client, table, tmp_path):
    rows = pa.table({"shop": [1, 2], "id": [1, 1]})
    client.create_table(table, rows.schema, ["shop", "id"])
    client.submit(table, rows)
    cluster.run("export", table, "--range=shop=1", "--output", tmp_path / "backup")
    restore = ("submit", table, tmp_path / "backup")
    assert "in its range" in cluster.run(*restore, expected_exit_code=2).stderr
    client.submit(table, rows[:1].append_column("op", [["delete"]]))
    cluster.run(*restore)
    assert _read_table(cluster, table, tmp_path / "restored") == rows.to_pydict()


def test_restore_of_overlapping_ranges_is_refused(cluster, client, table, tmp_path):
    rows, copy = pa.table({"id": range(6)}), f"{table}_copy"
    client.create_table(table, rows.schema, ["id"])
    client.submit(table, rows)
    for name, begin, end in ("low", 0, 3), ("middle", 2, 4), ("high", 3, 10):
        bounds = (f"--range=id={begin}", f"--range=end_id={end}")
        cluster.run("export", table, *bounds, "--output", tmp_path / name)
    for name in "low", "high":
        arguments = ("submit", copy, tmp_path / name, tmp_path / "middle")
        assert "would be merged" in cluster.run(*arguments, expected_exit_code=2).stderr
    cluster.run("submit", copy, tmp_path / "high", tmp_path / "low")
    assert _read_table(cluster, copy, tmp_path / "restored") == rows.to_pydict()


def test_export_in_a_partition_follows_no_other_records(cluster, client, table, tmp_path):
    backup, rows = tmp_path / "backup", pa.table({"region": [1], "id": [1]})
    _export_rows(cluster, client, table, backup / "region=1", rows.select(["id"]), ["id"])
    _export_rows(cluster, client, f"{table}_all", tmp_path / "all", rows, ["region", "id"])
    pq.write_table(rows, tmp_path / "rows")
    client.create_table(copy := f"{table}_copy", rows.schema, ["region", "id"])
    for name in "rows", "all":
        process = cluster.run("submit", copy, tmp_path / name, backup, expected_exit_code=2)
        assert "the files before it" in process.stderr


def test_each_partition_has_its_own_chain(cluster, client, table, tmp_path):
    _export_rows(cluster, client, table, tmp_path / "base/region=1", pa.table({"id": [1]}), ["id"])
    client.create_snapshot(table, "base")
    client.submit(table, pa.table({"id": [2]}))
    client.export_parquet(table, tmp_path / "changes/region=1", since="base")
    client.export_parquet(table, tmp_path / "other/region=2")
    schema = pa.schema({"region": pa.int64(), "id": pa.int64()})
    client.create_table(copy := f"{table}_copy", schema, schema.names)
    cluster.run("submit", copy, *(tmp_path / name for name in ("base", "changes", "other")))
    assert _read_table(cluster, copy, tmp_path / "copy")["id"] == [1, 2, 1, 2]
    client.drop_table(table)


def test_partitions_of_an_exported_key_column_do_not_overlap(cluster, client, table, tmp_path):
    rows = pa.table({"id": [1, 2], "region": [1, 2]})
    client.create_table(table, rows.schema, ["id", "region"])
    client.submit(table, rows)
    for condition in "region=1", "region=2":
        cluster.run("export", table, "--filter", condition, "--output", tmp_path / "a" / condition)
    cluster.run("submit", copy := f"{table}_copy", tmp_path / "a")
    assert _read_table(cluster, copy, tmp_path / "copy") == rows.to_pydict()
    process = cluster.run("submit", copy, tmp_path / "a", expected_exit_code=2)
    assert "in its range" in process.stderr


@pytest.mark.parametrize("key_type", [pa.int64(), pa.string()])
def test_session_continues_in_another_key_unless_it_replaces_a_record(
    cluster, client, table, tmp_path, key_type
):
    client.create_table(table, pa.schema({"code": pa.int64()}), ["code"])
    client.submit(table, pa.table({"code": [1, 2, 10]}))
    client.export_parquet(table, tmp_path / "low/region=1", key_range={"end_code": 3})
    client.export_parquet(table, tmp_path / "high/region=1", key_range={"code": 3, "end_code": 20})
    schema = pa.schema({"region": pa.int64(), "id": key_type})
    client.create_table(copy := f"{table}_copy", schema, schema.names)
    restore = ("submit", copy, "--rename=code=id", "--session", table, tmp_path / "low")
    cluster.run(*restore)
    client.submit(copy, pa.table({"op": ["delete", "insert"], "region": [1, 1], "id": [1, 10]}))
    process = cluster.run(*restore, tmp_path / "high", expected_exit_code=2)
    assert "would be merged" in process.stderr
    client.submit(copy, pa.table({"op": ["delete"], "region": [1], "id": [10]}))
    cluster.run(*restore, tmp_path / "high")
    assert sorted(map(int, _read_table(cluster, copy, tmp_path / "copy")["id"])) == [2, 10]
