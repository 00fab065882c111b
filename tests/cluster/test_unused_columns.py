"""A value that an operation would not read, through each interface."""

from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pytest
from local_cluster import LocalCluster
from model import read_export
from plain_flight import FLIGHT_ERRORS, PlainClient

import buftree

_RECORDS = pa.table({"id": [1, 2], "card": [400, 500]})


@pytest.fixture(autouse=True)
def fill_table(client: buftree.Client, table: str) -> None:
    client.create_table(table, _RECORDS.schema, ["id"])
    client.submit(table, _RECORDS)


@pytest.mark.parametrize(
    ("op", "column_name"),
    [("range", "card"), ("lookup", "card"), ("lookup", "limit"), ("delete", "end_id")],
)
def test_unread_value_is_refused(
    cluster: LocalCluster,
    client: buftree.Client,
    table: str,
    tmp_path: Path,
    op: str,
    column_name: str,
) -> None:
    batch = pa.table({"op": ["delete", op], "id": [1, 2], column_name: [None, 400]})
    expected_text = f"row 1, column '{column_name}': value 400"
    with pytest.raises(buftree.InvalidInputError, match=expected_text):
        client.submit(table, batch)

    pyarrow.csv.write_csv(batch, tmp_path / "batch.csv")
    process = cluster.run("submit", table, tmp_path / "batch.csv", expected_exit_code=2)
    assert expected_text in process.stderr

    plain_client = PlainClient(cluster.get_gateway_addresses()[0])
    with pytest.raises(FLIGHT_ERRORS, match=expected_text):
        plain_client.submit(batch, table=table)
    assert read_export(client, table).to_pydict() == _RECORDS.to_pydict()


def test_delete_may_carry_a_record(client: buftree.Client, table: str) -> None:
    client.submit(table, pa.table({"op": ["delete"], "id": [1], "card": [999]}))
    assert read_export(client, table)["id"].to_pylist() == [2]
