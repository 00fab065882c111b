"""Submits batches in the background while their results are consumed."""

import queue
import sys
import threading
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future
from typing import Self

import pyarrow as pa

from buftree._batch_queue import BatchQueue
from buftree._committer import CANCELLATION_TIMEOUT_SECONDS, Acknowledgement, BatchCommitter
from buftree._errors import AccessDeniedError, BuftreeError, InvalidInputError, UnknownOutcomeError
from buftree._exit import exit_handlers
from buftree._gateways import GatewayPool
from buftree._schema import TableInfo
from buftree._threads import BoundedPool
from buftree._upload import Batch

# An acknowledged batch; None after the last one; or the error that ended the submission.
_Item = tuple[Acknowledgement, Future[pa.Table]] | BaseException | None

_Pipeline = tuple[BatchCommitter, BatchQueue, threading.Thread]

# By table id, session name and token, until their submission and the iterable's thread have ended.
_resumable_pipelines: dict[tuple[str | None, str, bytes | None], _Pipeline] = {}


class Confirmer:
    """Confirms results in the background. Whatever accumulates during one action joins the next."""

    def __init__(self, gateways: GatewayPool) -> None:
        self._gateways = gateways
        self._sequences: queue.SimpleQueue[int] = queue.SimpleQueue()
        self._executor = BoundedPool(1, "buftree-confirm", is_daemon=True)
        if not threading.current_thread().daemon:
            # Runs after the handler of the result stream, which ends the supply of results.
            exit_handlers[self] = self._executor.shutdown

    def confirm_result(self, sequence: int) -> None:
        self._sequences.put(sequence)
        self._executor.submit(self._send_confirmations)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._executor.shutdown()
        exit_handlers.pop(self, None)

    def _send_confirmations(self) -> None:
        count = self._sequences.qsize()
        self._gateways.confirm_returned_results([self._sequences.get() for _ in range(count)])


def _is_read_only(gateways: GatewayPool) -> bool:
    """The protocol states a token's access only when it denies an action."""
    try:
        gateways.call_action("list_pins")
    except AccessDeniedError as error:
        if "is read-only" not in str(error):
            raise
        return True
    return False


def _may_share_sessions(earlier: GatewayPool, later: GatewayPool) -> bool:
    try:
        return earlier.token == later.token or not (_is_read_only(earlier) or _is_read_only(later))
    except BuftreeError:
        # For example, `earlier` is closed, or the token of `later` has replaced its token.
        return True


def stop_earlier_pipeline(gateways: GatewayPool, table: TableInfo, session: str) -> None:
    """Stops one whose loop has failed without closing it, and that reads the job's sources."""
    for key, (committer, batch_queue, iterable_thread) in _resumable_pipelines.copy().items():
        if key[:2] == (table.id, session) and _may_share_sessions(committer.gateways, gateways):
            batch_queue.close(
                UnknownOutcomeError(f"a later call has taken over session {session!r}")
            )
            _wait_for_sources(committer, iterable_thread)


def _wait_for_sources(committer: BatchCommitter, iterable_thread: threading.Thread) -> None:
    """Cancels the uploads of a pipeline whose queue is closed, and waits for the caller's code."""
    committer.cancel_uploads()
    # The iterable's next query could truncate a reader of the caller's next call.
    if iterable_thread is not threading.current_thread() and not sys.is_finalizing():
        iterable_thread.join(CANCELLATION_TIMEOUT_SECONDS)


def run_pipeline(
    committer: BatchCommitter,
    table: TableInfo,
    batches: Iterable[Batch],
    request_result: Callable[[Acknowledgement], Future[pa.Table]],
    batch_queue: BatchQueue,
    max_pending_results: int,
    is_resumable: bool,
) -> Generator[tuple[Acknowledgement, Future[pa.Table]], None, None]:
    """Yields each batch's acknowledgement and requested result, in order.

    Unless `is_resumable`, closing it cancels the queries of saved batches not yet yielded.
    """
    if max_pending_results < 1:
        raise InvalidInputError(
            f"max_pending_results must be at least 1, not {max_pending_results}"
        )
    items: queue.SimpleQueue[_Item] = queue.SimpleQueue()
    free_slots = threading.Semaphore(max_pending_results - 1)

    def handle_acknowledgement(acknowledgement: Acknowledgement) -> None:
        items.put((acknowledgement, request_result(acknowledgement)))
        free_slots.acquire()

    def run_submission() -> None:
        try:
            committer.commit_queue(table.name, batch_queue, handle_acknowledgement, table.id)
            items.put(None)
        except BaseException as error:
            items.put(error)
        finally:
            if is_resumable:
                iterable_thread.join()
            if _resumable_pipelines.get(pipeline_key) is pipeline:
                _resumable_pipelines.pop(pipeline_key, None)

    # Daemon threads, because an iterable of batches could block forever.
    iterable_thread = threading.Thread(
        target=batch_queue.read_iterable, args=(batches,), name="buftree-read", daemon=True
    )
    iterable_thread.start()
    pipeline_key = (table.id, committer.name, committer.gateways.token)
    pipeline = (committer, batch_queue, iterable_thread)
    if is_resumable:
        _resumable_pipelines[pipeline_key] = pipeline
    threading.Thread(target=run_submission, name="buftree-submit", daemon=True).start()
    try:
        while (item := items.get()) is not None:
            if isinstance(item, BaseException):
                raise item
            yield item
            free_slots.release()
    finally:
        batch_queue.close()
        free_slots.release()
        remaining_items = [items.get() for _ in range(items.qsize())]
        sequences = [
            item[0].sequence
            for item in remaining_items
            if isinstance(item, tuple) and item[0].has_queries
        ]
        if sequences and not is_resumable:
            committer.gateways.release_resource("cancel", sequences=sequences)
        _wait_for_sources(committer, iterable_thread)
