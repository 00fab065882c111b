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
from buftree._messages import ArrowData, copy_messages, get_message_schema, open_reader

# A function is called once, when its batch is read.
Batch: TypeAlias = ArrowData | Callable[[], ArrowData]

_MAX_READER_MEMORY_BYTES = 32 << 20
# The stream objects that have yielded rows, by object id. It omits those with a length, such as a
# DataFrame, which may be emptied between two batches.
_nonempty_streams: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()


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


def copy_batch(batch: Batch) -> OwnedBatch:
    """Reads `batch` to its end. The caller may then reuse its buffers, cursor or file."""
    data = get_batch_data(batch)
    reader = open_reader(data)
    schema = get_message_schema(reader).with_metadata(reader.schema.metadata or {})
    remaining_messages = copy_messages(reader)
    if is_in_memory(data):
        return pa.Table.from_batches(remaining_messages, schema)
    messages: list[pa.RecordBatch] = []
    byte_count = 0
    for message in remaining_messages:
        if not messages and not isinstance(data, Sized):
            # TypeError means that it supports no weak reference.
            with contextlib.suppress(TypeError):
                _nonempty_streams[id(data)] = data
        messages.append(message)
        byte_count += message.get_total_buffer_size()
        if byte_count > _MAX_READER_MEMORY_BYTES:
            return SpooledBatch(schema, itertools.chain(messages, remaining_messages))
    if not messages and id(data) in _nonempty_streams:
        raise InvalidInputError(
            "this stream was already read for another batch, and has no rows left; pass a new one, "
            "or the unacknowledged_batches of the earlier error"
        )
    return pa.Table.from_batches(messages, schema)
