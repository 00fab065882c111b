"""Batches as files, so that every interface can be given the same work."""

import dataclasses
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import csv

FORMATS = ["parquet", "arrow", "csv"]


@dataclasses.dataclass(frozen=True)
class InputFile:
    path: Path
    schema: pa.Schema

    def read_rows(self) -> pa.Table:
        if self.path.suffix == ".parquet":
            return pq.ParquetFile(self.path).read()
        if self.path.suffix == ".arrow":
            return pa.ipc.open_file(pa.memory_map(str(self.path))).read_all()
        options = csv.ConvertOptions(
            column_types={field.name: field.type for field in self.schema if field.name != "op"},
            strings_can_be_null=True,
            quoted_strings_can_be_null=False,
        )
        return csv.read_csv(self.path, convert_options=options)


def write_input_files(batches: list[pa.Table], directory: Path, format: str) -> list[InputFile]:
    """CSV suits only the workloads without binary columns."""
    files = []
    for index, batch in enumerate(batches):
        path = directory / f"batch{index}.{format}"
        if format == "parquet":
            pq.write_table(batch, path)
        elif format == "arrow":
            with pa.ipc.new_file(path, batch.schema) as writer:
                writer.write_table(batch)
        else:
            csv.write_csv(batch, path)
        files.append(InputFile(path, batch.schema))
    return files
