"""The copy of a striped range may end a full segment with a record of the largest size."""

import pyarrow as pa
from local_cluster import MIB, NO_TAKEOVER_OPTION
from model import read_export

import buftree

_KEY_BYTES = 8
_BATCH_ROW_COUNT = 50_000
_MAX_ROW_COUNT = 3_000_000


def test_range_with_records_of_the_largest_size_is_striped(private_cluster):
    # With this much memory, segments have the largest size.
    # A takeover resets the traffic counts, and no range is striped while a node is down.
    private_cluster.start(4, "--memory", "512MiB", NO_TAKEOVER_OPTION, "--node-timeout=1h")
    # Packed, each of the first seven is one byte short of a chunk of the copy.
    record_sizes = [MIB - 27] * 7 + [MIB]
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("blobs", pa.schema({"id": pa.int64(), "data": pa.binary()}), ["id"])
        values = [b"x" * (size - _KEY_BYTES) for size in record_sizes]
        client.submit("blobs", pa.table({"id": range(len(values)), "data": values}))
        row_count = len(values)
        while not client.get_status()["hot_ranges"]:
            assert row_count < _MAX_ROW_COUNT
            ids = range(row_count, row_count + _BATCH_ROW_COUNT)
            client.submit("blobs", pa.table({"id": ids, "data": [b"x" * 100] * len(ids)}))
            row_count += len(ids)
        private_cluster.wait_for_status(
            lambda status: status["hot_ranges"][0]["state"] == "striped"
        )
        records = read_export(client, "blobs")
    assert records.num_rows == row_count
    assert records["data"][: len(values)].to_pylist() == values
