"""A directory of results shows only complete files, and another table's file is not a result."""

import subprocess
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import BINARY, LocalCluster, parse_json_lines

import buftree

_SCHEMA = pa.schema({"id": pa.int64()})


@pytest.fixture
def queries_path(client: buftree.Client, table: str, tmp_path: Path) -> Path:
    client.create_table(table, _SCHEMA, ["id"])
    client.submit(table, pa.table({"id": range(100)}))
    path = tmp_path / "queries.csv"
    path.write_text("op\nrange\n")
    return path


def test_killed_submit_leaves_no_file_among_the_results(
    cluster: LocalCluster, table: str, queries_path: Path, tmp_path: Path
) -> None:
    directory = tmp_path / "results"
    arguments = ["submit", table, queries_path, "--results", directory, "--session", table]
    # SIGXFSZ kills it within its result file.
    command = [
        "prlimit",
        "--fsize=16",
        "--core=0",
        BINARY,
        *arguments,
        "--cluster",
        cluster.directory,
    ]
    assert subprocess.run(command, capture_output=True).returncode < 0
    assert list(directory.rglob("*.tmp"))
    assert not [path for path in directory.iterdir() if path.is_file()]
    cluster.run(*arguments)
    assert len(list(directory.iterdir())) == 1
    assert duckdb.read_parquet(f"{directory}/*").count("*").fetchone() == (100,)


def test_result_file_of_another_table_is_not_accepted(
    cluster: LocalCluster, client: buftree.Client, table: str, queries_path: Path, tmp_path: Path
) -> None:
    other_table, directory = f"{table}_other", tmp_path / "results"
    client.create_table(other_table, _SCHEMA, ["id"])
    cluster.run("submit", other_table, queries_path, "--results", tmp_path / "other")
    arguments = ["submit", table, queries_path, "--results", directory, "--session", table]
    for _ in range(2):
        (line,) = parse_json_lines(cluster.run(*arguments).stdout)
    path = directory / f"{line['sequence']}.parquet"
    assert pq.read_table(path).num_rows == 100
    next((tmp_path / "other").iterdir()).replace(path)
    assert "results are missing" in cluster.run(*arguments, expected_exit_code=1).stderr


def test_result_file_with_other_columns_is_not_accepted(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, pa.schema(dict.fromkeys(["id", "a", "b"], pa.int64())), ["id"])
    path = tmp_path / "queries.csv"
    path.write_text("op\nrange\n")
    arguments = ["submit", table, path, "--results", tmp_path / "results", "--session", table]
    for _ in range(2):
        cluster.run(*arguments, "--columns", "a")
    for options in (["--columns", "b"], []):
        assert "other columns" in cluster.run(*arguments, *options, expected_exit_code=1).stderr
