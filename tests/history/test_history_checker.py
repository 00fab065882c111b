"""The checker accepts correct histories and rejects each kind of incorrect one."""

import dataclasses
import itertools
import random
from collections.abc import Sequence

import numpy as np
import pytest
from events import (
    BUCKET_SIZE,
    LABEL_SHIFT,
    NO_LIMIT,
    Anomaly,
    Batch,
    Cancellation,
    Event,
    Export,
    Op,
    Outcome,
    Records,
    Result,
    SessionOpened,
    Submission,
)
from history_checker import check_history

Operation = tuple[Op, int, int, int]


def make_operation(op: Op, key: int, end_key: int = -1, limit: int = NO_LIMIT) -> Operation:
    return op, key, key + 1 if end_key < 0 else end_key, limit


def make_inserts(*keys: int) -> list[Operation]:
    return [make_operation(Op.INSERT, key) for key in keys]


def make_records(rows: Sequence[tuple[int, int]]) -> Records:
    keys, versions = np.array(rows, np.int64).reshape(-1, 2).T
    return Records(keys, versions)


def list_writes(batch: Batch) -> list[tuple[int, int]]:
    return list(zip(batch.keys.tolist(), batch.versions.tolist(), strict=True))


class HistoryBuilder:
    """Each event starts after the one before it has finished."""

    def __init__(self) -> None:
        self.events: list[Event] = []
        self._clock = itertools.count()

    def add_batch(
        self,
        operations: Sequence[Operation],
        outcome: int | Outcome,
        session: str | None = None,
        counter: int = 0,
        has_invalid_row: bool = False,
    ) -> Batch:
        ops, keys, end_keys, limits = np.array(operations, np.int64).T
        batch_id = len(self.events) + 1
        batch = Batch(batch_id, ops, keys, end_keys, limits, session, counter, has_invalid_row)
        self.events.append(batch)
        self.add_submission(batch, outcome)
        return batch

    def add_submission(self, batch: Batch, outcome: int | Outcome) -> None:
        """An integer `outcome` is an acknowledgement with that sequence number."""
        times = next(self._clock), next(self._clock)
        if isinstance(outcome, Outcome):
            self.events.append(Submission(batch.batch_id, *times, outcome))
        else:
            self.events.append(
                Submission(batch.batch_id, *times, Outcome.ACKNOWLEDGED, outcome, len(batch.ops))
            )

    def add_result(self, sequence: int, *queries: Sequence[tuple[int, int]]) -> None:
        """Takes the (key, version) rows of each op_index."""
        op_indexes = np.repeat(np.arange(len(queries)), [len(rows) for rows in queries])
        records = make_records([row for rows in queries for row in rows])
        self.events.append(Result("client", sequence, op_indexes, records))

    def add_export(self, sequence: int, rows: Sequence[tuple[int, int]]) -> None:
        self.events.append(Export("client", next(self._clock), None, sequence, make_records(rows)))

    def replace_last_event(self, **changes: object) -> None:
        self.events[-1] = dataclasses.replace(self.events[-1], **changes)  # type: ignore[arg-type]

    def list_violated_promises(self) -> set[str]:
        return {item.partition(":")[0] for item in check_history(self.events).violations}


@pytest.fixture
def history() -> HistoryBuilder:
    return HistoryBuilder()


@pytest.mark.parametrize(
    ("indexes", "expected"),
    [
        ([0, 1, 2], set()),
        ([0, 2], {"export"}),
        ([0, 1, 1, 2], {"export"}),
        ([1, 0, 2], {"export"}),
        ([], {"export"}),
    ],
    ids=["correct", "missing", "duplicate", "unsorted", "empty"],
)
def test_export_rows(history: HistoryBuilder, indexes: list[int], expected: set[str]) -> None:
    rows = list_writes(history.add_batch(make_inserts(1, 2, 3), 1))
    history.add_export(1, [rows[index] for index in indexes])
    assert history.list_violated_promises() == expected


@pytest.mark.parametrize(
    "changes",
    [
        {"declared_row_count": 2},
        {"requested_sequence": 2},
        {"records": Records(np.array([1]), np.array([1 << 20]), corrupt_count=1)},
    ],
)
def test_export_metadata(history: HistoryBuilder, changes: dict[str, object]) -> None:
    history.add_export(1, list_writes(history.add_batch(make_inserts(1), 1)))
    history.replace_last_event(**changes)
    assert history.list_violated_promises() == {"export"}


def test_export_older_than_an_acknowledgement(history: HistoryBuilder) -> None:
    first = history.add_batch(make_inserts(1), 1)
    history.add_export(2, list_writes(history.add_batch(make_inserts(1), 2)))
    history.add_export(1, list_writes(first))
    assert history.list_violated_promises() == {"export"}


