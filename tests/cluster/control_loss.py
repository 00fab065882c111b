"""A load during which the control log is lost, and the check of the table after the recovery."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import bulk_data
import numpy as np
import pyarrow as pa
import pytest
from bulk_data import assert_records_equal, create_records
from local_cluster import wait_until
from model import read_export

import buftree

_TABLE = "records"
_SESSION = "writer"


def _get_ids(counter: int) -> np.ndarray:
    """Returns ids that no other batch has, spread over the whole key space."""
    return (np.arange(40_000 if counter % 10 == 9 else 2000) << 32) + counter


def _create_batch(counter: int) -> pa.Table:
    """Inserts its own ids, and deletes half of its predecessor's."""
    inserts = pa.table(create_records(_get_ids(counter)))
    parts = [inserts.append_column("op", pa.repeat("insert", inserts.num_rows))]
    if counter > 0:
        parts.append(bulk_data.create_key_batch("delete", _get_ids(counter - 1)[::2]))
    return pa.concat_tables(parts, promote_options="default")


def _get_expected_ids(batch_count: int) -> np.ndarray:
    halves = [_get_ids(counter)[1::2] for counter in range(batch_count - 1)]
    return np.sort(np.concatenate([*halves, _get_ids(batch_count - 1)]))


@dataclass
class _Load:
    """Batch `counter` has sequence number `counter + 1`."""

    submitted_count: int = 0
    acknowledged_count: int = 0
    is_stopped: threading.Event = field(default_factory=threading.Event)

    def generate_batches(self) -> Iterator[pa.Table]:
        while not self.is_stopped.is_set():
            self.submitted_count += 1
            yield _create_batch(self.submitted_count - 1)

    def record_acknowledgement(self, acknowledgement: buftree.Acknowledgement) -> None:
        self.acknowledged_count += 1
        assert acknowledgement.sequence == self.acknowledged_count


def lose_etcd_under_load(client: buftree.Client, lose_etcd: Callable[[], None]) -> range:
    """Returns the values that `complete_sequence` may have."""
    bulk_data.create_table(client, _TABLE)
    session = client.open_session(_SESSION)
    load = _Load()
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(
            session.submit_many,
            _TABLE,
            load.generate_batches(),
            on_acknowledgement=load.record_acknowledgement,
            max_in_flight=3,
        )
        try:
            wait_until(lambda: load.acknowledged_count >= 15 or writer.done(), lambda: load)
            assert not writer.done(), writer.result()
            lose_etcd()
            with pytest.raises((buftree.UnknownOutcomeError, buftree.RefusedError)):
                writer.result()
        finally:
            load.is_stopped.set()
    return range(load.acknowledged_count, load.submitted_count + 1)


def check_recovered_table(
    client: buftree.Client, recovery: dict[str, int], possible_sequences: range
) -> None:
    batch_count = recovery["complete_sequence"]
    assert batch_count in possible_sequences
    assert recovery["next_sequence"] > possible_sequences.stop
    assert_records_equal(read_export(client, _TABLE), _get_expected_ids(batch_count))
    with pytest.raises(buftree.UnknownOutcomeError):
        client.open_session(_SESSION, resume=True)
    assert client.submit(_TABLE, _create_batch(batch_count)).sequence == recovery["next_sequence"]
    assert_records_equal(read_export(client, _TABLE), _get_expected_ids(batch_count + 1))
