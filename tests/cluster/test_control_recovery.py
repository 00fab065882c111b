"""`cluster recover`. The tests of `deploy recover` are in test_deployment.py."""

import json
import shutil
from pathlib import Path
from typing import Any

import bulk_data
import pytest
from control_loss import check_recovered_table, lose_etcd_under_load
from local_cluster import LocalCluster, run_buftree
from model import read_export

import buftree


def _delete_etcd_directories(cluster: LocalCluster) -> None:
    cluster.kill_processes(cluster.find_pids("coordinator"))
    for directory in cluster.directory.glob("coordinator*"):
        shutil.rmtree(directory)


def _recover(cluster: LocalCluster, *options: str) -> dict[str, Any]:
    cluster.expect_exits(cluster.find_pids())
    output = run_buftree(
        "cluster", "recover", "--dir", cluster.directory, "--json", *options
    ).stdout
    recovery: dict[str, Any] = json.loads(output)
    return recovery


@pytest.mark.sanitizer
def test_recovery_while_nodes_and_gateways_run(private_cluster: LocalCluster) -> None:
    private_cluster.start(4)
    with buftree.connect(private_cluster.directory, retry_timeout=5) as client:
        sequences = lose_etcd_under_load(client, lambda: _delete_etcd_directories(private_cluster))
    recovery = _recover(private_cluster)
    assert (recovery["table_count"], recovery["missing_nodes"]) == (1, [])

    # The recovered log is an ordinary one.
    private_cluster.stop()
    private_cluster.start(4)
    with buftree.connect(private_cluster.directory, retry_timeout=10) as client:
        check_recovered_table(client, recovery, sequences)
    pids = sorted(private_cluster.find_pids())
    error = run_buftree(
        "cluster", "recover", "--dir", private_cluster.directory, expected_exit_code=2
    )
    assert "the control log is intact" in error.stderr
    assert sorted(private_cluster.find_pids()) == pids


def test_recovery_after_the_loss_of_a_host_and_a_failed_start(
    private_cluster: LocalCluster,
) -> None:
    private_cluster.start(4, "--secure", "--group-size", 2)

    def lose_etcd_and_host() -> None:
        private_cluster.kill_processes(private_cluster.find_pids())
        _delete_etcd_directories(private_cluster)
        shutil.rmtree(private_cluster.directory / "node3")

    with buftree.connect(private_cluster.directory, retry_timeout=5) as client:
        sequences = lose_etcd_under_load(client, lose_etcd_and_host)
    error = run_buftree(
        "cluster", "start", "--dir", private_cluster.directory, expected_exit_code=1
    )
    assert "buftree cluster recover" in error.stderr
    error = private_cluster.run("list-tables", "--retry-timeout", "1s", expected_exit_code=3)
    assert "buftree cluster recover" in error.stderr

    recovery = _recover(private_cluster)
    assert recovery["missing_nodes"] == [3]
    with buftree.connect(private_cluster.directory, retry_timeout=10) as client:
        check_recovered_table(client, recovery, sequences)
    private_cluster.run("status", "--wait")


def test_allow_missing_hosts_recovers_without_two_hosts(private_cluster: LocalCluster) -> None:
    private_cluster.start(4)
    with buftree.connect(private_cluster.directory) as client:
        bulk_data.create_table(client, "records")
        client.drop_table("records")
        log_index = client.get_status()["control_log_index"]
    private_cluster.wait_for_status(lambda status: status["control_backup_index"] >= log_index)
    private_cluster.kill_processes(private_cluster.find_pids())
    _delete_etcd_directories(private_cluster)
    for node in (2, 3):
        shutil.rmtree(private_cluster.directory / f"node{node}")

    recovery = _recover(private_cluster, "--allow-missing-hosts")
    assert recovery["missing_nodes"] == [2, 3]
    with buftree.connect(private_cluster.directory) as client:
        bulk_data.create_table(client, "records")
        acknowledgement = client.submit("records", bulk_data.create_records(range(10)))
        assert acknowledgement.sequence == recovery["next_sequence"]
        bulk_data.assert_records_equal(read_export(client, "records"), range(10))


def test_finished_exports_of_an_idle_cluster_are_accepted_after_its_recovery(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    private_cluster.start(3, "--flush-interval=1s")
    with buftree.connect(private_cluster.directory) as client:
        bulk_data.create_table(client, "records")
        client.submit("records", bulk_data.create_records(range(10)))
        log_index = client.get_status()["control_log_index"]
    private_cluster.wait_for_status(
        lambda status: (
            status["control_backup_index"] >= log_index
            and status["durable_round"] == status["planned_round"] > 0
        )
    )
    for name, *options in (["complete"], ["shares", "--plan-only"], ["shares", "--share=1/1"]):
        private_cluster.run("export", "records", "--output", tmp_path / name, *options)
    _delete_etcd_directories(private_cluster)
    _recover(private_cluster)
    for name in ("complete", "shares"):
        private_cluster.run("export", "records", "--output", tmp_path / name, "--resume")
        assert json.loads((tmp_path / name / "_manifest.json").read_text())["row_count"] == 10


def test_start_after_the_recovery_of_a_moved_cluster_keeps_its_ports(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    private_cluster.start(2)
    with buftree.connect(private_cluster.directory) as client:
        bulk_data.create_table(client, "moved")
    private_cluster.wait_for_status(
        lambda status: status["durable_round"] == status["planned_round"] > 0
    )
    _delete_etcd_directories(private_cluster)
    private_cluster.stop()
    moved = LocalCluster(tmp_path / "moved")
    shutil.copytree(private_cluster.directory, moved.directory)
    try:
        _recover(moved)
        addresses = moved.get_gateway_addresses()
        moved.start(2)
        assert moved.get_gateway_addresses() == addresses
        assert "moved" in moved.run("list-tables").stdout
    finally:
        moved.destroy()
        moved.remove_data_directories()
