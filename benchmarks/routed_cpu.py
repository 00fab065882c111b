"""Compares the CPU time, sleeps and packets of several builds' nodes in one routed local cluster.

    python -m benchmarks.routed_cpu --dir DIRECTORY BINARY [BINARY...]

The builds need the same protocol version. They run at the same time, each on an equal share of the
nodes, so other load on the machine affects all alike. There is one flood per build, and the shares
rotate, so each build runs every node once. The first build also runs the other processes.
DIRECTORY keeps the cluster and its table. Needs `ss`.
"""

import argparse
import os
import re
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

COLUMNS = ("cpu_microseconds", "sleeps", "page_faults", "data_packets", "ack_packets", "sent_bytes")


def find_nodes(directory: Path) -> dict[int, int]:
    """Returns the pid of each node of the cluster in `directory`."""
    pids = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            arguments = path.read_text()
        except OSError:
            continue
        if match := re.search(rf"\0node\0--dir={re.escape(str(directory))}/node(\d+)\0", arguments):
            pids[int(match[1])] = int(path.parent.name)
    return pids


def read_counters(pids: set[int]) -> dict[tuple[int, str], Counter[str]]:
    """Returns the counters by pid and thread, and by pid and socket."""
    counters = {}
    for pid in pids:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            status = (thread / "status").read_text()
            counters[pid, thread.name] = Counter(
                cpu_microseconds=int((thread / "schedstat").read_text().split()[0]) // 1000,
                sleeps=int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0]),
                page_faults=int((thread / "stat").read_text().rsplit(")", 1)[1].split()[7]),
            )
    for line in subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines():
        owner = re.search(r"pid=(\d+)", line)
        if owner is None or int(owner[1]) not in pids:
            continue
        fields = {name: int(value) for name, value in re.findall(r" (\w+):(\d+)\b", line)}
        counters[int(owner[1]), " ".join(line.split()[3:5])] = Counter(
            data_packets=fields.get("data_segs_out", 0),
            ack_packets=fields.get("segs_out", 0) - fields.get("data_segs_out", 0),
            sent_bytes=fields.get("bytes_sent", 0),
        )
    return counters


def run_cluster_command(binary: str, arguments: str) -> None:
    subprocess.run([binary, "cluster", *arguments.split()], check=True, stdout=subprocess.DEVNULL)


def start_cluster(binaries: list[str], options: argparse.Namespace) -> None:
    """Starts node i with `binaries[i]`."""
    arguments = f"""start --dir {options.dir} --nodes {options.nodes} --hosts 25 --gateways 25
        --group-size 25 --disk-bandwidth 8MiB --disk-iops 200 --result-deadline 30s
        --history-retention 1s --memory {options.memory}"""
    run_cluster_command(options.binaries[0], arguments)
    for binary in options.binaries[1:]:
        pids = [pid for node, pid in find_nodes(options.dir).items() if binaries[node] == binary]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        while set(pids) & set(find_nodes(options.dir).values()):
            time.sleep(0.1)
        run_cluster_command(binary, arguments)


def measure_flood(binaries: list[str], options: argparse.Namespace) -> dict[str, Counter[str]]:
    """Returns each build's counters per million operations offered to its nodes."""
    arguments = f"""bench flood --cluster {options.dir} --table flood --profile none
        --records-per-node {options.records_per_node} --batch-size 4000 --clients {options.clients}
        --rate {options.rate_per_node * options.nodes} --result-delay-bound 35s --drain-seconds 0
        --warmup-seconds 12 --seconds {options.seconds + 5}"""
    command = [options.binaries[0], *arguments.split()]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as flood:
        assert flood.stderr is not None
        next(line for line in flood.stderr if line.startswith("measure"))
        binary_by_pid = {pid: binaries[node] for node, pid in find_nodes(options.dir).items()}
        start_time, first = time.monotonic(), read_counters(set(binary_by_pid))
        time.sleep(options.seconds)
        seconds, last = time.monotonic() - start_time, read_counters(set(binary_by_pid))
        report, _ = flood.communicate()
    print(*re.findall(r"^(?:Flood|Ack|Result|Checked).*", report, re.MULTILINE), sep="\n")
    totals: dict[str, Counter[str]] = {binary: Counter() for binary in options.binaries}
    for key, counters in last.items():
        totals[binary_by_pid[key[0]]] += counters - first.get(key, Counter())
    for binary, total in totals.items():
        for name in COLUMNS:
            total[name] = round(
                total[name] * 1e6 / (binaries.count(binary) * options.rate_per_node * seconds)
            )
    return totals


def print_table(title: str, totals: dict[str, Counter[str]], run_count: int) -> None:
    print(f"{title:<16}", *(f"{name:>17}" for name in COLUMNS))
    for binary, total in totals.items():
        print(
            f"{Path(binary).name:<16}",
            *(f"{total[name] // run_count:>17,}" for name in COLUMNS),
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--clients", type=int, default=25)
    parser.add_argument("--rate-per-node", type=int, default=3000)
    parser.add_argument("--records-per-node", type=int, default=200_000)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("binaries", nargs="+")
    options = parser.parse_args()
    build_count = len(options.binaries)
    sums: dict[str, Counter[str]] = {binary: Counter() for binary in options.binaries}
    for run in range(build_count):
        binaries = [options.binaries[(node + run) % build_count] for node in range(options.nodes)]
        try:
            start_cluster(binaries, options)
            totals = measure_flood(binaries, options)
        finally:
            run_cluster_command(options.binaries[0], f"stop --dir {options.dir}")
        print_table(f"run {run}", totals, 1)
        for binary, total in totals.items():
            sums[binary] += total
    print_table("mean", sums, build_count)


if __name__ == "__main__":
    main()
