"""Batches with updates of several tables."""

import json
import random
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bulk_data
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from local_cluster import LocalCluster
from plain_flight import FLIGHT_ERRORS, PlainClient

import buftree

_SCHEMA = pa.schema({"txn_id": pa.uint64(), "card": pa.string(), "cents": pa.int64()})


def _create_tables(client: buftree.Client, name: str) -> tuple[str, str]:
    client.create_table(name, _SCHEMA, ["txn_id"])
    client.create_table(f"{name}_by_card", _SCHEMA, ["card", "txn_id"])
    return name, f"{name}_by_card"


@pytest.fixture
def tables(client: buftree.Client, table: str) -> tuple[str, str]:
    return _create_tables(client, table)


def _create_rows(txn_ids: Sequence[int]) -> pa.Table:
    cards = [f"card{txn_id % 7}" for txn_id in txn_ids]
    return pa.table([txn_ids, cards, txn_ids], _SCHEMA)


def _read_rows(client: buftree.Client, table: str, sequence: int | None = None) -> pa.Table:
    with client.open_export(table, sequence=sequence) as export:
        return export.open_reader().read_all().cast(_SCHEMA).sort_by("txn_id")


def _wrap_rows(*row_lists: pa.Table) -> pa.Array:
    """Returns one list of structs for each of `row_lists`."""
    offsets = np.cumsum([0, *map(len, row_lists)])
    rows = pa.concat_tables(row_lists).to_struct_array().combine_chunks()
    return pa.ListArray.from_arrays(offsets, rows)


def test_tables_change_at_one_sequence_number(
    client: buftree.Client, tables: tuple[str, str]
) -> None:
    first_rows = _create_rows(range(10))
    first = client.submit_atomic(dict.fromkeys(tables, first_rows))
    changes = _create_rows([3, 20]).append_column(
        "op", pa.array(["delete", "insert"]).dictionary_encode()
    )
    second = client.submit_atomic({tables[0]: changes, tables[1]: changes.to_reader})
    assert (first.operation_count, second.operation_count, second.has_queries) == (20, 4, False)
    for table in tables:
        assert _read_rows(client, table, first.sequence) == first_rows
        assert _read_rows(client, table) == _create_rows([0, 1, 2, 4, 5, 6, 7, 8, 9, 20])
    query = pa.table({"op": ["range"], "card": ["card6"]})
    assert client.execute(tables[1], query)["txn_id"].to_pylist() == [6, 20]
    counts = {item["table"]: item["operation_count"] for item in client.get_status()["tables"]}
    assert [counts[table] for table in tables] == [12, 13]


@pytest.mark.parametrize("empty_index", [0, 1])
def test_table_may_have_no_rows(
    client: buftree.Client, tables: tuple[str, str], empty_index: int
) -> None:
    batches = dict.fromkeys(tables, _create_rows([1])) | {tables[empty_index]: _create_rows([])}
    assert client.submit_atomic(batches).operation_count == 1
    assert {table: _read_rows(client, table) for table in tables} == batches


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ({"txn_id": [1, 2], "card": ["a", None]}, "by_card': row 1, column 'card'"),
        ({"txn_id": [1], "card": ["a"], "colour": [1]}, "by_card': unknown column 'colour'"),
        ({"op": ["lookup"], "txn_id": [1], "card": ["a"]}, "cannot have a lookup or a range"),
        ({"op": ["range"], "limit": [0]}, "cannot have a lookup or a range"),
        (
            {"txn_id": [1], "card": pa.array([b"\xff"]).view(pa.string())},
            "by_card': row 0, column 'card'",
        ),
    ],
)
def test_invalid_rows_of_one_table_apply_nothing(
    client: buftree.Client, tables: tuple[str, str], rows: dict[str, object], message: str
) -> None:
    with pytest.raises(buftree.InvalidInputError, match=message):
        client.submit_atomic({tables[0]: _create_rows(range(100_000)), tables[1]: pa.table(rows)})
    assert [len(_read_rows(client, table)) for table in tables] == [0, 0]


