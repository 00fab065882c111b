"""Clients written from docs/protocol.md. They see every error, because nothing retries for them."""

import contextlib
import dataclasses
import json
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pyarrow as pa
from client_context import RETRY_DELAY_SECONDS, ClientContext
from events import NO_LIMIT, Batch, Op, Outcome, SessionOpened
from pyarrow import flight
from table_format import (
    TABLE,
    UPDATE_COLUMNS,
    decode_keys,
    decode_result,
    encode_batch,
    read_integers,
)

FLIGHT_ERRORS = (flight.FlightError, pa.ArrowException)
_ERROR_CLASS = re.compile(r"\b(invalid|denied|refused|unknown|failed):")
_OUTCOMES = {"invalid": Outcome.INVALID, "denied": Outcome.INVALID, "refused": Outcome.REFUSED}
_TIMEOUT_SECONDS = 5.0
_ROWS_PER_MESSAGE = 4000
_PIPELINE_DEPTH = 4


def encode_json(**fields: object) -> bytes:
    return json.dumps(fields).encode()


def decode_json(buffer: pa.Buffer | None) -> dict[str, Any]:
    return dict(json.loads(buffer.to_pybytes())) if buffer else {}


def _classify_error(error: Exception) -> Outcome:
    # An error of the connection may contain "Connection refused: ", but not from a gateway.
    message = re.sub(r"(?i)connection refused", "", str(error))
    match = _ERROR_CLASS.search(message)
    return _OUTCOMES.get(match[1], Outcome.UNKNOWN) if match else Outcome.UNKNOWN


@contextlib.contextmanager
def connect_flight(
    context: ClientContext, address: str | None = None
) -> Iterator[flight.FlightClient]:
    # Without its own pool, a connection inherits the reconnection backoff of earlier ones.
    options = [("grpc.use_local_subchannel_pool", 1)]
    address = address or context.random.choice(context.addresses)
    scheme, authority = "grpc", None
    if context.credentials:
        scheme, authority = "grpc+tls", (context.credentials / "ca.pem").read_bytes()
    location = f"{scheme}://{address}"
    with flight.connect(location, tls_root_certs=authority, generic_options=options) as client:
        yield client


def create_options(
    context: ClientContext, timeout_seconds: float = _TIMEOUT_SECONDS, is_authorized: bool = True
) -> flight.FlightCallOptions:
    """Without `is_authorized`, the token is read-only, unknown or missing."""
    token = b""
    if context.credentials and is_authorized:
        token = (context.credentials / "token").read_bytes().strip()
    elif context.credentials:
        read_only_token = (context.credentials.with_name("reader") / "token").read_bytes().strip()
        token = context.random.choice([read_only_token, read_only_token[::-1], b""])
    headers = [(b"authorization", b"Bearer " + token)] if token else []
    return flight.FlightCallOptions(timeout=timeout_seconds, headers=headers)


def call_action(context: ClientContext, name: str, **body: object) -> dict[str, Any]:
    """Calls a random gateway once, and raises one of FLIGHT_ERRORS on failure."""
    with connect_flight(context) as client:
        (result,) = client.do_action((name, encode_json(**body)), create_options(context))
    return decode_json(result.body)


def submit_once(
    context: ClientContext,
    batch: Batch,
    *,
    address: str | None = None,
    timeout_seconds: float = _TIMEOUT_SECONDS,
    is_truncated: bool = False,
    **session_fields: object,
) -> tuple[Outcome, int]:
    """Records and returns the outcome and sequence number. The default gateway is random."""
    table = encode_batch(batch)
    descriptor = flight.FlightDescriptor.for_command(
        encode_json(table=TABLE, update_columns=UPDATE_COLUMNS, **session_fields)
    )
    options = create_options(context, timeout_seconds, not batch.is_unauthorized)
    started_at = time.monotonic()
    may_have_sent_marker = False
    outcome, message = Outcome.UNKNOWN, "the stream ended without an acknowledgement"
    reply: dict[str, Any] = {}
    try:
        with connect_flight(context, address) as client:
            writer, reader = client.do_put(descriptor, table.schema, options)
            with writer:
                writer.write_table(table, max_chunksize=_ROWS_PER_MESSAGE)
                if not is_truncated:
                    may_have_sent_marker = True
                    writer.write_metadata(encode_json(commit=True))
                writer.done_writing()
                while (buffer := reader.read()) is not None:
                    reply = decode_json(buffer)
    except FLIGHT_ERRORS as error:
        outcome, message = _classify_error(error), str(error)

    if "sequence" in reply:
        context.record_acknowledgement(batch, started_at, reply["sequence"], reply["operations"])
        if reply["has_queries"] != batch.has_queries:
            context.record_anomaly(f"{reply} has the wrong has_queries for batch {batch.batch_id}")
        return Outcome.ACKNOWLEDGED, reply["sequence"]
    if not may_have_sent_marker and (is_truncated or outcome == Outcome.UNKNOWN):
        outcome = Outcome.TRUNCATED
    context.record_failure(batch, started_at, outcome, message)
    return outcome, 0


def submit_sessionless(
    context: ClientContext, batch: Batch, timeout_seconds: float, address: str | None = None
) -> Outcome:
    batch = context.record_batch(batch)
    outcome, sequence = submit_once(
        context, batch, address=address, timeout_seconds=timeout_seconds
    )
    if outcome == Outcome.ACKNOWLEDGED and batch.has_queries:
        context.schedule_result(sequence)
    return outcome


