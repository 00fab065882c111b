"""Incompressible records that are a function of their key, for tables too large for the model."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike

import buftree

PAYLOAD_BYTES = 512
SCHEMA = pa.schema({"id": pa.uint64(), "payload": pa.binary(PAYLOAD_BYTES)})
_CHUNK_ROW_COUNT = 8192


def create_table(client: buftree.Client, table: str) -> None:
    client.create_table(table, SCHEMA, ["id"])


def create_records(ids: ArrayLike) -> pa.RecordBatch:
    id_array = np.asarray(ids, np.uint64)
    word_count = PAYLOAD_BYTES // 8
    words = id_array[:, None] * np.uint64(word_count) + np.arange(word_count, dtype=np.uint64)
    for _ in range(2):
        words = (words ^ (words >> np.uint64(29))) * np.uint64(0x9E3779B97F4A7C15)
    payloads = pa.Array.from_buffers(SCHEMA.types[1], len(id_array), [None, pa.py_buffer(words)])
    return pa.record_batch([pa.array(id_array), payloads], SCHEMA)


def generate_chunks(ids: ArrayLike) -> Iterator[pa.RecordBatch]:
    id_array = np.asarray(ids)
    for offset in range(0, len(id_array), _CHUNK_ROW_COUNT):
        yield create_records(id_array[offset : offset + _CHUNK_ROW_COUNT])


def open_reader(ids: ArrayLike) -> pa.RecordBatchReader:
    return pa.RecordBatchReader.from_batches(SCHEMA, generate_chunks(ids))


def create_key_batch(op: str, ids: ArrayLike) -> pa.Table:
    id_array = pa.array(np.asarray(ids, np.uint64))
    return pa.table({"op": pa.repeat(op, len(id_array)), "id": id_array})


def create_range_batch(start: int, end: int) -> pa.Table:
    return pa.table({"op": ["range"], "id": [start], "end_id": [end]})


def assert_records_equal(records: pa.Table, expected_ids: ArrayLike) -> None:
    np.testing.assert_array_equal(records["id"].to_numpy(), expected_ids)
    for chunk in records.to_batches(_CHUNK_ROW_COUNT):
        is_equal = chunk["payload"].equals(create_records(chunk["id"].to_numpy())["payload"])
        assert is_equal, f"a payload differs at or after the id {chunk['id'][0]}"
