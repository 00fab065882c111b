"""An invalid batch ends its session's attempt, whatever makes it invalid."""

import pyarrow as pa
import pytest
from local_cluster import LocalCluster
from plain_flight import FLIGHT_ERRORS, PlainClient

import buftree

_ROWS = pa.table({"id": [1]})


@pytest.mark.parametrize(
    "invalid_batch",
    [pa.table({"id": [2]}), _ROWS.replace_schema_metadata({"note": "x" * (600 << 10)})],
    ids=["other operations", "large schema"],
)
def test_successor_of_an_invalid_repetition_is_refused(
    cluster: LocalCluster, client: buftree.Client, table: str, invalid_batch: pa.Table
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    client.open_session(table).submit(table, _ROWS)
    plain = PlainClient(cluster.get_gateway_addresses()[0])
    attempt = plain.call_action("open_session", session=table)["attempt"]
    command = {"table": table, "session": table, "attempt": attempt}
    with pytest.raises(FLIGHT_ERRORS, match=r"different operations|the limit is"):
        plain.submit(invalid_batch, counter=0, **command)
    with pytest.raises(FLIGHT_ERRORS, match="refused: attempt"):
        plain.submit(_ROWS, counter=1, **command)
