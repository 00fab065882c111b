"""The public interface of a session."""

import functools
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future
from typing import TypeVar

from buftree._atomic import read_atomic_batch
from buftree._batch_queue import Acknowledgement, BatchQueue
from buftree._committer import BatchCommitter
from buftree._errors import BuftreeError, InvalidInputError, RefusedError, UnknownOutcomeError
from buftree._fork import fork_detector
from buftree._gateways import JsonObject
from buftree._owned_batch import Batch, QueuedBatch, copy_batch, is_in_memory
from buftree._schema import format_table_reference
from buftree._source_loop import SourceLoop

DEFAULT_MAX_IN_FLIGHT = 8

_B = TypeVar("_B")


class Session:
    """Commits batches in order, each at most once. Created by Client.open_session.

    It runs one call at a time, and raises BuftreeError for a nested or concurrent one.
    """

    def __init__(self, committer: BatchCommitter, table_id: str | None = None) -> None:
        self.name = committer.name
        self._committer = committer
        self._table_id = table_id
        self._next_counter = committer.next_counter
        self._is_resumed = committer.first_repeatable_counter is None
        self._call_lock = threading.Lock()

    @property
    def next_counter(self) -> int:
        """The counter of the next batch.

        It advances only with an acknowledgement, so after UnknownOutcomeError, submit the same
        batches again.
        """
        return self._next_counter

    def submit(
        self,
        table: str,
        batch: Batch,
        *,
        result_deadline: float | None = None,
        update_columns: Sequence[str] | None = None,
    ) -> Acknowledgement:
        """Returns once `batch` is saved."""
        return self.submit_many(
            table, [batch], result_deadline=result_deadline, update_columns=update_columns
        )[0]

    def submit_atomic(
        self, batches: Mapping[str, Batch], *, update_columns: Sequence[str] | None = None
    ) -> Acknowledgement:
        """Saves the updates of several tables, by name, under one sequence number, or none."""
        fork_detector.check_is_not_forked()
        if not isinstance(batches, Mapping) or not batches:
            raise InvalidInputError("an atomic batch maps at least one table name to its rows")
        # The caller's code cannot change the tables once the descriptor has named them.
        batch = dict(batches)
        read_batch = functools.partial(read_atomic_batch, gateways=self._committer.gateways)
        queue = BatchQueue(max_in_flight=1, result_deadline=None, update_columns=update_columns)
        return self._run_call({"tables": list(batch)}, [batch], read_batch, queue, None)[0]

    def submit_many(
        self,
        table: str,
        batches: Iterable[Batch | None],
        *,
        on_acknowledgement: Callable[[Acknowledgement], object] | None = None,
        max_in_flight: int = DEFAULT_MAX_IN_FLIGHT,
        result_deadline: float | None = None,
        update_columns: Sequence[str] | None = None,
    ) -> list[Acknowledgement]:
        """Pipelines `batches`, which commit in order, and returns once all are saved.

        An error concerns the first batch that was not passed to `on_acknowledgement`. After
        InvalidInputError or RefusedError, neither it nor a later batch was applied.

        The calling thread reads `batches`, and calls `on_acknowledgement` between them. A None
        among them waits for all pending acknowledgements.

        `result_deadline` is the number of seconds after its commit within which each batch's
        results are needed. Without it, they are computed at once if that is cheap.

        `update_columns` names the columns that the rows with op "update" assign.
        """
        fork_detector.check_is_not_forked()
        queue = BatchQueue(max_in_flight, result_deadline, update_columns)
        table_reference = format_table_reference(table, self._table_id)
        # If none of the caller's code runs until the end, nothing can refill the buffers.
        borrows_buffers = (
            on_acknowledgement is None
            and isinstance(batches, list | tuple)
            and all(map(is_in_memory, batches))
        )

        def read_batch(batch: Batch) -> QueuedBatch:
            return batch if borrows_buffers else copy_batch(batch)

        return self._run_call(table_reference, batches, read_batch, queue, on_acknowledgement)

    def _run_call(
        self,
        table_reference: JsonObject,
        batches: Iterable[_B | None],
        read_batch: Callable[[_B], QueuedBatch],
        queue: BatchQueue,
        on_acknowledgement: Callable[[Acknowledgement], object] | None,
    ) -> list[Acknowledgement]:
        if not self._call_lock.acquire(blocking=False):
            # A class that states an outcome would be wrong for the outer call, which it may reach.
            raise BuftreeError(
                f"session {self.name!r} is in another call, so this one has sent nothing; "
                "use Client.submit or another session"
            )
        try:
            return self._commit_batches(
                table_reference, batches, read_batch, queue, on_acknowledgement
            )
        finally:
            self._call_lock.release()

    def _commit_batches(
        self,
        table_reference: JsonObject,
        batches: Iterable[_B | None],
        read_batch: Callable[[_B], QueuedBatch],
        queue: BatchQueue,
        on_acknowledgement: Callable[[Acknowledgement], object] | None,
    ) -> list[Acknowledgement]:
        def submit_batch(batch: _B) -> Future[Acknowledgement]:
            return queue.add_batch(read_batch(batch))

        # The caller repeats the batches whose acknowledgements an earlier call did not deliver.
        self._committer.rewind_counter(self._next_counter)
        acknowledgements = []
        with queue, SourceLoop(batches, submit_batch, queue, queue.max_in_flight) as loop:
            self._committer.start_commits(table_reference, queue)
            for acknowledgement in loop:
                acknowledgements.append(acknowledgement)
                self._next_counter += 1
                if self._is_resumed:
                    self._committer.first_repeatable_counter = self._next_counter
                if on_acknowledgement is not None:
                    _run_callback(on_acknowledgement, acknowledgement)
        return acknowledgements


def _run_callback(
    on_acknowledgement: Callable[[Acknowledgement], object], acknowledgement: Acknowledgement
) -> None:
    try:
        on_acknowledgement(acknowledgement)
    except (InvalidInputError, RefusedError) as error:
        raise UnknownOutcomeError(
            f"on_acknowledgement failed for sequence {acknowledgement.sequence}, "
            f"and later batches may be saved: {error}"
        ) from error
