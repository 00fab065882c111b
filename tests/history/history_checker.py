"""Checks a recorded history against the promises in docs/internals/history-checker.md."""

import argparse
import bisect
import itertools
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from events import (
    KEY_COUNT,
    LABEL_SHIFT,
    OP_INDEX_BITS,
    Anomaly,
    Batch,
    Cancellation,
    Event,
    Export,
    Note,
    Op,
    Outcome,
    Result,
    SessionOpened,
    Submission,
    read_history,
)
from sequential_model import Read, SequentialModel
from table_change_checker import TableChangeChecker
from unknown_outcomes import UnknownBatch, resolve_unknown_batches

_PRINTED_VIOLATION_COUNT = 20


@dataclass
class Report:
    violations: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)

    def format(self) -> str:
        return "\n".join(
            [
                *(f"{name}: {count}" for name, count in sorted(self.counts.items())),
                f"violations: {len(self.violations)}",
                *self.violations[:_PRINTED_VIOLATION_COUNT],
            ]
        )


@dataclass
class _BatchState:
    batch: Batch
    # The start of the first submission that may have committed the batch.
    first_started_at: float | None = None
    acknowledgement: Submission | None = None

    def describe(self) -> str:
        name = f"batch {self.batch.batch_id} (session {self.batch.session})"
        if self.acknowledgement:
            return f"{name}, acknowledged with sequence {self.acknowledgement.sequence}"
        return f"{name}, {'never applied' if self.first_started_at is None else 'outcome unknown'}"


def check_history(events: Iterable[Event]) -> Report:
    """The history must end after the clients have finished their retries."""
    checker = _Checker()
    for event in events:
        checker.add_event(event)
    checker.check_all()
    return checker.report


