"""What other programs find in the Parquet files that buftree writes."""

import datetime
import math
import uuid
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from local_cluster import LocalCluster, run_buftree

import buftree

_LONG_TEXT = "z" * 5000
_VALUES = {
    "score": pa.array([1.0, math.nan, 1.0, None]),
    "ratio": pa.array([1.0, 1.0, math.nan, 1.0], pa.float32()),
    "long_maximum": ["a", "m", _LONG_TEXT, None],
    "long_minimum": ["a" * 5000, "m", "z", None],
    "blob": [b"a", b"m", _LONG_TEXT.encode(), None],
}


def _sort_files(directory: Path, *paths: Path, key: str = "id") -> tuple[Path, str]:
    """Returns the only part and the warnings."""
    options = ("--key", key, "--output", directory / "sorted", "--memory=16MiB")
    process = run_buftree("sort", *paths, *options)
    (part,) = (directory / "sorted").glob("*.parquet")
    return part, process.stderr


def _write_arrow_file(path: Path, rows: pa.Table) -> Path:
    with pa.ipc.new_file(path, rows.schema) as writer:
        writer.write_table(rows)
    return path


@pytest.fixture(
    params=["sort", "sort_with_list", "export", "export_with_decimal256", "results", "python"]
)
def written_file(
    request: pytest.FixtureRequest,
    cluster: LocalCluster,
    client: buftree.Client,
    table: str,
    tmp_path: Path,
) -> Path:
    """_VALUES as one of the writers stores them. Lists and wide decimals have another encoder."""
    rows = pa.table(_VALUES | {"id": range(4)})
    if request.param == "sort_with_list":
        pairs = pa.StructArray.from_arrays([rows[name].chunk(0) for name in _VALUES], list(_VALUES))
        rows = rows.add_column(0, "items", [[[1]] * 4]).add_column(0, "nested", pairs)
    if request.param == "export_with_decimal256":
        rows = rows.append_column("wide", pa.array(range(4), pa.decimal256(50)))
    if request.param.startswith("sort"):
        return _sort_files(tmp_path, _write_arrow_file(tmp_path / "in.arrow", rows))[0]
    client.create_table(table, rows.schema, ["id"])
    client.submit(table, rows)
    output = tmp_path / "output"
    if request.param == "python":
        client.export_parquet(table, output)
    elif request.param == "results":
        (tmp_path / "query.csv").write_text("op,id\nrange,\n")
        cluster.run("submit", table, tmp_path / "query.csv", "--results", output)
    else:
        cluster.run("export", table, "--output", output)
    (path,) = (path for path in output.glob("*.parquet") if pq.read_metadata(path).num_rows)
    return path


def test_statistics_hide_no_row_from_a_filter(written_file: Path) -> None:
    rows = pq.read_table(written_file)
    prefixes = [(), ("nested",)] if "nested" in rows.column_names else [()]
    for prefix in prefixes:
        for name, condition in [
            ("score", "> 5"),
            ("score", "= 'NaN'"),
            ("ratio", "!= 1"),
            *((name, "= 'm'") for name in ("long_maximum", "long_minimum", "blob")),
        ]:
            query = f"SELECT id FROM '{written_file}' WHERE {'.'.join((*prefix, name))} {condition}"
            assert len(duckdb.sql(query).fetchall()) == 1, query
        for expression in [
            pc.field(*prefix, "score").is_nan(),
            pc.field(*prefix, "ratio") != 1,
            pc.field(*prefix, "long_maximum") == "m",
            pc.field(*prefix, "long_minimum") == "m",
            pc.field(*prefix, "blob") == b"m",
        ]:
            assert pq.read_table(written_file, filters=expression).num_rows == 1, expression


def test_key_has_bounds_and_is_declared_as_sorted(written_file: Path) -> None:
    row_group = pq.read_metadata(written_file).row_group(0)
    names = [row_group.column(index).path_in_schema for index in range(row_group.num_columns)]
    statistics = row_group.column(names.index("id")).statistics
    assert (statistics.min, statistics.max) == (0, 3)
    expected = () if "op_index" in names else (pq.SortingColumn(names.index("id")),)
    assert row_group.sorting_columns == expected


