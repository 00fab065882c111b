"""The operation `update`, through every client."""

import random
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import NO_TAKEOVER_OPTION, with_and_without_routing
from model import CheckedTable, Model, Operation, assert_rows_equal, read_export
from payments import create_model, create_operation, generate_operations, write_schema_file
from plain_flight import PlainClient

import buftree


def _generate_batch(generator: random.Random, update_columns: list[str]) -> list[Operation]:
    operations = generate_operations(generator, 600)
    for operation in operations:
        if operation["op"] == "insert" and generator.random() < 0.6:
            operation["op"] = "update"
            for name in {"amount", "note"} - set(update_columns):
                del operation[name]
        elif operation["op"] == "range" and "ts" in operation and generator.random() < 0.1:
            operation |= {"op": "delete_range", "limit": None}
    return operations


@with_and_without_routing
def test_results_and_exports_match_the_model(client, table):
    generator = random.Random(1)
    checked = CheckedTable(client, table, create_model())
    checked.check_batch(generate_operations(generator, 600))
    earlier_records = checked.model.get_records()
    with client.open_export(table) as earlier_export:
        for columns in [["amount"], ["note"], ["note", "amount"]] * 8:
            checked.check_batch(_generate_batch(generator, columns), columns)
        assert_rows_equal(earlier_export.open_reader().read_all(), earlier_records)
    checked.check_export()


def test_every_type_of_column_is_assigned_alone(client, table):
    columns: dict[str, tuple[pa.DataType, list[object]]] = {
        "text": (pa.string(), ["", "a", "b" * 300]),
        "flag": (pa.bool_(), [False, True]),
        "blob": (pa.binary(), [b"", b"\0", b"\xff" * 255]),
        "code": (pa.binary(300), [b"\0" * 300, b"\xff" * 300]),
        "price": (pa.decimal128(12, 2), [Decimal("-1.00"), Decimal("0.01")]),
        "day": (pa.date32(), [-1, 20_000]),
        "small": (pa.int8(), [-128, 127]),
        "score": (pa.float64(), [0, 2**63 + 1]),  # the model takes the bits
        "last": (pa.string(), ["", "z"]),
    }
    types = {"id": pa.int64()} | {name: arrow_type for name, (arrow_type, _) in columns.items()}
    checked = CheckedTable(client, table, Model(types, ["id"]))
    generator = random.Random(1)

    def generate_rows(op: str, names: list[str]) -> list[Operation]:
        return [
            {"op": op, "id": key} | {n: generator.choice([None, *columns[n][1]]) for n in names}
            for key in range(50)
        ]

    checked.check_batch(generate_rows("insert", list(columns)))
    for name in columns:
        checked.check_batch([*generate_rows("update", [name]), {"op": "range"}], [name])


def test_concurrent_jobs_lose_no_update_and_revive_no_record(client, table):
    schema = pa.schema({"id": pa.int64(), "first": pa.int64(), "second": pa.int64()})
    client.create_table(table, schema, ["id"])
    client.submit(table, pa.table({"id": range(1000)}))

    def label_records(name: str) -> None:
        for ids in np.split(np.arange(1000), 20):
            rows = pa.table({"op": ["update"] * len(ids), "id": ids, name: ids})
            client.submit(table, rows, update_columns=name)

    with ThreadPoolExecutor() as executor:
        jobs = executor.map(label_records, ["first", "second"])
        client.submit(table, pa.table({"op": ["delete_range"], "id": [500], "end_id": [1000]}))
        list(jobs)
    for column in read_export(client, table).columns:
        assert column.to_pylist() == [*range(500)]


