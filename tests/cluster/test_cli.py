"""The commands of the buftree binary."""

import csv
import datetime
import json
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import payments
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from local_cluster import (
    BINARY,
    LocalCluster,
    ProcessHandle,
    parse_json_lines,
    run_buftree,
    with_and_without_routing,
)
from model import Model, Operation, assert_rows_equal, read_export
from payments import create_operation, generate_operations

import buftree


def _write_json_lines(batch: pa.Table, path: Path) -> None:
    path.write_text("".join(json.dumps(row, default=str) + "\n" for row in batch.to_pylist()))


def _write_ipc_file(batch: pa.Table, path: Path) -> None:
    with pa.ipc.new_file(path, batch.schema) as writer:
        writer.write_table(batch, max_chunksize=100)


def _write_ipc_stream(batch: pa.Table, path: Path) -> None:
    with pa.ipc.new_stream(path, batch.schema) as writer:
        writer.write_table(batch, max_chunksize=100)


FILE_WRITERS = {
    "parquet": pq.write_table,
    "csv": pyarrow.csv.write_csv,
    "jsonl": _write_json_lines,
    "arrow": _write_ipc_file,
    "arrows": _write_ipc_stream,
}


def _write_batch_files(directory: Path, model: Model, batches: list[list[Operation]]) -> list[Path]:
    paths = [directory / f"batch{index}.parquet" for index in range(len(batches))]
    for operations, path in zip(batches, paths, strict=True):
        pq.write_table(model.create_batch(operations), path)
    return paths


def _run_export(
    cluster: LocalCluster, table: str, output_directory: Path, *options: object
) -> tuple[int, pa.Table]:
    """Checks the manifest, and returns the export's sequence number and records."""
    cluster.run("export", table, "--output", output_directory, *options)
    manifest = json.loads((output_directory / "_manifest.json").read_text())
    part_names = [part["file"] for part in manifest["parts"]]
    assert sorted(path.name for path in output_directory.iterdir()) == [
        "_manifest.json",
        *part_names,
    ]
    records = pq.read_table([output_directory / name for name in part_names])
    assert records.num_rows == manifest["row_count"]
    return manifest["sequence"], records


@pytest.fixture
def model(cluster: LocalCluster, table: str, tmp_path: Path) -> Model:
    """The model of `table`, which this fixture creates."""
    cluster.run("create-table", table, "--schema", payments.write_schema_file(tmp_path))
    return payments.create_model()


@pytest.mark.sanitizer
@with_and_without_routing
def test_submit_writes_results_and_export_equals_the_model(
    cluster: LocalCluster, table: str, model: Model, tmp_path: Path
) -> None:
    generator = random.Random(1)
    batches = [generate_operations(generator, 1000) for _ in range(5)]
    batches += [generate_operations(generator, 100, has_queries=False)]
    batches += [[create_operation("lookup", 999, 0, 0)]]
    paths = _write_batch_files(tmp_path, model, batches)
    output = cluster.run("submit", table, *paths, "--results", tmp_path / "results", "--json")
    lines = parse_json_lines(output.stdout)
    sequences = [line["sequence"] for line in lines]
    assert sequences == sorted(set(sequences))
    assert [(line["file"], line["operations"]) for line in lines] == [
        (str(path), len(operations)) for path, operations in zip(paths, batches, strict=True)
    ]
    result_paths = [tmp_path / "results" / f"{sequence}.parquet" for sequence in sequences]
    assert set((tmp_path / "results").iterdir()) == set(result_paths) - {result_paths[5]}
    for operations, path in zip(batches, result_paths, strict=True):
        expected = model.apply_batch(operations)
        if path != result_paths[5]:
            assert pq.read_schema(path).names == ["op_index", *model.schema.names]
            assert_rows_equal(pq.read_table(path), expected)
    sequence, records = _run_export(cluster, table, tmp_path / "export")
    assert sequence == sequences[-1]
    assert_rows_equal(records, model.get_records())


