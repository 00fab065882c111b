"""Reads a pinned snapshot of a table."""

import os
from typing import Self

import pyarrow as pa

from buftree import _export_directory
from buftree._export_pin import ExportPin
from buftree._export_reader import ExportReader, StickyErrorIterator
from buftree._gateways import GatewayPool, JsonObject


class Export:
    """A table as of `sequence`. Created by Client.open_export; close it to release the pin."""

    def __init__(
        self, gateways: GatewayPool, table: str, sequence: int | None, selection: JsonObject
    ) -> None:
        self._pin, schema = ExportPin.begin(gateways, table, sequence, selection)
        self.sequence: int = self._pin.sequence
        self.schema: pa.Schema = schema
        self._gateways = gateways
        self._table = table
        self._reader = ExportReader(self._pin)

    def open_reader(self) -> pa.RecordBatchReader:
        """Streams every record in key order. It reads up to about 300 MiB ahead.

        After an error the reader repeats it; open another one to start again.
        """
        record_batches = StickyErrorIterator(self._reader.read_record_batches())
        return pa.RecordBatchReader.from_batches(self.schema, record_batches)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """The Arrow stream protocol. Each scan reads the same snapshot from its first record."""
        return self.open_reader().__arrow_c_stream__(requested_schema)

    def write_parquet(
        self, output_directory: str | os.PathLike[str], *, thread_count: int = 4
    ) -> JsonObject:
        """Writes Parquet parts whose name order is key order, then `_manifest.json`.

        `output_directory` must be empty or absent. Returns the manifest.
        """
        directory = _export_directory.parse_output_directory(output_directory)
        return _export_directory.write_pinned_export(
            self._gateways, directory, self._table, self._pin, self.schema, thread_count
        )

    def close(self) -> None:
        self._reader.close()
        self._pin.end()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
