"""Finds the gateways of a local cluster."""

import contextlib
import fcntl
import json
import os
import re
from collections.abc import Callable, Iterator
from pathlib import Path

from buftree._errors import InvalidInputError

_CONFIG_NAME = "cluster.json"
# The command line of a local cluster's process: its role, then the cluster's directory.
_SERVER_COMMAND = re.compile(r"[^\0]*\0(coordinator|node|gateway)\0--dir=(/[^\0]*)/\1\d+\0")


def _list_servers(addresses: list[str]) -> Iterator[tuple[str, Path]]:
    """Yields the role and cluster directory of each visible process of a cluster at `addresses`."""
    for pid in filter(str.isdecimal, os.listdir("/proc")):
        with contextlib.suppress(OSError, ValueError, KeyError):
            match = _SERVER_COMMAND.match(os.fsdecode(Path("/proc", pid, "cmdline").read_bytes()))
            if not match:
                continue
            role, owner = match[1], Path(match[2])
            if json.loads((owner / _CONFIG_NAME).read_text())["gateways"] == addresses:
                yield role, owner


def _is_running_node(node_directory: Path) -> bool:
    """Its lock shows that also to a client that cannot see the process, as in a container."""
    try:
        with (node_directory / "LOCK").open("rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def _check_is_own_cluster(cluster_directory: Path, addresses: list[str]) -> None:
    """Raises InvalidInputError if `addresses` could reach a copy or original of the directory."""
    copy = None
    for role, owner in _list_servers(addresses):
        if not owner.samefile(cluster_directory):
            copy = owner
        elif role == "gateway":
            return
    if copy:
        raise InvalidInputError(
            f"cluster {str(cluster_directory)!r} is not running, and its gateway addresses would "
            f"reach its copy or original in {str(copy)!r}"
        )
    node_directories = list(cluster_directory.glob("node[0-9]*"))
    if node_directories and not any(map(_is_running_node, node_directories)):
        raise InvalidInputError(
            f"cluster {str(cluster_directory)!r} has no running node that this user can detect, "
            "and its gateway addresses could reach a copy or original; run `buftree cluster start` "
            "on it"
        )


def read_gateway_addresses(cluster_directory: Path) -> list[str]:
    path = cluster_directory / _CONFIG_NAME
    if not path.is_file():
        raise InvalidInputError(
            f"{str(cluster_directory)!r} is not a cluster: it has no {path.name}"
        )
    config = json.loads(path.read_text())
    addresses: list[str] = config["gateways"]
    # Versions before 0.3.0 recorded no path.
    if "directory" not in config:
        _check_is_own_cluster(cluster_directory, addresses)
    original = Path(config.get("directory", cluster_directory))
    try:
        original_addresses = json.loads((original / _CONFIG_NAME).read_text())["gateways"]
    except OSError:
        return addresses
    if original_addresses == addresses and not original.samefile(cluster_directory):
        raise InvalidInputError(
            f"cluster {str(cluster_directory)!r} is a copy of {str(original)!r} and has its "
            "gateway addresses; `buftree cluster start` gives it its own"
        )
    return addresses


def create_address_check(
    cluster_directory: Path, addresses: list[str]
) -> Callable[[], None] | None:
    """Returns a function that raises once `addresses` are those of the cluster's copy or original.

    Returns None if the directory records its path, which `read_gateway_addresses` has checked.
    """
    # The working directory may change.
    directory = cluster_directory.absolute()

    def check_addresses() -> None:
        if addresses[0] not in read_gateway_addresses(directory):
            raise InvalidInputError(
                f"cluster {str(directory)!r} has new gateway addresses; connect again"
            )

    config = json.loads((directory / _CONFIG_NAME).read_text())
    return None if "directory" in config else check_addresses
