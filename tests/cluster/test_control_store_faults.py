"""Damaged and lost coordinator directories, with real processes and etcd's own client."""

import json
import shutil
import subprocess
import time
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, wait_until

import buftree

_HEAD_KEY = b"/buftree/head"
_SCHEMA = pa.schema([("id", pa.int64())])


@pytest.fixture
def commands(private_cluster: LocalCluster) -> list[list[str]]:
    """Starts the cluster with a table, and returns the coordinators' command lines."""
    private_cluster.start(2)
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("rows", _SCHEMA, ["id"])
    _insert_rows(private_cluster, range(10))
    return [
        Path(f"/proc/{process['pid']}/cmdline").read_text().split("\0")[:-1]
        for process in private_cluster.get_processes("coordinator")
    ]


def _insert_rows(cluster: LocalCluster, ids: range) -> None:
    with buftree.connect(cluster.directory) as client:
        for row_id in ids:
            client.submit("rows", pa.table({"id": [row_id]}))


def _assert_rows(cluster: LocalCluster, row_count: int) -> None:
    with buftree.connect(cluster.directory) as client:
        result = client.execute("rows", pa.table({"op": ["lookup"] * 99, "id": range(99)}))
    assert sorted(result["id"].to_pylist()) == list(range(row_count))


def _get_endpoints(command: list[str]) -> list[str]:
    option = next(item for item in command if item.startswith("--coordinators="))
    addresses = (address.split(":") for address in option.split("=")[1].split(","))
    return [f"{host}:{int(port) + 1}" for host, port in addresses]


def _run_etcdctl(endpoint: str, *arguments: str) -> dict:
    command = ["etcdctl", f"--endpoints={endpoint}", "--write-out=json", *arguments]
    timeout_option = f"--command-timeout={TIMEOUT_SECONDS}s"
    output = subprocess.run([*command, timeout_option], check=True, capture_output=True).stdout
    return json.loads(output)


def _assert_equal_members(endpoints: list[str]) -> None:
    """Compares all keys, values and revisions as of one write."""
    _run_etcdctl(endpoints[0], "put", "/marker", "")
    contents = []
    for endpoint in endpoints:
        revision = _run_etcdctl(endpoint, "get", "/marker")["kvs"][0]["mod_revision"]
        contents.append(_run_etcdctl(endpoint, "get", "--prefix", "/", f"--rev={revision}")["kvs"])
    assert contents[0] == contents[1] == contents[2]


def _kill_coordinator(cluster: LocalCluster, coordinator_id: int) -> None:
    name = f"{cluster.directory}/coordinator{coordinator_id}"
    while pids := [pid for pid in cluster.find_pids() if name in _read_arguments(pid)]:
        cluster.kill_processes(pids)


def _read_arguments(pid: int) -> str:
    try:
        return Path(f"/proc/{pid}/cmdline").read_text()
    except OSError:
        return ""


def _spawn_coordinator(cluster: LocalCluster, command: list[str]) -> subprocess.Popen:
    with (cluster.directory / "logs/manual.log").open("a") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def _flip_head_bits(database_path: Path) -> None:
    """Flips one bit in the checksum of each stored version of the head."""
    contents = bytearray(database_path.read_bytes())
    value_prefix = b"\x2a\x19\x01"  # Field 5, 25 bytes, format version 1.
    start = contents.find(_HEAD_KEY)
    assert start >= 0
    while start >= 0:
        offset = contents.find(value_prefix, start, start + 40)
        if offset >= 0:
            contents[offset + len(value_prefix)] ^= 1
        start = contents.find(_HEAD_KEY, start + 1)
    database_path.write_bytes(contents)


def test_damaged_member_is_named_and_rebuilt(private_cluster: LocalCluster, commands) -> None:
    for coordinator_id in range(3):
        private_cluster.commit_etcd_database(coordinator_id)
        private_cluster.kill_processes(private_cluster.find_pids())
        _flip_head_bits(
            private_cluster.directory / f"coordinator{coordinator_id}/etcd/member/snap/db"
        )
        private_cluster.start(2)
        private_cluster.run("status", "--wait")
        _insert_rows(private_cluster, range(10 + coordinator_id, 11 + coordinator_id))
        _assert_equal_members(_get_endpoints(commands[0]))
        processes = private_cluster.get_processes("coordinator")
        damaged_ids = [item["id"] for item in processes if item["counters"]["etcd_damage_count"]]
        assert damaged_ids == [coordinator_id]
        assert f"was damaged: coordinator{coordinator_id}" in private_cluster.run("status").stdout
    _assert_rows(private_cluster, 13)


def test_kill_during_a_restart_and_a_lost_directory(
    private_cluster: LocalCluster, commands
) -> None:
    _kill_coordinator(private_cluster, 0)
    _insert_rows(private_cluster, range(10, 20))
    coordinator = _spawn_coordinator(private_cluster, commands[0])
    deadline = time.monotonic() + TIMEOUT_SECONDS
    etcd_path = f"{private_cluster.directory}/coordinator0/etcd"
    while not any(etcd_path in _read_arguments(pid) for pid in private_cluster.find_pids()):
        assert time.monotonic() < deadline
    coordinator.kill()
    coordinator.wait()
    _insert_rows(private_cluster, range(20, 30))
    private_cluster.kill_processes(private_cluster.find_pids())
    shutil.rmtree(private_cluster.directory / "coordinator1")
    private_cluster.start(2)
    _assert_rows(private_cluster, 30)
    _assert_equal_members(_get_endpoints(commands[0]))


def test_members_are_equal_after_sole_survivor(private_cluster: LocalCluster, commands) -> None:
    private_cluster.stop()
    for coordinator_id in (1, 2):
        shutil.rmtree(private_cluster.directory / f"coordinator{coordinator_id}")
    survivor = _spawn_coordinator(private_cluster, [*commands[0], "--etcd-sole-survivor"])
    log_path = private_cluster.directory / "logs/manual.log"
    wait_until(lambda: "starting etcd" in log_path.read_text(), log_path.read_text)
    private_cluster.start(2)
    _assert_equal_members(_get_endpoints(commands[0]))

    _kill_coordinator(private_cluster, 0)
    survivor.wait()
    private_cluster.start(2)
    _insert_rows(private_cluster, range(10, 20))
    _assert_rows(private_cluster, 20)
    _assert_equal_members(_get_endpoints(commands[0]))


def test_etcd_trust_directory_starts_two_coordinators_without_the_third(
    private_cluster: LocalCluster, commands
) -> None:
    for coordinator_id in range(3):
        _kill_coordinator(private_cluster, coordinator_id)
    coordinators = [
        _spawn_coordinator(private_cluster, [*command, "--etcd-trust-directory"])
        for command in commands[:2]
    ]
    _insert_rows(private_cluster, range(10, 20))
    _assert_rows(private_cluster, 20)

    for coordinator_id, coordinator in enumerate(coordinators):
        _kill_coordinator(private_cluster, coordinator_id)
        coordinator.wait()
    private_cluster.start(2)
    _assert_rows(private_cluster, 20)
    _assert_equal_members(_get_endpoints(commands[0]))
