"""Cluster directories that released binaries have written open whole."""

import contextlib
import fcntl
import json
import os
import re
import shutil
import socketserver
import struct
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import features_fixture
import loaded_fixture
import pyarrow as pa
import pytest
import release_fixture
from bounded_cluster import BoundedCluster, open_bounded_cluster
from local_cluster import BINARY, LocalCluster, wait_until
from log_files import count_fragments
from model import Model, assert_rows_equal, convert_to_rows, read_export
from outdated_fixture import replace_blocks, replace_values
from restored_coordinators import Refusal, RestoreScenario, clear_directory
from tree_manifest import read_node_checkpoint, read_tree_checkpoint

import buftree


@pytest.fixture
def port_lock() -> Iterator[None]:
    """Serializes the users of the archives' fixed ports, whose TMPDIR may differ."""
    with open("/tmp/buftree-release-fixture.lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def _assert_no_node_was_reset(cluster: LocalCluster) -> None:
    """A node that discarded its files would have been refilled from the other copy."""
    for path in cluster.directory.glob("logs/node*"):
        assert not re.search("Z error |with an empty tree", path.read_text())


def _check_exports(client: buftree.Client, models: dict[str, Model]) -> None:
    for name, model in models.items():
        assert_rows_equal(read_export(client, name), model.get_records())


@pytest.mark.parametrize(
    "archive_name",
    [
        "cluster-0.1.0",
        "cluster-0.2.0",
        "cluster-0.3.0",
        "upgraded-0.3.0",
        "cluster-0.3.1",
        "cluster-0.3.2",
        "cluster-0.4.0",
        "cluster-0.5.0",
        "cluster-0.6.0",
        "cluster-0.8.0",
        "cluster-0.9.0",
        "cluster-0.10.0",
    ],
)
def test_released_directory_opens_whole(
    port_lock: None, private_cluster: LocalCluster, archive_name: str
) -> None:
    cluster, node_count = private_cluster, release_fixture.NODE_COUNT
    release_fixture.extract_archive(archive_name, cluster)
    cluster.start(node_count, "--flush-interval", "200ms")
    models = release_fixture.create_models()
    batches = release_fixture.create_tree_batches() + release_fixture.create_log_batches()

    with buftree.connect(cluster.directory) as client:
        assert {table.name: table.key for table in client.list_tables()} == {
            name: tuple(model.key) for name, model in models.items()
        }
        status = client.get_status()
        assert status["unconfirmed_batch_count"] == 4
        # The session recognizes every batch by its digest, and applies none again.
        session = client.open_session(release_fixture.SESSION)
        acknowledgements = release_fixture.submit_batches(session, batches)
        assert acknowledgements[-1].sequence == status["sequence"]
        for batch, acknowledgement in zip(batches, acknowledgements, strict=True):
            expected_rows = models[batch.table].apply_batch(batch.operations)
            if acknowledgement.has_queries:
                result = client.read_result(batch.table, acknowledgement.sequence)
                assert_rows_equal(result, expected_rows)
                client.confirm_results([acknowledgement.sequence])
        _check_exports(client, models)

        # New data is merged with the old.
        for batch in batches[::-2]:
            model = models[batch.table]
            result = client.execute(batch.table, model.create_batch(batch.operations))
            assert_rows_equal(result, model.apply_batch(batch.operations))
    _assert_no_node_was_reset(cluster)

    cluster.stop()
    shutil.rmtree(cluster.directory / "node0")
    cluster.start(node_count)
    cluster.wait_for_status(lambda status: status["underreplicated_shard_count"] == 0)
    with buftree.connect(cluster.directory) as client:
        _check_exports(client, models)


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0", "0.3.1", "0.3.2", "0.4.0", "0.5.0", "0.6.0"])
def test_directory_written_under_load_opens_whole(
    port_lock: None, private_cluster: LocalCluster, version: str
) -> None:
    cluster, table = private_cluster, loaded_fixture.TABLE
    release_fixture.extract_archive(f"loaded-{version}", cluster)
    report = json.loads((cluster.directory / loaded_fixture.REPORT_NAME).read_text())
    assert report["status"]["hot_ranges"]
    assert report["status"]["backfilling_shard_count"] > 0
    if version == "0.3.1":
        checkpoints = map(read_node_checkpoint, cluster.directory.glob("node*"))
        assert any("unsettled_stripings" in checkpoint for checkpoint in checkpoints)
    sequences = report["sequences"]
    cluster.start(loaded_fixture.NODE_COUNT)
    model = loaded_fixture.create_model()
    # The batches after the acknowledged ones were in flight, or are new.
    batches = list(map(loaded_fixture.create_operations, range(len(sequences) + 10)))

    with buftree.connect(cluster.directory) as client:
        assert client.get_status()["sequence"] >= sequences[-1]
        session = client.open_session(loaded_fixture.SESSION)
        saved = session.submit_many(table, map(model.create_batch, batches))
        assert [item.sequence for item in saved[: len(sequences)]] == sequences
        results = dict(client.read_results(table, (i.sequence for i in saved if i.has_queries)))
        for operations, item in zip(batches, saved, strict=True):
            expected_rows = model.apply_batch(operations)
            if item.has_queries:
                assert_rows_equal(results[item.sequence], expected_rows)
        _check_exports(client, {table: model})
    _assert_no_node_was_reset(cluster)


@pytest.mark.parametrize("version", ["0.1.0", "0.5.0"])
def test_released_tables_take_snapshots_and_added_columns(
    port_lock: None, private_cluster: LocalCluster, version: str
) -> None:
    cluster = private_cluster
    release_fixture.extract_archive(f"cluster-{version}", cluster)
    cluster.start(release_fixture.NODE_COUNT)
    with buftree.connect(cluster.directory) as client:
        changes = {}
        for name in _create_final_models():
            client.create_snapshot(name, "released")
            client.add_column(name, pa.field("added", pa.string()))
            with client.open_export(name) as export:
                rows = export.open_reader().read_all()
            assert rows["added"].null_count == len(rows)
            first_rows = rows.slice(0, 1).drop_columns("added")
            changes[name] = first_rows.append_column("added", pa.repeat("new", len(first_rows)))
        assert client.submit_atomic(changes).operation_count > 1
        for name, model in _create_final_models().items():
            with client.open_export(name) as export:
                rows = export.open_reader().read_all()
            assert_rows_equal(rows.drop_columns("added"), model.get_records())
            with client.open_export(name, since="released") as export:
                rows = export.open_reader().read_all()
            assert rows["added"].to_pylist() == changes[name]["added"].to_pylist()


@pytest.mark.parametrize("version", ["0.6.0", "0.8.0", "0.9.0", "0.10.0"])
@pytest.mark.parametrize("is_node_erased", [False, True])
def test_released_deletions_patches_snapshots_and_fragments_open_whole(
    port_lock: None, private_cluster: LocalCluster, is_node_erased: bool, version: str
) -> None:
    cluster = private_cluster
    release_fixture.extract_archive(f"features-{version}", cluster)
    holder_directories = sorted(filter(count_fragments, cluster.directory.glob("node*")))
    assert len(holder_directories) >= 3
    if is_node_erased:
        shutil.rmtree(holder_directories[0])
    cluster.start(features_fixture.NODE_COUNT, "--flush-interval=200ms")
    models, snapshots = features_fixture.create_models(), {}

    with buftree.connect(cluster.directory) as client:
        last_sequence = client.get_status()["sequence"]
        # The session recognizes every batch by its digest, and applies none again.
        session = client.open_session(features_fixture.SESSION)
        for step in features_fixture.create_tree_steps() + features_fixture.create_log_steps():
            features_fixture.apply_step(models, step)
            sequence = features_fixture.submit_step(session, models, step)
            if step.added_column is not None:
                snapshots[sequence] = models["events"].get_records()
        assert sequence == last_sequence
        # New batches and checkpoints preserve the old data.
        for step in features_fixture.create_log_steps()[:2]:
            _check_exports(client, models)
            for sequence, records in snapshots.items():
                assert_rows_equal(read_export(client, "events", sequence), records)
            features_fixture.apply_step(models, step)
            features_fixture.submit_step(session, models, step)
            _wait_for_checkpoints(cluster)
        _check_exports(client, models)
    if not is_node_erased:
        _assert_no_node_was_reset(cluster)


def _create_models(batches: list[release_fixture.TableBatch]) -> dict[str, Model]:
    models = release_fixture.create_models()
    for batch in batches:
        models[batch.table].apply_batch(batch.operations)
    return models


def _create_final_models() -> dict[str, Model]:
    return _create_models(
        release_fixture.create_tree_batches() + release_fixture.create_log_batches()
    )


def test_released_block_at_another_offset_is_not_served(
    port_lock: None, private_cluster: LocalCluster
) -> None:
    cluster = private_cluster
    release_fixture.extract_archive("cluster-0.2.0", cluster)
    assert replace_blocks(cluster.directory / "node0" / "tree-data") > 0
    cluster.start(release_fixture.NODE_COUNT)
    with buftree.connect(cluster.directory) as client:
        _check_exports(client, _create_final_models())


def _read_payments(client: buftree.Client, model: Model) -> pa.Table:
    return client.execute("payments", model.create_batch([{"op": "range"}]))


def _wait_for_counter(cluster: LocalCluster, name: str, node_count: int) -> None:
    cluster.wait_for_status(
        lambda status: (
            sum(bool(process["counters"].get(name)) for process in status["processes"])
            == node_count
        )
    )


@pytest.mark.parametrize("choice", ["empty directory", "drain"])
def test_differing_replicas_are_not_served_until_one_is_removed(
    port_lock: None, private_cluster: LocalCluster, choice: str
) -> None:
    cluster, models = private_cluster, _create_final_models()
    node_count, payments = release_fixture.NODE_COUNT, models["payments"]
    release_fixture.extract_archive("cluster-0.2.0", cluster)
    assert replace_values(cluster.directory / "node0" / "tree-data") > 0
    # The first start stores the checksums of the outdated blocks.
    for _ in range(2):
        cluster.stop()
        cluster.start(node_count, "--flush-interval=200ms")
        with buftree.connect(cluster.directory) as client:
            _check_exports(client, {"cards": models["cards"]})
        _wait_for_counter(cluster, "differing_bytes", node_count)
        _wait_for_checkpoints(cluster)
    assert "replicas differ" in cluster.run("status").stdout

    with ThreadPoolExecutor() as pool, buftree.connect(cluster.directory) as client:
        result = pool.submit(_read_payments, client, payments)
        wait_until(lambda: any(cluster.get_node_counters("waiting_query_count")), client.get_status)
        cluster.kill_processes(cluster.find_pids("node0"))
        cluster.wait_for_status(lambda status: status["processes"][0]["state"] == "down")
        assert not result.done()
        if choice == "drain":
            cluster.run("drain-node", 0, "--no-wait")
        else:
            shutil.rmtree(cluster.directory / "node0")
            cluster.start(node_count)
        assert_rows_equal(result.result(), payments.apply_batch([{"op": "range"}]))
        _check_exports(client, models)
    cluster.wait_for_status(lambda status: status["underreplicated_shard_count"] == 0)


def _start_released_cluster(cluster: BoundedCluster, archive_name: str) -> Path:
    """This start only yields the command lines. Returns a copy of the directory from before it."""
    release_fixture.extract_archive(archive_name, LocalCluster(cluster.directory))
    released_directory = cluster.directory.with_name("released")
    shutil.copytree(cluster.directory, released_directory)
    cluster.run_command("cluster", "start", "--timeout=300s")
    return released_directory


def _restore_released_directories(cluster: BoundedCluster, released_directory: Path) -> None:
    cluster.kill_servers()
    for directory in [*cluster.directory.glob("coordinator?"), *cluster.directory.glob("node?")]:
        shutil.rmtree(directory)
        (released_directory / directory.name).rename(directory)


def test_upgrade_serves_without_one_host_and_its_copy_is_refused(
    port_lock: None, tmp_path: Path
) -> None:
    with open_bounded_cluster(tmp_path, timeout_seconds=300) as cluster:
        released_directory = _start_released_cluster(cluster, "cluster-0.2.0")
        scenario = RestoreScenario(cluster, "empty")
        _restore_released_directories(cluster, released_directory)

        scenario.copy_directories()
        scenario.commit_on_nodes({0, 1})
        scenario.restore_directories()
        clear_directory(scenario.get_node_directory(1))
        scenario.assert_refusal_on_nodes({1, 2}, Refusal.UNVERIFIED)
        scenario.assert_refusal_on_nodes({0, 2}, Refusal.HALTED)


class _EarlierCoordinator(socketserver.ThreadingTCPServer):
    """Answers each connection with the handshake of transport version 5, unless `is_paused`."""

    allow_reuse_address = True
    daemon_threads = True
    is_paused = False

    def finish_request(self, request, client_address) -> None:
        with contextlib.suppress(OSError):
            if not self.is_paused:
                request.sendall(struct.pack("<4sHBBQ", b"BTNT", 5, 1, 0, 0))
            while request.recv(4096):
                pass


@pytest.mark.parametrize("is_paused", [False, True])
def test_log_is_not_upgraded_while_an_earlier_coordinator_runs(
    port_lock: None, tmp_path: Path, is_paused: bool
) -> None:
    with open_bounded_cluster(tmp_path, timeout_seconds=300) as cluster:
        released_directory = _start_released_cluster(cluster, "cluster-0.5.0")
        command_lines = cluster.read_command_lines()
        _restore_released_directories(cluster, released_directory)
        for path in cluster.directory.glob("logs/*"):
            path.unlink()

        def read_logs() -> list[str]:
            return [path.read_text() for path in cluster.directory.glob("logs/coordinator[12].log")]

        # The etcd member of coordinator 0 is absent, and the others would wait for it.
        first_arguments = command_lines.pop("coordinator0")
        for name in ("coordinator1", "coordinator2"):
            command_lines[name].append("--etcd-trust-directory")
        address = ("127.0.0.1", release_fixture.FIRST_PORT)
        with _EarlierCoordinator(address, socketserver.BaseRequestHandler) as server:
            server.is_paused = is_paused
            threading.Thread(target=server.serve_forever, daemon=True).start()
            try:
                cluster.launch_servers(command_lines)
                wait_until(
                    lambda: (
                        all(log.count("not taking over") >= 2 for log in read_logs())
                        or any("active from" in log for log in read_logs())
                    ),
                    read_logs,
                )
                if any("active from" in log for log in read_logs()):
                    pytest.fail("a coordinator of this release has taken over")
            finally:
                server.shutdown()

        cluster.launch_servers({"coordinator0": first_arguments})
        with buftree.connect(cluster.directory) as client:
            _check_exports(client, _create_final_models())


def test_export_and_purge_of_differing_replicas_fail(
    port_lock: None, private_cluster: LocalCluster
) -> None:
    cluster = private_cluster
    release_fixture.extract_archive("cluster-0.2.0", cluster)
    assert replace_values(cluster.directory / "node0" / "tree-data") > 0
    cluster.start(release_fixture.NODE_COUNT)
    with (
        buftree.connect(cluster.directory, retry_timeout=1) as client,
        pytest.raises(buftree.RefusedError, match="replicas of the range differ"),
    ):
        read_export(client, "payments")
    result = cluster.run("purge", "payments", "--blocked-timeout=1s", expected_exit_code=3)
    assert "replicas that differ" in result.stderr


def test_released_manifest_with_an_outdated_granule_opens_whole(
    port_lock: None, private_cluster: LocalCluster
) -> None:
    cluster, models = private_cluster, _create_final_models()
    release_fixture.extract_archive("outdated-0.3.1", cluster)
    assert "outdated_granule_offset" in read_tree_checkpoint(cluster.directory / "node0")
    cluster.start(release_fixture.NODE_COUNT)
    with buftree.connect(cluster.directory) as client:
        _check_exports(client, models)
    assert "with an empty tree" not in (cluster.directory / "logs" / "node0.log").read_text()


def _wait_for_checkpoints(cluster: LocalCluster) -> None:
    cluster.wait_for_status(
        lambda status: (
            status["planned_sequence"] == status["sequence"]
            and status["durable_round"] == status["planned_round"]
        )
    )


@contextlib.contextmanager
def _run_server(cluster: LocalCluster, name: str, arguments: list[str]) -> Iterator[None]:
    with (
        (cluster.directory / "logs" / f"{name}.log").open("a") as log,
        subprocess.Popen([BINARY, *arguments], stdout=log, stderr=log) as process,
    ):
        try:
            yield
        finally:
            process.kill()


def test_released_directory_can_be_salvaged(port_lock: None, private_cluster: LocalCluster) -> None:
    cluster, node_count = private_cluster, release_fixture.NODE_COUNT
    release_fixture.extract_archive("cluster-0.2.0", cluster)
    directory = cluster.directory / "node0"
    old_directory = shutil.copytree(directory, cluster.directory / "old-node0")
    cluster.start(node_count, "--flush-interval=200ms", "--repair-delay=1h")
    _wait_for_checkpoints(cluster)
    # This refill completes backfills that the old directory has not seen.
    cluster.kill_processes(cluster.find_pids("node0"))
    shutil.rmtree(directory)
    cluster.start(node_count)
    cluster.wait_for_status(lambda status: status["underreplicated_shard_count"] == 0)
    _wait_for_checkpoints(cluster)

    [pid] = cluster.find_pids("node0")
    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:-1]
    cluster.kill_processes([pid])
    shutil.rmtree(directory)
    old_directory.rename(directory)
    # Node 1 answers, but no record can be copied from it.
    os.truncate(cluster.directory / "node1" / "tree-data", 0)
    with _run_server(cluster, "node0", arguments):
        cluster.wait_for_status(
            lambda status: (
                status["processes"][0]["state"] == "up"
                and status["processes"][0]["counters"].get("set_aside_bytes")
            )
        )
        cluster.kill_processes(cluster.find_pids("node1"))
        cluster.wait_for_status(
            lambda status: (
                status["processes"][1]["state"] == "down" and status["unreachable_shard_count"]
            )
        )
    with _run_server(cluster, "node0", [*arguments, "--salvage"]):
        cluster.wait_for_status(lambda status: status["unreachable_shard_count"] == 0)
        with buftree.connect(cluster.directory) as client:
            rows = set(convert_to_rows(read_export(client, "payments")))

    # Only the batches that were in the log may be lost.
    old_rows = _create_models(release_fixture.create_tree_batches())["payments"].get_records()
    new_rows = _create_final_models()["payments"].get_records()
    assert {*old_rows} & {*new_rows} <= rows <= {*old_rows, *new_rows}
