"""`status` is not healthy while a coordinator cannot use etcd."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from local_cluster import LocalCluster, ProcessHandle, reserve_address, wait_until


def test_paused_member_is_no_voter(private_cluster: LocalCluster) -> None:
    private_cluster.start(2)
    problem = "etcd is not a voter: coordinator1"

    def pause_member_and_check_status() -> bool:
        """Returns False if the supervisor replaced the member first, after a stall of 20 s."""
        private_cluster.run("status", "--wait")
        (pid,) = private_cluster.find_pids("coordinator1/etcd")
        member = ProcessHandle(pid)
        os.kill(pid, signal.SIGSTOP)
        wait_until(
            lambda: problem in private_cluster.run("status").stdout or not member.is_running(),
            private_cluster.get_status,
        )
        return member.is_running()

    wait_until(pause_member_and_check_status, private_cluster.get_status)


@pytest.mark.parametrize("mistake", ["endpoints", "prefix"])
def test_standby_that_cannot_read_an_external_etcd(
    private_cluster: LocalCluster, mistake: str
) -> None:
    """The members of the other two coordinators serve as its external etcd."""
    private_cluster.start(2)
    coordinators = private_cluster.get_processes("coordinator")
    standby, _, active = sorted(coordinators, key=lambda item: item["state"] == "active")
    command = Path(f"/proc/{standby['pid']}/cmdline").read_text().split("\0")[:-1]
    # After a takeover on a busy machine, it would create a cluster under the wrong prefix.
    command.append("--takeover-timeout=1m")
    host, port = active["address"].split(":")
    endpoints_option = f"--etcd-endpoints={host}:{int(port) + 1}"
    problem = f"cannot read the control log from etcd: coordinator{standby['id']}"
    private_cluster.kill_processes([standby["pid"]])

    with reserve_address() as address:
        wrong_options = {
            "endpoints": [f"--etcd-endpoints={address}"],
            "prefix": [endpoints_option, "--etcd-prefix=/other/"],
        }[mistake]
        with subprocess.Popen([*command, *wrong_options]) as process:
            try:
                private_cluster.wait_for_status(
                    lambda status: process.pid in (item["pid"] for item in status["processes"])
                )
                wait_until(
                    lambda: problem in private_cluster.run("status").stdout,
                    private_cluster.get_status,
                )
            finally:
                process.kill()
    with subprocess.Popen([*command, endpoints_option]) as process:
        try:
            private_cluster.run("status", "--wait")
        finally:
            process.kill()
