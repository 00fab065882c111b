"""Converts between the history's integer keys and versions and the Arrow tables of a client."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from events import (
    BUCKET_SIZE,
    KEY_COUNT,
    LABEL_SHIFT,
    NO_LIMIT,
    Batch,
    Integers,
    Op,
    Records,
    Result,
)

TABLE = "history"
KEY_COLUMNS = ["bucket", "item"]
SCHEMA = pa.schema(
    {
        "bucket": pa.uint32(),
        "item": pa.uint32(),
        "version": pa.int64(),
        "payload": pa.binary(),
        "label": pa.int32(),
    }
)
UPDATE_COLUMNS = ["label"]

_PAYLOAD_COUNT = 65521  # a prime, so that all bits of a version select the payload
_MAX_PAYLOAD_BYTES = 400
_OP_NAMES = pa.array([op.name.lower() for op in Op])


def _generate_payloads() -> pa.Array:
    """Incompressible, so that the bytes on disk follow the bytes sent."""
    generator = np.random.default_rng(0)
    sizes = generator.integers(0, _MAX_PAYLOAD_BYTES, _PAYLOAD_COUNT)
    offsets = np.concatenate([[0], np.cumsum(sizes)]).astype(np.int32)
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(generator.bytes(int(offsets[-1])))]
    return pa.Array.from_buffers(pa.binary(), _PAYLOAD_COUNT, buffers)


_PAYLOADS = _generate_payloads()


def encode_batch(batch: Batch) -> pa.Table:
    """Gives each range its shortest form, so that every form of bound is used."""
    bucket, item = np.divmod(batch.keys, BUCKET_SIZE)
    end_bucket, end_item = np.divmod(batch.end_keys, BUCKET_SIZE)
    is_range = (batch.ops == Op.RANGE) | (batch.ops == Op.DELETE_RANGE)
    is_expire = batch.ops == Op.EXPIRE
    is_whole_table = is_range & (batch.keys == 0) & (batch.end_keys == KEY_COUNT)
    is_whole_bucket = is_range & (item == 0) & (batch.end_keys == batch.keys + BUCKET_SIZE)
    is_prefix = is_whole_table | is_whole_bucket
    has_no_end = ~(is_range | is_expire) | is_prefix
    has_no_value = batch.ops != Op.INSERT
    has_no_bucket = is_whole_table | is_expire
    has_no_bucket[-1] |= batch.has_invalid_row
    versions = batch.versions
    return pa.table(
        {
            "op": _OP_NAMES.take(batch.ops),
            "bucket": pa.array(bucket, pa.uint32(), mask=has_no_bucket),
            "item": pa.array(item, pa.uint32(), mask=is_prefix | is_expire),
            "end_bucket": pa.array(
                end_bucket, pa.uint32(), mask=has_no_end | (end_bucket == bucket)
            ),
            "end_item": pa.array(end_item, pa.uint32(), mask=has_no_end),
            "limit": pa.array(batch.limits, mask=batch.limits == NO_LIMIT),
            "version": pa.array(versions, mask=has_no_value),
            "payload": _PAYLOADS.take(pa.array(versions % _PAYLOAD_COUNT, mask=has_no_value)),
            "label": pa.array(batch.labels, pa.int32(), mask=batch.ops != Op.UPDATE),
        }
    )


def read_integers(table: pa.Table, column: str) -> Integers:
    """A null becomes -1."""
    return np.asarray(table[column].cast(pa.int64()).fill_null(-1).to_numpy(), dtype=np.int64)


def decode_keys(table: pa.Table) -> Integers:
    return read_integers(table, "bucket") * BUCKET_SIZE + read_integers(table, "item")


def decode_records(table: pa.Table) -> Records:
    versions = read_integers(table, "version")
    is_intact = pc.equal(table["payload"], _PAYLOADS.take(versions % _PAYLOAD_COUNT))
    intact_count = pc.sum(is_intact, min_count=0).as_py()
    labels = read_integers(table, "label").clip(min=0)
    return Records(
        decode_keys(table), versions + (labels << LABEL_SHIFT), len(table) - intact_count
    )


def decode_result(client: str, sequence: int, table: pa.Table) -> Result:
    return Result(client, sequence, read_integers(table, "op_index"), decode_records(table))


def concatenate_records(parts: list[Records]) -> Records:
    empty = np.empty(0, np.int64)
    return Records(
        np.concatenate([empty, *(part.keys for part in parts)]),
        np.concatenate([empty, *(part.versions for part in parts)]),
        sum(part.corrupt_count for part in parts),
    )
