"""Expected failure: the restore of a record that an `update` has taken above the size limit."""

from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import LocalCluster
from model import read_export

import buftree

_MAX_RECORD_BYTES = 1 << 20


@pytest.mark.xfail(
    reason="submit refuses an export with a record that an update has taken above 1 MiB",
    raises=AssertionError,
    strict=True,
)
def test_record_above_the_size_limit_is_restored(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    schema = pa.schema({"id": pa.int64(), "first": pa.binary(), "second": pa.binary()})
    client.create_table(table, schema, ["id"])
    client.submit(table, pa.table({"id": [1], "first": [b"a" * (_MAX_RECORD_BYTES - 100)]}))
    update = pa.table({"op": ["update"], "id": [1], "second": [b"b" * 1000]})
    client.submit(table, update, update_columns=["second"])
    cluster.run("export", table, "--output", tmp_path / "export")

    cluster.run("submit", f"{table}_copy", tmp_path / "export")
    assert read_export(client, f"{table}_copy").equals(read_export(client, table))
