"""Derives from a recording when each machine finished each phase, and the hardware's limit."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from benchmarks.recordings import Document, Node, Recording, Window

# Half of the machines, 90% and the last one.
FINISH_QUANTILES = (0.5, 0.9, 1.0)
# A node has finished a phase once a counter has this fraction of its increase.
_FINISHED_FRACTION = 0.99
# The least that an operation of `steady` reads, and writes: a cap of 32 MiB/s allows 297,000
# operations/s; see docs/performance.md.
LIMIT_BYTES_PER_OPERATION = (32 << 20) / 297_000
# The least server CPU time of such an operation, calculated from the times of copies, sorts,
# merges, sockets and disk requests on one core.
LIMIT_CPU_SECONDS_PER_OPERATION = 365e-9


@dataclass
class Phase:
    """All times are in seconds, and infinite for what never finished."""

    name: str
    window: Window
    # By FINISH_QUANTILES.
    finish_times: list[float]
    # The last first.
    last_machines: list[str]
    # The node counter that measures a machine's work in this phase.
    work_counter: str
    request_times: list[float] = field(default_factory=list)
    limit: float | None = None


def compute_quantile(values: Iterable[float], quantile: float) -> float:
    """Uses the nearest rank. Returns NaN for no values."""
    ordered = sorted(values)
    return ordered[max(math.ceil(quantile * len(ordered)) - 1, 0)] if ordered else math.nan


def list_batches(client: Document) -> list[tuple[float, float, float]]:
    """Returns the scheduled, acknowledged and completed time of each batch of the flood."""
    return [
        (scheduled, acknowledged or math.inf, completed or math.inf)
        for scheduled, acknowledged, completed in client["flood_batches"]
    ]


def _make_phase(name: str, window: Window, times: dict[str, float], work_counter: str) -> Phase:
    finish_times = [compute_quantile(times.values(), quantile) for quantile in FINISH_QUANTILES]
    last_machines = sorted(times, key=times.__getitem__, reverse=True)
    return Phase(name, window, finish_times, last_machines, work_counter)


def _make_repeated_phase(
    name: str, window: Window, repetitions: list[dict[str, float]], work_counter: str
) -> Phase:
    """Has the median repetition's times, and the machines that were last most often."""
    phases = [_make_phase(name, window, times, work_counter) for times in repetitions if times]
    finish_times = [
        compute_quantile((phase.finish_times[index] for phase in phases), 0.5)
        for index in range(len(FINISH_QUANTILES))
    ]
    last_counts = Counter(phase.last_machines[0] for phase in phases)
    last_machines = [machine for machine, _ in last_counts.most_common()]
    return Phase(name, window, finish_times, last_machines, work_counter)


def _find_slowest_nodes(
    recording: Recording, get_time: Callable[[Node], float | None]
) -> dict[str, float]:
    """Returns the largest time of each machine's nodes. Nodes without one do not count."""
    times: dict[str, float] = defaultdict(float)
    for node in recording.nodes.values():
        if (time := get_time(node)) is not None:
            times[node.host] = max(times[node.host], time)
    return times


def _make_counter_phase(recording: Recording, name: str, window: Window, counter: str) -> Phase:
    def get_time(node: Node) -> float | None:
        series = node.series[counter]
        increase = series.get_increase(window)
        target = series.get_value(window.begin) + _FINISHED_FRACTION * increase
        return series.find_time(target) - window.begin if increase > 0 else None

    return _make_phase(name, window, _find_slowest_nodes(recording, get_time), counter)


def _make_client_phase(
    name: str, window: Window, requests: dict[str, list[list[float]]], work_counter: str
) -> Phase:
    times = {key: max(end for _, end in own) - window.begin for key, own in requests.items() if own}
    phase = _make_phase(name, window, times, work_counter)
    phase.request_times = [end - begin for own in requests.values() for begin, end in own]
    return phase


def _compute_mean(recording: Recording, gauge: str, time: float) -> float:
    total = sum(node.series[gauge].get_value(time) for node in recording.nodes.values())
    return total / len(recording.nodes)


def measure_load(recording: Recording, window: Window, bandwidth: float) -> list[Phase]:
    """`window` includes the drain."""
    requests = {key: client["load_batches"] for key, client in recording.clients.items()}
    phases = [
        _make_client_phase("Load: acknowledged", window, requests, "applied_bytes"),
        _make_counter_phase(recording, "Load: applied", window, "applied_bytes"),
        _make_counter_phase(recording, "Load: written", window, "written_bytes"),
    ]
    for phase in phases:
        phase.limit = _compute_mean(recording, "stored_bytes", window.end) / bandwidth
    return phases


def measure_export(recording: Recording, window: Window, bandwidth: float) -> list[Phase]:
    # A single client exports to Parquet, and has no times of endpoints.
    requests = {key: client["export_endpoints"] for key, client in recording.clients.items()}
    if len(requests) == 1:
        requests = {key: own or [list(window)] for key, own in requests.items()}
    phases = [
        _make_counter_phase(recording, "Export: read", window, "export_read_bytes"),
        _make_client_phase("Export: received", window, requests, "export_read_bytes"),
    ]
    for phase in phases:
        phase.limit = _compute_mean(recording, "queried_bytes", window.begin) / bandwidth
    return phases


