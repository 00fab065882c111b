"""Named snapshots, and exports of the changes since one."""

import json
from collections.abc import Iterable
from pathlib import Path

import bulk_data
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import LocalCluster, wait_until
from plain_flight import FLIGHT_ERRORS, PlainClient, encode_json
from pyarrow import flight

import buftree

_SCHEMA = pa.schema({"id": pa.int64(), "note": pa.string(), "cents": pa.int32()})


def _create_rows(ids: Iterable[int], note: str | None = "first") -> pa.Table:
    return pa.Table.from_pylist([{"id": id_, "note": note, "cents": id_} for id_ in ids], _SCHEMA)


def _delete_rows(client: buftree.Client, table: str, ids: list[int]) -> None:
    client.submit(table, pa.table({"op": ["delete"] * len(ids), "id": ids}))


def _read_rows(client: buftree.Client, table: str, since: str | None = None) -> pa.Table:
    with client.open_export(table, since=since) as export:
        return export.open_reader().read_all()


@pytest.fixture
def changed_table(client: buftree.Client, table: str) -> str:
    """Since its snapshot "monday", it has the changes of _CHANGES."""
    client.create_table(table, _SCHEMA, ["id"])
    client.submit(table, _create_rows(range(10)))
    client.create_snapshot(table, "monday")
    _delete_rows(client, table, [0, 4, 9])
    client.submit(table, _create_rows([3, 4]))
    client.submit(table, _create_rows([2, 11, 12], None))
    _delete_rows(client, table, [12, 13])
    return table


_CHANGES = [
    {"id": 0, "note": None, "cents": None, "op": "delete"},
    {"id": 2, "note": None, "cents": 2, "op": "insert"},
    {"id": 9, "note": None, "cents": None, "op": "delete"},
    {"id": 11, "note": None, "cents": 11, "op": "insert"},
]


def test_export_has_exactly_the_differences(
    cluster: LocalCluster, client: buftree.Client, changed_table: str, tmp_path: Path
) -> None:
    assert _read_rows(client, changed_table, "monday").to_pylist() == _CHANGES
    key_range = {"id": 1, "end_id": 10}
    with client.open_export(changed_table, since="monday", key_range=key_range) as export:
        assert export.open_reader().read_all().to_pylist() == _CHANGES[1:3]

    python_manifest = client.export_parquet(changed_table, tmp_path / "python", since="monday")
    cluster.run("export", changed_table, "--since", "monday", "--output", tmp_path / "command")
    manifest = json.loads((tmp_path / "command/_manifest.json").read_text())
    assert manifest["since_sequence"] == client.list_snapshots(changed_table)["monday"]
    for name in ("since_sequence", "schema", "selection", "row_count"):
        assert manifest[name] == python_manifest[name]
    for name in ("python", "command"):
        assert pq.read_table(tmp_path / name).to_pylist() == _CHANGES


def test_plain_flight(cluster: LocalCluster, changed_table: str) -> None:
    plain = PlainClient(cluster.get_gateway_addresses()[0])
    info = plain.begin_export(table=changed_table, since="monday")
    command = encode_json(type="export", table=changed_table, since="monday")
    assert (
        plain.client.get_schema(flight.FlightDescriptor.for_command(command)).schema == info.schema
    )
    tickets = [endpoint.ticket.ticket for endpoint in info.endpoints]
    rows = pa.concat_tables(plain.open_stream(ticket).read_all() for ticket in tickets)
    assert rows.to_pylist() == _CHANGES

    revision = plain.call_action("get_revision")["revision"]
    body = {"table": changed_table, "snapshot": "monday"}
    plain.call_action("drop_snapshot", **body, revision=revision)
    with pytest.raises(FLIGHT_ERRORS, match="has no snapshot 'monday'"):
        plain.open_stream(tickets[0]).read_all()
    created = plain.call_action("create_snapshot", **body, revision=revision)
    # Late copies of both requests.
    plain.call_action("drop_snapshot", **body, revision=revision)
    assert plain.call_action("create_snapshot", **body, revision=revision) == created
    with pytest.raises(FLIGHT_ERRORS, match="dropped and created again"):
        plain.open_stream(tickets[0]).read_all()


