"""Prints where the time of a recorded run went, as Markdown; see docs/internals/benchmarks.md."""

import argparse
import csv
import math
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from benchmarks.phase_times import (
    FINISH_QUANTILES,
    LIMIT_BYTES_PER_OPERATION,
    LIMIT_CPU_SECONDS_PER_OPERATION,
    Phase,
    compute_quantile,
    list_batches,
    measure_batches,
    measure_export,
    measure_load,
    measure_rounds,
)
from benchmarks.recordings import Document, Recording, Window, read_recording
from benchmarks.time_shares import (
    compute_commit_waits,
    compute_machine_shares,
    compute_node_shares,
    explain_last_machines,
)

_LAST_MACHINE_COUNT = 2
_LIMITS = """\
The limits use the whole disk cap of every node, {bandwidth_mib:g} MiB/s in each direction.
The load writes each stored byte of both copies once. The sweep and the export read one copy once.
An operation of the flood reads {operation_bytes:.0f} bytes, and writes as many. A round needs no
disk: each of its operations takes {operation_nanoseconds:.0f} ns, on all cores of the nodes.
"""


def _format_number(value: float | None, number_format: str = ",.3g") -> str:
    if value is None or math.isnan(value):
        return "-"
    if math.isinf(value):
        return "never"
    return format(value, ",.0f" if number_format == ",.3g" and value >= 100 else number_format)


def _format_table(header: Iterable[str], rows: Iterable[Iterable[str]]) -> str:
    names = list(header)
    return "".join(f"| {' | '.join(row)} |\n" for row in (names, ["---"] * len(names), *rows))


def format_phases(phases: list[Phase]) -> str:
    rows = []
    for phase in phases:
        requests = (compute_quantile(phase.request_times, quantile) for quantile in (0.5, 0.99))
        values = (phase.limit, *phase.finish_times, *requests)
        rows.append([phase.name, *map(_format_number, values)])
    header = ("Seconds", "Limit", "Half", "90%", "Last", "Request p50", "Request p99")
    return _format_table(header, rows)


def format_rates(recording: Recording, steps: list[tuple[float, Window]], bandwidth: float) -> str:
    batches = [batch for client in recording.clients.values() for batch in list_batches(client)]
    batch_size = next(iter(recording.clients.values()))["batch_size"]
    node_count = len(recording.nodes)
    rows = []
    for rate, window in steps:
        row = [rate / node_count, bandwidth / LIMIT_BYTES_PER_OPERATION]
        for index in (1, 2):
            batch_count = sum(window.contains(batch[index]) for batch in batches)
            row.append(batch_count * batch_size / window.seconds / node_count)
        for index in (1, 2):
            delays = [batch[index] - batch[0] for batch in batches if window.contains(batch[0])]
            row.extend(compute_quantile(delays, quantile) for quantile in (0.5, 0.99))
        waits = compute_commit_waits(recording, window)
        reasons = ", ".join(f"{reason} {share:.0%}" for reason, share in waits.items())
        window_text = f"{window.begin:.0f} {window.end:.0f}"
        rows.append([*map(_format_number, row), reasons or "-", window_text])
    header = (
        *("Offered per node and second", "Limit", "Acknowledged", "Completed"),
        *("Acknowledgement p50, s", "p99", "Result p50, s", "p99", "Commits waited for", "Window"),
    )
    return _format_table(header, rows)


def format_shares(recording: Recording, windows: dict[str, Window]) -> str:
    values: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for column, window in windows.items():
        waits = compute_commit_waits(recording, window)
        for shares in (
            *(compute_machine_shares(machine, window) for machine in recording.machines.values()),
            *(
                compute_node_shares(node, recording.get_machine(node.host), window)
                for node in recording.nodes.values()
            ),
            {f"Commits: waiting for `{reason}`": share for reason, share in waits.items()},
        ):
            for name, share in shares.items():
                if not math.isnan(share):
                    values[name][column].append(100 * share)

    def format_cell(shares: list[float]) -> str:
        quantiles = FINISH_QUANTILES if len(shares) > 1 else (1.0,)
        return " / ".join(_format_number(compute_quantile(shares, q), "z.0f") for q in quantiles)

    rows = ([name, *(format_cell(row[key]) for key in windows)] for name, row in values.items())
    columns = (f"{name}, {window.seconds:.0f} s" for name, window in windows.items())
    return _format_table(("Percent: median / 90th percentile / largest", *columns), rows)


