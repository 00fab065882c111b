"""docs/protocol.md, through plain pyarrow.flight."""

import json
import random
import subprocess
import sys
from collections.abc import Iterator

import bulk_data
import payments
import pyarrow as pa
import pytest
from local_cluster import LocalCluster, wait_until, with_and_without_routing
from model import assert_rows_equal, read_export
from plain_flight import FLIGHT_ERRORS, PlainClient, decode_metadata, encode_json, read_results

import buftree

pytestmark = pytest.mark.sanitizer

_UNFINISHED_CLIENT_SCRIPT = """
import sys
import pyarrow as pa
from pyarrow import flight
client = flight.connect(f"grpc://{sys.argv[1]}")
batch = pa.table({"id": pa.arange(1, 1_000_000)})
writer, reader = client.do_put(flight.FlightDescriptor.for_command(sys.argv[2]), batch.schema)
writer.write_table(batch, max_chunksize=100_000)
print("written", flush=True)
sys.stdin.read()
"""


@pytest.fixture
def gateways(cluster: LocalCluster) -> Iterator[list[PlainClient]]:
    gateways = [PlainClient(address) for address in cluster.get_gateway_addresses()]
    yield gateways
    for gateway in gateways:
        gateway.client.close()


@pytest.fixture
def id_table(client: buftree.Client, table: str) -> str:
    client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    return table


def _create_inserts(*ids: int | None) -> pa.Table:
    return pa.table({"id": pa.array(ids, pa.int64())})


def _read_ids(client: buftree.Client, table: str) -> list[int]:
    return read_export(client, table)["id"].to_pylist()


def _open_session(gateway: PlainClient, table: str, expected_counter: int) -> dict[str, object]:
    """Returns the fields of a DoPut command except `counter`."""
    reply = gateway.call_action("open_session", session=table)
    assert reply["next_counter"] == expected_counter
    return {"table": table, "session": table, "attempt": reply["attempt"]}


def test_table_actions(gateways: list[PlainClient], table: str) -> None:
    description = {"table": table, "schema": payments.SCHEMA_JSON}
    assert gateways[0].call_action("create_table", version=1, **description) == {}
    description["table_id"] = gateways[0].call_action("describe_table", table=table)["table_id"]
    assert gateways[1].call_action("describe_table", table=table) == description
    assert description in gateways[1].call_action("list_tables")["tables"]
    assert gateways[0].call_action("drop_table", table=table) == {}
    assert description not in gateways[1].call_action("list_tables")["tables"]


@pytest.mark.parametrize(
    ("action", "body"),
    [
        ("status", b'{"version": 2}'),
        ("status", b"not JSON"),
        ("no_such_action", b"{}"),
        ("describe_table", b"{}"),
        ("describe_table", b'{"table": 5}'),
        ("confirm", b'{"sequences": "all"}'),
        ("open_session", encode_json(session="s" * 257)),
    ],
    ids=["version", "syntax", "action", "missing_field", "table_type", "list_type", "session_name"],
)
def test_malformed_action_is_invalid(gateways: list[PlainClient], action: str, body: bytes) -> None:
    with pytest.raises(FLIGHT_ERRORS, match="invalid:"):
        list(gateways[0].client.do_action((action, body)))
    wait_until(lambda: gateways[0].call_action("status")["is_ready"], lambda: "not ready")


@with_and_without_routing
def test_results_through_another_gateway(gateways: list[PlainClient], table: str) -> None:
    gateways[0].call_action("create_table", table=table, schema=payments.SCHEMA_JSON)
    model, generator = payments.create_model(), random.Random(1)
    expected = {}
    for index in range(4):
        operations = payments.generate_operations(generator, 1500)
        reply = gateways[index % 2].submit(model.create_batch(operations), table=table)
        assert (reply["operations"], reply["has_queries"]) == (1500, True)
        expected[reply["sequence"]] = model.apply_batch(operations)
    for gateway in gateways:
        reader = gateway.open_stream(encode_json(type="results", sequences=list(expected)))
        assert reader.schema.names == ["sequence", "op_index", "limit", *model.schema.names]
        assert dict(read_results(reader, len(model.key))) == expected
    assert gateways[0].call_action("confirm", sequences=list(expected)) == {}


@with_and_without_routing
def test_following_stream_takes_subscriptions(gateways: list[PlainClient], table: str) -> None:
    gateways[0].call_action("create_table", table=table, schema=payments.SCHEMA_JSON)
    model, generator = payments.create_model(), random.Random(2)
    reader = gateways[0].open_stream(encode_json(type="results", table=table, follow=True))
    stream = decode_metadata(reader.read_chunk().app_metadata)["stream"]
    assert reader.read_chunk().data.num_rows == 0
    results = read_results(reader, len(model.key))
    for _ in range(5):
        operations = payments.generate_operations(generator, 300)
        sequence = gateways[1].submit(model.create_batch(operations), table=table)["sequence"]
        gateways[0].call_action("subscribe", stream=stream, sequences=[sequence])
        assert next(results) == (sequence, model.apply_batch(operations))
        gateways[1].call_action("confirm", sequences=[sequence])
    reader.cancel()


