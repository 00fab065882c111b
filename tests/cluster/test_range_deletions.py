"""The operations `delete_range` and `expire`, through every client."""

import random
from contextlib import ExitStack
from decimal import Decimal
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import NO_TAKEOVER_OPTION, wait_until, with_and_without_routing
from model import CheckedTable, Model, Operation, assert_rows_equal, read_export
from payments import create_model, create_operation, generate_operations, write_schema_file
from plain_flight import PlainClient

import buftree


def _generate_batch(generator: random.Random) -> list[Operation]:
    operations = generate_operations(generator, 600)
    for operation in operations:
        if operation["op"] == "range" and "merchant_id" in operation and generator.random() < 0.1:
            operation |= {"op": "delete_range", "limit": None}
    bound = generator.choice([{"end_merchant_id": 3}, {"end_ts": -1_000_001}, {"end_txn_id": 0}])
    operations.insert(generator.randrange(len(operations)), {"op": "expire", **bound})
    return operations


@with_and_without_routing
def test_results_and_exports_match_the_model(client, table):
    generator = random.Random(1)
    checked = CheckedTable(client, table, create_model())
    checked.check_pipelined_batches([_generate_batch(generator) for _ in range(30)])
    earlier_records = checked.model.get_records()
    with client.open_export(table) as earlier_export:
        checked.check_batch([{"op": "expire", "end_ts": 1}, create_operation("range")])
        assert_rows_equal(earlier_export.open_reader().read_all(), earlier_records)
    assert 0 < len(checked.model.get_records()) < len(earlier_records)
    checked.check_export()


def test_every_type_of_key_column_expires(client, table):
    columns: dict[str, tuple[pa.DataType, list[object]]] = {
        "text": (pa.string(), ["", "\0", "\1", "a", "a\0", "ab"]),
        "flag": (pa.bool_(), [False, True]),
        "blob": (pa.binary(), [b"", b"\0", b"\0\0", b"\2", b"\xff"]),
        "code": (pa.binary(2), [b"\0\0", b"\0\1", b"\xff\0"]),
        "price": (pa.decimal128(12, 2), [Decimal("-1.00"), Decimal("0.00"), Decimal("0.01")]),
        "day": (pa.date32(), [-1, 0, 20_000]),
        "small": (pa.int8(), [-128, 0, 127]),
    }
    types = {name: arrow_type for name, (arrow_type, _) in columns.items()}
    checked = CheckedTable(client, table, Model(types, list(columns)))
    generator = random.Random(1)
    inserts = [
        {"op": "insert"} | {name: generator.choice(values) for name, (_, values) in columns.items()}
        for _ in range(300)
    ]
    for name, (_, values) in columns.items():
        operations = list(inserts)
        for value in values:
            operations += [{"op": "expire", f"end_{name}": value}, {"op": "range"}]
        checked.check_batch(operations)


def test_command_line_and_plain_flight(cluster, client, table, tmp_path):
    cluster.run("create-table", table, "--schema", write_schema_file(tmp_path))
    lines = [
        f"insert,{merchant_id},2024-01-0{day},1," for merchant_id in (7, 8, 9) for day in (1, 2, 3)
    ]
    lines += ["DELETE_RANGE,7,,,", "expire,,,,2024-01-02", "insert,7,2024-01-01,2,", "range,,,,"]
    (tmp_path / "batch.csv").write_text("\n".join(["op,merchant_id,ts,txn_id,end_ts", *lines]))
    (tmp_path / "batch.jsonl").write_text('{"op": "expire", "end_merchant_id": 8}\n')
    paths = [tmp_path / "batch.csv", tmp_path / "batch.jsonl"]
    cluster.run("submit", table, *paths, "--results", tmp_path / "results")
    assert pq.read_table(tmp_path / "results")["merchant_id"].to_pylist() == [7, 8, 8, 9, 9]

    plain_client = PlainClient(cluster.get_gateway_addresses()[0])
    plain_client.submit(pa.table({"op": ["delete_range"], "merchant_id": [9]}), table=table)
    assert read_export(client, table)["merchant_id"].to_pylist() == [8, 8]


