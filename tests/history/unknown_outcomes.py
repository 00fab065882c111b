"""Finds a sequence number, or none, for each batch whose outcome no client learned.

The answer is only a proposal. The checker replays the whole history with it and compares every
read, so an error here can reject a correct history but cannot accept an incorrect one.

The workload never lets two such batches write the same key, so they are resolved independently. A
read at sequence number `p` of a key that a known batch last wrote at `w` shows whether the unknown
batch lies in the interval (w, p].
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from events import ABSENT, NO_LIMIT, Batch, Export, Integers, Op, Result
from sequential_model import Read, SequentialModel


@dataclass
class UnknownBatch:
    batch: Batch
    min_sequence: int
    is_observed: bool = False
    excluded_intervals: set[tuple[int, int]] = field(default_factory=set)  # inclusive


def resolve_unknown_batches(
    unknown_batches: Sequence[UnknownBatch],
    saved_batches: Mapping[int, Batch],
    results: Sequence[Result],
    exports: Sequence[Export],
) -> dict[int, Batch]:
    """Returns the unknown batches that some read observed, by their proposed sequence number."""
    if not unknown_batches:
        return {}
    _collect_constraints(unknown_batches, saved_batches, results, exports)
    observed = [unknown for unknown in unknown_batches if unknown.is_observed]
    assigned: dict[int, UnknownBatch] = {}

    def assign_sequence(unknown: UnknownBatch, visited: set[int]) -> bool:
        """One augmenting path of a bipartite matching between batches and sequence numbers."""
        for sequence in _list_candidates(unknown, saved_batches, len(observed)):
            if sequence not in visited:
                visited.add(sequence)
                if sequence not in assigned or assign_sequence(assigned[sequence], visited):
                    assigned[sequence] = unknown
                    return True
        return False

    for unknown in observed:
        assign_sequence(unknown, set())
    return {sequence: unknown.batch for sequence, unknown in assigned.items()}


_AFTER_ALL_SEQUENCES = 1 << 63


def _list_candidates(
    unknown: UnknownBatch, saved_batches: Mapping[int, Batch], max_count: int
) -> list[int]:
    candidates: list[int] = []
    sequence = unknown.min_sequence
    for first, last in sorted(unknown.excluded_intervals):
        while sequence < first and len(candidates) < max_count:
            if sequence not in saved_batches:
                candidates.append(sequence)
            sequence += 1
        sequence = max(sequence, last + 1)
    return candidates


def _collect_constraints(
    unknown_batches: Sequence[UnknownBatch],
    saved_batches: Mapping[int, Batch],
    results: Sequence[Result],
    exports: Sequence[Export],
) -> None:
    writes: dict[int, tuple[UnknownBatch, int]] = {}
    for unknown in unknown_batches:
        batch = unknown.batch
        is_write = batch.ops <= Op.DELETE
        for key, version in zip(batch.keys[is_write], batch.versions[is_write], strict=True):
            writes[int(key)] = (unknown, int(version))
    written_keys = np.array(sorted(writes), np.int64)

    model = SequentialModel()
    for read in model.replay(saved_batches, results, exports):
        keys = written_keys[slice(*written_keys.searchsorted([read.key, _find_end_key(read)]))]
        if len(keys) == 0:
            continue
        for key, received in zip(keys.tolist(), _find_versions(read, keys).tolist(), strict=True):
            unknown, written = writes[key]
            if written == model.versions[key]:
                continue
            first, last = int(model.write_sequences[key]) + 1, read.source.sequence
            if received == written:
                unknown.is_observed = True
                unknown.min_sequence = max(unknown.min_sequence, first)
                unknown.excluded_intervals.add((last + 1, _AFTER_ALL_SEQUENCES))
            else:
                unknown.excluded_intervals.add((first, last))


def _find_end_key(read: Read) -> int:
    """A range that reached its limit says nothing about the keys after its last record."""
    keys = read.records.keys
    if read.limit == NO_LIMIT or len(keys) < read.limit:
        return read.end_key
    return int(keys[-1]) + 1 if len(keys) else read.key


def _find_versions(read: Read, keys: Integers) -> Integers:
    records = read.records
    if len(records.keys) == 0:
        return np.full(len(keys), ABSENT, np.int64)
    indexes = records.keys.searchsorted(keys).clip(max=len(records.keys) - 1)
    return np.where(records.keys[indexes] == keys, records.versions[indexes], ABSENT)
