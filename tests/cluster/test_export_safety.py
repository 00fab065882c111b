"""An export succeeds only with its own manifest and parts, and keeps its predecessor until then."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import BINARY, REPOSITORY, TIMEOUT_SECONDS, LocalCluster, wait_until
from model import read_export

import buftree

_ROWS = pa.table({"id": range(20_000), "version": [1] * 20_000})
_PART_BYTES = 64 << 10
_PYTHON_WRITER = (
    "import buftree, sys; buftree.connect(sys.argv[1])"
    f".export_parquet(sys.argv[2], sys.argv[3], resume=True, part_bytes={_PART_BYTES})"
)
# Fails the fsync of a directory that has a manifest.
_SYNC_FAULT_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
  if (faccessat(descriptor, "_manifest.json", F_OK, 0) != 0) return syscall(SYS_fsync, descriptor);
  errno = EIO;
  return -1;
}
"""
# Stops the process before it renames its manifest.
_PAUSE_SOURCE = """
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int rename(const char* path, const char* new_path) {
  if (strstr(new_path, "/_manifest.json")) raise(SIGSTOP);
  return renameat(AT_FDCWD, path, AT_FDCWD, new_path);
}
"""

with_each_writer = pytest.mark.parametrize("writer", ["cli", "python"])


def _load_table(cluster: LocalCluster, table: str, rows: pa.Table = _ROWS) -> None:
    with buftree.connect(cluster.directory) as client:
        client.create_table(table, rows.schema, ["id"])
        client.submit(table, rows)


@contextlib.contextmanager
def _start_writer(
    writer: str, cluster: LocalCluster, table: str, directory: Path, **environment: str
) -> Iterator[subprocess.Popen[str]]:
    options = ["--cluster", cluster.directory, "--resume", f"--part-size={_PART_BYTES}"]
    commands = {
        "cli": [BINARY, "export", table, "--output", directory, *options],
        "python": [sys.executable, "-c", _PYTHON_WRITER, cluster.directory, table, directory],
    }
    with subprocess.Popen(
        commands[writer],
        cwd=REPOSITORY / "python",
        env=os.environ | environment,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def _wait_for_error(process: subprocess.Popen[str]) -> str:
    """Returns "" after a success."""
    _, errors = process.communicate(timeout=TIMEOUT_SECONDS)
    return f"exit code {process.returncode}: {errors}" if process.returncode else ""


def _run_writer(
    writer: str, cluster: LocalCluster, table: str, directory: Path, **environment: str
) -> str:
    with _start_writer(writer, cluster, table, directory, **environment) as process:
        return _wait_for_error(process)


@contextlib.contextmanager
def _lock_path(path: Path, operation: int) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY if path.is_dir() else os.O_RDWR | os.O_CREAT)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)


def _is_blocked(process: subprocess.Popen[str]) -> bool:
    """Returns whether `process` waits for a file lock."""
    lines = Path("/proc/locks").read_text().splitlines()
    return any({"->", str(process.pid)} <= set(line.split()) for line in lines)


def _wait_until_blocked(process: subprocess.Popen[str]) -> None:
    wait_until(lambda: process.poll() is not None or _is_blocked(process), process.poll)
    assert process.poll() is None


def _wait_until_open(process: subprocess.Popen[str], path: Path) -> None:
    def is_open() -> bool:
        assert process.poll() is None
        with contextlib.suppress(OSError):
            return path in [link.readlink() for link in Path(f"/proc/{process.pid}/fd").iterdir()]
        return False

    wait_until(is_open, process.poll)


def _compile_library(source: str, directory: Path) -> str:
    path = directory / "fault.so"
    command = ["cc", "-shared", "-fPIC", "-o", path, "-xc", "-"]
    subprocess.run(command, input=source, text=True, check=True)
    return str(path)


@with_each_writer
def test_manifest_of_an_earlier_export_is_not_a_success(
    cluster: LocalCluster, table: str, tmp_path: Path, writer: str
) -> None:
    _load_table(cluster, table)
    gathered, share = tmp_path / "gathered", tmp_path / "share"
    cluster.run("export", table, "--output", gathered)
    _load_table(cluster, table, pa.table({"id": [-1], "version": [2]}))
    cluster.run("export", table, "--output", share, "--plan-only")
    cluster.run("export", table, "--output", share, "--share=1/1")
    shutil.copytree(share, gathered, dirs_exist_ok=True)
    assert "plan of one export" in _run_writer(writer, cluster, table, gathered)
    (gathered / "_manifest.json").unlink()
    assert not _run_writer(writer, cluster, table, gathered)
    assert pq.read_table(gathered).num_rows == _ROWS.num_rows + 1
    next(gathered.glob("part-*")).unlink()
    assert "part-" in _run_writer(writer, cluster, table, gathered)


