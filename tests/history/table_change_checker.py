"""Replays the events of the `table-changes` load in sequence order, and compares every read."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable

import pyarrow as pa
from table_change_events import (
    AddedColumn,
    QueryResult,
    Row,
    SavedBatch,
    TableChangeEvent,
    TableExport,
)
from table_change_model import Records, TableModel, compute_result


class TableChangeChecker:
    def __init__(self, report_violation: Callable[[str, str], None], counts: Counter[str]) -> None:
        """`report_violation` takes the name of a promise and a message."""
        self._report_violation = report_violation
        self._counts = counts
        self._changes: dict[int, SavedBatch | AddedColumn] = {}
        self._results: dict[int, list[QueryResult]] = defaultdict(list)
        self._exports: dict[int, list[TableExport]] = defaultdict(list)
        self._snapshot_tables: dict[int, set[str]] = defaultdict(set)
        self._snapshots: dict[tuple[str, int], Records] = {}
        self._models: dict[str, TableModel] = defaultdict(TableModel)

    def add_event(self, event: TableChangeEvent) -> None:
        sequence = event.sequence
        if isinstance(event, QueryResult):
            self._results[sequence].append(event)
        elif isinstance(event, TableExport):
            if sequence < event.min_sequence:
                message = f"an export at {sequence} omits the acknowledged {event.min_sequence}"
                self._report_violation("export", message)
            self._exports[sequence].append(event)
            if event.since_sequence is not None:
                self._snapshot_tables[event.since_sequence].add(event.table)
        else:
            if sequence <= event.min_sequence or sequence in self._changes:
                message = f"{sequence} is used twice, or is not above {event.min_sequence}"
                self._report_violation("sequence numbers", message)
            self._changes[sequence] = event

    def check_all(self) -> None:
        for sequence in sorted({*self._changes, *self._exports, *self._snapshot_tables}):
            match self._changes.get(sequence):
                case SavedBatch() as batch:
                    self._check_batch(batch)
                case AddedColumn() as addition:
                    self._counts["table-changes: added columns"] += 1
                    self._models[addition.table].columns.append(addition.column)
            for table in self._snapshot_tables.get(sequence, ()):
                self._snapshots[table, sequence] = dict(self._models[table].records)
            for export in self._exports.get(sequence, ()):
                self._check_export(export)

    def _check_batch(self, batch: SavedBatch) -> None:
        kind = "atomic batches" if len(batch.rows_by_table) > 1 else "batches"
        self._counts[f"table-changes: {kind}"] += 1
        results = self._results[batch.sequence]
        for table, arrow_rows in batch.rows_by_table.items():
            model, rows = self._models[table], arrow_rows.to_pylist()
            self._counts.update(f"table-changes: {row['op']} saved" for row in rows)
            answers = model.apply_rows(rows, batch.update_columns)
            if answers and not results:
                self._report_violation("results", f"sequence {batch.sequence} has no result")
            for result in results:
                options = result.options
                self._counts.update(f"table-changes: results with {name}" for name in options)
                columns = ["op_index", *options.get("aggregates", model.columns)]
                name = f"result {batch.sequence} of {table} with {options}"
                expected = compute_result(answers, options)
                self._compare_rows("results", name, result.rows, columns, expected)

    def _check_export(self, export: TableExport) -> None:
        model = self._models[export.table]
        name = f"the export of {export.table} at {export.sequence}"
        if export.since_sequence is None:
            self._counts["table-changes: exports"] += 1
            self._compare_rows("export", name, export.rows, model.columns, model.list_records())
            return
        self._counts["table-changes: exports since a snapshot"] += 1
        name += f" since {export.since_sequence}"
        changes = model.list_changes(self._snapshots[export.table, export.since_sequence])
        self._compare_rows("export", name, export.rows, [*model.columns, "op"], changes)

    def _compare_rows(
        self, promise: str, name: str, received: pa.Table, columns: list[str], expected: list[Row]
    ) -> None:
        if received.column_names != columns:
            message = f"{name} has the columns {received.column_names}, expected {columns}"
            self._report_violation(promise, message)
            return
        self._counts["table-changes: rows compared"] += len(expected)
        expected_rows = ({column: row.get(column) for column in columns} for row in expected)
        for index, rows in enumerate(itertools.zip_longest(received.to_pylist(), expected_rows)):
            if rows[0] != rows[1]:
                message = f"row {index} of {name} is {rows[0]}, expected {rows[1]}"
                self._report_violation(promise, message)
                return
