"""INT96 timestamps with a negative Julian day, which Arrow would decode as other times."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import run_buftree

_JULIAN_DAY_OF_1970 = 2_440_588


@pytest.mark.parametrize(("nanoseconds", "day"), [(0, -1), (-28_909_551_616_000, -105_862_352)])
def test_negative_day_is_refused_with_its_cause(tmp_path, nanoseconds, day):
    path = tmp_path / "rows.parquet"
    rows = pa.table({"ts": pa.array([0], pa.timestamp("us"))})
    pq.write_table(rows, path, use_deprecated_int96_timestamps=True, compression="none")
    stored_value = struct.pack("<qi", 0, _JULIAN_DAY_OF_1970)
    path.write_bytes(path.read_bytes().replace(stored_value, struct.pack("<qi", nanoseconds, day)))
    arguments = ("sort", path, "--key=ts", "--output", tmp_path / "sorted")
    assert "negative Julian day" in run_buftree(*arguments, expected_exit_code=2).stderr
