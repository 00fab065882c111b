"""Generates batches whose keys conflict between clients. Thread-safe."""

import collections
import dataclasses
import itertools
import threading
from collections.abc import Iterator

import numpy as np
from events import BUCKET_SIZE, KEY_COUNT, NO_LIMIT, Batch, Integers, Op

BULK_OPERATION_COUNT = 20_000

_HOT_KEY_COUNT = 200
_RECENT_KEY_COUNT = 256
_SESSIONLESS_OPERATION_COUNT = 16
_MIXED_OP_WEIGHTS = [0.45, 0.15, 0.3, 0.1]
_BULK_OP_WEIGHTS = [0.8495, 0.15, 0.0005, 0]
_UPDATE_FRACTION = 0.3  # of the inserts of even keys
_HOT_OPERATION_COUNT = 4000
_HOT_OP_WEIGHTS = [0.8, 0.19, 0.008, 0.002]
_HOT_PHASE_BATCH_COUNT = 24
_MAX_LISTED_KEY_COUNT = 16  # the limit for a batch whose record lists its keys
_QUERY_OP_WEIGHTS = [0, 0, 0.75, 0.25]
_COSTLY_OPERATION_COUNT = 3000  # more than 64 KiB of queries, so not urgent without a deadline
_COSTLY_OP_WEIGHTS = [0.02, 0.01, 0.96, 0.01]
_WIDE_RANGE_COUNT = 8
_BURST_OPERATION_COUNT = 500_000  # 100 MB of inserts, which is more than the memory of a process
_BURST_OP_WEIGHTS = ([0.9998, 0, 0.0001, 0.0001], [0, 0.9998, 0.0001, 0.0001])


