"""Measures the memory of `buftree sort`."""

import subprocess
import sys
import time
from pathlib import Path

import pyarrow.parquet as pq
from local_cluster import BINARY, TIMEOUT_SECONDS

# A child's peak starts at its parent's size, so a small process starts the command.
_MEASURE_CODE = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""
MEMORY_MIB = 128


def measure_peak_mib(directory, key, store_options=("--no-cluster",), memory_mib=MEMORY_MIB):
    command = [BINARY, "sort", directory / "input", "--key", key, "--output", directory / "sorted"]
    command += ["--memory", f"{memory_mib}MiB", "--temp-dir", directory, *store_options]
    command = ["timeout", "--signal=KILL", str(TIMEOUT_SECONDS), *command]
    return int(subprocess.check_output([sys.executable, "-c", _MEASURE_CODE, *command])) // 1024


def measure_anonymous_peak_mib(*arguments):
    """Omits the pages of files, which the kernel can take back. Sampling may miss a short peak."""
    peak_kib = 0
    deadline = time.monotonic() + 5 * TIMEOUT_SECONDS
    with subprocess.Popen([BINARY, *arguments], stdout=subprocess.DEVNULL) as process:
        while process.poll() is None and time.monotonic() < deadline:
            for line in Path(f"/proc/{process.pid}/status").read_text().splitlines():
                if line.startswith("RssAnon:"):
                    peak_kib = max(peak_kib, int(line.split()[1]))
            time.sleep(0.01)
        process.kill()
    assert process.returncode == 0
    return peak_kib // 1024


def write_parquet(path, rows, repeat_count):
    with pq.ParquetWriter(path, rows.schema, compression="zstd", use_dictionary=False) as writer:
        for _ in range(repeat_count):
            writer.write_table(rows)
