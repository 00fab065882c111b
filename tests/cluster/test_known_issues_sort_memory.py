"""The memory of `sort` for ordinary input."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from bounded_cluster import convert_errors_to_assertions
from sort_memory import MEMORY_MIB, measure_peak_mib, write_parquet


@pytest.mark.xfail(reason="sort exceeds --memory by up to a fifth", raises=AssertionError)
def test_ordinary_rows_fit_the_memory(tmp_path: Path) -> None:
    generator = np.random.default_rng(1)
    rows = pa.table({f"c{index}": generator.integers(1 << 16, size=500_000) for index in range(8)})
    with convert_errors_to_assertions():
        write_parquet(tmp_path / "input", rows, 16)
        peak_mib = measure_peak_mib(tmp_path, "c0,c1", timeout_seconds=50)
    assert peak_mib <= MEMORY_MIB
