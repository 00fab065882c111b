"""Reads a caller's batch into memory or a file that the client owns."""

import contextlib
import itertools
import os
import tempfile
import weakref
from collections.abc import Callable, Iterable, Iterator, Sized
from typing import TypeAlias

import pyarrow as pa

from buftree._errors import InvalidInputError
from buftree._export import Export
from buftree._messages import ArrowData, copy_messages, get_message_schema, open_reader

# A function is called once, when its batch is read.
Batch: TypeAlias = ArrowData | Callable[[], ArrowData]

_MAX_READER_MEMORY_BYTES = 32 << 20
# The stream objects that have yielded rows, by object id. It omits those with a length, such as a
# DataFrame, which may be emptied between two batches.
_nonempty_streams: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
# By object id, the first message, if any, of such a stream whose last read ended with an exception.
_incomplete_reads: dict[int, pa.RecordBatch | None] = {}
_REREAD_ADVICE = (
    "pass a new one, or the unacknowledged_batches of the earlier error; if each read starts at "
    "the first row, pass pyarrow.RecordBatchReader.from_stream(stream)"
)


class SpooledBatch:
    """A batch in an anonymous temporary file. Each call returns a new reader. Thread-safe."""

    def __init__(self, schema: pa.Schema, messages: Iterable[pa.RecordBatch]) -> None:
        self._schema = schema
        self._file = tempfile.TemporaryFile(prefix="buftree-batch-")  # noqa: SIM115
        # The exit handlers may still send the batch.
        weakref.finalize(self, self._file.close).atexit = False  # type: ignore[misc]
        self._offsets = [0]
        for message in messages:
            # One IPC stream per message, because each may have its own dictionary.
            stream = pa.BufferOutputStream()
            with pa.ipc.new_stream(stream, message.schema) as writer:
                writer.write_batch(message)
            self._offsets.append(self._offsets[-1] + self._file.write(stream.getvalue()))
        self._file.flush()

    def __call__(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self._schema, self._read_messages())

    def _read_messages(self) -> Iterator[pa.RecordBatch]:
        for start, end in itertools.pairwise(self._offsets):
            stream = os.pread(self._file.fileno(), end - start, start)
            yield pa.ipc.open_stream(stream).read_next_batch()


# Any thread can read it, any number of times, without running the caller's code.
OwnedBatch: TypeAlias = pa.Table | pa.RecordBatch | SpooledBatch
# By table name.
OwnedAtomicBatch: TypeAlias = dict[str, OwnedBatch]
QueuedBatch: TypeAlias = OwnedBatch | OwnedAtomicBatch


def is_in_memory(batch: object) -> bool:
    return isinstance(batch, pa.Table | pa.RecordBatch)


def get_batch_data(batch: Batch) -> ArrowData:
    return batch() if callable(batch) else batch


def _collect_messages(
    schema: pa.Schema, remaining_messages: Iterator[pa.RecordBatch]
) -> OwnedBatch:
    messages: list[pa.RecordBatch] = []
    byte_count = 0
    for message in remaining_messages:
        messages.append(message)
        byte_count += message.get_total_buffer_size()
        if byte_count > _MAX_READER_MEMORY_BYTES:
            return SpooledBatch(schema, itertools.chain(messages, remaining_messages))
    return pa.Table.from_batches(messages, schema)


def _have_same_first_rows(message: pa.RecordBatch | None, other: pa.RecordBatch | None) -> bool:
    if message is None or other is None or message.schema != other.schema:
        return False
    row_count = min(message.num_rows, other.num_rows)

    def list_columns(rows: pa.RecordBatch) -> list[pa.Array]:
        # NaN is unequal to itself, but its bits are not.
        return [
            column.view(pa.binary(column.type.byte_width))
            if pa.types.is_floating(column.type)
            else column
            for column in rows.slice(0, row_count).columns
        ]

    return list_columns(message) == list_columns(other)


def _copy_stream(
    stream: object, schema: pa.Schema, messages: Iterator[pa.RecordBatch]
) -> OwnedBatch:
    """Refuses a `stream` that may continue an earlier read instead of starting at its first row."""
    first_message = None
    try:
        first_message = next(messages, None)
        if id(stream) in _incomplete_reads and not _have_same_first_rows(
            _incomplete_reads[id(stream)], first_message
        ):
            raise InvalidInputError(
                "this stream was already read in part for another batch, and may lack its first "
                f"rows; {_REREAD_ADVICE}"
            )
        first_messages = [] if first_message is None else [first_message]
        batch = _collect_messages(schema, itertools.chain(first_messages, messages))
    except BaseException:
        if id(stream) not in _incomplete_reads:
            # TypeError means that it supports no weak reference.
            with contextlib.suppress(TypeError):
                weakref.finalize(stream, _incomplete_reads.pop, id(stream), None)
                _incomplete_reads[id(stream)] = first_message
        raise
    _incomplete_reads.pop(id(stream), None)
    if first_message is not None:
        with contextlib.suppress(TypeError):
            _nonempty_streams[id(stream)] = stream
    elif id(stream) in _nonempty_streams:
        raise InvalidInputError(
            "this stream was already read for another batch, and has no rows left; "
            + _REREAD_ADVICE
        )
    return batch


def copy_batch(batch: Batch) -> OwnedBatch:
    """Reads `batch` to its end. The caller may then reuse its buffers, cursor or file."""
    data = get_batch_data(batch)
    reader = open_reader(data)
    schema = get_message_schema(reader).with_metadata(reader.schema.metadata or {})
    messages = copy_messages(reader)
    if is_in_memory(data):
        return pa.Table.from_batches(messages, schema)
    # copy_messages refuses the second read of a reader, and the others yield their rows again.
    if isinstance(data, pa.RecordBatchReader | Sized | Export):
        return _collect_messages(schema, messages)
    return _copy_stream(data, schema, messages)
