"""The entry point: `connect` and Client."""

import contextlib
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal, Self

import pyarrow as pa

from buftree import _export_directory, _purge, _results, _sort
from buftree._batch_queue import Acknowledgement, BatchQueue
from buftree._cluster_directory import create_address_check, read_gateway_addresses
from buftree._committer import BatchCommitter, open_temporary_session
from buftree._credentials import Credentials
from buftree._errors import (
    AccessDeniedError,
    BuftreeError,
    InvalidInputError,
    ResultExpiredError,
    create_result_error,
)
from buftree._executor import BatchExecutor, Outcome, list_open_queues
from buftree._exit import exit_handlers
from buftree._export import Export
from buftree._gateways import GatewayPool, JsonObject
from buftree._owned_batch import Batch
from buftree._pipeline import Pipeline
from buftree._result_stream import ResultStream
from buftree._schema import (
    TableInfo,
    format_schema,
    format_type,
    parse_table_info,
    remove_pandas_index,
)
from buftree._selection import (
    Aggregates,
    Filters,
    KeyRange,
    format_export_selection,
    select_result_columns,
)
from buftree._session import DEFAULT_MAX_IN_FLIGHT, Session
from buftree._source_loop import SourceLoop

_DEFAULT_MAX_PENDING_RESULTS = 1024


