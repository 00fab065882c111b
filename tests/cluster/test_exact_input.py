"""`sort` keeps every value of its files and orders by value, or names what prevents that."""

import bz2
import gzip
import io
import itertools
import json
import subprocess
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS, run_buftree

import buftree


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
    assert "rows above" in _get_error(tmp_path, ["k,x\na,b\n\nk,y,z\nc,d,e\n"])


def test_value_of_a_single_column_is_not_the_header(tmp_path):
    assert _sort_inputs(tmp_path, ["k\na\nk|b\nz\n"])["k"].to_pylist() == ["a", "k|b", "z"]


def _make_csv(values):
    return "k,v\n" + "".join(f"{index},{value}\n" for index, value in enumerate(values, 1))


def _make_table(value, value_type=None):
    return pa.table({"k": [0], "v": pa.array([value], value_type)})


def _format_json_lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


@pytest.mark.parametrize(
    "values",
    [
        ["-20.50", "-3", "+9", "+100"],
        ["99.10", "1 234.50", "10 000.00"],
        [repr(2.0**-24), "9.5", "10.0"],
        ["1" * 40, "2" * 40],
    ],
)
def test_text_numbers_sort_by_value(tmp_path, values):
    keys = _sort_inputs(tmp_path, [_make_csv(values[::-1])], key="v")["k"].to_pylist()
    assert keys == list(range(len(values), 0, -1))


@pytest.mark.parametrize(
    "text",
    [
        _make_csv(["0." + "3" * 36, "9.5", "10", "100"]),
        _make_csv(["9007199254740993", "1.5e+3"]),
        _make_csv(["15.03.2023", "31.01.2024", "00000000"]),
        _format_json_lines({"v": value} for value in [9, 10, "unknown"]),
        _format_json_lines({"v": value} for value in ["15.03.2023", "01.02.2024", "pending"]),
    ],
)
def test_key_of_numbers_or_dates_is_not_sorted_as_text(tmp_path, text):
    assert "makes this a text column" in _get_error(tmp_path, [text], key="v")


@pytest.mark.parametrize("options", [(), ("--decimal-separator", "comma")])
def test_ip_addresses_stay_text(tmp_path, options):
    addresses = ["192.168.178.100", "192.168.178.101"]
    for values in (addresses, ["10.0.0.1", *addresses]):
        assert _sort_inputs(tmp_path, [_make_csv(values)], *options)["v"].to_pylist() == values
    numbers = _sort_inputs(tmp_path, [_make_csv(["1.200.100.150", "2.500.000"])], *options)
    assert numbers["v"].to_pylist() == [1_200_100_150, 2_500_000]


@pytest.mark.parametrize(
    ("rows", "text", "expected", "expected_type"),
    [
        (_make_table(1.0), "4000123456789012345", 4000123456789012345, pa.uint64()),
        (_make_table(0.5), "10000000000000000", 1e16, pa.float64()),
        (_make_table(1.0), "0.1", 0.1, pa.float64()),
        (_make_table(1.0, pa.float32()), "1234567.89", 1234567.89, pa.float64()),
        (_make_table(1.0, pa.float32()), "2.5", 2.5, pa.float32()),
        (_make_table(1, pa.int32()), "7", 7, pa.int32()),
        (_make_table(1, pa.int32()), "3000000000", 3_000_000_000, pa.int64()),
        (_make_table(1, pa.uint8()), "-1", -1, pa.int64()),
        (_make_table(1), "2.50", Decimal("2.5"), pa.decimal128(21, 2)),
        (_make_table(Decimal("10.25")), "3.5", Decimal("3.5"), pa.decimal128(4, 2)),
        (_make_table(Decimal("10.25")), "100.125", Decimal("100.125"), pa.decimal128(6, 3)),
        (_make_table(None), "9", 9, pa.int64()),
        (
            _make_table(0, pa.timestamp("ms")),
            "2024-01-31 00:00:00.000001",
            datetime(2024, 1, 31, microsecond=1),
            pa.timestamp("us"),
        ),
    ],
)
def test_text_and_parquet_share_a_type_that_holds_both(
    tmp_path, rows, text, expected, expected_type
):
    for inputs in itertools.permutations([rows, _make_csv([text])]):
        column = _sort_inputs(tmp_path, inputs)["v"]
        assert (column.type, column.to_pylist()) == (
            expected_type,
            [rows["v"][0].as_py(), expected],
        )


