"""Passes batches from the thread that reads an iterable to the thread that commits them."""

import collections
import itertools
import math
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import CancelledError

from buftree._errors import InvalidInputError
from buftree._upload import Batch, BatchSource

# Bounded, because the callback may wait for the iterable, such as for a lock that it holds.
_CALLBACK_TIMEOUT_SECONDS = 5.0


class BatchQueue:
    """The unacknowledged batches. Defers an exception of the iterable until they are saved."""

    def __init__(
        self, max_in_flight: int, result_deadline: float | None, *, waits_for_callback: bool = False
    ) -> None:
        """With `waits_for_callback`, a batch that is in flight alone suspends the iterable until
        the next `wait_for_source`, because its callback could truncate the iterable's next reader.
        """
        if max_in_flight < 1:
            raise InvalidInputError(f"max_in_flight must be at least 1, not {max_in_flight}")
        if result_deadline is not None and not 0 <= result_deadline < math.inf:
            raise InvalidInputError(
                f"result_deadline must be a finite number of seconds, not {result_deadline}"
            )
        self.max_in_flight = max_in_flight
        self.result_deadline = result_deadline
        # Guards the attributes below.
        self._changed = threading.Condition()
        self._sources: collections.deque[BatchSource] = collections.deque()
        self._waits_for_callback = waits_for_callback
        self._is_callback_pending = False
        self._has_ended = False
        self._is_closed = False
        self._close_error: Exception | None = None
        self._iterable_error: BaseException | None = None

    def add_all(self, batches: Iterable[Batch]) -> None:
        """Adds batches that are in memory already, and ends the queue."""
        self._sources.extend(map(BatchSource, batches))
        self._has_ended = True

    def read_iterable(self, batches: Iterable[Batch]) -> None:
        """Adds batches as there is space. Returns when they end or the queue is closed."""
        try:
            for batch in batches:
                # The iterable may refill the batch's buffers once it is resumed.
                source = BatchSource(batch, copies_rows=self.max_in_flight > 1)
                with self._changed:
                    self._sources.append(source)
                    self._changed.notify_all()
                    self._changed.wait_for(lambda: self._is_closed or self._has_space())
                    self._waits_for_callback &= self._changed.wait_for(
                        lambda: self._is_closed or not self._is_callback_pending,
                        _CALLBACK_TIMEOUT_SECONDS,
                    )
                    self._is_callback_pending = False
                    if self._is_closed:
                        return
        except BaseException as error:
            self._iterable_error = error
            if not isinstance(error, Exception):
                raise
        finally:
            self._has_ended = True
            self.notify_waiters()

    def get_concurrent_sources(self) -> list[BatchSource]:
        """Returns the first batch and those that may be in flight with it."""
        with self._changed:
            return list(itertools.islice(self._sources, max(1, self._count_overlappable_sources())))

    def wait_for_source(self) -> BatchSource | None:
        """Returns the first batch. After the last, returns None or raises the iterable's error."""
        if self._is_callback_pending:
            self._is_callback_pending = False
            self.notify_waiters()
        self.wait_until(lambda: bool(self._sources) or self._has_ended)
        source = next(iter(self.get_concurrent_sources()), None)
        if source is None and self._iterable_error:
            try:
                raise self._iterable_error
            finally:
                # Its traceback refers to this queue.
                self._iterable_error = None
        return source

    def remove_source(self) -> None:
        with self._changed:
            source = self._sources.popleft()
            was_alone = not source.is_in_memory or self.max_in_flight == 1
            self._is_callback_pending = self._waits_for_callback and was_alone
            self._changed.notify_all()

    def wait_until(self, is_ready: Callable[[], bool]) -> None:
        """Calls `is_ready` after each change. Raises once the queue is closed."""
        with self._changed:
            self._changed.wait_for(lambda: self._is_closed or is_ready())
            if self._is_closed:
                raise self._close_error or CancelledError

    def notify_waiters(self) -> None:
        with self._changed:
            self._changed.notify_all()

    def close(self, error: Exception | None = None) -> None:
        """`error` replaces the CancelledError of `wait_until`."""
        self._close_error = self._close_error or error
        self._is_closed = True
        self.notify_waiters()

    def _count_overlappable_sources(self) -> int:
        """Counts the leading batches during whose upload the next batch may be read and sent.

        A reader is not among them: the failure of another batch would waste it, and a generator
        may close its file when it is resumed. Nor is a function, which may share a database
        connection with the others and the iterable, whose next query would truncate its reader.
        """
        window = itertools.islice(self._sources, self.max_in_flight)
        return len(list(itertools.takewhile(lambda source: source.is_in_memory, window)))

    def _has_space(self) -> bool:
        return self._count_overlappable_sources() == len(self._sources) < self.max_in_flight
