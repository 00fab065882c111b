"""Derives from a recording what the machines and nodes spent a window of time on."""

import math
from collections import Counter

from benchmarks.phase_times import Phase, compute_quantile
from benchmarks.recordings import Machine, Node, Recording, Window

_ROLES = ("node", "gateway", "bench", "coordinator", "etcd")
# A last machine is slower if it has lost this much more of its time than the median one.
_MIN_EXCESS_STOLEN_FRACTION = 0.1
# It is slower, or has more work, from this multiple of the median's CPU time per byte, or bytes.
_MIN_EXCESS_FACTOR = 1.2


def _divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator > 0 else math.nan


def _sum_processes(machine: Machine, window: Window, name: str, *roles: str) -> float:
    return sum(
        series.get_increase(window)
        for (role, _, series_name), series in machine.processes.items()
        if role in roles and series_name == name
    )


def compute_machine_shares(machine: Machine, window: Window) -> dict[str, float]:
    """Returns fractions of all its cores' time, and for each role it has, fractions of one core."""
    cpu = {name: series.get_increase(window) for name, series in machine.cpu.items()}
    total = sum(cpu.values())
    if total <= 0:
        return {}
    own_seconds = sum(_sum_processes(machine, window, name, *_ROLES) for name in ("user", "kernel"))
    shares = {
        "Machine: computing": cpu["user"] / total,
        "Machine: kernel (sending, disk calls)": cpu["kernel"] / total,
        "Machine: stolen": cpu["stolen"] / total,
        "Machine: idle": cpu["idle"] / total,
        "Machine: other programs, within the first two": (
            max(cpu["user"] + cpu["kernel"] - own_seconds, 0) / total
        ),
    }
    for role in _ROLES[1:]:
        seconds = sum(_sum_processes(machine, window, name, role) for name in ("user", "kernel"))
        if seconds > 0:
            wait_seconds = _sum_processes(machine, window, "run_queue", role)
            shares[f"`{role}` processes: running"] = seconds / window.seconds
            shares[f"`{role}` processes: waiting for a core"] = wait_seconds / window.seconds
    return shares


def compute_node_shares(node: Node, machine: Machine, window: Window) -> dict[str, float]:
    """Returns fractions of the window. Those of CPU time are sums over the node's threads."""

    def get_counter_share(name: str) -> float:
        return node.series[f"{name}_microseconds"].get_increase(window) / 1e6 / window.seconds

    def get_process_share(name: str) -> float:
        keys = [
            ("node", pid, name) for pid in node.pids if ("node", pid, name) in machine.processes
        ]
        seconds = sum(machine.processes[key].get_increase(window) for key in keys)
        return seconds / window.seconds if keys else math.nan

    def get_read_share(purpose: str) -> float:
        read_bytes = node.series[f"{purpose}_read_bytes"].get_increase(window)
        return _divide(read_bytes, node.series["read_bytes"].get_increase(window))

    round_share, tree_share = get_counter_share("round_busy"), get_counter_share("tree_wait")
    return {
        "Node: computing": get_process_share("user"),
        "Node: kernel (sending, disk calls)": get_process_share("kernel"),
        "Node: waiting for a core": get_process_share("run_queue"),
        "Disk: reading": get_counter_share("read_busy"),
        "Disk: writing": get_counter_share("write_busy"),
        "Disk: log, of the bytes read": get_read_share("log"),
        "Disk: spooled results, of the bytes read": get_read_share("result_spool"),
        "Rounds: waiting for the next round": 1 - round_share,
        "Rounds: fetching and inserting": round_share - tree_share,
        "Rounds: waiting for the tree": tree_share,
        "Tree: without credit for updates": get_counter_share("credit_wait"),
        "Sweep: waiting for delivery": get_counter_share("result_wait"),
    }


def compute_commit_waits(recording: Recording, window: Window) -> dict[str, float]:
    """Returns the fraction of the status documents that name each reason."""
    reasons = Counter(
        status["commit_wait_reason"]
        for status in recording.statuses
        if window.contains(status["unix_time"])
    )
    return {key: count / reasons.total() for key, count in reasons.items() if key != "none"}


def explain_last_machines(
    recording: Recording, phase: Phase, machine_count: int
) -> dict[str, tuple[str, list[float]]]:
    """Returns the likely cause for each of the last machines, and the evidence.

    That is its stolen time, its nodes' mean waits for a core and for the tree, and relative to the
    median machine, their work and their CPU time per applied or exported byte.
    """
    window = phase.window
    nodes_by_host: dict[str, list[Node]] = {}
    for node in recording.nodes.values():
        nodes_by_host.setdefault(node.host, []).append(node)

    def sum_counter(host: str, name: str) -> float:
        return sum(node.series[name].get_increase(window) for node in nodes_by_host[host])

    def find_median(values: dict[str, float]) -> float:
        return compute_quantile((value for value in values.values() if not math.isnan(value)), 0.5)

    cost_counter = (
        "export_read_bytes" if phase.work_counter == "export_read_bytes" else "applied_bytes"
    )
    stolen, work, cost = {}, {}, {}
    for host in nodes_by_host:
        shares = compute_machine_shares(recording.get_machine(host), window)
        stolen[host] = shares.get("Machine: stolen", math.nan)
        work[host] = sum_counter(host, phase.work_counter)
        cost[host] = _divide(sum_counter(host, "cpu_microseconds"), sum_counter(host, cost_counter))

    explanations = {}
    for host in [name for name in phase.last_machines if name in nodes_by_host][:machine_count]:
        nodes = nodes_by_host[host]
        node_shares = [compute_node_shares(n, recording.get_machine(host), window) for n in nodes]
        waits = [
            sum(shares[name] for shares in node_shares) / len(nodes)
            for name in ("Node: waiting for a core", "Rounds: waiting for the tree")
        ]
        work_factor = _divide(work[host], find_median(work))
        cost_factor = _divide(cost[host], find_median(cost))
        causes = {
            "a fault": any(window.contains(time) for node in nodes for time in node.fault_times),
            "a slower machine": cost_factor >= _MIN_EXCESS_FACTOR
            or stolen[host] >= find_median(stolen) + _MIN_EXCESS_STOLEN_FRACTION,
            "more work": work_factor >= _MIN_EXCESS_FACTOR,
        }
        cause = ", ".join(name for name, applies in causes.items() if applies)
        explanations[host] = (
            cause or "none of its own",
            [stolen[host], *waits, work_factor, cost_factor],
        )
    return explanations
