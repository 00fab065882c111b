"""Servers stay within a small --memory with large records."""

import concurrent.futures
import contextlib
import json
import time

import numpy as np
import pyarrow as pa
from local_cluster import MIB, TIMEOUT_SECONDS, LocalCluster
from pyarrow import flight

import buftree

_MEMORY_MIB = 64
_READER_PAUSE_SECONDS = 8


def _assert_nodes_within_memory(cluster: LocalCluster) -> None:
    assert max(cluster.get_node_counters("peak_memory_bytes")) <= _MEMORY_MIB * MIB


def test_long_keys_of_large_records_stay_within_memory(private_cluster: LocalCluster) -> None:
    private_cluster.start(1, "--replication-factor", 1, "--memory", f"{_MEMORY_MIB}MiB")
    random = np.random.default_rng(1)
    values = pa.array([b"x" * 33_000] * 100)
    with buftree.connect(private_cluster.directory, retry_timeout=TIMEOUT_SECONDS) as client:
        client.create_table("documents", pa.schema({"k": pa.binary(), "v": pa.binary()}), ["k"])
        for _ in range(40):
            keys = ([random.bytes(1000) for _ in values] for _ in range(10))
            batches = (pa.table({"k": batch_keys, "v": values}) for batch_keys in keys)
            client.submit_many("documents", batches, max_in_flight=2)
            _assert_nodes_within_memory(private_cluster)


def test_largest_records_stay_within_small_memory(private_cluster: LocalCluster) -> None:
    private_cluster.start(4, "--memory", f"{_MEMORY_MIB}MiB", "--group-size", 2, "--disk-iops", 200)
    random = np.random.default_rng(1)
    whole_range = pa.table({"op": ["range"], "k": pa.array([None], pa.int64())})
    with buftree.connect(private_cluster.directory, retry_timeout=TIMEOUT_SECONDS) as client:
        client.create_table("documents", pa.schema({"k": pa.int64(), "v": pa.binary()}), ["k"])
        for _ in range(8):
            keys = (random.integers(0, 300, 10) for _ in range(6))
            batches = (
                pa.table({"k": batch_keys, "v": [random.bytes(1_040_000) for _ in batch_keys]})
                for batch_keys in keys
            )
            client.submit_many("documents", batches)
            client.execute("documents", whole_range)
            _assert_nodes_within_memory(private_cluster)


def test_gateway_with_many_paused_readers_stays_within_memory(
    private_cluster: LocalCluster,
) -> None:
    memory_mib = 2 * _MEMORY_MIB
    private_cluster.start(2, "--memory", f"{memory_mib}MiB")
    address = private_cluster.get_gateway_addresses()[0]
    random = np.random.default_rng(1)
    rows = pa.table({"k": range(8), "v": [random.bytes(1_000_000) for _ in range(8)]})
    whole_range = pa.table({"op": ["range"], "k": pa.array([None], pa.int64())})
    with buftree.connect(address, retry_timeout=TIMEOUT_SECONDS) as client:
        client.create_table("documents", rows.schema, ["k"])
        client.submit("documents", rows)
        with contextlib.ExitStack() as stack:
            for acknowledgement in client.submit_many("documents", [whole_range] * 150):
                ticket = json.dumps({"type": "results", "sequences": [acknowledgement.sequence]})
                connection = stack.enter_context(flight.connect(f"grpc://{address}"))
                stack.callback(connection.do_get(flight.Ticket(ticket)).cancel)
            time.sleep(_READER_PAUSE_SECONDS)
        assert (
            client.execute("documents", whole_range).select(["k", "v"]).to_pydict()
            == rows.to_pydict()
        )
    for gateway in private_cluster.get_processes("gateway"):
        assert gateway["counters"]["peak_memory_bytes"] <= memory_mib * MIB


def test_maximum_of_many_large_values_fits_the_gateway(private_cluster: LocalCluster) -> None:
    private_cluster.start(2, "--memory", f"{2 * _MEMORY_MIB}MiB")
    rows = pa.table(
        {"k": range(120), "v": [bytes([index * 7 % 120]) * 1_000_000 for index in range(120)]}
    )
    with buftree.connect(private_cluster.directory, retry_timeout=TIMEOUT_SECONDS) as client:
        client.create_table("documents", rows.schema, ["k"])
        client.submit("documents", rows)
        aggregates = {"first": ("v", "min"), "last": ("v", "max")}
        result = client.execute("documents", pa.table({"op": ["range"]}), aggregates=aggregates)
    assert result.to_pylist() == [
        {"op_index": 0, "first": bytes(1_000_000), "last": bytes([119]) * 1_000_000}
    ]


def test_filtered_streams_of_large_records_stay_within_memory(
    private_cluster: LocalCluster,
) -> None:
    stream_count = 100
    private_cluster.start(1, "--replication-factor", 1, "--memory", f"{2 * _MEMORY_MIB}MiB")
    rows = pa.table({"k": range(3), "v": [bytes([index]) * 1_000_000 for index in range(3)]})
    # Too many to be urgent, so one pass answers all streams.
    lookups = pa.table({"op": ["lookup"] * 5000, "k": range(5000)})
    with buftree.connect(private_cluster.directory, retry_timeout=TIMEOUT_SECONDS) as client:
        client.create_table("documents", rows.schema, ["k"])
        client.submit("documents", rows)

        def has_all_rows(acknowledgement) -> bool:
            result = client.read_result(
                "documents", acknowledgement.sequence, filters=[("v", "!=", b"")]
            )
            return result.select(["k", "v"]).to_pydict() == rows.to_pydict()

        acknowledgements = client.submit_many("documents", [lookups] * stream_count)
        with concurrent.futures.ThreadPoolExecutor(stream_count) as pool:
            assert all(pool.map(has_all_rows, acknowledgements))
    assert max(private_cluster.get_node_counters("peak_memory_bytes")) <= 2 * _MEMORY_MIB * MIB


def test_concurrent_lists_of_wide_tables_stay_within_memory(private_cluster: LocalCluster) -> None:
    memory_mib = 2 * _MEMORY_MIB
    private_cluster.start(2, "--memory", f"{memory_mib}MiB")
    address = private_cluster.get_gateway_addresses()[0]
    schema = pa.schema({f"column_{index:0200}": pa.int64() for index in range(1000)})
    with buftree.connect(address, retry_timeout=TIMEOUT_SECONDS) as client:
        for index in range(4):
            client.create_table(f"table{index}", schema, schema.names[:1])
    with flight.connect(f"grpc://{address}") as connection:

        def count_tables(index: int) -> int:
            if index % 2 == 0:
                return len(list(connection.list_flights()))
            (reply,) = connection.do_action(flight.Action("list_tables", b"{}"))
            return reply.body.to_pybytes().count(b'"table_id"')

        with concurrent.futures.ThreadPoolExecutor(150) as pool:
            assert set(pool.map(count_tables, range(150))) == {4}
    for gateway in private_cluster.get_processes("gateway"):
        assert gateway["counters"]["peak_memory_bytes"] <= memory_mib * MIB
