"""Directories named `column=value`, as pyarrow and DuckDB write them."""

import datetime
import json
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from local_cluster import LocalCluster, run_buftree
from model import read_export

import buftree

_ROWS = pa.table(
    {
        "id": range(6),
        "country": ["DE", "NA", None, "a/b=c 100%+é", "DE", "007"],
        "day": [datetime.date(2024, 1, day) for day in (1, 1, 2, 2, 3, 3)],
        "store": [10, 9, 10, None, -1, 9],
    }
)
_PARTITION_NAMES = ["country", "day", "store"]


def _write_dataset(directory: Path, writer: str) -> Path:
    if writer.startswith("duckdb"):
        repeats_columns = writer == "duckdb_with_columns"
        duckdb.from_arrow(_ROWS).write_parquet(
            str(directory), partition_by=_PARTITION_NAMES, write_partition_columns=repeats_columns
        )
        return directory
    file_format = "parquet" if writer == "json" else writer
    ds.write_dataset(
        _ROWS,
        directory,
        format=file_format,
        partitioning=_PARTITION_NAMES,
        partitioning_flavor="hive",
    )
    if writer == "json":
        for path in list(directory.rglob("*.parquet")):
            rows = pq.ParquetFile(path).read().to_pylist()
            path.with_suffix(".jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
            path.unlink()
    return directory


def _write_text(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def _sort_rows(directory: Path, *arguments: object) -> pa.Table:
    run_buftree("sort", *arguments, "--output", directory / "out", "--overwrite")
    return pq.read_table(directory / "out")


@pytest.mark.parametrize(
    "writer", ["parquet", "ipc", "csv", "json", "duckdb", "duckdb_with_columns"]
)
def test_commands_read_partition_columns(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path, writer: str
) -> None:
    dataset = _write_dataset(tmp_path / "dataset", writer)
    paths = sorted(dataset.glob("*/*/*/*"))
    assert _sort_rows(tmp_path, *paths, "--key=store,id") == _ROWS.sort_by(
        [("store", "ascending"), ("id", "ascending")]
    )
    for name in ["_SUCCESS", "country=DE/.part.crc", "_temporary/part.csv"]:
        _write_text(dataset / name, "id\n99\n")
    assert _sort_rows(tmp_path, dataset, "--key=id") == _ROWS

    (first_path,) = dataset.glob("country=DE/day=2024-01-01/*/*")
    cluster.run("create-table", table, "--from", first_path, "--key=id")
    cluster.run("submit", table, dataset)
    assert read_export(client, table).cast(_ROWS.schema) == _ROWS


def test_python_takes_a_partitioned_dataset(
    client: buftree.Client, table: str, tmp_path: Path
) -> None:
    dataset = ds.dataset(_write_dataset(tmp_path, "parquet"), partitioning="hive")
    client.create_table(table, _ROWS.schema, ["id"])
    client.submit(table, dataset.scanner().to_reader)
    assert read_export(client, table).cast(_ROWS.schema) == _ROWS
    assert client.sort(dataset.to_table(), ["id"]).cast(_ROWS.schema) == _ROWS


def test_a_column_of_the_file_may_repeat_the_directory(tmp_path: Path) -> None:
    paths = [
        _write_text(tmp_path / "Month=01/a.csv", "id,month\n1,1\n"),
        _write_text(tmp_path / "month=2/b.jsonl", '{"id": 2, "month": 2}\n{"id": 3}\n'),
    ]
    assert _sort_rows(tmp_path, *paths, "--key=id")["month"].to_pylist() == [1, 2, 2]


@pytest.mark.parametrize(
    ("directory", "expected_text"),
    [
        ("country=DE", "row 1, column 'country': value 'FR' contradicts the directory"),
        ("country=__HIVE_DEFAULT_PARTITION__", "row 0, column 'country': value 'DE' contradicts"),
        ("store=1/store=2", "different values to column 'store'"),
        ("store=NULL", "'store=NULL' means null to DuckDB"),
    ],
)
@pytest.mark.parametrize("extension", ["csv", "parquet"])
def test_ambiguous_directories_are_refused(
    tmp_path: Path, directory: str, expected_text: str, extension: str
) -> None:
    rows = pa.table({"id": [1, 2], "country": ["DE", "FR"]})
    ds.write_dataset(rows, tmp_path / directory, format=extension)
    (path,) = (tmp_path / directory).iterdir()
    options = ("--key=id", "--output", tmp_path / "out")
    assert expected_text in run_buftree("sort", path, *options, expected_exit_code=2).stderr
    assert _sort_rows(tmp_path, path, "--key=id", "--no-partition-columns") == rows


@pytest.mark.parametrize("options", [(), ("--decimal-separator=comma",)])
def test_a_directory_has_a_decimal_point(tmp_path: Path, options: tuple[str, ...]) -> None:
    paths = [
        _write_text(tmp_path / f"rate={rate}/a.csv", f"id;amount\n{id};2,5\n")
        for id, rate in enumerate(["1.500", "2"])
    ]
    rows = _sort_rows(tmp_path, *paths, "--key=id", *options)
    assert rows["rate"].to_pylist() == [1.5, 2]
    assert rows["amount"].to_pylist() == [2.5, 2.5]


@pytest.mark.parametrize(
    ("log_path", "format_name"),
    [
        ("_delta_log/0.json", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("_spark_metadata/0", "Spark Structured Streaming"),
        ("metadata/v1.metadata.json", "Iceberg"),
        ("manifest/manifest-list-1a-0", "Paimon"),
    ],
)
def test_no_part_of_a_table_with_a_transaction_log_is_read(
    cluster: LocalCluster, table: str, tmp_path: Path, log_path: str, format_name: str
) -> None:
    dataset = _write_dataset(tmp_path / "dataset", "parquet")
    (dataset / log_path).parent.mkdir()
    (dataset / log_path).touch()
    (tmp_path / "link").symlink_to(dataset / "country=DE")
    for path in dataset, dataset / "country=DE", tmp_path / "link", next(dataset.rglob("part-*")):
        for command in ("sort", "--key=id", "--output", tmp_path / "out"), ("submit", table):
            assert format_name in cluster.run(*command, path, expected_exit_code=2).stderr


@pytest.mark.parametrize(
    "names",
    [
        ["hour=8/a", "hour=9/a", "hour=10/a", "hour=__HIVE_DEFAULT_PARTITION__/a"],
        ["rate=-10/a", "rate=-2/a", "rate=1.25/a", "rate=1.5/a"],
        ["day=2024-9-30/hour=9/a", "day=2024-9-30/hour=10/a", "day=2024-10-1/hour=0/a"],
        ["ts=2024-01-31 09:00:00.25/a", "ts=2024-01-31 09:00:00.5/a", "ts=2024-01-31 23:00:00/a"],
        ["ts=2024-10-27 02:30:00.0+02:00/a", "ts=2024-10-27 02:00:00.0+01:00/a", "ts=unknown/a"],
        ["day=31.12.2023/a", "day=30.01.2024/a"],
        ["week=W9/a", "week=W10/data_2", "week=W10/data_10"],
        ["log=1/0019", "log=1/001a", "log=1/0020"],
        ["log=0199/a", "log=01e0/a"],
        ["log=1/1706695200.123456.csv", "log=1/1706695200.98765.csv"],
        ["log=1/00-base", "log=1/01HQ42A000", "log=1/01HQ4A0000", "log=1/01HQ4AA000"],
        ["log=1/base", "log=1/log-0009", "log=1/log-000a", "log=1/log-0010"],
        ["log=1/20240131", "log=1/202401311200", "log=1/20240201"],
        ["time=20240131/a", "time=202401311200/a", "time=20240201/a"],
        ["log=1/base", "log=1/data_9.v2.csv", "log=1/data_10.v2.csv", "log=1/final"],
        ["log=1/2024-01-31_9", "log=1/2024-01-31_10", "log=1/2024-02-01_1"],
        ["log=1/2024-01-31.9", "log=1/2024-01-31.10", "log=1/2024-02-01.1"],
        ["log=1/app_20240131.2.csv", "log=1/app_20240131.11.csv"],
        ["log=1/d_20240131T120005.25", "log=1/d_20240131T120005.5"],
        ["log=1/v1.1", "log=1/v1.10", "log=1/v2.0"],
    ],
)
def test_files_are_applied_in_the_order_of_their_values(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path, names: list[str]
) -> None:
    client.create_table(table, pa.schema({"id": pa.int64(), "version": pa.int64()}), ["id"])
    for version, name in enumerate(names):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"id,version\n1,{version}\n")
    lines = cluster.run("submit", table, tmp_path).stdout.splitlines()
    assert [json.loads(line)["file"] for line in lines] == [str(tmp_path / name) for name in names]
    assert read_export(client, table)["version"].to_pylist() == [len(names) - 1]


@pytest.mark.parametrize(
    ("stem", "last_counter"),
    [("v1", 10), ("2024-01-31-12", 10), ("1706695200", 10), ("log.2024013112", 11)],
)
def test_digits_that_may_be_a_counter_or_a_fraction_give_no_order(
    cluster: LocalCluster,
    client: buftree.Client,
    table: str,
    tmp_path: Path,
    stem: str,
    last_counter: int,
) -> None:
    client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    for counter in 9, last_counter:
        _write_text(tmp_path / "log=1" / f"{stem}.{counter}", "id\n1\n")
    message = cluster.run("submit", table, tmp_path, expected_exit_code=2).stderr
    assert "a counter or a fraction" in message
    assert len(read_export(client, table)) == 0


def test_files_of_ducklake_are_refused(tmp_path: Path) -> None:
    pq.write_to_dataset(_ROWS, tmp_path / "data", ["day"], basename_template="ducklake-{i}.parquet")
    arguments = ("sort", tmp_path / "data", "--key=id", "--output", tmp_path / "out")
    assert "DuckLake" in run_buftree(*arguments, expected_exit_code=2).stderr


def test_ambiguous_dates_give_no_order(cluster: LocalCluster, table: str, tmp_path: Path) -> None:
    for day in "01%2F02%2F2024", "02%2F01%2F2024":
        _write_text(tmp_path / f"day={day}" / "part.csv", "id\n1\n")
    assert "--date-order" in cluster.run("submit", table, tmp_path, expected_exit_code=2).stderr


@pytest.mark.parametrize(
    "option", ["--no-partition-columns", "--ignore-column=day", "--text-column=day"]
)
def test_single_ambiguous_date_needs_no_order(tmp_path: Path, option: str) -> None:
    _write_text(tmp_path / "data" / "day=01-02-2024" / "part.csv", "id\n1\n")
    run_buftree("sort", tmp_path / "data", "--key=id", "--output", tmp_path / "out", option)
    assert pq.read_table(tmp_path / "out")["id"].to_pylist() == [1]


def test_submit_names_a_directory_that_is_no_column(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, pa.schema({"id": pa.int64(), "country": pa.string()}), ["id"])
    paths = [_write_text(tmp_path / f"nation=DE/{id}.csv", f"id\n{id}\n") for id in (1, 2)]
    assert cluster.run("submit", table, *paths).stderr.count("no column 'nation'") == 1
    assert cluster.run("submit", table, paths[0], "--ignore-column=nation").stderr == ""
    assert cluster.run("submit", table, paths[1], "--rename=nation=country").stderr == ""
    assert read_export(client, table)["country"].to_pylist() == [None, "DE"]

    # The directory of an export is not a column.
    cluster.run("export", table, "--output", tmp_path / "country=FR")
    cluster.run("submit", f"{table}_copy", tmp_path / "country=FR")
    assert read_export(client, f"{table}_copy") == read_export(client, table)
