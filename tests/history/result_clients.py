"""Clients that control how their results are computed: deadlines, selections and cancellation."""

import contextlib
import functools
import itertools
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
from client_context import RETRY_DELAY_SECONDS, ClientContext
from events import BUCKET_SIZE, KEY_COUNT, Batch, Cancellation, Export
from flight_clients import (
    FLIGHT_ERRORS,
    connect_flight,
    create_options,
    decode_json,
    encode_json,
    normalize_result,
)
from pyarrow import flight
from python_clients import submit_in_session
from table_format import KEY_COLUMNS, SCHEMA, TABLE, decode_records, decode_result

import buftree

_URGENT_THREAD_COUNT = 4
_RESULT_DEADLINES = (None, None, 0.001, 0.5, 1.5, 600)  # in seconds
_COLUMN_SELECTIONS = (["version"], ["payload"], ["payload", "version"], ["item"])
_AGGREGATES = [("item", "count"), ("item", "sum"), ("item", "count_distinct"), ("version", "max")]
_LARGE_RESULT_INTERVAL_SECONDS = 15
_MAX_READER_PAUSE_SECONDS = 6
_LARGE_RESULT_TIMEOUT_SECONDS = 60


def _submit_batches(
    context: ClientContext, client: buftree.Client, session: str, batches: list[Batch]
) -> list[int]:
    """Returns the sequence numbers of the results, which the caller must read or cancel."""
    sequences: list[int] = []
    deadline = context.random.choice(_RESULT_DEADLINES)
    submit_in_session(
        context, client, session, batches, result_deadline=deadline, request_result=sequences.append
    )
    return sequences


def _iterate_sessions(context: ClientContext, name: str, max_delay: float) -> Iterator[str]:
    for index in itertools.count():
        if context.stopping.wait(context.random.uniform(0, max_delay)):
            return
        yield f"{name}-{index}"


def _record_result(
    context: ClientContext, name: str, sequence: int, read_result: Callable[[], pa.Table]
) -> pa.Table | None:
    """After a permitted error, leaves the unconfirmed result to the result readers."""
    try:
        table = read_result()
    except (buftree.ResultExpiredError, buftree.InvalidInputError) as error:
        context.record_anomaly(f"reading the unconfirmed result {sequence} failed: {error!r}")
        return None
    except buftree.BuftreeError as error:
        context.record_note("errors reading results", error)
        context.schedule_result(sequence)
        return None
    context.record_result(decode_result(name, sequence, table))
    return table


def _call_until_success(context: ClientContext, call: Callable[[], object]) -> None:
    while not context.aborted.is_set():
        with contextlib.suppress(buftree.RefusedError, buftree.UnknownOutcomeError):
            call()
            return
        time.sleep(RETRY_DELAY_SECONDS)


def run_urgent_client(context: ClientContext, name: str) -> None:
    """Reads each result right after its acknowledgement, while earlier batches are applied."""
    workload = context.workload

    def read_result(client: buftree.Client, sequence: int) -> bool:
        table = _record_result(context, name, sequence, lambda: client.read_result(TABLE, sequence))
        context.record_note("results requested at once")
        return table is not None

    def run_sessions(thread_index: int) -> None:
        with context.connect() as client:
            for session in _iterate_sessions(context, f"{name}{thread_index}", max_delay=0.1):
                batches = [workload.generate_small_batch() for _ in range(3)]
                if context.random.random() < 0.05:
                    batches.insert(1, workload.generate_costly_batch())
                sequences = _submit_batches(context, client, session, batches)
                # In reverse, so that a later batch is answered before an earlier one is requested.
                received = [item for item in reversed(sequences) if read_result(client, item)]
                _call_until_success(context, functools.partial(client.confirm_results, received))

    with ThreadPoolExecutor(_URGENT_THREAD_COUNT) as executor:
        list(executor.map(run_sessions, range(_URGENT_THREAD_COUNT)))


def run_selection_client(context: ClientContext, name: str) -> None:
    """Compares selected columns and aggregates with a full read, which the history records."""
    with context.connect() as client:
        for session in _iterate_sessions(context, name, max_delay=2):
            batch = context.workload.generate_mixed_batch()
            for sequence in _submit_batches(context, client, session, [batch]):
                _check_result_columns(context, client, name, sequence)
            try:
                _check_export_selection(context, client, name)
            except buftree.BuftreeError as error:
                context.record_note("exports failed", error)


def _compare_columns(
    context: ClientContext, description: str, selected: pa.Table, full: pa.Table, columns: list[str]
) -> None:
    omitted_columns = set(SCHEMA.names) - {*KEY_COLUMNS, *columns}
    if not selected.equals(full.drop_columns(list(omitted_columns))):
        context.record_anomaly(f"{description} with the columns {columns} differs from all columns")
    context.record_note("column selections")


def _check_result_columns(
    context: ClientContext, client: buftree.Client, name: str, sequence: int
) -> None:
    columns = context.random.choice(_COLUMN_SELECTIONS)
    full = _record_result(context, name, sequence, lambda: client.read_result(TABLE, sequence))
    if full is not None:
        with contextlib.suppress(buftree.RefusedError, buftree.UnknownOutcomeError):
            selected = client.read_result(TABLE, sequence, columns=columns)
            _compare_columns(context, f"the result {sequence}", selected, full, columns)
            _compare_aggregates(context, client, sequence, full)
        _call_until_success(context, lambda: client.confirm_results([sequence]))


