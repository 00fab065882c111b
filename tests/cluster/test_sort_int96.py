"""INT96 timestamps with a negative Julian day, which Arrow would decode as other times."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import run_buftree

_JULIAN_DAY_OF_1970 = 2_440_588
_DAY_MICROSECONDS = 86_400_000_000


def _encode_like_spark(microseconds):
    """Computes in 64 bits, with a division that rounds towards zero."""
    julian = (microseconds + _JULIAN_DAY_OF_1970 * _DAY_MICROSECONDS + 2**63) % 2**64 - 2**63
    day, remainder = divmod(abs(julian), _DAY_MICROSECONDS)
    sign = -1 if julian < 0 else 1
    return struct.pack("<qi", sign * remainder * 1000, sign * day)


def _write_file(path, stored_values, **options):
    """Writes a null after each value."""
    placeholders = range(1, len(stored_values) + 1)
    column = pa.array([item for value in placeholders for item in (value, None)], "timestamp[us]")
    pq.write_table(
        pa.table({"ts": column}),
        path,
        use_deprecated_int96_timestamps=True,
        compression="none",
        **options,
    )
    contents = path.read_bytes()
    for placeholder, stored_value in zip(placeholders, stored_values, strict=True):
        contents = contents.replace(_encode_like_spark(placeholder), stored_value)
    path.write_bytes(contents)


@pytest.mark.parametrize(
    "options",
    [{}, {"use_dictionary": False}, {"use_dictionary": False, "data_page_version": "2.0"}],
)
def test_timestamps_of_spark_keep_their_values(tmp_path, options):
    julian_epoch = -_JULIAN_DAY_OF_1970 * _DAY_MICROSECONDS
    year_290000 = 9_089_380_393_200_000_000
    values = [year_290000, 0, julian_epoch - 1, julian_epoch - _DAY_MICROSECONDS, -1]
    values += [2**63 - 1, -(2**63)]
    path = tmp_path / "rows.parquet"
    _write_file(path, [_encode_like_spark(value) for value in values], **options)
    run_buftree("sort", path, "--key=ts", "--output", tmp_path / "sorted")
    column = pq.read_table(tmp_path / "sorted")["ts"]
    assert column.type.unit == "us"
    assert column.cast("int64").to_pylist() == sorted(values) + [None] * len(values)


@pytest.mark.parametrize("day", [-110_000_000, 110_000_000])
def test_day_beyond_the_range_of_microseconds_is_refused(tmp_path, day):
    path = tmp_path / "rows.parquet"
    _write_file(path, [struct.pack("<qi", 0, day)])
    arguments = ("sort", path, "--key=ts", "--output", tmp_path / "sorted")
    assert "292,000 years" in run_buftree(*arguments, expected_exit_code=2).stderr
