"""The workload of the archives fixtures/loaded-*, whose processes were all killed under load.

At that moment batches were in flight, a hot range was striped, shards were moving, and results were
unconfirmed. Add an archive as release_fixture.py describes.
"""

import contextlib
import itertools
import json
import threading

import pyarrow as pa
from local_cluster import LocalCluster
from model import Model, Operation
from release_fixture import assign_fixed_ports, write_archive

import buftree

NODE_COUNT = 8
TABLE = "payments"
SESSION = "load"
# Holds the last status and the number of acknowledged batches.
REPORT_NAME = "report.json"
_UNIFORM_BATCH_COUNT = 3

_INSERT_COUNT = 4000
_HOT_MERCHANT = 500


def create_model() -> Model:
    columns = {"merchant_id": pa.int32(), "txn_id": pa.int64(), "note": pa.string()}
    return Model(columns, ["merchant_id", "txn_id"])


def create_operations(index: int) -> list[Operation]:
    """The first are uniform. Later ones append to one merchant, and read and delete."""
    note = f"batch {index % 4} " * 30
    txn_ids = range(index * _INSERT_COUNT, (index + 1) * _INSERT_COUNT)
    if index < _UNIFORM_BATCH_COUNT:
        return [
            {"op": "insert", "merchant_id": id // 12, "txn_id": id, "note": note} for id in txn_ids
        ]
    old_ids = range(index, _UNIFORM_BATCH_COUNT * _INSERT_COUNT, 301)
    hot = {"merchant_id": _HOT_MERCHANT}
    return [
        *({"op": "insert", **hot, "txn_id": id, "note": note} for id in txn_ids),
        *({"op": "lookup", "merchant_id": id // 12, "txn_id": id - 1} for id in old_ids),
        *({"op": "delete", "merchant_id": id // 12, "txn_id": id} for id in old_ids),
        {"op": "range", **hot, "txn_id": txn_ids[0] - 20, "limit": 40},
    ]


def _write_cluster(cluster: LocalCluster) -> None:
    assign_fixed_ports(cluster, NODE_COUNT)
    cluster.start(NODE_COUNT, "--flush-interval", "2s", "--round-bytes-per-node", "128KiB")
    model, acknowledgements = create_model(), []
    batches = (model.create_batch(create_operations(index)) for index in itertools.count())
    client = buftree.connect(cluster.directory, retry_timeout=1)
    client.create_table(TABLE, model.schema, model.key)
    session = client.open_session(SESSION)
    acknowledgements += session.submit_many(TABLE, itertools.islice(batches, _UNIFORM_BATCH_COUNT))

    def run_load() -> None:
        with contextlib.suppress(buftree.BuftreeError):
            session.submit_many(TABLE, batches, on_acknowledgement=acknowledgements.append)

    thread = threading.Thread(target=run_load)
    thread.start()
    cluster.wait_for_status(lambda status: status["hot_ranges"] and status["durable_round"] > 10)
    pids = cluster.find_pids()
    client.set_node_mode(0, "draining")
    while not (status := client.get_status())["backfilling_shard_count"]:
        pass
    cluster.kill_processes(pids)
    thread.join()
    del status["processes"]
    report = {"status": status, "sequences": [item.sequence for item in acknowledgements]}
    (cluster.directory / REPORT_NAME).write_text(json.dumps(report))
    print(report)


if __name__ == "__main__":
    write_archive("loaded", _write_cluster)
