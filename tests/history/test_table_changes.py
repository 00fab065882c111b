"""Atomic batches, added columns and snapshots under faults, and the checker of their history."""

import dataclasses
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from cluster_under_test import run_checked_cluster
from faults import FaultInjector
from history_checker import Report
from table_change_checker import TableChangeChecker
from table_change_events import (
    INITIAL_SCHEMA,
    AddedColumn,
    QueryResult,
    Row,
    SavedBatch,
    TableChangeEvent,
    TableExport,
)

_COLUMNS = INITIAL_SCHEMA.names


def test_table_changes_under_faults(tmp_path: Path) -> None:
    with run_checked_cluster(tmp_path, 4, seed=13) as cluster:
        injector = FaultInjector(cluster, seed=13)
        cluster.load.start_clients(["table-changes"])
        cluster.wait_for_progress()
        for name in ("kill-active-coordinator", "roll-back-hosts", "kill-gateway"):
            injector.inject_fault(name)
        cluster.wait_for_repair()


def _build_table(columns: list[str], *rows: Row) -> pa.Table:
    return pa.table({column: [row.get(column) for row in rows] for column in columns})


def _build_batch(*rows: Row) -> pa.Table:
    return _build_table(["op", *_COLUMNS, "label", "end_day", "limit"], *rows)


def _build_row(op: str, day: int, **values: Any) -> Row:
    return {"op": op, "account": 1, "day": day, **values}


_FIRST, _SECOND, _THIRD = (_build_row("insert", day, amount=10 * day) for day in (1, 2, 3))
_UPDATED = _SECOND | {"label": "fraud"}
_CHANGE_COLUMNS = [*_COLUMNS, "label", "op"]
_DELETE = _build_row("delete", 1)
_OPTIONS = {
    "filters": [("amount", "<", 30)],
    "descending": True,
    "aggregates": {"total": ("amount", "sum")},
}


def _build_history() -> dict[str, TableChangeEvent]:
    query = _build_row("range", 0, end_day=9, limit=1)
    changes = _build_batch(
        query,
        {"op": "expire", "end_day": 2},
        _build_row("update", 2, label="fraud"),
        _build_row("update", 4, label="absent"),
        _build_row("delete_range", 3, end_day=4),
        _THIRD,
    )
    parts = {"payments": _build_batch(_FIRST, _SECOND, _THIRD), "index": _build_batch(_FIRST)}
    return {
        "atomic": SavedBatch(0, 1, parts),
        "column": AddedColumn(1, 2, "payments", "label"),
        "changes": SavedBatch(2, 3, {"payments": changes}, ("label",)),
        "result": QueryResult(3, _OPTIONS, pa.table({"op_index": [0], "total": [20]})),
        "index": TableExport(1, 1, "index", _build_table(_COLUMNS, _FIRST)),
        "snapshot": TableExport(1, 1, "payments", _build_table(_COLUMNS, _FIRST, _SECOND, _THIRD)),
        "since": TableExport(3, 3, "payments", _build_table(_CHANGE_COLUMNS, _DELETE, _UPDATED), 1),
    }


def _check_events(events: dict[str, TableChangeEvent]) -> Report:
    report = Report()
    checker = TableChangeChecker(
        lambda promise, _: report.violations.append(promise), report.counts
    )
    for event in events.values():
        checker.add_event(event)
    checker.check_all()
    return report


def test_correct_history_is_accepted() -> None:
    report = _check_events(_build_history())
    assert report.violations == []
    assert report.counts["table-changes: rows compared"] == 7


# (the name of an event, its new fields, the violated promise)
_CORRUPTIONS = {
    "partial-atomic-batch": ("index", {"rows": _build_table(_COLUMNS)}, "export"),
    "later-column-in-snapshot": (
        "snapshot",
        {"rows": _build_table([*_COLUMNS, "label"], _FIRST, _SECOND, _THIRD)},
        "export",
    ),
    "missing-delete": ("since", {"rows": _build_table(_CHANGE_COLUMNS, _UPDATED)}, "export"),
    "unchanged-record": (
        "since",
        {"rows": _build_table(_CHANGE_COLUMNS, _DELETE, _UPDATED, _THIRD)},
        "export",
    ),
    "stale-export": ("index", {"min_sequence": 3}, "export"),
    "limit-before-filter": (
        "result",
        {"rows": pa.table({"op_index": [0], "total": [None]})},
        "results",
    ),
    "missing-result": ("result", {"sequence": 9}, "results"),
    "sequence-below-acknowledged": ("column", {"min_sequence": 3}, "sequence numbers"),
}


@pytest.mark.parametrize("corruption", _CORRUPTIONS)
def test_incorrect_history_is_rejected(corruption: str) -> None:
    name, fields, promise = _CORRUPTIONS[corruption]
    events = _build_history()
    events[name] = dataclasses.replace(events[name], **fields)
    assert _check_events(events).violations == [promise]
