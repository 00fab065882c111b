"""Alternates, on the calling thread, between reading batches and delivering their outcomes."""

import collections
import contextlib
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Future
from typing import Generic, TypeVar

from buftree._batch_queue import BatchQueue

_B = TypeVar("_B")
_T = TypeVar("_T")


class SourceLoop(Generic[_T]):
    """A context whose iterator yields the value of each batch's future, in order.

    `submit_batch` adds a batch to `queue`. Its future notifies the waiters of `queue`, and fails
    only if `queue` does. A None in `batches` waits for all pending values. An error is raised after
    the values of the batches before it, or when the context ends.
    """

    def __init__(
        self,
        batches: Iterable[_B | None],
        submit_batch: Callable[[_B], Future[_T]],
        queue: BatchQueue,
        max_pending_count: int,
    ) -> None:
        self._values = _generate_values(batches, submit_batch, queue, max_pending_count)

    def __enter__(self) -> Iterator[_T]:
        return self._values

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        try:
            self._values.close()
        except Exception as source_error:
            if error is None or isinstance(error, GeneratorExit):
                raise
            error.add_note(f"buftree: reading a later batch has failed too: {source_error!r}")


def _generate_values(
    batches: Iterable[_B | None],
    submit_batch: Callable[[_B], Future[_T]],
    queue: BatchQueue,
    max_pending_count: int,
) -> Generator[_T, None, None]:
    futures: collections.deque[Future[_T]] = collections.deque()

    def can_read() -> bool:
        return queue.has_space and len(futures) < max_pending_count

    def can_deliver() -> bool:
        return bool(futures) and futures[0].done()

    def take_value() -> _T:
        if futures[0].exception():
            queue.raise_if_failed()
        return futures.popleft().result()

    def deliver_pending_values() -> Iterator[_T]:
        while futures:
            queue.wait_until(can_deliver)
            yield take_value()

    iterator = iter(batches)
    # While both can run, the source and the consumer get equal time. So a slow consumer does not
    # leave the cluster idle, and a slow source builds no backlog of values.
    read_credit_seconds = 0.0
    while True:
        start_time = time.monotonic()
        try:
            try:
                batch = next(iterator)
            except StopIteration:
                break
            if batch is not None:
                futures.append(submit_batch(batch))
            elif isinstance(batches, list | tuple):
                raise TypeError("a batch must be Arrow data or a function, not None")
        except Exception:
            # The error reports a batch as unsaved, so it is also raised if the loop is closed.
            with contextlib.suppress(GeneratorExit):
                yield from deliver_pending_values()
            raise
        except (KeyboardInterrupt, SystemExit) as interrupt:
            if isinstance(interrupt, SystemExit):
                queue.wait_for_commits()
            # These values arrived while the source blocked.
            with contextlib.suppress(GeneratorExit):
                while can_deliver() and not futures[0].exception():
                    yield take_value()
            raise
        read_credit_seconds = max(read_credit_seconds, 0) - (time.monotonic() - start_time)
        if batch is None:
            yield from deliver_pending_values()
        del batch
        while True:
            queue.wait_until(lambda: can_deliver() or can_read())
            if not can_deliver() or (can_read() and read_credit_seconds > 0):
                break
            start_time = time.monotonic()
            yield take_value()
            read_credit_seconds = min(read_credit_seconds, 0) + time.monotonic() - start_time
    yield from deliver_pending_values()
