"""Service while every holder of a segment is down."""

import concurrent.futures
import contextlib

import pyarrow as pa
from local_cluster import TIMEOUT_SECONDS, LocalCluster

import buftree

_ROWS = pa.table({"id": [1]})
_LOOKUP = pa.table({"op": ["lookup"], "id": [1]})
_RESULT_TIMEOUT_SECONDS = 20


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
    cluster.start(4, "--hosts=4")
    pids = [node["pid"] for node in cluster.get_processes("node")]
    tables = [f"table{index}" for index in range(4)]
    with buftree.connect(cluster.directory) as client:
        for table in [*tables, "written"]:
            client.create_table(table, _ROWS.schema, ["id"])
        with cluster.pause_process(pids[2]), cluster.pause_process(pids[3]):
            with contextlib.suppress(buftree.BuftreeError):
                client.submit("written", _ROWS)
            cluster.kill_processes(pids[:2])
    cluster.wait_for_status(lambda status: status["available_host_count"] == 2)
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
