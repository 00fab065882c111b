"""Computes with DuckDB what a sequential run of some batches returns."""

from typing import Any

import duckdb
import numpy as np
import pyarrow as pa

# A range joins with all records in its bounds before its limit applies, which can exhaust memory.
_DATABASE_OPTIONS: dict[str, Any] = {"threads": 4, "memory_limit": "24GB", "temp_directory": ""}
# An insert is visible to the stamps between its own and that of the next update of its key.
_VERSIONS = """
    create table versions as
    select account, item, stamp, lead(stamp, 1, $end_stamp) over (
        partition by account, item order by stamp) as end_stamp
    from operations where op in ('insert', 'delete')
    qualify op = 'insert'
"""
_IS_VISIBLE = "q.account = v.account and v.stamp < q.stamp and q.stamp < v.end_stamp"
_LOOKUP_ROWS = f"""
    select q.stamp as query_stamp, v.stamp, v.item from operations q
    join versions v on q.op = 'lookup' and q.item = v.item and {_IS_VISIBLE}
"""
_RANGE_ROWS = f"""
    select q.stamp, v.stamp, v.item from operations q
    join versions v on q.op = 'range' and q.item <= v.item and v.item < q.end_item and {_IS_VISIBLE}
    qualify q."limit" is null
        or row_number() over (partition by q.stamp order by v.item) <= q."limit"
"""


class ExpectedResults:
    """`results` has one table per mixed batch, and `export` the final records in key order."""

    def __init__(self, load_batches: list[pa.Table], mixed_batches: list[pa.Table]) -> None:
        operations = pa.concat_tables(load_batches + mixed_batches, promote_options="default")
        records = operations.select(load_batches[0].column_names).combine_chunks()
        operations = pa.table(
            {name: operations[name] for name in ("account", "item", "end_item", "limit")}
            | {
                "op": operations["op"].cast(pa.string()).fill_null("insert"),
                "stamp": pa.arange(0, len(operations)),
            }
        )
        with duckdb.connect(config=_DATABASE_OPTIONS) as database:
            database.from_arrow(operations).create("operations")
            database.execute(_VERSIONS, {"end_stamp": len(operations)})
            rows = database.sql(
                f"{_LOOKUP_ROWS} union all ({_RANGE_ROWS}) order by query_stamp, item"
            ).fetchnumpy()
            final_stamps = database.sql(
                f"select stamp from versions where end_stamp = {len(operations)}"
                " order by account, item"
            ).fetchnumpy()["stamp"]

        self.export: pa.Table = records.take(final_stamps)
        self.results: list[pa.Table] = []
        first_stamp = sum(map(len, load_batches))
        for batch in mixed_batches:
            stamps = [first_stamp, first_stamp + len(batch)]
            batch_rows = slice(*np.searchsorted(rows["query_stamp"], stamps))
            op_indexes = pa.array(rows["query_stamp"][batch_rows] - first_stamp, pa.uint64())
            result = records.take(rows["stamp"][batch_rows])
            self.results.append(result.add_column(0, "op_index", op_indexes))
            first_stamp += len(batch)

    def select_columns(self, names: list[str]) -> None:
        removed_names = [name for name in self.export.column_names if name not in names]
        self.export = self.export.drop_columns(removed_names)
        self.results = [result.drop_columns(removed_names) for result in self.results]


def check_table(description: str, actual: pa.Table | None, expected: pa.Table) -> None:
    """`actual` is None for a batch without queries."""
    if actual is None and len(expected) == 0:
        return
    if actual is None or actual.columns != expected.columns:
        raise AssertionError(f"{description} is\n{actual}\nand not, as expected,\n{expected}")
