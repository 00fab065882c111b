"""Applies batches one at a time, and pairs each read with the state that it must see."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from events import (
    ABSENT,
    BUCKET_SIZE,
    KEY_COUNT,
    LABEL_SHIFT,
    NO_LIMIT,
    Batch,
    Export,
    Integers,
    Op,
    Records,
    Result,
)

# Most ranges reach their limit within this many keys.
_SHORT_SCAN_KEY_COUNT = 4096


@dataclass(frozen=True)
class Read:
    """The records that a client received for one query or export."""

    source: Result | Export
    op_index: int
    key: int
    end_key: int
    limit: int
    records: Records

    def describe(self) -> str:
        origin = f"at sequence {self.source.sequence}, read by {self.source.client}"
        if isinstance(self.source, Export):
            return f"the export {origin}"
        bounds = f"keys [{self.key}, {self.end_key}), limit {self.limit}"
        return f"op_index {self.op_index} ({bounds}) {origin}"


class SequentialModel:
    def __init__(self) -> None:
        self.versions = np.full(KEY_COUNT, ABSENT, np.int64)
        # Unspecified for a key without a record.
        self._labels = np.zeros(KEY_COUNT, np.int64)
        self.write_sequences = np.zeros(KEY_COUNT, np.int64)

    def get_labelled_versions(self, keys: Integers) -> Integers:
        """Returns the versions as Records has them. Every key must have a record."""
        return self.versions[keys] + (self._labels[keys] << LABEL_SHIFT)

    def find_keys(self, read: Read) -> Integers:
        """Returns the keys that `read` must return in the current state."""
        versions = self.versions[read.key : read.end_key]
        if read.limit == NO_LIMIT:
            return np.flatnonzero(versions != ABSENT) + read.key
        offsets = np.flatnonzero(versions[:_SHORT_SCAN_KEY_COUNT] != ABSENT)
        if len(offsets) < read.limit:
            offsets = np.flatnonzero(versions != ABSENT)
        return offsets[: read.limit] + read.key

    def replay(
        self, batches: Mapping[int, Batch], results: Sequence[Result], exports: Sequence[Export]
    ) -> Iterator[Read]:
        """Yields each read while the model has the state at that read's position.

        `batches` maps sequence numbers to the saved batches.
        """
        results_by_sequence = defaultdict(list)
        for result in results:
            results_by_sequence[result.sequence].append(result)
        exports_by_sequence = defaultdict(list)
        for export in exports:
            exports_by_sequence[export.sequence].append(export)

        for sequence in sorted(batches.keys() | exports_by_sequence.keys()):
            if sequence in batches:
                yield from self._apply_batch(
                    sequence, batches[sequence], results_by_sequence[sequence]
                )
            for export in exports_by_sequence[sequence]:
                yield Read(export, 0, export.key, export.end_key, NO_LIMIT, export.records)

    def _apply_batch(self, sequence: int, batch: Batch, results: list[Result]) -> Iterator[Read]:
        versions, labels = batch.versions, batch.labels
        is_update = batch.ops == Op.UPDATE
        start = 0
        for index in [*np.flatnonzero((batch.ops >= Op.LOOKUP) & ~is_update), len(batch.ops)]:
            keys, is_write = batch.keys[start:index], ~is_update[start:index]
            # Of repeated keys, NumPy assigns the last.
            self.versions[keys[is_write]] = versions[start:index][is_write]
            self._labels[keys] = labels[start:index]
            self.write_sequences[keys] = sequence
            start = index + 1
            if index == len(batch.ops):
                return
            if batch.ops[index] < Op.DELETE_RANGE:
                yield from (_select_read(batch, index, result) for result in results)
                continue
            period = BUCKET_SIZE if batch.ops[index] == Op.EXPIRE else KEY_COUNT
            offsets = slice(batch.keys[index], batch.end_keys[index])
            self.versions.reshape(-1, period)[:, offsets] = ABSENT
            self.write_sequences.reshape(-1, period)[:, offsets] = sequence


def _select_read(batch: Batch, op_index: int, result: Result) -> Read:
    rows = slice(*result.op_indexes.searchsorted([op_index, op_index + 1]))
    records = Records(result.records.keys[rows], result.records.versions[rows])
    key, end_key = int(batch.keys[op_index]), int(batch.end_keys[op_index])
    return Read(result, op_index, key, end_key, int(batch.limits[op_index]), records)
