"""A gateway that stops hands its result streams over, so that no query is repeated."""

import concurrent.futures
import os
import signal
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import LocalCluster, wait_until
from plain_flight import PlainClient, decode_metadata, encode_json
from pyarrow import parquet

import buftree

_RECORD_COUNT = 100_000
_SCHEMA = pa.schema({"id": pa.int64()})
_IDS = pa.array(range(_RECORD_COUNT))


def _read_with_python(cluster: LocalCluster, sequence: int, _: Path) -> pa.Table:
    with buftree.connect(cluster.directory) as client, client.open_result_stream("ids") as stream:
        return stream.subscribe(sequence).result()


def _read_with_command(cluster: LocalCluster, sequence: int, directory: Path) -> pa.Table:
    cluster.run("results", sequence, "--results", directory)
    return parquet.read_table(directory / f"{sequence}.parquet")


@pytest.mark.parametrize("read_result", [_read_with_python, _read_with_command])
def test_restart_of_the_only_gateway_repeats_no_query(
    private_cluster: LocalCluster,
    tmp_path: Path,
    read_result: Callable[[LocalCluster, int, Path], pa.Table],
) -> None:
    cluster = private_cluster
    cluster.start(2, "--replication-factor=1", "--gateways=1", "--node-timeout=5m")
    with buftree.connect(cluster.directory) as client:
        client.create_table("ids", _SCHEMA, ["id"])
        client.submit("ids", pa.table({"id": _IDS}))
        lookups = pa.table({"op": pa.repeat("lookup", _RECORD_COUNT), "id": _IDS})
        client.execute("ids", lookups)

    def get_counter(name: str) -> int:
        return cluster.get_node_counters(name)[0]

    # Node 0 delivers its part of the result before the restart, and node 1 after it.
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with cluster.pause_process(cluster.get_processes("node")[1]["pid"]):
            with buftree.connect(cluster.directory) as client:
                sequence = client.submit("ids", lookups).sequence
            earlier_round = cluster.get_status()["planned_round"]
            result = pool.submit(read_result, cluster, sequence, tmp_path)
            wait_until(lambda: get_counter("answered_round") > earlier_round, cluster.get_status)
            applied_bytes = get_counter("applied_bytes")
            (gateway,) = cluster.get_processes("gateway")
            cluster.expect_exits([gateway["pid"]])
            os.kill(gateway["pid"], signal.SIGTERM)
            wait_until(lambda: not cluster.find_pids("gateway"), cluster.format_log_tails)
            assert not result.done()
        cluster.start(2)
        assert result.result()["id"].combine_chunks() == _IDS
    last_round = cluster.get_status()["planned_round"]
    wait_until(lambda: get_counter("answered_round") >= last_round, cluster.get_status)
    assert get_counter("applied_bytes") == applied_bytes


def test_ticket_with_an_unusable_token(private_cluster: LocalCluster) -> None:
    private_cluster.start(2)
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("ids", _SCHEMA, ["id"])
    plain_client = PlainClient(private_cluster.get_gateway_addresses()[0])

    def read_first_metadata(**fields: object) -> dict[str, object]:
        reader = plain_client.open_stream(encode_json(type="results", table="ids", **fields))
        metadata = decode_metadata(reader.read_chunk().app_metadata)
        reader.cancel()
        return metadata

    handover = {"follow": True, "resume_token": "12345", "resume_sequences": [1]}
    assert read_first_metadata(resumable=True, **handover).keys() == {"stream"}
    with pytest.raises(pa.ArrowInvalid, match='requires "resumable"'):
        read_first_metadata(**handover)
    with pytest.raises(pa.ArrowInvalid, match='requires "follow"'):
        read_first_metadata(resumable=True, sequences=[1])
