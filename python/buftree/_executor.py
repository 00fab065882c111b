"""Commits batches, and reads and confirms their results, on the client's threads."""

import dataclasses
import functools
import queue
import threading
from concurrent.futures import Future
from typing import Self

import pyarrow as pa

from buftree._batch_queue import Acknowledgement, BatchQueue
from buftree._committer import BatchCommitter, open_temporary_session
from buftree._errors import InvalidInputError, ResultExpiredError, create_result_error
from buftree._exit import exit_handlers
from buftree._fork import fork_detector
from buftree._gateways import GatewayPool
from buftree._owned_batch import Batch, copy_batch
from buftree._result_stream import ResultStream
from buftree._results import create_empty_result
from buftree._schema import format_table_reference
from buftree._selection import ResultColumns
from buftree._threads import BoundedPool, ClientThread, create_future


@dataclasses.dataclass(frozen=True)
class Outcome:
    """A saved batch, with its result or the error of reading that."""

    acknowledgement: Acknowledgement
    result: pa.Table | BaseException


class BatchExecutor:
    """The background work of `open_pipeline`, `execute_many` and `execute_resumable`."""

    def __init__(
        self,
        gateways: GatewayPool,
        table: ResultColumns,
        batch_queue: BatchQueue,
        max_pending_results: int,
        session: str | None = None,
    ) -> None:
        """Without `session`, the results that were not taken are cancelled at the end."""
        if max_pending_results < 1:
            raise InvalidInputError(
                f"max_pending_results must be at least 1, not {max_pending_results}"
            )
        self.gateways = gateways
        self.queue = batch_queue
        self.max_pending_results = max_pending_results
        self._is_temporary = session is None
        self._committer = (
            open_temporary_session(gateways)
            if session is None
            else BatchCommitter(gateways, session, resume=False)
        )
        self._committer.has_filters = table.has_filters
        self._empty_result = create_empty_result(table)
        self._table = table
        # All but the last have failed.
        self._streams = [ResultStream(gateways, table)]
        self._are_results_discarded = False
        self._confirmer = BoundedPool(1, "buftree-confirm")
        self._unconfirmed_sequences: queue.SimpleQueue[int] = queue.SimpleQueue()
        self._untaken_sequences: set[int] = set()
        self._has_reported_sequence = False
        self._is_closed = False
        self._committer.start_commits(format_table_reference(table.name, table.id), batch_queue)
        exit_handlers[self] = functools.partial(self.close, SystemExit())

    def submit_batch(self, batch: Batch) -> Future[Outcome]:
        return self.request_outcome(self.queue.add_batch(copy_batch(batch)))

    def request_outcome(self, commit: Future[Acknowledgement]) -> Future[Outcome]:
        """The future fails only if `commit` does."""
        outcome: Future[Outcome] = create_future()
        outcome.add_done_callback(lambda _: self.queue.notify_waiters())
        commit.add_done_callback(functools.partial(self._subscribe_to_result, outcome))
        return outcome

    def take_result(self, outcome: Outcome) -> pa.Table:
        """Returns the result, or raises an error that has its `sequence`."""
        sequence = outcome.acknowledgement.sequence
        self._untaken_sequences.discard(sequence)
        if isinstance(outcome.result, BaseException):
            if self._are_results_discarded:
                message = "it was discarded when its pipeline ended"
                raise create_result_error(sequence, ResultExpiredError(message))
            self._has_reported_sequence = True
            raise create_result_error(sequence, outcome.result) from outcome.result
        return outcome.result

    def confirm_result(self, outcome: Outcome) -> None:
        """Does not block. Whatever accumulates during one action joins the next."""
        if outcome.acknowledgement.has_queries:
            self._unconfirmed_sequences.put(outcome.acknowledgement.sequence)
            self._confirmer.submit(self._send_confirmations)

    def close(self, active_error: BaseException | None) -> None:
        """Saves or reports the batches as BatchQueue.close does, without waiting for results."""
        if self._is_closed or fork_detector.is_forked:
            return
        # A closed client has sent no confirmations.
        is_complete = False
        try:
            self.queue.close(active_error)
            is_complete = active_error is None and not self.gateways.is_closed
        finally:
            try:
                self._release_results(is_complete)
            finally:
                for stream in self._streams:
                    stream.close()
                self._is_closed = True
                exit_handlers.pop(self, None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        is_client_thread = isinstance(threading.current_thread(), ClientThread)
        if is_client_thread and isinstance(error, GeneratorExit):
            # The garbage collector has interrupted a thread that `close` may wait for.
            ClientThread(functools.partial(self.close, error), "buftree-close").start()
        else:
            self.close(error)

    def _subscribe_to_result(
        self, outcome: Future[Outcome], commit: Future[Acknowledgement]
    ) -> None:
        if commit_error := commit.exception():
            outcome.set_exception(commit_error)
            return
        acknowledgement = commit.result()

        def set_outcome(result: pa.Table | BaseException) -> None:
            outcome.set_result(Outcome(acknowledgement, result))

        if not acknowledgement.has_queries:
            set_outcome(self._empty_result)
            return
        self._untaken_sequences.add(acknowledgement.sequence)
        try:
            if self._streams[-1].has_ended:
                self._streams.append(ResultStream(self.gateways, self._table))
            future = self._streams[-1].subscribe(acknowledgement.sequence)
        except Exception as error:
            # The stream keeps the error, whose traceback would keep the caller's frames.
            set_outcome(error.with_traceback(None))
        else:
            future.add_done_callback(lambda done: set_outcome(done.exception() or done.result()))

    def _send_confirmations(self) -> None:
        sequences = self._unconfirmed_sequences
        self.gateways.confirm_returned_results([sequences.get() for _ in range(sequences.qsize())])

    def _release_results(self, is_complete: bool) -> None:
        self._are_results_discarded = self._is_temporary
        if self._is_temporary and not is_complete and not self._has_reported_sequence:
            self._committer.close_session(cancels_queries=True)
            return
        self._confirmer.shutdown()
        if self._is_temporary:
            self._committer.close_session(cancels_queries=False)
            if sequences := list(self._untaken_sequences):
                self.gateways.release_resource("cancel", sequences=sequences)


def list_open_queues(gateways: GatewayPool) -> list[BatchQueue]:
    """Returns the queues of the open executors of `gateways`."""
    return [
        owner.queue
        for owner in exit_handlers.copy()
        if isinstance(owner, BatchExecutor) and owner.gateways is gateways
    ]
