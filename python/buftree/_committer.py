"""Pipelined submission with safe retries, by the session rules of docs/protocol.md."""

import collections
import dataclasses
import functools
import math
import re
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait

from buftree._batch_queue import BatchQueue
from buftree._errors import BuftreeError, InvalidInputError, RefusedError, UnknownOutcomeError
from buftree._exit import exit_handlers
from buftree._function_uploads import UploadInfo, start_ordered_upload
from buftree._gateways import GatewayPool, JsonObject, RetryPolicy
from buftree._schema import format_table_reference
from buftree._upload import BatchSource, SourceError, upload_batch

# Bounded, because the caller's function or reader may block forever.
_EXIT_TIMEOUT_SECONDS = 5.0
CANCELLATION_TIMEOUT_SECONDS = 5.0

_INVALID_REPETITION = re.compile(
    r"batch \d+ of this session is already saved; this upload is invalid"
)


@dataclasses.dataclass(frozen=True)
class Acknowledgement:
    """Proof that a batch is saved."""

    sequence: int
    operation_count: int
    has_queries: bool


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
        self._is_replayable = not resume
        self._is_closed = False
        self._completed_close_actions: set[str] = set()
        # The latest upload of a reader or function.
        self._reading_upload: Future[JsonObject] | None = None
        self._attempt = self._open_attempt()
        # The batches that were saved under this name before it was opened here.
        self._repeated_batch_count = self._attempt.first_unsaved_counter
        if resume:
            self.next_counter = self._attempt.first_unsaved_counter

    def commit_queue(
        self,
        table: str,
        queue: BatchQueue,
        on_acknowledgement: Callable[[Acknowledgement], object],
        table_id: str | None = None,
    ) -> None:
        """Commits the batches of `queue` as they arrive, and closes it.

        With `table_id`, they are invalid for any other table of that name.
        """
        table_reference = format_table_reference(table, table_id)
        try:
            if self._attempt.cancellation.is_set():
                self._attempt = self._open_attempt()
            while source := queue.wait_for_source():
                on_acknowledgement(self._commit_first_batch(table_reference, queue, source))
        except BaseException:
            self.cancel_uploads()
            # Their tracebacks would defer the cleanup of the caller's sources until the next call.
            self._attempt.uploads.clear()
            self._reading_upload = None
            raise
        finally:
            queue.close()

    def cancel_uploads(self) -> None:
        """Waits for a reader or function, whose cursor or file the caller may use next.

        May be called while another thread commits a queue that is closed.
        """
        self._attempt.cancellation.set()
        if (upload := self._reading_upload) and not sys.is_finalizing():
            wait([upload], CANCELLATION_TIMEOUT_SECONDS)

    def close_session(self, *, cancels_queries: bool) -> None:
        """Skips what an earlier call has completed. May be called while another thread commits."""
        self._is_closed = True
        # In this order, so that no batch in flight commits after the cancellation.
        for action in ["close_session", "cancel"] if cancels_queries else ["close_session"]:
            if action not in self._completed_close_actions:
                self.gateways.release_resource(action, session=self.name)
                self._completed_close_actions.add(action)

    def _commit_first_batch(
        self, table_reference: JsonObject, queue: BatchQueue, source: BatchSource
    ) -> Acknowledgement:
        retry_policy = self.gateways.create_retry_policy()
        max_in_flight = queue.max_in_flight

        def advance_uploads() -> bool:
            self._start_uploads(table_reference, queue, max_in_flight)
            return self._attempt.uploads[0].done()

        while True:
            queue.wait_until(advance_uploads)
            upload = self._attempt.uploads.popleft()
            error = upload.exception()
            if isinstance(error, BuftreeError):
                self._prepare_retry(error, source, retry_policy)
                # An invalid successor ends the attempt, and could do so on every retry.
                max_in_flight = 1
                continue
            if isinstance(error, SourceError):
                if self.next_counter < self._attempt.first_unsaved_counter:
                    raise self._create_repetition_error(error.error) from error.error
                raise error.error
            reply = upload.result()
            queue.remove_source()
            self.next_counter += 1
            return Acknowledgement(reply["sequence"], reply["operations"], reply["has_queries"])

    def _prepare_retry(
        self, error: BuftreeError, source: BatchSource, retry_policy: RetryPolicy
    ) -> None:
        """Starts a new attempt, or raises the error that states the batch's outcome."""
        self._attempt.cancellation.set()
        if _INVALID_REPETITION.match(str(error)):
            # The saved batch was valid, so this is another one, such as one that was skipped.
            error = InvalidInputError(str(error))
        if isinstance(error, InvalidInputError):
            saved_counters = range(self._repeated_batch_count, self._attempt.first_unsaved_counter)
            if self.next_counter in saved_counters:
                raise self._create_repetition_error(error) from error
            raise error
        message = f"batch {self.next_counter} of session {self.name!r}: {error}"
        try:
            self._attempt = self._open_attempt()
        except BuftreeError as open_error:
            raise UnknownOutcomeError(message) from open_error
        is_saved = self.next_counter < self._attempt.first_unsaved_counter
        error_class = UnknownOutcomeError if is_saved else RefusedError
        if source.is_consumed:
            raise error_class(
                f"{message}; to allow retries, pass a function that returns the reader"
            )
        retry_policy.wait_or_raise(error_class(message))

    def _create_repetition_error(self, cause: Exception) -> UnknownOutcomeError:
        return UnknownOutcomeError(
            f"batch {self.next_counter} of session {self.name!r} is saved, "
            f"but repeating it for its acknowledgement failed: {cause}"
        )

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
        sources = queue.get_concurrent_sources()[:max_in_flight]
        for index in range(len(attempt.uploads), len(sources)):
            command = {
                **table_reference,
                "session": self.name,
                "attempt": attempt.number,
                "counter": self.next_counter + index,
                "forget_below": 0 if self._is_replayable else self.next_counter,
            }
            if queue.result_deadline is not None:
                command["result_deadline_milliseconds"] = math.ceil(1000 * queue.result_deadline)
            attempt.uploads.append(self._start_upload(command, sources[index]))
            attempt.uploads[-1].add_done_callback(lambda _: queue.notify_waiters())

    def _start_upload(self, command: JsonObject, source: BatchSource) -> Future[JsonObject]:
        """Runs the call in a daemon thread, because a cancelled attempt may never end."""
        gateway = self.gateways.select_gateway(is_upload=True)
        cancellation = self._attempt.cancellation
        send_batch = functools.partial(upload_batch, gateway, command, source, cancellation)
        if source.is_in_memory:
            upload = self.gateways.upload_threads.start_call(send_batch)
        else:
            info = UploadInfo(
                self.gateways.addresses, command["table"], self.name, source.function, cancellation
            )
            upload = self._reading_upload = start_ordered_upload(self.gateways, info, send_batch)

        def end_upload() -> None:
            cancellation.set()
            wait([upload], _EXIT_TIMEOUT_SECONDS)

        # pyarrow can crash if a call returns while the interpreter is being finalized.
        exit_handlers[upload] = end_upload
        upload.add_done_callback(lambda future: exit_handlers.pop(future, None))
        return upload
