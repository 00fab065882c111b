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


def test_restore_continues_after_forgotten_parts(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    paths = _export_rows(cluster, client, table, tmp_path / "export")
    _save_files(cluster, table, paths[:4])
    output = cluster.run("submit", table, tmp_path / "export", "--session", table).stdout
    lines = [json.loads(line) for line in output.splitlines()]
    assert [line["file"] for line in lines] == list(map(str, paths))
    assert [line["sequence"] is None for line in lines] == [True] * 2 + [False] * 4
    cluster.run("export", table, "--output", tmp_path / "restored")
    assert pq.read_table(tmp_path / "restored").to_pydict() == _ROWS.to_pydict()


def test_forgotten_parts_are_not_reported_as_saved_if_a_later_one_differs(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    paths = _export_rows(cluster, client, table, tmp_path / "export")
    _save_files(cluster, table, [*paths[:3], paths[5]])
    process = cluster.run(
        "submit", table, tmp_path / "export", "--session", table, expected_exit_code=2
    )
    assert "different operations" in process.stderr
    assert ["error" in json.loads(line) for line in process.stdout.splitlines()] == [True] * 6


def test_repetition_of_forgotten_files_names_the_first_unsaved_one(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    paths = _export_rows(cluster, client, table, tmp_path / "export")
    _save_files(cluster, table, paths[:4])
    errors = cluster.run("submit", table, *paths, "--session", table, expected_exit_code=4).stderr
    assert f"submit its files from {paths[4]} on" in errors
    assert "applies no file twice" not in errors
