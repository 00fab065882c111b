"""The parts of the Python client that need no cluster."""

import collections
import datetime
import decimal
import itertools
import random
import threading

import pyarrow as pa
import pytest

from buftree import InvalidInputError
from buftree._export_reader import ExportReader
from buftree._results import RawResult, RawRows, build_results, take_group
from buftree._selection import ResultColumns
from buftree._threads import DaemonPool


def test_batches_built_together_keep_their_own_rows_and_limits() -> None:
    table = ResultColumns("t", pa.schema([pa.field("id", pa.uint64(), nullable=False)]), ("id",))
    names = ["sequence", "op_index", "limit", "id"]
    rows = [(8, 0, 2, 9), (7, 0, 2, 5), (8, 0, 2, 6), (7, 0, 2, 4), (8, 0, 2, 5), (7, 0, 2, 4)]
    columns = [pa.array(values, pa.uint64()) for values in zip(*rows, strict=True)]
    raw_rows = RawRows(table)
    raw_rows.add_rows(pa.record_batch(columns, names))
    results = build_results([raw_rows.take_rows(sequence) for sequence in (8, 9, 7)], table)
    actual = {sequence: result["id"].to_pylist() for sequence, result in results.items()}
    assert actual == {7: [4, 5], 8: [5, 6], 9: []}


def test_large_result_is_built_alone() -> None:
    sizes = [10, 10, 1 << 30, 10]
    results = collections.deque(RawResult(index, [], size) for index, size in enumerate(sizes))
    groups = [[result.sequence for result in take_group(results)] for _ in range(4)]
    assert groups == [[0, 1], [2], [3], []]


def test_blocked_calls_delay_no_other_call() -> None:
    pool = DaemonPool("test")
    for call_count in (2, 5, 3):
        barrier = threading.Barrier(call_count)
        futures = [pool.start_call(barrier.wait) for _ in range(call_count)]
        assert sorted(future.result() for future in futures) == list(range(call_count))
    assert isinstance(pool.start_call(lambda: 1 // 0).exception(), ZeroDivisionError)


@pytest.mark.parametrize("sequences", [(5,), (5, 9000)])
@pytest.mark.parametrize("repeated_row_count", [0, 300, 6000])
@pytest.mark.parametrize(
    ("key_type", "make_key"),
    [
        (pa.int64(), lambda number: number - 4),
        (pa.bool_(), lambda number: number > 4),
        (pa.string(), lambda number: "zé"[number % 2] * number),
        (pa.binary(), lambda number: bytes([number * 30])),
        (pa.binary(2), lambda number: bytes([number * 30, 1])),
        (pa.decimal128(12, 2), lambda number: decimal.Decimal(number - 4)),
        (pa.date32(), lambda number: datetime.date(1966 + number, 1, 1)),
    ],
)
def test_large_results_are_sorted_distinct_and_limited(
    sequences, repeated_row_count, key_type, make_key
) -> None:
    generator = random.Random(1)
    op_indexes = [generator.randrange(1 << 30) for _ in range(500)]
    distinct_rows = sorted(
        {
            (generator.choice(sequences), generator.choice(op_indexes), make_key(first), second)
            for first, second in itertools.product(range(8), range(750))
        }
    )
    # A sweep delivers rows in key order. A repeated query delivers some of them again.
    rows = sorted(distinct_rows, key=lambda row: row[2:])
    rows = generator.choices(rows, k=repeated_row_count) + rows
    schema = pa.schema([("first", key_type), ("second", pa.int32())])
    types = {"sequence": pa.uint64(), "op_index": pa.uint64(), "first": key_type, "second": "int32"}
    columns = dict(zip(types, map(pa.array, zip(*rows, strict=True), types.values()), strict=True))
    columns["limit"] = pa.array([3 if row[1] % 2 else None for row in rows], pa.uint64())
    table = ResultColumns("t", schema, ("first", "second"))
    raw_rows = RawRows(table)
    raw_rows.add_rows(pa.record_batch(columns))

    results = build_results(list(map(raw_rows.take_rows, sequences)), table)

    expected_rows = []
    for (_, op_index), query_rows in itertools.groupby(distinct_rows, lambda row: row[:2]):
        expected_rows += itertools.islice(query_rows, 3 if op_index % 2 else None)
    assert expected_rows == [
        (sequence, *row.values()) for sequence in sequences for row in results[sequence].to_pylist()
    ]


def test_rows_divided_by_other_threads_keep_their_order(monkeypatch) -> None:
    monkeypatch.setattr("buftree._results._UNDIVIDED_BYTES", 100)
    raw_rows = RawRows(ResultColumns("t", pa.schema({"id": pa.int64()}), ("id",)))
    for start in range(0, 303, 3):
        raw_rows.add_rows(pa.record_batch({"sequence": [1, 2, 1], "id": range(start, start + 3)}))
    assert pa.concat_tables(raw_rows.take_rows(2).parts)["id"].to_pylist() == [*range(1, 303, 3)]
    assert sum(map(len, raw_rows.take_rows(1).parts)) == 202


@pytest.mark.parametrize("is_descending", [False, True])
def test_rows_beyond_the_limit_are_not_kept(monkeypatch, is_descending) -> None:
    monkeypatch.setattr("buftree._results._UNDIVIDED_BYTES", 100)
    monkeypatch.setattr("buftree._results._MIN_TRIMMED_BYTES", 1000)
    schema = pa.schema({"id": pa.int64(), "text": pa.string()})
    table = ResultColumns("t", schema, ("id",), ticket_fields={"descending": is_descending})
    raw_rows = RawRows(table)
    types = dict.fromkeys(["sequence", "op_index", "limit"], pa.uint64())
    raw_schema = pa.schema([*types.items(), *schema])
    for start in random.Random(1).sample(range(0, 3000, 3), 1000):
        ids = [*range(start, start + 3), start % 9]
        columns = [[1] * 4, [0, 0, 0, 1], [3, 3, 3, None], ids, list(map(str, ids))]
        raw_rows.add_rows(pa.record_batch(columns, raw_schema))
    raw_result = raw_rows.take_rows(1)
    assert sum(map(len, raw_result.parts)) < 100
    expected = [2999, 2998, 2997, 6, 3, 0] if is_descending else [0, 1, 2, 0, 3, 6]
    assert build_results([raw_result], table)[1]["text"].to_pylist() == list(map(str, expected))


class _FakePin:
    """The ticket "A-B" has one record batch for each id from A to before B."""

    id = "1"

    def __init__(self) -> None:
        bounds = [0, 5, 5, 6, 8, 11, 30, *range(31, 45)]
        self.tickets = [f"{start}-{end}" for start, end in itertools.pairwise(bounds)]

    def read_rows(self, ticket: str):
        start, end = map(int, ticket.split("-"))
        for row_id in range(start, end):
            yield pa.record_batch({"id": [row_id]}), f"{row_id + 1}-{end}"


def test_export_continues_each_range_after_its_prefix(monkeypatch) -> None:
    monkeypatch.setattr("buftree._export_reader._PREFIX_BYTES", 16)
    reader = ExportReader(_FakePin())
    assert [batch["id"][0].as_py() for batch in reader.read_record_batches()] == [*range(44)]
    reader.close()
    with pytest.raises(InvalidInputError, match="has ended"):
        next(reader.read_record_batches())
