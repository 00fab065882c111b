"""A cluster for tests of hangs: each step has a deadline, and each failure is an AssertionError."""

import contextlib
import json
import math
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from local_cluster import BINARY, LocalCluster

_TIMEOUT_SECONDS = 60


@contextlib.contextmanager
def convert_errors_to_assertions() -> Iterator[None]:
    """An overloaded machine must not turn an expected failure into an error."""
    try:
        yield
    except AssertionError:
        raise
    except Exception as error:
        raise AssertionError(f"the scenario did not reach its check: {error!r}") from error


class BoundedCluster:
    def __init__(self, directory: Path, timeout_seconds: float = _TIMEOUT_SECONDS) -> None:
        self.directory = directory
        self._cluster = LocalCluster(directory)
        self._deadline = time.monotonic() + timeout_seconds
        self._children: list[subprocess.Popen[bytes]] = []

    def try_command(
        self, *arguments: object, input_text: str = "", timeout_seconds: float = math.inf
    ) -> subprocess.CompletedProcess[str] | None:
        """Returns None after `timeout_seconds`, and raises at the cluster's deadline."""
        remaining_seconds = self._deadline - time.monotonic()
        option = "--dir" if arguments[0] == "cluster" else "--cluster"
        try:
            return subprocess.run(
                [BINARY, *map(str, arguments), option, self.directory],
                input=input_text,
                capture_output=True,
                text=True,
                timeout=min(timeout_seconds, remaining_seconds),
            )
        except subprocess.TimeoutExpired:
            if remaining_seconds <= timeout_seconds:
                raise
            return None

    def run_command(self, *arguments: object, input_text: str = "") -> str:
        process = self.try_command(*arguments, input_text=input_text)
        assert process, "the command timed out"
        assert process.returncode == 0, process
        return process.stdout

    def create_table(self, name: str) -> None:
        """The table has one integer column, `id`."""
        self.run_command("create-table", name, "--from", "-", "--key", "id", input_text="id\n1\n")

    def wait_for_status(self, condition: Callable[[dict[str, Any]], object]) -> dict[str, Any]:
        """Returns the first status that satisfies `condition`."""
        while True:
            process = self.try_command("status", "--json")
            if process and process.stdout and condition(status := json.loads(process.stdout)):
                return status
            self.sleep_before_retry()

    def sleep_before_retry(self) -> None:
        if time.monotonic() > self._deadline:
            raise TimeoutError("the test has exceeded its timeout")
        time.sleep(0.2)

    def read_command_lines(self) -> dict[str, list[str]]:
        """Returns the arguments of each running server, by a name such as `node0`."""
        processes = self._cluster.get_processes()
        paths = {
            f"{item['role']}{item['id']}": f"/proc/{item['pid']}/cmdline" for item in processes
        }
        return {name: Path(path).read_text().split("\0")[1:-1] for name, path in paths.items()}

    def launch_servers(self, command_lines: dict[str, list[str]]) -> None:
        for name, arguments in command_lines.items():
            with (self.directory / "logs" / f"{name}.log").open("a") as log:
                self._children.append(
                    subprocess.Popen([BINARY, *arguments], stdout=log, stderr=log)
                )

    def get_launched_pids(self) -> set[int]:
        return {child.pid for child in self._children}

    def kill_server(self, name: str) -> None:
        self._cluster.kill_processes(self._cluster.find_pids(name))

    def kill_servers(self) -> None:
        for child in self._children:
            child.kill()
            child.wait()
        self._children.clear()
        while pids := self._cluster.find_pids():
            self._cluster.kill_processes(pids)

    def destroy(self) -> None:
        self.kill_servers()
        self._cluster.remove_data_directories()


@contextlib.contextmanager
def open_bounded_cluster(
    parent_directory: Path, timeout_seconds: float = _TIMEOUT_SECONDS
) -> Iterator[BoundedCluster]:
    with convert_errors_to_assertions():
        cluster = BoundedCluster(parent_directory / "cluster", timeout_seconds)
        try:
            yield cluster
        finally:
            cluster.destroy()
