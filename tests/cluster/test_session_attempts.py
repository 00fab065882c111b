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


def test_skipped_invalid_batch_is_invalid_again(cluster: LocalCluster, table: str) -> None:
    error_classes = []
    with buftree.connect(cluster.directory) as client:
        client.create_table(table, _ROWS.schema, ["id"])
        for _ in range(2):
            session = client.open_session(table)
            try:
                session.submit(table, pa.table({"id": ["not a number"]}))
            except buftree.BuftreeError as error:
                error_classes.append(type(error))
            session.submit(table, _ROWS)
    assert error_classes == [buftree.InvalidInputError] * 2
