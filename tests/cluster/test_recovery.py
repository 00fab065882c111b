"""Processes that stop, pause or are killed."""

import contextlib
import json
import random
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bulk_data
import numpy as np
import payments
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from bulk_data import assert_records_equal, create_records
from local_cluster import (
    BINARY,
    TIMEOUT_SECONDS,
    LocalCluster,
    parse_json_lines,
    wait_until,
    with_and_without_routing,
)
from model import CheckedTable, assert_rows_equal, read_export

import buftree

_TABLE = "records"
_WRITER_COUNT = 3
_FLOOD_ROW_COUNT = 4000


def _get_flood_ids(writer_index: int, counter: int) -> np.ndarray:
    """Returns ids that no other batch has, spread over the whole key space."""
    return (np.arange(_FLOOD_ROW_COUNT) << 32) + counter * _WRITER_COUNT + writer_index


def _create_flood_batch(writer_index: int, counter: int) -> pa.Table:
    """Inserts its own ids, deletes half of its predecessor's, and then reads those."""
    inserts = pa.table(create_records(_get_flood_ids(writer_index, counter)))
    parts = [inserts.append_column("op", pa.repeat("insert", inserts.num_rows))]
    if counter > 0:
        previous_ids = _get_flood_ids(writer_index, counter - 1)
        parts.append(bulk_data.create_key_batch("delete", previous_ids[::2]))
        parts.append(bulk_data.create_key_batch("lookup", previous_ids[::25]))
    return pa.concat_tables(parts, promote_options="default")


def _get_expected_flood_ids(saved_counts: list[int]) -> np.ndarray:
    arrays = [
        _get_flood_ids(writer_index, counter)[slice(1, None, 2) if counter + 1 < count else ...]
        for writer_index, count in enumerate(saved_counts)
        for counter in range(count)
    ]
    return np.sort(np.concatenate(arrays))


def _flood_until_killed(cluster: LocalCluster) -> list[dict[int, int]]:
    """Returns, for each writer, the sequence number of each acknowledged counter."""
    sequences: list[dict[int, int]] = [{} for _ in range(_WRITER_COUNT)]
    is_killed = threading.Event()

    def run_writer(writer_index: int) -> None:
        def generate_batches(counter: int) -> Iterator[pa.Table]:
            while True:
                yield _create_flood_batch(writer_index, counter)
                counter += 1

        def record_sequence(acknowledgement: buftree.Acknowledgement) -> None:
            sequences[writer_index][session.next_counter - 1] = acknowledgement.sequence

        with buftree.connect(cluster.directory, retry_timeout=2) as client:
            session = client.open_session(f"writer{writer_index}", resume=True)
            while not is_killed.is_set():
                with pytest.raises((buftree.UnknownOutcomeError, buftree.RefusedError)):
                    session.submit_many(
                        _TABLE,
                        generate_batches(session.next_counter),
                        on_acknowledgement=record_sequence,
                        max_in_flight=3,
                    )

    with ThreadPoolExecutor(_WRITER_COUNT) as executor:
        writers = [executor.submit(run_writer, index) for index in range(_WRITER_COUNT)]
        try:
            wait_until(
                lambda: min(map(len, sequences)) >= 12 or any(writer.done() for writer in writers),
                lambda: list(map(len, sequences)),
            )
            cluster.assert_healthy()
        finally:
            is_killed.set()
            cluster.kill_processes(cluster.find_pids())
        for writer in writers:
            writer.result()
    return sequences


@with_and_without_routing
def test_acknowledged_batches_survive_killing_every_process(
    private_cluster: LocalCluster, routing_options: tuple[str, ...]
) -> None:
    private_cluster.start(4, "--memory", "64MiB", *routing_options)
    with buftree.connect(private_cluster.directory) as client:
        bulk_data.create_table(client, _TABLE)
    for _ in range(2):
        sequences = _flood_until_killed(private_cluster)
        private_cluster.start(4)
        with buftree.connect(private_cluster.directory) as client:
            saved_counts = []
            for writer_index, acknowledged in enumerate(sequences):
                session = client.open_session(f"writer{writer_index}", resume=True)
                saved_counts.append(session.next_counter)
                assert session.next_counter > max(acknowledged)
                counters = {
                    sequence: counter for counter, sequence in acknowledged.items() if counter
                }
                for sequence, result in client.read_results(_TABLE, counters):
                    previous_ids = _get_flood_ids(writer_index, counters[sequence] - 1)
                    assert_records_equal(result, previous_ids[25::50])
                client.confirm_results(counters)
            assert_records_equal(read_export(client, _TABLE), _get_expected_flood_ids(saved_counts))


