"""Planned changes to a cluster that is under load."""

import contextlib
import shutil
import subprocess
import time
from collections.abc import Iterator

import bulk_data
import pyarrow as pa
import pytest
from checked_load import run_checked_load
from local_cluster import BINARY, LocalCluster, run_buftree, wait_until, with_and_without_routing
from plain_flight import PlainClient, encode_json

import buftree


def _get_pids(cluster: LocalCluster) -> set[int]:
    return {process["pid"] for process in cluster.get_processes()}


@contextlib.contextmanager
def _run_restart(cluster: LocalCluster, *options: str) -> Iterator[subprocess.Popen[str]]:
    cluster.expect_exits(list(_get_pids(cluster)))
    command = [str(BINARY), "cluster", "restart", "--dir", str(cluster.directory), *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
            wait_until(lambda: process.poll() is not None, cluster.get_status)
        finally:
            process.kill()
    assert process.returncode == 0
    cluster.record_pids()


def _wait_for_answers(cluster: LocalCluster) -> int:
    """Waits until the queries of the rounds that are planned now are answered. Returns the last."""
    planned_round: int = cluster.get_status()["planned_round"]
    cluster.wait_for_status(lambda status: status["answered_round"] >= planned_round)
    return planned_round


def test_rolling_restart_under_load(private_cluster: LocalCluster) -> None:
    cluster = private_cluster
    cluster.start(4)
    old_pids = _get_pids(cluster)
    with buftree.connect(cluster.directory) as client, run_checked_load(client):
        first_sequence = client.get_status()["sequence"]
        lines: list[str] = []
        answered_rounds: list[int] = []
        with _run_restart(cluster, "--result-interval=0") as restart:
            assert restart.stdout
            for line in restart.stdout:
                lines.append(line.rstrip())
                # A takeover in the next step resets answered_round to 0 until all nodes report.
                status = cluster.wait_for_status(
                    lambda status: status["answered_round"] >= max(answered_rounds, default=1)
                )
                answered_rounds.append(status["answered_round"])
        assert client.get_status()["sequence"] > first_sequence
    # The last status follows the end of the restart.
    assert answered_rounds[0] < answered_rounds[-2]
    assert lines == [f"Restarted host{index} ({index + 1} of 4)" for index in range(4)]
    assert {process["handover"] for process in cluster.get_processes("node")} == {"none"}
    assert not old_pids & _get_pids(cluster)


def test_rounds_are_answered_after_each_step_of_a_rolling_restart(
    private_cluster: LocalCluster,
) -> None:
    cluster = private_cluster
    cluster.start(4)
    old_pids = _get_pids(cluster)
    with buftree.connect(cluster.directory) as client, run_checked_load(client):
        first_sequence = client.get_status()["sequence"]
        lines, answered_rounds = [], []
        with _run_restart(cluster, "--result-interval=0") as restart:
            assert restart.stdout
            for line in restart.stdout:
                lines.append(line.rstrip())
                # The results must not depend on the later steps.
                with cluster.pause_process(restart.pid):
                    answered_rounds.append(_wait_for_answers(cluster))
        assert client.get_status()["sequence"] > first_sequence
    assert answered_rounds == sorted(answered_rounds)
    assert 0 < answered_rounds[0] < answered_rounds[-1]
    assert lines == [f"Restarted host{index} ({index + 1} of 4)" for index in range(4)]
    assert {process["handover"] for process in cluster.get_processes("node")} == {"none"}
    assert not old_pids & _get_pids(cluster)


def test_rolling_restart_stops_no_node_that_has_undelivered_results(
    private_cluster: LocalCluster,
) -> None:
    cluster, ids = private_cluster, range(20_000)
    cluster.start(2, "--memory=64MiB")
    with buftree.connect(cluster.directory) as client:
        bulk_data.create_table(client, "records")
        client.submit("records", bulk_data.open_reader(ids))
        # The result exceeds all buffers between the nodes and a client that does not read.
        ranges = pa.concat_tables([bulk_data.create_range_batch(0, len(ids))] * 20)
        sequence = client.submit("records", ranges).sequence
    ticket = encode_json(type="results", table="records", sequences=[sequence])
    reader = PlainClient(cluster.get_gateway_addresses()[0]).open_stream(ticket)
    while not (rows := reader.read_chunk().data) or not rows.num_rows:
        pass
    old_pids = _get_pids(cluster)

    with _run_restart(cluster, "--handover-timeout=1h"):
        wait_until(
            lambda: "pending" in _get_nodes(cluster, "handover").values(), cluster.get_status
        )
        pids = _get_pids(cluster)
        for _ in range(25):
            time.sleep(0.2)
            assert "pending" in _get_nodes(cluster, "handover").values()
            assert _get_pids(cluster) == pids
        reader.cancel()
    assert not old_pids & _get_pids(cluster)


def test_rolling_restart_stops_nothing_while_a_copy_is_missing(
    private_cluster: LocalCluster,
) -> None:
    cluster = private_cluster
    cluster.start(2)
    lost_pid = cluster.get_processes("node")[1]["pid"]
    cluster.kill_processes([lost_pid])
    cluster.wait_for_status(lambda status: not status["is_ready"])
    error = cluster.run(
        "cluster", "restart", "--dir", cluster.directory, "--timeout=1s", expected_exit_code=3
    ).stderr
    assert "stopped at host0 (1 of 3)" in error
    assert "node1" in error or "silent" in error
    cluster.assert_healthy()


def _get_nodes(cluster: LocalCluster, field: str) -> dict[int, object]:
    return {node["id"]: node[field] for node in cluster.get_processes("node")}


def _wait_until_nodes_store_data(cluster: LocalCluster) -> None:
    wait_until(lambda: all(cluster.get_node_counters("stored_bytes")), cluster.get_status)


@with_and_without_routing
def test_every_original_node_is_replaced_under_load(
    private_cluster: LocalCluster, routing_options: tuple[str, ...]
) -> None:
    cluster = private_cluster
    cluster.start(2, "--hosts=4", "--min-move-bytes=32KiB", *routing_options)
    with buftree.connect(cluster.directory) as client, run_checked_load(client):
        cluster.start(4)
        _wait_until_nodes_store_data(cluster)
        assert "safe to stop" in cluster.run("drain-node", 0, "--host=host1").stdout
        assert _get_nodes(cluster, "mode") == {0: "drained", 1: "drained", 2: "active", 3: "active"}
        assert "the last spare host is draining" in cluster.run("status").stdout
        pids = _get_nodes(cluster, "pid")
        cluster.expect_exits([pids[0], pids[1]])
        assert cluster.run("remove-node", 0, 1).stdout == "Removed: nodes 0, 1\n"
        for index in range(2):
            shutil.rmtree(cluster.directory / f"node{index}")
        # Removed nodes stay removed.
        cluster.start(4)
        assert _get_nodes(cluster, "pid") == {2: pids[2], 3: pids[3]}
        cluster.run("status", "--wait")


def test_lost_node_is_removed_under_load(private_cluster: LocalCluster) -> None:
    cluster = private_cluster
    cluster.start(3, "--repair-delay=1h")
    with buftree.connect(cluster.directory) as client, run_checked_load(client):
        _wait_until_nodes_store_data(cluster)
        cluster.kill_processes([_get_nodes(cluster, "pid")[1]])
        shutil.rmtree(cluster.directory / "node1")
        cluster.run("drain-node", 1)
        cluster.run("remove-node", 1)
        assert "no spare host" in cluster.run("status", "--wait").stdout
        assert _get_nodes(cluster, "state") == {0: "up", 2: "up"}
        # One of the two now has all data.
        cluster.kill_processes([_get_nodes(cluster, "pid")[0]])
        shutil.rmtree(cluster.directory / "node0")
        cluster.start(3)


def test_unsafe_changes_are_refused(private_cluster: LocalCluster) -> None:
    cluster = private_cluster
    cluster.start(3)
    all_active = dict.fromkeys(range(3), "active")
    for arguments, exit_code, expected_text in [
        (["drain-node", 0, 1], 2, "replication_factor is 2"),
        (["drain-node", 3], 2, "there is no node 3"),
        (["drain-node", "--host=host9"], 2, "host 'host9' has no nodes"),
        (["drain-node"], 2, "give the ids"),
        (["remove-node", 0], 3, "run `buftree drain-node 0` first"),
    ]:
        assert expected_text in cluster.run(*arguments, expected_exit_code=exit_code).stderr
        assert _get_nodes(cluster, "mode") == all_active

    with buftree.connect(cluster.directory, retry_timeout=1) as client:
        for node, mode in [(2**32, "draining"), (0, "deleted")]:
            with pytest.raises(buftree.InvalidInputError):
                client.set_node_mode(node, mode)
        client.set_node_mode(0, "draining")
        cluster.wait_for_status(lambda status: status["processes"][0]["mode"] == "drained")
        with pytest.raises(buftree.RefusedError, match="is running"):
            client.set_node_mode(0, "removed")
    addresses = ",".join(cluster.get_gateway_addresses())
    process = run_buftree("remove-node", 0, "--timeout=0", cluster=addresses, expected_exit_code=3)
    assert "waiting until you stop node 0" in process.stderr
    cluster.run("drain-node", 0, "--cancel")
    assert _get_nodes(cluster, "mode") == all_active


def test_read_only_token_cannot_drain(secure_cluster: LocalCluster) -> None:
    credentials = secure_cluster.directory / "credentials/clients/reader"
    process = secure_cluster.run(
        "drain-node", 0, "--credentials", credentials, expected_exit_code=2
    )
    assert "set_node_mode" in process.stderr
    assert set(_get_nodes(secure_cluster, "mode").values()) == {"active"}