def _compare_aggregates(
    context: ClientContext, client: buftree.Client, sequence: int, full: pa.Table
) -> None:
    aggregates = {f"{column}_{function}": (column, function) for column, function in _AGGREGATES}
    actual = client.read_result(TABLE, sequence, aggregates=aggregates)
    expected = full.group_by("op_index").aggregate(_AGGREGATES).sort_by("op_index")
    if actual.filter(pc.field("item_count") > 0).to_pylist() != expected.to_pylist():
        context.record_anomaly(f"the aggregates of the result {sequence} differ from its rows")
    context.record_note("aggregated results")


def _generate_key_range(context: ClientContext) -> tuple[int, int, dict[str, int]]:
    """Returns the first key, the end key and the bounds in a random form. Some are inverted."""
    batch = context.workload.generate_small_batch()
    key = int(batch.keys[0])
    bucket, item = divmod(key, BUCKET_SIZE)
    if context.random.random() < 0.2:
        return key - item, key - item + BUCKET_SIZE, {"bucket": bucket}
    width = context.random.choice([-5, 0, 1, 300, 5000, KEY_COUNT // 32])
    end_key = min(max(key + width, 0), KEY_COUNT)
    end_bucket, end_item = divmod(end_key, BUCKET_SIZE)
    bounds = {"bucket": bucket, "item": item, "end_item": end_item}
    return key, end_key, bounds if end_bucket == bucket else bounds | {"end_bucket": end_bucket}


def _check_export_selection(context: ClientContext, client: buftree.Client, name: str) -> None:
    key, end_key, bounds = _generate_key_range(context)
    columns, started_at = context.random.choice(_COLUMN_SELECTIONS), time.monotonic()
    with client.open_export(TABLE, key_range=bounds) as export:
        full, sequence = export.open_reader().read_all(), export.sequence
        records = decode_records(full)
        context.history.append_event(
            Export(name, started_at, None, sequence, records, key=key, end_key=end_key)
        )
        context.record_note("exports of a key range")
        with client.open_export(
            TABLE, sequence=sequence, key_range=bounds, columns=columns
        ) as narrow:
            selected = narrow.open_reader().read_all()
    _compare_columns(context, f"the export of {bounds} at {sequence}", selected, full, columns)


def run_cancellation_client(context: ClientContext, name: str) -> None:
    with context.connect() as client:
        for session in _iterate_sessions(context, name, max_delay=1):
            _cancel_during_read(context, client, name, session)


def _cancel_during_read(
    context: ClientContext, client: buftree.Client, name: str, session: str
) -> None:
    """Cancels or releases some results of a stream. They fail or are whole; the others arrive."""
    workload = context.workload
    generators = [workload.generate_small_batch, workload.generate_mixed_batch]
    generators.append(workload.generate_costly_batch)
    batches = [generate_batch() for generate_batch in context.random.choices(generators, k=4)]
    cancelled = _submit_batches(context, client, f"{session}-cancelled", batches[:2])
    kept = _submit_batches(context, client, f"{session}-kept", batches[2:])
    for sequence in cancelled:
        context.history.append_event(Cancellation(sequence))
    with client.open_result_stream(TABLE) as stream:
        futures = {sequence: stream.subscribe(sequence) for sequence in cancelled + kept}
        time.sleep(context.random.choice([0, 0.02, 0.2, 1]))
        if context.random.random() < 0.5:
            _call_until_success(context, lambda: client.cancel_queries(cancelled))
        else:
            _call_until_success(
                context, lambda: client.release_pins(session=f"{session}-cancelled")
            )
        for sequence in cancelled:
            try:
                context.record_result(decode_result(name, sequence, futures[sequence].result()))
                context.record_note("cancelled results that arrived")
            except buftree.BuftreeError as error:
                context.record_note("cancelled results that failed", error)
        received = [
            sequence
            for sequence in kept
            if _record_result(context, name, sequence, futures[sequence].result) is not None
        ]
    _call_until_success(context, lambda: client.confirm_results(received))


def run_large_result_client(context: ClientContext, name: str) -> None:
    """Pauses while it reads, so that nodes spool rows, and suspend and resume its ranges."""
    with context.connect() as client:
        for session in _iterate_sessions(context, name, 2 * _LARGE_RESULT_INTERVAL_SECONDS):
            batch = context.workload.generate_wide_range_batch()
            sequences = _submit_batches(context, client, session, [batch])
            if sequences and _read_with_pause(context, name, sequences[0]):
                _call_until_success(context, functools.partial(client.confirm_results, sequences))
            elif sequences:
                context.schedule_result(sequences[0])


def _read_with_pause(context: ClientContext, name: str, sequence: int) -> bool:
    """Records the result and returns True, unless the stream fails."""
    ticket = flight.Ticket(encode_json(type="results", table=TABLE, sequences=[sequence]))
    parts: list[pa.RecordBatch] = []
    with contextlib.suppress(*FLIGHT_ERRORS), connect_flight(context) as client:
        reader = client.do_get(ticket, create_options(context, _LARGE_RESULT_TIMEOUT_SECONDS))
        time.sleep(context.random.uniform(0, _MAX_READER_PAUSE_SECONDS))
        for message in reader:
            parts.append(message.data)
            if sequence in decode_json(message.app_metadata).get("complete", []):
                table = normalize_result(pa.Table.from_batches(parts))
                context.record_result(decode_result(name, sequence, table))
                context.record_note("large results read with a pause")
                return True
    return False
