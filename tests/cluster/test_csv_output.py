"""The CSV output of `sort` is read back with every row and value."""

from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import run_buftree


def _sort_file(path: Path, output_directory: Path, extension: str, key: str = "id") -> Path:
    run_buftree("sort", path, "--key", key, "--output", output_directory, "--format", extension)
    (part_path,) = output_directory.glob("part-*")
    return part_path


def _write_csv_part(directory: Path, rows: pa.Table) -> Path:
    pq.write_table(rows, directory / "rows.parquet")
    return _sort_file(directory / "rows.parquet", directory / "csv", "csv")


@pytest.mark.parametrize(
    "columns",
    [
        {"id": [1, 2, 3], "code": ["10", "NA", "1.50"], "flag": ["true", "TRUE", None]},
        {"id": [1], "note": ["a\n2,b\n3,c\n4,d"]},
        {"id": ["10", "9", "x"], "day": ["01/02/2024", "", " 2024-01-31"]},
        {"id": [Decimal("1.200")], "price": ["0,5 €"], "day": [date(2024, 1, 31)]},
        {"id": pa.array([1, 2], pa.int8()), "ratio": [0.1, float("inf")], "data": [b"1", None]},
        {"id": [datetime(2024, 1, 31, tzinfo=UTC)], "ratio": pa.array([1e20], pa.float32())},
    ],
)
def test_part_is_read_with_the_types_of_its_manifest(tmp_path: Path, columns: dict) -> None:
    part_path = _write_csv_part(tmp_path, pa.table(columns))
    assert _sort_file(part_path, tmp_path / "again", "csv").read_text() == part_path.read_text()
    assert pq.read_table(_sort_file(part_path, tmp_path / "typed", "parquet")) == pa.table(columns)


@pytest.mark.parametrize("has_manifest", [True, False])
@pytest.mark.parametrize(
    "columns",
    [
        {"id": [1, None, None]},
        {"id": [date(2024, 1, 31), None]},
        {"id": [True, None]},
        {"id": ["a", None, None], "note": ["", None, "b"]},
        {"id": ["a", None], "count": pa.nulls(2, pa.int64())},
        {"id": ["a", None, None, None, None], "count": [1, None, 3, None, 4]},
    ],
)
def test_rows_of_only_nulls_are_read_back(
    tmp_path: Path, columns: dict, has_manifest: bool
) -> None:
    path = _write_csv_part(tmp_path, pa.table(columns))
    if not has_manifest:
        path = path.rename(tmp_path / "rows.csv")
    rows = pq.read_table(_sort_file(path, tmp_path / "sorted", "parquet"))
    assert rows.to_pydict() == pa.table(columns).to_pydict()


def test_manifest_identifies_the_nulls_of_a_single_column(tmp_path: Path) -> None:
    rows = pa.table({"id": pa.nulls(2, pa.int64())})
    path = _write_csv_part(tmp_path, rows)
    assert pq.read_table(_sort_file(path, tmp_path / "sorted", "parquet")) == rows


def test_null_of_a_single_string_column_is_refused(tmp_path: Path) -> None:
    pq.write_table(pa.table({"id": ["", "a", None]}), tmp_path / "rows.parquet")
    arguments = ("sort", tmp_path / "rows.parquet", "--key=id", "--format=csv", "--output")
    assert "empty line" in run_buftree(*arguments, tmp_path / "csv", expected_exit_code=2).stderr
    assert not list((tmp_path / "csv").glob("part-*"))


def test_empty_lines_in_a_part_of_version_0_4_are_nulls(tmp_path: Path) -> None:
    path = _write_csv_part(tmp_path, pa.table({"id": ["", "abc"]}))
    path.write_text(path.read_text().replace('"abc"', '"a"\n\n'))
    rows = pq.read_table(_sort_file(path, tmp_path / "sorted", "parquet"))
    assert rows["id"].to_pylist() == ["", "a", None, None]


def test_csv_values_keep_their_spelling_and_sort_by_value(tmp_path: Path) -> None:
    header = '"id","day","flag","count","note"'
    lines = [
        '($3),31-Jan-2024,TRUE,NA,"a ""b"""',
        '$9.25,2024/02/01,false,10,""',
        '"$1,200.5",2024-01-05,,9,',
    ]
    path = tmp_path / "rows.csv"
    path.write_text("\n".join([header, *reversed(lines), ""]))
    part_path = _sort_file(path, tmp_path / "csv", "csv")
    assert part_path.read_text().splitlines() == [header, *lines]
    by_count = _sort_file(part_path, tmp_path / "by_count", "csv", key="count")
    assert by_count.read_text() == path.read_text()
    assert pq.read_table(_sort_file(part_path, tmp_path / "typed", "parquet")) == pq.read_table(
        _sort_file(path, tmp_path / "expected", "parquet")
    )


def test_spelling_that_the_output_makes_ambiguous_needs_normalize(tmp_path: Path) -> None:
    path = tmp_path / "rows.csv"
    path.write_text("id;amount\n2;0,5\n1;1.234\n")
    arguments = ("sort", path, "--key=id", "--format=csv", "--output", tmp_path / "csv")
    assert "--normalize" in run_buftree(*arguments, expected_exit_code=2).stderr
    run_buftree(*arguments, "--normalize")
    (part_path,) = (tmp_path / "csv").glob("part-*")
    assert part_path.read_text() == '"id","amount"\n1,1234.0\n2,0.5\n'


def test_strings_of_a_part_without_its_manifest_stay_strings(tmp_path: Path) -> None:
    rows = pa.table(
        {"id": [1, 2, 3], "code": ["10", "NA", "1.50"], "day": ["31.01.2024", None, ""]}
    )
    path = _write_csv_part(tmp_path, rows)
    (path.parent / "_manifest.json").unlink()
    assert pq.read_table(_sort_file(path, tmp_path / "sorted", "parquet")) == rows


def test_decimal_commas_of_a_part_are_not_lists(tmp_path: Path) -> None:
    (tmp_path / "rows.csv").write_text("id;amount\n1;1,5\n")
    path = _sort_file(tmp_path / "rows.csv", tmp_path / "csv", "csv")
    rows = pq.read_table(_sort_file(path, tmp_path / "sorted", "parquet"))
    assert rows["amount"].to_pylist() == [1.5]


def test_truncated_part_is_refused(tmp_path: Path) -> None:
    path = _write_csv_part(tmp_path, pa.table({"id": [1, 2]}))
    path.write_text(path.read_text().removesuffix("2\n"))
    arguments = ("sort", path, "--key=id", "--output", tmp_path / "sorted")
    assert "was written with" in run_buftree(*arguments, expected_exit_code=2).stderr


def test_comma_with_two_meanings_is_not_written(tmp_path):
    (tmp_path / "point.csv").write_text('id,amount\n1,"1,234"\n2,0.5\n')
    (tmp_path / "comma.csv").write_text("id;amount\n3;1,234\n4;0,5\n")
    paths = (tmp_path / "point.csv", tmp_path / "comma.csv")
    arguments = ("sort", *paths, "--key=id", "--format=csv", "--output", tmp_path / "sorted")
    assert "--normalize" in run_buftree(*arguments, expected_exit_code=2).stderr
    run_buftree(*arguments, "--normalize")
