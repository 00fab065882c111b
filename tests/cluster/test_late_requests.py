"""A copy of a client's request that arrives after its later requests does not undo them."""

from collections.abc import Iterator

import bulk_data
import pyarrow as pa
import pytest
from local_cluster import LocalCluster, run_buftree
from model import read_export
from plain_flight import FLIGHT_ERRORS
from pyarrow import flight

import buftree


class RecordingProxy(flight.FlightServerBase):
    """Forwards actions to a gateway, and can send them again."""

    def __init__(self, gateway_address):
        super().__init__("grpc://127.0.0.1:0")
        self.address = f"127.0.0.1:{self.port}"
        self._gateway = flight.connect(f"grpc://{gateway_address}")
        self._bodies = {}

    def do_action(self, context, action):
        self._bodies[action.type] = action.body.to_pybytes()
        return self._send_action(action.type)

    def _send_action(self, name):
        results = self._gateway.do_action((name, self._bodies[name]))
        return [result.body.to_pybytes() for result in results]

    def repeat_action(self, name):
        try:
            self._send_action(name)
        except FLIGHT_ERRORS as error:
            if "invalid: " not in str(error):
                raise


@pytest.fixture
def proxy(cluster) -> Iterator[RecordingProxy]:
    with RecordingProxy(cluster.get_gateway_addresses()[0]) as server:
        yield server


with_each_client = pytest.mark.parametrize("uses_python", [True, False], ids=["python", "cli"])


@with_each_client
def test_late_drop_keeps_the_next_table(client, proxy, table, uses_python):
    bulk_data.create_table(client, table)
    if uses_python:
        with buftree.connect(proxy.address) as proxied_client:
            proxied_client.drop_table(table)
    else:
        run_buftree("drop-table", table, cluster=proxy.address)
    bulk_data.create_table(client, table)
    client.submit(table, bulk_data.create_records(range(10)))
    proxy.repeat_action("drop_table")
    bulk_data.assert_records_equal(read_export(client, table), range(10))


@with_each_client
def test_late_creation_does_not_revive_a_table(client, proxy, table, uses_python, tmp_path):
    if uses_python:
        with buftree.connect(proxy.address) as proxied_client:
            proxied_client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    else:
        path = tmp_path / "rows.csv"
        path.write_text("id\n1\n")
        run_buftree("create-table", table, "--from", path, "--key", "id", cluster=proxy.address)
    client.drop_table(table)
    proxy.repeat_action("create_table")
    assert table not in [info.name for info in client.list_tables()]


@with_each_client
def test_late_release_keeps_a_later_result(client, proxy, table, uses_python):
    bulk_data.create_table(client, table)
    client.submit(table, bulk_data.create_records([1]))
    if uses_python:
        with buftree.connect(proxy.address) as proxied_client:
            proxied_client.release_pins(table=table)
    else:
        run_buftree("release-pins", "--table", table, cluster=proxy.address)
    sequence = client.submit(table, bulk_data.create_key_batch("lookup", [1])).sequence
    proxy.repeat_action("release_pins")
    assert client.read_result(table, sequence)["id"].to_pylist() == [1]
    client.confirm_results([sequence])


def test_late_drain_does_not_undo_its_cancellation(private_cluster: LocalCluster):
    private_cluster.start(3)
    with (
        RecordingProxy(private_cluster.get_gateway_addresses()[0]) as proxy,
        buftree.connect(proxy.address) as proxied_client,
    ):
        for drain_node in (
            lambda: proxied_client.set_node_mode(0, "draining"),
            lambda: run_buftree("drain-node", 0, "--no-wait", cluster=proxy.address),
        ):
            drain_node()
            private_cluster.run("drain-node", 0, "--cancel")
            proxy.repeat_action("set_node_mode")
            assert private_cluster.get_processes("node")[0]["mode"] == "active"