def test_missing_table_applies_nothing(client: buftree.Client, tables: tuple[str, str]) -> None:
    with pytest.raises(buftree.InvalidInputError, match="table 'absent' does not exist"):
        client.submit_atomic(dict.fromkeys([tables[0], "absent"], _create_rows([1])))
    with pytest.raises(buftree.InvalidInputError, match="at least one table"):
        client.submit_atomic({})
    assert len(_read_rows(client, tables[0])) == 0


def test_repeated_batch_of_a_session_is_applied_once(
    client: buftree.Client, tables: tuple[str, str]
) -> None:
    rows = _create_rows(range(5))
    saved = client.open_session(tables[0]).submit_atomic(dict.fromkeys(tables, rows))
    client.submit(tables[1], rows.append_column("op", pa.repeat("delete", 5)))
    chunked_rows = pa.Table.from_batches(rows.to_batches(2))
    assert (
        client.open_session(tables[0]).submit_atomic(dict.fromkeys(tables, chunked_rows)) == saved
    )
    assert len(_read_rows(client, tables[1])) == 0
    with pytest.raises(buftree.InvalidInputError, match="different operations"):
        client.open_session(tables[0]).submit_atomic({tables[0]: rows, tables[1]: rows[1:]})


def test_large_batch_places_both_tables(client: buftree.Client, table: str) -> None:
    tables = [table, f"{table}_copy"]
    for name in tables:
        bulk_data.create_table(client, name)
    ids = np.random.default_rng(1).permutation(80_000)
    client.submit_atomic({name: bulk_data.open_reader(ids) for name in tables})
    shard_counts = {item["table"]: item["shard_count"] for item in client.get_status()["tables"]}
    for name in tables:
        assert shard_counts[name] >= 4
        with client.open_export(name) as export:
            bulk_data.assert_records_equal(export.open_reader().read_all(), np.arange(len(ids)))
        client.drop_table(name)


def test_command_line(
    cluster: LocalCluster, client: buftree.Client, tables: tuple[str, str], tmp_path: Path
) -> None:
    rows = _create_rows(range(100_000))
    pq.write_table(rows, tmp_path / "rows.parquet")
    pyarrow.csv.write_csv(
        rows.append_column("op", pa.repeat("insert", len(rows))), tmp_path / "a=b"
    )
    (tmp_path / "invalid.csv").write_text("txn_id,card\nx,a\n")
    first, second = f"{tables[0]}={tmp_path}/rows.parquet", f"{tables[1]}={tmp_path}/a=b"
    for argument, message in [
        (f"{tables[1]}={tmp_path}/invalid.csv", "invalid.csv: row 0, column 'txn_id'"),
        (f"{tables[1]}={tmp_path}/absent.csv", "absent.csv"),
        (f"absent={tmp_path}/rows.parquet", "table 'absent' does not exist"),
        (first, "appears twice"),
        ("rows.parquet", "TABLE=FILE"),
    ]:
        assert message in cluster.run("submit-atomic", first, argument, expected_exit_code=2).stderr
    assert len(_read_rows(client, tables[0])) == 0

    outputs = [
        cluster.run("submit-atomic", first, second, "--session", tables[0]) for _ in range(2)
    ]
    assert outputs[0].stdout == outputs[1].stdout
    acknowledgement = json.loads(outputs[0].stdout)
    assert acknowledgement["operations"] == 2 * len(rows)
    for table in tables:
        assert _read_rows(client, table, acknowledgement["sequence"]) == rows