def format_last_machines(recording: Recording, phases: list[Phase]) -> str:
    formats = (".0%", ".0%", ".0%", ".2f", ".2f")
    rows = [
        [phase.name, host, cause, *map(_format_number, evidence, formats)]
        for phase in phases
        for host, (cause, evidence) in explain_last_machines(
            recording, phase, _LAST_MACHINE_COUNT
        ).items()
    ]
    header = (
        *("Phase", "Last machine", "Likely cause", "Stolen", "Waiting for a core"),
        *("Waiting for the tree", "Work over the median", "CPU per byte over the median"),
    )
    return _format_table(header, rows)


def write_node_shares(recording: Recording, windows: dict[str, Window], path: Path) -> None:
    rows = [
        {"phase": name, "node": node_id, "host": node.host}
        | compute_node_shares(node, recording.get_machine(node.host), window)
        | compute_machine_shares(recording.get_machine(node.host), window)
        for name, window in windows.items()
        for node_id, node in recording.nodes.items()
    ]
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(dict.fromkeys(key for row in rows for key in row)))
        writer.writeheader()
        writer.writerows(rows)


def _end_at_90_percent(phase: Phase) -> Window:
    begin, seconds = phase.window.begin, phase.finish_times[1]
    return Window(begin, begin + seconds) if seconds > 0 else phase.window


def format_report(
    recording: Recording,
    bandwidth: float,
    flood_window: Window | None = None,
    node_path: Path | None = None,
) -> str:
    """`bandwidth` is in bytes per node and second. `flood_window` replaces the measurement."""
    leader: Document = next(iter(recording.clients.values()), {"phases": {}, "steps": []})
    recorded = {name: Window(*window) for name, window in leader["phases"].items()}
    phases: list[Phase] = []
    windows = {}
    if "load" in recorded:
        window = Window(recorded["load"].begin, recorded.get("drain", recorded["load"]).end)
        phases += measure_load(recording, window, bandwidth)
        windows["Load"] = _end_at_90_percent(phases[1])
    if flood_window := flood_window or recorded.get("measure"):
        commit, *results = measure_batches(recording, flood_window, bandwidth)
        phases += [commit, *measure_rounds(recording, flood_window), *results]
        windows["Flood"] = flood_window
    if "export" in recorded:
        phases += measure_export(recording, recorded["export"], bandwidth)
        windows["Export"] = _end_at_90_percent(phases[-1])
    if node_path:
        write_node_shares(recording, windows, node_path)
    # The second half of each step has its rates.
    steps = [
        (step["rate"], Window(sum(step["window"]) / 2, step["window"][1]))
        for step in leader["steps"]
    ]
    sections = [
        f"{len(recording.nodes):,} nodes; samples of {len(recording.machines):,} machines and "
        f"timings of {len(recording.clients):,} clients.\n",
        *([format_rates(recording, steps, bandwidth)] if steps else []),
        format_phases(phases),
        _LIMITS.format(
            bandwidth_mib=bandwidth / 2**20,
            operation_bytes=LIMIT_BYTES_PER_OPERATION,
            operation_nanoseconds=1e9 * LIMIT_CPU_SECONDS_PER_OPERATION,
        ),
        format_shares(recording, windows),
        format_last_machines(recording, phases),
    ]
    return "\n".join(sections)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.time_table", description=__doc__)
    parser.add_argument("flood", help="the NAME of the flood")
    parser.add_argument("directories", type=Path, nargs="+", help="the machines' output")
    parser.add_argument("--bandwidth-mib", type=float, required=True, help="the cap of each node")
    parser.add_argument(
        "--window", type=float, nargs=2, help="Unix times that replace those of the measurement"
    )
    parser.add_argument("--node-shares", type=Path, help="gets the shares of every node, as CSV")
    arguments = parser.parse_args()
    recording = read_recording(arguments.directories, arguments.flood)
    if not recording.nodes:
        parser.error("the directories have no status*.jsonl.gz with nodes")
    if not recording.clients and not arguments.window:
        parser.error(f"the directories have no {arguments.flood}.timings.json; pass --window")
    window = Window(*arguments.window) if arguments.window else None
    bandwidth = arguments.bandwidth_mib * 2**20
    print(format_report(recording, bandwidth, window, arguments.node_shares), end="")


if __name__ == "__main__":
    main()