@pytest.mark.sanitizer
@pytest.mark.parametrize("extension", FILE_WRITERS)
def test_file_formats(
    cluster: LocalCluster, table: str, model: Model, tmp_path: Path, extension: str
) -> None:
    operations = generate_operations(random.Random(2), 1000)
    operations += [create_operation("insert", 2**64 - 1, 0, 0), create_operation("range")]
    path = tmp_path / f"batch.{extension}"
    FILE_WRITERS[extension](model.create_batch(operations), path)
    output = cluster.run("submit", table, path, "--results", tmp_path, "--json")
    result = pq.read_table(tmp_path / f"{json.loads(output.stdout)['sequence']}.parquet")
    assert_rows_equal(result, model.apply_batch(operations))


def _write_transactions_csv(path: Path) -> None:
    generator = random.Random(3)
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["time", "card", "merchant", "amount", "birth date", "id"])
        for index in range(20_000):
            offset = datetime.timedelta(seconds=generator.randrange(86_400))
            writer.writerow(
                [
                    datetime.datetime(2020, 6, 21) + offset,
                    generator.randrange(10**15, 5 * 10**18),
                    f'Shop {generator.randrange(40)}, "Caf\u00e9"',
                    generator.choice([f"{generator.randrange(10**6) / 100:.2f}"] * 9 + [""]),
                    datetime.date(1950, 1, 1) + datetime.timedelta(generator.randrange(20_000)),
                    f"t{index:x}",
                ]
            )


def test_inferred_table_equals_duckdb(cluster: LocalCluster, table: str, tmp_path: Path) -> None:
    _write_transactions_csv(tmp_path / "data.csv")
    database = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
    database.execute(f"""
        CREATE TABLE records AS FROM read_csv('{tmp_path}/data.csv', types = {{
            'time': 'TIMESTAMP', 'card': 'BIGINT', 'amount': 'DECIMAL(18,2)'}});
        CREATE TABLE queries AS SELECT row_number() OVER () - 1 AS op_index, * FROM (
            SELECT 'lookup' AS op, merchant, time, id, NULL::TIMESTAMP AS end_time
                FROM records WHERE card % 50 = 0
            UNION ALL SELECT 'lookup', merchant, time, 'absent', NULL
                FROM records WHERE card % 500 = 1
            UNION ALL SELECT 'range', merchant, time, NULL, time + INTERVAL 1 HOUR
                FROM records WHERE card % 200 = 2);
        COPY (SELECT * EXCLUDE op_index FROM queries ORDER BY op_index)
            TO '{tmp_path}/queries.csv';
    """)
    cluster.run("create-table", table, "--from", tmp_path / "data.csv", "--key", "merchant,time,id")
    paths = [tmp_path / "data.csv", tmp_path / "queries.csv"]
    output = cluster.run("submit", table, *paths, "--results", tmp_path, "--json")
    result = pq.read_table(tmp_path / f"{parse_json_lines(output.stdout)[1]['sequence']}.parquet")
    expected_result = database.sql("""
        SELECT op_index, r.* FROM queries q JOIN records r USING (merchant)
        WHERE if(op = 'lookup', r.time = q.time AND r.id = q.id,
                 r.time >= q.time AND r.time < q.end_time)
        ORDER BY op_index, r.time, r.id
    """).to_arrow_table()
    expected_records = database.sql("FROM records ORDER BY merchant, time, id").to_arrow_table()
    _, records = _run_export(cluster, table, tmp_path / "export")
    assert expected_result.num_rows > 1000
    for actual, expected in ((result, expected_result), (records, expected_records)):
        assert actual.cast(expected.schema).to_pylist() == expected.to_pylist()


@pytest.mark.sanitizer
def test_nothing_after_an_invalid_file_commits(
    cluster: LocalCluster, client: buftree.Client, table: str, model: Model, tmp_path: Path
) -> None:
    batches = [[create_operation("insert", index, 0, 0)] for index in range(6)]
    batches[2].append(create_operation("upsert", 9, 0, 0))
    paths = _write_batch_files(tmp_path, model, batches)
    output = cluster.run("submit", table, *paths, "--json", expected_exit_code=2)
    lines = parse_json_lines(output.stdout)
    assert [line["file"] for line in lines if "sequence" in line] == list(map(str, paths[:2]))
    assert lines[2]["file"] == str(paths[2])
    assert all(text in lines[2]["error"] for text in ("row 1", "op", "upsert"))
    assert read_export(client, table)["merchant_id"].to_pylist() == [0, 1]