@pytest.mark.parametrize(
    ("operations", "message"),
    [
        ([create_operation("delete_range")], "row 1, column 'op': 'delete_range' needs a bound"),
        ([create_operation("delete_range", 7, limit=1)], "row 1, column 'limit': value 1"),
        ([create_operation("delete_range", 7, note="a")], "row 1, column 'note': value 'a'"),
        ([create_operation("delete_range", end_ts=1)], "row 1, column 'end_ts'.* follows a null"),
        ([create_operation("expire")], "row 1, column 'op': 'expire' needs a value"),
        ([create_operation("expire", 7, end_ts=1)], "row 1, column 'merchant_id': value 7"),
        ([create_operation("expire", end_ts=1, end_txn_id=2)], "'end_txn_id': value 2"),
        ([create_operation("expire", end_ts=1, limit=1)], "row 1, column 'limit': value 1"),
        ([create_operation("expire", end_ts=1, note="a")], "row 1, column 'note': value 'a'"),
        ([create_operation("delete", 7, end_ts=1)], "'delete_range' or 'expire' only"),
        ([create_operation("delete_range", 7)] * 1000, "more than 1000 rows"),
    ],
)
def test_invalid_row_deletes_nothing(client, table, operations, message):
    checked = CheckedTable(client, table, create_model())
    checked.check_batch([create_operation("insert", 7, 0, 0), create_operation("range")])
    batch = checked.model.create_batch([create_operation("delete_range", 7), *operations])
    with pytest.raises(buftree.InvalidInputError, match=message):
        client.submit(table, batch)
    checked.check_export()


def _try_range_deletions(client, rows):
    """Returns whether the batch is saved."""
    try:
        client.submit("events", rows)
    except buftree.RefusedError as error:
        assert "no memory for further rows with op 'delete_range'" in str(error)  # noqa: PT017
        return False
    return True


def _delete_thousand_ids(client, first_id):
    ids = np.arange(first_id, first_id + 1000)
    return _try_range_deletions(client, pa.table({"op": ["delete_range"] * len(ids), "id": ids}))


def test_range_deletions_are_refused_until_their_memory_returns(private_cluster):
    # The memory returns after a checkpoint, which an idle node writes after 40 s.
    private_cluster.start(2, "--memory=64MiB", "--flush-interval=160s")
    with buftree.connect(private_cluster.directory, retry_timeout=5) as client:
        client.create_table("events", pa.schema({"id": pa.int64()}), ["id"])
        client.submit("events", pa.table({"id": range(100_000)}))
        deleted_count = 0
        with client.open_export("events"):
            while _delete_thousand_ids(client, deleted_count):
                deleted_count += 1000
                assert deleted_count < 50_000
            client.submit("events", pa.table({"op": ["delete"], "id": [99_999]}))
        wait_until(lambda: _delete_thousand_ids(client, deleted_count), client.get_status)
        expected_ids = [*range(deleted_count + 1000, 99_999)]
        assert read_export(client, "events")["id"].to_pylist() == expected_ids


def test_memory_of_range_deletions_returns_within_the_history(private_cluster):
    private_cluster.start(2, "--memory=64MiB", "--history-retention=1h", "--flush-interval=1s")
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("events", pa.schema({"id": pa.int64()}), ["id"])
        client.submit("events", pa.table({"id": range(100_000)}))
        wait_until(partial(_delete_thousand_ids, client, 0), client.get_status)
        sequence = client.submit("events", pa.table({"op": ["delete"], "id": [99_999]})).sequence
        # The nodes have memory for fewer than 10,000.
        for first_id in range(1000, 20_000, 1000):
            wait_until(partial(_delete_thousand_ids, client, first_id), client.get_status)
        with client.open_export("events", sequence=sequence) as export:
            assert export.open_reader().read_all()["id"].to_pylist() == [*range(1000, 99_999)]
        client.purge_table("events")
        assert read_export(client, "events")["id"].to_pylist() == [*range(20_000, 99_999)]


