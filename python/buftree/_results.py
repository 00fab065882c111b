"""Reads result streams, and orders, deduplicates and limits their rows."""

import collections
import dataclasses
import functools
from collections.abc import Iterable, Iterator
from concurrent.futures import Future

import pyarrow as pa
import pyarrow.compute as pc

from buftree._errors import BuftreeError, ResultExpiredError, UnknownOutcomeError
from buftree._gateways import Gateway, GatewayPool, RetryPolicy, decode_json, encode_json
from buftree._result_order import find_run_starts, reverse_key_order, sort_distinct_rows
from buftree._schema import (
    TableInfo,
    drop_later_columns,
    format_table_reference,
    get_schema_sequence,
)
from buftree._selection import ResultColumns
from buftree._threads import DaemonPool

# Messages mix many batches, so they are combined up to this size before they are divided by batch.
_UNDIVIDED_BYTES = 16 << 20
_MAX_DIVISION_COUNT = 4
# Small results are built together, because that takes some 30 calls of Arrow whatever their size.
# They then share their buffers.
_GROUP_BYTES = 2 << 20
# Each part of a range can deliver `limit` rows. The excess is removed whenever a result has
# doubled, from this size on.
_MIN_TRIMMED_BYTES = 256 << 20
# Of an array of strings or binary values, less a margin for the estimate.
_MAX_COLUMN_BYTES = 3 << 29


@dataclasses.dataclass
class RawResult:
    """The rows of one batch, as a stream has delivered them."""

    sequence: int
    parts: list[pa.Table] = dataclasses.field(default_factory=list)
    # An estimate.
    byte_count: int = 0
    # `byte_count` after the last call of _trim_result.
    trimmed_bytes: int = 0


def create_empty_result(table: TableInfo) -> pa.Table:
    return table.schema.insert(0, pa.field("op_index", pa.uint64(), nullable=False)).empty_table()


def _divide_by_sequence(rows: pa.Table, sequences: pa.Array) -> Iterator[tuple[int, pa.Table]]:
    """Yields a slice of `rows` for each run of equal `sequences`."""
    runs = pc.run_end_encode(sequences)
    start = 0
    for sequence, end in zip(runs.values.to_pylist(), runs.run_ends.to_pylist(), strict=True):
        yield sequence, rows.slice(start, end - start)
        start = end


def build_results(raw_results: list[RawResult], table: ResultColumns) -> dict[int, pa.Table]:
    """Orders, deduplicates and limits the rows of several batches at once, by sequence number."""
    results = _order_results(raw_results, table)
    if "aggregates" in table.ticket_fields:
        return results
    return {
        sequence: drop_later_columns(table, result, sequence)
        for sequence, result in results.items()
    }


def _select_rows(rows: pa.Table, query_columns: list[str], table: ResultColumns) -> pa.Array:
    """Returns the indices of the distinct rows within their limits, in the order of the result."""
    indices = sort_distinct_rows(rows.select([*query_columns, *table.key]), query_columns)
    if table.ticket_fields.get("descending"):
        indices = reverse_key_order(rows.select(query_columns), indices)
    if rows["limit"].null_count < rows.num_rows:
        queries = rows.select(query_columns).take(indices)
        row_indices = pa.arange(0, len(indices)).cast(pa.uint64())
        start_indices = pc.if_else(find_run_starts(queries), row_indices, None)
        ranks = pc.subtract(row_indices, pc.fill_null_forward(start_indices))
        indices = pc.filter(indices, pc.less(ranks, rows["limit"].take(indices)).fill_null(True))
    return indices


def _trim_result(result: RawResult, table: ResultColumns) -> None:
    """Removes the rows that are beyond their limits, without concatenating the values."""
    rows = pa.concat_tables(result.parts)
    if rows["limit"].null_count < rows.num_rows:
        keys = rows.select(["op_index", "limit", *table.key]).combine_chunks()
        indices = _select_rows(keys, ["op_index"], table).cast(pa.int64())
        is_selected = pc.inverse_permutation(indices, max_index=rows.num_rows - 1).is_valid()
        result.parts = [rows.filter(is_selected)]
        result.byte_count = result.parts[0].nbytes
    result.trimmed_bytes = result.byte_count


def _order_results(raw_results: list[RawResult], table: ResultColumns) -> dict[int, pa.Table]:
    empty_result = create_empty_result(table)
    results = {raw_result.sequence: empty_result for raw_result in raw_results}
    for raw_result in raw_results:
        if raw_result.byte_count > max(raw_result.trimmed_bytes, _MAX_COLUMN_BYTES):
            _trim_result(raw_result, table)
    parts = [part for raw_result in raw_results for part in raw_result.parts]
    if not parts:
        return results
    rows = pa.concat_tables(parts).combine_chunks()
    indices = _select_rows(
        rows, ["sequence", "op_index"] if len(results) > 1 else ["op_index"], table
    )
    columns = rows.select(empty_result.column_names).take(indices).columns
    sorted_rows = pa.Table.from_arrays(columns, schema=empty_result.schema)
    if len(results) == 1:
        return dict.fromkeys(results, sorted_rows)
    sequences = rows["sequence"].take(indices).combine_chunks()
    return results | dict(_divide_by_sequence(sorted_rows, sequences))