class _Checker:
    def __init__(self) -> None:
        self.report = Report()
        self._states: dict[int, _BatchState] = {}
        self._sessions: dict[str, list[_BatchState]] = defaultdict(list)
        self._saved_batches: dict[int, Batch] = {}
        self._results: list[Result] = []
        self._exports: list[Export] = []
        self._cancelled_sequences: set[int] = set()
        # Ascending times, and the highest sequence number acknowledged until each.
        self._acknowledgement_times: list[float] = []
        self._max_sequences = [0]
        self._table_change_checker = TableChangeChecker(self._report, self.report.counts)

    def add_event(self, event: Event) -> None:
        match event:
            case Batch():
                self._states[event.batch_id] = state = _BatchState(event)
                if event.session is not None:
                    self._sessions[event.session].append(state)
            case Submission():
                self._add_submission(event)
            case SessionOpened():
                self._check_next_counter(event)
            case Result():
                self._results.append(event)
            case Export():
                self._exports.append(event)
            case Cancellation():
                self._cancelled_sequences.add(event.sequence)
            case Anomaly():
                self._report("anomaly", event.message)
            case Note():
                self.report.counts[event.kind] += 1
            case _:
                self._table_change_checker.add_event(event)

    def check_all(self) -> None:
        self._index_acknowledgements()
        self._check_real_time_order()
        self._check_sessions()
        self._check_results()
        self._check_exports()
        self._check_reads(self._saved_batches | self._resolve_unknown_batches())
        self._table_change_checker.check_all()

    def _report(self, promise: str, message: str) -> None:
        self.report.violations.append(f"{promise}: {message}")

    def _add_submission(self, submission: Submission) -> None:
        state = self._states[submission.batch_id]
        outcome = submission.outcome
        self.report.counts[f"submissions {outcome.value}"] += 1
        if state.batch.is_unauthorized:
            if outcome == Outcome.ACKNOWLEDGED:
                self._report("authorization", f"{state.describe()} is unauthorized, but was saved")
            return
        if state.batch.violates_session:
            if outcome == Outcome.ACKNOWLEDGED:
                self._report("session rules", f"{state.describe()} violates them, but was saved")
            return
        if state.batch.has_invalid_row:
            if outcome == Outcome.ACKNOWLEDGED:
                self._report("validation", f"{state.describe()} has an invalid row, but was saved")
            return
        if outcome == Outcome.INVALID:
            self._report("validation", f"{state.describe()} is valid: {submission.message}")
        if outcome in (Outcome.ACKNOWLEDGED, Outcome.UNKNOWN) and state.first_started_at is None:
            state.first_started_at = submission.started_at
        if outcome == Outcome.ACKNOWLEDGED:
            self._add_acknowledgement(state, submission)

    def _add_acknowledgement(self, state: _BatchState, submission: Submission) -> None:
        sequence = submission.sequence
        if submission.operation_count != len(state.batch.ops):
            self._report("acknowledgement", f"{submission} is not for {len(state.batch.ops)} rows")
        if state.acknowledgement:
            if state.acknowledgement.sequence != sequence:
                self._report("exactly once", f"{state.describe()}, then with {sequence}")
            return
        state.acknowledgement = submission
        if other := self._saved_batches.get(sequence):
            self._report("unique sequence", f"{state.describe()}, as was batch {other.batch_id}")
        self._saved_batches[sequence] = state.batch
        self.report.counts["batches saved"] += 1
        self.report.counts["operations saved"] += len(state.batch.ops)
        for op in (Op.DELETE_RANGE, Op.EXPIRE, Op.UPDATE):
            self.report.counts[f"{op.name.lower()} saved"] += int((state.batch.ops == op).sum())

    def _check_next_counter(self, event: SessionOpened) -> None:
        possibly_saved_counters = set()
        for state in self._sessions[event.session]:
            if state.batch.counter < event.next_counter:
                if state.first_started_at is not None:
                    possibly_saved_counters.add(state.batch.counter)
            elif state.acknowledgement:
                self._report("next_counter", f"{event} omits {state.describe()}")
            else:
                state.first_started_at = None
        if len(possibly_saved_counters) < event.next_counter:
            self._report("next_counter", f"{event} includes a refused or unsent batch")

    def _index_acknowledgements(self) -> None:
        acknowledgements = (state.acknowledgement for state in self._states.values())
        for item in sorted(filter(None, acknowledgements), key=lambda item: item.finished_at):
            self._acknowledgement_times.append(item.finished_at)
            self._max_sequences.append(max(self._max_sequences[-1], item.sequence))

    def _get_max_sequence_before(self, time: float) -> int:
        return self._max_sequences[bisect.bisect_left(self._acknowledgement_times, time)]

    def _check_real_time_order(self) -> None:
        for state in self._states.values():
            if state.acknowledgement and state.first_started_at is not None:
                previous = self._get_max_sequence_before(state.first_started_at)
                if state.acknowledgement.sequence < previous:
                    self._report(
                        "real-time order",
                        f"{state.describe()}, was sent after the acknowledgement of {previous}",
                    )

    def _check_sessions(self) -> None:
        for session, states in self._sessions.items():
            saved = []
            for state in states:
                if state.acknowledgement:
                    saved.append((state.acknowledgement.sequence, state.batch.counter))
                elif state.first_started_at is not None:
                    self._report("availability", f"no retry resolved {state.describe()}")
            for expected_counter, (sequence, counter) in enumerate(sorted(saved)):
                if counter != expected_counter:
                    self._report(
                        "session order",
                        f"sequence {sequence} has counter {counter} of {session},"
                        f" not {expected_counter}",
                    )
                    break

    def _check_results(self) -> None:
        for result in self._results:
            name = f"sequence {result.sequence}, read by {result.client},"
            self.report.counts["results"] += 1
            if result.records.corrupt_count:
                self._report("result", f"{name} has {result.records.corrupt_count} corrupt rows")
            if (np.diff(result.op_indexes) < 0).any():
                self._report("result", f"{name} is not ordered by op_index")
            batch = self._saved_batches.get(result.sequence)
            if batch and not np.isin(result.op_indexes, batch.query_indexes).all():
                self._report("result", f"{name} has an op_index that is not a query")
        finished_sequences = {item.sequence for item in self._results} | self._cancelled_sequences
        for sequence, batch in self._saved_batches.items():
            if batch.has_queries and sequence not in finished_sequences:
                self._report("availability", f"the result of sequence {sequence} never arrived")

    def _check_exports(self) -> None:
        for export in self._exports:
            name = f"sequence {export.sequence}, read by {export.client},"
            row_count = len(export.records.keys)
            self.report.counts["exports"] += 1
            if export.records.corrupt_count:
                self._report("export", f"{name} has {export.records.corrupt_count} corrupt rows")
            if export.declared_row_count not in (None, row_count):
                self._report(
                    "export", f"{name} declares {export.declared_row_count} of {row_count} rows"
                )
            if export.requested_sequence is None:
                latest = self._get_max_sequence_before(export.started_at)
                if export.sequence < latest:
                    self._report("export", f"{name} began after the acknowledgement of {latest}")
            elif export.sequence != export.requested_sequence:
                self._report("export", f"{name} was requested at {export.requested_sequence}")
        last_sequence = self._max_sequences[-1]
        whole_exports = [item for item in self._exports if item.end_key - item.key == KEY_COUNT]
        if all(export.sequence < last_sequence for export in whole_exports):
            self._report("availability", f"no export includes the last sequence {last_sequence}")

    def _resolve_unknown_batches(self) -> dict[int, Batch]:
        unknown_batches = [
            UnknownBatch(state.batch, self._get_max_sequence_before(state.first_started_at) + 1)
            for state in self._states.values()
            if state.first_started_at is not None and not state.acknowledgement
        ]
        resolved = resolve_unknown_batches(
            unknown_batches, self._saved_batches, self._results, self._exports
        )
        self.report.counts["batches unknown"] = len(unknown_batches)
        self.report.counts["batches unknown and observed"] = len(resolved)
        self.report.counts["batches abandoned"] = sum(
            state.first_started_at is None for state in self._states.values()
        )
        self._check_unacknowledged_results(unknown_batches)
        return resolved

    def _check_unacknowledged_results(self, unknown_batches: list[UnknownBatch]) -> None:
        """Only a batch with an unknown outcome can own a sequence number that nobody was told."""
        sequences = {result.sequence for result in self._results} - self._saved_batches.keys()
        min_sequences = sorted(unknown.min_sequence for unknown in unknown_batches)
        for sequence, min_sequence in itertools.zip_longest(sorted(sequences), min_sequences):
            if sequence is not None and (min_sequence is None or sequence < min_sequence):
                self._report("result", f"sequence {sequence} has a result, but no batch")

    def _check_reads(self, batches: dict[int, Batch]) -> None:
        # The proposed sequence number of an unknown batch is one of possibly several that fit.
        results = [result for result in self._results if result.sequence in self._saved_batches]
        model = SequentialModel()
        for read in model.replay(batches, results, self._exports):
            kind = "export" if isinstance(read.source, Export) else "result"
            self.report.counts[f"{kind} rows"] += len(read.records.keys)
            self.report.counts["queries"] += kind == "result"
            keys = model.find_keys(read)
            if not (
                np.array_equal(keys, read.records.keys)
                and np.array_equal(model.get_labelled_versions(keys), read.records.versions)
            ):
                self._report(kind, f"{read.describe()}: {self._describe_difference(model, read)}")

    def _describe_difference(self, model: SequentialModel, read: Read) -> str:
        keys, records = model.find_keys(read), read.records
        if (np.diff(records.keys) <= 0).any():
            return "the keys are not strictly ascending"
        versions = model.get_labelled_versions(keys)
        expected = dict(zip(keys.tolist(), versions.tolist(), strict=True))
        received = dict(zip(records.keys.tolist(), records.versions.tolist(), strict=True))
        different_keys = {key for key, _ in expected.items() ^ received.items()}
        key = min(different_keys)
        return (
            f"{len(different_keys)} keys differ, from {key} to {max(different_keys)};"
            f" for the first, expected {self._describe_version(expected.get(key))};"
            f" received {self._describe_version(received.get(key))}"
        )

    def _describe_version(self, version: int | None) -> str:
        if version is None:
            return "no record"
        label, version = divmod(version, 1 << LABEL_SHIFT)
        batch_id, op_index = divmod(version, 1 << OP_INDEX_BITS)
        state = self._states.get(batch_id)
        origin = state.describe() if state else "a batch that was never sent"
        return f"row {op_index} of {origin}, with label {label}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    report = check_history(read_history(parser.parse_args().history))
    print(report.format())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
