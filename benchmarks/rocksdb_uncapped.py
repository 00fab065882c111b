"""Floods deferred RocksDB without caps, for its CPU time per operation. Prints its report.

All other options go to `rocksdb_flood`.
"""

import argparse
import tempfile
from pathlib import Path

from benchmarks.caps import run_command
from benchmarks.runs import get_rocksdb_tuning


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="rocksdb_flood")
    arguments, flood_options = parser.parse_known_args()
    tuning = get_rocksdb_tuning("deferred", "hdd", "steady")
    with tempfile.TemporaryDirectory() as directory:
        options = ["--dir", Path(directory, "database"), "--mode=deferred", *tuning, *flood_options]
        run_command(arguments.binary, "load", *options)
        print(run_command(arguments.binary, "run", *options).strip())


if __name__ == "__main__":
    main()
