"""Derives a run's figures from the timeline of `bench flood`, which has one record per second."""

import numpy as np
import numpy.typing as npt

from benchmarks.failures.cluster import Document

_Series = npt.NDArray[np.float64]


def _get_series(timeline: list[Document], name: str) -> _Series:
    return np.array([second.get(name, 0) for second in timeline], dtype=np.float64)


def compute_delays_after_ack(acknowledged_counts: _Series, completed_counts: _Series) -> _Series:
    """Returns, for each second, the age of the oldest acknowledged operation without a result.

    Assumes that batches complete in the order of their acknowledgements.
    """
    oldest_seconds = np.searchsorted(
        acknowledged_counts.cumsum(), completed_counts.cumsum() - completed_counts, side="right"
    )
    return np.maximum(np.arange(len(oldest_seconds), dtype=np.float64) - oldest_seconds, 0)


def _find_end_of_excess(delays: _Series, bound_seconds: float) -> int:
    return int(np.flatnonzero(delays > bound_seconds).max(initial=-1)) + 1


def summarize_timeline(timeline: list[Document], rate: float, bound_seconds: float) -> Document:
    """Times count from the fault. Percentages are of `rate`, during the measurement."""
    is_measured = np.array([second["phase"] == "measure" for second in timeline])
    fault_index = int(is_measured.argmax())
    acknowledged_counts = _get_series(timeline, "acknowledged_operation_count")
    completed_counts = _get_series(timeline, "completed_operation_count")
    delays_after_ack = compute_delays_after_ack(acknowledged_counts, completed_counts)[fault_index:]
    after_fault = timeline[fault_index:]
    ack_delays = _get_series(after_fault, "max_ack_seconds")
    result_delays = _get_series(after_fault, "max_result_delay_seconds")
    disk_bytes = _get_series(timeline, "tree_disk_bytes") + _get_series(timeline, "log_disk_bytes")
    bound_count = max(round(is_measured.sum() / bound_seconds), 1)

    def compute_percent(counts: _Series) -> int:
        return round(100 * float(counts.mean()) / rate)

    return {
        "acknowledged_percent": compute_percent(acknowledged_counts[is_measured]),
        "acknowledged_percent_by_bound": [
            compute_percent(counts)
            for counts in np.array_split(acknowledged_counts[is_measured], bound_count)
        ],
        "completed_percent": compute_percent(completed_counts[is_measured]),
        "max_ack_seconds": round(ack_delays.max(), 1),
        "max_result_seconds": round(result_delays.max(), 1),
        "max_result_seconds_after_ack": delays_after_ack.max(),
        "max_result_seconds_after_ack_by_bound": [
            int(delays.max())
            for delays in np.array_split(delays_after_ack[: is_measured.sum()], bound_count)
        ],
        "late_acks_end_second": _find_end_of_excess(ack_delays, 1),
        "late_results_end_second": _find_end_of_excess(delays_after_ack, bound_seconds),
        "repair_end_second": _find_end_of_excess(
            _get_series(after_fault, "underreplicated_shard_count"), 0
        ),
        "peak_disk_bytes_before_fault": int(disk_bytes[:fault_index].max()),
        "peak_disk_bytes": int(disk_bytes.max()),
    }
