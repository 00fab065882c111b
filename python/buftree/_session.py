"""The public interface of a session."""

import functools
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import wait

from buftree._batch_queue import BatchQueue
from buftree._committer import Acknowledgement, BatchCommitter
from buftree._errors import BuftreeError, InvalidInputError, RefusedError, UnknownOutcomeError
from buftree._tracebacks import clear_frames_on_error
from buftree._upload import Batch

DEFAULT_MAX_IN_FLIGHT = 8


class Session:
    """Commits batches in order, each at most once. Created by Client.open_session.

    It runs one call at a time, and raises BuftreeError for a nested or concurrent one.
    """

    def __init__(self, committer: BatchCommitter, table_id: str | None = None) -> None:
        self.name = committer.name
        self._committer = committer
        self._table_id = table_id
        self._call_lock = threading.Lock()

    @property
    def next_counter(self) -> int:
        """The counter of the next batch.

        It advances only with an acknowledgement, so after UnknownOutcomeError, submit the same
        batches again.
        """
        return self._committer.next_counter

    @clear_frames_on_error
    def submit(
        self, table: str, batch: Batch, *, result_deadline: float | None = None
    ) -> Acknowledgement:
        """Returns once `batch` is saved."""
        return self.submit_many(table, [batch], result_deadline=result_deadline)[0]

    @clear_frames_on_error
    def submit_many(
        self,
        table: str,
        batches: Iterable[Batch],
        *,
        on_acknowledgement: Callable[[Acknowledgement], object] | None = None,
        max_in_flight: int = DEFAULT_MAX_IN_FLIGHT,
        result_deadline: float | None = None,
    ) -> list[Acknowledgement]:
        """Pipelines `batches`, which commit in order, and returns once all are saved.

        An error concerns the first batch that was not passed to `on_acknowledgement`. After
        InvalidInputError or RefusedError, neither it nor a later batch was applied.

        The calling thread reads `batches`, which may block. So unless it is a list or a tuple,
        another thread calls `on_acknowledgement`.

        `result_deadline` is the number of seconds after its commit within which each batch's
        results are needed. Without it, they are computed at once if that is cheap.
        """
        queue = BatchQueue(
            max_in_flight, result_deadline, waits_for_callback=on_acknowledgement is not None
        )
        if not self._call_lock.acquire(blocking=False):
            # A class that states an outcome would be wrong for the outer call, which it may reach.
            raise BuftreeError(
                f"session {self.name!r} is in another call, so this one has sent nothing; "
                "use Client.submit or another session"
            )
        try:
            return self._commit_batches(table, batches, queue, on_acknowledgement)
        finally:
            self._call_lock.release()

    def _commit_batches(
        self,
        table: str,
        batches: Iterable[Batch],
        queue: BatchQueue,
        on_acknowledgement: Callable[[Acknowledgement], object] | None,
    ) -> list[Acknowledgement]:
        acknowledgements = []

        def handle_acknowledgement(acknowledgement: Acknowledgement) -> None:
            acknowledgements.append(acknowledgement)
            try:
                if on_acknowledgement:
                    on_acknowledgement(acknowledgement)
            except (InvalidInputError, RefusedError) as error:
                raise UnknownOutcomeError(
                    f"on_acknowledgement failed for sequence {acknowledgement.sequence}, "
                    f"and later batches may be saved: {error}"
                ) from error

        commit_batches = functools.partial(
            self._committer.commit_queue, table, queue, handle_acknowledgement, self._table_id
        )
        if isinstance(batches, list | tuple):
            queue.add_all(batches)
            commit_batches()
            return acknowledgements
        commits = self._committer.gateways.upload_threads.start_call(commit_batches)
        try:
            queue.read_iterable(batches)
            commits.result()
        finally:
            queue.close()
            wait([commits])
        return acknowledgements
