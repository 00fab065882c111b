"""Every kind of fault under load, with a check of the whole history."""

from pathlib import Path

import pytest
from cluster_under_test import STRIPING_OPTIONS, run_checked_cluster
from faults import FaultInjector

# (replication factor, group size, faults). Only campaigns have slow disks and rolling restarts.
SCHEDULES = {
    "kill": (2, 0, ["kill-node", "kill-active-coordinator", "kill-gateway", "kill-everything"]),
    "kill-routed": (3, 3, ["kill-host", "kill-etcd", "kill-subset"]),
    "pause": (3, 0, ["pause-active-coordinator", "pause-node", "pause-everything"]),
    "pause-routed": (2, 2, ["pause-host", "pause-etcd", "pause-gateway", "pause-subset"]),
    "data-loss": (2, 0, ["roll-back-hosts", "flip-bits", "wipe-host-during-outage"]),
    "data-loss-routed": (3, 3, ["wipe-hosts", "roll-back-host-during-outage"]),
}


@pytest.mark.parametrize("schedule", SCHEDULES)
def test_faults_under_load(tmp_path: Path, schedule: str) -> None:
    replication_factor, group_size, names = SCHEDULES[schedule]
    options = ("--replication-factor", replication_factor, "--group-size", group_size)
    seed = list(SCHEDULES).index(schedule)
    with run_checked_cluster(tmp_path, max(4, 2 * group_size), *options, seed=seed) as cluster:
        injector = FaultInjector(cluster, seed)
        cluster.load.start_clients()
        cluster.wait_for_data()
        for name in names:
            injector.inject_fault(name)
        cluster.wait_for_repair()


def test_disk_faults_on_large_nodes(tmp_path: Path) -> None:
    options = ("--memory", "4GiB", "--threads", 8)
    with run_checked_cluster(tmp_path, 4, *options, seed=12) as cluster:
        injector = FaultInjector(cluster, seed=12)
        cluster.load.start_clients(["many-tables"])
        cluster.wait_for_data()
        for name in ("hang-disk", "read-errors", "interrupt-backfill", "missing-mount"):
            injector.inject_fault(name)
        cluster.wait_for_repair()


def test_faults_during_layout_changes(tmp_path: Path) -> None:
    with run_checked_cluster(tmp_path, 8, "--secure", *STRIPING_OPTIONS, seed=10) as cluster:
        injector = FaultInjector(cluster, seed=10)
        cluster.load.start_clients(["hot-ranges"])
        injector.inject_fault("wipe-hosts", "striping")
        injector.inject_fault("kill-host", "unstriping")
        cluster.wait_for_repair()


def test_faults_during_a_burst_a_drain_and_an_export(tmp_path: Path) -> None:
    with run_checked_cluster(tmp_path, 4, "--secure", seed=11) as cluster:
        injector = FaultInjector(cluster, seed=11)
        cluster.load.start_clients(["bursts", "drains", "shared-exports"])
        injector.inject_fault("kill-active-coordinator", "burst")
        injector.inject_fault("wipe-hosts", "drain")
        injector.inject_fault("kill-host", "export")
        cluster.wait_for_repair()
