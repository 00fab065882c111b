"""Open bugs of the client protocol. Each test is expected to fail."""

import pyarrow as pa
import pytest
from local_cluster import LocalCluster
from plain_flight import PlainClient
from pyarrow import flight

_SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "key": ["id"]}
# Field 1 of google.rpc.Status, with the code UNKNOWN.
_UNKNOWN_STATUS_PREFIX = b"\x08\x02"


@pytest.mark.xfail(
    reason="grpc-status-details-bin has plain text, which older grpc-go reports as INTERNAL",
    raises=AssertionError,
    strict=True,
)
def test_status_details_are_absent_or_a_status_message(cluster: LocalCluster, table: str) -> None:
    gateway = PlainClient(cluster.get_gateway_addresses()[0])
    with gateway.client:
        gateway.call_action("create_table", table=table, schema=_SCHEMA)
        attempt = gateway.call_action("open_session", session=table)["attempt"]
        command = {"table": table, "session": table, "attempt": attempt, "counter": 0}
        gateway.submit(pa.table({"id": [1]}), **command)
        with pytest.raises(flight.FlightServerError, match=r"^unknown: ") as error:
            gateway.submit(pa.table({"id": ["text"]}), **command)
    assert error.value.extra_info[:2] in (b"", _UNKNOWN_STATUS_PREFIX)