def take_group(raw_results: collections.deque[RawResult]) -> list[RawResult]:
    """Removes the first results that together have at most _GROUP_BYTES, or else the first."""
    group: list[RawResult] = []
    byte_count = 0
    while raw_results:
        byte_count += raw_results[0].byte_count
        if group and byte_count > _GROUP_BYTES:
            break
        group.append(raw_results.popleft())
    return group


def _divide_messages(messages: list[pa.RecordBatch], byte_count: int) -> list[RawResult]:
    """Returns the rows of each batch in `messages`, which have `byte_count` bytes."""
    rows = pa.Table.from_batches(messages).combine_chunks()
    row_bytes = byte_count // rows.num_rows
    sequences = rows["sequence"].combine_chunks()
    if len(pc.unique(sequences)) > 1:
        indices = pc.array_sort_indices(sequences)
        rows, sequences = rows.take(indices), sequences.take(indices)
    return [
        RawResult(sequence, [part], part.num_rows * row_bytes)
        for sequence, part in _divide_by_sequence(rows, sequences)
    ]


class RawRows:
    """The rows that one stream has delivered, by batch.

    Other threads divide them, because that takes longer than receiving them.
    """

    def __init__(self, table: ResultColumns) -> None:
        self._table = table
        self._results: dict[int, RawResult] = {}
        self._threads = DaemonPool("buftree-divide")
        self._divisions: collections.deque[Future[list[RawResult]]] = collections.deque()
        self._undivided: list[pa.RecordBatch] = []
        self._undivided_bytes = 0

    def add_rows(self, record_batch: pa.RecordBatch | None) -> None:
        if record_batch is None or record_batch.num_rows == 0:
            return
        self._undivided.append(record_batch)
        self._undivided_bytes += record_batch.get_total_buffer_size()
        if self._undivided_bytes >= _UNDIVIDED_BYTES:
            if len(self._divisions) == _MAX_DIVISION_COUNT:
                self._add_parts(self._divisions.popleft().result())
            divide_messages = functools.partial(_divide_messages, *self._take_undivided())
            self._divisions.append(self._threads.start_call(divide_messages))

    def take_rows(self, sequence: int) -> RawResult:
        last_parts = _divide_messages(*self._take_undivided()) if self._undivided else []
        while self._divisions:
            self._add_parts(self._divisions.popleft().result())
        self._add_parts(last_parts)
        return self._results.pop(sequence, RawResult(sequence))

    def _take_undivided(self) -> tuple[list[pa.RecordBatch], int]:
        undivided = self._undivided, self._undivided_bytes
        self._undivided, self._undivided_bytes = [], 0
        return undivided

    def _add_parts(self, raw_results: list[RawResult]) -> None:
        for raw_result in raw_results:
            result = self._results.setdefault(raw_result.sequence, RawResult(raw_result.sequence))
            result.parts += raw_result.parts
            result.byte_count += raw_result.byte_count
            if result.byte_count > max(2 * result.trimmed_bytes, _MIN_TRIMMED_BYTES):
                _trim_result(result, self._table)


def _read_result_stream(
    gateway: Gateway, table: ResultColumns, sequences: list[int], retry_policy: RetryPolicy
) -> Iterator[tuple[int, pa.Table]]:
    incomplete = set(sequences)
    raw_rows = RawRows(table)
    ticket = encode_json(
        {
            "type": "results",
            **format_table_reference(table.name, table.id),
            "sequences": sequences,
            **table.ticket_fields,
            "schema_sequence": get_schema_sequence(table),
        }
    )
    for message_index, message in enumerate(gateway.read_stream(ticket)):
        # The first message alone does not show that the gateway can deliver results.
        if message_index > 0:
            retry_policy.record_progress()
        raw_rows.add_rows(message.data)
        metadata = decode_json(message.app_metadata)
        completed: collections.deque[RawResult] = collections.deque()
        for sequence in metadata.get("complete", []):
            if sequence in incomplete:
                incomplete.remove(sequence)
                completed.append(raw_rows.take_rows(sequence))
        while completed:
            yield from build_results(take_group(completed), table).items()
        if expired := sorted(incomplete.intersection(metadata.get("expired", []))):
            raise ResultExpiredError(
                f"the results of batches {expired} were confirmed, cancelled, released or expired"
            )
    if incomplete:
        raise UnknownOutcomeError(f"{gateway.address} ended the stream with incomplete results")


def read_results(
    gateways: GatewayPool, table: ResultColumns, sequences: Iterable[int]
) -> Iterator[tuple[int, pa.Table]]:
    remaining = set(sequences)
    retry_policy = gateways.create_retry_policy()
    while remaining:
        gateway = gateways.select_gateway()
        try:
            for sequence, result in _read_result_stream(
                gateway, table, sorted(remaining), retry_policy
            ):
                remaining.remove(sequence)
                retry_policy.record_progress()
                yield sequence, result
        except ResultExpiredError:
            raise
        except BuftreeError as error:
            retry_policy.wait_or_raise(error)