class Workload:
    def __init__(self, seed: int) -> None:
        self._lock = threading.Lock()
        self._random = np.random.default_rng(seed)
        self._batch_ids = itertools.count(1)
        self._hot_keys = self._random.integers(0, KEY_COUNT, _HOT_KEY_COUNT)
        # They are odd, and updated keys are even, so no update depends on an unknown outcome.
        self._unused_sessionless_keys = 2 * self._random.permutation(KEY_COUNT // 2) + 1
        self._recent_keys = collections.deque(self._hot_keys.tolist(), _RECENT_KEY_COUNT)
        self._latest_keys = self._recent_keys.copy()  # of all clients' batches

    def generate_mixed_batch(self) -> Batch:
        """Uses hot keys, the keys of recent sessionless batches, and uniformly random keys."""
        with self._lock:
            count = int(self._random.integers(1, 60))
            choices = [
                self._random.choice(self._hot_keys, count),
                self._random.choice(self._recent_keys, count),
                self._random.integers(0, KEY_COUNT, count),
            ]
            keys = np.choose(self._random.integers(0, len(choices), count), choices)
            return self._add_range_deletion(self._generate_batch(keys, _MIXED_OP_WEIGHTS))

    def generate_small_batch(self) -> Batch:
        """Uses the keys of other batches in flight. Half of these batches have no updates."""
        with self._lock:
            count = int(self._random.choice([1, 2, 4, _MAX_LISTED_KEY_COUNT]))
            count += int(self._random.integers(0, 2))
            keys = self._random.choice(self._latest_keys, count)
            weights = _QUERY_OP_WEIGHTS if self._random.random() < 0.5 else _MIXED_OP_WEIGHTS
            return self._generate_batch(keys, weights)

    def generate_costly_batch(self) -> Batch:
        with self._lock:
            keys = self._random.integers(0, KEY_COUNT, _COSTLY_OPERATION_COUNT)
            keys[::30] = self._random.choice(self._latest_keys, len(keys[::30]))
            return self._generate_batch(keys, _COSTLY_OP_WEIGHTS)

    def generate_hot_key_batch(self) -> Batch:
        """Overwrites up to 3 keys hundreds of times between the queries that read them."""
        with self._lock:
            hot_keys = self._hot_keys[: self._random.integers(1, 4)]
            keys = self._random.choice(hot_keys, _HOT_OPERATION_COUNT)
            return self._generate_batch(keys, _HOT_OP_WEIGHTS)

    def generate_wide_range_batch(self) -> Batch:
        """Its ranges overlap, so a few nodes return more rows than their spool quota."""
        with self._lock:
            width = KEY_COUNT // 16
            start = self._random.integers(0, KEY_COUNT - 2 * width)
            keys = start + self._random.integers(0, width // 4, _WIDE_RANGE_COUNT)
            ops, limits = np.full(len(keys), Op.RANGE), np.full(len(keys), NO_LIMIT)
            limits[0] = self._random.integers(1, width // 2)
            return Batch(next(self._batch_ids), ops, keys, keys + width, limits)

    def generate_bulk_batch(self) -> Batch:
        """Covers either the whole table or a small part, so that ranges grow unevenly."""
        with self._lock:
            width = int(self._random.choice([KEY_COUNT, KEY_COUNT // 64]))
            start = self._random.integers(0, KEY_COUNT - width + 1)
            keys = start + self._random.integers(0, width, BULK_OPERATION_COUNT)
            return self._generate_batch(keys, _BULK_OP_WEIGHTS, has_updates=False)

    def generate_hot_range_batches(self) -> Iterator[Batch]:
        """Alternates between appending, fixed and moving hot ranges, without end.

        After each large batch, a small one reads and writes the current and earlier hot ranges.
        """
        hot_keys: collections.deque[int] = collections.deque(maxlen=_RECENT_KEY_COUNT)
        # The keys by which the range advances per batch, and its width.
        for step, width in itertools.cycle([(3000, 4000), (0, 4000), (1000, 16_000), (0, 300)]):
            with self._lock:
                max_start = KEY_COUNT - width - step * _HOT_PHASE_BATCH_COUNT
                start = int(self._random.integers(0, max_start))
            for index in range(_HOT_PHASE_BATCH_COUNT):
                with self._lock:
                    offsets = self._random.integers(0, width, _HOT_OPERATION_COUNT)
                    keys = start + index * step + offsets
                    hot_keys.extend(keys[:2].tolist())
                    probe_keys = np.concatenate([keys[:20], self._random.choice(hot_keys, 40)])
                    batches = [
                        self._generate_batch(keys, _HOT_OP_WEIGHTS),
                        self._add_range_deletion(
                            self._generate_batch(probe_keys, _MIXED_OP_WEIGHTS)
                        ),
                    ]
                yield from batches

    def generate_burst_batches(self) -> list[Batch]:
        """One batch inserts into a contiguous range or the whole table. The next deletes that."""
        with self._lock:
            stride = int(self._random.choice([1, KEY_COUNT // _BURST_OPERATION_COUNT]))
            start = self._random.integers(0, KEY_COUNT - stride * _BURST_OPERATION_COUNT)
            keys = start + stride * np.arange(_BURST_OPERATION_COUNT)
            return [
                self._generate_batch(keys, weights, has_updates=False)
                for weights in _BURST_OP_WEIGHTS
            ]

    def generate_sessionless_batch(self) -> Batch:
        """No two sessionless batches share a key; see unknown_outcomes.py."""
        with self._lock:
            keys, self._unused_sessionless_keys = np.split(
                self._unused_sessionless_keys, [_SESSIONLESS_OPERATION_COUNT]
            )
            self._recent_keys.extend(keys.tolist())
            return self._generate_batch(keys, _MIXED_OP_WEIGHTS)

    def generate_invalid_batch(self) -> Batch:
        batch = self.generate_mixed_batch()
        batch.ops[-1], batch.limits[-1] = Op.INSERT, NO_LIMIT
        return dataclasses.replace(batch, has_invalid_row=True)

    def generate_point_batch(self, operations: list[tuple[Op, Integers]]) -> Batch:
        """Applies each op, which is not a range, to its keys."""
        ops = np.concatenate([np.full(len(keys), op, np.int64) for op, keys in operations])
        keys = np.concatenate([keys for _, keys in operations])
        with self._lock:
            return Batch(next(self._batch_ids), ops, keys, keys + 1, np.full(len(keys), NO_LIMIT))

    def _generate_batch(
        self, keys: Integers, op_weights: list[float], has_updates: bool = True
    ) -> Batch:
        self._latest_keys.extend(keys[:: max(len(keys) // 16, 4)].tolist())
        ops = self._random.choice(len(op_weights), len(keys), p=op_weights)
        if has_updates:
            is_drawn = self._random.random(len(keys)) < _UPDATE_FRACTION
            ops[is_drawn & (keys % 2 == 0) & (ops == Op.INSERT)] = Op.UPDATE
        keys, end_keys, limits = keys.copy(), keys + 1, np.full(len(keys), NO_LIMIT)
        for index in np.flatnonzero(ops == Op.RANGE):
            keys[index], end_keys[index], limits[index] = self._generate_range(int(keys[index]))
        return Batch(next(self._batch_ids), ops, keys, end_keys, limits)

    def _add_range_deletion(self, batch: Batch) -> Batch:
        """Replaces one update of some batches. The batch must not get an unknown outcome."""
        update_indexes = np.flatnonzero(batch.ops <= Op.DELETE)
        choice = self._random.random()
        if len(update_indexes) == 0 or choice >= 0.3:
            return batch
        index = self._random.choice(update_indexes)
        key = int(batch.keys[index])
        if choice < 0.02:
            op, key, end_key = Op.EXPIRE, 0, int(self._random.integers(0, BUCKET_SIZE // 8))
        elif choice < 0.06:
            key -= key % BUCKET_SIZE
            op, end_key = Op.DELETE_RANGE, key + BUCKET_SIZE
        else:
            width = self._random.integers(-2, 4 * BUCKET_SIZE if choice < 0.08 else 50)
            op, end_key = Op.DELETE_RANGE, int(np.clip(key + width, 0, KEY_COUNT))
        batch.ops[index], batch.keys[index], batch.end_keys[index] = op, key, end_key
        return batch

    def _generate_range(self, key: int) -> tuple[int, int, int]:
        limit = int(self._random.integers(0, 40))
        offset = int(self._random.integers(0, 30))
        bucket_start = key - key % BUCKET_SIZE
        ranges = [
            (0.45, (key - offset, key + 30, NO_LIMIT)),
            (0.30, (key - offset, key + 2 * BUCKET_SIZE, limit)),
            (0.10, (bucket_start, bucket_start + BUCKET_SIZE, limit)),
            (0.03, (bucket_start, bucket_start + BUCKET_SIZE, NO_LIMIT)),
            (0.07, (key, key + KEY_COUNT // 8, limit)),
            (0.03, (key, key - offset, NO_LIMIT)),
            (0.02, (0, KEY_COUNT, limit)),
        ]
        index = self._random.choice(len(ranges), p=[weight for weight, _ in ranges])
        start, end, limit = ranges[index][1]
        return max(start, 0), min(max(end, 0), KEY_COUNT), limit
