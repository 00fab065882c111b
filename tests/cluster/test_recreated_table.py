"""Nothing that describes a dropped table is answered from a later table of its name."""

import json
import subprocess
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS, LocalCluster, run_buftree, wait_until
from model import read_export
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


def test_earlier_table_id_is_invalid(
    client: buftree.Client, plain: PlainClient, table: str
) -> None:
    table_id = plain.call_action("describe_table", table=table)["table_id"]
    plain.submit(_ROWS, table=table, table_id=table_id)
    _recreate_table(client, table)
    with pytest.raises(FLIGHT_ERRORS, match=r"invalid: .*created again"):
        plain.submit(_ROWS, table=table, table_id=table_id)
    ticket = encode_json(type="results", table=table, table_id=table_id, follow=True)
    with pytest.raises(FLIGHT_ERRORS, match=r"invalid: .*created again"):
        plain.open_stream(ticket).read_chunk()
    assert read_export(client, table).num_rows == 0


@pytest.mark.usefixtures("plain")
def test_pipeline_does_not_move_to_a_later_table(client: buftree.Client, table: str) -> None:
    def generate_batches():
        _recreate_table(client, table)
        yield pa.table({"op": ["insert", "lookup"], "id": [1, 1]})

    with pytest.raises(buftree.InvalidInputError, match="created again"):
        list(client.execute_many(table, generate_batches()))
    assert read_export(client, table).num_rows == 0


def test_submit_does_not_move_to_a_later_table(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    results_directory = tmp_path / "results"
    options = ["--cluster", cluster.directory, "--results", results_directory]
    with subprocess.Popen(
        [BINARY, "submit", table, "-", *options], stdin=subprocess.PIPE, stderr=subprocess.PIPE
    ) as process:
        # The directory is created once the command has the table's types.
        wait_until(results_directory.exists, process.poll)
        client.drop_table(table)
        client.create_table(table, pa.schema({"id": pa.string()}), ["id"])
        _, errors = process.communicate(b"id\n007\n", TIMEOUT_SECONDS)
    assert process.returncode == 2
    assert b"created again" in errors
    assert read_export(client, table).num_rows == 0


def test_result_stream_does_not_move_to_a_later_table(private_cluster: LocalCluster) -> None:
    private_cluster.start(2)
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("ids", _ROWS.schema, ["id"])
        with client.open_result_stream("ids") as stream:
            _recreate_table(client, "ids")
            private_cluster.stop()
            private_cluster.start(2)
            sequence = client.submit("ids", pa.table({"op": ["range"]})).sequence
            with pytest.raises(buftree.BuftreeError):
                stream.subscribe(sequence).result(TIMEOUT_SECONDS)


def test_names_that_are_not_utf8_are_invalid(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table + "\ufffd", _ROWS.schema, ["id"])
    path = tmp_path / "rows.csv"
    path.write_text("id\n1\n")
    latin1_name = table + "\udce9"
    for arguments in (
        ["drop-table", latin1_name],
        ["submit", latin1_name, path],
        ["submit", table + "\ufffd", path, "--session", latin1_name],
        ["export", latin1_name, "--output", tmp_path / "export"],
    ):
        assert "not valid UTF-8" in cluster.run(*arguments, expected_exit_code=2).stderr
    assert read_export(client, table + "\ufffd").num_rows == 0
