"""Flight clients with the defaults and options of other gRPC libraries."""

import json

import pyarrow as pa
import pytest
from local_cluster import LocalCluster
from plain_flight import FLIGHT_ERRORS, PlainClient, Upload, encode_json
from pyarrow import flight

import buftree

_ROW_COUNT = 20_000


def _connect(cluster: LocalCluster, *options: tuple[str, object]) -> PlainClient:
    address = cluster.get_gateway_addresses()[0]
    plain = PlainClient(address)
    plain.client = flight.connect(f"grpc://{address}", generic_options=options)
    return plain


def test_wait_for_available_returns(cluster: LocalCluster) -> None:
    assert _connect(cluster).client.wait_for_available(timeout=60) is None


def test_messages_fit_the_default_limit(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    """These nulls take several times as many bytes in Arrow as they do in the cluster."""
    columns = {f"note{index}": pa.string() for index in range(500)}
    client.create_table(table, pa.schema({"id": pa.int64()} | columns), ["id"])
    client.submit(table, pa.table({"id": range(_ROW_COUNT)}))
    sequence = client.submit(table, pa.table({"op": ["range"]})).sequence
    plain = _connect(cluster, ("grpc.max_receive_message_length", 4 << 20))

    def check_messages(ticket: bytes) -> list[flight.FlightStreamChunk]:
        messages = [message for message in plain.open_stream(ticket) if message.data.num_rows]
        assert all(pa.ipc.get_record_batch_size(item.data) < 4 << 20 for item in messages)
        return messages

    def read_ids(messages: list[flight.FlightStreamChunk]) -> list[int]:
        return [id for message in messages for id in message.data["id"].to_pylist()]

    messages = check_messages(encode_json(type="results", sequences=[sequence]))
    assert set(read_ids(messages)) == set(range(_ROW_COUNT))
    client.confirm_results([sequence])

    info = plain.begin_export(table=table)
    tickets = [endpoint.ticket.ticket for endpoint in info.endpoints]
    ids = []
    # Takes one message per call, and resumes with its metadata.
    for ticket in tickets:
        while messages := check_messages(ticket):
            ids += read_ids(messages[:1])
            ticket = messages[0].app_metadata.to_pybytes()
    assert ids == list(range(_ROW_COUNT))
    plain.call_action("end_export", export=json.loads(info.app_metadata)["export"])


@pytest.mark.parametrize("compression", [None, "lz4"])
def test_ipc_metadata_version_4(
    cluster: LocalCluster, client: buftree.Client, table: str, compression: str | None
) -> None:
    rows = pa.table({"id": [1, 2], "note": pa.array(["a", None]).dictionary_encode()})
    client.create_table(table, pa.schema({"id": pa.int64(), "note": pa.string()}), ["id"])
    plain = _connect(cluster)
    options = pa.ipc.IpcWriteOptions(
        metadata_version=pa.MetadataVersion.V4, compression=compression
    )
    plain.options = flight.FlightCallOptions(write_options=options)

    def submit_rows() -> None:
        upload = Upload(plain, rows.schema, encode_json(table=table))
        with upload.writer:
            upload.writer.write_table(rows)
            upload.write_commit_marker()
            upload.read_acknowledgement()

    if compression:
        with pytest.raises(FLIGHT_ERRORS, match=r"invalid: .*it is compressed"):
            submit_rows()
    else:
        submit_rows()
        result = client.execute(table, pa.table({"op": ["range"]}))
        assert result["note"].to_pylist() == ["a", None]


def test_retry_policy_repeats_a_failed_call(cluster: LocalCluster, table: str) -> None:
    policy = {
        "maxAttempts": 5,
        "initialBackoff": "60s",
        "maxBackoff": "60s",
        "backoffMultiplier": 1,
        "retryableStatusCodes": ["INVALID_ARGUMENT"],
    }
    config = {"methodConfig": [{"name": [{}], "retryPolicy": policy}]}
    plain = _connect(cluster, ("grpc.service_config", json.dumps(config)))
    plain.call_action("list_tables")
    # Without retries the error would come at once. With them, the timeout ends a backoff.
    plain.options = flight.FlightCallOptions(timeout=1)
    with pytest.raises(flight.FlightTimedOutError):
        plain.call_action("describe_table", table=table)


def test_dropping_a_table_is_logged(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    client.drop_table(table)
    log_text = "".join(path.read_text() for path in cluster.directory.glob("logs/gateway*"))
    assert f'drop_table "{table}" by token "": dropped' in log_text
