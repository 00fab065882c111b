"""The local cluster of one run."""

import subprocess
import sys
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import buftree

Document = dict[str, Any]

DISK_BYTES_PER_SECOND = 8 << 20
DISK_IOPS = 100


def format_disk_caps(speed_factor: float) -> list[str]:
    return [
        f"--disk-bandwidth={round(speed_factor * DISK_BYTES_PER_SECOND)}",
        f"--disk-iops={round(speed_factor * DISK_IOPS)}",
    ]


@dataclass
class Cluster:
    """Leaving the context stops the servers, and every process of `start_process`."""

    binary: Path
    directory: Path
    # Set when the flood has ended. Faults that last must return then.
    flood_ended: threading.Event = field(default_factory=threading.Event)
    _children: list[subprocess.Popen[str]] = field(default_factory=list)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.flood_ended.set()
        for child in self._children:
            child.kill()
            child.wait()
        self.run_cluster_command("stop")

    def start_process(self, *arguments: object, **streams: Any) -> subprocess.Popen[str]:
        command = [str(argument) for argument in (self.binary, *arguments)]
        streams.setdefault("stdout", sys.stderr)
        child = subprocess.Popen(command, text=True, **streams)
        self._children.append(child)
        return child

    def run_command(self, *arguments: object) -> None:
        child = self.start_process(*arguments)
        if child.wait() != 0:
            raise subprocess.CalledProcessError(child.returncode, child.args)

    def run_cluster_command(self, name: str, *options: object) -> None:
        self.run_command("cluster", name, "--dir", self.directory, *options)

    def connect(self) -> buftree.Client:
        return buftree.connect(str(self.directory))

    def get_status(self) -> Document:
        with self.connect() as client:
            return dict(client.get_status())

    def find_processes(self, **fields: object) -> list[Document]:
        """Returns the processes of the status document that have all values of `fields`."""
        return [
            process
            for process in self.get_status()["processes"]
            if all(process[name] == value for name, value in fields.items())
        ]