def test_leading_zero_is_not_dropped_for_a_parquet_integer(tmp_path):
    inputs = [_make_table(10115), _make_csv(["01067"])]
    assert "--text-column" in _get_error(tmp_path, inputs)
    rows = _sort_inputs(tmp_path, inputs, "--text-column", "v")
    assert rows["v"].to_pylist() == ["10115", "01067"]


@pytest.mark.parametrize(
    "tables",
    [
        (_make_table([]), _make_table(["a", None])),
        (_make_table([1], pa.large_list(pa.int64())), _make_table([2, 3], pa.list_(pa.int32()))),
        (_make_table([1, 2], pa.list_(pa.int8(), 2)), _make_table([300])),
        (_make_table([{"a": 1, "b": None}]), _make_table([None, {"a": 2, "b": "x"}])),
        (
            _make_table([("a", 1)], pa.map_(pa.string(), pa.int8())),
            _make_table([("b", 300)], pa.map_(pa.string(), pa.int64())),
        ),
        (_make_table(1, pa.time32("ms")), _make_table(1, pa.time64("us"))),
        (_make_table(1, pa.duration("ms")), _make_table(1, pa.duration("us"))),
        (_make_table(2**63 + 5, pa.uint64()), _make_table(-5)),
        (_make_table(2**62), _make_table(Decimal("100.25"))),
    ],
)
def test_parquet_files_share_a_type_that_holds_both(tmp_path, tables):
    for inputs in itertools.permutations(tables):
        expected = [rows["v"][0].as_py() for rows in inputs]
        assert _sort_inputs(tmp_path, inputs)["v"].to_pylist() == expected


def test_nested_value_is_not_rounded_to_the_common_type(tmp_path):
    assert "without loss" in _get_error(tmp_path, [_make_table([2**53 + 1]), _make_table([0.5])])


@pytest.mark.parametrize(
    "rows",
    [
        _make_table(2**31 - 1, pa.date32()),
        _make_table(2**63 - 1, pa.timestamp("us")),
        _make_table(-(2**63) + 1, pa.timestamp("us", "UTC")),
        _make_table(86_400 * 10**6, pa.time64("us")),
    ],
)
def test_csv_output_refuses_a_time_without_a_spelling(tmp_path, rows):
    assert "no spelling in CSV" in _get_error(tmp_path, [rows], "--format", "csv")


@pytest.mark.parametrize("year", [1, 1900, 2024, 9999])
def test_csv_output_keeps_the_instant_of_a_zoned_timestamp(tmp_path, year):
    instant = datetime(year, 6, 1, tzinfo=UTC)
    _run_sort(
        tmp_path, [_make_table(instant, pa.timestamp("us", "Europe/Paris"))], "--format", "csv"
    )
    (part,) = (tmp_path / "sorted").glob("*.csv")
    assert datetime.fromisoformat(part.read_text().split(",")[-1].strip()) == instant


def _add_range_index(rows, start, stop, step, name="txn_id"):
    index = {"kind": "range", "name": name, "start": start, "stop": stop, "step": step}
    return rows.replace_schema_metadata({"pandas": json.dumps({"index_columns": [index]})})


@pytest.mark.parametrize("file_format", ["parquet", "file", "stream"])
def test_named_pandas_range_index_is_a_column(tmp_path, file_format):
    row_count = 1_000_000
    rows = _add_range_index(pa.table({"k": -np.arange(row_count)}), 7, 7 - 2 * row_count + 1, -2)
    sink = io.BytesIO()
    if file_format == "parquet":
        pq.write_table(rows, sink, row_group_size=100_000)
    else:
        with getattr(pa.ipc, f"new_{file_format}")(sink, rows.schema) as writer:
            writer.write_table(rows, 100_000)
    output = _sort_inputs(tmp_path, [sink.getvalue()], "--memory", "16MiB")
    assert np.array_equal(output["txn_id"], 7 + 2 * output["k"].to_numpy())
    assert _sort_inputs(tmp_path, [rows[:5]]).column_names == ["k"]