def test_export_of_another_cluster_is_not_resumed(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    for is_rebuilt in (False, True):
        private_cluster.start(2)
        _load_table(private_cluster, "rows")
        if not is_rebuilt:
            private_cluster.run("export", "rows", "--output", tmp_path / "planned", "--plan-only")
            private_cluster.run("export", "rows", "--output", tmp_path / "complete")
            private_cluster.stop()
            shutil.rmtree(private_cluster.directory)
    for writer in ("cli", "python"):
        for name in ("planned", "complete"):
            assert "another cluster" in _run_writer(
                writer, private_cluster, "rows", tmp_path / name
            )
    assert not list(tmp_path.glob("planned/part-*"))


@pytest.mark.parametrize("has_equal_pin_id", [False, True])
def test_export_is_resumed_only_on_a_copy_with_the_same_batches(
    private_cluster: LocalCluster, tmp_path: Path, has_equal_pin_id: bool
) -> None:
    cluster = private_cluster
    cluster.start(2)
    _load_table(cluster, "rows")
    cluster.run("export", "rows", "--output", tmp_path / "common", "--plan-only")
    cluster.stop()
    shutil.copytree(cluster.directory, tmp_path / "copy")
    for version, name in ((2, "original"), (3, "diverged")):
        cluster.start(2)
        _load_table(cluster, "rows", pa.table({"id": [0], "version": [version]}))
        cluster.run("export", "rows", "--output", tmp_path / name, "--plan-only")
        if name == "original":
            cluster.stop()
            shutil.rmtree(cluster.directory)
            (tmp_path / "copy").rename(cluster.directory)
    plan, diverged_plan = (
        json.loads((tmp_path / name / "_plan.json").read_text())
        for name in ("original", "diverged")
    )
    assert plan["pin"]["sequence"] == diverged_plan["pin"]["sequence"]
    # Both copies count their pins from the same state, so their ids may be equal.
    pin_id = diverged_plan["pin"]["id"]
    plan["pin"]["id"] = pin_id if has_equal_pin_id else "1"
    (tmp_path / "original/_plan.json").write_text(json.dumps(plan))

    for writer in ("cli", "python"):
        assert "other batches" in _run_writer(writer, cluster, "rows", tmp_path / "original")
        assert not list(tmp_path.glob("original/part-*"))
    cluster.run("export", "rows", "--output", tmp_path / "original")
    with buftree.connect(cluster.directory) as client:
        assert pin_id in [pin.get("export") for pin in client.list_pins()]
    assert not _run_writer("cli", cluster, "rows", tmp_path / "common")
    assert pq.read_table(tmp_path / "common")["version"].unique().to_pylist() == [1]


def test_complete_export_is_accepted_only_by_a_copy_with_the_same_batches(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    def assert_is_refused(name: str) -> None:
        arguments = ("export", "rows", "--resume", "--output", tmp_path / name)
        assert "other batches" in cluster.run(*arguments, expected_exit_code=2).stderr
        with pytest.raises(buftree.InvalidInputError, match="other batches"):
            client.export_parquet("rows", tmp_path / name, resume=True)

    def assert_is_accepted(directory: Path) -> None:
        cluster.run("export", "rows", "--resume", "--output", directory)
        client.export_parquet("rows", directory, resume=True)

    cluster = private_cluster
    cluster.start(2)
    _load_table(cluster, "rows")
    cluster.run("export", "rows", "--output", tmp_path / "before_copy")
    cluster.stop()
    shutil.copytree(cluster.directory, tmp_path / "copy")
    cluster.start(2)
    cluster.run("export", "rows", "--output", tmp_path / "common")
    with buftree.connect(cluster.directory) as client:
        client.submit("rows", pa.table({"id": [0], "version": [2]}))
        client.export_parquet("rows", tmp_path / "python")
    cluster.run("export", "rows", "--output", tmp_path / "cli", "--plan-only")
    plan = (tmp_path / "cli/_plan.json").read_bytes()
    shutil.copytree(tmp_path / "cli", tmp_path / "shares")
    cluster.run("export", "rows", "--output", tmp_path / "shares", "--share", "1/1")
    cluster.run("export", "rows", "--output", tmp_path / "cli", "--resume")
    # As if its writer was killed just after writing the manifest.
    shutil.copytree(tmp_path / "cli", tmp_path / "with_plan")
    (tmp_path / "with_plan/_plan.json").write_bytes(plan)
    cluster.stop()
    shutil.rmtree(cluster.directory)
    (tmp_path / "copy").rename(cluster.directory)
    cluster.start(2)

    with buftree.connect(cluster.directory) as client:
        # The copy does not have that sequence number yet.
        assert_is_refused("cli")
        client.submit("rows", pa.table({"id": [0], "version": [3]}))
        for name in ("cli", "python", "with_plan", "shares"):
            assert_is_refused(name)
        assert_is_accepted(tmp_path / "common")
        # Without a sequence number that can be exported, only the log's position decides.
        for name in ("before_copy", "common"):
            path = tmp_path / name / "_manifest.json"
            path.write_text(json.dumps(json.loads(path.read_text()) | {"sequence": 1 << 40}))
        assert_is_accepted(tmp_path / "before_copy")
        assert_is_refused("common")
        assert client.list_pins() == []


@with_each_writer
def test_writer_waits_while_the_directory_is_emptied(
    cluster: LocalCluster, table: str, tmp_path: Path, writer: str
) -> None:
    _load_table(cluster, table)
    cluster.run("export", table, "--output", tmp_path, "--plan-only")
    with contextlib.ExitStack() as stack:
        with _lock_path(tmp_path, fcntl.LOCK_EX):
            process = stack.enter_context(_start_writer(writer, cluster, table, tmp_path))
            _wait_until_open(process, tmp_path)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(1)
            assert not list(tmp_path.glob("part-*"))
        assert not _wait_for_error(process)


@with_each_writer
def test_late_writer_does_not_touch_the_next_export(
    cluster: LocalCluster, table: str, tmp_path: Path, writer: str
) -> None:
    _load_table(cluster, table)
    directory, next_directory = tmp_path / "first", tmp_path / "next"
    for path in (directory, next_directory):
        cluster.run("export", table, "--output", path, "--plan-only")
    with contextlib.ExitStack() as stack:
        with _lock_path(directory / "_range-0000000.jsonl", fcntl.LOCK_EX):
            process = stack.enter_context(_start_writer(writer, cluster, table, directory))
            _wait_until_blocked(process)
            (directory / "_plan.json").unlink()
            output = cluster.run("export", table, "--output", directory, expected_exit_code=2)
            assert "another export is writing" in output.stderr
            # A machine that does not share the directory's lock starts the next export.
            shutil.copy(next_directory / "_plan.json", directory)
        assert "replaced this one" in _wait_for_error(process)
    assert not (directory / "_manifest.json").exists()


def test_writers_of_an_empty_table_agree_on_its_part(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    library_path, directory = _compile_library(_PAUSE_SOURCE, tmp_path), tmp_path / "export"
    with _start_writer("cli", cluster, table, directory, LD_PRELOAD=library_path) as first:
        os.waitid(os.P_PID, first.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        with _start_writer("python", cluster, table, directory) as second:
            wait_until(lambda: second.poll() is not None or _is_blocked(second), second.poll)
            first.send_signal(signal.SIGCONT)
            assert (_wait_for_error(first), _wait_for_error(second)) == ("", "")
    cluster.run("submit", f"{table}_restored", directory)


@with_each_writer
def test_failed_sync_of_the_manifest_is_a_failure(
    cluster: LocalCluster, table: str, tmp_path: Path, writer: str
) -> None:
    _load_table(cluster, table)
    library_path, directory = _compile_library(_SYNC_FAULT_SOURCE, tmp_path), tmp_path / "export"
    error = _run_writer(writer, cluster, table, directory, LD_PRELOAD=library_path)
    assert "Input/output error" in error
    assert not (directory / "_manifest.json").exists()
    assert not _run_writer(writer, cluster, table, directory)
    assert pq.read_table(directory).num_rows == _ROWS.num_rows


def test_overwrite_keeps_the_export_of_an_unreachable_table(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    private_cluster.start(2)
    _load_table(private_cluster, "rows")
    private_cluster.run("export", "rows", "--output", tmp_path)
    paths = set(tmp_path.iterdir())
    private_cluster.kill_processes([node["pid"] for node in private_cluster.get_processes("node")])
    private_cluster.wait_for_status(lambda status: status["unreachable_shard_count"])
    options = ("--output", tmp_path, "--overwrite", "--retry-timeout=1ms")
    private_cluster.run("export", "rows", *options, expected_exit_code=3)
    assert set(tmp_path.iterdir()) == paths


def test_export_is_not_overwritten_during_its_restore(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    _load_table(cluster, table)
    cluster.run("export", table, "--output", tmp_path)
    restored_table = f"{table}_restored"
    command = [BINARY, "submit", restored_table, tmp_path, "-", "--cluster", cluster.directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        wait_until(lambda: restored_table in [t.name for t in client.list_tables()], process.poll)
        cluster.run("export", table, "--output", tmp_path, "--overwrite", expected_exit_code=2)
        process.communicate(b"id\n-1\n", TIMEOUT_SECONDS)
    assert read_export(client, restored_table).num_rows == _ROWS.num_rows + 1


@with_each_writer
def test_parts_stay_within_their_size(
    cluster: LocalCluster, table: str, tmp_path: Path, writer: str
) -> None:
    notes = ["x" * (20_000 if index % 500 == 0 else 100) for index in range(_ROWS.num_rows)]
    rows = _ROWS.append_column("note", [notes])
    _load_table(cluster, table, rows)
    assert not _run_writer(writer, cluster, table, tmp_path)
    parts = [pq.read_table(path) for path in sorted(tmp_path.glob("part-*"))]
    for part in parts:
        assert 20 * len(part) + sum(map(len, part["note"].to_pylist())) <= _PART_BYTES
    assert pa.concat_tables(parts).to_pydict() == rows.to_pydict()


@with_each_writer
def test_temporary_part_is_removed_before_its_range_is_written(
    cluster: LocalCluster, table: str, tmp_path: Path, writer: str
) -> None:
    _load_table(cluster, table)
    cluster.run("export", table, "--output", tmp_path, "--plan-only")
    plan = json.loads((tmp_path / "_plan.json").read_text())
    # A further range, which this test claims, keeps the export from being completed.
    plan["pin"]["tickets"].append(plan["pin"]["tickets"][0])
    (tmp_path / "_plan.json").write_text(json.dumps(plan))
    temporary_path = tmp_path / ".part-0000000-000000.parquet.0123abcd.tmp"
    temporary_path.touch()
    last_log = tmp_path / f"_range-{len(plan['pin']['tickets']) - 1:07}.jsonl"
    with (
        _lock_path(last_log, fcntl.LOCK_EX),
        _start_writer(writer, cluster, table, tmp_path) as process,
    ):
        _wait_until_blocked(process)
        assert not temporary_path.exists()


@with_each_writer
def test_files_without_ids_are_resumed_and_restored(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path, writer: str
) -> None:
    def remove_ids(path: Path) -> None:
        fields = json.loads(path.read_text())
        names = fields.keys() - {"id", "table_id", "export_id", "selection", "lineage"}
        path.write_text(json.dumps({name: fields[name] for name in names} | {"version": 1}))

    _load_table(cluster, table)
    cluster.run("export", table, "--output", tmp_path, "--plan-only")
    for name in ("_plan.json", "_manifest.json"):
        remove_ids(tmp_path / name)
        assert not _run_writer(writer, cluster, table, tmp_path)
    client.drop_table(table)
    cluster.run("submit", table, tmp_path)
    assert read_export(client, table).to_pydict() == _ROWS.to_pydict()


@pytest.mark.parametrize("argument", ["part_bytes", "thread_count"])
def test_zero_is_refused(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path, argument: str
) -> None:
    _load_table(cluster, table)
    with pytest.raises(buftree.InvalidInputError, match=argument):
        client.export_parquet(table, tmp_path, **{argument: 0})


def test_exports_in_partition_directories_are_checked(
    cluster: LocalCluster, client: buftree.Client, table: str, tmp_path: Path
) -> None:
    _load_table(cluster, table)
    first, second = ([f"--range=id={key}", "--output", tmp_path / f"id={key}"] for key in (1, 2))
    cluster.run("export", table, *first)
    cluster.run("export", table, *second, "--plan-only")
    restore = ("submit", f"{table}_restored", tmp_path)
    client.create_table(f"{table}_restored", _ROWS.schema, ["id"])
    assert "not a complete export" in cluster.run(*restore, expected_exit_code=2).stderr
    cluster.run("export", table, *second, "--resume")
    cluster.run(*restore)
    assert read_export(client, f"{table}_restored")["id"].to_pylist() == [1, 2]
    path = next(tmp_path.glob("id=2/part-*"))
    path.write_bytes(path.read_bytes().replace(b"parquet-cpp", b"Parquet-cpp"))
    client.drop_table(f"{table}_restored")
    assert "is damaged" in cluster.run(*restore, expected_exit_code=2).stderr


def test_restore_needs_neither_the_lock_nor_a_descriptor_per_directory(
    cluster: LocalCluster, table: str, tmp_path: Path
) -> None:
    _load_table(cluster, table, _ROWS[:1])
    cluster.run("export", table, "--output", tmp_path)
    with _lock_path(tmp_path, fcntl.LOCK_EX):
        cluster.run("submit", f"{table}_restored", tmp_path)
    # The repeated export ends the command once every directory is listed.
    arguments = ["submit", table, *[tmp_path] * 600]
    command = ["prlimit", "--nofile=512", BINARY, *arguments, "--cluster", cluster.directory]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert "would be merged" in process.stderr
    assert "Too many open files" not in process.stderr
