"""`buftree sort` and Client.sort, against pyarrow's stable sort."""

import gzip
import json
import signal
import subprocess
from decimal import Decimal
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import BINARY, LocalCluster, run_buftree, wait_until

import buftree

# Less than the rows of _generate_rows take, so that most of them go through a cluster.
SMALL_MEMORY = ("--memory", "16MiB")


def _generate_rows(row_count: int) -> pa.Table:
    generator = np.random.default_rng(row_count)
    numbers = generator.zipf(1.3, row_count) % 1000 - 5
    floats = generator.choice([0.0, -0.0, 1.5, -1.5, 1e300, np.inf, -np.inf, np.nan], row_count)

    def add_nulls(values: np.ndarray) -> pa.Array:
        return pa.array(values, mask=generator.random(row_count) < 0.1)

    return pa.table(
        {
            "merchant": add_nulls(numbers),
            "score": add_nulls(floats),
            "name": add_nulls(
                np.char.add("shop ", generator.integers(0, 50, row_count).astype(str))
            ),
            "ts": add_nulls(generator.integers(0, 9, row_count)).cast(pa.timestamp("ms")),
            "op": add_nulls(numbers % 2 == 0),
            "sequence": np.arange(row_count),
        }
    )


def _assert_is_sorted_copy(actual: pa.Table, rows: pa.Table, key: str) -> None:
    expected = rows.sort_by([(name, "ascending") for name in key.split(",")])
    assert actual.schema == expected.schema
    for name in rows.column_names:
        columns = [table[name].combine_chunks() for table in (actual, expected)]
        if pa.types.is_float64(columns[0].type):
            columns = [column.view(pa.int64()) for column in columns]
        assert columns[0].equals(columns[1]), name


def _read_output(directory: Path) -> pa.Table:
    manifest = json.loads((directory / "_manifest.json").read_text())
    names = [part["file"] for part in manifest["parts"]]
    assert sorted(path.name for path in directory.iterdir()) == ["_manifest.json", *names]
    rows = pa.concat_tables(pq.read_table(directory / name) for name in names)
    assert rows.num_rows == manifest["row_count"]
    return rows


