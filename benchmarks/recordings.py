"""Reads what `scale-run` and `standard-run` record, as series over Unix time."""

import gzip
import json
import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Document = dict[str, Any]

_CUMULATIVE_SUFFIXES = ("_busy_microseconds", "_wait_microseconds", "_fetch_microseconds")
_CUMULATIVE_NAMES = {
    *("applied_bytes", "relayed_bytes", "sent_bytes", "read_bytes", "written_bytes"),
    *("log_read_bytes", "sweep_read_bytes", "export_read_bytes", "result_spool_read_bytes"),
    *("slice_fetch_count", "relay_fetch_count", "cpu_microseconds"),
}
_GAUGE_NAMES = ("stored_bytes", "queried_bytes", "answered_round", "sweep_cycle_microseconds")
PROCESS_TIMES = ("user", "kernel", "run_queue")


class Window(NamedTuple):
    begin: float
    end: float

    @property
    def seconds(self) -> float:
        return self.end - self.begin

    def contains(self, time: float) -> bool:
        return self.begin <= time < self.end


@dataclass
class Series:
    """Is linear between its samples, constant outside of them, and 0 without any."""

    times: list[float] = field(default_factory=list)
    values: list[float] = field(default_factory=list)

    def add_sample(self, time: float, value: float) -> None:
        self.times.append(time)
        self.values.append(value)

    def get_value(self, time: float) -> float:
        return _interpolate(self.times, self.values, time) if self.times else 0

    def get_increase(self, window: Window) -> float:
        return self.get_value(window.end) - self.get_value(window.begin)

    def find_time(self, value: float) -> float:
        """Returns when a nondecreasing series reached `value`, or infinity."""
        if not self.values or self.values[-1] < value:
            return math.inf
        return _interpolate(self.values, self.times, value)


def _interpolate(inputs: list[float], outputs: list[float], value: float) -> float:
    index = bisect_left(inputs, value)
    if index in (0, len(inputs)):
        return outputs[max(index - 1, 0)]
    fraction = (value - inputs[index - 1]) / (inputs[index] - inputs[index - 1])
    return outputs[index - 1] + fraction * (outputs[index] - outputs[index - 1])


@dataclass
class Node:
    host: str
    pids: set[int] = field(default_factory=set)
    # Cumulative counters are summed across restarts.
    series: defaultdict[str, Series] = field(default_factory=lambda: defaultdict(Series))
    # Of the samples in which it was not up, or had restarted.
    fault_times: list[float] = field(default_factory=list)
    last_counters: dict[str, int] = field(default_factory=dict)
    last_time: float = 0

    def add_sample(self, time: float, process: Document) -> None:
        counters, last = process["counters"], self.last_counters
        self.pids.add(process["pid"])
        start_name = "start_time_milliseconds"
        has_restarted = bool(counters and last) and counters[start_name] != last[start_name]
        if has_restarted or process["state"] != "up":
            self.fault_times.append(time)
        if not counters:
            return
        for name, value in counters.items():
            if name in _GAUGE_NAMES:
                is_replayed = name == "answered_round"
                series = self.series[name]
                series.add_sample(time, max([value, *series.values[-1:]]) if is_replayed else value)
            elif name in _CUMULATIVE_NAMES or name.endswith(_CUMULATIVE_SUFFIXES):
                series = self.series[name]
                # `status` omits the counters by purpose while they are 0.
                if last and not series.times:
                    series.add_sample(self.last_time, 0)
                increase = value - (0 if has_restarted else last.get(name, 0))
                series.add_sample(time, sum(series.values[-1:]) + increase)
        self.last_counters, self.last_time = counters, time


@dataclass(eq=False)
class Machine:
    # Seconds by the keys of a sample's `cpu_seconds`.
    cpu: defaultdict[str, Series] = field(default_factory=lambda: defaultdict(Series))
    # Seconds by role, pid and one of PROCESS_TIMES.
    processes: defaultdict[tuple[str, int, str], Series] = field(
        default_factory=lambda: defaultdict(Series)
    )


@dataclass
class Recording:
    # The status documents in order, without their processes.
    statuses: list[Document] = field(default_factory=list)
    nodes: dict[int, Node] = field(default_factory=dict)
    machines: dict[str, Machine] = field(default_factory=dict)
    # The `--timings` of each client by its machine, in the order of their indexes.
    clients: dict[str, Document] = field(default_factory=dict)

    def add_status(self, status: Document) -> None:
        for process in status.pop("processes"):
            if process["role"] == "node":
                node = self.nodes.setdefault(process["id"], Node(process["host"]))
                node.add_sample(status["unix_time"], process)
        self.statuses.append(status)

    def add_machine_sample(self, sample: Document) -> None:
        machine = self.machines.setdefault(sample["machine"], Machine())
        for name, seconds in sample["cpu_seconds"].items():
            machine.cpu[name].add_sample(sample["unix_time"], seconds)
        for process, times in sample["processes"].items():
            role, pid = process.split(":")
            for name, seconds in zip(PROCESS_TIMES, times, strict=True):
                machine.processes[role, int(pid), name].add_sample(sample["unix_time"], seconds)

    def get_machine(self, host: str) -> Machine:
        """The hosts of a temporary cluster are all on the only machine."""
        if len(self.machines) == 1:
            return next(iter(self.machines.values()))
        return self.machines.get(host, Machine())

    def get_series(self, name: str) -> Series:
        times = [status["unix_time"] for status in self.statuses]
        return Series(times, [status[name] for status in self.statuses])


def read_lines(path: Path) -> Iterator[Document]:
    """A file that was copied while it was written yields its complete lines."""
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file, suppress(EOFError):
        for line in file:
            yield json.loads(line)


def read_recording(directories: list[Path], flood_name: str) -> Recording:
    """Searches `directories` recursively. They may hold several copies of a file."""

    def find_files(pattern: str) -> list[Path]:
        return [path for directory in directories for path in directory.rglob(pattern)]

    def read_samples(paths: list[Path]) -> Iterator[Document]:
        start_times = {
            path: sample["unix_time"] for path in paths if (sample := next(read_lines(path), None))
        }
        last_times: dict[str | None, float] = {}
        for path in sorted(start_times, key=start_times.__getitem__):
            for sample in read_lines(path):
                if sample["unix_time"] > last_times.get(sample.get("machine"), -math.inf):
                    last_times[sample.get("machine")] = sample["unix_time"]
                    yield sample

    recording = Recording()
    for status in read_samples(find_files("status*.jsonl.gz")):
        recording.add_status(status)
    for sample in read_samples(find_files("machine.jsonl.gz")):
        recording.add_machine_sample(sample)
    clients = {
        next(read_lines(path.with_name("machine.jsonl.gz")))["machine"]: timings
        for path in find_files(f"{flood_name}.timings.json*")
        # The file is empty until its flood ends.
        for timings in read_lines(path)
    }
    recording.clients = dict(sorted(clients.items(), key=lambda item: item[1]["process_index"]))
    return recording
