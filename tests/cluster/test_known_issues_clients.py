"""Open bugs of the clients."""

from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from csv_round_trip import sort_through_csv
from local_cluster import run_buftree


@pytest.mark.xfail(
    reason="a row of only nulls in a CSV part with only string columns is skipped when it is read",
    raises=AssertionError,
    strict=True,
)
def test_row_of_only_null_strings_is_read_back_from_csv(tmp_path: Path) -> None:
    assert sort_through_csv(tmp_path, pa.table({"id": ["a", None]})).num_rows == 2


@pytest.mark.xfail(
    reason="Arrow cannot decode the deltas that DuckDB writes for widely spread 32-bit integers",
    raises=AssertionError,
    strict=True,
)
def test_32_bit_deltas_of_duckdb_are_read(tmp_path: Path) -> None:
    query = "SELECT id, (hash(id) >> 32)::UINTEGER AS address FROM range(5000) ids(id)"
    duckdb.connect().execute(f"COPY ({query}) TO '{tmp_path}/in.parquet' (PARQUET_VERSION V2)")
    run_buftree("sort", tmp_path / "in.parquet", "--key", "id", "--output", tmp_path / "sorted")
