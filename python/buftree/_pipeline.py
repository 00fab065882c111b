"""The public interface of a pipeline with futures."""

import dataclasses
import functools
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Self, TypeVar

import pyarrow as pa

from buftree._batch_queue import Acknowledgement
from buftree._executor import BatchExecutor, Outcome
from buftree._fork import fork_detector
from buftree._owned_batch import Batch, copy_batch
from buftree._threads import BoundedPool, create_future

_T = TypeVar("_T")
_U = TypeVar("_U")


@dataclasses.dataclass(frozen=True)
class Submission:
    """The futures of one batch. They cannot be cancelled."""

    acknowledgement: Future[Acknowledgement]
    # Has no rows for a batch without queries.
    result: Future[pa.Table]


class Pipeline:
    """Commits batches in the order of `submit`. Created by Client.open_pipeline. Thread-safe."""

    def __init__(self, executor: BatchExecutor) -> None:
        self._executor = executor
        self._queue = executor.queue
        # Completes the caller's futures, so that their callbacks cannot block a commit.
        self._notifier = BoundedPool(1, "buftree-futures")
        self._submit_lock = threading.Lock()
        self._submitted_count = 0
        self._incomplete_outcomes: set[Future[Outcome]] = set()

    def submit(self, batch: Batch) -> Submission:
        """Reads all of `batch` on the calling thread, and returns before it is saved.

        Blocks at the limits `max_in_flight` and `max_pending_results`. Once a batch has failed,
        raises its error, whose `unacknowledged_batches` end with `batch`.
        """
        fork_detector.check_is_not_forked()
        self._queue.check_is_open()
        owned_batch = copy_batch(batch)
        with self._submit_lock:
            self._queue.wait_until(lambda: self._has_space() or self._queue.has_failed)
            had_failed = self._queue.has_failed
            commit = self._queue.add_batch(owned_batch)
            if had_failed:
                self._queue.raise_if_failed()
            acknowledgement = self._chain_future(commit, lambda value: value)
            outcome = self._executor.request_outcome(commit)
            result = self._chain_future(outcome, self._deliver_result)
            self._incomplete_outcomes.add(outcome)
            outcome.add_done_callback(self._remove_outcome)
            self._submitted_count += 1
        return Submission(acknowledgement, result)

    def close(self) -> None:
        """Waits for all futures. Raises the error of an unsaved batch, unless `submit` has."""
        self.__exit__(None, None, None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        """After the caller's own exception, saves the batches and discards incomplete results."""
        if fork_detector.is_forked:
            return
        try:
            # The results of the batches before a failed one are still due.
            if error is None or (self._queue.has_failed and isinstance(error, Exception)):
                self._wait_for_futures()
        except BaseException as interrupt:
            self._executor.close(interrupt)
            raise
        else:
            self._executor.close(error)
        finally:
            self._notifier.shutdown()

    def _wait_for_futures(self) -> None:
        """Also waits for those of the batches that callbacks submit meanwhile."""
        awaited_count = None
        while awaited_count != self._submitted_count:
            awaited_count = self._submitted_count
            self._queue.wait_until(lambda: not self._incomplete_outcomes)
            self._notifier.shutdown()

    def _has_space(self) -> bool:
        pending_count = len(self._incomplete_outcomes)
        return self._queue.has_space and pending_count < self._executor.max_pending_results

    def _remove_outcome(self, outcome: Future[Outcome]) -> None:
        self._incomplete_outcomes.remove(outcome)
        self._queue.notify_waiters()

    def _deliver_result(self, outcome: Outcome) -> pa.Table:
        result = self._executor.take_result(outcome)
        self._executor.confirm_result(outcome)
        return result

    def _chain_future(self, source: Future[_T], convert_value: Callable[[_T], _U]) -> Future[_U]:
        target: Future[_U] = create_future()
        target.set_running_or_notify_cancel()

        def complete_target(completed_source: Future[_T]) -> None:
            if source_error := completed_source.exception():
                target.set_exception(source_error)
                return
            try:
                value = convert_value(completed_source.result())
            except Exception as error:
                target.set_exception(error)
            else:
                target.set_result(value)

        source.add_done_callback(functools.partial(self._notifier.submit, complete_target))
        return target
