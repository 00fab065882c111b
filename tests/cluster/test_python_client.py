"""The Python client against a real cluster."""

import json
import random
from collections.abc import Iterator
from pathlib import Path

import bulk_data
import numpy as np
import payments
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from bulk_data import assert_records_equal, create_records
from local_cluster import LocalCluster, with_and_without_routing
from model import CheckedTable, assert_rows_equal, read_export

import buftree


@pytest.fixture
def bulk_table(client: buftree.Client, table: str) -> str:
    bulk_data.create_table(client, table)
    return table


def test_connect_accepts_addresses_and_the_environment(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    addresses = cluster.get_gateway_addresses()
    monkeypatch.setenv("BUFTREE_CLUSTER", str(cluster.directory))
    for argument in (None, addresses, ",".join(addresses), addresses[0]):
        with buftree.connect(argument) as client:
            assert client.get_status()["replication_factor"] == 2


@pytest.mark.sanitizer
def test_table_lifecycle(client: buftree.Client, table: str) -> None:
    model = payments.create_model()
    client.create_table(table, model.schema, model.key)
    client.create_table(table, model.schema, model.key)
    with pytest.raises(buftree.InvalidInputError, match=table):
        client.create_table(table, model.schema, model.key[:2])
    info = client.describe_table(table)
    assert (info.name, list(info.key)) == (table, model.key)
    assert (info.schema.names, info.schema.types) == (model.schema.names, model.schema.types)
    assert info in client.list_tables()
    client.drop_table(table)
    assert info not in client.list_tables()


def test_batch_forms(client: buftree.Client, bulk_table: str) -> None:
    large_table = pa.table(create_records(range(20_000)))
    client.submit_many(
        bulk_table,
        [
            create_records([0]),
            large_table.slice(10, 15_000),
            bulk_data.open_reader([20_000]),
            lambda: bulk_data.open_reader([20_001]),
        ],
    )
    assert_records_equal(read_export(client, bulk_table), [0, *range(10, 15_010), 20_000, 20_001])


@pytest.mark.parametrize("arrow_type", [pa.dictionary(pa.int32(), pa.string()), pa.string_view()])
def test_columns_with_large_shared_buffers_are_split(
    client: buftree.Client, table: str, arrow_type: pa.DataType
) -> None:
    client.create_table(table, pa.schema({"id": pa.int64(), "text": pa.string()}), ["id"])
    texts = pa.array(f"{index:01000}" for index in range(20_000))
    client.submit(table, pa.table({"id": range(20_000), "text": texts.cast(arrow_type)}))
    assert read_export(client, table)["text"].combine_chunks().equals(texts)


def test_reader_error_prevents_the_commit(client: buftree.Client, bulk_table: str) -> None:
    def generate_chunks() -> Iterator[pa.RecordBatch]:
        yield create_records(range(10, 10_000))
        raise OSError("the input file is truncated")

    reader = pa.RecordBatchReader.from_batches(bulk_data.SCHEMA, generate_chunks())
    session = client.open_session(bulk_table)
    with pytest.raises(OSError, match="truncated"):
        session.submit_many(bulk_table, [create_records([1]), reader, create_records([2])])
    session.submit(bulk_table, create_records([3]))
    assert_records_equal(read_export(client, bulk_table), [1, 3])


@pytest.mark.sanitizer
def test_repeated_session_applies_each_batch_once(client: buftree.Client, bulk_table: str) -> None:
    batches = [create_records([index]) for index in range(6)]
    first_run = client.open_session(bulk_table).submit_many(bulk_table, batches[:4])
    client.submit(bulk_table, bulk_data.create_key_batch("delete", range(4)))
    second_run = client.open_session(bulk_table).submit_many(bulk_table, batches)
    assert second_run[:4] == first_run
    assert_records_equal(read_export(client, bulk_table), [4, 5])


def test_repeated_session_refuses_different_batches(
    client: buftree.Client, bulk_table: str
) -> None:
    client.open_session(bulk_table).submit(bulk_table, create_records([1]))
    with pytest.raises(buftree.InvalidInputError):
        client.open_session(bulk_table).submit_many(
            bulk_table, [create_records([2]), create_records([3])]
        )
    assert_records_equal(read_export(client, bulk_table), [1])


def test_resumed_session_continues_after_saved_batches(
    client: buftree.Client, bulk_table: str
) -> None:
    session = client.open_session(bulk_table)
    with pytest.raises(buftree.InvalidInputError):
        session.submit_many(bulk_table, [create_records([1]), pa.table({"id": [-1]})])
    session.submit(bulk_table, create_records([2]))
    resumed_session = client.open_session(bulk_table, resume=True)
    assert resumed_session.next_counter == 2
    resumed_session.submit(bulk_table, create_records([3]))
    assert_records_equal(read_export(client, bulk_table), [1, 2, 3])


@with_and_without_routing
def test_result_is_available_until_confirmed(client: buftree.Client, bulk_table: str) -> None:
    client.submit(bulk_table, create_records(range(100)))
    sequence = client.submit(bulk_table, bulk_data.create_range_batch(10, 20)).sequence
    for _ in range(3):
        assert_records_equal(client.read_result(bulk_table, sequence), range(10, 20))
        client.submit(bulk_table, bulk_data.create_key_batch("delete", range(100)))
    client.confirm_results([sequence])
    with pytest.raises((buftree.InvalidInputError, buftree.ResultExpiredError)):
        client.read_result(bulk_table, sequence)


def test_result_of_another_table_is_refused(client: buftree.Client, bulk_table: str) -> None:
    other_table = f"{bulk_table}_other"
    bulk_data.create_table(client, other_table)
    sequence = client.submit(bulk_table, bulk_data.create_range_batch(10, 20)).sequence
    with pytest.raises(buftree.InvalidInputError, match="another table"):
        client.read_result(other_table, sequence)
    client.confirm_results([sequence])


@pytest.mark.parametrize("max_pending_results", [1, 100])
def test_execute_many_yields_results_in_order(
    client: buftree.Client, table: str, max_pending_results: int
) -> None:
    model, generator = payments.create_model(), random.Random(1)
    client.create_table(table, model.schema, model.key)
    batches = [payments.generate_operations(generator, size) for size in [300, 1, 1, 1] * 5]
    results = client.execute_many(
        table, map(model.create_batch, batches), max_pending_results=max_pending_results
    )
    for result, operations in zip(results, batches, strict=True):
        assert_rows_equal(result, model.apply_batch(operations))


def test_execute_many_raises_after_the_earlier_results(
    client: buftree.Client, bulk_table: str
) -> None:
    batches = [create_records([1]), bulk_data.create_range_batch(0, 9), pa.table({"id": [-1]})]
    results = client.execute_many(bulk_table, batches)
    assert next(results).num_rows == 0
    assert_records_equal(next(results), [1])
    with pytest.raises(buftree.InvalidInputError, match="-1"):
        next(results)


def test_result_stream_fails_only_the_invalid_subscription(
    client: buftree.Client, bulk_table: str
) -> None:
    batches = [create_records(range(9)), *(bulk_data.create_range_batch(n, 9) for n in (3, 5))]
    sequences = [item.sequence for item in client.submit_many(bulk_table, batches)]
    with client.open_result_stream(bulk_table) as stream:
        futures = list(map(stream.subscribe, sequences))
        assert isinstance(futures[0].exception(), buftree.InvalidInputError)
        assert_records_equal(futures[1].result(), range(3, 9))
        assert_records_equal(futures[2].result(), range(5, 9))
    with pytest.raises(buftree.BuftreeError, match="closed"):
        stream.subscribe(sequences[1])
    client.confirm_results(sequences[1:])


@pytest.mark.sanitizer
@with_and_without_routing
def test_open_export_ignores_later_batches(client: buftree.Client, table: str) -> None:
    checked_table = CheckedTable(client, table, payments.create_model())
    generator = random.Random(1)
    checked_table.check_batch(payments.generate_operations(generator, 1000))
    expected = checked_table.model.get_records()
    with client.open_export(table) as export:
        for _ in range(3):
            checked_table.check_batch(payments.generate_operations(generator, 1000))
            assert_rows_equal(export.open_reader().read_all(), expected)
    checked_table.check_export()


@pytest.mark.parametrize("row_count", [0, 100_000])
def test_export_to_parquet(
    client: buftree.Client, bulk_table: str, tmp_path: Path, row_count: int
) -> None:
    ids = np.random.default_rng(1).permutation(row_count)
    sequence = client.submit(bulk_table, lambda: bulk_data.open_reader(ids)).sequence
    with client.open_export(bulk_table) as export:
        manifest = export.write_parquet(tmp_path)
        with pytest.raises(buftree.InvalidInputError, match="not empty"):
            export.write_parquet(tmp_path)
    assert json.loads((tmp_path / "_manifest.json").read_text()) == manifest
    assert (manifest["sequence"], manifest["row_count"]) == (sequence, row_count)
    paths = sorted(tmp_path.glob("*.parquet"))
    assert [path.name for path in paths] == [part["file"] for part in manifest["parts"]]
    assert_records_equal(pq.read_table(paths), range(row_count))


def test_empty_chunk_does_not_enlarge_a_message(client: buftree.Client, table: str) -> None:
    client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    ids = pa.chunked_array([[], range(1_100_000)], pa.int64())
    rows = pa.table({"id": ids, "op": pa.repeat("delete", len(ids))})
    assert client.submit(table, rows).operation_count == len(ids)
    assert client.submit(table, rows.slice(0, 0)).operation_count == 0