@with_and_without_routing
def test_export_resumes_through_another_gateway(
    gateways: list[PlainClient], client: buftree.Client, table: str
) -> None:
    bulk_data.create_table(client, table)
    sequence = client.submit(table, bulk_data.create_records(range(20_000))).sequence
    info = gateways[0].begin_export(table=table, sequence=sequence)
    metadata = json.loads(info.app_metadata)
    assert metadata["sequence"] == sequence
    client.submit(table, bulk_data.create_key_batch("delete", range(0, 20_000, 2)))
    record_batches = []
    for endpoint in info.endpoints:
        reader = gateways[0].open_stream(endpoint.ticket.ticket)
        if (message := next(reader, None)) is not None:
            reader.cancel()
            remainder = gateways[1].open_stream(message.app_metadata.to_pybytes()).read_all()
            record_batches += [message.data, *remainder.to_batches()]
    bulk_data.assert_records_equal(pa.Table.from_batches(record_batches), range(20_000))
    assert gateways[1].call_action("end_export", export=metadata["export"]) == {}


def test_stream_without_commit_marker_is_discarded(
    gateways: list[PlainClient], client: buftree.Client, id_table: str
) -> None:
    upload = gateways[0].start_upload(_create_inserts(1), table=id_table)
    upload.writer.done_writing()
    with pytest.raises(FLIGHT_ERRORS, match=r"(invalid|refused):"):
        upload.read_acknowledgement()
    gateways[0].submit(_create_inserts(2), table=id_table)
    assert _read_ids(client, id_table) == [2]


def test_client_killed_before_commit_marker_applies_nothing(
    cluster: LocalCluster, gateways: list[PlainClient], client: buftree.Client, id_table: str
) -> None:
    command = json.dumps(_open_session(gateways[0], id_table, 0) | {"counter": 0})
    address = cluster.get_gateway_addresses()[0]
    with subprocess.Popen(
        [sys.executable, "-c", _UNFINISHED_CLIENT_SCRIPT, address, command],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:
        assert process.stdout.readline() == b"written\n"
        process.kill()
    gateways[0].submit(_create_inserts(0), table=id_table)
    _open_session(gateways[1], id_table, expected_counter=0)
    assert _read_ids(client, id_table) == [0]


def test_session_commits_in_counter_order(
    gateways: list[PlainClient], client: buftree.Client, id_table: str
) -> None:
    command = _open_session(gateways[0], id_table, 0)
    delete = gateways[1].start_upload(pa.table({"op": ["delete"], "id": [1]}), **command, counter=1)
    delete.write_commit_marker()
    assert decode_metadata(delete.reader.read()) == {"pending": True}
    first_reply = gateways[0].submit(_create_inserts(1, 2), **command, counter=0)
    assert first_reply["sequence"] < delete.read_acknowledgement()["sequence"]
    assert _read_ids(client, id_table) == [2]


def test_repeated_counter_returns_the_original_sequence(
    gateways: list[PlainClient], client: buftree.Client, id_table: str
) -> None:
    batch = _create_inserts(1, 2, 3)
    reply = gateways[0].submit(batch, **_open_session(gateways[0], id_table, 0), counter=0)
    gateways[0].submit(pa.table({"op": ["delete"], "id": [2]}), table=id_table)
    command = _open_session(gateways[1], id_table, 1)
    divided_batch = pa.concat_tables([batch[:1], batch[1:]])
    assert gateways[1].submit(divided_batch, **command, counter=0) == reply
    with pytest.raises(FLIGHT_ERRORS, match="invalid:"):
        gateways[1].submit(_create_inserts(1, 2, 4), **command, counter=0)
    assert_rows_equal(read_export(client, id_table), [(1,), (3,)])


def test_new_attempt_fences_the_earlier_one(
    gateways: list[PlainClient], client: buftree.Client, id_table: str
) -> None:
    old_command = _open_session(gateways[0], id_table, 0)
    old_upload = gateways[0].start_upload(_create_inserts(1), **old_command, counter=0)
    new_command = _open_session(gateways[1], id_table, 0)
    old_upload.write_commit_marker()
    with pytest.raises(FLIGHT_ERRORS, match=r"(refused|unknown):"):
        old_upload.read_acknowledgement()
    gateways[1].submit(_create_inserts(2), **new_command, counter=0)
    assert _read_ids(client, id_table) == [2]


def test_invalid_batch_refuses_its_successors(
    gateways: list[PlainClient], client: buftree.Client, id_table: str
) -> None:
    command = _open_session(gateways[0], id_table, 0)
    successor = gateways[1].start_upload(_create_inserts(2), **command, counter=1)
    successor.write_commit_marker()
    with pytest.raises(FLIGHT_ERRORS, match="invalid:"):
        gateways[0].submit(_create_inserts(1, None), **command, counter=0)
    with pytest.raises(FLIGHT_ERRORS, match="refused:"):
        successor.read_acknowledgement()
    gateways[0].submit(_create_inserts(3), **_open_session(gateways[0], id_table, 0), counter=0)
    assert _read_ids(client, id_table) == [3]


def test_closed_session_is_forgotten(gateways: list[PlainClient], id_table: str) -> None:
    gateways[0].submit(_create_inserts(1), **_open_session(gateways[0], id_table, 0), counter=0)
    assert gateways[1].call_action("close_session", session=id_table) == {}
    _open_session(gateways[0], id_table, expected_counter=0)
