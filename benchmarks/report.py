"""Rewrites the tables and the plot of benchmarks/results/README.md from the runs' JSON files."""

import argparse
import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

from benchmarks.caps import PROFILES
from benchmarks.pages import update_page
from benchmarks.runs import Report

_ROOT = Path(__file__).parent.parent
_RATE = "ops_per_second_per_node"
_DELAY = "result_delay_p99_seconds"
_MIXES = ("steady", "growth")
# Ratios compare this system with each of the others.
_SUBJECT = "buftree"


@dataclass(frozen=True, order=True)
class Setting:
    """What the repeated runs of one table row have in common."""

    profile: str
    mix: str
    result_delay_bound_seconds: float
    system: str
    node_count: int


Results = dict[Setting, list[Report]]


def load_results(directory: Path) -> Results:
    """Reads SYSTEM/*.json. Raises ValueError if a run has a mismatch or another table size."""
    results: Results = defaultdict(list)
    table_sizes = set()
    for path in sorted(directory.glob("*/*.json")):
        report = json.loads(path.read_text())
        if report["mismatch_count"] != 0:
            raise ValueError(f"{path} has {report['mismatch_count']} mismatches")
        table_sizes.add(report["record_count"] // report["node_count"])
        setting = Setting(
            report["profile"],
            report["mix"],
            report["result_delay_bound_seconds"],
            path.parent.name,
            report["node_count"],
        )
        results[setting].append(report)
    if len(table_sizes) != 1:
        raise ValueError(f"expected one table size per node in {directory}, found {table_sizes}")
    return dict(sorted(results.items()))


def _get_median(reports: list[Report], field: str) -> float:
    return float(median(report[field] for report in reports))


def _format_rate(reports: list[Report]) -> str:
    rates = sorted(float(f"{report[_RATE]:.3g}") for report in reports)
    text = f"{float(f'{_get_median(reports, _RATE):.3g}'):,.0f}"
    return text if len(rates) == 1 else f"{text} ({rates[0]:,.0f} to {rates[-1]:,.0f})"


def _format_ratio(subject_reports: list[Report], reports: list[Report]) -> str:
    """Returns the ratio of the median rates, and its range over all pairs of runs."""
    ratios = [subject[_RATE] / other[_RATE] for subject in subject_reports for other in reports]
    text = f"{_get_median(subject_reports, _RATE) / _get_median(reports, _RATE):.2f}"
    return text if len(ratios) == 1 else f"{text} ({min(ratios):.2f} to {max(ratios):.2f})"


def _format_misses(reports: list[Report]) -> str:
    counts = {
        "over a bound": sum(not report["is_within_bounds"] for report in reports),
        "rising trend": sum(report.get("is_sustained") is False for report in reports),
    }
    return "".join(f"; {count} {label}" for label, count in counts.items() if count)


def format_table(results: Results) -> str:
    """Returns a Markdown table of medians, with the ranges of the rate and of the ratio."""
    lines = [
        "| Profile, mix | Delay bound | System | Runs | Operations/s per node | Delay p99 "
        f"| Bytes read, written per operation | `{_SUBJECT}` ÷ this |",
        "|---" * 8 + "|",
    ]
    # With several cluster sizes, the largest one is compared.
    subject_runs_by_scenario = {
        (setting.profile, setting.mix, setting.result_delay_bound_seconds): runs
        for setting, runs in results.items()
        if setting.system == _SUBJECT
    }
    for setting, runs in results.items():
        bound_seconds = setting.result_delay_bound_seconds
        subject_runs = subject_runs_by_scenario.get((setting.profile, setting.mix, bound_seconds))
        cells = (
            f"`{setting.profile}`, `{setting.mix}`",
            f"{bound_seconds:g} s",
            setting.system + (f", {setting.node_count} nodes" if setting.node_count > 1 else ""),
            f"{len(runs)}{_format_misses(runs)}",
            _format_rate(runs),
            f"{_get_median(runs, _DELAY):.3g} s",
            f"{_get_median(runs, 'bytes_read_per_operation'):,.0f}, "
            f"{_get_median(runs, 'bytes_written_per_operation'):,.0f}",
            _format_ratio(subject_runs, runs)
            if subject_runs and setting.system != _SUBJECT
            else "",
        )
        lines.append(f"| {' | '.join(cells)} |")
    return "\n".join(lines) + "\n"


def draw_plot(results: Results) -> Figure:
    """Plots every run, and joins the medians of a system's delay bounds."""
    figure = Figure(figsize=(9, 6.5), layout="constrained")
    panels = figure.subplots(len(PROFILES), len(_MIXES), sharex=True, sharey="row")
    systems = sorted({setting.system for setting in results})
    legend_lines = {}
    for profile, row in zip(PROFILES, panels, strict=True):
        for mix, panel in zip(_MIXES, row, strict=True):
            for index, system in enumerate(systems):
                groups = [
                    runs
                    for setting, runs in results.items()
                    if (setting.profile, setting.mix, setting.system) == (profile, mix, system)
                ]
                color, marker = f"C{index}", "osD^vP"[index % 6]
                (legend_lines[system],) = panel.plot(
                    [_get_median(runs, _DELAY) for runs in groups],
                    [_get_median(runs, _RATE) for runs in groups],
                    color=color,
                    marker=marker,
                )
                for run in (run for runs in groups for run in runs):
                    panel.plot(run[_DELAY], run[_RATE], color=color, marker=".", alpha=0.4)
            panel.axvline(PROFILES[profile].result_delay_bound_seconds, color="gray", linestyle=":")
            panel.set(title=f"{profile}, {mix}", xscale="log")
            panel.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
            panel.xaxis.set_minor_formatter(NullFormatter())
            for axis in (panel.xaxis, panel.yaxis):
                axis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
            panel.grid(alpha=0.3)
        row[0].set_ylim(bottom=0)
    figure.supxlabel("Result delay p99 in seconds (dotted: the profile's bound)")
    figure.supylabel("Operations per second per node")
    figure.legend(legend_lines.values(), legend_lines, loc="outside upper center", ncols=4)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.report", description=__doc__)
    parser.add_argument("--results", type=Path, default=_ROOT / "benchmarks" / "results")
    parser.add_argument(
        "--page",
        type=Path,
        default=_ROOT / "benchmarks" / "results" / "README.md",
        help="gets the table between its result markers; the plot goes beside it, as .svg",
    )
    arguments = parser.parse_args()
    try:
        results = load_results(arguments.results)
        table = format_table(results)
        update_page(arguments.page, table, draw_plot(results))
    except ValueError as error:
        parser.error(str(error))
    print(table, end="")


if __name__ == "__main__":
    main()
