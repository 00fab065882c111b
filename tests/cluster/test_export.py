"""Exports with several writers, interruptions, manifests and restoring."""

import contextlib
import fcntl
import hashlib
import json
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import bulk_data
import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import BINARY, LocalCluster, parse_json_lines, wait_until
from model import read_export

import buftree

IDS = np.arange(60_000) * 3
PART_BYTES = 64 << 10


@pytest.fixture
def sequence(client: buftree.Client, table: str) -> Iterator[int]:
    """Loads `table`."""
    bulk_data.create_table(client, table)
    yield client.submit(table, bulk_data.open_reader(IDS)).sequence
    with contextlib.suppress(buftree.InvalidInputError):
        client.drop_table(table)


def _check_export(directory: Path) -> dict[str, Any]:
    manifest = json.loads((directory / "_manifest.json").read_text())
    names = [part["file"] for part in manifest["parts"]]
    assert sorted(path.name for path in directory.iterdir()) == ["_manifest.json", *names]
    for part in manifest["parts"]:
        contents = (directory / part["file"]).read_bytes()
        ids = pq.read_table(directory / part["file"])["id"]
        assert part == {
            "file": part["file"],
            "row_count": len(ids),
            "byte_count": len(contents),
            "sha256": hashlib.sha256(contents).hexdigest(),
            "first_key": [str(ids[0])],
            "last_key": [str(ids[-1])],
        }
    bulk_data.assert_records_equal(pq.read_table(directory), IDS)
    query = "SELECT count(*), sum(id) FROM read_parquet(?)"
    totals = duckdb.connect().execute(query, [str(directory / "*.parquet")]).fetchone()
    assert totals == (manifest["row_count"], IDS.sum())
    return manifest


def _create_plan(cluster: LocalCluster, table: str, directory: Path) -> dict[str, Any]:
    cluster.run("export", table, "--output", directory, "--plan-only")
    pin = json.loads((directory / "_plan.json").read_text())["pin"]
    assert len(pin["tickets"]) > 1
    return pin


def _resume_export(
    writer: str, cluster: LocalCluster, table: str, directory: Path, is_failing: bool = False
) -> str:
    """Returns the error message."""
    if writer == "cli":
        options = ("--output", directory, "--resume", "--part-size", PART_BYTES, "--threads", 2)
        return cluster.run("export", table, *options, expected_exit_code=int(is_failing)).stderr
    expectation = pytest.raises(buftree.BuftreeError) if is_failing else contextlib.nullcontext()
    with buftree.connect(cluster.directory) as client, expectation as error:
        client.export_parquet(table, directory, resume=True, part_bytes=PART_BYTES, thread_count=2)
    return str(error.value) if error else ""


def _change_table(client: buftree.Client, table: str) -> None:
    client.submit(table, bulk_data.create_key_batch("delete", IDS[::2]))
    client.submit(table, bulk_data.open_reader(IDS[::100] + 1))


@pytest.mark.sanitizer
def test_concurrent_writers_share_one_export(
    cluster: LocalCluster, table: str, sequence: int, tmp_path: Path
) -> None:
    with ThreadPoolExecutor() as executor:
        writers = ["cli", "python", "cli", "python", "cli"]
        list(executor.map(lambda name: _resume_export(name, cluster, table, tmp_path), writers))
    manifest = _check_export(tmp_path)
    assert manifest["sequence"] >= sequence
    _resume_export("cli", cluster, table, tmp_path)
    assert _check_export(tmp_path) == manifest


@pytest.mark.parametrize("writer", ["cli", "python"])
def test_killed_export_resumes_at_its_sequence(
    cluster: LocalCluster,
    client: buftree.Client,
    table: str,
    sequence: int,
    tmp_path: Path,
    writer: str,
) -> None:
    pin = _create_plan(cluster, table, tmp_path)
    _change_table(client, table)
    logs = [tmp_path / f"_range-{index:07}.jsonl" for index in range(len(pin["tickets"]))]
    command = [BINARY, "export", table, "--cluster", cluster.directory, "--output", tmp_path]
    # The writer cannot finish while this test has claimed the last range.
    with logs[-1].open("w") as claim:
        fcntl.flock(claim, fcntl.LOCK_EX)
        with subprocess.Popen([*command, "--resume", f"--part-size={PART_BYTES}"]) as process:
            try:
                wait_until(lambda: logs[0].exists() and logs[0].read_text(), process.poll)
                output = cluster.run("export", table, "--output", tmp_path, expected_exit_code=2)
                assert "--resume" in output.stderr
            finally:
                process.kill()
    assert not (tmp_path / "_manifest.json").exists()
    # As if the machine had lost power while logging its second part.
    first_line = logs[0].read_text().splitlines()[0]
    logs[0].write_text(first_line + "\n" + first_line[:20])
    (tmp_path / "part-0000000-000999.parquet").write_text("left by a writer with smaller parts")
    first_part = tmp_path / "part-0000000-000000.parquet"
    inode = first_part.stat().st_ino
    _resume_export(writer, cluster, table, tmp_path)
    assert _check_export(tmp_path)["sequence"] == pin["sequence"] >= sequence
    assert first_part.stat().st_ino == inode


