"""Follows the results of batches that are still being submitted."""

import collections
import dataclasses
import operator
import threading
from concurrent.futures import Future
from typing import Self

import pyarrow as pa
from pyarrow import flight

from buftree._errors import (
    BuftreeError,
    InvalidInputError,
    ResultExpiredError,
    UnknownOutcomeError,
)
from buftree._exit import call_gate, exit_handlers
from buftree._gateways import (
    MAX_SEQUENCES_PER_ACTION,
    Gateway,
    GatewayPool,
    RetryPolicy,
    decode_json,
    encode_json,
)
from buftree._results import RawResult, RawRows, build_results, take_group
from buftree._schema import format_table_reference, get_schema_sequence
from buftree._selection import ResultColumns
from buftree._threads import BoundedPool, ClientThread, InterruptSafeCondition, create_future

_MAX_SORT_THREAD_COUNT = 16


@dataclasses.dataclass
class _Call:
    """One DoGet call."""

    gateway: Gateway
    reader: flight.FlightStreamReader
    unsubscribed_sequences: list[int]
    has_subscribed: bool = False
    # Set to end the call.
    error: BuftreeError | None = None


@dataclasses.dataclass
class _Handover:
    """Lets the next gateway continue the stream of one that is stopping."""

    raw_rows: RawRows
    token: str | None = None
    sequences: list[int] | None = None