def test_export_with_a_later_batch(history: HistoryBuilder) -> None:
    history.add_batch(make_inserts(1), 1)
    rows = list_writes(history.add_batch(make_inserts(1), 2))
    history.add_export(2, rows)
    history.add_export(1, rows)
    history.replace_last_event(requested_sequence=1)
    assert history.list_violated_promises() == {"export"}


@pytest.mark.parametrize(
    ("names", "is_correct"),
    [
        (["new", "third"], True),
        (["old", "third"], False),
        (["future", "third"], False),
        (["new", "deleted"], False),
        (["new"], False),
        (["new", "fourth"], False),
        (["new", "new"], False),
        (["third", "new"], False),
        (["new", "third", "fourth"], False),
    ],
)
def test_range_rows(history: HistoryBuilder, names: list[str], is_correct: bool) -> None:
    first = history.add_batch(make_inserts(1, 2, 3, 4), 1)
    query = make_operation(Op.RANGE, 0, 9, limit=2)
    operations = [*make_inserts(1), make_operation(Op.DELETE, 2), query, *make_inserts(1)]
    second = history.add_batch(operations, 2)
    rows = dict(zip(["old", "deleted", "third", "fourth"], list_writes(first), strict=True))
    rows["new"], _, _, rows["future"] = list_writes(second)
    history.add_result(2, [], [], [rows[name] for name in names])
    history.add_export(2, [rows["future"], rows["third"], rows["fourth"]])
    assert history.list_violated_promises() == (set() if is_correct else {"result"})


def test_result_row_for_an_insert(history: HistoryBuilder) -> None:
    rows = list_writes(history.add_batch([*make_inserts(1), make_operation(Op.LOOKUP, 2)], 1))[:1]
    history.add_result(1, rows, [])
    history.add_export(1, rows)
    assert history.list_violated_promises() == {"result"}


def test_result_without_a_batch(history: HistoryBuilder) -> None:
    history.add_export(1, list_writes(history.add_batch(make_inserts(1), 1)))
    history.add_result(2, [])
    assert history.list_violated_promises() == {"result"}


def test_missing_result(history: HistoryBuilder) -> None:
    history.add_batch([make_operation(Op.LOOKUP, 1)], 1)
    history.add_export(1, [])
    assert history.list_violated_promises() == {"availability"}


@pytest.mark.parametrize(
    ("row_count", "expected"),
    [(None, set()), (2, set()), (1, {"result"})],
    ids=["absent", "complete", "partial"],
)
def test_cancelled_result(
    history: HistoryBuilder, row_count: int | None, expected: set[str]
) -> None:
    rows = list_writes(history.add_batch(make_inserts(1, 2), 1))
    history.add_batch([make_operation(Op.RANGE, 0, 9)], 2)
    history.events.append(Cancellation(2))
    if row_count is not None:
        history.add_result(2, rows[:row_count])
    history.add_export(2, rows)
    assert history.list_violated_promises() == expected


@pytest.mark.parametrize(
    ("indexes", "expected"),
    [([1], set()), ([], {"export"}), ([0, 1], {"export"}), ([1, 2], {"export"})],
    ids=["correct", "missing", "below", "above"],
)
def test_export_of_a_key_range(
    history: HistoryBuilder, indexes: list[int], expected: set[str]
) -> None:
    rows = list_writes(history.add_batch(make_inserts(1, 2, 3), 1))
    history.add_export(1, [rows[index] for index in indexes])
    history.replace_last_event(key=2, end_key=3)
    assert history.list_violated_promises() == expected | {"availability"}
    history.add_export(1, rows)
    assert history.list_violated_promises() == expected


def test_missing_final_export(history: HistoryBuilder) -> None:
    history.add_batch(make_inserts(1), 1)
    assert history.list_violated_promises() == {"availability"}


def test_anomaly(history: HistoryBuilder) -> None:
    history.add_export(0, [])
    history.events.append(Anomaly("a client hangs"))
    assert history.list_violated_promises() == {"anomaly"}


@pytest.mark.parametrize("outcome", [Outcome.REFUSED, Outcome.TRUNCATED])
def test_refused_batch_appears(history: HistoryBuilder, outcome: Outcome) -> None:
    history.add_export(1, list_writes(history.add_batch(make_inserts(1), outcome)))
    assert history.list_violated_promises() == {"export"}