def test_memory_of_range_deletions_returns_beside_an_export(private_cluster):
    private_cluster.start(2, "--memory=64MiB", "--history-retention=1s", "--flush-interval=1s")
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("events", pa.schema({"id": pa.int64()}), ["id"])
        client.submit("events", pa.table({"id": range(100_000)}))
        with client.open_export("events") as export:
            # The nodes have memory for fewer than 10,000.
            for first_id in range(0, 20_000, 1000):
                wait_until(partial(_delete_thousand_ids, client, first_id), client.get_status)
            assert export.open_reader().read_all()["id"].to_pylist() == [*range(100_000)]
        assert read_export(client, "events")["id"].to_pylist() == [*range(20_000, 100_000)]


def test_nodes_with_many_key_ranges_take_15000_expire_rows(private_cluster):
    # Without a checkpoint, no merge returns their memory.
    private_cluster.start(4, "--memory=256MiB", "--history-retention=1h", "--flush-interval=1h")
    with buftree.connect(private_cluster.directory, retry_timeout=15) as client:
        client.create_table("events", pa.schema({"id": pa.int64()}), ["id"])
        ids = np.random.default_rng(1).integers(0, 2**62, 1_000_000)
        client.submit("events", pa.table({"id": ids}))
        rows = pa.table({"op": ["expire"] * 1000, "end_id": [0] * 1000})
        for _ in range(15):
            assert _try_range_deletions(client, rows)


def test_memory_of_range_deletions_returns_beside_ten_exports(private_cluster):
    private_cluster.start(2, "--memory=64MiB", "--history-retention=1s", "--flush-interval=1s")
    with (
        buftree.connect(private_cluster.directory, retry_timeout=15) as client,
        ExitStack() as exports,
    ):
        client.create_table("events", pa.schema({"id": pa.int64()}), ["id"])
        client.submit("events", pa.table({"id": range(100_000)}))
        # The nodes have memory for fewer than 10,000.
        for index in range(100):
            if index % 10 == 0:
                exports.enter_context(client.open_export("events"))
            assert _delete_thousand_ids(client, 1000 * index)


def test_striped_range_returns_its_space_after_a_crash(private_cluster):
    # A takeover resets the traffic counts, and no range is striped while a node is down.
    private_cluster.start(4, NO_TAKEOVER_OPTION, "--node-timeout=1h", "--history-retention=1s")
    generator = np.random.default_rng(1)
    schema = pa.schema({"id": pa.int64(), "day": pa.int64(), "data": pa.binary(100)})
    row_count = 0
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("events", schema, ["id", "day"])
        while not client.get_status()["hot_ranges"]:
            assert row_count < 3_000_000
            ids = np.arange(row_count, row_count + 50_000)
            buffers = [None, pa.py_buffer(generator.bytes(100 * len(ids)))]
            data = pa.Array.from_buffers(pa.binary(100), len(ids), buffers)
            client.submit("events", pa.table({"id": ids, "day": ids % 10, "data": data}))
            row_count += len(ids)
        # The copy into the stripes has only begun.
        deletions = [
            {"op": "delete_range", "id": 100, "end_id": row_count // 2, "end_day": None},
            {"op": "expire", "end_day": 9},
        ]
        client.submit("events", pa.Table.from_pylist(deletions))
    private_cluster.kill_processes([node["pid"] for node in private_cluster.get_processes("node")])
    private_cluster.start(4)

    expected_ids = [*range(9, 100, 10), *range(row_count // 2 + 9, row_count, 10)]
    with buftree.connect(private_cluster.directory) as client:
        assert read_export(client, "events")["id"].to_pylist() == expected_ids

        def measure_tree_bytes() -> int:
            paths = private_cluster.directory.glob("**/tree-data")
            return sum(path.stat().st_blocks * 512 for path in paths)

        max_bytes = 2 * 130 * len(expected_ids)
        wait_until(lambda: 0 < measure_tree_bytes() < max_bytes, measure_tree_bytes)
        assert read_export(client, "events")["id"].to_pylist() == expected_ids