def _choose_timeout(context: ClientContext) -> float:
    """Some calls time out during the commit, so outcomes are unknown even without a fault."""
    if context.random.random() < 0.05:
        return context.random.uniform(0.002, 0.03)
    return _TIMEOUT_SECONDS


def run_sessionless_client(context: ClientContext, name: str, address: str) -> None:
    """Uses one gateway, so that both sides of a partition receive batches. Never retries.

    Some batches have an invalid row or no commit marker.
    """
    workload = context.workload
    while not context.stopping.wait(context.get_submission_interval()):
        choice = context.random.random()
        if choice < 0.03:
            batch = context.record_batch(workload.generate_invalid_batch())
            submit_once(context, batch, address=address)
        elif choice < 0.06:
            batch = context.record_batch(workload.generate_mixed_batch())
            submit_once(context, batch, address=address, is_truncated=True)
        else:
            batch = workload.generate_sessionless_batch()
            submit_sessionless(context, batch, _choose_timeout(context), address)


def run_unauthorized_client(context: ClientContext, name: str) -> None:
    """No batch of this client may be acknowledged, or appear in any read."""
    while not context.stopping.wait(0.3):
        batch = context.workload.generate_mixed_batch()
        if (batch.ops <= Op.DELETE).any():
            batch = dataclasses.replace(batch, is_unauthorized=True)
            submit_once(context, context.record_batch(batch))
            context.record_note("batches unauthorized")


class _SessionClient:
    def __init__(self, context: ClientContext, session: str) -> None:
        self._context = context
        self._session = session
        self._attempt = 0
        self._next_counter = 0
        self._unacknowledged: list[Batch] = []

    def run(self) -> None:
        context = self._context
        is_open = False
        with ThreadPoolExecutor(_PIPELINE_DEPTH) as executor:
            while not context.aborted.wait(
                context.get_submission_interval() if is_open else RETRY_DELAY_SECONDS
            ):
                if not (is_open or self._open_session()):
                    continue
                self._add_batches()
                if not self._unacknowledged:
                    return
                batches = self._unacknowledged
                is_saved = list(executor.map(self._submit_batch, batches))
                self._unacknowledged = [
                    batch for batch, saved in zip(batches, is_saved, strict=True) if not saved
                ]
                is_open = all(is_saved)

    def _open_session(self) -> bool:
        context = self._context
        try:
            reply = call_action(context, "open_session", session=self._session)
        except FLIGHT_ERRORS as error:
            context.record_note("errors opening a session", error)
            return False
        self._attempt = reply["attempt"]
        context.history.append_event(SessionOpened(self._session, reply["next_counter"]))
        if context.random.random() < 0.5:
            # The batches that are not saved by now must never be. Others take their counters.
            self._next_counter = reply["next_counter"]
            self._unacknowledged = [
                batch for batch in self._unacknowledged if batch.counter < self._next_counter
            ]
        return True

    def _add_batches(self) -> None:
        context = self._context
        while len(self._unacknowledged) < _PIPELINE_DEPTH and not context.stopping.is_set():
            batch = context.workload.generate_mixed_batch()
            self._unacknowledged.append(
                context.record_batch(batch, self._session, self._next_counter)
            )
            self._next_counter += 1

    def _submit_batch(self, batch: Batch) -> bool:
        is_last = batch is self._unacknowledged[-1]  # an earlier timeout would stall its successors
        outcome, sequence = submit_once(
            self._context,
            batch,
            timeout_seconds=_choose_timeout(self._context) if is_last else _TIMEOUT_SECONDS,
            session=self._session,
            attempt=self._attempt,
            counter=batch.counter,
            forget_below=self._unacknowledged[0].counter,
        )
        if outcome == Outcome.ACKNOWLEDGED and batch.has_queries:
            self._context.schedule_result(sequence)
        return outcome == Outcome.ACKNOWLEDGED


def run_flight_session_client(context: ClientContext, name: str) -> None:
    """Pipelines one long session through all gateways at once."""
    _SessionClient(context, name).run()


def run_early_result_reader(context: ClientContext, name: str) -> None:
    """Asks for results of sequence numbers that are not yet acknowledged. Errors are permitted."""
    while not context.stopping.wait(0.1):
        sequence = context.max_sequence + context.random.randint(1, 3)
        ticket = flight.Ticket(encode_json(type="results", table=TABLE, sequences=[sequence]))
        with contextlib.suppress(*FLIGHT_ERRORS), connect_flight(context) as client:
            reader = client.do_get(ticket, create_options(context))
            parts = []
            for message in reader:
                parts.append(message.data)
                if sequence in decode_json(message.app_metadata).get("complete", []):
                    table = normalize_result(pa.Table.from_batches(parts))
                    context.record_result(decode_result(name, sequence, table))
                    context.record_note("results requested before the acknowledgement")


def normalize_result(table: pa.Table) -> pa.Table:
    """Sorts, drops duplicates and applies limits, as "Reading results" specifies."""
    rows = np.column_stack([read_integers(table, "op_index"), decode_keys(table)])
    unique_rows, indexes = np.unique(rows, axis=0, return_index=True)
    op_indexes = unique_rows[:, 0]
    ranks = np.arange(len(indexes)) - op_indexes.searchsorted(op_indexes)
    limits = read_integers(table, "limit")[indexes]
    return table.take(indexes[(limits == NO_LIMIT) | (ranks < limits)])
