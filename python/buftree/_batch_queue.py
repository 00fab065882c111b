"""Passes owned batches from the calling thread to the thread that commits them."""

import collections
import dataclasses
import itertools
import math
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Self

from buftree._errors import BuftreeError, InvalidInputError, UnknownOutcomeError
from buftree._exit import call_gate
from buftree._owned_batch import QueuedBatch
from buftree._selection import list_names
from buftree._threads import InterruptSafeCondition, create_future


@dataclasses.dataclass(frozen=True)
class Acknowledgement:
    """Proof that a batch is saved."""

    sequence: int
    operation_count: int
    has_queries: bool


class BatchQueue:
    """The unacknowledged batches. When its context ends, each is saved or reported. Thread-safe."""

    def __init__(
        self,
        max_in_flight: int,
        result_deadline: float | None,
        update_columns: Sequence[str] | None = None,
    ) -> None:
        if max_in_flight < 1:
            raise InvalidInputError(f"max_in_flight must be at least 1, not {max_in_flight}")
        if result_deadline is not None and not 0 <= result_deadline < math.inf:
            raise InvalidInputError(
                f"result_deadline must be a finite number of seconds, not {result_deadline}"
            )
        self.max_in_flight = max_in_flight
        self.result_deadline = result_deadline
        self.update_columns = None if update_columns is None else list_names(update_columns)
        # Guards the attributes below.
        self._changed = InterruptSafeCondition()
        self._batches: collections.deque[QueuedBatch] = collections.deque()
        self._futures: collections.deque[Future[Acknowledgement]] = collections.deque()
        self._acknowledged_count = 0
        self._is_closed = False
        self._error: BuftreeError | None = None
        self._is_error_reported = False

    @property
    def has_failed(self) -> bool:
        return self._error is not None

    @property
    def has_space(self) -> bool:
        return len(self._batches) < self.max_in_flight and not self.has_failed

    def add_batch(self, batch: QueuedBatch) -> Future[Acknowledgement]:
        """Does not block. The future's callbacks run under the queue's lock."""
        future: Future[Acknowledgement] = create_future()
        with self._changed:
            self.check_is_open()
            self._batches.append(batch)
            if self._error:
                future.set_exception(self._error)
            else:
                self._futures.append(future)
            self._changed.notify_all()
        return future

    def check_is_open(self) -> None:
        if self._is_closed:
            raise BuftreeError("the pipeline is closed")

    def get_first_batches(self, max_count: int) -> list[QueuedBatch]:
        with self._changed:
            return list(itertools.islice(self._batches, max_count))

    def wait_for_batch(self) -> bool:
        """Returns False once the queue has failed, or is closed and empty."""
        self.wait_until(lambda: bool(self._batches) or self._is_closed or self.has_failed)
        return bool(self._batches) and not self.has_failed

    def acknowledge_first_batch(self, acknowledgement: Acknowledgement) -> None:
        with self._changed:
            if not self._error:
                self._futures.popleft().set_result(acknowledgement)
                self._batches.popleft()
                self._acknowledged_count += 1
                self._changed.notify_all()

    def fail_batches(self, error: BuftreeError) -> None:
        """Ends the commits. `error` states the outcome of the first batch."""
        with self._changed:
            self._error = self._error or error
            while self._futures:
                self._futures.popleft().set_exception(self._error)
            self._changed.notify_all()

    def raise_if_failed(self) -> None:
        if self._error:
            raise self._report_batches(type(self._error)(*self._error.args))

    def wait_until(self, is_ready: Callable[[], bool]) -> None:
        """Calls `is_ready` after each change, and after `notify_waiters`."""
        with self._changed:
            self._changed.wait_for(is_ready)
        call_gate.suspend_if_closed()

    def notify_waiters(self) -> None:
        with self._changed:
            self._changed.notify_all()

    def wait_for_commits(self) -> None:
        """Returns once the batches that were added so far are saved, or the queue has failed."""
        with self._changed:
            added_count = self._acknowledged_count + len(self._batches)
        self.wait_until(lambda: self._acknowledged_count >= added_count or self.has_failed)

    def close(self, active_error: BaseException | None) -> None:
        """Waits for the commits, and raises their error unless it has been raised before.

        `active_error` is the exception that is propagating. A KeyboardInterrupt ends the commits.
        """
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
        if isinstance(active_error, KeyboardInterrupt):
            self._abort_commits(active_error)
            return
        try:
            self.wait_for_commits()
        except BaseException as interrupt:
            self._abort_commits(interrupt)
            raise
        self.raise_unreported_error(active_error)

    def raise_unreported_error(self, active_error: BaseException | None) -> None:
        if self._error and active_error is self._error:
            # A future has raised it.
            self._report_batches(self._error)
        if self._is_error_reported:
            return
        if self._error and isinstance(active_error, Exception):
            # The caller has missed acknowledgements, so another class could deny a saved batch.
            message = f"batch {self._acknowledged_count} failed after {active_error!r}"
            raise self._report_batches(
                UnknownOutcomeError(f"{message}: {self._error}"),
                active_error.sequence if isinstance(active_error, BuftreeError) else None,
            )
        self.raise_if_failed()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        self.close(error)

    def _abort_commits(self, interrupt: BaseException) -> None:
        self.fail_batches(UnknownOutcomeError("the submission was interrupted"))
        self._is_error_reported = True
        interrupt.add_note(
            f"buftree: {self._acknowledged_count} batches are saved, "
            f"and the outcome of the next {len(self._batches)} is unknown"
        )

    def _report_batches(self, error: BuftreeError, sequence: int | None = None) -> BuftreeError:
        """Completes a new exception.

        A stored one would form a cycle with its traceback, which would leave the `finally` blocks
        of the caller's generators to the garbage collector, on any thread.
        """
        assert self._error
        self._is_error_reported = True
        if self._error.__cause__:
            error.__cause__ = self._error.__cause__
        error.sequence = sequence
        error.acknowledged_count = self._acknowledged_count
        error.unacknowledged_batches = tuple(self._batches)
        return error
