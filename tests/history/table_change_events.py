"""The events of the `table-changes` load, which has its own tables and keeps their Arrow rows.

`min_sequence` is the highest sequence number that this load had received before the request began.
"""

from dataclasses import dataclass
from typing import Any

import pyarrow as pa

Row = dict[str, Any]

ACCOUNT_COUNT = 32
DAY_COUNT = 256
KEY_COLUMNS = ("account", "day")
INITIAL_SCHEMA = pa.schema(
    {
        "account": pa.int32(),
        "day": pa.int32(),
        "amount": pa.int64(),
        "score": pa.float64(),
        "country": pa.string(),
        "payload": pa.binary(),
    }
)


@dataclass(frozen=True)
class SavedBatch:
    """An acknowledged batch, which is atomic if it has several tables. Refused ones are omitted."""

    min_sequence: int
    sequence: int
    rows_by_table: dict[str, pa.Table]
    update_columns: tuple[str, ...] = ()


@dataclass(frozen=True)
class AddedColumn:
    min_sequence: int
    sequence: int
    table: str
    column: str


@dataclass(frozen=True)
class QueryResult:
    sequence: int
    options: dict[str, Any]  # the keyword arguments of `read_result`
    rows: pa.Table


@dataclass(frozen=True)
class TableExport:
    """With `since_sequence`, the changes since the snapshot of that sequence number."""

    min_sequence: int
    sequence: int
    table: str
    rows: pa.Table
    since_sequence: int | None = None


TableChangeEvent = SavedBatch | AddedColumn | QueryResult | TableExport