def test_plain_flight(
    cluster: LocalCluster, client: buftree.Client, tables: tuple[str, str]
) -> None:
    plain = PlainClient(cluster.get_gateway_addresses()[0])
    rows = _create_rows(range(4))
    batch = pa.table({tables[0]: _wrap_rows(rows[:1], rows[1:]), tables[1]: _wrap_rows(rows, rows)})
    null_lists = pa.nulls(2, batch.schema.types[1])
    interleaved_batch = pa.Table.from_batches(batch.to_batches(1))
    for invalid_batch, command, message in [
        (batch, {"tables": tables[::-1]}, "one column per table"),
        (batch, {"tables": []}, "1 to 64 tables"),
        (batch, {"tables": tables, "table": tables[0]}, "either"),
        (batch, {"tables": tables, "table_ids": ["1"]}, "one element for each"),
        (batch, {"tables": tables, "table_ids": ["1", "2"]}, "dropped and created again"),
        (pa.table(dict.fromkeys(tables, pa.array([1]))), {"tables": tables}, "list of structs"),
        (batch.set_column(1, tables[1], null_lists), {"tables": tables}, "is null"),
        (interleaved_batch, {"tables": tables}, "must all precede"),
    ]:
        with pytest.raises(FLIGHT_ERRORS, match=f"invalid: .*{message}"):
            plain.submit(invalid_batch, **command)
    assert [len(_read_rows(client, table)) for table in tables] == [0, 0]

    assert plain.submit(batch, tables=tables)["operations"] == 12
    assert [_read_rows(client, table) for table in tables] == [rows, rows]


def test_table_dropped_during_the_upload_refuses_the_batch(
    cluster: LocalCluster, client: buftree.Client, tables: tuple[str, str]
) -> None:
    plain = PlainClient(cluster.get_gateway_addresses()[0])
    batch = pa.table(dict.fromkeys(tables, _wrap_rows(_create_rows([1]))))
    upload = plain.start_upload(batch, tables=tables)
    client.drop_table(tables[1])
    with pytest.raises(FLIGHT_ERRORS, match=r"was dropped during the upload|does not exist"):  # noqa: PT012
        upload.write_commit_marker()
        upload.read_acknowledgement()
    assert len(_read_rows(client, tables[0])) == 0


def test_read_only_token_is_denied(secure_cluster: LocalCluster, table: str) -> None:
    with buftree.connect(secure_cluster.directory) as writer:
        tables = _create_tables(writer, table)
    credentials = secure_cluster.directory / "credentials/clients/reader"
    with (
        buftree.connect(secure_cluster.directory, credentials=credentials) as reader,
        pytest.raises(buftree.AccessDeniedError),
    ):
        reader.submit_atomic(dict.fromkeys(tables, _create_rows([1])))


def test_index_equals_table_at_every_sequence_number_through_kills(
    private_cluster: LocalCluster,
) -> None:
    cluster = private_cluster
    cluster.start(4)
    is_stopping = threading.Event()
    with buftree.connect(cluster.directory) as client, ThreadPoolExecutor(1) as executor:
        tables = _create_tables(client, "payments")

        def submit_batches() -> list[int]:
            sequences: list[int] = []
            while not is_stopping.wait(0.01):
                rows = _create_rows(range(50 * len(sequences), 50 * len(sequences) + 50))
                sequences.append(client.submit_atomic(dict.fromkeys(tables, rows)).sequence)
            return sequences

        submission = executor.submit(submit_batches)
        try:
            for role in ("gateway", "node", "coordinator"):
                processes = cluster.get_processes(role)
                cluster.kill_processes([min(processes, key=lambda item: item["state"])["pid"]])
                cluster.start(4)
        finally:
            is_stopping.set()
        sequences = submission.result()
        assert sequences == list(range(1, len(sequences) + 1))
        for sequence in {*random.Random(1).choices(sequences, k=10), sequences[-1]}:
            for table in tables:
                assert _read_rows(client, table, sequence) == _create_rows(range(50 * sequence))


@pytest.mark.parametrize(("table_count", "name_length"), [(2, 255), (12, 4)])
def test_schema_above_the_limit_is_named(
    client: buftree.Client, table: str, table_count: int, name_length: int
) -> None:
    rows = pa.table({f"{index:0{name_length}}": [1] for index in range(1024)})
    names = [f"{table}_{index}" for index in range(table_count)]
    for name in names:
        client.create_table(name, rows.schema, rows.column_names[:1])
    with pytest.raises(buftree.InvalidInputError, match=r"schema is too large.*all tables"):
        client.submit_atomic(dict.fromkeys(names, rows))
    for name in names:
        client.drop_table(name)
