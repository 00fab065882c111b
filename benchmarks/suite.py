"""Runs a suite of benchmarks for this checkout and an older one, on disjoint sets of cores.

    python -m benchmarks.suite benchmarks/suites/cost-1.toml --baseline ../baseline

A suite has `lanes`, which run at the same time. A lane has `cores`, and `steps` that run in turn.
A step has a `name`, a Bash `command`, and the name of a list in benchmarks/suites/fields.toml. Each
line of JSON in its output is reduced to those `fields`. Without `fields`, its last four lines are
printed. Commands get these variables:

    NEW, OLD          the binaries of this checkout and of --baseline
    BASELINE          the directory of --baseline
    DISK_DIRECTORY    --disk-directory, whose contents remain for later runs
    TMPDIR            a new directory in --memory-directory
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.side_by_side import START_INTERVAL_SECONDS, format_field

_ROOT = Path(__file__).resolve().parent.parent
_FIELDS = tomllib.loads((_ROOT / "benchmarks/suites/fields.toml").read_text())
_BINARY_PATH = "build/release/buftree"
_STOP_TIMEOUT_SECONDS = 15
_TEXT_LINE_COUNT = 4
_ERROR_CHARACTER_COUNT = 120


def summarize_output(output: str, fields_name: str | None) -> list[str]:
    if fields_name is None:
        return output.splitlines()[-_TEXT_LINE_COUNT:]
    documents = [json.loads(line) for line in output.splitlines() if line.startswith('{"')]
    return [
        " ".join(format_field(item, path) for path in _FIELDS[fields_name]) for item in documents
    ]


def wait_for_process_group(process: subprocess.Popen[bytes], deadline: float) -> int:
    """Sends SIGINT at `deadline`, so that the command stops its cluster, and SIGKILL later."""
    for signal_number in (signal.SIGINT, signal.SIGKILL):
        try:
            return process.wait(max(deadline - time.monotonic(), 0))
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal_number)
            deadline += _STOP_TIMEOUT_SECONDS
    return process.wait()


def run_step(
    arguments: argparse.Namespace, step: dict[str, str], cores: str, deadline: float
) -> str:
    start_time = time.monotonic()
    if start_time >= deadline:
        return f"{step['name']}: not started"
    with (
        tempfile.TemporaryDirectory(
            dir=arguments.memory_directory, ignore_cleanup_errors=True
        ) as directory,
        tempfile.TemporaryFile("w+") as output_file,
        tempfile.TemporaryFile("w+") as error_file,
    ):
        variables = {
            "NEW": str(_ROOT / _BINARY_PATH),
            "OLD": str(arguments.baseline.resolve() / _BINARY_PATH),
            "BASELINE": str(arguments.baseline.resolve()),
            "DISK_DIRECTORY": str(arguments.disk_directory.resolve()),
            "TMPDIR": directory,
            "PYTHONPATH": "python",
        }
        process = subprocess.Popen(
            ["taskset", "--cpu-list", cores, "bash", "-ec", step["command"]],
            cwd=_ROOT,
            env=os.environ | variables,
            stdout=output_file,
            stderr=error_file,
            process_group=0,
        )
        exit_code = wait_for_process_group(process, deadline)
        output_file.seek(0)
        error_file.seek(0)
        lines = summarize_output(output_file.read(), step.get("fields"))
        if exit_code != 0:
            lines.append(f"exit code {exit_code}: {error_file.read()[-_ERROR_CHARACTER_COUNT:]!r}")
    return f"{step['name']} ({time.monotonic() - start_time:.0f} s): {'; '.join(lines)}"


def run_lane(arguments: argparse.Namespace, lane: dict[str, Any], deadline: float) -> list[str]:
    return [run_step(arguments, step, lane["cores"], deadline) for step in lane["steps"]]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("suite", type=Path)
    parser.add_argument("--baseline", type=Path, required=True, help="a built checkout")
    parser.add_argument("--disk-directory", type=Path, default=Path("/var/tmp/buftree-suite"))
    parser.add_argument("--memory-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--timeout", type=float, default=3600, help="of the suite, in seconds")
    arguments = parser.parse_args()
    arguments.disk_directory.mkdir(exist_ok=True)
    lanes = tomllib.loads(arguments.suite.read_text())["lanes"]
    deadline = time.monotonic() + arguments.timeout
    with ThreadPoolExecutor(len(lanes)) as executor:
        futures = []
        for lane in lanes:
            futures.append(executor.submit(run_lane, arguments, lane, deadline))
            time.sleep(START_INTERVAL_SECONDS)
        for future in futures:
            print(*future.result(), sep="\n", flush=True)


if __name__ == "__main__":
    main()
