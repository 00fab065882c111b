"""Records this machine's CPU time, and that of a cluster's processes, from /proc.

Each line has cumulative seconds: of the cores that this process may run on, and for each process
its user time, kernel time and run-queue wait. The file is readable while it is written. Only the
standard library is used, so it runs beside the bundle.
"""

import argparse
import gzip
import json
import os
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
_SUBCOMMANDS = ("node", "gateway", "coordinator", "bench")
# The indexes of the fields of a `cpuN` line of /proc/stat. Idle time includes `iowait`.
_CPU_FIELDS = {"user": (1, 2), "kernel": (3, 6, 7), "idle": (4, 5), "stolen": (8,)}


def parse_cpu_seconds(stat_text: str, cores: set[int]) -> dict[str, float]:
    names = {f"cpu{core}" for core in cores}
    rows = [row for row in map(str.split, stat_text.splitlines()) if row[0] in names]
    return {
        name: sum(int(row[index]) for row in rows for index in indexes) / _TICKS_PER_SECOND
        for name, indexes in _CPU_FIELDS.items()
    }


def find_role(command_line: str, data_directory: Path, machine: str) -> str | None:
    """Returns None unless it is a server or benchmark in `data_directory`, or of that host."""
    program, *arguments = command_line.split("\0")
    paths = (Path(argument.rpartition("=")[2]) for argument in arguments)
    # A deployed gateway has no directory.
    has_host = f"--host={machine}" in arguments
    if not has_host and not any(path.is_relative_to(data_directory) for path in paths):
        return None
    if Path(program).name == "etcd":
        return "etcd"
    return arguments[0] if arguments[0] in _SUBCOMMANDS else None


class ProcessSampler:
    def __init__(self, data_directory: Path, machine: str) -> None:
        self._machine = machine
        self._data_directory = data_directory
        # Nanoseconds by process and thread. A thread that has exited keeps its last value.
        self._run_queue_waits: dict[str, dict[str, int]] = defaultdict(dict)

    def sample_processes(self) -> dict[str, list[float]]:
        """Returns the user, kernel and run-queue seconds by "ROLE:PID"."""
        samples = {}
        for directory in Path("/proc").glob("[0-9]*"):
            with suppress(FileNotFoundError, ProcessLookupError):
                command_line = (directory / "cmdline").read_text(errors="replace")
                if role := find_role(command_line, self._data_directory, self._machine):
                    samples[f"{role}:{directory.name}"] = self._sample_process(directory)
        return samples

    def _sample_process(self, directory: Path) -> list[float]:
        waits = self._run_queue_waits[directory.name]
        for thread in (directory / "task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                waits[thread.name] = int((thread / "schedstat").read_text().split()[1])
        # `utime` and `stime` are the 12th and 13th fields after the command's name.
        ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
        cpu_seconds = [int(count) / _TICKS_PER_SECOND for count in ticks]
        return [*cpu_seconds, round(sum(waits.values()) / 1e9, 2)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machine", required=True, help="its name in `buftree status`")
    parser.add_argument("--data-directory", type=Path, required=True, help="selects the processes")
    parser.add_argument("--record", type=Path, required=True, help="gets the samples, as .jsonl.gz")
    parser.add_argument("--interval-seconds", type=float, default=5)
    arguments = parser.parse_args()
    cores = os.sched_getaffinity(0)
    sampler = ProcessSampler(arguments.data_directory, arguments.machine)
    with gzip.open(arguments.record, "wt") as record:
        while True:
            sample = {
                "machine": arguments.machine,
                "unix_time": round(time.time(), 2),
                "cpu_seconds": parse_cpu_seconds(Path("/proc/stat").read_text(), cores),
                "processes": sampler.sample_processes(),
            }
            print(json.dumps(sample), file=record, flush=True)
            time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    main()
