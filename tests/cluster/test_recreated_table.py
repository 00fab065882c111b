"""Nothing that describes a dropped table is answered from a later table of its name."""

import json
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import LocalCluster, run_buftree
from plain_flight import FLIGHT_ERRORS, PlainClient, encode_json

import buftree

_ROWS = pa.table({"id": [1, 2]})


def _recreate_table(client: buftree.Client, table: str) -> None:
    client.drop_table(table)
    client.create_table(table, _ROWS.schema, ["id"])


@pytest.fixture
def plain(cluster: LocalCluster, client: buftree.Client, table: str) -> PlainClient:
    client.create_table(table, _ROWS.schema, ["id"])
    return PlainClient(cluster.get_gateway_addresses()[0])


def test_export_at_an_earlier_sequence_is_invalid(
    cluster: LocalCluster, client: buftree.Client, plain: PlainClient, table: str, tmp_path: Path
) -> None:
    sequences = [client.submit(table, _ROWS).sequence for _ in range(2)]
    _recreate_table(client, table)
    for sequence in sequences:
        message = f"created again, after sequence {sequence}"
        output_directory = tmp_path / str(sequence)
        command = ("export", table, "--at", sequence, "--output", output_directory)
        process = run_buftree(*command, cluster=cluster.directory, expected_exit_code=2)
        assert message in process.stderr
        assert not (output_directory / "_manifest.json").exists()
        with pytest.raises(buftree.InvalidInputError, match=message):
            client.open_export(table, sequence=sequence)
        with pytest.raises(FLIGHT_ERRORS, match=f"invalid: .*{message}"):
            plain.begin_export(table=table, sequence=sequence)
    plain.begin_export(table=table)
    plain.begin_export(table=table, sequence=client.submit(table, _ROWS).sequence)


def test_earlier_ticket_is_invalid_with_a_new_pin(
    client: buftree.Client, plain: PlainClient, table: str
) -> None:
    client.submit(table, _ROWS)
    ticket = json.loads(plain.begin_export(table=table).endpoints[0].ticket.ticket)
    _recreate_table(client, table)
    with pytest.raises(FLIGHT_ERRORS, match="its table was dropped"):
        plain.open_stream(encode_json(**ticket)).read_all()
    ticket["export"] = json.loads(plain.begin_export(table=table).app_metadata)["export"]
    with pytest.raises(FLIGHT_ERRORS, match="before it was created again"):
        plain.open_stream(encode_json(**ticket)).read_all()


@pytest.mark.usefixtures("plain")
def test_earlier_results_and_sessions_are_invalid(client: buftree.Client, table: str) -> None:
    client.open_session(table).submit(table, _ROWS)
    sequence = client.submit(table, pa.table({"op": ["lookup"], "id": [1]})).sequence
    _recreate_table(client, table)
    with pytest.raises(buftree.InvalidInputError, match="no results"):
        client.read_result(table, sequence)
    with pytest.raises(buftree.InvalidInputError, match="use a new session"):
        client.open_session(table).submit(table, _ROWS)
