"""Clients that use the `buftree` package, as docs/python.md describes it."""

import itertools
import threading
import time
from collections.abc import Callable

import pyarrow as pa
from client_context import RETRY_DELAY_SECONDS, ClientContext
from events import Batch, Export, Outcome
from table_format import (
    TABLE,
    UPDATE_COLUMNS,
    concatenate_records,
    decode_records,
    decode_result,
    encode_batch,
)

import buftree

_OUTCOMES = {
    buftree.InvalidInputError: Outcome.INVALID,
    buftree.AccessDeniedError: Outcome.INVALID,
    buftree.RefusedError: Outcome.REFUSED,
}
_EXPORT_INTERVAL_SECONDS = 8


def submit_in_session(
    context: ClientContext,
    client: buftree.Client,
    session: str,
    batches: list[Batch],
    *,
    result_deadline: float | None = None,
    request_result: Callable[[int], None] | None = None,
) -> None:
    """Repeats the session from its start until all is saved, or the rest is certainly refused.

    `request_result` replaces the result readers. It gets the sequence number of each result once.
    """
    request_result = request_result or context.schedule_result
    batches = [context.record_batch(item, session, index) for index, item in enumerate(batches)]
    sequences: dict[int, int] = {}  # by counter
    was_unknown = False
    while not context.aborted.is_set():
        outcome = _run_session(context, client, batches, sequences, result_deadline, request_result)
        was_unknown |= outcome == Outcome.UNKNOWN
        if outcome in (Outcome.ACKNOWLEDGED, Outcome.INVALID) or not was_unknown:
            break
        time.sleep(RETRY_DELAY_SECONDS)


def _run_session(
    context: ClientContext,
    client: buftree.Client,
    batches: list[Batch],
    sequences: dict[int, int],
    result_deadline: float | None,
    request_result: Callable[[int], None],
) -> Outcome:
    started_at = time.monotonic()
    remaining_batches = list(batches)

    def record_acknowledgement(acknowledgement: buftree.Acknowledgement) -> None:
        batch, sequence = remaining_batches.pop(0), acknowledgement.sequence
        context.record_acknowledgement(batch, started_at, sequence, acknowledgement.operation_count)
        if batch.counter not in sequences and batch.has_queries:
            request_result(sequence)
        sequences[batch.counter] = sequence

    outcome = Outcome.ACKNOWLEDGED
    try:
        session = client.open_session(str(batches[0].session))
        tables = map(encode_batch, batches)
        session.submit_many(
            TABLE,
            tables,
            on_acknowledgement=record_acknowledgement,
            result_deadline=result_deadline,
            update_columns=UPDATE_COLUMNS,
        )
    except buftree.BuftreeError as error:
        outcome = _OUTCOMES.get(type(error), Outcome.UNKNOWN)
        for batch in remaining_batches:
            context.record_failure(batch, started_at, outcome, str(error))
    return outcome


def _run_sessions(
    context: ClientContext, name: str, generate_batches: Callable[[], list[Batch]], delay: float
) -> None:
    with context.connect() as client:
        for index in itertools.count():
            submit_in_session(context, client, f"{name}-{index}", generate_batches())
            if not context.wait_for_results(delay):
                return


def run_mixed_client(context: ClientContext, name: str) -> None:
    generate_batch = context.workload.generate_mixed_batch
    _run_sessions(context, name, lambda: [generate_batch() for _ in range(12)], delay=0.2)


def run_bulk_client(context: ClientContext, name: str) -> None:
    generate_batch = context.workload.generate_bulk_batch
    _run_sessions(context, name, lambda: [generate_batch() for _ in range(3)], delay=0.6)


def run_hot_range_client(context: ClientContext, name: str) -> None:
    batches = context.workload.generate_hot_range_batches()
    _run_sessions(context, name, lambda: list(itertools.islice(batches, 8)), delay=0.1)


def run_hot_key_client(context: ClientContext, name: str) -> None:
    generate_batch = context.workload.generate_hot_key_batch
    _run_sessions(context, name, lambda: [generate_batch() for _ in range(3)], delay=0.5)


def run_result_reader(context: ClientContext, name: str, writers_done: threading.Event) -> None:
    """Reads results through random gateways. Some stay unconfirmed, and are read again later."""
    while not context.aborted.is_set():
        is_last_poll = writers_done.is_set()
        if sequences := context.take_due_results():
            with context.connect() as client:
                _read_results(context, client, name, set(sequences))
        elif is_last_poll:
            return
        else:
            time.sleep(0.05)


def _read_results(
    context: ClientContext, client: buftree.Client, name: str, pending: set[int]
) -> None:
    finished = []
    try:
        for sequence, table in client.read_results(TABLE, sorted(pending)):
            context.record_result(decode_result(name, sequence, table))
            if context.stopping.is_set() or context.random.random() < 0.9:
                pending.remove(sequence)
                finished.append(sequence)
    except (buftree.ResultExpiredError, buftree.InvalidInputError) as error:
        message = f"reading the unconfirmed results {sorted(pending)} failed: {error!r}"
        context.record_anomaly(message)
        pending.clear()
    except buftree.BuftreeError as error:
        context.record_note("errors reading results", error)
        time.sleep(RETRY_DELAY_SECONDS)
    for sequence in pending:
        context.schedule_result(sequence)
    while finished and not context.aborted.is_set():
        try:
            client.confirm_results(finished)
            return
        except buftree.BuftreeError as error:
            context.record_note("errors confirming results", error)
            time.sleep(RETRY_DELAY_SECONDS)


def export_table(context: ClientContext, name: str, sequence: int | None = None) -> bool:
    """Records the export and returns True, unless it reports a failure."""
    started_at = time.monotonic()
    try:
        with context.connect() as client, client.open_export(TABLE, sequence=sequence) as export:
            parts = [decode_records(pa.table(part)) for part in export.open_reader()]
            records = concatenate_records(parts)
            context.history.append_event(
                Export(name, started_at, sequence, export.sequence, records)
            )
    except buftree.BuftreeError as error:
        context.record_note("exports failed", error)
        return False
    return True


def run_export_client(context: ClientContext, name: str) -> None:
    while not context.stopping.wait(context.random.uniform(0, 2 * _EXPORT_INTERVAL_SECONDS)):
        recent_sequence = max(context.max_sequence - context.random.randrange(50), 1)
        export_table(context, name, context.random.choice([None, recent_sequence]))