def test_chain_of_exports_restores_the_table_with_its_added_columns(
    cluster: LocalCluster, client: buftree.Client, changed_table: str, tmp_path: Path
) -> None:
    full, first, second, empty = (tmp_path / name for name in ("full", "first", "second", "empty"))
    monday = client.list_snapshots(changed_table)["monday"]
    cluster.run("export", changed_table, "--at", monday, "--output", full)
    output = cluster.run("create-snapshot", changed_table, "tuesday", "--json").stdout
    client.add_column(changed_table, pa.field("score", pa.float32()))
    client.submit(changed_table, _create_rows([1, 5]).append_column("score", [[0.5, None]]))
    tuesday = json.loads(output)["sequence"]
    cluster.run("export", changed_table, "--since", "monday", "--at", tuesday, "--output", first)
    wednesday = client.create_snapshot(changed_table, "wednesday")
    manifest = client.export_parquet(changed_table, second, since="tuesday", sequence=wednesday)
    assert manifest["row_count"] == 1
    cluster.run("export", changed_table, "--since", "wednesday", "--output", empty)

    copy = f"{changed_table}_copy"
    assert "does not exist" in cluster.run("submit", copy, first, expected_exit_code=2).stderr
    error = cluster.run("submit", copy, full, second, expected_exit_code=2).stderr
    assert f"changes since sequence {tuesday}, but '{full}' is as of sequence {monday}" in error
    partial = tmp_path / "partial"
    client.export_parquet(
        changed_table, partial, since="monday", sequence=tuesday, key_range={"id": 0}
    )
    for chain in ([full, partial], [partial, second]):
        assert "another --range" in cluster.run("submit", copy, *chain, expected_exit_code=2).stderr
    cluster.run("submit", copy, full, first)
    cluster.run("submit", copy, second, empty)
    assert _read_rows(client, copy) == _read_rows(client, changed_table)


def test_snapshot_of_a_table_that_follows_a_drop_is_exported(
    cluster: LocalCluster, client: buftree.Client, changed_table: str, tmp_path: Path
) -> None:
    rows = _create_rows([1])
    client.drop_table(changed_table)
    client.create_table(changed_table, rows.schema, ["id"])
    sequence = client.create_snapshot(changed_table, "empty")
    client.submit(changed_table, rows)
    cluster.run("export", changed_table, "--at", sequence, "--output", tmp_path)
    assert json.loads((tmp_path / "_manifest.json").read_text())["row_count"] == 0
    client.drop_table(changed_table)


def test_snapshot_lasts_until_it_is_dropped(
    cluster: LocalCluster, client: buftree.Client, changed_table: str
) -> None:
    sequence = client.list_snapshots(changed_table)["monday"]
    assert client.release_pins(table=changed_table) == 0
    (pin,) = (pin for pin in client.list_pins() if pin["table"] == changed_table)
    assert (pin["kind"], pin["snapshot"], pin["sequence"]) == ("snapshot", "monday", sequence)
    assert f"snapshot monday, of sequence {sequence}" in cluster.run("list-pins").stdout
    cluster.run("drop-snapshot", changed_table, "monday")
    assert client.list_snapshots(changed_table) == {}
    client.create_snapshot(changed_table, "tuesday")
    client.drop_table(changed_table)
    assert [pin for pin in client.list_pins() if pin["table"] == changed_table] == []


