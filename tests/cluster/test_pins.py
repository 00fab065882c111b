"""Cancelling queries, and listing and releasing the results and exports that keep old versions."""

import json
from pathlib import Path

import bulk_data
import pyarrow as pa
import pytest
from local_cluster import LocalCluster
from model import read_export

import buftree

_LOOKUP = bulk_data.create_key_batch("lookup", [1])


@pytest.fixture
def id_table(client: buftree.Client, table: str) -> str:
    bulk_data.create_table(client, table)
    return table


def _list_pins(client: buftree.Client, table: str) -> list[dict]:
    return [pin for pin in client.list_pins() if pin["table"] == table]


def test_operator_lists_and_releases_pins(
    cluster: LocalCluster, client: buftree.Client, id_table: str, tmp_path: Path
) -> None:
    client.submit(id_table, bulk_data.create_records(range(10)))
    names = [f"{id_table}-first", f"{id_table}-second"]
    first, second = map(client.open_session, names)
    sequences = [session.submit(id_table, _LOOKUP).sequence for session in (first, first, second)]
    with client.open_export(id_table) as export:
        pins = _list_pins(client, id_table)
        assert [
            (pin["kind"], pin.get("session"), pin.get("first_sequence"), pin.get("batch_count"))
            for pin in pins
        ] == [
            ("results", names[0], sequences[0], 2),
            ("results", names[1], sequences[2], 1),
            ("export", None, None, None),
        ]
        assert names[0] in cluster.run("list-pins").stdout
        assert json.loads(cluster.run("list-pins", "--json").stdout)["pin_count"] >= 3

        assert cluster.run("release-pins", "--session", names[0]).stdout.split()[-1] == "2"
        error = cluster.run("results", sequences[0], "--results", tmp_path, expected_exit_code=2)
        assert "released by an operator" in error.stderr
        assert client.read_result(id_table, sequences[2]).num_rows == 1

        cluster.run("release-pins", "--export", pins[2]["export"])
        with pytest.raises(buftree.BuftreeError, match="released by an operator"):
            export.open_reader().read_all()
    assert client.release_pins(table=id_table) == 1
    assert _list_pins(client, id_table) == []


def test_old_pins_read_frozen_snapshots_also_after_a_drain(private_cluster: LocalCluster) -> None:
    cluster = private_cluster
    cluster.start(3, "--hosts=3", "--history-retention=100ms", "--flush-interval=500ms")
    row_count = 20_000
    with buftree.connect(cluster.directory) as client:
        bulk_data.create_table(client, "rows")
        client.submit("rows", bulk_data.open_reader(range(0, 2 * row_count, 2)))
        sequence = client.submit("rows", bulk_data.create_range_batch(0, 2 * row_count)).sequence
        with client.open_export("rows") as export:
            client.submit("rows", bulk_data.create_key_batch("delete", range(0, 2 * row_count, 2)))
            client.submit("rows", bulk_data.open_reader(range(1, 2 * row_count, 2)))
            cluster.wait_for_status(
                lambda _: any(cluster.get_node_counters("frozen_snapshot_count"))
            )
            cluster.run("drain-node", 0)
            for rows in (export.open_reader().read_all(), client.read_result("rows", sequence)):
                bulk_data.assert_records_equal(rows, range(0, 2 * row_count, 2))
            cluster.wait_for_status(
                lambda _: any(cluster.get_node_counters("frozen_snapshot_read_count"))
            )
        client.release_pins(table="rows")
        cluster.wait_for_status(lambda _: not any(cluster.get_node_counters("retained_bytes")))
        bulk_data.assert_records_equal(read_export(client, "rows"), range(1, 2 * row_count, 2))


def test_release_needs_an_existing_table_or_a_session(
    cluster: LocalCluster, client: buftree.Client
) -> None:
    cluster.run("release-pins", expected_exit_code=2)
    cluster.run("release-pins", "--table", "missing", expected_exit_code=2)
    cluster.run("cancel", "first", expected_exit_code=2)
    for arguments in ({}, {"table": ""}, {"session": ""}):
        with pytest.raises(buftree.InvalidInputError):
            client.release_pins(**arguments)


def test_empty_option_releases_nothing(
    cluster: LocalCluster, client: buftree.Client, id_table: str
) -> None:
    with client.open_export(id_table):
        for table_name, session in ((id_table, ""), ("", id_table)):
            options = ("--table", table_name, "--session", session)
            assert "is empty" in cluster.run("release-pins", *options, expected_exit_code=2).stderr
        assert len(_list_pins(client, id_table)) == 1


def test_cancel_discards_results_and_keeps_updates(
    cluster: LocalCluster, client: buftree.Client, id_table: str
) -> None:
    sequences = []
    for row_id in range(2):
        insert = pa.table(bulk_data.create_records([row_id])).append_column("op", [["insert"]])
        batch = pa.concat_tables([insert, _LOOKUP], promote_options="default")
        sequences.append(client.submit(id_table, batch).sequence)
    cluster.run("cancel", sequences[0])
    client.cancel_queries(sequences[1:])
    for sequence in sequences:
        with pytest.raises(buftree.InvalidInputError, match="cancelled"):
            client.read_result(id_table, sequence)
    assert _list_pins(client, id_table) == []
    bulk_data.assert_records_equal(read_export(client, id_table), range(2))


def test_pins_of_a_read_only_session_are_released_by_name(
    secure_cluster: LocalCluster, table: str
) -> None:
    reader_credentials = secure_cluster.directory / "credentials/clients/reader"
    with (
        buftree.connect(secure_cluster.directory) as writer,
        buftree.connect(secure_cluster.directory, credentials=reader_credentials) as reader,
    ):
        bulk_data.create_table(writer, table)
        writer.open_session(table).submit(table, _LOOKUP)
        reader.open_session(table).submit(table, _LOOKUP)
        kept_sequence = reader.open_session(f"{table}_other").submit(table, _LOOKUP).sequence
        assert ": 2" in secure_cluster.run("release-pins", "--session", table).stdout
        assert [pin["first_sequence"] for pin in _list_pins(writer, table)] == [kept_sequence]
        writer.drop_table(table)


def test_pins_of_a_session_are_released_among_thousands_of_tokens(
    private_cluster: LocalCluster,
) -> None:
    cluster = private_cluster
    credentials = cluster.directory / "credentials"
    cluster.start(2, "--secure")
    cluster.stop()
    unused_tokens = [
        {"name": f"analyst{index}", "is_read_only": True, "sha256": f"{index:064x}"}
        for index in range(5000)
    ]
    for path in credentials.glob("**/tokens.json"):
        document = json.loads(path.read_text())
        document["tokens"] += unused_tokens
        path.write_text(json.dumps(document))
    cluster.start(2, "--secure")
    with buftree.connect(cluster.directory) as writer:
        bulk_data.create_table(writer, "rows")
        for token in ("writer", "reader"):
            token_directory = credentials / "clients" / token
            with buftree.connect(cluster.directory, credentials=token_directory) as client:
                client.open_session("nightly").submit("rows", _LOOKUP)
        assert ": 2" in cluster.run("release-pins", "--session=nightly").stdout
        assert writer.list_pins() == []
