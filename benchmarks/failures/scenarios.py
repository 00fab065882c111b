"""The faults. Each function is called when the measurement begins."""

import contextlib
import json
import os
import signal
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa
from pyarrow import flight

from benchmarks.failures.cluster import Cluster, Document, format_disk_caps

_FAULTY_NODE_ID = 1
_SLOW_DISK_SPEED_FACTOR = 0.25
_SLOW_CPU_PERIOD_SECONDS = 0.05
_SLOW_CPU_RUNNING_FRACTION = 0.1
# Twice the default `--repair-delay`.
_OUTAGE_SECONDS = 60
_PAUSED_READER_COUNT = 10
_PAUSED_RESULT_ROW_COUNT = 200_000


def _find_faulty_node(cluster: Cluster) -> Document:
    return cluster.find_processes(role="node", id=_FAULTY_NODE_ID)[0]


def _find_flood_table(cluster: Cluster) -> str:
    sizes = {table["table"]: table["stored_bytes"] for table in cluster.get_status()["tables"]}
    return str(max(sizes, key=sizes.__getitem__))


def restart_hosts(cluster: Cluster) -> None:
    cluster.run_cluster_command("restart")


def kill_host(cluster: Cluster) -> None:
    """Kills the servers on the active coordinator's host."""
    (coordinator,) = cluster.find_processes(state="active")
    for process in cluster.find_processes(host=coordinator["host"]):
        os.kill(process["pid"], signal.SIGKILL)


def restart_node_after_outage(cluster: Cluster) -> None:
    os.kill(_find_faulty_node(cluster)["pid"], signal.SIGKILL)
    if not cluster.flood_ended.wait(_OUTAGE_SECONDS):
        cluster.run_cluster_command("start", "--timeout=10m")


def throttle_disk(cluster: Cluster) -> None:
    """Replaces a node's process with one that has lower disk caps."""
    pid = _find_faulty_node(cluster)["pid"]
    _, *arguments = Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").split("\0")
    os.kill(pid, signal.SIGKILL)
    # The kernel must release the port and the directory's lock.
    time.sleep(0.5)
    with (cluster.directory / "logs" / f"node{_FAULTY_NODE_ID}.log").open("a") as log:
        cluster.start_process(
            *(argument for argument in arguments if not argument.startswith("--disk-")),
            *format_disk_caps(_SLOW_DISK_SPEED_FACTOR),
            stderr=log,
        )


def throttle_cpu(cluster: Cluster) -> None:
    pid = _find_faulty_node(cluster)["pid"]
    while not cluster.flood_ended.wait(_SLOW_CPU_RUNNING_FRACTION * _SLOW_CPU_PERIOD_SECONDS):
        os.kill(pid, signal.SIGSTOP)
        time.sleep((1 - _SLOW_CPU_RUNNING_FRACTION) * _SLOW_CPU_PERIOD_SECONDS)
        os.kill(pid, signal.SIGCONT)


def abandon_result(cluster: Cluster) -> None:
    """Submits one lookup in the flood's table, and never confirms its result."""
    with cluster.connect() as client:
        table = client.describe_table(_find_flood_table(cluster))
        key_schema = pa.schema([table.schema.field(name) for name in table.key])
        keys = pa.table([[0]] * len(key_schema), schema=key_schema)
        client.submit(table.name, keys.append_column("op", [["lookup"]]))
        cluster.flood_ended.wait()


def abandon_export(cluster: Cluster) -> None:
    with cluster.connect() as client, client.open_export(_find_flood_table(cluster)):
        cluster.flood_ended.wait()


def pause_readers(cluster: Cluster) -> None:
    """Opens result streams of large ranges in the flood's table, and reads nothing."""
    table = _find_flood_table(cluster)
    address = cluster.find_processes(role="gateway")[0]["address"]
    queries = pa.table({"op": ["range"], "limit": [_PAUSED_RESULT_ROW_COUNT]})
    with cluster.connect() as client, contextlib.ExitStack() as stack:
        for _ in range(_PAUSED_READER_COUNT):
            sequence = client.submit(table, queries).sequence
            ticket = json.dumps({"type": "results", "table": table, "sequences": [sequence]})
            connection = stack.enter_context(flight.connect(f"grpc://{address}"))
            stack.callback(connection.do_get(flight.Ticket(ticket)).cancel)
        cluster.flood_ended.wait()


def export_table(cluster: Cluster) -> None:
    with tempfile.TemporaryDirectory(dir=cluster.directory.parent) as parent:
        options = ["--cluster", cluster.directory, "--output", Path(parent) / "export"]
        cluster.run_command("export", _find_flood_table(cluster), *options)


@dataclass(frozen=True)
class Scenario:
    inject_fault: Callable[[Cluster], None] = lambda _: None
    flood_options: tuple[str, ...] = ()
    nodes_per_host: int = 1
    # The offered rate before the fault, as a fraction of the peak.
    load_factor: float = 0.88
    # The length of the measurement, in result delay bounds.
    bound_count: float = 10


SCENARIOS = {
    "none": Scenario(),
    "rolling_restart": Scenario(restart_hosts),
    "host_lost": Scenario(kill_host),
    "large_host_lost": Scenario(kill_host, nodes_per_host=2),
    "node_outage": Scenario(restart_node_after_outage),
    "slow_disk": Scenario(throttle_disk),
    "slow_cpu": Scenario(throttle_cpu),
    "abandoned_result": Scenario(abandon_result, bound_count=15),
    "abandoned_export": Scenario(abandon_export, bound_count=15),
    "paused_readers": Scenario(pause_readers, bound_count=15),
    "export": Scenario(export_table),
    "overload": Scenario(flood_options=("--overload",), load_factor=1, bound_count=3),
    "hot_key": Scenario(flood_options=("--hot=key",)),
}