@pytest.mark.parametrize(("has_invalid_row", "outcome"), [(True, 1), (False, Outcome.INVALID)])
def test_validation(history: HistoryBuilder, has_invalid_row: bool, outcome: int | Outcome) -> None:
    history.add_batch(make_inserts(1), outcome, has_invalid_row=has_invalid_row)
    history.add_export(1, [])
    assert history.list_violated_promises() == {"validation"}


@pytest.mark.parametrize(
    ("flag", "outcome", "promise"),
    [
        ("is_unauthorized", 1, "authorization"),
        ("is_unauthorized", Outcome.UNKNOWN, "export"),
        ("violates_session", 1, "session rules"),
        ("violates_session", Outcome.UNKNOWN, "export"),
    ],
)
def test_forbidden_batch(
    history: HistoryBuilder, flag: str, outcome: int | Outcome, promise: str
) -> None:
    batch = history.add_batch(make_inserts(1), outcome)
    history.events[0] = dataclasses.replace(batch, **{flag: True})  # type: ignore[arg-type]
    history.add_export(1, list_writes(batch))
    assert promise in history.list_violated_promises()


@pytest.mark.parametrize(("sequence", "promise"), [(2, "unique sequence"), (1, "real-time order")])
def test_sequence_numbers(history: HistoryBuilder, sequence: int, promise: str) -> None:
    history.add_batch([make_operation(Op.DELETE, 1)], 2)
    history.add_batch([make_operation(Op.DELETE, 2)], sequence)
    history.add_export(2, [])
    assert history.list_violated_promises() == {promise}


def test_wrong_operation_count(history: HistoryBuilder) -> None:
    batch = history.add_batch(make_inserts(1, 2), 1)
    history.replace_last_event(operation_count=1)
    history.add_export(1, list_writes(batch))
    assert history.list_violated_promises() == {"acknowledgement"}


def test_retry_with_another_sequence_number(history: HistoryBuilder) -> None:
    batch = history.add_batch(make_inserts(1), 1, "session")
    history.add_submission(batch, 2)
    history.add_export(2, list_writes(batch))
    assert history.list_violated_promises() == {"exactly once"}


@pytest.mark.parametrize("counters", [(1, 0), (0, 2), (0, 0)])
def test_session_order(history: HistoryBuilder, counters: tuple[int, int]) -> None:
    for sequence, counter in enumerate(counters, 1):
        history.add_batch([make_operation(Op.DELETE, 1)], sequence, "session", counter)
    history.add_export(2, [])
    assert history.list_violated_promises() == {"session order"}


@pytest.mark.parametrize(("outcome", "next_counter"), [(1, 0), (Outcome.REFUSED, 1), (1, 2)])
def test_next_counter(history: HistoryBuilder, outcome: int | Outcome, next_counter: int) -> None:
    history.add_batch([make_operation(Op.DELETE, 1)], outcome, "session")
    history.events.append(SessionOpened("session", next_counter))
    history.add_export(1, [])
    assert history.list_violated_promises() == {"next_counter"}


def test_batch_of_an_earlier_attempt_appears(history: HistoryBuilder) -> None:
    batch = history.add_batch(make_inserts(1), Outcome.UNKNOWN, "session")
    history.events.append(SessionOpened("session", 0))
    history.add_export(1, list_writes(batch))
    assert history.list_violated_promises() == {"export"}


@pytest.mark.parametrize(("row_count", "is_correct"), [(0, True), (1, False), (2, True)])
def test_unknown_batch_is_atomic(history: HistoryBuilder, row_count: int, is_correct: bool) -> None:
    batch = history.add_batch(make_inserts(1, 2), Outcome.UNKNOWN)
    history.add_export(1, list_writes(batch)[:row_count])
    assert history.list_violated_promises() == (set() if is_correct else {"export"})


@pytest.mark.parametrize(
    ("writers", "is_correct"),
    [
        (("unknown", "known", "known"), True),
        ((None, "known", "unknown"), True),
        ((None, "unknown", "unknown"), True),
        (("unknown", "known", "unknown"), False),
        ((None, "unknown", "known"), False),
    ],
    ids=["before", "much-later", "after", "applied-twice", "disappears"],
)
def test_unknown_batch_has_one_position(
    history: HistoryBuilder, writers: tuple[str | None, str, str], is_correct: bool
) -> None:
    rows = {None: [], "unknown": list_writes(history.add_batch(make_inserts(1), Outcome.UNKNOWN))}
    history.add_export(5, rows[writers[0]])
    rows["known"] = list_writes(history.add_batch(make_inserts(1), 10))
    history.add_export(15, rows[writers[1]])
    history.add_export(20, rows[writers[2]])
    assert history.list_violated_promises() == (set() if is_correct else {"export"})


