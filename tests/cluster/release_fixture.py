"""The workload of the cluster directories in fixtures/, which released binaries have written.

After a release, add its directory with:

    PYTHONPATH=python BUFTREE_BINARY=RELEASED_BINARY python tests/cluster/release_fixture.py

The existing archives depend on every value here, so the batches must not change.
"""

import json
import shutil
import subprocess
import tarfile
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
from local_cluster import LocalCluster, run_buftree, wait_until
from model import Model, Operation

import buftree

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
NODE_COUNT = 3
SESSION = "fixture-session"
DROPPED_TABLE = "dropped"

# etcd stores its members' ports. These are below the range that local clusters allocate from.
FIRST_PORT = 9410
_PAYMENT_COUNT = 240_000
_WAVE_COUNT = 6


@dataclass(frozen=True)
class TableBatch:
    table: str
    operations: list[Operation]


def create_models() -> dict[str, Model]:
    payment_columns = {
        "merchant_id": pa.uint64(),
        "ts": pa.timestamp("us", "UTC"),
        "amount": pa.decimal128(12, 2),
        "note": pa.string(),
    }
    card_columns = {
        "holder": pa.string(),
        "offset": pa.int16(),
        "expiry": pa.date32(),
        "is_blocked": pa.bool_(),
        "score": pa.float64(),
        "token": pa.binary(4),
        "document": pa.binary(),
        "balance": pa.decimal128(38, 4),
    }
    return {
        "payments": Model(payment_columns, ["merchant_id", "ts"]),
        "cards": Model(card_columns, ["holder", "offset"]),
        "empty": Model({"id": pa.int8()}, ["id"]),
    }


