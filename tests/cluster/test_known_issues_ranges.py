"""Open bugs of the cost of range queries."""

import time

import numpy as np
import pyarrow as pa
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster

import buftree

_RANGE_COUNT = 20_000
_SCALE_FACTOR = 5
# Longer than the interval between two reports of a node's counters.
_REPORT_DELAY_SECONDS = 1


def _get_node_cpu_microseconds(cluster: LocalCluster) -> int:
    time.sleep(_REPORT_DELAY_SECONDS)
    return sum(cluster.get_node_counters("cpu_microseconds"))


def _measure_microseconds_per_range(cluster: LocalCluster, range_count: int) -> float:
    """Returns the nodes' CPU time for deleting a table's first key and reading the next one."""
    table = f"table{range_count}"
    rows = pa.table({"id": np.arange(range_count + 1)})
    is_delete = np.arange(2 * range_count) % 2 == 0
    operations = {
        "op": np.where(is_delete, "delete", "range"),
        "id": pa.array(np.arange(2 * range_count) // 2, mask=~is_delete),
        "limit": pa.array(np.ones(2 * range_count, np.int64), mask=is_delete),
    }
    with buftree.connect(cluster.directory) as client:
        client.create_table(table, rows.schema, ["id"])
        client.submit(table, rows)
        start_microseconds = _get_node_cpu_microseconds(cluster)
        sequence = client.submit(table, pa.table(operations)).sequence
        with client.open_result_stream(table) as stream:
            stream.subscribe(sequence).result(TIMEOUT_SECONDS)
    return (_get_node_cpu_microseconds(cluster) - start_microseconds) / range_count


@pytest.mark.xfail(
    reason="ranges with a limit that alternate with deletes cross the same tombstones in each pass",
    raises=(AssertionError, TimeoutError),
)
def test_cost_of_limited_ranges_between_deletes_is_linear(private_cluster: LocalCluster) -> None:
    private_cluster.start(2, "--memory=64MiB")
    small_cost = _measure_microseconds_per_range(private_cluster, _RANGE_COUNT)
    large_cost = _measure_microseconds_per_range(private_cluster, _SCALE_FACTOR * _RANGE_COUNT)
    assert large_cost <= 2 * small_cost
