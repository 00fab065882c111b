"""Reads the key ranges of an export in order, while other threads read the start of later ones."""

import collections
import dataclasses
import itertools
import threading
from collections.abc import Iterator
from concurrent.futures import Future

import pyarrow as pa

from buftree._errors import InvalidInputError
from buftree._exit import call_gate
from buftree._export_pin import ExportPin
from buftree._threads import BoundedPool

_THREAD_COUNT = 8
_PREFIX_BYTES = 32 << 20


@dataclasses.dataclass
class _Prefix:
    """The first rows of a key range."""

    record_batches: collections.deque[pa.RecordBatch]
    # For the rest of the range, unless there is none.
    next_ticket: str | None = None


class StickyErrorIterator(Iterator[pa.RecordBatch]):
    """Repeats the error of a generator, which would report a normal end afterwards."""

    def __init__(self, record_batches: Iterator[pa.RecordBatch]) -> None:
        self._record_batches = record_batches
        self._error: BaseException | None = None

    def __next__(self) -> pa.RecordBatch:
        if self._error:
            raise self._error
        try:
            # pyarrow aborts if the interpreter stops a thread inside a reader's iterator.
            with call_gate:
                return next(self._record_batches)
        except BaseException as error:
            self._error = error
            raise


class ExportReader:
    """Ends each call once it has a prefix, so that no gateway waits for a slow consumer."""

    def __init__(self, pin: ExportPin) -> None:
        self._pin = pin
        self._executor = BoundedPool(_THREAD_COUNT, "buftree-export")
        self._is_closed = threading.Event()

    def read_record_batches(self) -> Iterator[pa.RecordBatch]:
        futures = (self._start_prefix(ticket) for ticket in self._pin.tickets[1:])
        pending_futures = collections.deque(itertools.islice(futures, _THREAD_COUNT))
        yield from self._read_range(self._pin.tickets[0])
        while pending_futures:
            prefix = pending_futures.popleft().result()
            while prefix.record_batches:
                yield prefix.record_batches.popleft()
            pending_futures.extend(itertools.islice(futures, 1))
            if prefix.next_ticket is not None:
                yield from self._read_range(prefix.next_ticket)

    def close(self) -> None:
        self._is_closed.set()
        self._executor.shutdown()

    def _start_prefix(self, ticket: str) -> Future[_Prefix]:
        if self._is_closed.is_set():
            raise InvalidInputError(f"export {self._pin.id} has ended")
        return self._executor.submit(self._read_prefix, ticket)

    def _read_range(self, ticket: str) -> Iterator[pa.RecordBatch]:
        return (record_batch for record_batch, _ in self._pin.read_rows(ticket))

    def _read_prefix(self, ticket: str) -> _Prefix:
        record_batches: collections.deque[pa.RecordBatch] = collections.deque()
        byte_count = 0
        for record_batch, next_ticket in self._pin.read_rows(ticket):
            record_batches.append(record_batch)
            byte_count += record_batch.get_total_buffer_size()
            if byte_count >= _PREFIX_BYTES or self._is_closed.is_set():
                return _Prefix(record_batches, next_ticket)
        return _Prefix(record_batches)