@pytest.mark.parametrize("names", [["k"], ["k", "txn_id"]])
def test_submit_stores_a_range_index_if_the_table_has_it(cluster, client, table, tmp_path, names):
    client.create_table(table, pa.schema(dict.fromkeys(names, pa.int64())), ["k"])
    pq.write_table(_add_range_index(pa.table({"k": [1, 2]}), 5, 7, 1), tmp_path / "input")
    cluster.run("submit", table, tmp_path / "input")
    rows = client.execute(table, pa.table({"op": ["range"]}))
    assert rows[names[-1]].to_pylist() == ([5, 6] if "txn_id" in names else [1, 2])


def test_submit_refuses_a_range_index_without_values(cluster, client, table, tmp_path):
    client.create_table(table, pa.schema({"k": pa.int64(), "txn_id": pa.int64()}), ["k"])
    pq.write_table(_add_range_index(pa.table({"k": [1, 2]}), 5, 9, 1), tmp_path / "input")
    process = cluster.run("submit", table, tmp_path / "input", expected_exit_code=2)
    assert "'txn_id' is a pandas RangeIndex" in process.stderr
    cluster.run("submit", table, tmp_path / "input", "--ignore-column", "txn_id")
    assert client.execute(table, pa.table({"op": ["range"]}))["txn_id"].to_pylist() == [None, None]


@pytest.mark.parametrize(
    ("key", "last_op", "expected_ids"),
    [
        (["k"], "lookup", [2]),
        (["k"], "insert", [1, 2]),
        (["k"], "INSERT", [1, 2]),
        (["k", "txn_id"], "range", [1, 2]),
    ],
)
def test_only_inserts_need_the_range_index_of_a_value_column(
    cluster, client, table, tmp_path, key, last_op, expected_ids
):
    stored_rows = pa.table({"k": [1, 2], "txn_id": [5, 6]})
    client.create_table(table, stored_rows.schema, key)
    client.submit(table, stored_rows)
    rows = pa.table({"op": ["delete", last_op], "k": [1, 2]})
    pq.write_table(_add_range_index(rows, 5, 9, 1), tmp_path / "input")
    is_refused = last_op != "lookup"
    arguments = (table, tmp_path / "input", "--results", tmp_path / "results")
    process = cluster.run("submit", *arguments, expected_exit_code=2 if is_refused else 0)
    assert ("'txn_id' is a pandas RangeIndex" in process.stderr) == is_refused
    assert client.execute(table, pa.table({"op": ["range"]}))["k"].to_pylist() == expected_ids


@pytest.mark.parametrize(
    "operations",
    [
        {},
        {"op": ["lookup", "insert"]},
        {"op": ["lookup", "INSERT"]},
        {"op": [b"lookup", b"insert"]},
        {"op": pa.array([b"Lookup", b"Insert"]).dictionary_encode()},
    ],
)
def test_python_refuses_to_store_a_range_index_as_null(client, table, operations):
    rows = _add_range_index(pa.table({"k": [1, 2], **operations}), 5, 7, 1)
    client.create_table(table, pa.schema({"k": pa.int64(), "txn_id": pa.int64()}), ["k"])
    with pytest.raises(buftree.InvalidInputError, match="'txn_id' is a pandas RangeIndex"):
        client.submit(table, rows)
    assert len(client.execute(table, _add_range_index(pa.table({"op": ["range"]}), 5, 6, 1))) == 0
    client.drop_table(table)
    client.create_table(table, pa.schema({"k": pa.int64()}), ["k"])
    assert client.submit(table, rows).operation_count == 2


@pytest.mark.parametrize("name", ["k", "end_k", "limit"])
def test_python_refuses_a_range_whose_bound_or_limit_is_a_range_index(client, table, name):
    client.create_table(table, pa.schema({"k": pa.int64()}), ["k"])
    rows = _add_range_index(pa.table({"op": ["range"]}), 5, 6, 1, name)
    with pytest.raises(buftree.InvalidInputError, match=f"'{name}' is a pandas RangeIndex"):
        client.execute(table, rows)


