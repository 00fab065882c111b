"""Pipelined submission with safe retries, by the session rules of docs/protocol.md."""

import collections
import dataclasses
import math
import threading
import uuid
from concurrent.futures import CancelledError, Future, wait

from buftree._batch_queue import Acknowledgement, BatchQueue
from buftree._errors import BuftreeError, InvalidInputError, RefusedError, UnknownOutcomeError
from buftree._exit import call_gate
from buftree._gateways import GatewayPool, JsonObject, RetryPolicy
from buftree._owned_batch import QueuedBatch
from buftree._upload import upload_batch


@dataclasses.dataclass
class _Attempt:
    number: int
    # The batches with lower counters were saved before this attempt.
    first_unsaved_counter: int
    # The calls of the unacknowledged batches, in counter order.
    uploads: collections.deque[Future[JsonObject]] = dataclasses.field(
        default_factory=collections.deque
    )
    cancellation: threading.Event = dataclasses.field(default_factory=threading.Event)


class BatchCommitter:
    """The client's side of one session. Not thread-safe."""

    def __init__(self, gateways: GatewayPool, name: str, resume: bool) -> None:
        self.name = name
        self.next_counter = 0
        self.gateways = gateways
        # The cluster keeps the acknowledgements from this counter on. None means `next_counter`.
        self.first_repeatable_counter = None if resume else 0
        # The results will be filtered, which makes a batch with a range deletion invalid.
        self.has_filters = False
        self._is_closed = False
        self._completed_close_actions: set[str] = set()
        self._commits: Future[None] | None = None
        self._attempt = self._open_attempt()
        # The batches that were saved under this name before it was opened here.
        self._repeated_batch_count = self._attempt.first_unsaved_counter
        if resume:
            self.next_counter = self._attempt.first_unsaved_counter

    def start_commits(self, table_reference: JsonObject, queue: BatchQueue) -> None:
        """Commits the batches of `queue` on another thread, until it is closed or has failed.

        `table_reference` has the fields of the descriptor that name their table or tables.
        """
        self._commits = self.gateways.upload_threads.start_call(
            lambda: self._commit_queue(table_reference, queue)
        )

    def rewind_counter(self, counter: int) -> None:
        """Waits for the thread of an interrupted call, and makes `counter` the next one."""
        if self._commits:
            wait([self._commits])
        if counter != self.next_counter:
            self._attempt.cancellation.set()
            self.next_counter = counter

    def close_session(self, *, cancels_queries: bool) -> None:
        """Skips what an earlier call has completed. May be called while another thread commits."""
        self._is_closed = True
        # In this order, so that no batch in flight commits after the cancellation.
        for action in ["close_session", "cancel"] if cancels_queries else ["close_session"]:
            if action not in self._completed_close_actions:
                self.gateways.release_resource(action, session=self.name)
                self._completed_close_actions.add(action)

    def _commit_queue(self, table_reference: JsonObject, queue: BatchQueue) -> None:
        try:
            while queue.wait_for_batch():
                if self._attempt.cancellation.is_set():
                    self._attempt = self._open_attempt()
                queue.acknowledge_first_batch(self._commit_first_batch(table_reference, queue))
        except BuftreeError as error:
            queue.fail_batches(error)
        except BaseException as error:
            failure = UnknownOutcomeError(f"{self._describe_next_batch()}: {error!r}")
            failure.__cause__ = error
            queue.fail_batches(failure)
        if queue.has_failed:
            self._attempt.cancellation.set()
            self._attempt.uploads.clear()

    def _commit_first_batch(
        self, table_reference: JsonObject, queue: BatchQueue
    ) -> Acknowledgement:
        retry_policy = self.gateways.create_retry_policy()
        max_in_flight = queue.max_in_flight

        def advance_uploads() -> bool:
            if queue.has_failed:
                raise CancelledError
            self._start_uploads(table_reference, queue, max_in_flight)
            return self._attempt.uploads[0].done()

        while True:
            queue.wait_until(advance_uploads)
            upload = self._attempt.uploads.popleft()
            error = upload.exception()
            if isinstance(error, BuftreeError):
                self._prepare_retry(error, retry_policy)
                # An invalid successor ends the attempt, and could do so on every retry.
                max_in_flight = 1
                continue
            reply = upload.result()
            self.next_counter += 1
            return Acknowledgement(reply["sequence"], reply["operations"], reply["has_queries"])

    def _prepare_retry(self, error: BuftreeError, retry_policy: RetryPolicy) -> None:
        """Starts a new attempt, or raises the error that states the batch's outcome."""
        self._attempt.cancellation.set()
        if error.reason == "invalid_repetition":
            # The saved batch was valid, so this is another one, such as one that was skipped.
            error = InvalidInputError(str(error))
        if isinstance(error, InvalidInputError):
            saved_counters = range(self._repeated_batch_count, self._attempt.first_unsaved_counter)
            if self.next_counter in saved_counters:
                raise UnknownOutcomeError(
                    f"{self._describe_next_batch()} is saved, "
                    f"but repeating it for its acknowledgement failed: {error}"
                ) from error
            raise error
        message = f"{self._describe_next_batch()}: {error}"
        try:
            self._attempt = self._open_attempt()
        except BuftreeError as open_error:
            raise UnknownOutcomeError(message) from open_error
        is_saved = self.next_counter < self._attempt.first_unsaved_counter
        error_class = UnknownOutcomeError if is_saved else RefusedError
        retry_policy.wait_or_raise(error_class(message))

    def _describe_next_batch(self) -> str:
        return f"batch {self.next_counter} of session {self.name!r}"

    def _open_attempt(self) -> _Attempt:
        reply = self.gateways.call_action("open_session", session=self.name)
        # A session that is opened again has forgotten its batches, and would apply the first twice.
        if self._is_closed or reply["next_counter"] < self.next_counter:
            raise UnknownOutcomeError(f"session {self.name!r} was closed or has expired")
        return _Attempt(reply["attempt"], reply["next_counter"])

    def _start_uploads(
        self, table_reference: JsonObject, queue: BatchQueue, max_in_flight: int
    ) -> None:
        attempt = self._attempt
        # A new batch must not commit before the repeated ones are known to equal the saved ones.
        if self.next_counter < attempt.first_unsaved_counter:
            max_in_flight = min(max_in_flight, attempt.first_unsaved_counter - self.next_counter)
        batches = queue.get_first_batches(max_in_flight)
        forget_below = self.first_repeatable_counter
        for index in range(len(attempt.uploads), len(batches)):
            command = {
                **table_reference,
                "session": self.name,
                "attempt": attempt.number,
                "counter": self.next_counter + index,
                "forget_below": self.next_counter if forget_below is None else forget_below,
            }
            if self.has_filters:
                command["has_filters"] = True
            if queue.update_columns is not None:
                command["update_columns"] = queue.update_columns
            if queue.result_deadline is not None:
                command["result_deadline_milliseconds"] = math.ceil(1000 * queue.result_deadline)
            attempt.uploads.append(self._start_upload(command, batches[index]))
            attempt.uploads[-1].add_done_callback(lambda _: queue.notify_waiters())

    def _start_upload(self, command: JsonObject, batch: QueuedBatch) -> Future[JsonObject]:
        gateway = self.gateways.select_gateway(is_upload=True)
        cancellation = self._attempt.cancellation

        def run_upload() -> JsonObject:
            with call_gate:
                return upload_batch(gateway, command, batch, cancellation)

        return self.gateways.upload_threads.start_call(run_upload)


def open_temporary_session(gateways: GatewayPool) -> BatchCommitter:
    try:
        return BatchCommitter(gateways, f"python-{uuid.uuid4()}", resume=True)
    except UnknownOutcomeError as error:
        raise RefusedError(f"no batch was sent: {error}") from error
