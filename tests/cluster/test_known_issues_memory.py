"""Open bugs of the servers' memory."""

import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import numpy as np
import pyarrow as pa
import pytest
from local_cluster import MIB, TIMEOUT_SECONDS, LocalCluster

import buftree

_MEMORY_MIB = 64
_KEY_COUNT = 1_000_000
_BATCH_ROW_COUNT = 200_000
_RANGE_KEY_COUNT = 60_000
_PAUSE_COUNT = 6
# Longer than the default --node-timeout.
_PAUSE_SECONDS = 4
_SECONDS_BETWEEN_PAUSES = 6


def _insert_rows(client: buftree.Client, random: np.random.Generator) -> None:
    values = np.frombuffer(random.bytes(100 * _BATCH_ROW_COUNT).hex().encode(), "S200")
    keys = random.integers(0, _KEY_COUNT, _BATCH_ROW_COUNT)
    client.submit("records", pa.table({"k": keys, "v": pa.array(values).cast(pa.string())}))


def _read_ranges(client: buftree.Client, random: np.random.Generator) -> None:
    keys = random.integers(0, _KEY_COUNT - _RANGE_KEY_COUNT, 8)
    ranges = {"op": ["range"] * len(keys), "k": keys, "end_k": keys + _RANGE_KEY_COUNT}
    client.execute("records", pa.table(ranges))


def _read_export(client: buftree.Client, _random: np.random.Generator) -> None:
    with client.open_export("records") as export:
        for _ in export.open_reader():
            pass


@pytest.mark.xfail(
    reason="under faults, a node with a small --memory and many --threads can exceed its memory",
    raises=(AssertionError, buftree.BuftreeError),
)
def test_nodes_with_many_threads_stay_within_small_memory(private_cluster: LocalCluster) -> None:
    cluster = private_cluster
    cluster.start(
        3, f"--memory={_MEMORY_MIB}MiB", "--threads=8", "--replication-factor=3", "--secure"
    )
    is_stopped = Event()

    def repeat_call(call: Callable[[buftree.Client, np.random.Generator], None], seed: int) -> None:
        random = np.random.default_rng(seed)
        while not is_stopped.is_set():
            call(client, random)

    calls = [_insert_rows] * 2 + [_read_ranges] * 3 + [_read_export] * 4
    pids = [node["pid"] for node in cluster.get_processes("node")]
    with (
        buftree.connect(cluster.directory, retry_timeout=TIMEOUT_SECONDS) as client,
        ThreadPoolExecutor(len(calls)) as executor,
    ):
        client.create_table("records", pa.schema({"k": pa.int64(), "v": pa.string()}), ["k"])
        futures = [executor.submit(repeat_call, call, seed) for seed, call in enumerate(calls)]
        try:
            for pid in itertools.islice(itertools.cycle(pids), _PAUSE_COUNT):
                with cluster.pause_process(pid):
                    time.sleep(_PAUSE_SECONDS)
                time.sleep(_SECONDS_BETWEEN_PAUSES)
                assert max(cluster.get_node_counters("peak_memory_bytes")) <= _MEMORY_MIB * MIB
        finally:
            is_stopped.set()
    for future in futures:
        future.result()