@pytest.mark.parametrize(("last_value", "has_deltas"), [(2**28, True), (2**29, False)])
def test_sort_writes_only_deltas_that_fastparquet_reads_correctly(
    tmp_path: Path, last_value: int, has_deltas: bool
) -> None:
    rows = pa.table({"id": [*range(5000), last_value]})
    part, _ = _sort_files(tmp_path, _write_arrow_file(tmp_path / "in.arrow", rows))
    encodings = pq.read_metadata(part).row_group(0).column(0).encodings
    assert ("DELTA_BINARY_PACKED" in encodings) == has_deltas
    assert pq.read_table(part) == rows


def test_sort_uses_only_encodings_that_spark_reads_correctly(tmp_path: Path) -> None:
    numbers = np.arange(10_000)
    texts = pa.array((numbers**2).astype(str), mask=numbers % 3 == 0)
    rows = pa.table({"id": numbers, "text": texts, "blob": texts.cast(pa.binary())})
    part, _ = _sort_files(tmp_path, _write_arrow_file(tmp_path / "in.arrow", rows))
    row_group = pq.read_metadata(part).row_group(0)
    encodings = {name for index in range(3) for name in row_group.column(index).encodings}
    assert encodings <= {"PLAIN", "RLE", "RLE_DICTIONARY", "DELTA_BINARY_PACKED"}
    assert pq.read_table(part) == rows


@pytest.mark.parametrize("key", ["id", "token"])
def test_sort_keeps_parquet_logical_types(tmp_path: Path, key: str) -> None:
    source = tmp_path / "in.parquet"
    # Enough rows for the temporary files.
    duckdb.sql(f"""
        COPY (SELECT 60000 - i AS id, md5(i::VARCHAR)::UUID AS token,
                     to_months(i::INT) + to_seconds(i) AS pause, '10:00:00+00'::TIMETZ AS zoned,
                     '10:00:00'::TIME AS local, ('[' || i || ']')::JSON AS document,
                     [token, NULL] AS tokens, {{'pause': pause, 'zoned': zoned}} AS pair,
                     MAP {{token: pause}} AS pauses
              FROM range(60000) AS indices(i)) TO '{source}'""")
    options = ("--key", key, "--output", tmp_path / "out", "--memory=16MiB")
    assert run_buftree("sort", source, *options).stderr == ""
    expected = duckdb.sql(f"FROM '{source}' ORDER BY {key}")
    actual = duckdb.sql(f"FROM '{tmp_path}/out/*.parquet'")
    assert actual.types == expected.types
    assert actual.to_arrow_table() == expected.to_arrow_table()


@pytest.mark.parametrize("file_format", ["arrow", "parquet"])
def test_sort_keeps_arrow_types(tmp_path: Path, file_format: str) -> None:
    tokens = pa.array([uuid.UUID(int=index).bytes for index in (2, 1)], pa.uuid())
    columns = {
        "id": [2, 1],
        "pause": pa.array([5, None], pa.duration("ms")),
        "pauses": pa.array([[5], []], pa.list_(pa.duration("us"))),
        "ts": pa.array([1, 2], pa.timestamp("us", "Europe/Berlin")),
        "time": pa.array([datetime.time(1), None], pa.time64("ns")),
        "token": tokens,
        "tokens": pa.ListArray.from_arrays([0, 1, 2], tokens),
        "document": pa.array(["{}", "[]"], pa.json_()),
        "half": pa.array(np.array([1.5, 2.5], np.float16)),
        "nothing": pa.nulls(2),
    }
    # As pandas stores a period.
    extension = {"ARROW:extension:name": "test.month", "ARROW:extension:metadata": ""}
    rows = pa.table(columns).append_column(pa.field("month", "int64", metadata=extension), [[1, 2]])
    path = tmp_path / "in"
    _write_arrow_file(path, rows) if file_format == "arrow" else pq.write_table(rows, path)
    part, warnings = _sort_files(tmp_path, path)
    assert warnings == ""
    actual = pq.read_table(part)
    assert actual == rows.take([1, 0])
    assert actual.field("month").metadata == rows.field("month").metadata
    assert duckdb.sql(f"SELECT token, document FROM '{part}'").types == ["UUID", "JSON"]


