"""Sorts result rows by query and key, and finds the repeated ones."""

import functools
from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc

# Arrow uses a counting sort for integers that differ by at most 4,096.
_RADIX_BITS = 12
# For fewer rows, one comparison sort is faster than the many calls of a radix sort.
_MIN_RADIX_ROW_COUNT = 4096


def find_run_starts(rows: pa.Table) -> pa.Array:
    """Returns a mask of the rows that differ from their predecessor. `rows` is not empty."""
    differences = (pc.not_equal(column[1:], column[:-1]) for column in rows.columns)
    return pa.concat_arrays([pa.array([True]), *functools.reduce(pc.or_, differences).chunks])


def _compare_with_successors(rows: pa.Table) -> pa.ChunkedArray:
    """Returns whether each row but the last is less than the next one, column by column."""
    *leading_columns, last_column = rows.columns
    is_less = pc.less(last_column[:-1], last_column[1:])
    for column in reversed(leading_columns):
        left, right = column[:-1], column[1:]
        is_less = pc.if_else(pc.equal(left, right), is_less, pc.less(left, right))
    return is_less


def _split_into_digits(integers: pa.Array) -> Iterator[pa.Array]:
    """Yields the digits of the offsets from the minimum, from the least significant one."""
    offsets = pc.subtract(integers, pc.min(integers))
    mask = pa.scalar((1 << _RADIX_BITS) - 1, offsets.type)
    for shift in range(0, pc.max(offsets).as_py().bit_length(), _RADIX_BITS):
        yield pc.bit_wise_and(pc.shift_right(offsets, pa.scalar(shift, offsets.type)), mask)


def _sort_by_radix(rows: pa.Table) -> pa.Array:
    """Returns the indices of a stable sort by all columns, which have unsigned integers."""
    indices = pa.arange(0, rows.num_rows).view(pa.uint64())
    for column in reversed(rows.columns):
        for digits in _split_into_digits(column.combine_chunks()):
            indices = indices.take(pc.array_sort_indices(digits.take(indices)))
    return indices


def _sort_by_comparison(rows: pa.Table) -> pa.Array:
    """Returns the indices of a sort by all columns, with null for each repetition of a row."""
    # sort_indices reads a name that starts with a dot as a path.
    rows = rows.rename_columns([str(index) for index in range(rows.num_columns)])
    indices = pc.sort_indices(rows, [(name, "ascending") for name in rows.column_names])
    return pc.if_else(find_run_starts(rows.take(indices)), indices, None)


def sort_distinct_rows(rows: pa.Table, query_columns: Sequence[str]) -> pa.Array:
    """Returns the indices of the distinct rows, in ascending order of all columns.

    `rows` is not empty, and has the `query_columns`, which end with op_index, and then the key. The
    rows of one query mostly arrive in key order, so few queries need a comparison sort.
    """
    if rows.num_rows < _MIN_RADIX_ROW_COUNT:
        return _sort_by_comparison(rows).drop_null()
    indices = _sort_by_radix(rows.select(query_columns))
    rows = rows.take(indices)
    op_indexes = rows["op_index"].combine_chunks()
    unsorted_op_indexes = op_indexes[1:].filter(pc.invert(_compare_with_successors(rows)))
    if len(unsorted_op_indexes) == 0:
        return indices
    is_unsorted = pc.is_in(op_indexes, pc.unique(unsorted_op_indexes))
    replacements = indices.filter(is_unsorted).take(_sort_by_comparison(rows.filter(is_unsorted)))
    return pc.replace_with_mask(indices, is_unsorted, replacements).drop_null()


def reverse_key_order(queries: pa.Table, indices: pa.Array) -> pa.Array:
    """Reverses the `indices` of each query, from sort_distinct_rows. `queries` has no key."""
    indices = indices[::-1]
    return indices.take(_sort_by_radix(queries.take(indices)))
