"""The state that all clients of one load share."""

import contextlib
import dataclasses
import heapq
import random
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

from events import Anomaly, Batch, HistoryWriter, Note, Outcome, Result, Submission
from workload import Workload

import buftree

# Short, so that clients see refusals and unknown outcomes instead of retrying through every fault.
RETRY_TIMEOUT_SECONDS = 3
RETRY_DELAY_SECONDS = 0.2

_LATE_RESULT_PROBABILITY = 0.05
_MAX_RESULT_DELAY_SECONDS = 15
_MAX_RESULTS_PER_STREAM = 2048
_MAX_RESULT_LAG = 300  # in sequence numbers

_Value = TypeVar("_Value")


class ClientContext:
    """Thread-safe."""

    def __init__(
        self, addresses: list[str], directory: Path, seed: int, clients_directory: Path | None
    ) -> None:
        """`clients_directory` has the credentials `writer` and `reader` of a secure cluster."""
        self.addresses = addresses
        self.credentials = clients_directory / "writer" if clients_directory else None
        self.directory = directory
        self.history_path = directory / "history.pickle"
        self.history = HistoryWriter(self.history_path)
        self.workload = Workload(seed)
        self.random = random.Random(seed)
        # Clients start no new batch or export, but finish their retries.
        self.stopping = threading.Event()
        # Clients return as soon as they can.
        self.aborted = threading.Event()
        # What is in progress: "striping", "unstriping", "burst", "drain" or "export".
        self.activities: set[str] = set()
        # Above this many unread results, the Flight clients submit less often.
        self.max_pending_results = sys.maxsize
        self.max_sequence = 0
        self.max_result_sequence = 0
        self.outcome_counts: Counter[Outcome] = Counter()
        self._lock = threading.Lock()
        self._pending_results: list[tuple[float, int]] = []  # a heap of (due time, sequence)

    def connect(self) -> buftree.Client:
        return buftree.connect(
            self.shuffle_addresses(),
            retry_timeout=RETRY_TIMEOUT_SECONDS,
            credentials=self.credentials,
        )

    def call_until_success(
        self, function: Callable[..., _Value], /, *arguments: Any, **options: Any
    ) -> _Value:
        """Raises only an `InvalidInputError`, or any error once the load is aborted."""
        while True:
            try:
                return function(*arguments, **options)
            except buftree.BuftreeError as error:
                if isinstance(error, buftree.InvalidInputError) or self.aborted.is_set():
                    raise
                self.record_note(f"calls repeated after {type(error).__name__}", error)
                self.aborted.wait(RETRY_DELAY_SECONDS)

    @contextlib.contextmanager
    def announce_activity(self, name: str) -> Iterator[None]:
        self.activities.add(name)
        try:
            yield
        finally:
            self.activities.discard(name)

    def shuffle_addresses(self) -> list[str]:
        return self.random.sample(self.addresses, len(self.addresses))

    def wait_for_results(self, min_seconds: float) -> bool:
        """Waits while results lag, so that the volume adapts to the speed of the cluster.

        Returns False if the load is stopping.
        """
        while not self.stopping.wait(min_seconds):
            if self.max_sequence - self.max_result_sequence <= _MAX_RESULT_LAG:
                return True
        return False

    def get_submission_interval(self) -> float:
        return 0.05 if len(self._pending_results) <= self.max_pending_results else 0.5

    def record_batch(self, batch: Batch, session: str | None = None, counter: int = 0) -> Batch:
        batch = dataclasses.replace(batch, session=session, counter=counter)
        self.history.append_event(batch)
        return batch

    def record_acknowledgement(
        self, batch: Batch, started_at: float, sequence: int, operation_count: int
    ) -> None:
        outcome, now = Outcome.ACKNOWLEDGED, time.monotonic()
        self._record_submission(
            Submission(batch.batch_id, started_at, now, outcome, sequence, operation_count)
        )

    def record_failure(
        self, batch: Batch, started_at: float, outcome: Outcome, message: str
    ) -> None:
        self._record_submission(
            Submission(batch.batch_id, started_at, time.monotonic(), outcome, message=message)
        )

    def record_result(self, result: Result) -> None:
        self.history.append_event(result)
        with self._lock:
            self.max_result_sequence = max(self.max_result_sequence, result.sequence)

    def record_anomaly(self, message: str) -> None:
        self.history.append_event(Anomaly(message))

    def record_note(self, kind: str, message: object = "") -> None:
        self.history.append_event(Note(time.monotonic(), kind, str(message)))

    def schedule_result(self, sequence: int) -> None:
        """Asks the result readers to read and confirm the result, sometimes much later."""
        due_time = time.monotonic()
        if self.random.random() < _LATE_RESULT_PROBABILITY:
            due_time += self.random.uniform(0, _MAX_RESULT_DELAY_SECONDS)
        with self._lock:
            heapq.heappush(self._pending_results, (due_time, sequence))

    def take_due_results(self) -> list[int]:
        now = float("inf") if self.stopping.is_set() else time.monotonic()
        sequences: list[int] = []
        with self._lock:
            heap = self._pending_results
            while heap and heap[0][0] <= now and len(sequences) < _MAX_RESULTS_PER_STREAM:
                sequences.append(heapq.heappop(heap)[1])
        return sequences

    def _record_submission(self, submission: Submission) -> None:
        self.history.append_event(submission)
        with self._lock:
            self.max_sequence = max(self.max_sequence, submission.sequence)
            self.outcome_counts[submission.outcome] += 1
