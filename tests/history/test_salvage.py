"""The only source of a refill is lost for good."""

import shutil
from pathlib import Path

import numpy as np
from cluster_under_test import ClusterUnderTest, run_checked_cluster
from disk_faults import copy_directory, restore_directory
from events import Op
from local_cluster import wait_until
from test_last_copy import save_batches


def wait_for_checkpoints(cluster: ClusterUnderTest) -> None:
    def is_durable() -> bool:
        status = cluster.get_status()
        return bool(status["durable_round"] == status["planned_round"])

    wait_until(is_durable, cluster.get_status)


def test_outdated_copy_is_salvaged(tmp_path: Path) -> None:
    """The rounds that the old copy lacks change no record, so it must equal the model."""
    with run_checked_cluster(tmp_path, 2) as cluster:
        commands = cluster.load.create_command_line_client("cli")
        workload = cluster.context.workload
        deletes = [(Op.DELETE, np.arange(1000))]
        for index in range(3):
            save_batches(cluster, f"load{index}")
        assert commands.submit_files("first", [workload.generate_point_batch(deletes)]) == 0
        wait_for_checkpoints(cluster)
        source, target = cluster.list_processes("node")
        old_directory = target.directory.with_suffix(".old")
        with cluster.pause_processes([target]):
            copy_directory(target.directory, old_directory)
        assert commands.submit_files("second", [workload.generate_point_batch(deletes)]) == 0
        wait_for_checkpoints(cluster)

        cluster.kill_directory_owners([target])
        restore_directory(old_directory, target.directory)
        cluster.launch_processes([target], "--disk-bandwidth=512KiB")
        wait_until(
            lambda: cluster.get_status()["processes"][target.id]["counters"].get("set_aside_bytes"),
            cluster.get_status,
        )
        cluster.kill_directory_owners([source])
        shutil.rmtree(source.directory)
        wait_until(lambda: cluster.list_processes("node")[0].state == "down", cluster.get_status)
        assert cluster.get_status()["unreachable_shard_count"] > 0

        cluster.kill_directory_owners([target])
        cluster.launch_processes([target], "--salvage")
        wait_until(lambda: cluster.get_status()["unreachable_shard_count"] == 0, cluster.get_status)
        cluster.kill_directory_owners([target])
        cluster.restart_processes()
        cluster.wait_for_repair()
        save_batches(cluster, "after")
