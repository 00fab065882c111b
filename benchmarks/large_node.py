"""Floods one node with one copy, 8 threads and 2 GiB, whose table is far larger than its memory.

    PYTHONPATH=python python -m benchmarks.large_node build/release/buftree /var/tmp/large-node

The directory must be on a real disk, and takes 13 GB. It is kept, so only the first run loads the
table. Prints the report of `bench flood`, which gets all other options.
"""

import argparse
import sys
from pathlib import Path

from benchmarks.failures.cluster import Cluster


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--records", type=int, default=250_000_000)
    parser.add_argument("--batch-size", type=int, default=10_000)
    parser.add_argument("--rate", type=int, default=87_000, help="operations per second")
    parser.add_argument("--seconds", type=int, default=600, help="the length of the measurement")
    arguments, flood_options = parser.parse_known_args()
    with Cluster(arguments.binary, arguments.directory) as cluster:
        cluster.run_cluster_command(
            *("start", "--nodes=1", "--replication-factor=1", "--threads=8", "--memory=2GiB")
        )
        flood = cluster.start_process(
            *("bench", "flood", "--cluster", arguments.directory, "--table=flood", "--json"),
            *("--profile=none", "--result-delay-bound=60s"),
            *("--records-per-node", arguments.records, "--batch-size", arguments.batch_size),
            *("--rate", arguments.rate, "--seconds", arguments.seconds, *flood_options),
            stdout=sys.stdout,
        )
        sys.exit(flood.wait())


if __name__ == "__main__":
    main()
