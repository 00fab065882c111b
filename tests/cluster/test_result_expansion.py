"""Requests whose output or parsed form is far larger than they are."""

import contextlib
import json

import numpy as np
import pyarrow as pa
import pytest
from local_cluster import MIB, LocalCluster
from plain_flight import FLIGHT_ERRORS, PlainClient, encode_json
from pyarrow import flight

import buftree

_MEMORY_MIB = 160
_MAX_MESSAGE_BYTES = 4 * MIB


@pytest.fixture
def small_client(private_cluster):
    """A client of a cluster whose servers must stay within their memory."""
    private_cluster.start(2, "--memory", f"{_MEMORY_MIB}MiB")
    with buftree.connect(private_cluster.directory) as client:
        yield client
    for pid in (process["pid"] for process in private_cluster.get_processes()):
        with open(f"/proc/{pid}/status") as status:
            (line,) = (line for line in status if line.startswith("VmHWM:"))
        assert int(line.split()[1]) * 1024 <= _MEMORY_MIB * MIB


def _connect_plain(cluster: LocalCluster) -> PlainClient:
    return PlainClient(cluster.get_gateway_addresses()[0])


def _make_ranges(count, limit=None):
    return pa.table({"op": ["range"] * count, "limit": pa.array([limit] * count, pa.uint64())})


def _load_table(client, **columns):
    rows = pa.table(columns)
    client.create_table("records", rows.schema, ["id"])
    client.submit("records", rows)


def _read_batches(cluster, sequence, **fields):
    plain = _connect_plain(cluster)
    for message in plain.open_stream(encode_json(type="results", sequences=[sequence], **fields)):
        assert message.data.nbytes <= _MAX_MESSAGE_BYTES
        yield message.data


def _repeat_aggregate(function, column):
    return [{"name": f"a{index}", "function": function, "column": column} for index in range(64)]


def test_overlapping_descending_ranges_return_all_rows(private_cluster, small_client):
    _load_table(small_client, id=range(1000), note=["x" * 1000] * 1000)
    sequence = small_client.submit("records", _make_ranges(200)).sequence
    batches = _read_batches(private_cluster, sequence, descending=True)
    row_ids = [np.asarray(batch["op_index"]) * 1000 + np.asarray(batch["id"]) for batch in batches]
    assert np.array_equal(np.unique(np.concatenate(row_ids)), np.arange(200_000))


@pytest.mark.parametrize("limit", [None, 1])
def test_rows_of_repeated_string_aggregates_arrive_in_pieces(private_cluster, small_client, limit):
    note = "x" * 50_000
    _load_table(small_client, id=[1], note=[note])
    sequence = small_client.submit("records", _make_ranges(60, limit)).sequence
    op_indices = []
    for batch in _read_batches(
        private_cluster, sequence, aggregates=_repeat_aggregate("max", "note")
    ):
        op_indices += batch["op_index"].to_pylist()
        assert batch["a0"].to_pylist() == batch["a63"].to_pylist() == [note] * len(batch)
    assert sorted(op_indices) == list(range(60))


def test_aggregate_row_beyond_a_message_is_invalid(private_cluster, small_client):
    _load_table(small_client, id=[1], note=["x" * 1_000_000])
    sequence = small_client.submit("records", _make_ranges(3)).sequence
    with pytest.raises(FLIGHT_ERRORS, match=r"invalid: the aggregates of op_index \d .* at most"):
        list(_read_batches(private_cluster, sequence, aggregates=_repeat_aggregate("min", "note")))


def test_nulls_of_a_wide_added_column_arrive_in_pieces(private_cluster, small_client):
    _load_table(small_client, id=range(40_000))
    small_client.add_column("records", pa.field("embedding", pa.binary(6144)))
    sequence = small_client.submit("records", _make_ranges(1)).sequence
    ids = [np.asarray(batch["id"]).copy() for batch in _read_batches(private_cluster, sequence)]
    assert np.array_equal(np.unique(np.concatenate(ids)), np.arange(40_000))


def test_aggregates_of_long_ranges_fit_the_gateway(small_client):
    row_count = 1_500_000
    ids = np.arange(row_count)
    # All rows' cells of this column would exceed the gateway's memory for partial aggregates.
    categories = pa.array([f"category number {index:04}" for index in range(100)])
    _load_table(small_client, id=ids, category=categories.take(ids % 100))

    def aggregate(ranges, column, function, **options):
        aggregates = {"value": (column, function)}
        result = small_client.execute("records", ranges, aggregates=aggregates, **options)
        return result["value"].to_pylist()

    assert aggregate(_make_ranges(1), "id", "count_distinct") == [row_count]
    assert aggregate(_make_ranges(1, 20_000), "id", "sum", descending=True) == [ids[-20_000:].sum()]
    repeated = {f"a{index}": ("category", "count_distinct") for index in range(64)}
    result = small_client.execute("records", _make_ranges(3), aggregates=repeated)
    assert result["a0"].to_pylist() == result["a63"].to_pylist() == [100] * 3


def test_unread_exports_with_long_filters_fit_the_gateway(private_cluster, small_client):
    _load_table(small_client, id=range(100), note=["x" * 100_000] * 100)
    plain = _connect_plain(private_cluster)
    endpoints = plain.begin_export(table="records").endpoints
    ticket = json.loads(endpoints[0].ticket.ticket)
    ticket["upper"] = json.loads(endpoints[-1].ticket.ticket)["upper"]
    ticket["filters"] = [{"column": "id", "operator": "not in", "value": []}] * 8000
    # The client's buffers then take little of each stream.
    options = [("grpc.http2.bdp_probe", 0)]
    address = f"grpc://{private_cluster.get_gateway_addresses()[0]}"
    long_ticket = flight.Ticket(encode_json(**ticket))
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(flight.connect(address, generic_options=options))
        for _ in range(80):
            stack.callback(connection.do_get(long_ticket, plain.options).cancel)
    assert plain.open_stream(long_ticket.ticket).read_all()["id"].to_pylist() == list(range(100))
