"""`sort` keeps every value of its files and orders by value, or names what prevents that."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import run_buftree


def _run_sort(directory, inputs, *options, key="k", expected_exit_code=0):
    """Writes each table as Parquet and any other input unchanged. Returns standard error."""
    paths = [directory / f"input{index}" for index in range(len(inputs))]
    for path, contents in zip(paths, inputs, strict=True):
        if isinstance(contents, pa.Table):
            pq.write_table(contents, path)
        else:
            path.write_bytes(contents.encode() if isinstance(contents, str) else contents)
    options = ("--key", key, "--output", directory / "sorted", "--overwrite", *options)
    return run_buftree("sort", *paths, *options, expected_exit_code=expected_exit_code).stderr


def _sort_inputs(directory, inputs, *options, key="k"):
    assert "warning" not in _run_sort(directory, inputs, *options, key=key)
    return pq.read_table(directory / "sorted")


def _get_error(directory, inputs, *options, key="k"):
    return _run_sort(directory, inputs, *options, key=key, expected_exit_code=2)


@pytest.mark.parametrize(
    "text",
    [
        "\tk\n0\t30\n1\t4\n",
        "k\n\nShop;k\na;30\nb;4\n",
        "k\nJanuary\n\nShop;k\na;30\nb;4\n",
        "k;12345\n\nk;v;w\n30;a;b\n4;c;d\n",
        'k,v\n30,"a|k|b|c"\n4,x\n',
    ],
)
def test_header_is_found_by_its_width(tmp_path, text):
    assert _sort_inputs(tmp_path, [text])["k"].to_pylist() == [4, 30]


def test_rows_above_a_wider_header_are_refused(tmp_path):
    assert "rows above" in _get_error(tmp_path, ["a,x\n1,2\na,b,y\n3,4,5\n"], key="a,b")
