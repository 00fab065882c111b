"""What a rolling restart waits for."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

from local_cluster import BINARY, TIMEOUT_SECONDS, LocalCluster, run_buftree, wait_until
from pyarrow import flight


class _StatusGateway(flight.FlightServerBase):
    def __init__(self, get_status: Callable[[], dict]) -> None:
        super().__init__("grpc://127.0.0.1:0")
        self._get_status = get_status
        self.handover_nodes: list[int] = []

    def do_action(self, context, action):
        if action.type == "hand_over_queries":
            self.handover_nodes += json.loads(action.body.to_pybytes())["nodes"]
            return [b"{}"]
        return [json.dumps(self._get_status()).encode()]


def _restart_deployment(directory: Path, gateway: _StatusGateway, exit_code: int) -> str:
    """Each step creates a file in `directory`, and restarts nothing."""
    path = directory / "cluster.toml"
    path.write_text(f"""
        version = 1
        insecure = true
        [coordinators]
        machines = "127.0.0.[1-3]"
        memory = "128MiB"
        [[nodes]]
        machines = "127.0.0.[1-2]"
        memory = "128MiB"
        [[gateways]]
        machines = "127.0.0.1"
        memory = "128MiB"
        flight-port = {gateway.port}
    """)
    command = ("touch", directory / "restarted-{machine}")
    arguments = ("deploy", "restart", path, "--timeout=30s", "--", *command)
    return run_buftree(*arguments, expected_exit_code=exit_code).stderr


def test_processes_may_return_with_their_old_pids(cluster: LocalCluster, tmp_path: Path) -> None:
    status = json.loads(cluster.run("status", "--wait", "--json").stdout)
    assert any(item["counters"].get("start_time_milliseconds") for item in status["processes"])

    def get_status() -> dict:
        step_count = len(list(tmp_path.glob("restarted-*")))
        for process in status["processes"]:
            process["counters"]["start_time_milliseconds"] = step_count
            if process["role"] == "node" and process["id"] in gateway.handover_nodes:
                process["handover"] = "complete"
        return status

    with _StatusGateway(get_status) as gateway:
        _restart_deployment(tmp_path, gateway, exit_code=0)
    assert len(list(tmp_path.glob("restarted-*"))) == 3
    assert gateway.handover_nodes == [0, 1]


def test_cluster_of_an_incompatible_version_is_not_restarted(tmp_path: Path) -> None:
    status = {"is_ready": True, "is_halted": False, "replication_factor": 2, "processes": []}
    with _StatusGateway(lambda: status) as gateway:
        assert "version 0.2.0 or older" in _restart_deployment(tmp_path, gateway, exit_code=2)
    assert not list(tmp_path.glob("restarted-*"))


def test_cluster_start_repairs_what_a_restart_waits_for(private_cluster: LocalCluster) -> None:
    cluster = private_cluster
    cluster.start(2)
    cluster.kill_processes([cluster.get_processes("node")[1]["pid"]])
    cluster.wait_for_status(lambda status: not status["is_ready"])
    cluster.expect_exits(cluster.find_pids())
    command = [BINARY, "cluster", "restart", "--dir", cluster.directory]
    with subprocess.Popen(command) as restart:
        try:
            wait_until((cluster.directory / "restart.lock").exists, restart.poll)
            run_buftree("cluster", "start", "--dir", cluster.directory)
            assert restart.wait(TIMEOUT_SECONDS) == 0
        finally:
            restart.kill()
