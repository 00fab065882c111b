"""All three etcd directories are lost under load, and `cluster recover` rebuilds the control state.

The latest batches may be lost, which the offline checker forbids. They therefore go to a table
with a model of its own, and the checked table gets its data earlier.
"""

import contextlib
import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from cluster_under_test import ClusterUnderTest, run_checked_cluster
from local_cluster import wait_until
from test_availability import load_records

import buftree

_TABLE = "recent"
_SESSION = "writer"
_SCHEMA = pa.schema({"key": pa.int64(), "batch_index": pa.int64()})
_KEYS_PER_BATCH = 64
_KEY_STRIDE = 1 << 32
_WRITE_SECONDS = 5


def list_operations(batch_index: int) -> list[tuple[str, int]]:
    """Inserts own keys, overwrites shared ones, and deletes half of the previous batch's."""
    starts = range(0, _KEYS_PER_BATCH * _KEY_STRIDE, _KEY_STRIDE)
    return [
        *(("insert", start + 2 + batch_index) for start in starts),
        *(("insert", start) for start in starts),
        *(("delete", start + 1 + batch_index) for start in starts[::2]),
    ]


def encode_batch(batch_index: int) -> pa.Table:
    ops, keys = zip(*list_operations(batch_index), strict=True)
    return pa.table({"op": ops, "key": keys, "batch_index": [batch_index] * len(keys)})


def replay_batches(batch_indexes: set[int]) -> list[tuple[int, int]]:
    records = {}
    for batch_index in sorted(batch_indexes):
        for op, key in list_operations(batch_index):
            if op == "insert":
                records[key] = batch_index
            else:
                records.pop(key, None)
    return sorted(records.items())


def export_records(client: buftree.Client) -> list[tuple[int, int]]:
    with client.open_export(_TABLE) as export:
        columns = export.open_reader().read_all().to_pydict()
    return list(zip(columns["key"], columns["batch_index"], strict=True))


def write_until_failure(cluster: ClusterUnderTest, sequences: list[int]) -> None:
    """Appends the sequence number of each acknowledged batch to `sequences`."""
    with cluster.context.connect() as client, contextlib.suppress(buftree.BuftreeError):
        client.open_session(_SESSION).submit_many(
            _TABLE,
            map(encode_batch, itertools.count()),
            on_acknowledgement=lambda saved: sequences.append(saved.sequence),
        )


@pytest.mark.parametrize("killed_roles", [("coordinator",), ()], ids=["coordinators", "everything"])
def test_recovery_from_the_loss_of_all_etcd_directories(
    tmp_path: Path, killed_roles: tuple[str, ...]
) -> None:
    with run_checked_cluster(tmp_path, 3) as cluster:
        load_records(cluster)
        addresses = cluster.context.addresses
        with buftree.connect(addresses) as client:
            client.create_table(_TABLE, _SCHEMA, ["key"])
        coordinators = cluster.list_processes("coordinator")
        killed_processes = cluster.list_processes(*killed_roles)
        sequences: list[int] = []
        with ThreadPoolExecutor() as executor:
            writer = executor.submit(write_until_failure, cluster, sequences)
            try:
                wait_until(lambda: sequences or writer.done(), cluster.get_status)
                time.sleep(_WRITE_SECONDS)
            finally:
                cluster.kill_directory_owners(killed_processes)
            writer.result()
        for coordinator in coordinators:
            shutil.rmtree(coordinator.directory)

        report = cluster.recover_control_state()
        print(report, f"acknowledged: {sequences[0]} to {sequences[-1]}")
        assert sequences[0] <= report["complete_sequence"]
        assert report["next_sequence"] > sequences[-1]

        with buftree.connect(addresses) as client:
            records = export_records(client)
            applied_indexes = {batch_index for _, batch_index in records}
            complete_count = sum(number <= report["complete_sequence"] for number in sequences)
            assert applied_indexes >= set(range(complete_count))
            assert records == replay_batches(applied_indexes), "a batch is applied in part"
            with pytest.raises(buftree.UnknownOutcomeError):
                client.open_session(_SESSION, resume=True)

            new_index = len(sequences) + 1000
            assert (
                client.submit(_TABLE, encode_batch(new_index)).sequence >= report["next_sequence"]
            )
            expected_records = replay_batches(applied_indexes | {new_index})
            cluster.wait_for_repair()
            for node in cluster.list_processes("node"):  # Every replica has the same records.
                cluster.kill_processes([node])
                cluster.wait_until_down([node])
                assert export_records(client) == expected_records
                cluster.restart_processes()
                cluster.wait_for_repair()
