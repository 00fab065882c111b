"""Open bugs of the memory of `sort`. Each test is expected to fail."""

import pyarrow as pa
import pytest
from sort_memory import measure_peak_mib, write_parquet


@pytest.mark.xfail(reason="sort needs about 70 MiB", raises=AssertionError, strict=True)
def test_sort_fits_a_small_memory(tmp_path):
    write_parquet(tmp_path / "input", pa.table({"key": range(500_000)}), 4)
    assert measure_peak_mib(tmp_path, "key", memory_mib=16) < 1.5 * 16
