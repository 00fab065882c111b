"""Repeats a command beside busy processes, and prints the servers' peak memory in each run.

It observes the descendants of the command, including those that detach from it.
"""

import argparse
import os
import re
import subprocess
import sys
import time
import uuid
from contextlib import ExitStack, suppress
from pathlib import Path

_ROLES = ("node", "gateway", "coordinator")
_MARKER_VARIABLE = "BUFTREE_PEAK_MEMORY_RUN"


def read_peak_mib(directory: Path, marker: str) -> dict[str, float]:
    """Returns the peak of the process in `directory` by its role, if it is a marked server."""
    with suppress(OSError, IndexError):
        role = (directory / "cmdline").read_text().split("\0")[1]
        if role in _ROLES and marker.encode() in (directory / "environ").read_bytes():
            status = (directory / "status").read_text()
            return {role: int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) / 1024}
    return {}


def measure_run(command: list[str]) -> str:
    marker = uuid.uuid4().hex
    peaks = dict.fromkeys(_ROLES, 0.0)
    environment = os.environ | {_MARKER_VARIABLE: marker}
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            for directory in Path("/proc").glob("[0-9]*"):
                for role, peak in read_peak_mib(directory, marker).items():
                    peaks[role] = max(peaks[role], peak)
            time.sleep(0.5)
    text = ", ".join(f"{role} {peak:.1f} MiB" for role, peak in peaks.items())
    return f"{text}; exit code {process.returncode}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--busy-processes", type=int, default=0)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        for _ in range(arguments.busy_processes):
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while 1: pass"]))
            stack.callback(process.kill)
        for _ in range(arguments.runs):
            print(measure_run(arguments.command), flush=True)


if __name__ == "__main__":
    main()
