"""The three ways to use a cluster. Each method times only what its user would wait for."""

import collections
import dataclasses
import functools
import itertools
import json
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, Protocol

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import flight

import buftree
from benchmarks.wide.input_files import write_input_files
from benchmarks.wide.workloads import KEY

Timer = AbstractContextManager[object]
_MESSAGE_BYTES = 1 << 20
_EXPORT_STREAM_COUNT = 8


def _choose_pipeline_depth(batches: list[pa.Table]) -> int:
    """Small batches are limited by the latency of a commit."""
    return 64 if batches[0].nbytes < _MESSAGE_BYTES // 4 else 8


@dataclasses.dataclass(frozen=True)
class Settings:
    file_directory: Path
    # Without one, the batches stay in memory where the interface allows it.
    format: str | None
    # Of the results and the export, beside the key.
    columns: list[str] | None
    # The bounds of the export.
    key_range: dict[str, str]

    def prepare_readers(self, batches: list[pa.Table]) -> list[Callable[[], pa.Table]]:
        if self.format is None:
            return [functools.partial(pa.Table.slice, batch) for batch in batches]
        return [
            file.read_rows for file in write_input_files(batches, self.file_directory, self.format)
        ]


class Interface(Protocol):
    def execute_batches(
        self, table: str, batches: list[pa.Table], timer: Timer
    ) -> list[pa.Table | None]:
        """Returns each batch's result, which may be None if it has no queries."""

    def export_table(self, table: str, timer: Timer) -> pa.Table: ...


class CommandLine:
    """Reads files, by default Parquet, and writes Parquet."""

    def __init__(self, binary: Path, cluster_directory: Path, settings: Settings) -> None:
        self._format = settings.format or "parquet"
        self._settings = settings
        self._binary = binary
        self._cluster_directory = cluster_directory
        self._file_directory = settings.file_directory

    def _run_command(self, *arguments: object) -> str:
        command = [self._binary, *arguments, "--cluster", self._cluster_directory]
        command += [f"--columns={name}" for name in self._settings.columns or []]
        return subprocess.check_output(list(map(str, command)), text=True)

    def execute_batches(
        self, table: str, batches: list[pa.Table], timer: Timer
    ) -> list[pa.Table | None]:
        paths = [
            file.path for file in write_input_files(batches, self._file_directory, self._format)
        ]
        with timer:
            output = self._run_command("submit", table, *paths, "--results", self._file_directory)
        sequences = [json.loads(line)["sequence"] for line in output.splitlines()]
        paths = [self._file_directory / f"{sequence}.parquet" for sequence in sequences]
        return [pq.read_table(path) if path.exists() else None for path in paths]

    def export_table(self, table: str, timer: Timer) -> pa.Table:
        output_directory = self._file_directory / "export"
        bounds = [f"--range={name}={value}" for name, value in self._settings.key_range.items()]
        with timer:
            self._run_command("export", table, "--output", output_directory, *bounds)
        return pa.concat_tables(map(pq.read_table, sorted(output_directory.glob("*.parquet"))))


class PythonClient:
    def __init__(self, client: buftree.Client, settings: Settings) -> None:
        self._settings = settings
        self._client = client

    def execute_batches(
        self, table: str, batches: list[pa.Table], timer: Timer
    ) -> list[pa.Table | None]:
        readers = self._settings.prepare_readers(batches)
        with timer:
            return list(
                self._client.execute_many(
                    table,
                    readers,
                    columns=self._settings.columns,
                    max_in_flight=_choose_pipeline_depth(batches),
                )
            )

    def export_table(self, table: str, timer: Timer) -> pa.Table:
        columns, key_range = self._settings.columns, self._settings.key_range
        with timer, self._client.open_export(table, columns=columns, key_range=key_range) as export:
            return export.open_reader().read_all()


class PlainFlight:
    """Follows docs/protocol.md with pyarrow alone. Sorting the result rows is not timed."""

    def __init__(self, addresses: list[str], settings: Settings) -> None:
        self._settings = settings
        self._clients = [flight.connect(f"grpc://{address}") for address in addresses]

    def _call_action(self, action: str, **body: object) -> Any:
        (result,) = self._clients[0].do_action((action, json.dumps(body).encode()))
        return json.loads(result.body.to_pybytes())

    def _upload_batch(self, read_batch: Callable[[], pa.Table], command: dict[str, Any]) -> Any:
        batch = read_batch()
        client = self._clients[command["counter"] % len(self._clients)]
        descriptor = flight.FlightDescriptor.for_command(json.dumps(command))
        writer, replies = client.do_put(descriptor, batch.schema)
        with writer:
            writer.write_table(batch, max(1, len(batch) * _MESSAGE_BYTES // batch.nbytes))
            writer.write_metadata(b'{"commit": true}')
            writer.done_writing()
            while (message := replies.read()) is not None:
                reply = json.loads(message.to_pybytes())
        return reply

    def execute_batches(
        self, table: str, batches: list[pa.Table], timer: Timer
    ) -> list[pa.Table | None]:
        readers = self._settings.prepare_readers(batches)
        with timer, ThreadPoolExecutor(_choose_pipeline_depth(batches)) as executor:
            attempt = self._call_action("open_session", session=table)
            commands = (
                {"table": table, "session": table, "attempt": attempt["attempt"], "counter": index}
                for index in itertools.count(attempt["next_counter"])
            )
            replies = list(executor.map(self._upload_batch, readers, commands))
            sequences = [reply["sequence"] for reply in replies if reply["has_queries"]]
            if not sequences:
                return [None] * len(batches)
            fields = {"type": "results", "sequences": sequences, "columns": self._settings.columns}
            ticket = flight.Ticket(json.dumps(fields))
            rows = self._clients[0].do_get(ticket).read_all()
            self._call_action("confirm", sequences=sequences)
        results = collections.defaultdict(lambda: None, _split_results(rows))
        return [results[reply["sequence"]] for reply in replies]

    def export_table(self, table: str, timer: Timer) -> pa.Table:
        selection = {"columns": self._settings.columns, "range": self._settings.key_range}
        command = json.dumps({"type": "export", "table": table} | selection)
        with timer, ThreadPoolExecutor(_EXPORT_STREAM_COUNT) as executor:
            info = self._clients[0].get_flight_info(flight.FlightDescriptor.for_command(command))
            parts = executor.map(
                lambda client, endpoint: client.do_get(endpoint.ticket).read_all(),
                itertools.cycle(self._clients),
                info.endpoints,
            )
            records = pa.concat_tables(parts)
            self._call_action("end_export", export=json.loads(info.app_metadata)["export"])
        return records


def _split_results(rows: pa.Table) -> Iterator[tuple[int, pa.Table]]:
    """Sorts raw rows and applies their limits. Rows repeat only after a failure."""
    order = ["sequence", "op_index", *KEY]
    rows = rows.combine_chunks().sort_by([(name, "ascending") for name in order])
    offset = 0
    for run in pc.value_counts(rows["sequence"]).to_pylist():
        result = rows.slice(offset, run["counts"])
        offset += run["counts"]
        first_ranks = pc.rank(result["op_index"], tiebreaker="min").cast(pa.int64())
        ranks = pc.subtract(pa.arange(1, len(result) + 1), first_ranks)
        result = result.filter(pc.less(ranks, result["limit"].cast(pa.int64())).fill_null(True))
        yield run["values"], result.drop_columns(["sequence", "limit"])