@pytest.mark.parametrize(
    ("name", "content", "expected_texts"),
    [
        (
            "value.csv",
            "merchant_id,ts,txn_id\n1,2020-01-01 00:00:00,1\n2,2020-01-01 00:00:00,seven\n",
            ["row 1", "txn_id", "seven"],
        ),
        (
            "value.jsonl",
            '{"merchant_id": 1, "ts": "2020-01-01 00:00:00", "txn_id": 1, "amount": 1.005}\n',
            ["row 0", "amount", "1.005"],
        ),
        ("short_row.csv", "merchant_id,ts,txn_id\n1,2020-01-01 00:00:00,1\n2\n", []),
        ("truncated.jsonl", '{"merchant_id": 1, "ts": "2020-01-01", "txn_id": 1}\n{"merch', []),
        ("truncated.parquet", "PAR1", []),
        ("absent.csv", None, []),
    ],
    ids=lambda value: value if isinstance(value, str) and "\n" not in value else "",
)
@pytest.mark.usefixtures("model")
def test_invalid_file_is_named(
    cluster: LocalCluster,
    client: buftree.Client,
    table: str,
    tmp_path: Path,
    name: str,
    content: str | None,
    expected_texts: list[str],
) -> None:
    if content is not None:
        (tmp_path / name).write_text(content)
    output = cluster.run("submit", table, tmp_path / name, expected_exit_code=2)
    for text in (name, *expected_texts):
        assert text in output.stdout + output.stderr
    assert read_export(client, table).num_rows == 0


def test_repeated_session_applies_no_file_twice(
    cluster: LocalCluster, client: buftree.Client, table: str, model: Model, tmp_path: Path
) -> None:
    paths = _write_batch_files(
        tmp_path, model, [[create_operation("insert", index, 0, 0)] for index in range(4)]
    )
    options = ("--session", table, "--json")
    first_lines = parse_json_lines(cluster.run("submit", table, *paths[:2], *options).stdout)
    client.submit(table, model.create_batch([create_operation("delete", 0, 0, 0)]))
    cluster.run("submit", table, paths[3], paths[1], paths[0], *options, expected_exit_code=2)
    second_lines = parse_json_lines(cluster.run("submit", table, *paths[:3], *options).stdout)
    assert second_lines[:2] == first_lines
    assert read_export(client, table)["merchant_id"].to_pylist() == [1, 2]


@pytest.mark.sanitizer
def test_results_are_fetched_later_through_any_gateway(
    cluster: LocalCluster, client: buftree.Client, table: str, model: Model, tmp_path: Path
) -> None:
    generator = random.Random(4)
    batches = [generate_operations(generator, 500) for _ in range(2)]
    output = cluster.run("submit", table, *_write_batch_files(tmp_path, model, batches), "--json")
    client.submit(table, model.create_batch(generate_operations(generator, 2000)))
    lines, addresses = parse_json_lines(output.stdout), cluster.get_gateway_addresses()
    for operations, line, address in zip(batches, lines, addresses, strict=True):
        run_buftree("results", line["sequence"], "--results", tmp_path, "--cluster", address)
        result = pq.read_table(tmp_path / f"{line['sequence']}.parquet")
        assert_rows_equal(result, model.apply_batch(operations))


@with_and_without_routing
def test_export_is_a_snapshot_during_writes(
    cluster: LocalCluster, client: buftree.Client, table: str, model: Model, tmp_path: Path
) -> None:
    generator = random.Random(5)
    history: dict[int, list[Operation]] = {}
    is_finished = threading.Event()

    def submit_batch() -> None:
        operations = generate_operations(generator, 1000, merchant_count=500, has_queries=False)
        history[client.submit(table, model.create_batch(operations)).sequence] = operations

    def submit_until_finished() -> None:
        while not is_finished.is_set():
            submit_batch()

    submit_batch()
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(submit_until_finished)
        try:
            exports = dict(_run_export(cluster, table, tmp_path / str(index)) for index in range(4))
        finally:
            is_finished.set()
        writer.result()
    for sequence, operations in history.items():
        model.apply_batch(operations)
        if sequence in exports:
            assert_rows_equal(exports.pop(sequence), model.get_records())
    assert not exports


