"""Kills during etcd rejoins, with one lost, old or damaged coordinator directory."""

import functools
import random
import shutil
from pathlib import Path

import pytest
from cluster_under_test import ClusterUnderTest, Process, run_checked_cluster
from coordinator_faults import DAMAGE_KINDS, flip_newest_value, kill_during_rejoin
from faults import FaultInjector
from local_cluster import wait_until

# A member that rejoins after this many entries gets a snapshot, and not the whole Raft log.
_SNAPSHOT_ENTRY_COUNT = 6500


# The other kinds have directed tests below, and campaigns draw all.
@pytest.mark.parametrize("kind", ["roll-back", "flip-bits"])
def test_kills_during_rejoins(tmp_path: Path, kind: str) -> None:
    seed = DAMAGE_KINDS.index(kind)
    with run_checked_cluster(tmp_path, 3, seed=seed) as cluster:
        cluster.load.start_session_clients()
        cluster.wait_for_progress()
        FaultInjector(cluster, seed).inject_fault(f"rejoin-{kind}")
        restart_coordinators(cluster)


def test_lost_directory_after_a_kill_at_each_step_of_a_rejoin(tmp_path: Path) -> None:
    with run_checked_cluster(tmp_path, 3) as cluster:
        cluster.load.start_session_clients()
        coordinators = cluster.list_processes("coordinator")
        for change_count in range(1, 7):
            cluster.wait_until_healthy()
            cluster.wait_for_progress()
            rejoining, lost, third = (coordinators[(change_count + n) % 3] for n in range(3))
            print(f"kills {rejoining} after {change_count} changes, and wipes {lost}")
            kill_during_rejoin(cluster, rejoining, change_count)
            cluster.wait_for_commits()
            cluster.kill_directory_owners([lost, third] if change_count % 2 == 0 else [lost])
            shutil.rmtree(lost.directory)
            cluster.restart_processes()
        cluster.wait_for_progress()


def test_flipped_value_does_not_spread(tmp_path: Path) -> None:
    with run_checked_cluster(tmp_path, 2) as cluster:
        client = cluster.load.create_command_line_client("cli")
        with cluster.context.connect() as connection:
            while cluster.get_status()["control_log_index"] < _SNAPSHOT_ENTRY_COUNT:
                for _ in range(500):
                    connection.open_session("filler")
        for damaged in cluster.list_processes("coordinator"):
            batches = [cluster.context.workload.generate_mixed_batch()]
            assert client.submit_files(f"before-{damaged}", batches) == 0
            processes = cluster.list_processes()
            cluster.commit_etcd_database(damaged)
            cluster.kill_directory_owners(processes)
            assert flip_newest_value(damaged.directory, random.Random(damaged.id))
            cluster.restart_processes()
            wait_until(functools.partial(is_reported_damaged, cluster, damaged), cluster.get_status)
            cluster.wait_until_healthy()
            for other in cluster.list_processes("coordinator"):
                if other.id != damaged.id:
                    cluster.kill_directory_owners([other])
                    cluster.restart_processes()
                    cluster.wait_until_healthy()
            assert client.export_table() == 0


def is_reported_damaged(cluster: ClusterUnderTest, coordinator: Process) -> bool:
    """Fails if `status` names an intact member."""
    reported_ids = {
        process["id"]
        for process in cluster.get_status()["processes"]
        if process["counters"].get("etcd_damage_count")
    }
    assert reported_ids <= {coordinator.id}
    return bool(reported_ids)


def restart_coordinators(cluster: ClusterUnderTest) -> None:
    """Restarts each in turn, which spreads any damage, and then all, which reads the whole log."""
    coordinators = cluster.list_processes("coordinator")
    for killed in [*([coordinator] for coordinator in coordinators), coordinators]:
        cluster.kill_directory_owners(killed)
        cluster.restart_processes()
        cluster.wait_until_healthy()
    cluster.wait_for_progress()