@pytest.mark.usefixtures("sequence")
def test_writers_without_a_shared_directory(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    gathered = tmp_path / "gathered"
    output = cluster.run("export", table, "--output", gathered, "--share=1/2", expected_exit_code=2)
    assert "--plan-only" in output.stderr
    _create_plan(cluster, table, gathered)
    _change_table(client, table)
    for share in "12":
        shutil.copytree(gathered, tmp_path / share)
        cluster.run("export", table, "--output", tmp_path / share, "--share", f"{share}/2")
        assert not (tmp_path / share / "_manifest.json").exists()
    for share in "12":
        shutil.copytree(tmp_path / share, gathered, dirs_exist_ok=True)
    client.drop_table(table)
    part = next(gathered.glob("part-*"))
    contents = part.read_bytes()
    part.write_bytes(contents[:-1])
    assert part.name in _resume_export("cli", cluster, table, gathered, is_failing=True)
    part.write_bytes(contents)
    _resume_export("cli", cluster, table, gathered)
    _check_export(gathered)


@pytest.mark.usefixtures("sequence")
@pytest.mark.parametrize("writer", ["cli", "python"])
def test_resuming_after_the_pin_has_ended(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path, writer: str
) -> None:
    first, second = tmp_path / "first", tmp_path / "second"
    _create_plan(cluster, table, first)
    shutil.copytree(first, second)
    shutil.copytree(first, tmp_path / "copy")
    _resume_export(writer, cluster, table, tmp_path / "copy")
    _resume_export(writer, cluster, table, first)
    _check_export(first)
    client.drop_table(table)
    bulk_data.create_table(client, table)
    assert "created again" in _resume_export(writer, cluster, table, second, is_failing=True)
    assert not (second / "_manifest.json").exists()


@pytest.mark.usefixtures("sequence")
def test_resume_refuses_another_export(cluster: LocalCluster, table: str, tmp_path: Path) -> None:
    options = ("--output", tmp_path, "--resume-timeout=8d")
    assert "7 days" in cluster.run("export", table, *options, expected_exit_code=2).stderr
    pin = _create_plan(cluster, table, tmp_path)
    for arguments in (["other"], [table, "--at", pin["sequence"] - 1]):
        output = cluster.run(
            "export", *arguments, "--output", tmp_path, "--resume", expected_exit_code=2
        )
        assert f"as of sequence {pin['sequence']}" in output.stderr


@pytest.mark.sanitizer
@pytest.mark.usefixtures("sequence")
def test_submitting_an_export_restores_the_table(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    _resume_export("cli", cluster, table, tmp_path)
    parts = _check_export(tmp_path)["parts"]
    original = client.describe_table(table)
    client.drop_table(table)
    assert len(parse_json_lines(cluster.run("submit", table, tmp_path).stdout)) == len(parts)
    assert client.describe_table(table) == original
    bulk_data.assert_records_equal(read_export(client, table), IDS)
    cluster.run("create-table", table, "--schema", tmp_path / "_manifest.json")

    path = tmp_path / parts[0]["file"]
    path.write_bytes(path.read_bytes().replace(b"parquet-cpp", b"Parquet-cpp"))
    client.drop_table(table)
    assert "is damaged" in cluster.run("submit", table, tmp_path, expected_exit_code=2).stderr
    (tmp_path / "_manifest.json").unlink()
    output = cluster.run("submit", table, tmp_path, expected_exit_code=2)
    assert "not a complete export" in output.stderr


def test_both_clients_write_the_same_key_bounds(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    records = pa.table(
        {
            "time": pa.array([1, 2], pa.timestamp("ms", "UTC")),
            "token": [b"\x00\xff", b"a"],
            "amount": pa.array([-1, 2], pa.decimal128(5, 2)),
            "name": ['"é', ""],
        }
    )
    client.create_table(table, records.schema, records.column_names)
    client.submit(table, records)
    cluster.run("export", table, "--output", tmp_path / "cli")
    for manifest in (
        json.loads((tmp_path / "cli/_manifest.json").read_text()),
        client.export_parquet(table, tmp_path / "python"),
    ):
        (part,) = manifest["parts"]
        assert part["first_key"] == ["1970-01-01 00:00:00.001", "00FF", "-1.00", '"é']
        assert part["last_key"] == ["1970-01-01 00:00:00.002", "61", "2.00", ""]
