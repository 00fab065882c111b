"""Runs random faults against a new local cluster under load, and checks the history.

The seed selects the cluster's configuration, the faults and the workload.
"""

import argparse
import math
import random
import time
from collections.abc import Sequence
from pathlib import Path

from cluster_under_test import STRIPING_OPTIONS, run_checked_cluster
from faults import NO_DISK_CAPS, FaultInjector
from load_generator import EXTRA_LOADS

_MEMORY_SIZES = ("64MiB", "64MiB", "128MiB", "256MiB", "512MiB", "1GiB", "4GiB")
_DISK_CAPS = (
    NO_DISK_CAPS,
    NO_DISK_CAPS,
    ("--disk-bandwidth=32MiB", "--disk-iops=200"),
    ("--disk-bandwidth=200MiB", "--disk-iops=5000"),
)


def run_campaign(
    directory: Path,
    seed: int,
    fault_count: int,
    names: Sequence[str],
    required_loads: Sequence[str],
    is_plain: bool,
    max_seconds: float,
) -> None:
    generator = random.Random(seed)
    # With fewer nodes, no range can overload its replicas enough to be striped.
    node_count = generator.choice([4, 5, 8] if is_plain else [8, 10])
    replication_factor = generator.choice([2, 3])
    options = {
        "--replication-factor": replication_factor,
        "--group-size": generator.choice([0, replication_factor, 3]),
        "--repair-delay": generator.choice(["1s", "30s"]),
        "--node-timeout": generator.choice(["1s", "3s"]),
        "--scrub-interval": generator.choice(["10s", "24h"]),
        "--memory": generator.choice(_MEMORY_SIZES),
        "--threads": generator.randint(1, 8),
        "--flush-interval": generator.choice(["2s", "30s"]),
        "--round-window": generator.choice([1, 4, 16]),
    }
    arguments = [argument for option in options.items() for argument in option]
    disk_caps = generator.choice(_DISK_CAPS)
    arguments += disk_caps
    loads = []
    if not is_plain:
        arguments += STRIPING_OPTIONS
        if generator.random() < 0.75:
            arguments.append("--secure")
        # Not always all loads, because unstriping is rare during drains and long exports.
        loads = [name for name in EXTRA_LOADS if name == "hot-ranges" or generator.random() < 0.5]
    loads += [name for name in required_loads if name not in loads]
    activities = [activity for name in loads for activity in EXTRA_LOADS[name]]
    print("--nodes", node_count, *arguments, *loads, flush=True)
    with run_checked_cluster(directory, node_count, *arguments, seed=seed) as cluster:
        injector = FaultInjector(cluster, seed, requires_activity=False, disk_caps=disk_caps)
        cluster.load.start_clients(loads)
        cluster.wait_for_progress()
        deadline = time.monotonic() + max_seconds
        for name in generator.choices(names or list(injector.faults), k=fault_count):
            if time.monotonic() > deadline:
                break
            injector.inject_fault(name, generator.choice(activities) if activities else None)
        cluster.wait_for_repair()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", required=True, type=Path, help="a new directory")
    parser.add_argument("--seed", required=True, type=int)
    parser.add_argument("--fault-count", type=int, default=30)
    parser.add_argument("--faults", nargs="+", default=[], help="the names to draw from")
    parser.add_argument(
        "--extra-loads", nargs="+", choices=EXTRA_LOADS, default=[], help="besides those drawn"
    )
    parser.add_argument(
        "--plain", action="store_true", help="no TLS, no drawn loads, and the default round size"
    )
    parser.add_argument("--max-seconds", type=float, default=math.inf, help="no fault starts later")
    arguments = parser.parse_args()
    directory = arguments.output.resolve()
    run_campaign(
        directory,
        arguments.seed,
        arguments.fault_count,
        arguments.faults,
        arguments.extra_loads,
        arguments.plain,
        arguments.max_seconds,
    )


if __name__ == "__main__":
    main()
