"""Reads the CSV output of `buftree sort` with `buftree sort`."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from local_cluster import run_buftree


def sort_through_csv(directory: Path, rows: pa.Table) -> pa.Table:
    """The key is the column `id`."""
    pq.write_table(rows, directory / "rows.parquet")
    arguments = ("sort", "--key", "id", "--output")
    run_buftree(*arguments, directory / "csv", "--format", "csv", directory / "rows.parquet")
    run_buftree(*arguments, directory / "parquet", *sorted(directory.glob("csv/*.csv")))
    return pq.read_table(directory / "parquet")
