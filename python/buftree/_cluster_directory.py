"""Finds the gateways of a local cluster."""

import json
from pathlib import Path

from buftree._errors import InvalidInputError

_CONFIG_NAME = "cluster.json"


def read_gateway_addresses(cluster_directory: Path) -> list[str]:
    path = cluster_directory / _CONFIG_NAME
    if not path.is_file():
        raise InvalidInputError(
            f"{str(cluster_directory)!r} is not a cluster: it has no {path.name}"
        )
    config = json.loads(path.read_text())
    addresses: list[str] = config["gateways"]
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
