"""`sort` stays within --memory and --part-size, whatever the sizes of its rows."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import MIB, run_buftree
from sort_memory import MEMORY_MIB, measure_peak_mib, write_parquet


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
