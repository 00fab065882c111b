"""One table of the `table-changes` load as a dictionary, with the semantics of the manual."""

import math
import operator
from collections.abc import Sequence
from typing import Any

from table_change_events import DAY_COUNT, INITIAL_SCHEMA, Row

_COMPARISONS = {
    "=": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "in": lambda value, operands: value in operands,
    "not in": lambda value, operands: value not in operands,
}

# By `account * DAY_COUNT + day`. A record is never modified, and may lack null columns.
Records = dict[int, Row]
# A query's op_index, its limit, and all its records in key order.
Answer = tuple[int, int | None, list[Row]]


class TableModel:
    def __init__(self) -> None:
        self.columns: list[str] = list(INITIAL_SCHEMA.names)
        self.records: Records = {}

    def apply_rows(self, rows: list[Row], update_columns: Sequence[str]) -> list[Answer]:
        answers = []
        for op_index, row in enumerate(rows):
            if row["op"] == "insert":
                self.records[row["account"] * DAY_COUNT + row["day"]] = row
                continue
            keys = self._find_keys(row)
            if row["op"] in ("lookup", "range"):
                answers.append((op_index, row.get("limit"), [self.records[key] for key in keys]))
            elif row["op"] == "update":
                for key in keys:
                    assignments = {column: row.get(column) for column in update_columns}
                    self.records[key] = self.records[key] | assignments
            else:
                for key in keys:
                    del self.records[key]
        return answers

    def list_records(self) -> list[Row]:
        return [self.records[key] for key in sorted(self.records)]

    def list_changes(self, old_records: Records) -> list[Row]:
        changes = []
        for key in sorted(self.records.keys() | old_records.keys()):
            old, new = old_records.get(key), self.records.get(key)
            if new is None:
                account, day = divmod(key, DAY_COUNT)
                changes.append({"op": "delete", "account": account, "day": day})
            elif old is None or any(old.get(name) != new.get(name) for name in self.columns):
                changes.append(new | {"op": "insert"})
        return changes

    def _find_keys(self, row: Row) -> list[int]:
        """Returns the existing keys that `row` selects, in order."""
        account, day = row.get("account"), row.get("day")
        end_account, end_day = row.get("end_account"), row.get("end_day")
        if row["op"] == "expire":
            column, bound = ("account", end_account) if end_day is None else ("day", end_day)
            return [key for key, record in self.records.items() if record[column] < bound]
        start_key = account * DAY_COUNT + (day or 0)
        if end_account is not None:
            end_key = end_account * DAY_COUNT + (end_day or 0)
        elif end_day is not None:
            end_key = account * DAY_COUNT + end_day
        else:
            end_key = start_key + (DAY_COUNT if day is None else 1)
        return [key for key in range(start_key, end_key) if key in self.records]


def compute_result(answers: list[Answer], options: dict[str, Any]) -> list[Row]:
    """`options` are the keyword arguments of `read_result`."""
    rows = []
    for op_index, limit, records in answers:
        for condition in options.get("filters", ()):
            records = [record for record in records if _satisfies_condition(record, *condition)]
        records = (records[::-1] if options.get("descending") else records)[:limit]
        if aggregates := options.get("aggregates"):
            records = [{name: _aggregate_records(records, *a) for name, a in aggregates.items()}]
        rows += [record | {"op_index": op_index} for record in records]
    return rows


def _satisfies_condition(record: Row, column: str, comparison: str, operand: Any) -> bool:
    value = record.get(column)
    if comparison in ("is", "is not"):
        return (value is None) == (comparison == "is")
    return value is not None and _COMPARISONS[comparison](value, operand)


def _aggregate_records(records: list[Row], column: str | None, function: str) -> Any:
    if column is None:
        return len(records)
    values = [record[column] for record in records if record.get(column) is not None]
    if function == "count":
        return len(values)
    if function == "count_distinct":
        return len(set(values))
    if not values:
        return None
    if function == "sum":
        return math.fsum(values) if isinstance(values[0], float) else sum(values)
    return {"min": min, "max": max}[function](values)
