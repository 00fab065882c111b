"""Endpoints and shares of an export have even sizes, although the table's shards do not."""

import json
import random
import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from local_cluster import MIB, LocalCluster

import buftree

_ROW_BYTES = 1000
_SHARE_COUNT = 4


def test_shares_of_an_appended_table_have_equal_bytes(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster, row_count = private_cluster, 120_000
    cluster.start(4, "--memory=64MiB", "--hot-range-policy=none", "--min-move-bytes=1GiB")
    generator = random.Random(1)
    payloads = [generator.randbytes(_ROW_BYTES) for _ in range(row_count)]
    records = pa.table({"id": range(row_count), "payload": payloads})
    with buftree.connect(cluster.directory) as client:
        client.create_table("records", records.schema, ["id"])
        for offset in range(0, row_count, 20_000):
            client.submit("records", records.slice(offset, 20_000))
    cluster.wait_for_status(
        lambda status: (
            status["backlog_bytes"] == 0
            and status["tables"][0]["stored_bytes"] >= 0.99 * row_count * _ROW_BYTES
        )
    )

    plan_directory = tmp_path / "plan"
    cluster.run("export", "records", "--output", plan_directory, "--plan-only")
    parts: dict[str, list[int]] = {}
    share_row_counts = []
    for number in range(1, _SHARE_COUNT + 1):
        directory = shutil.copytree(plan_directory, tmp_path / f"share{number}")
        cluster.run("export", "records", "--output", directory, f"--share={number}/{_SHARE_COUNT}")
        paths = list(directory.glob("part-*"))
        parts |= {path.name: pq.read_table(path)["id"].to_pylist() for path in paths}
        share_row_counts.append(sum(len(parts[path.name]) for path in paths))

    assert [key for name in sorted(parts) for key in parts[name]] == list(range(row_count))
    assert max(share_row_counts) <= 1.1 * row_count / _SHARE_COUNT
    # A gateway with 64 MiB aims at 4 MiB.
    assert max(map(len, parts.values())) * _ROW_BYTES <= 6 * MIB
    range_bytes = json.loads((plan_directory / "_plan.json").read_text())["range_bytes"]
    assert 0.95 <= sum(range_bytes) / (row_count * _ROW_BYTES) <= 1.1