def _write_files(directory: Path, rows: pa.Table) -> list[Path]:
    paths = [directory / "b.parquet", directory / "a.arrow"]
    pq.write_table(rows[: len(rows) // 2], paths[0], row_group_size=30_000)
    with pa.ipc.new_file(paths[1], rows.schema) as writer:
        writer.write_table(rows[len(rows) // 2 :])
    return paths


def _list_sort_tables(client: buftree.Client) -> list[str]:
    return [table.name for table in client.list_tables() if table.name.startswith("_sort_")]


@pytest.mark.sanitizer
@pytest.mark.parametrize("key", ["merchant,ts", "score,name", "op", "sequence"])
@pytest.mark.parametrize("store", ["memory", "cluster", "files"])
def test_sort_is_stable(
    cluster: LocalCluster, client: buftree.Client, tmp_path: Path, key: str, store: str
) -> None:
    rows = _generate_rows(300_000)
    first_sequence = client.get_status()["sequence"]
    options = ("--key", key, "--output", tmp_path / "out", "--threads", 3)
    options += {
        "memory": ("--memory", "2GiB"),
        "cluster": SMALL_MEMORY,
        "files": (*SMALL_MEMORY, "--no-cluster"),
    }[store]
    cluster.run("sort", *_write_files(tmp_path, rows), *options, "--part-size", "2MiB")
    _assert_is_sorted_copy(_read_output(tmp_path / "out"), rows, key)
    assert (client.get_status()["sequence"] > first_sequence) == (store == "cluster")
    assert not _list_sort_tables(client)


def test_long_keys_large_rows_and_nested_values(cluster: LocalCluster, tmp_path: Path) -> None:
    generator = np.random.default_rng(1)
    rows = pa.table(
        {
            "key": ["\0" * 700 + str(number) for number in generator.integers(0, 99, 9000)],
            "blob": [
                generator.bytes(1_500_000 if index % 2000 == 0 else 9) for index in range(9000)
            ],
            "items": [[{"index": index}] * (index % 3) for index in range(9000)],
        }
    )
    pq.write_table(rows, tmp_path / "in.parquet", row_group_size=500)
    options = ("--key", "key", "--output", tmp_path / "out", *SMALL_MEMORY)
    cluster.run("sort", tmp_path / "in.parquet", *options)
    _assert_is_sorted_copy(
        _read_output(tmp_path / "out"), pq.read_table(tmp_path / "in.parquet"), "key"
    )


@pytest.mark.parametrize(
    "key_type",
    [
        *(pa.int8(), pa.uint8(), pa.int16(), pa.uint16(), pa.int32(), pa.uint32(), pa.uint64()),
        *(pa.float32(), pa.date32(), pa.decimal128(12, 2), pa.decimal128(38, 2)),
        *(pa.decimal256(76, 2), pa.binary(), pa.binary(9)),
    ],
    ids=str,
)
def test_every_key_type(tmp_path: Path, key_type: pa.DataType) -> None:
    generator = np.random.default_rng(1)
    numbers = generator.integers(-(2**63), 2**63, 5000) >> generator.integers(0, 64, 5000)
    if pa.types.is_decimal(key_type):
        limit = 10**key_type.precision
        exponent = key_type.byte_width // 8
        digits = [int(number) ** exponent % limit * int(np.sign(number)) for number in numbers]
        keys = pa.array([Decimal(f"{value}E-2") for value in digits], key_type)
    elif key_type in (pa.binary(), pa.binary(9)):
        sizes = generator.integers(0, 18, 5000) if key_type == pa.binary() else [9] * 5000
        bytes_choices = np.array([0] * 9 + [1, 255], np.uint8)
        keys = pa.array([generator.choice(bytes_choices, n).tobytes() for n in sizes], key_type)
    elif key_type == pa.date32():
        keys = pa.array((numbers % 9000 - 4000).astype(np.int32), key_type)
    else:
        keys = pa.array(numbers).cast(key_type, safe=False)
    indices = pa.array(generator.integers(0, 5000, 200_000), mask=generator.random(200_000) < 0.1)
    rows = pa.table({"key": keys.take(indices), "row": np.arange(len(indices))})
    options = ("--key=key", "--output", tmp_path / "out", "--no-cluster", *SMALL_MEMORY)
    run_buftree("sort", *_write_files(tmp_path, rows), *options)
    _assert_is_sorted_copy(_read_output(tmp_path / "out"), rows, "key")


def test_duckdb_reads_deltas_of_every_bit_width(tmp_path: Path) -> None:
    generator = np.random.default_rng(1)
    row = np.arange(40_000)
    numbers = generator.integers(-(2**63), 2**63, len(row)) >> (63 - row // 64 % 64)
    texts = pa.array(numbers.astype(str), mask=row % 7 == 0)
    rows = pa.table({"row": row, "wide": numbers, "narrow": numbers.astype("i4"), "text": texts})
    run_buftree("sort", *_write_files(tmp_path, rows), "--key=row", "--output", tmp_path / "out")
    actual = duckdb.read_parquet(str(tmp_path / "out/*.parquet")).fetchall()
    assert actual == [tuple(values.values()) for values in rows.to_pylist()]


@pytest.mark.parametrize("ending", ["success", "invalid_row"])
def test_sort_without_cluster_leaves_no_files(
    tmp_path: Path, ending: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("BUFTREE_CLUSTER", raising=False)
    rows = _generate_rows(300_000)
    paths = _write_files(tmp_path, rows)
    if ending == "invalid_row":
        paths.append(tmp_path / "c.csv")
        paths[-1].write_text(",".join(rows.column_names) + "\nseven,,,,,\n")
    temporary, output = tmp_path / "temporary", tmp_path / "out"
    options = ("--key=name", "--output", output, "--temp-dir", temporary, *SMALL_MEMORY)
    exit_code = 0 if ending == "success" else 2
    process = run_buftree("sort", *paths, *options, expected_exit_code=exit_code)
    assert not list(temporary.iterdir())
    if ending == "success":
        _assert_is_sorted_copy(_read_output(output), rows, "name")
    else:
        assert "c.csv: row 0, column 'merchant': value 'seven'" in process.stderr
        assert not list(output.iterdir())


def test_signal_drops_the_table(
    cluster: LocalCluster, client: buftree.Client, tmp_path: Path
) -> None:
    # Far more input than the test waits for.
    paths = _write_files(tmp_path, _generate_rows(300_000))[:1] * 3000
    command = [BINARY, "sort", *paths, "--key=name", "--output", tmp_path / "out", *SMALL_MEMORY]
    with subprocess.Popen([*command, "--cluster", cluster.directory]) as process:
        wait_until(lambda: _list_sort_tables(client), process.poll)
        process.send_signal(signal.SIGTERM)
    assert process.returncode == 128 + signal.SIGTERM
    assert not _list_sort_tables(client)
    assert not list((tmp_path / "out").iterdir())


@pytest.mark.parametrize(("flags", "fraction"), [([], ""), (["--normalize"], ".00")])
def test_text_files_share_their_inferred_types(
    tmp_path: Path, flags: list[str], fraction: str
) -> None:
    (tmp_path / "1.csv").write_text(
        "\ufeffAmount;Zip;Card\r\n10;12345;9992346398065154184\r\n;1;\r\n"
    )
    (tmp_path / "2.tsv.gz").write_bytes(gzip.compress(b"card\tzip\tamount\n1\t00501\t9.25\n"))
    (tmp_path / "3.jsonl").write_text('{"amount": -1, "zip": "a,b"}\n')
    paths = sorted(tmp_path.iterdir())
    options = ["--key", "amount", "--format", "csv", *flags]
    run_buftree("sort", *paths, "--output", tmp_path / "out", *options)
    assert (tmp_path / "out/part-0000000-000000.csv").read_text().splitlines() == [
        '"Amount","Zip","Card"',
        f'-1{fraction},"a,b",',
        '9.25,"00501",1',
        f'10{fraction},"12345",9992346398065154184',
        ',"1",',
    ]


def test_more_files_than_file_descriptors(tmp_path: Path) -> None:
    rows = _generate_rows(300)
    paths = [tmp_path / f"{index}.parquet" for index in range(len(rows))]
    for index, path in enumerate(paths):
        pq.write_table(rows[index : index + 1], path)
    command = [BINARY, "sort", *paths, "--key=name", "--output", tmp_path / "out", "--threads=2"]
    subprocess.run(["bash", "-c", 'ulimit -n 100 && exec "$@"', "bash", *command], check=True)
    _assert_is_sorted_copy(_read_output(tmp_path / "out"), rows, "name")


def test_empty_input_keeps_its_columns(tmp_path: Path) -> None:
    rows = _generate_rows(1)[:0]
    run_buftree("sort", *_write_files(tmp_path, rows), "--key=ts", "--output", tmp_path / "out")
    assert _read_output(tmp_path / "out") == rows


def test_invalid_sorts_change_nothing(tmp_path: Path) -> None:
    first, second, output = tmp_path / "1.csv", tmp_path / "2.csv", tmp_path / "out"
    first.write_text("id,name\n2,b\n1,a\n")
    second.write_text("id,title\n3,c\n")
    (tmp_path / "total.csv").write_text("id\n10\n9\nTotal\n")
    pq.write_table(pa.table({"id": [[1]]}), tmp_path / "lists.parquet")
    run_buftree("sort", first, "--key=id", "--output", output)
    for arguments, expected_text in [
        ([first, "--key=id"], "--overwrite"),
        ([first, "--key=id,card", "--overwrite"], "'card' is not in the file"),
        ([first, second, "--key=id", "--overwrite"], "2.csv: column 'title'"),
        ([tmp_path / "total.csv", "--key=id", "--overwrite"], "--text-column"),
        ([tmp_path / "lists.parquet", "--key=id", "--overwrite"], "cannot be sorted"),
        ([*output.glob("part*"), "--key=id", "--overwrite"], "is in the output directory"),
    ]:
        process = run_buftree("sort", *arguments, "--output", output, expected_exit_code=2)
        assert expected_text in process.stderr
        assert _read_output(output).to_pydict() == {"id": [1, 2], "name": ["a", "b"]}
    options = ("--key=id", "--rename=title=name", "--output", output, "--overwrite")
    run_buftree("sort", first, second, *options)
    assert _read_output(output)["name"].to_pylist() == ["a", "b", "c"]


@pytest.mark.parametrize("key", ["merchant,ts", "score,name", "op"])
def test_python_sort(client: buftree.Client, key: str) -> None:
    rows = _generate_rows(20_000)
    _assert_is_sorted_copy(client.sort(rows, key.split(",")), rows, key)
    with client.open_sort(rows[:0].to_reader(), ["op"]) as reader:
        assert reader.read_all() == rows[:0]
    with pytest.raises(buftree.InvalidInputError, match="absent"):
        client.sort(rows, ["absent"])
    assert not _list_sort_tables(client)
