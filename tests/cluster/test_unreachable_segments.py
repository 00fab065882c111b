"""Service while every holder of a segment is down or lacks it."""

import concurrent.futures
import contextlib
import shutil
import time
from pathlib import Path

import pyarrow as pa
from bounded_cluster import open_bounded_cluster
from local_cluster import TIMEOUT_SECONDS, LocalCluster

import buftree

_ROWS = pa.table({"id": [1]})
_LOOKUP = pa.table({"op": ["lookup"], "id": [1]})
_RESULT_TIMEOUT_SECONDS = 20
# The paused nodes must stay up, also on a busy machine.
_NODE_TIMEOUT_OPTION = "--node-timeout=8s"
# The --node-timeout, and the time for a returned node to report.
_SETTLING_SECONDS = 10


def _get_down_node_ids(status: dict) -> list[int]:
    nodes = [process for process in status["processes"] if process["role"] == "node"]
    return [node["id"] for node in nodes if node["state"] == "down"]


def _submit_lookups(client: buftree.Client, tables: list[str]) -> dict[str, int]:
    """Returns the sequence numbers of the lookups that are acknowledged."""
    sequences = {}
    for table in tables:
        with contextlib.suppress(buftree.BuftreeError):
            sequences[table] = client.submit(table, _LOOKUP).sequence
    return sequences


def test_queries_after_an_unreachable_segment_are_refused_or_answered(
    private_cluster: LocalCluster,
) -> None:
    cluster = private_cluster
    cluster.start(4, "--hosts=4", _NODE_TIMEOUT_OPTION)
    pids = [node["pid"] for node in cluster.get_processes("node")]
    tables = [f"table{index}" for index in range(4)]
    with (
        buftree.connect(cluster.directory) as client,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        for table in [*tables, "written"]:
            client.create_table(table, _ROWS.schema, ["id"])
        with cluster.pause_process(pids[2]), cluster.pause_process(pids[3]):
            submission = pool.submit(client.submit, "written", _ROWS)
            # The acknowledgement needs the paused nodes, which have the control backup.
            cluster.wait_for_status(lambda status: status["sequence"] == 1)
            cluster.kill_processes(pids[:2])
        submission.result()
    cluster.wait_for_status(lambda status: _get_down_node_ids(status) == [0, 1])
    assert cluster.get_status()["available_host_count"] == 2
    with (
        buftree.connect(cluster.directory, retry_timeout=1) as client,
        buftree.connect(cluster.directory, retry_timeout=TIMEOUT_SECONDS) as stream_client,
        contextlib.ExitStack() as stack,
    ):
        futures = [
            stack.enter_context(stream_client.open_result_stream(table)).subscribe(sequence)
            for table, sequence in _submit_lookups(client, tables).items()
        ]
        unanswered = concurrent.futures.wait(futures, _RESULT_TIMEOUT_SECONDS).not_done
    assert not unanswered


def test_queries_beside_an_empty_holder_are_refused_or_answered(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 90) as cluster:
        cluster.run_command("cluster", "start", "--nodes=2", _NODE_TIMEOUT_OPTION)
        for table in ("written", "queried"):
            cluster.create_table(table)
            cluster.run_command("submit", table, "-", input_text="id\n1\n")
        processes = LocalCluster(cluster.directory)
        pids = [node["pid"] for node in processes.get_processes("node")]
        own_options = ("--dir=", "--id=", "--host=", "--listen=")
        arguments = cluster.read_command_lines()["node0"]
        arguments = [item for item in arguments if not item.startswith(own_options)]
        # These nodes hold log segments, but no shard.
        holders = {
            f"node{node_id}": [
                *(*arguments, f"--dir={cluster.directory}/node{node_id}", f"--id={node_id}"),
                *(f"--host=host{node_id}", "--listen=127.0.0.1:0"),
            ]
            for node_id in (2, 3)
        }
        cluster.launch_servers(holders)
        cluster.wait_for_status(lambda status: status["available_host_count"] == 4)
        holder_pids = list(cluster.get_launched_pids())
        with (
            buftree.connect(cluster.directory) as client,
            concurrent.futures.ThreadPoolExecutor() as pool,
        ):
            # The pause must end within the node timeout, so no command is started during it.
            with processes.pause_process(pids[0]), processes.pause_process(pids[1]):
                submission = pool.submit(client.submit, "written", pa.table({"id": [2]}))
                # The acknowledgement needs the paused nodes, which have the control backup.
                processes.wait_for_status(lambda status: status["sequence"] == 3)
                processes.kill_processes(holder_pids)
            submission.result()
        cluster.wait_for_status(lambda status: status["available_host_count"] == 2)
        shutil.rmtree(cluster.directory / "node2")
        cluster.launch_servers({"node2": holders["node2"]})
        time.sleep(_SETTLING_SECONDS)
        process = cluster.try_command(
            *("submit", "queried", "-", "--results", tmp_path / "results"),
            input_text="op,id\nlookup,1\n",
            timeout_seconds=_RESULT_TIMEOUT_SECONDS,
        )
        assert process, f"no result or refusal within {_RESULT_TIMEOUT_SECONDS} s"
