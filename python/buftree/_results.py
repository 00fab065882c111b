"""Reads result streams, and orders, deduplicates and limits their rows."""

import functools
from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from buftree._errors import BuftreeError, ResultExpiredError, UnknownOutcomeError
from buftree._gateways import Gateway, GatewayPool, decode_json, encode_json
from buftree._schema import TableInfo


def create_empty_result(table: TableInfo) -> pa.Table:
    return table.schema.insert(0, pa.field("op_index", pa.uint64(), nullable=False)).empty_table()


def _find_run_starts(rows: pa.Table, column_names: Sequence[str]) -> pa.ChunkedArray:
    """Returns a mask of the rows that differ from their predecessor. `rows` is not empty."""
    differences = (pc.not_equal(rows[name][1:], rows[name][:-1]) for name in column_names)
    return pa.chunked_array([[True], *functools.reduce(pc.or_, differences).chunks], pa.bool_())


def _build_result(record_batches: list[pa.RecordBatch], table: TableInfo) -> pa.Table:
    empty_result = create_empty_result(table)
    if not record_batches:
        return empty_result
    rows = pa.Table.from_batches(record_batches)
    sort_columns = ["op_index", *table.key]
    indices = pc.sort_indices(rows, [(name, "ascending") for name in sort_columns])
    is_distinct = _find_run_starts(rows.select(sort_columns).take(indices), sort_columns)
    indices = pc.filter(indices, is_distinct)
    if rows["limit"].null_count < rows.num_rows:
        queries = rows.select(["op_index", "limit"]).take(indices)
        row_indices = pa.arange(0, len(indices)).cast(pa.uint64())
        start_indices = pc.if_else(_find_run_starts(queries, ["op_index"]), row_indices, None)
        ranks = pc.subtract(row_indices, pc.fill_null_forward(start_indices))
        indices = pc.filter(indices, pc.less(ranks, queries["limit"]).fill_null(True))
    columns = rows.select(empty_result.column_names).take(indices).columns
    return pa.Table.from_arrays(columns, schema=empty_result.schema)


def _split_by_sequence(record_batch: pa.RecordBatch) -> Iterator[tuple[int, pa.RecordBatch]]:
    sequences = pc.unique(record_batch["sequence"])
    if len(sequences) == 1:
        yield sequences[0].as_py(), record_batch
        return
    record_batch = record_batch.sort_by("sequence")
    runs = pc.run_end_encode(record_batch["sequence"])
    start = 0
    for sequence, end in zip(runs.values.to_pylist(), runs.run_ends.to_pylist(), strict=True):
        yield sequence, record_batch[start:end]
        start = end


def _read_result_stream(
    gateway: Gateway, table: TableInfo, sequences: list[int]
) -> Iterator[tuple[int, pa.Table]]:
    incomplete: dict[int, list[pa.RecordBatch]] = {sequence: [] for sequence in sequences}
    for message in gateway.read_stream(encode_json({"type": "results", "sequences": sequences})):
        if message.data is not None and message.data.num_rows > 0:
            for sequence, rows in _split_by_sequence(message.data):
                if sequence in incomplete:
                    incomplete[sequence].append(rows)
        metadata = decode_json(message.app_metadata)
        for sequence in metadata.get("complete", []):
            if sequence in incomplete:
                yield sequence, _build_result(incomplete.pop(sequence), table)
        if expired := sorted(incomplete.keys() & metadata.get("expired", [])):
            raise ResultExpiredError(f"the results of batches {expired} were confirmed or expired")
    if incomplete:
        raise UnknownOutcomeError(f"{gateway.address} ended the stream with incomplete results")


def read_results(
    gateways: GatewayPool, table: TableInfo, sequences: Iterable[int]
) -> Iterator[tuple[int, pa.Table]]:
    remaining = set(sequences)
    retry_policy = gateways.create_retry_policy()
    while remaining:
        gateway = gateways.select_gateway()
        try:
            for sequence, result in _read_result_stream(gateway, table, sorted(remaining)):
                remaining.remove(sequence)
                retry_policy.record_progress()
                yield sequence, result
        except ResultExpiredError:
            raise
        except BuftreeError as error:
            retry_policy.wait_or_raise(error)
