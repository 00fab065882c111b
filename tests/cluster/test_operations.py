"""The meaning of operations, compared with the sequential model."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import payments
import pyarrow as pa
import pytest
from local_cluster import with_and_without_routing
from model import CheckedTable, Model, Operation, assert_rows_equal
from payments import create_operation, generate_operations

import buftree

pytestmark = with_and_without_routing


@pytest.fixture
def checked_table(client: buftree.Client, table: str) -> CheckedTable:
    return CheckedTable(client, table, payments.create_model())


@pytest.mark.sanitizer
def test_operations_on_one_key_apply_in_row_order(checked_table: CheckedTable) -> None:
    def create(op: str, **columns: object) -> Operation:
        return create_operation(op, 7, 0, 1, **columns)

    lookup, whole_table = create("lookup"), create_operation("range")
    rows = checked_table.check_batch(
        [
            *(lookup, create("insert", note="a"), lookup, create("insert", note="b"), whole_table),
            *(create("delete"), lookup, whole_table, create("delete"), create("insert"), lookup),
            *(create("insert", note="c"), create("insert", note="d"), lookup, create("delete")),
        ]
    )
    assert [(row[0], row[-1]) for row in rows] == [(2, "a"), (4, "b"), (10, None), (13, "d")]
    assert checked_table.check_batch([lookup, whole_table]) == []


def test_lookups_between_many_updates_of_one_key(checked_table: CheckedTable) -> None:
    # Enough queries for several segments, so that some are stored before the updates around them.
    operations = []
    for number in range(3000):
        operations.append(create_operation("insert", 7, 0, 1, note=str(number)))
        if number % 7 == 0:
            operations.append(create_operation("lookup", 7, 0, 1))
        operations.extend([create_operation("lookup", 8, 0, 1)] * 40)
    assert len(checked_table.check_batch(operations)) == 429
    checked_table.check_export()


def test_many_operations_on_few_keys_in_one_batch(checked_table: CheckedTable) -> None:
    checked_table.check_batch(generate_operations(random.Random(1), 60_000, merchant_count=1))
    checked_table.check_export()


@pytest.mark.sanitizer
def test_range_forms(checked_table: CheckedTable) -> None:
    keys = itertools.product(range(4), repeat=3)
    checked_table.check_batch([create_operation("insert", *key) for key in keys])
    ranges_and_row_counts = [
        (create_operation("range"), 64),
        (create_operation("range", 1), 16),
        (create_operation("range", 1, 2), 4),
        (create_operation("range", 1, 2, 3), 1),
        (create_operation("range", 9), 0),
        (create_operation("range", 1, 1, end_ts=3), 8),
        (create_operation("range", 1, end_ts=3), 12),
        (create_operation("range", 1, 1, 2, end_ts=3), 6),
        (create_operation("range", 1, 1, end_ts=3, end_txn_id=1), 9),
        (create_operation("range", 1, 1, 1, end_txn_id=3), 2),
        (create_operation("range", end_merchant_id=2), 32),
        (create_operation("range", 1, 3, end_merchant_id=3, end_ts=1), 24),
        (create_operation("range", 1, 2, end_ts=2), 0),
        (create_operation("range", 3, end_merchant_id=1), 0),
        (create_operation("range", limit=0), 0),
        (create_operation("range", limit=1), 1),
        (create_operation("range", 1, limit=15), 15),
        (create_operation("range", 1, limit=16), 16),
        (create_operation("range", 1, limit=2**63 - 1), 16),
    ]
    operations, row_counts = zip(*ranges_and_row_counts, strict=True)
    op_indices = [row[0] for row in checked_table.check_batch(operations)]
    assert tuple(map(op_indices.count, range(len(operations)))) == row_counts


def test_limit_counts_only_records_that_exist(checked_table: CheckedTable) -> None:
    inserts = [create_operation("insert", merchant, 0, 0) for merchant in range(20_000)]
    deletes = [create_operation("delete", merchant, 0, 0) for merchant in range(19_000)]
    checked_table.check_batch(inserts)
    query = create_operation("range", limit=3)
    rows = checked_table.check_batch([query, *deletes, query])
    assert [row[1] for row in rows] == [0, 1, 2, 19_000, 19_001, 19_002]


def test_batches_without_rows_or_matches(checked_table: CheckedTable) -> None:
    checked_table.check_export()
    checked_table.check_pipelined_batches(
        [
            [],
            [create_operation("lookup", 1, 2, 3)],
            [create_operation("range", limit=0)],
            [create_operation("range", 5, end_merchant_id=1)],
            [create_operation("delete", 1, 2, 3)],
            [create_operation("range")],
        ]
    )


@pytest.mark.sanitizer
@pytest.mark.parametrize("seed", [1, 2])
def test_random_pipelined_batches(checked_table: CheckedTable, seed: int) -> None:
    generator = random.Random(seed)
    for _ in range(3):
        sizes = generator.choices([1, 10, 100, 1500], k=8)
        checked_table.check_pipelined_batches(
            [generate_operations(generator, size) for size in sizes]
        )
        checked_table.check_export()


def test_thousands_of_tiny_batches(checked_table: CheckedTable) -> None:
    generator = random.Random(3)
    batches = [
        generate_operations(generator, generator.randint(1, 3), merchant_count=2)
        for _ in range(3000)
    ]
    checked_table.check_pipelined_batches(batches)
    checked_table.check_export()


@pytest.mark.sanitizer
def test_concurrent_clients_are_serialized_by_sequence(checked_table: CheckedTable) -> None:
    client, table, model = checked_table.client, checked_table.name, checked_table.model

    def execute_batch(seed: int) -> tuple[int, list[Operation], pa.Table]:
        operations = generate_operations(random.Random(seed), 200, merchant_count=4)
        sequence = client.submit(table, model.create_batch(operations)).sequence
        result = client.read_result(table, sequence)
        client.confirm_results([sequence])
        return sequence, operations, result

    with ThreadPoolExecutor(8) as executor:
        history = sorted(executor.map(execute_batch, range(48)), key=lambda entry: entry[0])
    assert len({sequence for sequence, _, _ in history}) == len(history)
    for _, operations, result in history:
        assert_rows_equal(result, model.apply_batch(operations))
    checked_table.check_export()


def test_tables_are_independent(client: buftree.Client, table: str) -> None:
    tables = [
        CheckedTable(client, f"{table}_{index}", payments.create_model()) for index in range(3)
    ]
    for seed, checked_table in enumerate(tables * 2):
        checked_table.check_batch(generate_operations(random.Random(seed), 300))
    client.drop_table(tables[1].name)
    tables[1] = CheckedTable(client, tables[1].name, Model({"name": pa.string()}, ["name"]))
    assert tables[1].check_batch([{"op": "range"}]) == []
    for checked_table in tables:
        checked_table.check_export()
