"""The reason codes of docs/protocol.md, through plain pyarrow.flight."""

import pyarrow as pa
import pytest
from local_cluster import LocalCluster
from plain_flight import PlainClient, encode_json
from pyarrow import flight

_SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "key": ["id"]}


def test_batch_without_queries_reports_no_results(cluster: LocalCluster, table: str) -> None:
    gateway = PlainClient(cluster.get_gateway_addresses()[0])
    with gateway.client:
        gateway.call_action("create_table", table=table, schema=_SCHEMA)
        sequence = gateway.submit(pa.table({"id": [1]}), table=table)["sequence"]
        with pytest.raises(pa.ArrowInvalid, match=r"^invalid: .*\. Detail: no_results\b"):
            gateway.open_stream(encode_json(type="results", sequences=[sequence])).read_all()


def test_invalid_upload_of_a_saved_counter_reports_invalid_repetition(
    cluster: LocalCluster, table: str
) -> None:
    gateway = PlainClient(cluster.get_gateway_addresses()[0])
    with gateway.client:
        gateway.call_action("create_table", table=table, schema=_SCHEMA)
        attempt = gateway.call_action("open_session", session=table)["attempt"]
        command = {"table": table, "session": table, "attempt": attempt, "counter": 0}
        gateway.submit(pa.table({"id": [1]}), **command)
        with pytest.raises(
            flight.FlightServerError, match=r"^unknown: .*\. Detail: invalid_repetition\b"
        ) as error:
            gateway.submit(pa.table({"id": ["text"]}), **command)
    assert error.value.extra_info == b"invalid_repetition"


def test_grpc_go_gets_the_reason_without_status_details(cluster: LocalCluster, table: str) -> None:
    """grpc-go before 2023 reports INTERNAL if grpc-status-details-bin is no google.rpc.Status."""
    address = cluster.get_gateway_addresses()[0]
    gateway = PlainClient(address)
    gateway.client.close()
    options = [("grpc.primary_user_agent", "application grpc-go/1.50.0")]
    with flight.connect(f"grpc://{address}", generic_options=options) as gateway.client:
        gateway.call_action("create_table", table=table, schema=_SCHEMA)
        attempt = gateway.call_action("open_session", session=table)["attempt"]
        command = {"table": table, "session": table, "attempt": attempt, "counter": 0}
        gateway.submit(pa.table({"id": [1]}), **command)
        with pytest.raises(
            flight.FlightServerError, match=r"^unknown: .*\. Detail: invalid_repetition\b"
        ) as error:
            gateway.submit(pa.table({"id": ["text"]}), **command)
    assert error.value.extra_info == b""