def test_no_level_of_a_multi_index_is_dropped(cluster, client, table, tmp_path):
    records = pa.table({"k": [7] * 4, "txn_id": [1, 2, 3, 4]})
    client.create_table(table, records.schema, records.column_names)
    client.submit(table, records)
    levels = [
        {"kind": "range", "name": name, "start": 1, "stop": 3, "step": 1}
        for name in ("position", "txn_id")
    ]
    metadata = {"pandas": json.dumps({"index_columns": ["k", *levels]})}
    rows = pa.table({"op": ["delete_range"] * 2, "k": [7, 7]}, metadata=metadata)
    message = "'txn_id' is a pandas RangeIndex"
    with pytest.raises(buftree.InvalidInputError, match=message):
        client.submit(table, rows)
    with pytest.raises(buftree.InvalidInputError, match=message):
        client.submit_atomic({table: rows})
    arguments = ("submit", table, tmp_path / "input")
    pq.write_table(rows[:1], tmp_path / "input")
    process = cluster.run(*arguments, "--ignore-column=position", expected_exit_code=2)
    assert message in process.stderr
    pq.write_table(rows, tmp_path / "input")
    assert "'position' may be a bound" in cluster.run(*arguments, expected_exit_code=2).stderr
    cluster.run(*arguments, "--ignore-column=position")
    assert client.execute(table, pa.table({"op": ["range"]}))["txn_id"].to_pylist() == [3, 4]
    assert _sort_inputs(tmp_path, [rows]).column_names == ["op", "k", "position", "txn_id"]


@pytest.mark.parametrize("text", ["6.01111111111112E+018", "6.01111111111112e0018", "4.5E+012"])
def test_rounded_key_with_a_long_exponent_is_refused(cluster, client, table, tmp_path, text):
    client.create_table(table, pa.schema({"k": pa.uint64()}), ["k"])
    (tmp_path / "input").write_text(f"op,k\ndelete,{text}\n")
    process = cluster.run("submit", table, tmp_path / "input", expected_exit_code=2)
    assert "rounded" in process.stderr


def test_month_first_order_swaps_no_date_with_points(tmp_path):
    options = ("--date-order", "mdy")
    inputs = [_make_csv(["02/01/2024"]), _make_csv(["01.02.2024"])]
    assert "'01.02.2024' is ambiguous" in _get_error(tmp_path, inputs, *options)
    rows = _sort_inputs(tmp_path, [_make_csv(["01/31/2024", "31.01.2024", "01.31.2024"])], *options)
    assert rows["v"].to_pylist() == [date(2024, 1, 31)] * 3


@pytest.mark.xfail(
    reason="the file equals one whose rows pandas wrote in this order",
    raises=AssertionError,
    strict=True,
)
def test_range_index_follows_rows_that_pyarrow_has_reordered(tmp_path):
    rows = _add_range_index(pa.table({"k": [2, 1]}), 5, 7, 1).sort_by("k")
    assert _sort_inputs(tmp_path, [rows])["txn_id"].to_pylist() == [6, 5]


def test_text_column_must_name_a_column(tmp_path):
    message = "--text-column 'k,v' names none of the columns"
    assert message in _get_error(tmp_path, [_make_csv([1])], "--text-column", "k,v")
    options = ("--from", tmp_path / "input0", "--key=k", "--text-column=k,v", "--dry-run")
    assert message in run_buftree("create-table", "name", *options, expected_exit_code=2).stderr


@pytest.mark.parametrize("codec", ["gzip", "zstd", "lz4", "bz2"])
def test_compressed_streams_may_be_concatenated_but_not_cut(tmp_path, codec):
    def compress(text):
        return bz2.compress(text) if codec == "bz2" else pa.compress(text, codec, asbytes=True)

    skippable_frame = b"\x50\x2a\x4d\x18\x01\0\0\0x" if codec in ("zstd", "lz4") else b""
    texts = [b"", b"k\n" + b"2\n" * 2**20, b"", b"1\n"]
    contents = b"".join(skippable_frame + compress(text) for text in texts)
    assert _sort_inputs(tmp_path, [contents]).num_rows == 2**20 + 1
    assert "Truncated" in _get_error(tmp_path, [contents[:-2]])


