"""The history: everything that clients sent and received, as an append-only file of events.

A key is an integer below KEY_COUNT, in the table's key order. A version identifies the insert that
wrote a record; in Records, its bits from LABEL_SHIFT on are the label of a later update.
Times are `time.monotonic()` of the one process that runs all clients.
"""

import enum
import os
import pickle
import weakref
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
from table_change_events import TableChangeEvent

Integers = npt.NDArray[np.int64]

KEY_COUNT = 1 << 21
BUCKET_SIZE = 1024  # the keys that share their first column
OP_INDEX_BITS = 20
LABEL_SHIFT = 44
ABSENT = 0  # the version of a key without a record
NO_LIMIT = -1


class Op(enum.IntEnum):
    INSERT = 0
    DELETE = 1
    LOOKUP = 2
    RANGE = 3
    DELETE_RANGE = 4
    EXPIRE = 5  # of the keys whose offset in their bucket is below the end key
    UPDATE = 6  # assigns the column `label`


class Outcome(enum.Enum):
    ACKNOWLEDGED = "acknowledged"
    REFUSED = "refused"
    INVALID = "invalid"
    TRUNCATED = "truncated"  # the client sent no commit marker
    UNKNOWN = "unknown"


@dataclass(frozen=True)
class Batch:
    """Row `i` is `ops[i]` on the keys from `keys[i]` up to, but excluding, `end_keys[i]`."""

    batch_id: int  # positive
    ops: Integers
    keys: Integers
    end_keys: Integers
    limits: Integers
    session: str | None = None
    counter: int = 0
    has_invalid_row: bool = False
    is_unauthorized: bool = False  # has updates, and is sent without a read-write token
    # Has a superseded attempt or a saved batch's counter, or follows an invalid batch.
    violates_session: bool = False

    @property
    def query_indexes(self) -> Integers:
        return np.flatnonzero((self.ops == Op.LOOKUP) | (self.ops == Op.RANGE))

    @property
    def has_queries(self) -> bool:
        return len(self.query_indexes) > 0

    @property
    def labels(self) -> Integers:
        """The label that each row assigns. It is positive for updates, and 0 for all other rows."""
        labels = 1 + (self.batch_id * 7919 + np.arange(len(self.ops))) % 500_009
        return np.where(self.ops == Op.UPDATE, labels, 0)

    @property
    def versions(self) -> Integers:
        """The version that each row writes. It is ABSENT for all rows but inserts."""
        versions = (self.batch_id << OP_INDEX_BITS) + np.arange(len(self.ops))
        return np.where(self.ops == Op.INSERT, versions, ABSENT)


@dataclass(frozen=True)
class Submission:
    """One try to commit a batch."""

    batch_id: int
    started_at: float
    finished_at: float
    outcome: Outcome
    sequence: int = 0
    operation_count: int = 0
    message: str = ""


@dataclass(frozen=True)
class SessionOpened:
    """Follows the Submission events of all earlier attempts of the session."""

    session: str
    next_counter: int


@dataclass(frozen=True)
class Records:
    keys: Integers
    versions: Integers
    corrupt_count: int = 0  # records whose payload is not that of their version


@dataclass(frozen=True)
class Result:
    client: str
    sequence: int
    op_indexes: Integers
    records: Records


@dataclass(frozen=True)
class Export:
    client: str
    started_at: float
    requested_sequence: int | None
    sequence: int
    records: Records
    declared_row_count: int | None = None
    key: int = 0
    end_key: int = KEY_COUNT


@dataclass(frozen=True)
class Cancellation:
    """The result need not arrive. If it does, it must be complete and correct."""

    sequence: int


@dataclass(frozen=True)
class Anomaly:
    """A violation that needs no model, such as a hang or the manifest of a failed export."""

    message: str


@dataclass(frozen=True)
class Note:
    """A fault or a permitted error. The checker only counts these, by `kind`."""

    time: float
    kind: str
    message: str


Event = (
    Batch
    | Submission
    | SessionOpened
    | Result
    | Export
    | Cancellation
    | Anomaly
    | Note
    | TableChangeEvent
)


class HistoryWriter:
    """Thread-safe, because each event is one write with O_APPEND."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)
        weakref.finalize(self, os.close, self._descriptor)

    def append_event(self, event: Event) -> None:
        data = pickle.dumps(event, protocol=pickle.HIGHEST_PROTOCOL)
        if os.write(self._descriptor, data) != len(data):
            raise OSError(f"short write of {len(data)} bytes to the history")


def read_history(path: Path) -> Iterator[Event]:
    with path.open("rb") as file:
        while file.peek(1):
            yield pickle.load(file)
