"""Finds the gateways of a local cluster."""

import contextlib
import json
import os
import re
from collections.abc import Callable
from pathlib import Path

from buftree._errors import InvalidInputError

_CONFIG_NAME = "cluster.json"
# The command line of a local cluster's process: its role, then the cluster's directory.
_SERVER_COMMAND = re.compile(r"[^\0]*\0(coordinator|node|gateway)\0--dir=(/[^\0]*)/\1\d+\0")


def _find_running_copy(cluster_directory: Path, addresses: list[str]) -> Path | None:
    """Returns another directory with the gateway `addresses` from which processes are running.

    Returns None if a gateway of `cluster_directory` is running.
    """
    copy = None
    for pid in filter(str.isdecimal, os.listdir("/proc")):
        with contextlib.suppress(OSError, ValueError, KeyError):
            match = _SERVER_COMMAND.match(os.fsdecode(Path("/proc", pid, "cmdline").read_bytes()))
            if not match:
                continue
            role, owner = match[1], Path(match[2])
            if json.loads((owner / _CONFIG_NAME).read_text())["gateways"] != addresses:
                continue
            if not owner.samefile(cluster_directory):
                copy = owner
            elif role == "gateway":
                return None
    return copy


def read_gateway_addresses(cluster_directory: Path) -> list[str]:
    path = cluster_directory / _CONFIG_NAME
    if not path.is_file():
        raise InvalidInputError(
            f"{str(cluster_directory)!r} is not a cluster: it has no {path.name}"
        )
    config = json.loads(path.read_text())
    addresses: list[str] = config["gateways"]
    # Versions before 0.3.0 recorded no path.
    if "directory" not in config and (copy := _find_running_copy(cluster_directory, addresses)):
        raise InvalidInputError(
            f"cluster {str(cluster_directory)!r} is not running, and its gateway addresses would "
            f"reach its copy or original in {str(copy)!r}"
        )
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