@with_and_without_routing
def test_export_at_an_earlier_sequence(
    cluster: LocalCluster, client: buftree.Client, table: str, model: Model, tmp_path: Path
) -> None:
    """The unconfirmed queries of the first batch keep every later version."""
    generator = random.Random(6)
    snapshots = {}
    for _ in range(4):
        operations = generate_operations(generator, 500)
        model.apply_batch(operations)
        sequence = client.submit(table, model.create_batch(operations)).sequence
        snapshots[sequence] = model.get_records()
    for sequence, expected in snapshots.items():
        actual = _run_export(cluster, table, tmp_path / str(sequence), "--at", sequence)
        assert actual[0] == sequence
        assert_rows_equal(actual[1], expected)
    client.confirm_results(snapshots)


@pytest.mark.usefixtures("model")
def test_export_of_an_empty_table(cluster: LocalCluster, table: str, tmp_path: Path) -> None:
    _, records = _run_export(cluster, table, tmp_path / "export")
    assert (records.num_rows, records.column_names[:3]) == (0, payments.KEY)


@pytest.mark.usefixtures("model")
def test_invalid_commands_exit_with_2(cluster: LocalCluster, table: str, tmp_path: Path) -> None:
    reserved_schema = {"columns": [{"name": "limit", "type": "int8"}], "key": ["limit"]}
    (tmp_path / "reserved.json").write_text(json.dumps(reserved_schema))
    (tmp_path / "data.csv").write_text("id\n1\n")
    export_directory = tmp_path / "export"
    for arguments, expected_text in [
        (["no-such-command"], ""),
        (["submit", "absent_table", tmp_path / "data.csv"], "absent_table"),
        (["create-table", "reserved", "--schema", tmp_path / "reserved.json"], "limit"),
        (["create-table", table, "--from", tmp_path / "data.csv", "--key", "id"], table),
        (["create-table", "no_key", "--from", tmp_path / "data.csv", "--key", "card"], "card"),
        (["export", "absent_table", "--output", export_directory], "absent_table"),
        (["export", table, "--output", export_directory, "--at", 10**12], str(10**12)),
        (["results", 10**12, "--results", tmp_path], str(10**12)),
        (["status", "--cluster", tmp_path / "absent_directory"], "absent_directory"),
    ]:
        output = cluster.run(*arguments, expected_exit_code=2)
        assert expected_text in output.stdout + output.stderr
    assert not (export_directory / "_manifest.json").exists()
    assert "BUFTREE_CLUSTER" in run_buftree("status", expected_exit_code=2).stderr


def test_lost_output_is_an_error(cluster: LocalCluster) -> None:
    with open("/dev/full", "wb") as output:
        command = [BINARY, "status", "--json", "--cluster", cluster.directory]
        process = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert (process.returncode, process.stderr) == (1, "error: cannot write to standard output\n")


@pytest.mark.sanitizer
def test_status_lists_every_process(cluster: LocalCluster) -> None:
    addresses = ",".join(cluster.get_gateway_addresses())
    status = json.loads(run_buftree("status", "--wait", "--json", "--cluster", addresses).stdout)
    processes = status["processes"]
    assert status["is_ready"]
    assert sorted((process["role"], process["state"]) for process in processes) == [
        ("coordinator", "active"),
        *[("coordinator", "standby")] * 2,
        *[("gateway", "up")] * 2,
        *[("node", "up")] * 4,
    ]
    assert len({(process["role"], process["id"]) for process in processes}) == len(processes)
    assert {process["pid"] for process in processes} <= set(cluster.find_pids())
    for process in processes:
        assert ProcessHandle(process["pid"]).is_running()
        assert process["host"]
        assert Path(process["data_directory"]).is_dir()
    assert "node" in cluster.run("status").stdout
