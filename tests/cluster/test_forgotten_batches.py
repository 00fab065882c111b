"""Repetitions of a session that no longer remembers its earliest batches.

`forget_below` stands in for the limit of 65,536 batches, and for the quota.
"""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from local_cluster import LocalCluster
from plain_flight import PlainClient

import buftree

_ROWS = pa.table({"id": range(6), "value": [bytes([index]) * 700_000 for index in range(6)]})


def _save_files(cluster: LocalCluster, table: str, paths: list[Path]) -> None:
    """Saves `paths` in the session `table`, which forgets the first two."""
    gateway = PlainClient(cluster.get_gateway_addresses()[0])
    with gateway.client:
        attempt = gateway.call_action("open_session", session=table)["attempt"]
        for counter, path in enumerate(paths):
            command = {"session": table, "attempt": attempt, "counter": counter, "forget_below": 2}
            gateway.submit(pq.read_table(path), table=table, **command)


def _export_rows(
    cluster: LocalCluster, client: buftree.Client, table: str, directory: Path
) -> list[Path]:
    """Creates `table` empty, and returns the parts of an export in the order of a restore."""
    source = f"{table}_source"
    for name in (source, table):
        client.create_table(name, _ROWS.schema, ["id"])
    client.submit(source, _ROWS)
    cluster.run("export", source, "--output", directory, "--part-size=1MiB")
    client.drop_table(source)
    parts = json.loads((directory / "_manifest.json").read_text())["parts"]
    assert len(parts) == len(_ROWS)
    return [directory / part["file"] for part in sorted(parts, key=lambda part: part["sha256"])]


def test_restore_reports_no_forgotten_part_as_saved(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    paths = _export_rows(cluster, client, table, tmp_path / "export")
    changed_path = tmp_path / "changed.parquet"
    pq.write_table(pa.table({"id": pq.read_table(paths[0])["id"], "value": [b"old"]}), changed_path)
    _save_files(cluster, table, [changed_path, *paths[1:4]])
    process = cluster.run(
        "submit", table, tmp_path / "export", "--session", table, expected_exit_code=4
    )
    assert ["error" in json.loads(line) for line in process.stdout.splitlines()] == [True] * 6


def test_restore_continues_from_the_advised_part(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    paths = _export_rows(cluster, client, table, tmp_path / "export")
    _save_files(cluster, table, paths[:4])
    process = cluster.run(
        "submit", table, tmp_path / "export", "--session", table, expected_exit_code=4
    )
    assert f"submit its files from {paths[4]} on" in process.stderr
    listed_paths = [json.loads(line)["file"] for line in process.stdout.splitlines()]
    assert listed_paths == list(map(str, paths))
    cluster.run("submit", table, *paths[4:], "--session", f"{table}_new")
    cluster.run("export", table, "--output", tmp_path / "restored")
    assert pq.read_table(tmp_path / "restored").to_pydict() == _ROWS.to_pydict()


def test_repetition_of_forgotten_files_names_the_first_unsaved_one(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    paths = _export_rows(cluster, client, table, tmp_path / "export")
    _save_files(cluster, table, paths[:4])
    errors = cluster.run("submit", table, *paths, "--session", table, expected_exit_code=4).stderr
    assert f"submit its files from {paths[4]} on" in errors
    assert "applies no file twice" not in errors
