"""Reads a pinned snapshot of a table, as a stream or into Parquet files."""

import itertools
import json
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

import pyarrow as pa
import pyarrow.parquet as pq

from buftree._errors import BuftreeError, InvalidInputError
from buftree._gateways import GatewayPool, JsonObject

_ROW_GROUP_BYTES = 32 << 20


class Export:
    """A table as of `sequence`. Created by Client.open_export; close it to release the pin."""

    def __init__(self, gateways: GatewayPool, table: str, sequence: int | None) -> None:
        command: JsonObject = {"type": "export", "table": table}
        if sequence is not None:
            command["sequence"] = sequence
        info = gateways.call_with_retries(lambda gateway: gateway.get_flight_info(command))
        metadata = json.loads(info.app_metadata)
        self.sequence: int = metadata["sequence"]
        self.schema: pa.Schema = info.schema
        self._gateways = gateways
        self._id: str = metadata["export"]
        self._tickets: list[bytes] = [endpoint.ticket.ticket for endpoint in info.endpoints]

    def open_reader(self) -> pa.RecordBatchReader:
        """Streams every record in key order."""
        record_batches = itertools.chain.from_iterable(map(self._read_endpoint, self._tickets))
        return pa.RecordBatchReader.from_batches(self.schema, record_batches)

    def write_parquet(
        self, output_directory: str | os.PathLike[str], *, thread_count: int = 4
    ) -> JsonObject:
        """Writes Parquet parts whose name order is key order, then `_manifest.json`.

        `output_directory` must be empty or absent. Returns the manifest.
        """
        directory = Path(output_directory)
        directory.mkdir(parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise InvalidInputError(f"output_directory {str(directory)!r} is not empty")
        paths = [directory / f"part-{index:06}.parquet" for index in range(len(self._tickets))]
        with ThreadPoolExecutor(thread_count) as executor:
            row_counts = list(executor.map(self._write_part, self._tickets, paths))
        manifest = {
            "sequence": self.sequence,
            "row_count": sum(row_counts),
            "parts": [
                {"file": path.name, "row_count": row_count}
                for path, row_count in zip(paths, row_counts, strict=True)
            ],
        }
        temporary_path = directory / "_manifest.json.tmp"
        temporary_path.write_text(json.dumps(manifest, indent=2) + "\n")
        _sync_path(temporary_path)
        _sync_path(directory)
        temporary_path.rename(directory / "_manifest.json")
        _sync_path(directory)
        return manifest

    def close(self) -> None:
        self._gateways.release_resource("end_export", export=self._id)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _read_endpoint(self, ticket: bytes) -> Iterator[pa.RecordBatch]:
        retry_policy = self._gateways.create_retry_policy()
        while True:
            try:
                for message in self._gateways.select_gateway().read_stream(ticket):
                    if message.app_metadata:
                        ticket = message.app_metadata.to_pybytes()
                    if message.data is not None and message.data.num_rows > 0:
                        retry_policy.record_progress()
                        yield message.data
                return
            except BuftreeError as error:
                retry_policy.wait_or_raise(error)

    def _write_part(self, ticket: bytes, path: Path) -> int:
        """Returns the row count."""
        schema = pa.schema(map(_get_parquet_field, self.schema))
        row_count = 0
        with pq.ParquetWriter(path, schema, compression="zstd") as writer:
            for row_group in _collect_row_groups(self._read_endpoint(ticket)):
                writer.write_table(row_group.cast(schema))
                row_count += row_group.num_rows
        _sync_path(path)
        return row_count


def _get_parquet_field(field: pa.Field) -> pa.Field:
    """Parquet has no timestamps in seconds."""
    if pa.types.is_timestamp(field.type) and field.type.unit == "s":
        return field.with_type(pa.timestamp("ms", field.type.tz))
    return field


def _collect_row_groups(record_batches: Iterator[pa.RecordBatch]) -> Iterator[pa.Table]:
    row_group: list[pa.RecordBatch] = []
    byte_count = 0
    for record_batch in record_batches:
        row_group.append(record_batch)
        byte_count += record_batch.nbytes
        if byte_count >= _ROW_GROUP_BYTES:
            yield pa.Table.from_batches(row_group)
            row_group, byte_count = [], 0
    if row_group:
        yield pa.Table.from_batches(row_group)


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