def _count_rounds(
    recording: Recording, window: Window, get_counts: Callable[[Document], dict[str, int]]
) -> Counter[int]:
    """Returns the increase of a histogram of `status`, which each term starts anew."""
    counts: Counter[int] = Counter()
    for earlier, later in zip(recording.statuses, recording.statuses[1:], strict=False):
        if window.contains(later["unix_time"]):
            base = get_counts(earlier) if earlier["term"] == later["term"] else {}
            counts.update({int(key): n - base.get(key, 0) for key, n in get_counts(later).items()})
    return +counts


def measure_rounds(recording: Recording, window: Window) -> list[Phase]:
    def make_mean_phase(name: str, total: str, count: str | None, work_counter: str) -> Phase:
        def get_time(node: Node) -> float | None:
            divisor = node.series[count].get_increase(window) if count else round_count
            return node.series[total].get_increase(window) / 1e6 / divisor if divisor else None

        return _make_phase(name, window, _find_slowest_nodes(recording, get_time), work_counter)

    def list_times(get_counts: Callable[[Document], dict[str, int]]) -> list[float]:
        return [bound / 1e6 for bound in _count_rounds(recording, window, get_counts).elements()]

    def find_median(percent: str) -> float:
        name = "round_counts_by_applied_percent"
        times = list_times(lambda status: status.get(name, {}).get(percent, {}))
        return compute_quantile(times, 0.5)

    round_count = recording.get_series("closed_round").get_increase(window)
    operation_count = recording.get_series("operation_count").get_increase(window)
    last_counts = _count_rounds(recording, window, lambda s: s.get("round_counts_by_last_node", {}))
    last_hosts = Counter(recording.nodes[node].host for node in last_counts.elements())
    whole_round = Phase(
        "Round: applied",
        window,
        [find_median(percent) for percent in ("50", "90", "100")],
        [host for host, _ in last_hosts.most_common()],
        "applied_bytes",
        list_times(lambda status: status["round_counts_by_microseconds"]),
    )
    machines = {recording.get_machine(node.host) for node in recording.nodes.values()}
    core_seconds = sum(
        series.get_increase(window) for machine in machines for series in machine.cpu.values()
    )
    if round_count and core_seconds:
        round_cpu_seconds = operation_count / round_count * LIMIT_CPU_SECONDS_PER_OPERATION
        whole_round.limit = round_cpu_seconds / (core_seconds / window.seconds)
    relay, node = "Superstep 1: a relay's fetch", "Superstep 2: a node's fetch"
    return [
        make_mean_phase(relay, "relay_fetch_microseconds", "relay_fetch_count", "relayed_bytes"),
        make_mean_phase(node, "slice_fetch_microseconds", "slice_fetch_count", "applied_bytes"),
        make_mean_phase(
            "Superstep 3: a round's wait for the tree",
            "tree_wait_microseconds",
            None,
            "written_bytes",
        ),
        whole_round,
    ]


def measure_batches(recording: Recording, window: Window, bandwidth: float) -> list[Phase]:
    """Returns the commit, and how long the batches committed by each status took afterwards."""
    batches = {key: list_batches(client) for key, client in recording.clients.items()}
    measured = {key: [b for b in own if window.contains(b[0])] for key, own in batches.items()}
    ack_times = {key: [b[1] - b[0] for b in own] for key, own in measured.items() if own}
    medians = {key: compute_quantile(own, 0.5) for key, own in ack_times.items()}
    commit = _make_phase("Commit", window, medians, "applied_bytes")
    commit.request_times = [time for own in ack_times.values() for time in own]

    def find_answer_times(status: Document) -> dict[str, float]:
        planned_time = planned_sequences.find_time(status["sequence"])
        if planned_time == math.inf:
            return {}
        round_number = math.ceil(planned_rounds.get_value(max(planned_time, status["unix_time"])))
        return _find_slowest_nodes(
            recording,
            lambda node: (
                node.series["answered_round"].find_time(round_number) - status["unix_time"]
            ),
        )

    def find_delivery_times(time: float) -> dict[str, float]:
        return {
            key: max([time, *(batch[2] for batch in own if batch[1] <= time)]) - time
            for key, own in batches.items()
        }

    planned_sequences = recording.get_series("planned_sequence")
    planned_rounds = recording.get_series("planned_round")
    statuses = [status for status in recording.statuses if window.contains(status["unix_time"])]
    answer_times = [find_answer_times(status) for status in statuses]
    sweep = _make_repeated_phase("Sweep: answered", window, answer_times, "sweep_read_bytes")
    sweep.request_times = [
        node.series["sweep_cycle_microseconds"].get_value(status["unix_time"]) / 1e6
        for node in recording.nodes.values()
        for status in statuses
    ]
    delivery_times = [find_delivery_times(status["unix_time"]) for status in statuses]
    delivery = _make_repeated_phase("Results: delivered", window, delivery_times, "sent_bytes")
    delivery.request_times = [batch[2] - batch[0] for own in measured.values() for batch in own]
    sweep.limit = delivery.limit = _compute_mean(recording, "queried_bytes", window.end) / bandwidth
    return [commit, sweep, delivery]