class ResultStream:
    """Delivers results of one table as futures. Created by Client.open_result_stream.

    It reads in the background, and moves to another gateway if its own fails. Thread-safe.
    """

    def __init__(self, gateways: GatewayPool, table: ResultColumns) -> None:
        self._gateways = gateways
        self._table = table
        thread_count = min(pa.cpu_count(), _MAX_SORT_THREAD_COUNT)
        self._sorters = BoundedPool(thread_count, "buftree-sort")
        # Used only by the reader thread.
        self._handover = _Handover(RawRows(self._table))
        # Guards the attributes below.
        self._changed = InterruptSafeCondition()
        self._futures: dict[int, Future[pa.Table]] = {}
        # The complete batches that wait for a sorter, and their futures in the same order.
        self._unsorted_results: collections.deque[RawResult] = collections.deque()
        self._unsorted_futures: collections.deque[Future[pa.Table]] = collections.deque()
        self._call: _Call | None = None
        self._error: BaseException | None = None
        self._reader_thread = ClientThread(self._run_reader, "buftree-results")
        self._reader_thread.start()
        # pyarrow crashes if a call fails after the interpreter has been finalized.
        exit_handlers[self] = self.close

    @property
    def has_ended(self) -> bool:
        return self._error is not None

    def subscribe(self, sequence: int) -> Future[pa.Table]:
        """Requests the result of a batch with queries. Does not block or confirm it."""
        sequence = operator.index(sequence)
        call_gate.suspend_if_closed()
        with self._changed:
            if self._error:
                raise self._error
            if sequence not in self._futures:
                self._futures[sequence] = create_future()
                self._futures[sequence].set_running_or_notify_cancel()
                if self._call:
                    self._call.unsubscribed_sequences.append(sequence)
                self._changed.notify_all()
            return self._futures[sequence]

    def close(self) -> None:
        """Fails the futures of incomplete batches, whose results can still be read elsewhere."""
        self._end_stream(BuftreeError("the result stream was closed"))
        if threading.current_thread() is not self._reader_thread:
            self._reader_thread.join()
        self._sorters.shutdown()
        exit_handlers.pop(self, None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _end_stream(self, error: BaseException) -> None:
        with self._changed:
            self._error = self._error or error
            futures, self._futures = self._futures, {}
            self._changed.notify_all()
            if self._call:
                self._end_call(self._call, BuftreeError("the result stream has ended"))
        for future in futures.values():
            future.set_exception(error)

    def _end_call(self, call: _Call, error: BuftreeError) -> None:
        with self._changed:
            call.error = call.error or error
            call.reader.cancel()
            self._changed.notify_all()

    def _take_future(self, sequence: int) -> Future[pa.Table] | None:
        with self._changed:
            return self._futures.pop(sequence, None)

    def _run_reader(self) -> None:
        retry_policy = self._gateways.create_retry_policy()
        try:
            while not self._error:
                try:
                    self._read_from_gateway(self._gateways.select_gateway(), retry_policy)
                except BuftreeError as error:
                    with self._changed:
                        # An outage counts against retry_timeout only while a result is awaited.
                        if not self._futures:
                            self._changed.wait_for(lambda: self._error or self._futures)
                            retry_policy.record_progress()
                            continue
                    if not self._error:
                        retry_policy.wait_or_raise(error)
        except BaseException as error:
            self._end_stream(error)

    def _read_from_gateway(self, gateway: Gateway, retry_policy: RetryPolicy) -> None:
        ticket = encode_json(
            {
                "type": "results",
                **format_table_reference(self._table.name, self._table.id),
                "follow": True,
                **self._table.ticket_fields,
                "resumable": True,
                "resume_token": self._handover.token,
                "resume_sequences": self._handover.sequences,
                "schema_sequence": get_schema_sequence(self._table),
            }
        )
        with gateway.use_client() as client:
            reader = client.do_get(flight.Ticket(ticket), gateway.stream_options)
            metadata = decode_json(reader.read_chunk().app_metadata)
            stream_id = metadata["stream"]
        handover = self._handover if metadata.get("resumed") else _Handover(RawRows(self._table))
        self._handover = _Handover(RawRows(self._table))
        with self._changed:
            sequences = sorted(self._futures.keys() - set(handover.sequences or ()))
            call = self._call = _Call(gateway, reader, sequences)
        subscriber = ClientThread(
            lambda: self._run_subscriber(call, stream_id), "buftree-subscribe"
        )
        subscriber.start()
        try:
            if not self._error:
                self._read_messages(call, handover.raw_rows, retry_policy)
        finally:
            self._end_call(call, UnknownOutcomeError(f"{gateway.address} ended the result stream"))
            subscriber.join()
            with self._changed:
                self._call = None
        assert call.error
        raise call.error

    def _read_messages(self, call: _Call, raw_rows: RawRows, retry_policy: RetryPolicy) -> None:
        with call.gateway.translate_errors():
            try:
                for message in call.reader:
                    raw_rows.add_rows(message.data)
                    metadata = decode_json(message.app_metadata)
                    self._finish_batches(metadata, raw_rows)
                    # Heartbeats alone do not show that subscriptions succeed.
                    if metadata or call.has_subscribed or not self._futures:
                        retry_policy.record_progress()
                    if token := metadata.get("resume_token"):
                        self._handover = _Handover(raw_rows, token, metadata["resume_sequences"])
                        return
            except flight.FlightCancelledError:
                if not call.error:
                    raise

    def _finish_batches(self, metadata: dict[str, list[int]], raw_rows: RawRows) -> None:
        raw_results = [raw_rows.take_rows(sequence) for sequence in metadata.get("complete", [])]
        with self._changed:
            for raw_result in raw_results:
                if future := self._take_future(raw_result.sequence):
                    self._unsorted_results.append(raw_result)
                    self._unsorted_futures.append(future)
                    self._sorters.submit(self._resolve_futures)
        for sequence in metadata.get("expired", []):
            raw_rows.take_rows(sequence)
            if future := self._take_future(sequence):
                message = (
                    f"the result of batch {sequence} was confirmed, cancelled, released or expired"
                )
                future.set_exception(ResultExpiredError(message))

    def _resolve_futures(self) -> None:
        with self._changed:
            group = take_group(self._unsorted_results)
            futures = [self._unsorted_futures.popleft() for _ in group]
        if not group:
            return
        try:
            results = build_results(group, self._table)
        except Exception as error:
            for future in futures:
                future.set_exception(error)
            return
        for future, raw_result in zip(futures, group, strict=True):
            future.set_result(results[raw_result.sequence])

    def _run_subscriber(self, call: _Call, stream_id: str) -> None:
        """Sends whatever has accumulated during one action with the next."""
        try:
            while True:
                with self._changed:
                    self._changed.wait_for(lambda: call.error or call.unsubscribed_sequences)
                    if call.error:
                        return
                    sequences = call.unsubscribed_sequences[:MAX_SEQUENCES_PER_ACTION]
                    del call.unsubscribed_sequences[:MAX_SEQUENCES_PER_ACTION]
                self._send_subscription(call.gateway, stream_id, sequences)
                call.has_subscribed = True
        except BuftreeError as error:
            self._end_call(call, error)

    def _send_subscription(self, gateway: Gateway, stream_id: str, sequences: list[int]) -> None:
        """A subscription is all or nothing, so an invalid one is bisected."""
        try:
            gateway.call_action("subscribe", {"stream": stream_id, "sequences": sequences})
        except InvalidInputError as error:
            if middle := len(sequences) // 2:
                self._send_subscription(gateway, stream_id, sequences[:middle])
                self._send_subscription(gateway, stream_id, sequences[middle:])
            elif future := self._take_future(sequences[0]):
                future.set_exception(error)
