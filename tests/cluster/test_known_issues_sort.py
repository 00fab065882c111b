"""Inputs for which `sort` takes memory in proportion to their size."""

import numpy as np
import pyarrow as pa
import pytest
from sort_memory import MEMORY_MIB, measure_peak_mib, write_parquet


@pytest.mark.xfail(
    reason="with a cluster as its store, sort holds all rows whose keys share 960 bytes in memory",
    raises=AssertionError,
    strict=True,
)
def test_keys_with_a_long_common_prefix_fit_the_memory_with_a_cluster(cluster, tmp_path):
    rows = pa.table({"key": [f"{index:2000}" for index in range(2000)]})
    write_parquet(tmp_path / "input", rows, 50)
    assert measure_peak_mib(tmp_path, "key", ("--cluster", cluster.directory)) < 1.5 * MEMORY_MIB


@pytest.mark.xfail(
    reason="a record batch of an Arrow IPC file is read whole, whatever --memory is",
    raises=AssertionError,
    strict=True,
)
def test_one_large_record_batch_fits_the_memory(tmp_path):
    rows = pa.record_batch({"key": np.zeros(30_000_000, np.int64)})
    options = pa.ipc.IpcWriteOptions(compression="zstd")
    with pa.ipc.new_file(tmp_path / "input", rows.schema, options=options) as writer:
        writer.write_batch(rows)
    assert measure_peak_mib(tmp_path, "key") < 1.5 * MEMORY_MIB