def test_invalid_requests(
    cluster: LocalCluster, client: buftree.Client, changed_table: str, tmp_path: Path
) -> None:
    sequence = client.list_snapshots(changed_table)["monday"]
    assert client.create_snapshot(changed_table, "monday", sequence=sequence) == sequence
    later_sequence = client.create_snapshot(changed_table, "later")
    for index in range(6):
        client.create_snapshot(changed_table, f"name{index}")
    export = ["export", changed_table, "--output", tmp_path / "export"]
    for arguments, message in [
        (["create-snapshot", changed_table, "monday"], "already has a snapshot 'monday'"),
        (["create-snapshot", changed_table, ""], "must have 1 to 256"),
        (["create-snapshot", changed_table, "ninth"], "maximum of 8 snapshots"),
        (["create-snapshot", "absent", "monday"], "does not exist"),
        (["drop-snapshot", changed_table, "sunday"], "has no snapshot 'sunday'"),
        ([*export, "--since", "sunday"], "has no snapshot 'sunday'"),
        ([*export, "--since", "later", "--at", sequence], f"is of sequence {later_sequence}"),
        ([*export, "--since", "monday", "--columns", "note"], "excludes"),
    ]:
        assert message in cluster.run(*arguments, expected_exit_code=2).stderr
    with pytest.raises(buftree.InvalidInputError, match="has all columns"):
        client.open_export(changed_table, since="monday", columns=["note"])
    with pytest.raises(buftree.InvalidInputError, match="has no snapshot"):
        client.drop_snapshot(changed_table, "sunday")
    assert [pin["kind"] for pin in client.list_pins() if pin["table"] == changed_table] == [
        "snapshot"
    ] * 8
    client.drop_table(changed_table)


def test_read_only_token_exports_changes_and_changes_nothing(
    secure_cluster: LocalCluster, table: str
) -> None:
    with buftree.connect(secure_cluster.directory) as writer:
        writer.create_table(table, _SCHEMA, ["id"])
        writer.create_snapshot(table, "empty")
        writer.submit(table, _create_rows([1]))
    credentials = secure_cluster.directory / "credentials/clients/reader"
    with buftree.connect(secure_cluster.directory, credentials=credentials) as reader:
        assert len(_read_rows(reader, table, "empty")) == 1
        with pytest.raises(buftree.AccessDeniedError):
            reader.create_snapshot(table, "other")
        with pytest.raises(buftree.AccessDeniedError):
            reader.drop_snapshot(table, "empty")
        with pytest.raises(buftree.AccessDeniedError):
            reader.add_column(table, pa.field("score", pa.float32()))


def test_snapshot_outlasts_the_history_a_restart_and_a_lost_node(
    private_cluster: LocalCluster,
) -> None:
    cluster = private_cluster
    cluster.start(4, "--history-retention", "1s", "--repair-delay", "1s")
    ids = np.random.default_rng(1).permutation(60_000)
    old_ids, deleted_ids, new_ids = ids[:40_000], ids[:15_000], ids[40_000:]
    with buftree.connect(cluster.directory) as client:
        bulk_data.create_table(client, "records")
        client.submit("records", bulk_data.open_reader(old_ids))
        sequence = client.create_snapshot("records", "monday")
        deletion = client.submit("records", bulk_data.create_key_batch("delete", deleted_ids))
        client.submit("records", bulk_data.open_reader(ids[15_000:]))

        def has_history_expired() -> bool:
            try:
                client.open_export("records", sequence=deletion.sequence).close()
            except buftree.InvalidInputError:
                return True
            return False

        wait_until(has_history_expired, client.list_pins)
    cluster.kill_processes(cluster.find_pids())
    cluster.start(4)
    cluster.kill_processes([cluster.get_processes("node")[0]["pid"]])
    with buftree.connect(cluster.directory) as client:
        changes = _read_rows(client, "records", "monday")
        with client.open_export("records", sequence=sequence) as export:
            bulk_data.assert_records_equal(export.open_reader().read_all(), np.sort(old_ids))
    is_delete = np.array(changes["op"]) == "delete"
    np.testing.assert_array_equal(changes["id"], np.sort([*deleted_ids, *new_ids]))
    np.testing.assert_array_equal(changes["id"].filter(is_delete), np.sort(deleted_ids))
    bulk_data.assert_records_equal(changes.filter(~is_delete), np.sort(new_ids))
