"""Open bugs of the failover between gateways."""

import ctypes
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from bounded_cluster import BoundedCluster, convert_errors_to_assertions, open_bounded_cluster
from local_cluster import BINARY

_CLONE_NEWNET = 0x40000000
# Routing rules select the partitioned gateway's packets by this user id.
_GATEWAY_UID = 4242
_COMMAND_COUNT = 8
_RESULT_TIMEOUT_SECONDS = 35


def _run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True, timeout=10)


def _enter_network_namespace() -> None:
    """Moves the calling thread, and so its later threads and processes, to a new namespace."""
    assert ctypes.CDLL(None).unshare(_CLONE_NEWNET) == 0, "cannot create a network namespace"
    _run_ip("link set lo up")
    # Lets other rules precede the one for loopback addresses.
    _run_ip("rule add priority 100 lookup local")
    _run_ip("rule delete priority 0")


def _run_query(cluster: BoundedCluster, index: int) -> int | None:
    """Returns the exit code of a lookup or an export, or None after a timeout."""
    output_path = cluster.directory.parent / f"output{index}"
    lookup = ("submit", "records", "-", "--results", output_path)
    export = ("export", "records", "--output", output_path)
    process = cluster.try_command(
        *(lookup if index % 2 else export),
        input_text="op,id\nlookup,1\n",
        timeout_seconds=_RESULT_TIMEOUT_SECONDS,
    )
    return process.returncode if process else None


def _run_queries_during_partition(directory: Path, direction: str) -> list[int | None]:
    _enter_network_namespace()
    with open_bounded_cluster(directory) as cluster:
        cluster.run_command("cluster", "start", "--nodes=3")
        command_lines = cluster.read_command_lines()
        cluster.run_command("cluster", "stop")
        options = dict(item.split("=") for item in command_lines["gateway0"] if "=" in item)
        listen_port = options["--listen"].split(":")[1]
        gateway = subprocess.Popen(
            [
                *("setpriv", f"--reuid={_GATEWAY_UID}"),
                *("--inh-caps=+dac_override", "--ambient-caps=+dac_override"),
                *(BINARY, *command_lines.pop("gateway0")),
            ]
        )
        try:
            cluster.launch_servers(command_lines)
            cluster.run_command("status", "--wait")
            cluster.create_table("records")
            # With a single row in the table, all commands succeed.
            input_text = "\n".join(["id", *map(str, range(100_000))])
            cluster.run_command("submit", "records", "-", input_text=input_text)
            assert gateway.poll() is None, "gateway 0 has exited"
            selector = f"uidrange {_GATEWAY_UID}-{_GATEWAY_UID} ipproto tcp"
            for process in json.loads(cluster.run_command("status", "--json"))["processes"]:
                port = process["address"].split(":")[1]
                if direction == "inbound" and process["pid"] == gateway.pid:
                    _run_ip(f"rule add priority 10 ipproto tcp dport {listen_port} blackhole")
                if direction == "outbound" and process["role"] == "node":
                    _run_ip(f"rule add priority 10 {selector} dport {port} blackhole")
            # Exceeds the default --node-timeout.
            time.sleep(5)
            with ThreadPoolExecutor(_COMMAND_COUNT) as pool:
                return list(pool.map(lambda i: _run_query(cluster, i), range(_COMMAND_COUNT)))
        finally:
            gateway.kill()
            gateway.wait()


@pytest.mark.xfail(
    reason="clients keep using a gateway that is cut off from the nodes only",
    raises=AssertionError,
)
@pytest.mark.parametrize("direction", ["outbound", "inbound"])
def test_clients_avoid_a_gateway_that_is_cut_off_from_the_nodes(
    tmp_path: Path, direction: str
) -> None:
    # The namespace ends with the pool's thread.
    with convert_errors_to_assertions(), ThreadPoolExecutor(1) as pool:
        exit_codes = pool.submit(_run_queries_during_partition, tmp_path, direction).result()
    assert exit_codes == [0] * _COMMAND_COUNT