def test_sort_keeps_a_type_beside_an_ignored_column_of_a_similar_name(tmp_path: Path) -> None:
    rows = pa.table({"id": [1], "Token": [1], "token": pa.array([bytes(16)], pa.uuid())})
    path = _write_arrow_file(tmp_path / "in.arrow", rows)
    run_buftree("sort", path, "--key=id", "--ignore-column=Token", "--output", tmp_path / "out")
    assert pq.read_table(tmp_path / "out") == rows.drop_columns("Token")


def test_sort_names_each_type_that_it_changes(tmp_path: Path) -> None:
    tokens = pa.array([bytes(16)], pa.uuid())
    halves = pa.array(np.ones(1, np.float16))
    paths = [
        _write_arrow_file(tmp_path / f"{index}.arrow", pa.table({"id": halves, "token": column}))
        for index, column in enumerate([tokens, tokens.storage])
    ]
    part, warnings = _sort_files(tmp_path, *paths)
    assert pq.read_schema(part).types == [pa.float32(), pa.binary(16)]
    assert "warning: column 'id' has the type halffloat" in warnings
    assert "warning: column 'token' has the type extension<arrow.uuid>" in warnings


def test_sort_names_the_value_that_makes_numbers_text(tmp_path: Path) -> None:
    (tmp_path / "1.csv").write_text("id,amount\n1,1.50\n2,2.50\n")
    (tmp_path / "2.csv").write_text("id,amount\n3,3.50\n4,#DIV/0!\n5,4.50\n")
    part, warnings = _sort_files(tmp_path, tmp_path / "1.csv", tmp_path / "2.csv")
    assert pq.read_table(part)["amount"][3].as_py() == "#DIV/0!"
    assert "2.csv: row 1, column 'amount': value '#DIV/0!'" in warnings


def test_sort_refuses_types_that_it_cannot_order_or_store(tmp_path: Path) -> None:
    duckdb.sql(f"COPY (SELECT 1 AS id, INTERVAL 256 DAY AS pause) TO '{tmp_path}/in.parquet'")
    pauses = pa.array([(1, 2, 3)], pa.month_day_nano_interval())
    _write_arrow_file(tmp_path / "in.arrow", pa.table({"id": [1], "pause": pauses}))
    for name, key, output_format in [
        ("in.parquet", "pause", "parquet"),
        ("in.parquet", "id", "csv"),
        ("in.arrow", "id", "parquet"),
    ]:
        options = ("--key", key, "--format", output_format, "--output", tmp_path / "out")
        process = run_buftree("sort", tmp_path / name, *options, expected_exit_code=2)
        assert "column 'pause' has the type" in process.stderr


def test_sort_reads_nested_views_and_dictionaries(tmp_path: Path) -> None:
    def create_rows(texts: pa.Array, categories: pa.Array) -> pa.Table:
        offsets = np.arange(len(texts) + 1)
        pairs = pa.StructArray.from_arrays([texts, categories], ["text", "category"])
        return pa.table(
            {
                "id": offsets[:0:-1],
                "texts": pa.LargeListArray.from_arrays(offsets, texts),
                "pairs": pa.ListArray.from_arrays(offsets, pairs),
                "categories": pa.FixedSizeListArray.from_arrays(categories, 1),
                "by_text": pa.MapArray.from_arrays(offsets, texts, categories),
                "category": categories,
            }
        )

    numbers = np.arange(40_000)
    texts = pa.array([f"longer than an inline view {number}" for number in numbers])
    indices, names = pa.array(numbers % 2, pa.uint32(), mask=numbers % 5 == 0), pa.array(["a", "b"])
    categories = pa.DictionaryArray.from_arrays(indices, names.cast(pa.string_view()))
    rows = create_rows(texts.cast(pa.string_view()), categories)
    path = _write_arrow_file(tmp_path / "in.arrow", rows)
    run_buftree("sort", path, "--key=id", "--output", tmp_path / "out", "--memory=16MiB")
    assert pq.read_table(tmp_path / "out") == create_rows(texts, names.take(indices)).sort_by("id")


def test_python_sort_keeps_or_refuses_a_type(client: buftree.Client) -> None:
    rows = pa.table({"id": [1], "ts": pa.array([1], pa.timestamp("us", "Europe/Berlin"))})
    assert client.sort(rows, ["id"]) == rows
    for column in [pa.array([1], pa.duration("s")), pa.array([bytes(16)], pa.uuid())]:
        with pytest.raises(buftree.InvalidInputError, match="'other'"):
            client.sort(rows.append_column("other", column), ["id"])
