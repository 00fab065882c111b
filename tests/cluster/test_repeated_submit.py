"""Repetitions of `submit --session`."""

import os
import select
import subprocess
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS, LocalCluster, parse_json_lines, wait_until
from model import read_export
from plain_flight import PlainClient

import buftree


@pytest.mark.parametrize(
    ("saved_texts", "appended_text", "expected_rates"),
    [
        (["id,rate\n1,1.125\n"], "id;rate\n3;0,5\n", ["1.125", "0.5"]),
        (["id;rate\n1;1.125\n", "id;rate\n2;2,5\n"], "id;rate\n3;0.5\n", ["1125", "2.5", "0.5"]),
    ],
)
def test_appended_file_does_not_make_a_saved_one_ambiguous(
    cluster: LocalCluster,
    client: buftree.Client,
    table: str,
    tmp_path: Path,
    saved_texts: list[str],
    appended_text: str,
    expected_rates: list[str],
) -> None:
    client.create_table(table, pa.schema({"id": pa.int64(), "rate": pa.decimal128(12, 3)}), ["id"])
    paths = []
    for index, text in enumerate([*saved_texts, appended_text]):
        paths.append(tmp_path / f"{index}.csv")
        paths[-1].write_text(text)
    assert "ambiguous" in cluster.run("submit", table, *paths, expected_exit_code=2).stderr
    saved, repeated, repeated_again = (
        parse_json_lines(cluster.run("submit", table, *files, "--session", table).stdout)
        for files in (paths[:-1], paths, paths)
    )
    assert repeated[:-1] == saved
    assert repeated_again == repeated
    assert read_export(client, table)["rate"].to_pylist() == list(map(Decimal, expected_rates))


@pytest.mark.parametrize(
    ("first_row", "last_row", "saved_file_count"),
    [
        # The second file makes the first run search for the decimal comma of the last row.
        ("1,234\t1", "0,500\t1", 2),
        # The first run never sees the comma of the other column.
        ("1.234\t1", "1.234\t0,5", 1),
    ],
)
def test_repetition_finds_the_decimal_separator_of_the_first_run(
    cluster: LocalCluster,
    client: buftree.Client,
    table: str,
    tmp_path: Path,
    first_row: str,
    last_row: str,
    saved_file_count: int,
) -> None:
    schema = pa.schema({"id": pa.int64(), "kg": pa.decimal128(12, 3), "note": pa.string()})
    client.create_table(table, schema, ["id"])
    paths = [tmp_path / "first.tsv", tmp_path / "second.tsv"]
    paths[0].write_text("id\tkg\tnote\n" + f"1\t{first_row}\n" * 300_000 + f"2\t{last_row}\n")
    paths[1].write_text("id\tkg\tnote\n3\t0,250\t1\n")
    saved, repeated = (
        parse_json_lines(cluster.run("submit", table, *files, "--session", table).stdout)
        for files in (paths[:saved_file_count], paths)
    )
    assert repeated[:saved_file_count] == saved
    assert read_export(client, table)["kg"][0].as_py() == Decimal("1.234")


def _is_drained(pipe) -> bool:
    return not select.select([pipe], [], [], 0)[0]


def test_repetition_of_a_forgotten_session_is_not_advised(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    first_path, pipe_path = tmp_path / "first.csv", tmp_path / "second.csv"
    first_path.write_text("id\n1\n")
    os.mkfifo(pipe_path)
    command = [BINARY, "submit", table, first_path, pipe_path, "--session", table]
    command += ["--cluster", cluster.directory]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            assert "sequence" in process.stdout.readline()
            plain = PlainClient(cluster.get_gateway_addresses()[0])
            plain.call_action("close_session", session=table)
            # Opening the pipe for reading too never blocks, also if `submit` has exited.
            with os.fdopen(os.open(pipe_path, os.O_RDWR), "w") as pipe:
                pipe.write("id\n2\n")
                pipe.flush()
                wait_until(lambda: process.poll() is not None or _is_drained(pipe), list)
            _, errors = process.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            process.kill()
    assert process.returncode == 4
    assert "Do not repeat" in errors
    assert "applies no file twice" not in errors