class Client:
    """A connection to a cluster. Created by `connect`. Thread-safe."""

    def __init__(self, gateways: GatewayPool) -> None:
        self._gateways = gateways

    def _call_fenced_action(self, action: str, **body: object) -> JsonObject:
        """Calls `action` with a revision, so that no copy of the request undoes a later one."""
        revision = self._gateways.call_action("get_revision")["revision"]
        return self._gateways.call_action(action, revision=revision, **body)

    def create_table(self, table: str, schema: pa.Schema, key: Sequence[str]) -> None:
        """Succeeds without a change if `table` exists with the same columns and key."""
        schema = remove_pandas_index(schema, key)
        self._call_fenced_action("create_table", table=table, schema=format_schema(schema, key))

    def add_column(self, table: str, field: pa.Field) -> int:
        """Adds a value column that is null in the existing records. Returns its sequence number.

        Succeeds without a change if such a column was added before.
        """
        if not field.nullable:
            raise InvalidInputError(f"column {field.name!r} must be nullable")
        type_name = format_type(field.name, field.type)
        reply = self._call_fenced_action(
            "add_column", table=table, column=field.name, type=type_name
        )
        return int(reply["sequence"])

    def describe_table(self, table: str) -> TableInfo:
        return parse_table_info(self._gateways.call_action("describe_table", table=table))

    def list_tables(self) -> list[TableInfo]:
        return list(map(parse_table_info, self._gateways.call_action("list_tables")["tables"]))

    def drop_table(self, table: str) -> None:
        table_id = self.describe_table(table).id
        try:
            self._call_fenced_action("drop_table", table=table)
        except AccessDeniedError:
            raise
        except InvalidInputError:
            # A retry finds no table, or its successor, if the reply to the first try was lost.
            if any(info.id == table_id for info in self.list_tables()):
                raise

    def submit(
        self,
        table: str,
        batch: Batch,
        *,
        result_deadline: float | None = None,
        update_columns: Sequence[str] | None = None,
    ) -> Acknowledgement:
        """Returns once `batch` is saved."""
        with self._open_temporary_session() as committer:
            return Session(committer).submit(
                table, batch, result_deadline=result_deadline, update_columns=update_columns
            )

    def submit_atomic(
        self, batches: Mapping[str, Batch], *, update_columns: Sequence[str] | None = None
    ) -> Acknowledgement:
        """Saves the updates of several tables, by name, under one sequence number, or none."""
        with self._open_temporary_session() as committer:
            return Session(committer).submit_atomic(batches, update_columns=update_columns)

    def submit_many(
        self,
        table: str,
        batches: Iterable[Batch | None],
        *,
        on_acknowledgement: Callable[[Acknowledgement], object] | None = None,
        max_in_flight: int = DEFAULT_MAX_IN_FLIGHT,
        result_deadline: float | None = None,
        update_columns: Sequence[str] | None = None,
    ) -> list[Acknowledgement]:
        """Calls Session.submit_many in a temporary session."""
        with self._open_temporary_session() as committer:
            return Session(committer).submit_many(
                table,
                batches,
                on_acknowledgement=on_acknowledgement,
                max_in_flight=max_in_flight,
                result_deadline=result_deadline,
                update_columns=update_columns,
            )

    @contextlib.contextmanager
    def _open_temporary_session(self, *, owns_results: bool = False) -> Iterator[BatchCommitter]:
        """With `owns_results`, an early end cancels the queries of all its batches.

        A BuftreeError does not, because it may name a result that the caller can still read.
        """
        committer = open_temporary_session(self._gateways)
        if owns_results:
            exit_handlers[committer] = lambda: committer.close_session(cancels_queries=True)
        is_abandoned = False
        try:
            yield committer
            # A closed client has sent no confirmations.
            is_abandoned = self._gateways.is_closed
        except BaseException as error:
            is_abandoned = not isinstance(error, BuftreeError)
            raise
        finally:
            exit_handlers.pop(committer, None)
            committer.close_session(cancels_queries=owns_results and is_abandoned)

    def open_session(self, name: str, *, resume: bool = False) -> Session:
        """Opens or creates the session `name`, and fences its earlier users.

        By default the session starts at its first batch, and repeating a saved batch returns the
        original acknowledgement. With `resume`, it continues after the saved batches, whose count
        is `next_counter`, and the cluster forgets their acknowledgements.
        """
        return Session(BatchCommitter(self._gateways, name, resume))

    def execute(
        self,
        table: str,
        batch: Batch,
        *,
        result_deadline: float | None = None,
        update_columns: Sequence[str] | None = None,
        columns: Sequence[str] | None = None,
        filters: Filters | None = None,
        descending: bool = False,
        aggregates: Aggregates | None = None,
    ) -> pa.Table:
        """Submits `batch`, then reads, confirms and returns its result."""
        with self._open_temporary_session(owns_results=True) as committer:
            # An invalid selection must not leave the batch applied.
            result_columns = select_result_columns(
                self._gateways, table, columns, filters, descending, aggregates
            )
            committer.has_filters = result_columns.has_filters
            acknowledgement = Session(committer, result_columns.id).submit(
                table, batch, result_deadline=result_deadline, update_columns=update_columns
            )
            # Sessions have a quota, and the result may take long.
            committer.close_session(cancels_queries=False)
            if not acknowledgement.has_queries:
                return _results.create_empty_result(result_columns)
            sequence = acknowledgement.sequence
            with _report_saved_batch(sequence):
                ((_, result),) = _results.read_results(self._gateways, result_columns, [sequence])
            self._gateways.confirm_returned_results([sequence])
            return result

    def open_pipeline(
        self,
        table: str,
        *,
        max_in_flight: int = DEFAULT_MAX_IN_FLIGHT,
        max_pending_results: int = _DEFAULT_MAX_PENDING_RESULTS,
        result_deadline: float | None = None,
        update_columns: Sequence[str] | None = None,
        columns: Sequence[str] | None = None,
        filters: Filters | None = None,
        descending: bool = False,
        aggregates: Aggregates | None = None,
    ) -> Pipeline:
        """Opens a pipeline whose `submit` returns futures, which complete while the caller blocks.

        At most `max_in_flight` batches are unsaved, and `max_pending_results` lack their result.
        """
        queue = BatchQueue(max_in_flight, result_deadline, update_columns)
        result_columns = select_result_columns(
            self._gateways, table, columns, filters, descending, aggregates
        )
        return Pipeline(BatchExecutor(self._gateways, result_columns, queue, max_pending_results))

    def execute_many(
        self,
        table: str,
        batches: Iterable[Batch | None],
        *,
        max_in_flight: int = DEFAULT_MAX_IN_FLIGHT,
        max_pending_results: int = _DEFAULT_MAX_PENDING_RESULTS,
        result_deadline: float | None = None,
        update_columns: Sequence[str] | None = None,
        columns: Sequence[str] | None = None,
        filters: Filters | None = None,
        descending: bool = False,
        aggregates: Aggregates | None = None,
    ) -> Iterator[pa.Table]:
        """Pipelines `batches`, and yields and confirms their results in order.

        The calling thread reads `batches` between results, at most `max_pending_results` ahead. A
        None among them waits for all pending results. An error of the submission is raised after
        the results of the batches before it. Closing the iterator saves the batches it has taken.
        """
        queue = BatchQueue(max_in_flight, result_deadline, update_columns)
        result_columns = select_result_columns(
            self._gateways, table, columns, filters, descending, aggregates
        )
        executor = BatchExecutor(self._gateways, result_columns, queue, max_pending_results)
        loop = SourceLoop(batches, executor.submit_batch, queue, max_pending_results)
        with executor, loop as outcomes:
            for outcome in outcomes:
                result = executor.take_result(outcome)
                executor.confirm_result(outcome)
                yield result

    def execute_resumable(
        self,
        table: str,
        batches: Iterable[Batch | None],
        *,
        session: str,
        is_stored: Callable[[int], bool],
        max_in_flight: int = DEFAULT_MAX_IN_FLIGHT,
        max_pending_results: int = _DEFAULT_MAX_PENDING_RESULTS,
        result_deadline: float | None = None,
        update_columns: Sequence[str] | None = None,
        columns: Sequence[str] | None = None,
        filters: Filters | None = None,
        descending: bool = False,
        aggregates: Aggregates | None = None,
    ) -> Iterator[tuple[int, pa.Table]]:
        """Like `execute_many`, for a job that is repeated with the same arguments after a crash.

        Yields (sequence, result) for each batch with queries, unless `is_stored(sequence)`. The
        caller stores each result durably before it takes the next, which confirms it. Raises
        ResultExpiredError if a result is neither stored nor available.
        """
        # BatchExecutor would take None for a temporary session, which applies the batches again.
        if not isinstance(session, str):
            raise InvalidInputError(f"session must be a name, not {session!r}")
        result_columns = select_result_columns(
            self._gateways, table, columns, filters, descending, aggregates
        )
        queue = BatchQueue(max_in_flight, result_deadline, update_columns)
        executor = BatchExecutor(
            self._gateways, result_columns, queue, max_pending_results, session
        )
        loop = SourceLoop(batches, executor.submit_batch, queue, max_pending_results)
        with executor, loop as outcomes:
            for outcome in outcomes:
                sequence = outcome.acknowledgement.sequence
                if outcome.acknowledgement.has_queries and not is_stored(sequence):
                    _check_result_has_not_ended(outcome)
                    yield sequence, executor.take_result(outcome)
                executor.confirm_result(outcome)

    def open_result_stream(
        self,
        table: str,
        *,
        columns: Sequence[str] | None = None,
        filters: Filters | None = None,
        descending: bool = False,
        aggregates: Aggregates | None = None,
    ) -> ResultStream:
        """Opens a stream to which batches of `table` can be added at any time."""
        return ResultStream(
            self._gateways,
            select_result_columns(self._gateways, table, columns, filters, descending, aggregates),
        )

    def read_result(
        self,
        table: str,
        sequence: int,
        *,
        columns: Sequence[str] | None = None,
        filters: Filters | None = None,
        descending: bool = False,
        aggregates: Aggregates | None = None,
    ) -> pa.Table:
        """Returns `op_index` and the table's columns, ordered by `op_index`, then key.

        With `columns`, here and in the other methods, only these accompany the key columns.
        Only the records that satisfy all `filters` count. With `descending`, ranges run from their
        upper bound. With `aggregates`, the result has `op_index` and those, in one row per query.
        """
        return dict(
            self.read_results(
                table,
                [sequence],
                columns=columns,
                filters=filters,
                descending=descending,
                aggregates=aggregates,
            )
        )[sequence]

    def read_results(
        self,
        table: str,
        sequences: Iterable[int],
        *,
        columns: Sequence[str] | None = None,
        filters: Filters | None = None,
        descending: bool = False,
        aggregates: Aggregates | None = None,
    ) -> Iterator[tuple[int, pa.Table]]:
        """Yields (sequence, result) for each batch in order of completion, from one stream."""
        return _results.read_results(
            self._gateways,
            select_result_columns(self._gateways, table, columns, filters, descending, aggregates),
            sequences,
        )

    def confirm_results(self, sequences: Iterable[int]) -> None:
        """Releases results that are safely stored. They cannot be read again."""
        self._gateways.release_results("confirm", sequences)

    def cancel_queries(self, sequences: Iterable[int]) -> None:
        """Stops the batches' queries and discards their results. Their updates stay applied."""
        self._gateways.release_results("cancel", sequences)

    def purge_table(
        self, table: str, *, blocked_timeout: float = _purge.DEFAULT_BLOCKED_TIMEOUT_SECONDS
    ) -> None:
        """Returns once no disk holds a version that was deleted or replaced before the call.

        Raises RefusedError, which names them, once pins or down nodes have prevented that for
        `blocked_timeout` seconds.
        """
        _purge.purge_table(self._gateways, table, blocked_timeout)

    def list_pins(self) -> list[JsonObject]:
        """Returns the oldest 1,000 exports, snapshots and groups of unconfirmed results."""
        pins: list[JsonObject] = self._gateways.call_action("list_pins")["pins"]
        return pins

    def release_pins(self, *, table: str | None = None, session: str | None = None) -> int:
        """Ends the unconfirmed results and exports of `table`, or only the results of `session`.

        Their readers get an error. Returns the number of batches and exports.
        """
        reply = self._call_fenced_action("release_pins", table=table, session=session)
        return int(reply["released_count"])

    def create_snapshot(self, table: str, name: str, *, sequence: int | None = None) -> int:
        """Keeps `table` as of `sequence`, by default the latest, until `drop_snapshot`.

        Returns the sequence number, which exports accept meanwhile.
        """
        reply = self._call_fenced_action(
            "create_snapshot", table=table, snapshot=name, sequence=sequence
        )
        return int(reply["sequence"])

    def list_snapshots(self, table: str) -> dict[str, int]:
        """Returns the sequence number of each snapshot of `table`, by name."""
        return dict(self._gateways.call_action("describe_table", table=table).get("snapshots", {}))

    def drop_snapshot(self, table: str, name: str) -> None:
        # The action succeeds without a snapshot, so that it can be retried.
        if name not in self.list_snapshots(table):
            raise InvalidInputError(f"table {table!r} has no snapshot {name!r}")
        self._call_fenced_action("drop_snapshot", table=table, snapshot=name)

    def open_export(
        self,
        table: str,
        *,
        sequence: int | None = None,
        columns: Sequence[str] | None = None,
        key_range: KeyRange | None = None,
        since: str | None = None,
        filters: Filters | None = None,
    ) -> Export:
        """Pins `table` as of `sequence`, by default the latest acknowledged batch.

        `key_range` has the key columns and `end_` columns of a range operation. With `since`, the
        rows are the changes since that snapshot, with `insert` or `delete` in a last column `op`.
        """
        return Export(
            self._gateways,
            table,
            sequence,
            format_export_selection(columns, key_range, since, filters),
        )

    def export_parquet(
        self,
        table: str,
        output_directory: str | os.PathLike[str],
        *,
        sequence: int | None = None,
        resume: bool = False,
        resume_timeout: int = _export_directory.DEFAULT_RESUME_TIMEOUT_SECONDS,
        part_bytes: int = _export_directory.DEFAULT_PART_BYTES,
        thread_count: int = 8,
        columns: Sequence[str] | None = None,
        key_range: KeyRange | None = None,
        since: str | None = None,
        filters: Filters | None = None,
    ) -> JsonObject:
        """Does what `buftree export` does, and returns the manifest.

        `output_directory` must be empty or absent. With `resume` it may also hold an export of any
        writer, which is joined or continued at its own sequence number. After an interruption the
        cluster keeps that sequence number for `resume_timeout` seconds.
        """
        return _export_directory.export_table(
            self._gateways,
            table,
            _export_directory.parse_output_directory(output_directory),
            sequence,
            format_export_selection(columns, key_range, since, filters),
            resume,
            resume_timeout,
            part_bytes,
            thread_count,
        )

    def open_sort(
        self, rows: pa.Table | pa.RecordBatchReader, key: Sequence[str]
    ) -> contextlib.AbstractContextManager[pa.RecordBatchReader]:
        """Returns a context manager whose reader streams `rows` in ascending order of `key`.

        Equal keys stay in input order, NaN follows the other floats, and nulls come last. The rows
        are in a temporary table until the context ends.
        """
        return _sort.open_sort(self, rows, key)

    def sort(self, rows: pa.Table | pa.RecordBatchReader, key: Sequence[str]) -> pa.Table:
        """Returns all rows of `open_sort`."""
        with self.open_sort(rows, key) as reader:
            return reader.read_all()

    def get_status(self) -> JsonObject:
        """Returns the status document of docs/protocol.md."""
        return self._gateways.call_action("status")

    def set_node_mode(self, node: int, mode: Literal["active", "draining", "removed"]) -> None:
        """Starts or cancels draining, or removes a drained node that has stopped.

        Draining is complete when the node's "mode" in `get_status` is "drained".
        """
        self._call_fenced_action("set_node_mode", node=node, mode=mode)

    def close(self) -> None:
        """First saves the batches that its open pipelines have taken, or raises their error."""
        self.__exit__(None, None, None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        with contextlib.closing(self._gateways):
            if not isinstance(error, KeyboardInterrupt):
                queues = list_open_queues(self._gateways)
                for queue in queues:
                    queue.wait_for_commits()
                for queue in queues:
                    queue.raise_unreported_error(error)


@contextlib.contextmanager
def _report_saved_batch(sequence: int) -> Iterator[None]:
    """Replaces the errors of reading a result, whose classes could deny that its batch is saved."""
    try:
        yield
    except (BuftreeError, pa.ArrowException, MemoryError) as error:
        raise create_result_error(sequence, error) from error


def _check_result_has_not_ended(outcome: Outcome) -> None:
    sequence, error = outcome.acknowledgement.sequence, outcome.result
    if isinstance(error, ResultExpiredError):
        message = f"the result of batch {sequence} is neither stored nor available: {error}"
        raise create_result_error(sequence, ResultExpiredError(message)) from error


def connect(
    cluster: str | os.PathLike[str] | Sequence[str] | None = None,
    *,
    credentials: str | os.PathLike[str] | None = None,
    retry_timeout: float = 60.0,
) -> Client:
    """Returns a client. Connections are established on first use.

    `cluster` is a local cluster's directory, or HOST:PORT gateway addresses as a sequence or
    separated by commas. It defaults to the environment variable BUFTREE_CLUSTER. A call that fails
    is retried through other gateways for `retry_timeout` seconds.

    `credentials` is a client directory of `buftree credentials`, and turns on TLS. It defaults to
    the environment variable BUFTREE_CREDENTIALS, or else to a secure local cluster's `writer`.
    """
    if cluster is None:
        cluster = os.environ.get("BUFTREE_CLUSTER", "")
    if not cluster:
        raise InvalidInputError("no cluster is named: pass `cluster` or set BUFTREE_CLUSTER")
    credentials = credentials or os.environ.get("BUFTREE_CREDENTIALS")
    check_addresses = None
    if isinstance(cluster, str | os.PathLike):
        if os.path.isdir(cluster):
            if not credentials and Path(cluster, "credentials/tokens.json").exists():
                credentials = Path(cluster, "credentials/clients/writer")
            directory = Path(cluster)
            cluster = read_gateway_addresses(directory)
            check_addresses = create_address_check(directory, cluster)
        else:
            cluster = [address.strip() for address in os.fspath(cluster).split(",")]
    for address in cluster:
        host, _, port = address.rpartition(":")
        if not host or not port.isdecimal():
            raise InvalidInputError(f"cluster {address!r} is neither a directory nor HOST:PORT")
    loaded_credentials = Credentials.load(Path(credentials)) if credentials else None
    return Client(GatewayPool(cluster, retry_timeout, loaded_credentials, check_addresses))
