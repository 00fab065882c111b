"""What the cluster serves while hosts are down, and how it repairs itself."""

import itertools
import random
import shutil
import threading
from pathlib import Path

import numpy as np
from cli_clients import EXIT_REFUSED
from cluster_under_test import ClusterUnderTest, Process, run_checked_cluster
from disk_faults import flip_bits, hang_disk
from events import KEY_COUNT, Batch, Op, Outcome
from flight_clients import submit_sessionless
from local_cluster import TIMEOUT_SECONDS, wait_until


def load_records(cluster: ClusterUnderTest) -> None:
    """Loads until every node has data, and leaves the cluster idle."""
    workload = cluster.context.workload
    client = cluster.load.create_command_line_client("loader")
    for index in itertools.count():
        batches = [workload.generate_bulk_batch() for _ in range(8)]
        assert client.submit_files(f"load{index}", batches) == 0
        if cluster.has_data_on_every_node():
            break
    wait_until(lambda: not cluster.get_status()["backfilling_shard_count"], cluster.get_status)


def generate_probe(cluster: ClusterUnderTest, keys: list[int]) -> Batch:
    array = np.array(keys, np.int64)
    operations = [(Op.LOOKUP, array), (Op.INSERT, array), (Op.LOOKUP, array)]
    return cluster.context.workload.generate_point_batch(operations)


def probe_keys(cluster: ClusterUnderTest) -> dict[Outcome, list[int]]:
    keys: dict[Outcome, list[int]] = {Outcome.ACKNOWLEDGED: [], Outcome.REFUSED: []}
    for key in range(0, KEY_COUNT, KEY_COUNT // 256):
        batch = generate_probe(cluster, [key])
        keys[submit_sessionless(cluster.context, batch, TIMEOUT_SECONDS)].append(key)
    return keys


def kill_both_replicas(cluster: ClusterUnderTest) -> dict[Outcome, list[int]]:
    """Finds two nodes with the only copies of a probed key. Returns the keys by outcome."""
    client = cluster.load.create_command_line_client("prober")
    for indexes in itertools.combinations(range(4), 2):
        nodes = [cluster.list_processes("node")[index] for index in indexes]
        cluster.kill_processes(nodes)
        cluster.wait_until_down(nodes)
        if cluster.get_status()["unreachable_shard_count"]:
            keys = probe_keys(cluster)
            if keys[Outcome.REFUSED]:
                return keys
            # The unreachable shards have no probed key, so every result must arrive without them.
            batch = generate_probe(cluster, keys[Outcome.ACKNOWLEDGED])
            timeout = threading.Timer(TIMEOUT_SECONDS, cluster.context.aborted.set)
            timeout.start()
            try:
                assert client.submit_files(f"probe{indexes[0]}{indexes[1]}", [batch]) == 0
            finally:
                timeout.cancel()
        cluster.restart_processes()
        cluster.wait_for_repair()
    raise AssertionError("every probed key is reachable without any two nodes")


def destroy_processes(cluster: ClusterUnderTest, processes: list[Process]) -> None:
    cluster.kill_processes(processes)
    for directory in {process.directory for process in processes}:
        shutil.rmtree(directory)


def test_unreachable_range(tmp_path: Path) -> None:
    with run_checked_cluster(tmp_path, 4, "--repair-delay", "1h") as cluster:
        client = cluster.load.create_command_line_client("cli")
        load_records(cluster)
        keys = kill_both_replicas(cluster)
        reachable_keys, unreachable_keys = keys[Outcome.ACKNOWLEDGED], keys[Outcome.REFUSED]
        assert reachable_keys
        assert unreachable_keys

        # Exit code 0 implies that the results have arrived.
        assert client.submit_files("reachable", [generate_probe(cluster, reachable_keys)]) == 0
        batches = [
            generate_probe(cluster, [*reachable_keys, unreachable_keys[0]]),
            generate_probe(cluster, reachable_keys),
        ]
        assert client.submit_files("unreachable", batches) == EXIT_REFUSED
        # The client records a manifest of a failed export as a violation.
        assert client.export_table() > 0

        cluster.restart_processes()
        assert client.submit_files("recovered", [generate_probe(cluster, unreachable_keys)]) == 0
        assert client.export_table() == 0


def test_second_host_loss_after_automatic_repair(tmp_path: Path) -> None:
    with run_checked_cluster(tmp_path, 8, "--repair-delay", "2s") as cluster:
        cluster.load.start_clients()
        cluster.wait_for_data()
        processes = cluster.list_processes()
        lost_processes = []
        for host in ("host0", "host3"):  # only the first has a coordinator
            host_processes = [process for process in processes if process.host == host]
            destroy_processes(cluster, host_processes)
            lost_processes += host_processes
            cluster.wait_for_repair(lost_processes)
            cluster.wait_for_progress()


def test_node_with_a_hung_disk_is_replaced(tmp_path: Path) -> None:
    with run_checked_cluster(tmp_path, 4, "--repair-delay", "2s") as cluster:
        cluster.load.start_clients()
        cluster.wait_for_progress()
        node = cluster.list_processes("node")[1]
        with hang_disk(node.directory):
            cluster.wait_for_repair([node])
            cluster.wait_for_progress()
            status = cluster.get_status()
            assert status["processes"][node.id]["disk_fault"] == "hung"
            wait_until(
                lambda: cluster.get_status()["durable_round"] >= status["planned_round"],
                cluster.get_status,
            )
        cluster.wait_for_repair()


def test_host_loss_right_after_a_drain(tmp_path: Path) -> None:
    """Once `drain-node` returns, the other nodes have all copies, so one more host may be lost."""
    with run_checked_cluster(tmp_path, 4, "--repair-delay", "2s") as cluster:
        cluster.load.start_clients()
        cluster.wait_for_data()
        processes = cluster.list_processes()
        drained_node = cluster.list_processes("node")[3]
        lost_processes = [drained_node, *(item for item in processes if item.host == "host0")]
        cluster.drain_node(drained_node)
        destroy_processes(cluster, lost_processes)
        cluster.wait_for_repair(lost_processes)
        cluster.wait_for_progress()


def test_replacing_every_coordinator(tmp_path: Path) -> None:
    """Service without the next coordinator shows that the previous replacement votes."""
    with run_checked_cluster(tmp_path, 4) as cluster:
        cluster.load.start_clients()
        for index in range(3):
            cluster.wait_for_progress()
            destroy_processes(cluster, [cluster.list_processes("coordinator")[index]])
            cluster.wait_for_progress()
            cluster.restart_processes()
            cluster.wait_for_repair()


def test_scrub_repairs_flipped_bits(tmp_path: Path) -> None:
    """No client reads the damage before the other copies are destroyed."""
    with run_checked_cluster(tmp_path, 2, "--scrub-interval", "2s") as cluster:
        load_records(cluster)
        damaged_node, intact_node = cluster.list_processes("node")

        def get_counter(name: str) -> int:
            return cluster.get_node_counters(name)[damaged_node.id]

        def is_durable() -> bool:
            status = cluster.get_status()
            return bool(status["durable_round"] == status["planned_round"])

        wait_until(is_durable, cluster.get_status)
        flip_bits(damaged_node.directory, random.Random(0))
        scrubbed_bytes = get_counter("read_bytes") + 4 * get_counter("tree_disk_bytes")
        wait_until(lambda: get_counter("read_bytes") > scrubbed_bytes, cluster.get_status)
        cluster.wait_for_repair()

        destroy_processes(cluster, [intact_node])
        cluster.restart_processes()
