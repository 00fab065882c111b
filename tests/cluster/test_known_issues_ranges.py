"""Open bugs of the cost of range queries."""

import numpy as np
import pyarrow as pa
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster

import buftree

_RANGE_COUNT = 40_000
_DELETED_KEYS_PER_RANGE = 10
_SCALE_FACTOR = 10


def _get_node_cpu_microseconds(cluster: LocalCluster) -> int:
    return sum(node["counters"]["cpu_microseconds"] for node in cluster.get_processes("node"))


def _measure_microseconds_per_range(cluster: LocalCluster, range_count: int) -> float:
    """Returns the nodes' CPU time for a range with limit 1 that starts among deleted keys."""
    table = f"table{range_count}"
    deleted_count = range_count * _DELETED_KEYS_PER_RANGE
    rows = pa.table({"id": np.arange(deleted_count + 1)})
    ranges = {
        "op": pa.repeat("range", range_count),
        "id": np.random.default_rng(1).integers(0, deleted_count, range_count),
        "end_id": pa.repeat(deleted_count + 1, range_count),
        "limit": pa.repeat(1, range_count),
    }
    with buftree.connect(cluster.directory) as client:
        client.create_table(table, rows.schema, ["id"])
        client.submit(table, rows)
        # The unconfirmed result holds the horizon, so no merge removes the tombstones.
        client.submit(table, pa.table({"op": ["lookup"], "id": [0]}))
        deletes = rows[:deleted_count].append_column("op", pa.repeat("delete", deleted_count))
        client.submit(table, deletes)
        client.execute(table, pa.table({"op": ["lookup"], "id": [0]}))
        start_microseconds = _get_node_cpu_microseconds(cluster)
        sequence = client.submit(table, pa.table(ranges)).sequence
        with client.open_result_stream(table) as stream:
            stream.subscribe(sequence).result(TIMEOUT_SECONDS)
    return (_get_node_cpu_microseconds(cluster) - start_microseconds) / range_count


@pytest.mark.xfail(
    reason="ranges with a limit that do not fit one pass cross the same tombstones in every pass",
    raises=(AssertionError, TimeoutError),
)
def test_cost_of_limited_ranges_over_deleted_keys_is_linear(private_cluster: LocalCluster) -> None:
    private_cluster.start(2, "--memory=64MiB")
    small_cost = _measure_microseconds_per_range(private_cluster, _RANGE_COUNT)
    large_cost = _measure_microseconds_per_range(private_cluster, _SCALE_FACTOR * _RANGE_COUNT)
    assert large_cost <= 2 * small_cost
