"""`sort` stays within --memory and --part-size, whatever the sizes of its rows."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import MIB, run_buftree
from sort_memory import MEMORY_MIB, measure_anonymous_peak_mib, measure_peak_mib, write_parquet


# The code's resident pages vary by a few MiB, which the smaller budget has no room for.
@pytest.mark.parametrize(("memory_mib", "max_peak_mib"), [(128, 128), (96, 105)])
def test_ordinary_rows_fit_the_memory(tmp_path, memory_mib, max_peak_mib):
    generator = np.random.default_rng(1)
    rows = pa.table({f"c{index}": generator.integers(1 << 16, size=500_000) for index in range(8)})
    write_parquet(tmp_path / "input", rows, 16)
    assert measure_peak_mib(tmp_path, "c0,c1", memory_mib=memory_mib) <= max_peak_mib


def test_large_rows_with_adjacent_keys_fit_the_memory(tmp_path):
    is_large = np.arange(20_000) % 2000 == 0
    bodies = ["x" * 500_000 if value else "" for value in is_large]
    rows = pa.table({"kind": is_large, "ts": np.arange(20_000), "body": bodies})
    write_parquet(tmp_path / "input", rows, 80)
    assert measure_peak_mib(tmp_path, "kind,ts") < 1.5 * MEMORY_MIB
    output = pq.read_table(tmp_path / "sorted", columns=["kind", "ts"])
    assert output == output.sort_by([("kind", "ascending"), ("ts", "ascending")])
    assert output.num_rows == 80 * rows.num_rows


def test_keys_with_a_long_common_prefix_fit_the_memory(tmp_path):
    rows = pa.table({"key": [f"{index:2000}" for index in range(2000)], "rank": range(2000)})
    write_parquet(tmp_path / "input", rows, 80)
    assert measure_peak_mib(tmp_path, "key") < 1.5 * MEMORY_MIB
    ranks = pq.read_table(tmp_path / "sorted", columns=["rank"])["rank"]
    assert np.array_equal(ranks, np.repeat(range(2000), 80))


def test_keys_with_a_common_prefix_of_64_kib_fit_the_memory(tmp_path):
    rows = pa.table({"key": [f"{index:70000}" for index in range(50)], "rank": range(50)})
    write_parquet(tmp_path / "input", rows, 40)
    assert measure_peak_mib(tmp_path, "key", memory_mib=96) < 1.5 * 96
    ranks = pq.read_table(tmp_path / "sorted", columns=["rank"])["rank"]
    assert np.array_equal(ranks, np.repeat(range(50), 40))


def test_keys_with_a_long_common_prefix_fit_the_memory_with_a_cluster(cluster, tmp_path):
    # Short keys, a large group of keys that share 960 bytes, and small groups.
    keys = [f"{index:04}" for index in range(200)]
    keys += [f"a{index:2000}" for index in range(2000)]
    keys += [f"b{index // 20:04}{index:2000}" for index in range(200)]
    ranks = np.random.default_rng(1).permutation(len(keys))
    with pq.ParquetWriter(
        tmp_path / "input", pa.schema({"key": pa.string(), "position": pa.int64()})
    ) as writer:
        for index in range(50):
            writer.write_table(
                pa.table({"key": pa.array(keys).take(ranks), "position": 50 * ranks + index})
            )
    assert measure_peak_mib(tmp_path, "key", ("--cluster", cluster.directory)) < 1.5 * MEMORY_MIB
    positions = pq.read_table(tmp_path / "sorted", columns=["position"])["position"]
    assert np.array_equal(positions, np.arange(50 * len(keys)))


@pytest.mark.parametrize(
    ("open_writer", "compression"),
    [(pa.ipc.new_file, "zstd"), (pa.ipc.new_file, None), (pa.ipc.new_stream, None)],
)
def test_one_large_record_batch_fits_the_memory(tmp_path, open_writer, compression):
    keys = np.arange(10_000)[::-1]
    rows = pa.record_batch({"key": keys, "body": [f"{key:16000}" for key in keys]})
    options = pa.ipc.IpcWriteOptions(compression=compression)
    with open_writer(tmp_path / "input", rows.schema, options=options) as writer:
        writer.write_batch(rows)
    arguments = ["sort", tmp_path / "input", "--key", "key", "--output", tmp_path / "sorted"]
    arguments += ["--memory", f"{MEMORY_MIB}MiB", "--temp-dir", tmp_path, "--no-cluster"]
    assert measure_anonymous_peak_mib(*arguments) <= MEMORY_MIB
    (tmp_path / "input").unlink()
    assert pq.read_table(tmp_path / "sorted") == pa.table(rows[::-1])


def test_pages_of_a_spilled_record_batch_are_released(tmp_path):
    rows = pa.record_batch({"key": np.zeros(30_000_000, np.int64)})
    options = pa.ipc.IpcWriteOptions(compression="zstd")
    with pa.ipc.new_file(tmp_path / "input", rows.schema, options=options) as writer:
        writer.write_batch(rows)
    assert measure_peak_mib(tmp_path, "key") < 1.5 * MEMORY_MIB


def test_submit_does_not_hold_a_large_record_batch(cluster, client, table, tmp_path):
    rows = pa.record_batch({"id": [1], "unused": ["x" * 400 * MIB]})
    options = pa.ipc.IpcWriteOptions(compression="zstd")
    with pa.ipc.new_file(tmp_path / "input", rows.schema, options=options) as writer:
        writer.write_batch(rows)
    client.create_table(table, rows.select(["id"]).schema, ["id"])
    arguments = ["submit", table, tmp_path / "input", "--ignore-column", "unused"]
    assert measure_anonymous_peak_mib(*arguments, "--cluster", cluster.directory) < 300


def test_record_batches_of_one_row_fit_the_memory(tmp_path):
    row = pa.record_batch({f"c{index}": pa.array([1], pa.int8()) for index in range(20)})
    with pa.ipc.new_stream(tmp_path / "input", row.schema) as writer:
        for _ in range(40_000):
            writer.write_batch(row)
    assert measure_peak_mib(tmp_path, "c0") < 1.5 * MEMORY_MIB
    assert pq.read_table(tmp_path / "sorted").num_rows == 40_000


@pytest.mark.parametrize("memory", ["16MiB", "1GiB"])
@pytest.mark.parametrize("part_bytes", [MIB // 8, 3 * MIB])
def test_no_part_exceeds_the_part_size(tmp_path, memory, part_bytes):
    keys = np.random.default_rng(1).permutation(1_000_000)
    pq.write_table(pa.table({"k": keys, "v": keys}), tmp_path / "input")
    options = ("--output", tmp_path / "sorted", "--part-size", part_bytes, "--memory", memory)
    run_buftree("sort", tmp_path / "input", "--key", "k", "--threads", 1, *options)
    parts = json.loads((tmp_path / "sorted" / "_manifest.json").read_text())["parts"]
    assert max(part["row_count"] for part in parts) * 16 <= part_bytes
    assert [part["file"] for part in parts] == sorted(part["file"] for part in parts)
    assert np.array_equal(pq.read_table(tmp_path / "sorted")["v"], np.arange(len(keys)))


def test_input_below_a_third_of_the_memory_is_not_spilled(tmp_path):
    keys = np.arange(20 * MIB // 8)
    pq.write_table(pa.table({"k": keys[::-1]}), tmp_path / "input")
    unusable_directory = tmp_path / "input" / "spill"
    arguments = ("sort", tmp_path / "input", "--key", "k", "--output", tmp_path / "sorted")
    run_buftree(
        *arguments, "--memory", "56MiB", "--temp-dir", unusable_directory, expected_exit_code=2
    )
    run_buftree(*arguments, "--memory", "64MiB", "--temp-dir", unusable_directory)
    assert np.array_equal(pq.read_table(tmp_path / "sorted")["k"], keys)


@pytest.mark.parametrize("open_writer", [pa.ipc.new_file, pa.ipc.new_stream])
def test_record_batch_below_a_third_of_the_memory_is_not_spilled(tmp_path, open_writer):
    keys = np.arange(20 * MIB // 8)
    rows = pa.record_batch({"k": keys[::-1]})
    with open_writer(tmp_path / "input", rows.schema) as writer:
        writer.write_batch(rows)
    arguments = ("sort", tmp_path / "input", "--key", "k", "--output", tmp_path / "sorted")
    run_buftree(*arguments, "--memory", "64MiB", "--temp-dir", tmp_path / "input" / "unusable")
    assert np.array_equal(pq.read_table(tmp_path / "sorted")["k"], keys)