def test_added_columns_are_assigned_in_records_of_every_age(client, table):
    client.create_table(table, pa.schema({"id": pa.int64(), "note": pa.string()}), ["id"])
    client.submit(table, pa.table({"id": [1], "note": ["old"]}))
    client.add_column(table, pa.field("score", pa.int32()))
    client.add_column(table, pa.field("label", pa.string()))
    client.submit(table, pa.table({"id": [2], "score": [2], "label": ["new"]}))

    def assign_column(name: str, values: list[object]) -> list[tuple[object, ...]]:
        rows = pa.table({"op": ["update"] * 2, "id": [1, 2], name: values})
        client.submit(table, rows, update_columns=[name])
        return [tuple(row.values()) for row in read_export(client, table).to_pylist()]

    assert assign_column("label", ["", None]) == [(1, "old", None, ""), (2, None, 2, None)]
    assert assign_column("note", [None, "b"]) == [(1, None, None, ""), (2, "b", 2, None)]
    assert assign_column("score", [0, None]) == [(1, None, 0, ""), (2, "b", None, None)]


def test_atomic_batch_updates_the_tables_that_have_such_rows(client, table):
    schema = pa.schema({"id": pa.int64(), "cents": pa.int64(), "label": pa.string()})
    labelled_tables, other_table = [table, f"{table}_index"], f"{table}_log"
    for name in labelled_tables:
        client.create_table(name, schema, ["id"])
        client.submit(name, pa.table({"id": [1], "cents": [5]}))
    client.create_table(other_table, pa.schema({"id": pa.int64()}), ["id"])
    updates = pa.table({"op": ["update"], "id": [1], "label": ["fraud"]})
    batches = {other_table: pa.table({"id": [1]})} | dict.fromkeys(labelled_tables, updates)
    client.submit_atomic(batches, update_columns=["label"])
    for name in labelled_tables:
        assert read_export(client, name).to_pylist() == [{"id": 1, "cents": 5, "label": "fraud"}]
    batches[other_table] = updates.drop_columns("label")
    with pytest.raises(buftree.InvalidInputError, match=f"'{other_table}'.*'label', which is no"):
        client.submit_atomic(batches, update_columns=["label"])


def test_saved_update_stays_valid_after_a_column_is_added(client, table):
    client.create_table(table, pa.schema({"id": pa.int64(), "note": pa.string()}), ["id"])
    update = pa.table({"op": ["update"], "id": [1], "note": ["n" * (64 << 10)]})
    acknowledgement = client.open_session(table).submit(table, update, update_columns="note")
    client.add_column(table, pa.field("label", pa.string()))
    assert (
        client.open_session(table).submit(table, update, update_columns="note") == acknowledgement
    )
    with pytest.raises(
        buftree.InvalidInputError, match=f"the limit with op 'update' is {32 << 10}"
    ):
        client.submit(table, update.rename_columns(["op", "id", "label"]), update_columns="label")


def test_update_may_lengthen_a_record_of_the_maximum_size(client, table):
    types = {"id": pa.int64(), "first": pa.binary(), "second": pa.binary()}
    checked = CheckedTable(client, table, Model(types, ["id"]))
    insert = {"op": "insert", "id": 1, "first": b"a" * ((1 << 20) - 8)}
    update = {"op": "update", "id": 1, "second": b"b" * (32 << 10)}
    checked.check_batch([insert, update, {"op": "range", "limit": 1}], ["second"])
    checked.check_export()


def test_command_line_and_plain_flight(cluster, client, table, tmp_path):
    cluster.run("create-table", table, "--schema", write_schema_file(tmp_path))
    (tmp_path / "batch.csv").write_text(
        "op,merchant_id,ts,txn_id,amount,note\n"
        "insert,7,2024-01-01,1,1.50,a\n"
        "insert,7,2024-01-01,2,2.50,b\n"
        "UPDATE,7,2024-01-01,1,,fraud\n"
        "update,7,2024-01-01,3,,absent\n"
    )
    (tmp_path / "batch.jsonl").write_text(
        '{"op": "update", "merchant_id": 7, "ts": "2024-01-01", "txn_id": 2, "note": null}\n'
        '{"op": "range"}\n'
    )
    paths = [tmp_path / "batch.csv", tmp_path / "batch.jsonl"]
    cluster.run("submit", table, "--update-columns", "note", *paths, "--results", tmp_path / "out")
    result = pq.read_table(tmp_path / "out")
    assert result["note"].to_pylist() == ["fraud", None]
    assert result["amount"].to_pylist() == [Decimal("1.50"), Decimal("2.50")]

    updates = result.select(["merchant_id", "ts", "txn_id"]).append_column("op", [["update"] * 2])
    plain_client = PlainClient(cluster.get_gateway_addresses()[0])
    plain_client.submit(updates, table=table, update_columns=["amount"])
    records = read_export(client, table).select(["amount", "note"])
    assert records.to_pydict() == {"amount": [None, None], "note": ["fraud", None]}


