"""Clients that run `buftree submit` and `buftree export`, and kill some of these processes."""

import hashlib
import itertools
import json
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from client_context import RETRY_DELAY_SECONDS, ClientContext
from events import Batch, Export, Outcome
from table_format import (
    KEY_COLUMNS,
    TABLE,
    UPDATE_COLUMNS,
    concatenate_records,
    decode_records,
    decode_result,
    encode_batch,
)

EXIT_REFUSED = 3

_OUTCOMES = {0: Outcome.ACKNOWLEDGED, 2: Outcome.INVALID, EXIT_REFUSED: Outcome.REFUSED}
_PERMITTED_EXIT_CODES = {0, 1, 2, 3, 4, -signal.SIGKILL}
_KILL_PROBABILITY = 0.4
_EXPORT_INTERVAL_SECONDS = 6
_BURST_INTERVAL_SECONDS = 12
_EXPORT_WRITER_COUNT = 2


def _read_key_bounds(path: Path) -> list[list[str] | None]:
    """Returns the first and last key of a Parquet part, in the format of the manifest."""
    keys = pq.ParquetFile(path).read(KEY_COLUMNS)
    if len(keys) == 0:
        return [None, None]
    return [[str(keys[name][index].as_py()) for name in KEY_COLUMNS] for index in (0, -1)]


