"""`purge`, checked by searching every file of the cluster for the removed values."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import NO_TAKEOVER_OPTION
from model import read_export
from plain_flight import PlainClient

import buftree

_SCHEMA = pa.schema({"id": pa.int64(), "data": pa.binary()})
_ROW_COUNT = 20_000
_SECRET_IDS = [0, 1, 7000, 7001, _ROW_COUNT - 1]


def _find_files(directory: Path, secrets: list[bytes]) -> set[str]:
    """Compression does not change a long random string."""
    names = set()
    for path in filter(Path.is_file, directory.rglob("*")):
        try:
            contents = path.read_bytes()
        except FileNotFoundError:
            continue
        if any(secret[100:140] in contents for secret in secrets):
            names.add(str(path.relative_to(directory)))
    return names


def _load_secrets(client: buftree.Client) -> list[bytes]:
    """The table `events` is between two others, with which it shares extents and log files."""
    generator = random.Random(1)
    secrets = [generator.randbytes(300) for _ in _SECRET_IDS]
    for table in ("before", "events", "after"):
        client.create_table(table, _SCHEMA, ["id"])
        values = [generator.randbytes(30) for _ in range(_ROW_COUNT)]
        client.submit(table, pa.table({"id": range(_ROW_COUNT), "data": values}))
    client.submit("events", pa.table({"id": _SECRET_IDS, "data": secrets}))
    return secrets


def _remove_secrets(client: buftree.Client) -> None:
    rows = [
        {"op": "expire", "id": None, "end_id": 1, "data": None},
        {"op": "delete", "id": 1},
        {"op": "insert", "id": 7000, "data": b"replaced"},
        {"op": "update", "id": 7001, "data": b"updated"},
        {"op": "delete_range", "id": _ROW_COUNT - 1},
    ]
    client.submit("events", pa.Table.from_pylist(rows), update_columns=["data"])


def test_no_file_has_a_removed_value_although_other_batches_continue(private_cluster):
    private_cluster.start(3)
    with buftree.connect(private_cluster.directory) as client, ThreadPoolExecutor() as executor:
        secrets = _load_secrets(client)
        _remove_secrets(client)
        expected = {table: read_export(client, table) for table in ("events", "after")}
        assert _find_files(private_cluster.directory, secrets)

        purge = executor.submit(private_cluster.run, "purge", "events")
        while not purge.done():
            client.execute("before", pa.table({"op": ["insert", "lookup"], "id": [1, 1]}))
        assert purge.result().stdout == "Purged events\n"
        assert _find_files(private_cluster.directory, secrets) == set()
        for table, records in expected.items():
            assert read_export(client, table).equals(records)


def test_pins_and_down_nodes_are_named_and_the_purge_completes_without_them(private_cluster):
    private_cluster.start(3, "--history-retention=1s", "--repair-delay=1h")
    with buftree.connect(private_cluster.directory) as client:
        secrets = _load_secrets(client)
        client.create_snapshot("events", "monday")
        sequence = client.submit("events", pa.table({"op": ["lookup"], "id": [1]})).sequence
        _remove_secrets(client)
        with pytest.raises(buftree.RefusedError, match=f"sequence {sequence}; snapshot 'monday'$"):
            client.purge_table("events", blocked_timeout=1)
        assert client.read_result("events", sequence)["data"].to_pylist() == [secrets[1]]

        private_cluster.kill_processes([private_cluster.get_processes("node")[2]["pid"]])
        client.confirm_results([sequence])
        client.drop_snapshot("events", "monday")
        process = private_cluster.run(
            "purge", "events", "--blocked-timeout=1s", expected_exit_code=3
        )
        assert "node 2: down" in process.stderr
        assert any(
            name.startswith("node2") for name in _find_files(private_cluster.directory, secrets)
        )

        private_cluster.start(3)
        client.purge_table("events", blocked_timeout=60)
        assert _find_files(private_cluster.directory, secrets) == set()
        assert len(read_export(client, "events")) == _ROW_COUNT - 3


def test_striped_records_are_purged_in_both_layouts(private_cluster):
    private_cluster.start(4, NO_TAKEOVER_OPTION, "--node-timeout=1h", "--history-retention=1s")
    generator = random.Random(1)
    secrets: list[bytes] = []
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("events", _SCHEMA, ["id"])
        while not client.get_status()["hot_ranges"]:
            assert len(secrets) < 100
            ids = range(len(secrets) * _ROW_COUNT, (len(secrets) + 1) * _ROW_COUNT)
            values = [generator.randbytes(generator.randrange(200, 300)) for _ in ids]
            client.submit("events", pa.table({"id": ids, "data": values}))
            secrets.append(values[0])
        ids = range(0, len(secrets) * _ROW_COUNT, _ROW_COUNT)
        client.submit("events", pa.table({"op": ["delete"] * len(ids), "id": ids}))
        assert _find_files(private_cluster.directory, secrets)
        client.purge_table("events")
        assert _find_files(private_cluster.directory, secrets) == set()
        assert len(read_export(client, "events")) == len(secrets) * (_ROW_COUNT - 1)


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ({}, "either"),
        ({"table": "missing", "purge": "1.1"}, "either"),
        ({"table": "missing"}, "missing"),
        ({"purge": "1"}, "earlier reply"),
        ({"purge": f"1.{2**63}"}, "earlier reply"),
    ],
)
def test_invalid_request_of_a_plain_client(cluster, body, message):
    plain_client = PlainClient(cluster.get_gateway_addresses()[0])
    with pytest.raises(pa.ArrowException, match=f"invalid: .*{message}"):
        plain_client.call_action("purge_table", **body)