@pytest.mark.parametrize(
    ("operation", "update_columns", "message"),
    [
        (create_operation("update", 7, 0, 0), None, "row 1, column 'op': .* --update-columns"),
        (create_operation("update", 7, 0, 0), [], "update_columns is empty"),
        (create_operation("update", 7, 0, 0), ["label"], "'label', which is no column"),
        (create_operation("update", 7, 0, 0), ["ts"], "the key column 'ts'"),
        (create_operation("update", 7, 0, 0), ["note", "note"], "'note' more than once"),
        (create_operation("update", 7, 0), ["note"], "row 1, column 'txn_id'"),
        (create_operation("update", 7, 0, 0, end_ts=1), ["note"], "row 1, column 'end_ts'"),
        (create_operation("update", 7, 0, 0, note="a"), ["amount"], "'note': value 'a' is not all"),
        (create_operation("update", 7, 0, 0, note="a" * 65537), ["note"], "limit .* is 65536"),
    ],
)
def test_invalid_batch_changes_nothing(client, table, operation, update_columns, message):
    checked = CheckedTable(client, table, create_model())
    checked.check_batch([create_operation("insert", 7, 0, 0, note="b"), create_operation("range")])
    batch = checked.model.create_batch([create_operation("delete", 7, 0, 0), operation])
    with pytest.raises(buftree.InvalidInputError, match=message):
        client.submit(table, batch, update_columns=update_columns)
    checked.check_export()


def test_update_columns_without_an_op_column_are_invalid(client, table):
    client.create_table(table, pa.schema({"id": pa.int64(), "label": pa.string()}), ["id"])
    with pytest.raises(buftree.InvalidInputError, match="needs a column 'op'"):
        client.submit(table, pa.table({"id": [1], "label": ["a"]}), update_columns=["label"])


def test_repetition_with_other_columns_is_invalid(client, table):
    model = CheckedTable(client, table, create_model()).model
    batch = model.create_batch([create_operation("update", 7, 0, 0)])
    acknowledgement = client.open_session(table).submit(table, batch, update_columns=["note"])
    assert client.open_session(table).submit(table, batch, update_columns="note") == acknowledgement
    with pytest.raises(buftree.InvalidInputError):
        client.open_session(table).submit(table, batch, update_columns=["amount"])


def test_update_reaches_records_that_are_being_copied_into_stripes(private_cluster):
    # A takeover resets the traffic counts, and no range is striped while a node is down.
    private_cluster.start(4, NO_TAKEOVER_OPTION, "--node-timeout=1h", "--history-retention=1s")
    generator = np.random.default_rng(1)
    schema = pa.schema({"id": pa.int64(), "label": pa.int64(), "data": pa.binary(100)})
    chunks = []
    row_count = 0
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("events", schema, ["id"])
        while not client.get_status()["hot_ranges"]:
            assert row_count < 3_000_000
            ids = np.arange(row_count, row_count + 50_000)
            buffers = [None, pa.py_buffer(generator.bytes(100 * len(ids)))]
            chunks.append(pa.Array.from_buffers(pa.binary(100), len(ids), buffers))
            client.submit("events", pa.table({"id": ids, "data": chunks[-1]}))
            row_count += len(ids)
        ids = np.arange(row_count + 1000)
        updates = pa.table({"op": pa.repeat("update", len(ids)), "id": ids, "label": -ids})
        client.submit("events", updates, update_columns=["label"])
    private_cluster.kill_processes([node["pid"] for node in private_cluster.get_processes("node")])
    private_cluster.start(4)

    with buftree.connect(private_cluster.directory) as client:
        records = read_export(client, "events")
    assert np.array_equal(records["label"], -np.arange(row_count))
    assert records["data"].equals(pa.chunked_array(chunks))
