"""Open bugs of the clients. Each test is expected to fail."""

import subprocess
import sys
import threading

import duckdb
import pyarrow as pa
import pytest
from local_cluster import REPOSITORY, TIMEOUT_SECONDS

import buftree


@pytest.mark.xfail(
    reason="callbacks run on the calling thread, which the iterable blocks",
    raises=AssertionError,
    strict=True,
)
def test_iterable_may_wait_for_its_own_batch_without_yielding_none(client, table):
    rows = pa.table({"id": [1]})
    client.create_table(table, rows.schema, ["id"])
    is_acknowledged = threading.Event()

    def generate_batches():
        yield rows
        assert is_acknowledged.wait(timeout=1)

    client.submit_many(
        table, generate_batches(), on_acknowledgement=lambda _: is_acknowledged.set()
    )


@pytest.mark.xfail(
    reason="an ended reader equals an empty one", raises=pytest.fail.Exception, strict=True
)
def test_reader_that_duckdb_has_ended_is_refused(client, table):
    client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    connection = duckdb.connect()
    reader = connection.execute("FROM range(10) ids(id)").to_arrow_reader()
    connection.execute("SELECT 1")
    with pytest.raises(buftree.InvalidInputError):
        client.submit(table, reader)


@pytest.mark.xfail(
    reason="pyarrow aborts if its thread needs the GIL during the interpreter's finalization",
    raises=(AssertionError, subprocess.TimeoutExpired),
    strict=False,
)
def test_process_exits_during_an_unfinished_dataset_scan():
    source = """
import time, buftree, pyarrow as pa, pyarrow.dataset as ds
rows = pa.record_batch({"id": range(1000)})
batches = (time.sleep(0.01) or rows for _ in range(200))
scanner = ds.Scanner.from_batches(batches, schema=rows.schema)
reader = scanner.to_reader()
reader.read_next_batch()
"""
    command = [sys.executable, "-c", source]
    assert (
        subprocess.run(command, cwd=REPOSITORY / "python", timeout=TIMEOUT_SECONDS).returncode == 0
    )