@pytest.mark.sanitizer
def test_stop_and_start_keep_tables_and_sessions(private_cluster: LocalCluster) -> None:
    private_cluster.start(2)
    model, generator = payments.create_model(), random.Random(1)
    operations = payments.generate_operations(generator, 2000)
    with buftree.connect(private_cluster.directory) as client:
        checked_table = CheckedTable(client, _TABLE, model)
        acknowledgement = client.open_session("job").submit(_TABLE, model.create_batch(operations))
    private_cluster.stop()
    assert private_cluster.find_pids() == []
    private_cluster.start(2)
    with buftree.connect(private_cluster.directory) as checked_table.client:
        session = checked_table.client.open_session("job")
        assert session.submit(_TABLE, model.create_batch(operations)) == acknowledgement
        result = checked_table.client.read_result(_TABLE, acknowledgement.sequence)
        assert_rows_equal(result, model.apply_batch(operations))
        checked_table.check_batch(payments.generate_operations(generator, 2000))
        checked_table.check_export()


def test_result_stream_moves_to_another_gateway(private_cluster: LocalCluster) -> None:
    private_cluster.start(4, "--gateways", 2)
    model, generator = payments.create_model(), random.Random(3)
    batches = [payments.generate_operations(generator, 300) for _ in range(30)]
    with buftree.connect(private_cluster.directory) as client:
        client.create_table(_TABLE, model.schema, model.key)
        results = client.execute_many(
            _TABLE, map(model.create_batch, batches), max_pending_results=4
        )
        for index, (result, operations) in enumerate(zip(results, batches, strict=True)):
            assert_rows_equal(result, model.apply_batch(operations))
            # The stream's gateway is unknown, so each is killed once.
            if index in (5, 15):
                private_cluster.kill_processes(
                    [private_cluster.get_processes("gateway")[index // 10]["pid"]]
                )
                private_cluster.start(4, "--gateways", 2)


def test_start_restarts_only_missing_processes(private_cluster: LocalCluster) -> None:
    private_cluster.start(4)
    generator = random.Random(2)
    with buftree.connect(private_cluster.directory) as client:
        checked_table = CheckedTable(client, _TABLE, payments.create_model())
        checked_table.check_batch(payments.generate_operations(generator, 2000))
        old_pids = set(private_cluster.find_pids())
        killed_pid = private_cluster.get_processes("node")[0]["pid"]
        private_cluster.kill_processes([killed_pid])
        checked_table.check_batch(payments.generate_operations(generator, 2000))
        private_cluster.start(4)
        new_pids = set(private_cluster.find_pids())
        assert (old_pids - new_pids, len(new_pids)) == ({killed_pid}, len(old_pids))
        checked_table.check_batch(payments.generate_operations(generator, 2000))
        checked_table.check_export()


def test_clients_continue_if_a_gateway_is_paused_or_killed(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    private_cluster.start(2)
    gateway_pid = private_cluster.get_processes("gateway")[0]["pid"]
    with buftree.connect(private_cluster.directory) as client:
        bulk_data.create_table(client, _TABLE)

    def check_python_client(client: buftree.Client, end_id: int) -> None:
        ids = np.arange(end_id - 40_000, end_id)
        client.submit_many(_TABLE, bulk_data.generate_chunks(ids))
        assert_records_equal(
            client.execute(_TABLE, bulk_data.create_range_batch(0, 10**9)), np.arange(end_id)
        )

    def check_cli(end_id: int) -> None:
        pq.write_table(bulk_data.create_range_batch(end_id - 10, 10**9), tmp_path / "range.parquet")
        paths = [tmp_path / "range.parquet"] * 3
        output = private_cluster.run("submit", _TABLE, *paths, "--results", tmp_path, "--json")
        sequence = json.loads(output.stdout.splitlines()[-1])["sequence"]
        result = pq.read_table(tmp_path / f"{sequence}.parquet")
        assert_records_equal(result, range(end_id - 10, end_id))

    with buftree.connect(private_cluster.directory) as client:
        check_python_client(client, 40_000)
        with private_cluster.pause_process(gateway_pid):
            check_python_client(client, 80_000)
            with buftree.connect(private_cluster.directory) as new_client:
                assert_records_equal(read_export(new_client, _TABLE), np.arange(80_000))
            check_cli(80_000)
    private_cluster.kill_processes([gateway_pid])
    with buftree.connect(private_cluster.directory) as client:
        check_python_client(client, 120_000)
    check_cli(120_000)


def test_gateway_paused_during_an_upload_does_not_block_the_client(
    private_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    private_cluster.start(2)
    gateway = private_cluster.get_processes("gateway")[0]
    with (
        buftree.connect(gateway["address"], retry_timeout=0) as client,
        contextlib.ExitStack() as exit_stack,
    ):
        bulk_data.create_table(client, _TABLE)

        def generate_chunks(*_: object) -> Iterator[pa.RecordBatch]:
            yield create_records([0])
            exit_stack.enter_context(private_cluster.pause_process(gateway["pid"]))
            yield from bulk_data.generate_chunks(np.arange(1, 200_000))

        monkeypatch.setattr("buftree._upload.read_messages", generate_chunks)
        with pytest.raises(buftree.UnknownOutcomeError):
            client.open_session("job").submit(_TABLE, create_records([0]))
    with buftree.connect(private_cluster.directory) as client:
        assert client.open_session("job", resume=True).next_counter == 0
        assert read_export(client, _TABLE).num_rows == 0


def test_batch_is_refused_while_only_one_host_is_up(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    private_cluster.start(2)
    for index in range(2):
        pq.write_table(pa.table(create_records([index])), tmp_path / f"{index}.parquet")
    private_cluster.run("create-table", _TABLE, "--from", tmp_path / "0.parquet", "--key", "id")
    private_cluster.kill_processes([private_cluster.get_processes("node")[1]["pid"]])
    wait_until(lambda: not private_cluster.get_status()["is_ready"], private_cluster.get_status)
    private_cluster.run("submit", _TABLE, tmp_path / "0.parquet", expected_exit_code=3)
    private_cluster.start(2)
    private_cluster.run("submit", _TABLE, tmp_path / "1.parquet")
    with buftree.connect(private_cluster.directory) as client:
        assert_records_equal(read_export(client, _TABLE), [1])


def test_unknown_outcome_is_resolved_by_repeating_the_session(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    private_cluster.start(2)
    with buftree.connect(private_cluster.directory) as client:
        bulk_data.create_table(client, _TABLE)
    paths = [tmp_path / f"{index}.parquet" for index in range(1000)]
    for index, path in enumerate(paths):
        pq.write_table(pa.table(create_records([index])), path)
    arguments = ("submit", _TABLE, *paths, "--session", "job", "--json")
    gateway_pids = [gateway["pid"] for gateway in private_cluster.get_processes("gateway")]
    # The command cannot finish first: its output exceeds the capacity of the pipe.
    with subprocess.Popen(
        [BINARY, *arguments, "--cluster", private_cluster.directory],
        stdout=subprocess.PIPE,
        bufsize=0,
        pipesize=4096,
    ) as process:
        first_line = process.stdout.readline()
        private_cluster.kill_processes(gateway_pids)
        output = first_line + process.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert process.returncode == 4
    acknowledged = [line for line in parse_json_lines(output.decode()) if "sequence" in line]
    private_cluster.start(2)
    lines = parse_json_lines(private_cluster.run(*arguments).stdout)
    assert lines[: len(acknowledged)] == acknowledged
    assert lines[-1]["sequence"] - lines[0]["sequence"] == len(paths) - 1
    with buftree.connect(private_cluster.directory) as client:
        assert_records_equal(read_export(client, _TABLE), range(len(paths)))
