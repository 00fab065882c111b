"""The workload of the archives fixtures/features-*, which hold what 0.6.0 added to the formats.

Each step is once in the trees and once only in the log, whose large segments have parity. Add an
archive as release_fixture.py describes. The existing archives depend on every value here.
"""

import random
from dataclasses import dataclass, field

import pyarrow as pa
from local_cluster import LocalCluster
from log_files import count_fragments
from model import Model, Operation
from release_fixture import assign_fixed_ports, wait_until_durable, write_archive

import buftree

NODE_COUNT = 4
SESSION = "features"
_MERCHANT_COUNT = 100
_EVENT_COUNT = 200


@dataclass(frozen=True)
class Step:
    """One batch, which is atomic if it has both tables. Before it, `events` gets `added_column`,
    and after it a snapshot of that name."""

    operations: dict[str, list[Operation]]
    update_columns: list[str] | None = None
    added_column: pa.Field | None = field(default=None, kw_only=True)


def create_models() -> dict[str, Model]:
    """Returns the tables as they are created."""
    key_columns = {"merchant_id": pa.int32(), "ts": pa.int64()}
    value_columns = {"cents": pa.int64(), "note": pa.string(), "payload": pa.binary()}
    return {
        "events": Model(key_columns | value_columns, list(key_columns)),
        "by_card": Model({"card_id": pa.int64(), "cents": pa.int64()}, ["card_id"]),
    }


def _create_events(op: str, first_index: int, stride: int, **values: object) -> list[Operation]:
    return [
        {"op": op, "merchant_id": index // _EVENT_COUNT, "ts": index % _EVENT_COUNT, **values}
        for index in range(first_index, _MERCHANT_COUNT * _EVENT_COUNT, stride)
    ]


def _create_steps(version: int, added_column: pa.Field, added_value: object) -> list[Step]:
    added = {added_column.name: added_value}
    merchant_id = 30 * version
    deletions: list[Operation] = [
        {"op": "delete_range", "merchant_id": merchant_id, "end_merchant_id": merchant_id + 3},
        {"op": "delete_range", "merchant_id": merchant_id + 5, "ts": 50, "end_ts": 70},
        {"op": "expire", "end_ts": 4 * version},
        *_create_events("insert", 1, 1000 + version, note="after the deletions"),
    ]
    atomic_batch = {
        "events": _create_events("insert", version, 23, cents=-version, **added),
        "by_card": [
            *({"op": "insert", "card_id": id, "cents": version} for id in range(0, 900, version)),
            {"op": "delete_range", "card_id": 100 * version, "end_card_id": 100 * version + 10},
        ],
    }
    return [
        Step({"events": _create_events("update", version, 7, cents=version)}, ["cents"]),
        Step(atomic_batch, added_column=added_column),
        Step({"events": deletions}),
        Step({"events": _create_events("update", 0, 4 + version, **added)}, [*added, "note"]),
    ]


def create_tree_steps() -> list[Step]:
    inserts = _create_events("insert", 0, 1, cents=100, note="a payment " * 20)
    return [Step({"events": inserts}), *_create_steps(1, pa.field("label", pa.string()), "fraud")]


def create_log_steps() -> list[Step]:
    # These bytes do not compress, so their segment is large enough for fragments.
    generator = random.Random(1)
    inserts = [
        insert | {"payload": generator.randbytes(2100)}
        for insert in _create_events("insert", 9, 67)
    ]
    return [Step({"events": inserts}), *_create_steps(2, pa.field("score", pa.int16()), -7)]


def apply_step(models: dict[str, Model], step: Step) -> None:
    if step.added_column is not None:
        models["events"].add_column(step.added_column)
    for table, operations in step.operations.items():
        assigned_nulls = dict.fromkeys(step.update_columns or [])
        models[table].apply_batch([assigned_nulls | operation for operation in operations])


def submit_step(session: buftree.Session, models: dict[str, Model], step: Step) -> int:
    """Returns the sequence number. `models` must have applied `step`."""
    batches = {table: models[table].create_batch(rows) for table, rows in step.operations.items()}
    if len(batches) > 1:
        return session.submit_atomic(batches).sequence
    return session.submit("events", batches["events"], update_columns=step.update_columns).sequence


def _run_step(
    client: buftree.Client, session: buftree.Session, models: dict[str, Model], step: Step
) -> None:
    apply_step(models, step)
    if step.added_column is not None:
        client.add_column("events", step.added_column)
    submit_step(session, models, step)
    if step.added_column is not None:
        client.create_snapshot("events", step.added_column.name)


def _write_cluster(cluster: LocalCluster) -> None:
    assign_fixed_ports(cluster, NODE_COUNT)
    models = create_models()
    cluster.start(NODE_COUNT, "--flush-interval=200ms")
    with buftree.connect(cluster.directory) as client:
        for name, model in models.items():
            client.create_table(name, model.schema, model.key)
        session = client.open_session(SESSION)
        for step in create_tree_steps():
            _run_step(client, session, models, step)
            wait_until_durable(client)
        cluster.stop()
        cluster.start(NODE_COUNT, "--flush-interval=1h", "--log-data-fragments=3")
        for step in create_log_steps():
            _run_step(client, session, models, step)
        status = client.get_status()
        assert status["durable_round"] < status["planned_round"]
    cluster.kill_processes(cluster.find_pids())
    fragment_counts = [count_fragments(path) for path in cluster.directory.glob("node*")]
    print(fragment_counts)
    assert sum(fragment_counts) >= 3


if __name__ == "__main__":
    write_archive("features", _write_cluster)