def _create_payment(op: str, index: int, version: int = 0) -> Operation:
    operation: Operation = {"op": op, "merchant_id": index // 1000, "ts": (index % 1000) - 500}
    if op == "insert":
        operation["amount"] = Decimal(index % 97 - 40 + version).scaleb(-2) if index % 11 else None
        operation["note"] = f"version {version} of a payment in category {index % 5} " * 4
    return operation


def _create_card(op: str, index: int, version: int = 0) -> Operation:
    operation: Operation = {"op": op, "holder": f"h\0\1\u00e9{index // 7}", "offset": index % 7 - 3}
    if op == "insert" and index % 13:
        operation |= {
            "expiry": 20_000 + index % 50,
            "is_blocked": index % 3 == version % 3,
            "score": (0x7FF8 << 48) + index % 4,
            "token": (index % 9).to_bytes(4),
            "document": bytes([version]) * (70_000 if index % 500 == 1 else index % 300),
            "balance": Decimal(f"-{10**33 + version}.0001"),
        }
    return operation


def _create_queries() -> list[TableBatch]:
    payment_queries = [
        *(_create_payment("lookup", index) for index in range(0, _PAYMENT_COUNT, 997)),
        *({"op": "range", "merchant_id": id, "ts": 0, "end_ts": 40} for id in range(0, 240, 17)),
        {"op": "range", "merchant_id": 3, "end_merchant_id": 200, "limit": 1500},
    ]
    card_queries = [_create_card("delete", 5), {"op": "range"}, _create_card("insert", 5, 9)]
    return [TableBatch("payments", payment_queries), TableBatch("cards", card_queries)]


def _create_updates(version: int, stride: int) -> list[TableBatch]:
    def create_operations(create, count: int) -> list[Operation]:
        indices = range(version, count, stride)
        return [create("insert" if index % 3 else "delete", index, version) for index in indices]

    return [
        TableBatch("payments", create_operations(_create_payment, _PAYMENT_COUNT)),
        TableBatch("cards", create_operations(_create_card, 2000)),
    ]


def create_tree_batches() -> list[TableBatch]:
    """These reach the trees. The later updates keep old versions alive for the queries."""
    waves = [
        [_create_payment("insert", index) for index in range(wave, _PAYMENT_COUNT, _WAVE_COUNT)]
        for wave in range(_WAVE_COUNT)
    ]
    return [
        *(TableBatch("payments", wave) for wave in waves),
        TableBatch("cards", [_create_card("insert", index) for index in range(2000)]),
        *_create_updates(1, 29),
        *_create_queries(),
        *_create_updates(2, 31),
    ]


def create_log_batches() -> list[TableBatch]:
    """These are only in the log when the processes are killed."""
    return [*_create_updates(3, 37), *_create_queries(), *_create_updates(4, 41)]


def submit_batches(
    session: buftree.Session, batches: list[TableBatch]
) -> list[buftree.Acknowledgement]:
    models = create_models()
    return [
        session.submit(batch.table, models[batch.table].create_batch(batch.operations))
        for batch in batches
    ]


def assign_fixed_ports(cluster: LocalCluster, node_count: int) -> None:
    cluster.start(node_count, "--memory", "64MiB")
    cluster.stop()
    document = json.loads((cluster.directory / "cluster.json").read_text())
    shutil.rmtree(cluster.directory)
    config = document["config"]
    for index, process in enumerate(config["coordinators"] + config["nodes"] + config["gateways"]):
        process["port"] = FIRST_PORT + 4 * index
    cluster.directory.mkdir(mode=0o700)
    (cluster.directory / "cluster.json").write_text(json.dumps(document))
    cluster.initialize()
    cluster.stop()


def wait_until_durable(client: buftree.Client) -> None:
    def is_durable() -> bool:
        status = client.get_status()
        is_idle = status["backlog_bytes"] == status["backfilling_shard_count"] == 0
        return is_idle and status["durable_round"] == status["planned_round"]

    wait_until(is_durable, client.get_status)


def _write_cluster(cluster: LocalCluster) -> None:
    assign_fixed_ports(cluster, NODE_COUNT)
    cluster.start(NODE_COUNT, "--flush-interval", "200ms")
    with buftree.connect(cluster.directory) as client:
        client.create_table(DROPPED_TABLE, pa.schema({"id": pa.int64()}), ["id"])
        client.submit(DROPPED_TABLE, pa.table({"id": range(1000)}))
        for name, model in create_models().items():
            client.create_table(name, model.schema, model.key)
        client.drop_table(DROPPED_TABLE)
        session = client.open_session(SESSION)
        for batch in create_tree_batches():
            submit_batches(session, [batch])
            wait_until_durable(client)
    cluster.stop()
    cluster.start(NODE_COUNT, "--flush-interval", "1h")
    with buftree.connect(cluster.directory) as client:
        batches = create_tree_batches() + create_log_batches()
        acknowledgements = submit_batches(client.open_session(SESSION), batches)
        # A result that was read but not confirmed has been through the rounds.
        client.read_result("payments", acknowledgements[-4].sequence)
        status = client.get_status()
        assert status["durable_round"] < status["planned_round"]
        print(json.dumps(status, indent=1))
    cluster.kill_processes(cluster.find_pids())


def extract_archive(name: str, cluster: LocalCluster) -> None:
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extractall(cluster.directory, filter="tar")


def write_archive(prefix: str, write_cluster: Callable[[LocalCluster], None]) -> None:
    name = f"{prefix}-" + run_buftree("--version").stdout.split()[1]
    # The control log stores this path.
    cluster = LocalCluster(Path("/tmp") / f"buftree-{name}")
    assert not cluster.directory.exists(), f"{cluster.directory} exists"
    try:
        write_cluster(cluster)
        shutil.rmtree(cluster.directory / "logs")
        # etcd preallocates 64 MB for each log file.
        for path in cluster.directory.glob("coordinator*/**/wal/*"):
            subprocess.run(["fallocate", "--dig-holes", path], check=True)
        options = ["--sparse", "--numeric-owner", "--sort=name", "--use-compress-program=xz -9e"]
        archive = FIXTURE_DIRECTORY / f"{name}.tar.xz"
        subprocess.run(["tar", *options, "-cf", archive, "-C", cluster.directory, "."], check=True)
    finally:
        cluster.destroy()
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    write_archive("cluster", _write_cluster)
