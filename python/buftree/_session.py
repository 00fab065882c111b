"""The public interface of a session."""

import functools
from collections.abc import Callable, Iterable
from concurrent.futures import wait

from buftree._batch_queue import BatchQueue
from buftree._committer import Acknowledgement, BatchCommitter
from buftree._upload import Batch

DEFAULT_MAX_IN_FLIGHT = 8


class Session:
    """Commits batches in order, each at most once. Created by Client.open_session.

    Not thread-safe.
    """

    def __init__(self, committer: BatchCommitter) -> None:
        self.name = committer.name
        self._committer = committer

    @property
    def next_counter(self) -> int:
        """The counter of the next batch.

        It advances only with an acknowledgement, so after UnknownOutcomeError, submit the same
        batches again.
        """
        return self._committer.next_counter

    def submit(
        self, table: str, batch: Batch, *, result_deadline: float | None = None
    ) -> Acknowledgement:
        """Returns once `batch` is saved."""
        return self.submit_many(table, [batch], result_deadline=result_deadline)[0]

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
        acknowledgements = []

        def handle_acknowledgement(acknowledgement: Acknowledgement) -> None:
            acknowledgements.append(acknowledgement)
            if on_acknowledgement:
                on_acknowledgement(acknowledgement)

        queue = BatchQueue(max_in_flight, result_deadline)
        commit_batches = functools.partial(
            self._committer.commit_queue, table, queue, handle_acknowledgement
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
