"""Reads a pinned snapshot of a table."""

import os
import types
from typing import Self

import pyarrow as pa

from buftree import _export_directory
from buftree._errors import InvalidInputError
from buftree._export_pin import ExportPin
from buftree._export_reader import ExportReader, StickyErrorIterator
from buftree._gateways import GatewayPool, JsonObject
from buftree._messages import convert_to_declared_type, is_view_type


def _choose_stream_schema(schema: pa.Schema, requested_schema: pa.Schema) -> pa.Schema:
    """Ignores requests for views: pyarrow's C export crashes on a cast of short strings to them."""
    if requested_schema.names != schema.names:
        raise InvalidInputError(
            f"the requested schema has the columns {requested_schema.names}, "
            f"but the export has {schema.names}; select columns with open_export(columns=...)"
        )
    fields = (
        requested_field.with_type(field.type)
        if is_view_type(requested_field.type)
        else requested_field
        for field, requested_field in zip(schema, requested_schema, strict=True)
    )
    return pa.schema(fields, requested_schema.metadata)


def _convert_record_batch(record_batch: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
    columns = list(map(convert_to_declared_type, record_batch.columns, schema))
    # Only the cast checks that a field which is not nullable has no nulls.
    return pa.RecordBatch.from_arrays(columns, schema=schema).cast(schema)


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
        """The Arrow stream protocol. Each scan reads the same snapshot from its first record.

        The scan fails at a value that would change in its type of `requested_schema`.
        """
        reader = self.open_reader()
        if requested_schema is not None:
            schema_provider = types.SimpleNamespace(__arrow_c_schema__=lambda: requested_schema)
            schema = _choose_stream_schema(self.schema, pa.schema(schema_provider))
            record_batches = (_convert_record_batch(rows, schema) for rows in reader)
            reader = pa.RecordBatchReader.from_batches(schema, StickyErrorIterator(record_batches))
        return reader.__arrow_c_stream__()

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