def test_parquet_may_have_an_empty_page(tmp_path):
    sink = io.BytesIO()
    rows = pa.table({"k": [2, 1]}, pa.schema([pa.field("k", pa.int64(), nullable=False)]))
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    pq.write_table(rows, sink, max_rows_per_page=1, write_batch_size=1, **options)

    # The first of two pages is declared empty, and the second holds both values. These are the
    # Thrift fields of a page's type, sizes and value count.
    contents = sink.getvalue()
    header = b"\x15\x00\x15\x10\x15\x10\x2c\x15\x02"
    first, second = contents.index(header), contents.rindex(header)
    other_fields = contents[first + len(header) : second - 8]
    pages = b"\x15\x00\x15\x00\x15\x00\x2c\x15\x00" + other_fields
    pages += b"\x15\x00\x15\x20\x15\x20\x2c\x15\x04" + other_fields + np.array([2, 1]).tobytes()
    contents = contents[:first] + pages + contents[first + len(pages) :]
    assert _sort_inputs(tmp_path, [contents])["k"].to_pylist() == [1, 2]


def test_parquet_names_keep_their_outer_spaces(tmp_path):
    rows = pa.table({"k ": [1], " op": ["delete"], "v": [2], "v ": [3]})
    assert _sort_inputs(tmp_path, [rows]) == rows


def test_csv_may_start_with_the_magic_number_of_parquet(tmp_path):
    assert _sort_inputs(tmp_path, ["PAR1,k\n5,2\n6,1\n"])["PAR1"].to_pylist() == [6, 5]


def test_nested_json_is_ignored_at_any_depth_or_refused(tmp_path):
    value = "[" * 200_000 + '"]\\"}"' + "]" * 200_000
    text = f'{{"k":2,"extra":null}}\n{{"extra":{value},"k":1}}\n'
    assert _sort_inputs(tmp_path, [text], "--ignore-column", "extra").to_pydict() == {"k": [1, 2]}
    assert "row 1, column 'extra'" in _get_error(tmp_path, [text])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('{"k":1,"v":{"a":1}}\n', "not supported"),
        ('{"k":1,"x":[1\n{"k":2}\n3]}\n', "row 0 is not one JSON object"),
        ('{"k":1,"v":1,"v":"a"}\n', "field 'v' twice"),
        ('{"k":1,"v":1,"v":null}\n', "field 'v' twice"),
        ('{"k":1,"v":1,"v":2}\n', "v) was specified twice"),
    ],
)
def test_json_that_would_lose_a_value_is_refused(tmp_path, text, message):
    assert message in _get_error(tmp_path, [text], "--ignore-column", "x")


def _sort_standard_input(directory, **options):
    command = [BINARY, "sort", "-", "--key=k", "--no-cluster", "--overwrite", "--output", directory]
    return subprocess.run(command, capture_output=True, timeout=TIMEOUT_SECONDS, **options)


@pytest.mark.parametrize("encode", [bytes, gzip.compress])
@pytest.mark.parametrize("row_count", [1, 500_000])
def test_piped_csv_that_ends_within_a_line_is_refused(tmp_path, encode, row_count):
    text, output_directory = b"k,v\n" + b"1,12345\n" * row_count, tmp_path / "sorted"
    process = _sort_standard_input(output_directory, input=encode(text[:-3]))
    assert process.returncode == 2
    assert b"'1,123'" in process.stderr
    assert _sort_standard_input(output_directory, input=encode(text)).returncode == 0
    (tmp_path / "input").write_bytes(encode(text[:-1]))
    with (tmp_path / "input").open() as file:
        assert _sort_standard_input(output_directory, stdin=file).returncode == 0
    assert pq.read_table(output_directory)["v"].to_pylist() == [12345] * row_count