class CommandLineClient:
    def __init__(self, context: ClientContext, name: str, binary: Path) -> None:
        self._context = context
        self._name = name
        self._binary = binary

    def run_submissions(self) -> None:
        context, workload = self._context, self._context.workload
        for index in itertools.count():
            batches = [workload.generate_mixed_batch() for _ in range(5)]
            batches.insert(context.random.randrange(5), workload.generate_bulk_batch())
            self.submit_files(f"{self._name}-{index}", batches, max_kill_delay=0.4)
            if not context.wait_for_results(0.7):
                return

    def run_exports(self) -> None:
        context = self._context
        while not context.stopping.wait(context.random.uniform(0, 2 * _EXPORT_INTERVAL_SECONDS)):
            self.export_table(max_kill_delay=1.5)

    def run_bursts(self) -> None:
        context = self._context
        for index in itertools.count():
            for number, batch in enumerate(context.workload.generate_burst_batches()):
                if not context.wait_for_results(context.random.uniform(1, _BURST_INTERVAL_SECONDS)):
                    return
                with context.announce_activity("burst"):
                    self.submit_files(f"{self._name}-{index}-{number}", [batch], max_kill_delay=3)
                context.record_note("bursts")

    def run_shared_exports(self) -> None:
        context = self._context
        while not context.stopping.wait(context.random.uniform(0, _EXPORT_INTERVAL_SECONDS)):
            self._export_with_several_writers()

    def _export_with_several_writers(self) -> None:
        """The writers are killed at random, and resume until each has exited with 0."""
        context = self._context
        directory = context.directory / f"{self._name}-export"
        manifest_path = directory / "_manifest.json"
        command = ["export", TABLE, "--output", str(directory), "--part-size=2MiB", "--threads=2"]

        def repeat_until_success(option: str, max_kill_delay: float | None = 1) -> None:
            while not context.aborted.is_set():
                process = self.run_command([*command, option], max_kill_delay)
                if process.returncode == 0:
                    if option == "--resume" and not manifest_path.exists():
                        context.record_anomaly("export exited with 0; no manifest")
                    return
                context.record_note("exports resumed", process.stderr)
                context.stopping.wait(context.random.uniform(0, 2))
                time.sleep(RETRY_DELAY_SECONDS)

        started_at = time.monotonic()
        options = ["--resume"] * _EXPORT_WRITER_COUNT
        planned_sequence = None
        if context.random.random() < 0.5:
            repeat_until_success("--plan-only", max_kill_delay=None)
            planned_sequence = json.loads((directory / "_plan.json").read_text())["pin"]["sequence"]
            options = [f"--share={index + 1}/{len(options)}" for index in range(len(options))]
            # The layout may change between the pin and the first read.
            context.stopping.wait(context.random.uniform(0, _EXPORT_INTERVAL_SECONDS))
        with context.announce_activity("export"), ThreadPoolExecutor() as executor:
            list(executor.map(repeat_until_success, options))
        if planned_sequence is not None:
            repeat_until_success("--resume")
        if manifest_path.exists():
            export = self.read_export(manifest_path, started_at)
            if planned_sequence not in (None, export.sequence):
                message = f"the export planned at {planned_sequence} is at {export.sequence}"
                context.record_anomaly(message)
            context.history.append_event(export)
            context.record_note("exports with several writers")
        shutil.rmtree(directory, ignore_errors=True)

    def submit_files(
        self, session: str, batches: list[Batch], max_kill_delay: float | None = None
    ) -> int:
        """Repeats the command until all is saved, or the rest is certainly refused.

        Returns the last exit code.
        """
        context = self._context
        directory = context.directory / session
        results_directory = directory / "results"
        directory.mkdir()
        files = {}
        for counter, batch in enumerate(batches):
            path = directory / f"{counter}.parquet"
            pq.write_table(encode_batch(batch), path)
            files[str(path)] = context.record_batch(batch, session, counter)

        options = ["--session", session, "--results", str(results_directory), "--json"]
        options += ["--update-columns", ",".join(UPDATE_COLUMNS)]
        was_unknown = False
        while True:
            started_at = time.monotonic()
            process = self.run_command(["submit", TABLE, *files, *options], max_kill_delay)
            outcome = _OUTCOMES.get(process.returncode, Outcome.UNKNOWN)
            unread_sequences = self._record_submissions(process, files, started_at, outcome)
            for path in results_directory.glob("[0-9]*.parquet"):
                table = pq.read_table(path)
                context.record_result(decode_result(self._name, int(path.stem), table))
                unread_sequences.discard(int(path.stem))
            was_unknown |= outcome == Outcome.UNKNOWN
            is_final = outcome in (Outcome.ACKNOWLEDGED, Outcome.INVALID) or not was_unknown
            if is_final or context.aborted.wait(RETRY_DELAY_SECONDS):
                break
        if outcome in (Outcome.REFUSED, Outcome.INVALID):
            for sequence in unread_sequences:
                context.schedule_result(sequence)
        shutil.rmtree(directory)
        return process.returncode

    def export_table(self, max_kill_delay: float | None = None) -> int:
        """Returns the exit code."""
        context = self._context
        directory = context.directory / f"{self._name}-export"
        manifest_path = directory / "_manifest.json"
        started_at = time.monotonic()
        process = self.run_command(["export", TABLE, "--output", str(directory)], max_kill_delay)
        exit_code = process.returncode
        if exit_code >= 0 and manifest_path.exists() != (exit_code == 0):
            message = f"export exited with {exit_code}; manifest exists: {manifest_path.exists()}"
            context.record_anomaly(message)
        if manifest_path.exists():
            context.history.append_event(self.read_export(manifest_path, started_at))
        elif exit_code > 0:
            context.record_note("exports failed", process.stderr)
        shutil.rmtree(directory, ignore_errors=True)
        return exit_code

    def read_export(self, manifest_path: Path, started_at: float) -> Export:
        manifest = json.loads(manifest_path.read_text())
        paths = sorted(manifest_path.parent.glob("*.parquet"))
        if [path.name for path in paths] != [part["file"] for part in manifest["parts"]]:
            self._context.record_anomaly(f"{manifest} does not list {paths}")
        for path, part in zip(paths, manifest["parts"], strict=False):
            data = path.read_bytes()
            expected = (
                hashlib.sha256(data).hexdigest(),
                len(data),
                pq.read_metadata(path).num_rows,
            )
            if (part["sha256"], part["byte_count"], part["row_count"]) != expected:
                self._context.record_anomaly(f"{part} does not match {expected}")
            if [part["first_key"], part["last_key"]] != (bounds := _read_key_bounds(path)):
                self._context.record_anomaly(f"{part} does not have the key bounds {bounds}")
        parts = [
            decode_records(pa.table(part))
            for path in paths
            for part in pq.ParquetFile(path).iter_batches()
        ]
        records, row_count = concatenate_records(parts), manifest["row_count"]
        return Export(self._name, started_at, None, manifest["sequence"], records, row_count)

    def _record_submissions(
        self,
        process: subprocess.CompletedProcess[str],
        files: dict[str, Batch],
        started_at: float,
        outcome: Outcome,
    ) -> set[int]:
        """Returns the sequence numbers of the acknowledged batches with queries."""
        context = self._context
        query_sequences = set()
        unacknowledged = dict(files)
        for line in process.stdout.splitlines():
            reply = json.loads(line)
            if "sequence" in reply:
                batch = unacknowledged.pop(reply["file"])
                sequence, operation_count = reply["sequence"], reply["operations"]
                context.record_acknowledgement(batch, started_at, sequence, operation_count)
                if batch.has_queries:
                    query_sequences.add(sequence)
        saved_count = len(files) - len(unacknowledged)
        if process.returncode >= 0 and list(unacknowledged) != list(files)[saved_count:]:
            context.record_anomaly(f"submit saved a file after one that failed: {process.stdout}")
        for path, batch in unacknowledged.items():
            if outcome == Outcome.ACKNOWLEDGED:
                context.record_anomaly(f"submit exited with 0, but omitted {path}")
            else:
                context.record_failure(batch, started_at, outcome, process.stderr)
        return query_sequences

    def run_command(
        self, arguments: list[str], max_kill_delay: float | None
    ) -> subprocess.CompletedProcess[str]:
        context = self._context
        kill_time = float("inf")
        if max_kill_delay is not None and context.random.random() < _KILL_PROBABILITY:
            kill_time = time.monotonic() + context.random.uniform(0, max_kill_delay)
        command = [
            str(self._binary),
            *arguments,
            "--cluster",
            ",".join(context.shuffle_addresses()),
        ]
        if context.credentials:
            command += ["--credentials", str(context.credentials)]
        with subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            while True:
                try:
                    stdout, stderr = process.communicate(timeout=0.02)
                    break
                except subprocess.TimeoutExpired:
                    if time.monotonic() > kill_time or context.aborted.is_set():
                        process.kill()
        if process.returncode == -signal.SIGKILL:
            context.record_note(f"{arguments[0]} commands killed")
        if process.returncode not in _PERMITTED_EXIT_CODES:
            message = f"{arguments[0]} exited with {process.returncode}: {stderr[-2000:]}"
            context.record_anomaly(message)
        return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)
