"""A `sort` that fails or is interrupted leaves a complete output or none, and keeps its input."""

import concurrent.futures
import json
import os
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS, run_buftree


@pytest.fixture(scope="module")
def shim_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("shim") / "shim.so"
    source_path = Path(__file__).with_name("sort_fault_shim.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", path, source_path, "-ldl"], check=True)
    return path


@pytest.fixture
def input_path(tmp_path):
    pq.write_table(pa.table({"k": np.arange(500_000)[::-1]}), tmp_path / "input.parquet")
    return tmp_path / "input.parquet"


def _run_sort(input_path, directory, *options, stdin=None, **environment):
    options += ("--key", "k", "--output", directory, "--part-size", "1MiB", "--no-cluster")
    command = [BINARY, "sort", input_path, "--threads", "1", *options]
    return subprocess.run(
        command, env=os.environ | environment, stdin=stdin, timeout=TIMEOUT_SECONDS
    ).returncode


with_and_without_signal_delay = pytest.mark.parametrize(
    "delay", [{}, {"DELAY_SIGNAL_THREAD": "1"}], ids=["prompt", "delayed"]
)


@with_and_without_signal_delay
def test_no_part_appears_after_a_signal(tmp_path, input_path, shim_path, delay):
    directory = tmp_path / "sorted"
    environment = {"LD_PRELOAD": shim_path, "SIGNAL_AT_FILE": ".part-", **delay}
    assert _run_sort(input_path, directory, **environment) == 143
    assert os.listdir(directory) == []


def test_signal_leaves_no_manifest_without_parts(tmp_path, input_path, shim_path):
    directory = tmp_path / "sorted"
    _run_sort(input_path, directory, LD_PRELOAD=shim_path, SIGNAL_AT_FILE="._manifest.json")
    parts = json.loads((directory / "_manifest.json").read_text())["parts"]
    assert sorted(os.listdir(directory)) == ["_manifest.json", *(part["file"] for part in parts)]


@with_and_without_signal_delay
def test_signal_does_not_split_an_overwritten_output(tmp_path, input_path, shim_path, delay):
    directory = tmp_path / "sorted"
    assert _run_sort(input_path, directory) == 0
    names = sorted(os.listdir(directory))
    environment = {"LD_PRELOAD": shim_path, "SIGNAL_AT_FILE": "_replacing", **delay}
    assert _run_sort(input_path, directory, "--overwrite", **environment) == 143
    assert os.listdir(directory) == ["_replaced"]
    assert sorted(os.listdir(directory / "_replaced")) == names


def test_failed_sync_of_the_manifest_leaves_no_output(tmp_path, input_path, shim_path):
    directory = tmp_path / "sorted"
    environment = {"LD_PRELOAD": shim_path, "FAIL_SYNC_AFTER_FILE": directory / "_manifest.json"}
    assert _run_sort(input_path, directory, **environment) == 1
    assert os.listdir(directory) == []


def test_input_within_the_output_directory_is_refused(tmp_path, input_path):
    directory = tmp_path / "sorted"
    assert _run_sort(input_path, directory) == 0
    (directory / "_replaced").mkdir()
    replaced_path = input_path.rename(directory / "_replaced" / "part-0000000-000000.parquet")
    paths = sorted(directory.rglob("*"))
    with min(directory.glob("part-*")).open("rb") as part:
        assert _run_sort("-", directory, "--overwrite", stdin=part) == 2
    assert _run_sort(replaced_path, directory, "--overwrite") == 2
    assert sorted(directory.rglob("*")) == paths


def test_error_after_opening_an_arrow_file_is_no_crash(tmp_path):
    rows = pa.table({"key": [2, 1]})
    with pa.ipc.new_file(tmp_path / "input", rows.schema) as writer:
        writer.write_table(rows)
    arguments = ("sort", tmp_path / "input", "--key=other", "--output", tmp_path / "sorted")
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: run_buftree(*arguments, expected_exit_code=2), range(100)))