@pytest.mark.xfail(
    reason="a pipe does not tell its reader how the writer exited",
    raises=AssertionError,
    strict=True,
)
def test_piped_csv_of_a_producer_that_fails_between_lines_is_refused(tmp_path):
    command = ["sh", "-c", "echo k; echo 1; exit 1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as producer:
        assert _sort_standard_input(tmp_path / "sorted", stdin=producer.stdout).returncode == 2


@pytest.mark.parametrize(
    "footer",
    [
        {"org.apache.spark.version": "3.5.1", "org.apache.spark.legacyDateTime": ""},
        {"org.apache.spark.version": "2.4.8"},
        {"writer.date.proleptic": "false"},
    ],
)
def test_times_that_differ_in_the_legacy_calendar_are_refused(tmp_path, footer):
    for early_value, late_value in (
        (date(1582, 10, 14), date(1582, 10, 15)),
        ([{"day": date(1, 1, 1)}], [{"day": date(2024, 1, 31)}, None]),
        (datetime(1899, 12, 31), datetime(1900, 1, 1)),
    ):
        early_rows, late_rows = _make_table(early_value), _make_table(late_value)
        assert "CORRECTED" in _get_error(tmp_path, [early_rows.replace_schema_metadata(footer)])
        rows = _sort_inputs(tmp_path, [early_rows, late_rows.replace_schema_metadata(footer)])
        assert rows["v"].to_pylist() == [early_value, late_value]


def test_legacy_calendar_of_an_ignored_column_is_accepted(tmp_path):
    rows = pa.table({"k": [1], "day": [date.min]}, metadata={"org.apache.spark.version": "2.4.8"})
    pq.write_table(rows, tmp_path / "in.parquet")
    options = ("--key=k", "--ignore-column=day", "--output", tmp_path / "sorted")
    run_buftree("sort", tmp_path / "in.parquet", *options)
    assert pq.read_table(tmp_path / "sorted").to_pydict() == {"k": [1]}


def test_32_bit_deltas_of_duckdb_are_read(tmp_path):
    query = """
        SELECT k, (hash(k) >> 32)::UINTEGER AS address,
            CASE WHEN k % 3 > 0 THEN (address::BIGINT - 2147483648)::INTEGER END AS signed_value,
            [signed_value, NULL, k::INTEGER] AS list, {'value': address} AS struct,
            DATE '2024-01-01' + k::INTEGER AS day, (k / 100)::DECIMAL(9, 2) AS amount
        FROM range(150000) keys(k)
    """
    paths = {version: tmp_path / f"{version}.parquet" for version in ("V1", "V2")}
    for version, path in paths.items():
        duckdb.connect().execute(f"COPY ({query}) TO '{path}' (PARQUET_VERSION {version})")
    assert "DELTA_BINARY_PACKED" in pq.read_metadata(paths["V2"]).row_group(0).column(1).encodings
    rows = _sort_inputs(tmp_path, [paths["V2"].read_bytes()])
    assert rows.to_pylist() == pq.read_table(paths["V1"]).to_pylist()


@pytest.mark.parametrize(
    "value", ["'00000000-0000-0000-0000-000000000007'::UUID", "INTERVAL 3 DAY"]
)
def test_encoded_bytes_are_not_stored_as_text(cluster, client, table, tmp_path, value):
    client.create_table(table, pa.schema({"id": pa.string()}), ["id"])
    duckdb.connect().execute(f"COPY (SELECT {value} AS id) TO '{tmp_path}/in.parquet'")
    options = ("--cluster", cluster.directory, tmp_path / "in.parquet")
    assert "is no text" in run_buftree("submit", table, *options, expected_exit_code=2).stderr


def test_rounded_float_key_deletes_no_other_record(client, table):
    rows = pa.table({"id": [2**53, 2**53 + 1]})
    client.create_table(table, rows.schema, ["id"])
    client.submit(table, rows)
    with pytest.raises(buftree.InvalidInputError, match="may be a rounded integer"):
        client.submit(table, pa.table({"op": ["delete"], "id": [float(2**53 + 1)]}))
    assert client.execute(table, pa.table({"op": ["range"]}))["id"] == rows["id"]


@pytest.mark.parametrize("url", ["nosuchscheme://bucket/output", "nosuchscheme:/output"])
def test_url_does_not_become_a_local_directory(cluster, client, table, tmp_path, monkeypatch, url):
    monkeypatch.chdir(tmp_path)
    client.create_table(table, pa.schema({"k": pa.int64()}), ["k"])
    (tmp_path / "input").write_text("k\n1\n")
    for command in (
        ("sort", "input", "--key=k", "--output"),
        ("export", table, "--output"),
        ("export", table, "--resume", "--output"),
        ("submit", table, "input", "--results"),
        ("sort", "input", "--key=k", "--output=sorted", "--temp-dir"),
        ("cluster", "stop", "--dir"),
    ):
        assert "is a URL" in cluster.run(*command, url, expected_exit_code=2).stderr
    assert list(tmp_path.iterdir()) == [tmp_path / "input"]


def test_line_end_between_two_chunks_adds_no_null(tmp_path):
    rows = _sort_inputs(tmp_path, ["k\r\n" + "1\r\n" * 2_000_000])
    assert (rows.num_rows, rows["k"].null_count) == (2_000_000, 0)
