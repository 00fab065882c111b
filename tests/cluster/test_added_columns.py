"""Columns that are added to a table that has records, readers and writers."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS, LocalCluster, wait_until
from plain_flight import FLIGHT_ERRORS, PlainClient, encode_json
from pyarrow import flight

import buftree

_SCHEMA = pa.schema({"note": pa.string(), "id": pa.int64(), "cents": pa.int32()})
_ROWS = pa.table([["a", None], [1, 2], [None, 20]], _SCHEMA)
_SCORE = pa.field("score", pa.float32())
_RANGE = pa.table({"op": ["range"]})


@pytest.fixture
def filled_table(client: buftree.Client, table: str) -> str:
    client.create_table(table, _SCHEMA, ["id"])
    client.submit(table, _ROWS)
    return table


def _read_rows(client: buftree.Client, table: str, sequence: int | None = None) -> pa.Table:
    with client.open_export(table, sequence=sequence) as export:
        return export.open_reader().read_all()


def test_every_type_keeps_its_values_and_nulls(client: buftree.Client, filled_table: str) -> None:
    columns = {
        "flag": pa.array([True, False, None]),
        "label": pa.array(["", None, "x" * 300]),
        "blob": pa.array([None, b"\x00", b""]),
        "digest": pa.array([b"a" * 300, None, None], pa.binary(300)),
        "small": pa.array([Decimal("-1.25"), None, Decimal(0)], pa.decimal128(9, 2)),
        "wide": pa.array([None, Decimal(10**60), None], pa.decimal256(70, 0)),
        "time": pa.array([None, -5000, None], pa.timestamp("ns", "UTC")),
        "day": pa.array([None, None, None], pa.date32()),
        "tiny": pa.array([0, None, None], pa.int8()),
    }
    expected = _ROWS.to_pylist()
    for count, (name, column) in enumerate(columns.items(), 1):
        client.add_column(filled_table, pa.field(name, column.type))
        ids = range(10 * count, 10 * count + 3)
        rows = pa.table({"id": ids, "note": ["b"] * 3, **dict(list(columns.items())[:count])})
        client.submit(filled_table, rows)
        expected += rows.to_pylist()
    schema = client.describe_table(filled_table).schema
    assert schema.names == [*_SCHEMA.names, *columns]
    expected_rows = pa.Table.from_pylist(expected, schema)
    assert _read_rows(client, filled_table) == expected_rows
    assert client.execute(filled_table, _RANGE).drop_columns("op_index") == expected_rows
    selected = client.execute(filled_table, _RANGE, columns=["label"])
    assert selected.drop_columns("op_index") == expected_rows.select(["id", "label"])


def test_earlier_results_and_exports_keep_the_earlier_schema(
    cluster: LocalCluster, client: buftree.Client, filled_table: str, tmp_path: Path
) -> None:
    earlier = [client.submit(filled_table, _RANGE).sequence for _ in range(2)]
    with client.open_export(filled_table) as open_export:
        sequence = client.add_column(filled_table, _SCORE)
        client.submit(filled_table, pa.table({"id": [2], "score": [0.5]}))
        later = client.submit(filled_table, _RANGE).sequence
        assert open_export.open_reader().read_all().to_pylist() == _ROWS.to_pylist()
    assert _read_rows(client, filled_table, sequence - 1).to_pylist() == _ROWS.to_pylist()
    assert _read_rows(client, filled_table, sequence)["score"].to_pylist() == [None, None]

    results = dict(client.read_results(filled_table, [earlier[0], later]))
    assert results[earlier[0]].drop_columns("op_index").to_pylist() == _ROWS.to_pylist()
    assert results[later]["score"].to_pylist() == [None, 0.5]

    plain = PlainClient(cluster.get_gateway_addresses()[0])
    for ticket, last_name in [
        ({"sequences": earlier}, "cents"),
        ({"sequences": [later, earlier[0]]}, "score"),
        ({"sequences": [later], "schema_sequence": sequence - 1}, "cents"),
    ]:
        rows = plain.open_stream(encode_json(type="results", **ticket)).read_all()
        assert (rows.column_names[-1], len(rows)) == (last_name, 2 * len(ticket["sequences"]))
    command = encode_json(type="export", table=filled_table, sequence=sequence - 1)
    descriptor = flight.FlightDescriptor.for_command(command)
    assert plain.client.get_schema(descriptor).schema.names == _SCHEMA.names

    for query_sequence, last_name in [(earlier[1], "cents"), (later, "score")]:
        cluster.run("results", query_sequence, "--results", tmp_path / "results")
        result = pq.read_table(tmp_path / f"results/{query_sequence}.parquet")
        assert (result.column_names[-1], result["id"].to_pylist()) == (last_name, [1, 2])
    cluster.run("export", filled_table, "--at", sequence - 1, "--output", tmp_path / "earlier")
    assert pq.read_table(tmp_path / "earlier").to_pylist() == _ROWS.to_pylist()


def test_open_upload_pipeline_and_session_continue(
    cluster: LocalCluster, client: buftree.Client, filled_table: str
) -> None:
    rows = pa.table({"id": [3], "note": ["c"]})
    saved = client.open_session(filled_table).submit(filled_table, rows)
    plain = PlainClient(cluster.get_gateway_addresses()[0])
    upload = plain.start_upload(pa.table({"id": [4], "cents": [40]}), table=filled_table)
    with client.open_pipeline(filled_table) as pipeline:
        assert len(pipeline.submit(_RANGE).result.result()) == 3
        client.add_column(filled_table, _SCORE)
        client.submit(filled_table, pa.table({"id": [5], "cents": [50], "score": [1.5]}))
        upload.write_commit_marker()
        upload.read_acknowledgement()
        result = pipeline.submit(_RANGE).result.result()
    assert result.column_names == ["op_index", *_SCHEMA.names]
    assert result["cents"].to_pylist() == [None, 20, None, 40, 50]
    assert client.open_session(filled_table).submit(filled_table, rows) == saved
    assert _read_rows(client, filled_table)["score"].to_pylist() == [None] * 4 + [1.5]


def test_create_table_accepts_every_schema_that_the_table_has_had(
    client: buftree.Client, filled_table: str
) -> None:
    schemas = [_SCHEMA]
    for field in (_SCORE, pa.field("label", pa.string())):
        client.add_column(filled_table, field)
        schemas.append(schemas[-1].append(field))
    for schema in schemas:
        client.create_table(filled_table, schema, ["id"])
    for schema, key in [
        (_SCHEMA.remove(2), ["id"]),
        (schemas[2].remove(3), ["id"]),
        (schemas[2].append(pa.field("more", pa.int8())), ["id"]),
        (schemas[2], ["id", "note"]),
    ]:
        with pytest.raises(buftree.InvalidInputError, match="different schema"):
            client.create_table(filled_table, schema, key)


def test_concurrent_calls_add_each_column_once(client: buftree.Client, filled_table: str) -> None:
    fields = [pa.field(f"column{index % 6}", pa.int8()) for index in range(18)]
    with ThreadPoolExecutor(len(fields)) as executor:
        sequences = list(executor.map(lambda field: client.add_column(filled_table, field), fields))
    added_columns = client.describe_table(filled_table).added_columns
    assert len(set(added_columns.values())) == 6
    assert sequences == [added_columns[field.name] for field in fields]


def test_invalid_columns_change_nothing(
    cluster: LocalCluster, client: buftree.Client, filled_table: str
) -> None:
    output = cluster.run("add-column", filled_table, "score", "float32", "--json").stdout
    assert client.add_column(filled_table, _SCORE) == json.loads(output)["sequence"]
    for name, type_name, message in [
        ("score", "float64", "already has a column 'score', of type float32"),
        ("cents", "int32", "already has a column 'cents'"),
        ("op", "string", "reserved"),
        ("end_id", "int64", "reserved"),
        ("", "int8", "must have 1 to 255"),
        ("more", "varchar", "unknown type 'varchar'"),
        ("more", "fixed_binary(1048576)", "the limit is 1048576"),
    ]:
        error = cluster.run("add-column", filled_table, name, type_name, expected_exit_code=2)
        assert message in error.stderr
    with pytest.raises(buftree.InvalidInputError, match="must be nullable"):
        client.add_column(filled_table, pa.field("more", pa.int8(), nullable=False))
    with pytest.raises(buftree.InvalidInputError, match="does not exist"):
        client.add_column("absent", _SCORE)
    assert client.describe_table(filled_table).schema.names == [*_SCHEMA.names, "score"]


def test_late_request_does_not_change_a_table_that_was_created_again(
    cluster: LocalCluster, client: buftree.Client, filled_table: str
) -> None:
    plain = PlainClient(cluster.get_gateway_addresses()[0])
    revision = plain.call_action("get_revision")["revision"]
    client.drop_table(filled_table)
    client.create_table(filled_table, _SCHEMA, ["id"])
    with pytest.raises(FLIGHT_ERRORS, match="was created after revision"):
        plain.call_action(
            "add_column", table=filled_table, column="a", type="int8", revision=revision
        )
    assert "sequence" in plain.call_action(
        "add_column", table=filled_table, column="a", type="int8"
    )


def test_columns_survive_a_restart_and_a_restore(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster = private_cluster
    cluster.start(3)
    (tmp_path / "rows.csv").write_text("id,score\n3,0.25\n")
    with buftree.connect(cluster.directory) as client:
        client.create_table("rows", _SCHEMA, ["id"])
        client.submit("rows", _ROWS)
    assert cluster.run("add-column", "rows", "score", "float32").stdout == "added as sequence 2\n"
    cluster.run("submit", "rows", tmp_path / "rows.csv")
    cluster.kill_processes(cluster.find_pids())
    cluster.start(3)
    cluster.run("export", "rows", "--output", tmp_path / "export")
    cluster.run("submit", "copy", tmp_path / "export")
    with buftree.connect(cluster.directory) as client:
        assert _read_rows(client, "rows")["score"].to_pylist() == [None, None, 0.25]
        assert _read_rows(client, "copy") == _read_rows(client, "rows")


def test_repetition_accepts_the_result_files_of_a_stream_from_before_the_column(
    cluster: LocalCluster, client: buftree.Client, filled_table: str, tmp_path: Path
) -> None:
    lookup = "op,id\nlookup,1\n"
    (tmp_path / "first.csv").write_text(lookup)
    command = [BINARY, "submit", filled_table, tmp_path / "first.csv", "-"]
    command += [f"--cluster={cluster.directory}", f"--session={filled_table}"]
    command += [f"--results={tmp_path / 'results'}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        wait_until(lambda: list(tmp_path.glob("results/*.parquet")), process.poll)
        client.add_column(filled_table, _SCORE)
        process.communicate(lookup)
    assert process.returncode == 0
    files = {path: pq.read_table(path) for path in tmp_path.glob("results/*.parquet")}
    assert [rows.column_names[-1] for rows in files.values()] == ["cents", "cents"]

    subprocess.run(command, input=lookup, text=True, check=True, timeout=TIMEOUT_SECONDS)
    assert {path: pq.read_table(path) for path in tmp_path.glob("results/*.parquet")} == files
