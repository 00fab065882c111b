"""Rewrites the table and the plot of docs/performance.md from one flood report per size."""

import argparse
import json
from collections.abc import Callable
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator

from benchmarks.pages import update_page
from benchmarks.runs import Report

_ROOT = Path(__file__).parent.parent
_MIB = 1 << 20

# Each row of the table: its number format, and how it follows from a report.
_ROWS: dict[str, tuple[str, Callable[[Report], float]]] = {
    "Offered per node": (",.0f", lambda r: r["offered_ops_per_second"] / r["node_count"]),
    "Flood, operations/s per node": (",.0f", lambda r: r["ops_per_second_per_node"]),
    "Operations per server CPU-second": (",.0f", lambda r: r["operations_per_cpu_second"]),
    "Acknowledgement p99, s": (".2f", lambda r: r["ack_p99_seconds"]),
    "Result delay p99, s": (".0f", lambda r: r["result_delay_p99_seconds"]),
    "Round p50, s": (".2f", lambda r: r["round_p50_seconds"]),
    "Round p99, s": (".2f", lambda r: r["round_p99_seconds"]),
    "Bytes sent per operation": (",.0f", lambda r: r["bytes_sent_per_operation"]),
    "Bytes written per operation": (",.0f", lambda r: r["bytes_written_per_operation"]),
    "Connections per node": (
        ",.0f",
        lambda r: r["load_by_role"]["node"]["connection_count"]["mean"],
    ),
    "Active coordinator, cores": (
        ".2f",
        lambda r: r["load_by_role"]["coordinator"]["cpu_cores"]["max"],
    ),
    "etcd writes per second": (".0f", lambda r: r["control_log_entries_per_second"]),
    "Peak memory of any process, MiB": (".0f", lambda r: r["peak_memory_bytes"] / _MIB),
}
_PLOTTED_ROWS = (
    "Flood, operations/s per node",
    "Operations per server CPU-second",
    "Result delay p99, s",
    "Connections per node",
)


def format_table(reports: list[Report]) -> str:
    rows = [["Nodes", *(f"{report['node_count']:,}" for report in reports)]]
    rows.append(["---"] * len(rows[0]))
    for label, (number_format, get_value) in _ROWS.items():
        rows.append([label, *(format(get_value(report), number_format) for report in reports)])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def draw_plot(reports: list[Report]) -> Figure:
    figure = Figure(figsize=(9, 5.5), layout="constrained")
    node_counts = [report["node_count"] for report in reports]
    for label, panel in zip(_PLOTTED_ROWS, figure.subplots(2, 2).flat, strict=True):
        values = [_ROWS[label][1](report) for report in reports]
        panel.plot(node_counts, values, marker="o")
        panel.set(title=label, xscale="log", ylim=(0, 1.1 * max(values)))
        panel.set_xticks(node_counts, [f"{count:,}" for count in node_counts])
        panel.xaxis.set_minor_locator(NullLocator())
        panel.grid(alpha=0.3)
    figure.supxlabel("Nodes")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.scaling", description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+", help="the output of `bench flood --json`")
    parser.add_argument("--page", type=Path, default=_ROOT / "docs" / "performance.md")
    arguments = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in arguments.reports]
    reports.sort(key=lambda report: report["node_count"])
    if any(report["mismatch_count"] != 0 for report in reports):
        parser.error("a report has mismatches")
    table = format_table(reports)
    update_page(arguments.page, table, draw_plot(reports))
    print(table, end="")


if __name__ == "__main__":
    main()
