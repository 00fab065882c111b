"""The `table-changes` load: atomic batches, added columns, snapshots and exports of changes."""

import collections
import contextlib
import functools
import itertools
import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from client_context import RETRY_DELAY_SECONDS, ClientContext
from table_change_events import (
    INITIAL_SCHEMA,
    KEY_COLUMNS,
    AddedColumn,
    QueryResult,
    SavedBatch,
    TableExport,
)
from table_change_workload import generate_batch, generate_result_options

import buftree

_TABLES = ("ledger0", "ledger1", "ledger2")
_WRITER_COUNT = 3
_MAX_UNREAD_RESULTS = 3  # per writer
_MAX_SNAPSHOT_COUNT = 3  # per table
_ADDED_TYPES = (pa.int32(), pa.string(), pa.float64(), pa.int64())
_MAX_COLUMN_COUNT = 24

_Role = Callable[[buftree.Client, random.Random], None]


class TableChangeLoad:
    def __init__(self, context: ClientContext, name: str) -> None:
        self._context = context
        self._name = name
        self._schemas = dict.fromkeys(_TABLES, INITIAL_SCHEMA)  # with the acknowledged columns
        self._max_sequence = 0
        self._lock = threading.Lock()

    def run(self) -> None:
        """Ends with an export of every table."""
        roles: list[_Role] = [self._add_columns, self._rotate_snapshots]
        roles += [functools.partial(self._write_batches, index) for index in range(_WRITER_COUNT)]
        with self._context.connect() as client:
            for table in _TABLES:
                self._context.call_until_success(
                    client.create_table, table, INITIAL_SCHEMA, KEY_COLUMNS
                )
            with ThreadPoolExecutor(len(roles)) as executor:
                list(executor.map(self._run_role, roles))
            for table in _TABLES:
                self._context.call_until_success(self._export_table, client, table)

    def _run_role(self, role: _Role) -> None:
        with self._context.connect() as client:
            role(client, random.Random(self._context.random.getrandbits(64)))

    def _record_change(self, change: SavedBatch | AddedColumn) -> None:
        self._context.history.append_event(change)
        with self._lock:
            self._max_sequence = max(self._max_sequence, change.sequence)

    def _write_batches(self, index: int, client: buftree.Client, generator: random.Random) -> None:
        """Reads each result a few batches late, so that later changes precede the reading."""
        session = self._context.call_until_success(client.open_session, f"{self._name}-{index}")
        unread_results: collections.deque[tuple[str, pa.Schema, int]] = collections.deque()
        while self._context.wait_for_results(generator.uniform(0, 0.3)):
            tables = generator.sample(_TABLES, generator.choice([1, 1, 2, 3]))
            schemas = {table: self._schemas[table] for table in tables}
            if generator.random() < 0.2:
                schemas[tables[0]] = INITIAL_SCHEMA
            sequence = self._submit_batch(session, generator, schemas)
            if sequence is not None and len(tables) == 1:
                unread_results.append((tables[0], schemas[tables[0]], sequence))
            if len(unread_results) > _MAX_UNREAD_RESULTS:
                self._read_result(client, generator, *unread_results.popleft())
        for unread_result in unread_results:
            self._read_result(client, generator, *unread_result)

    def _submit_batch(
        self, session: buftree.Session, generator: random.Random, schemas: dict[str, pa.Schema]
    ) -> int | None:
        """Repeats the batch while its outcome is unknown. Returns None if it is refused."""
        # All tables get the same columns in the same order, so the shortest schema is common.
        common_columns = min(schemas.values(), key=len).names[len(KEY_COLUMNS) :]
        update_columns = tuple(generator.sample(common_columns, generator.randint(1, 3)))
        rows_by_table = {
            table: generate_batch(generator, schema, update_columns, has_queries=len(schemas) == 1)
            for table, schema in schemas.items()
        }
        if len(schemas) == 1:
            submit = functools.partial(session.submit, *next(iter(rows_by_table.items())))
        else:
            submit = functools.partial(session.submit_atomic, rows_by_table)
        min_sequence = self._max_sequence
        while not self._context.aborted.is_set():
            try:
                sequence = submit(update_columns=update_columns).sequence
            except buftree.UnknownOutcomeError as error:
                self._context.record_note("table-changes: unknown outcomes", error)
                self._context.aborted.wait(RETRY_DELAY_SECONDS)
            except buftree.RefusedError as error:
                self._context.record_note("table-changes: refused batches", error)
                break
            else:
                self._record_change(
                    SavedBatch(min_sequence, sequence, rows_by_table, update_columns)
                )
                return sequence
        return None

    def _read_result(
        self,
        client: buftree.Client,
        generator: random.Random,
        table: str,
        schema: pa.Schema,
        sequence: int,
    ) -> None:
        for options in ({}, generate_result_options(generator, schema)):
            rows = self._context.call_until_success(client.read_result, table, sequence, **options)
            self._context.history.append_event(QueryResult(sequence, options, rows))
        self._context.call_until_success(client.confirm_results, [sequence])

    def _add_columns(self, client: buftree.Client, generator: random.Random) -> None:
        """Waits longer for each further column, so that a long run adds some until its end."""
        while self._context.wait_for_results(1 + self._count_added_columns() / 4):
            table = generator.choice(_TABLES)
            index = len(self._schemas[table])
            if index < _MAX_COLUMN_COUNT:
                field = pa.field(f"column{index}", _ADDED_TYPES[index % len(_ADDED_TYPES)])
                min_sequence = self._max_sequence
                sequence = self._context.call_until_success(client.add_column, table, field)
                self._record_change(AddedColumn(min_sequence, sequence, table, field.name))
                self._schemas[table] = self._schemas[table].append(field)

    def _count_added_columns(self) -> int:
        return sum(len(schema) - len(INITIAL_SCHEMA) for schema in self._schemas.values())

    def _rotate_snapshots(self, client: buftree.Client, generator: random.Random) -> None:
        """Exports the changes between snapshots and up to now, and a snapshot before its drop."""
        call = self._context.call_until_success
        sequences_by_table: dict[str, dict[str, int]] = {table: {} for table in _TABLES}
        for index in itertools.count():
            if not self._context.wait_for_results(0.5):
                return
            table, name = generator.choice(_TABLES), f"snapshot{index}"
            sequences, min_sequence = sequences_by_table[table], self._max_sequence
            sequence = call(_create_snapshot, client, table, name)
            if sequence < min_sequence:
                message = f"{name} at {sequence} omits the acknowledged {min_sequence}"
                self._context.record_anomaly(message)
            if sequences:
                snapshot = generator.choice(list(sequences.items()))
                end_sequence = generator.choice([sequence, None])
                call(self._export_table, client, table, end_sequence, snapshot)
            sequences[name] = sequence
            if len(sequences) > _MAX_SNAPSHOT_COUNT:
                name = generator.choice(list(sequences))
                call(self._export_table, client, table, sequences.pop(name))
                # An attempt with an unknown outcome may have dropped it.
                with contextlib.suppress(buftree.InvalidInputError):
                    call(client.drop_snapshot, table, name)

    def _export_table(
        self,
        client: buftree.Client,
        table: str,
        sequence: int | None = None,
        snapshot: tuple[str, int] | None = None,
    ) -> None:
        """With the name and sequence number of a `snapshot`, exports the changes since then."""
        since, since_sequence = snapshot or (None, None)
        min_sequence = self._max_sequence if sequence is None else sequence
        with client.open_export(table, sequence=sequence, since=since) as export:
            rows = export.open_reader().read_all()
        if sequence not in (None, export.sequence):
            self._context.record_anomaly(f"the export at {sequence} names {export.sequence}")
        self._context.history.append_event(
            TableExport(min_sequence, export.sequence, table, rows, since_sequence)
        )


def _create_snapshot(client: buftree.Client, table: str, name: str) -> int:
    try:
        return client.create_snapshot(table, name)
    except buftree.InvalidInputError:
        # An attempt with an unknown outcome has created it.
        return client.list_snapshots(table)[name]
