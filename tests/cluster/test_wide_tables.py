"""The open calls of a table with 1,024 columns stay within a gateway's memory."""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import MIB, LocalCluster
from plain_flight import FLIGHT_ERRORS, PlainClient, encode_json

import buftree

_MEMORY_MIB = 128
_NAMES = [f"feature_{index:012}" for index in range(1024)]


@pytest.fixture
def plain_client(private_cluster: LocalCluster) -> Iterator[PlainClient]:
    private_cluster.start(2, "--memory", f"{_MEMORY_MIB}MiB")
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("wide", pa.schema(dict.fromkeys(_NAMES, pa.int64())), _NAMES[:1])
    plain_client = PlainClient(private_cluster.get_gateway_addresses()[0])
    yield plain_client
    plain_client.client.close()


def _open_result_stream(client: PlainClient, exit_stack: contextlib.ExitStack, **fields: object):
    reader = client.open_stream(encode_json(type="results", table="wide", follow=True, **fields))
    exit_stack.callback(reader.cancel)
    return reader


def _get_gateway_peak_bytes(cluster: LocalCluster) -> int:
    status = Path(f"/proc/{cluster.get_processes('gateway')[0]['pid']}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+) kB", status)[0]) << 10


def test_idle_result_streams_share_their_schema(private_cluster, plain_client) -> None:
    with contextlib.ExitStack() as exit_stack:
        for _ in range(150):
            assert _open_result_stream(plain_client, exit_stack).schema.names[3:] == _NAMES
        assert _get_gateway_peak_bytes(private_cluster) <= _MEMORY_MIB * MIB


def test_distinct_large_selections_are_refused(private_cluster, plain_client) -> None:
    with contextlib.ExitStack() as exit_stack:

        def open_distinct_selections() -> None:
            for index in range(1, 150):
                names = _NAMES[:index] + _NAMES[index + 1 :]
                reader = _open_result_stream(plain_client, exit_stack, columns=names)
                assert reader.schema.names[3:] == names

        with pytest.raises(FLIGHT_ERRORS, match=r"refused: .* another selection of 1023 columns"):
            open_distinct_selections()
        for names in (_NAMES[:1] + _NAMES[2:], _NAMES[:10]):
            reader = _open_result_stream(plain_client, exit_stack, columns=names)
            assert reader.schema.names[3:] == names
        assert _open_result_stream(plain_client, exit_stack).schema.names[3:] == _NAMES
        assert _get_gateway_peak_bytes(private_cluster) <= _MEMORY_MIB * MIB
