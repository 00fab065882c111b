"""Open bugs after read errors of a node's disk."""

from pathlib import Path

import pytest
from bounded_cluster import open_bounded_cluster

from tests.history.disk_faults import destroy_last_sector, preload_shim

_ROW_COUNT = 100_000
_RECOVERY_TIMEOUT_SECONDS = 15


@pytest.mark.xfail(
    reason="after two failed reads of a block's last copy, its keys stay blocked until the node "
    "restarts, although the block is readable again",
    raises=AssertionError,
)
def test_last_copy_is_served_once_it_is_readable_again(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path) as cluster, preload_shim(tmp_path):
        options = ("--replication-factor=1", "--flush-interval=200ms", "--scrub-interval=1s")
        cluster.run_command("cluster", "start", "--nodes=1", *options)
        cluster.create_table("records")
        rows = "id\n" + "".join(f"{index**3}\n" for index in range(_ROW_COUNT))
        cluster.run_command("submit", "records", "-", input_text=rows)
        cluster.wait_for_status(
            lambda status: (
                status["backlog_bytes"] == 0 < status["durable_round"] == status["planned_round"]
            )
        )
        path = cluster.directory / "node0" / "tree-data"
        contents = path.read_bytes()
        destroy_last_sector(path)
        cluster.wait_for_status(lambda status: status["damaged_shard_count"] > 0)
        with path.open("r+b") as file:
            file.write(contents)

        arguments = ("export", "records", "--output", tmp_path / "export")
        process = cluster.try_command(*arguments, timeout_seconds=_RECOVERY_TIMEOUT_SECONDS)
        assert process, "the readable block is not exported"
        assert process.returncode == 0