def test_unknown_batch_precedes_its_submission(history: HistoryBuilder) -> None:
    known = history.add_batch(make_inserts(1), 5)
    unknown = history.add_batch(make_inserts(1, 2), Outcome.UNKNOWN)
    history.add_export(9, [*list_writes(known), list_writes(unknown)[1]])
    assert history.list_violated_promises() == {"export"}


def test_unknown_batches_need_distinct_sequence_numbers(history: HistoryBuilder) -> None:
    batches = [history.add_batch(make_inserts(key), Outcome.UNKNOWN) for key in (1, 2)]
    history.add_export(1, [row for batch in batches for row in list_writes(batch)])
    assert history.list_violated_promises() == {"export"}


def _generate_operation(generator: random.Random, key: int) -> Operation:
    op = generator.choice([Op.INSERT, Op.DELETE, Op.LOOKUP, Op.RANGE])
    if op != Op.RANGE:
        return make_operation(op, key)
    return make_operation(op, key, generator.randrange(60), generator.randint(NO_LIMIT, 5))


def _apply_batch(records: dict[int, int], batch: Batch) -> list[list[tuple[int, int]]]:
    """A second model, which shares no code with the checker's."""
    results = []
    for index, (key, version) in enumerate(list_writes(batch)):
        rows = []
        if batch.ops[index] == Op.INSERT:
            records[key] = version
        elif batch.ops[index] == Op.DELETE:
            records.pop(key, None)
        else:
            rows = sorted(row for row in records.items() if key <= row[0] < batch.end_keys[index])
        results.append(rows if batch.limits[index] == NO_LIMIT else rows[: batch.limits[index]])
    return results


@pytest.mark.parametrize("seed", range(40))
def test_correct_history_with_delayed_unknown_batches(history: HistoryBuilder, seed: int) -> None:
    generator = random.Random(seed)
    unused_keys = generator.sample(range(60), 60)
    records: dict[int, int] = {}
    delayed_batches = []
    for sequence in range(1, 100):
        if unused_keys and generator.random() < 0.3:
            operations = [_generate_operation(generator, unused_keys.pop()) for _ in range(3)]
            delayed_batches.append(history.add_batch(operations, Outcome.UNKNOWN))
        if delayed_batches and generator.random() < 0.2:
            _apply_batch(records, delayed_batches.pop(generator.randrange(len(delayed_batches))))
        else:
            operations = [_generate_operation(generator, generator.randrange(60)) for _ in range(6)]
            history.add_result(
                sequence, *_apply_batch(records, history.add_batch(operations, sequence))
            )
    history.add_export(99, sorted(records.items()))
    report = check_history(history.events)
    assert report.violations == []
    assert report.counts["batches unknown and observed"] > 0


@pytest.mark.parametrize("stale_key", [None, 2, BUCKET_SIZE])
def test_range_deletions_remove_earlier_records(
    history: HistoryBuilder, stale_key: int | None
) -> None:
    operations = [
        *make_inserts(1, 2, 3, BUCKET_SIZE, BUCKET_SIZE + 1),
        make_operation(Op.DELETE_RANGE, 2, 3),
        make_operation(Op.EXPIRE, 0, 1),
        *make_inserts(0),
    ]
    writes = list_writes(history.add_batch(operations, 1))
    kept_keys = {0, 1, 3, BUCKET_SIZE + 1, stale_key}
    history.add_export(1, sorted(row for row in writes if row[0] in kept_keys and row[1]))
    assert history.list_violated_promises() == (set() if stale_key is None else {"export"})


@pytest.mark.parametrize("labelled_keys", [{1}, set(), {1, 2}])
def test_update_labels_only_an_earlier_record(
    history: HistoryBuilder, labelled_keys: set[int]
) -> None:
    updates = [make_operation(Op.UPDATE, key) for key in (1, 2, 3)]
    batch = history.add_batch([*make_inserts(1), *updates, *make_inserts(2)], 1)
    labels = {key: int(batch.labels[key]) << LABEL_SHIFT for key in labelled_keys}
    rows = [(key, version + labels.get(key, 0)) for key, version in list_writes(batch) if version]
    history.add_export(1, rows)
    assert history.list_violated_promises() == (set() if labelled_keys == {1} else {"export"})


def test_range_with_a_limit_over_sparse_keys(history: HistoryBuilder) -> None:
    rows = list_writes(history.add_batch(make_inserts(1, 100_000, 200_000), 1))
    history.add_batch([make_operation(Op.RANGE, 0, 300_000, limit=2)], 2)
    history.add_result(2, rows[:2])
    history.add_export(2, rows)
    assert history.list_violated_promises() == set()
