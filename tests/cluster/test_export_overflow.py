"""Exports of a `timestamp[s]` value that Parquet cannot store, as a table of 0.2.0 can have."""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import run_buftree
from pyarrow import flight

import buftree

_ROWS = pa.record_batch({"id": [6, 7], "ts": pa.array([0, 2**62], pa.timestamp("s", "UTC"))})


class OverflowingGateway(flight.FlightServerBase):
    """Forwards to a gateway, which refuses to insert `_ROWS`, and serves them as every export."""

    def __init__(self, gateway_address):
        super().__init__("grpc://127.0.0.1:0")
        self.address = f"127.0.0.1:{self.port}"
        self._gateway = flight.connect(f"grpc://{gateway_address}")
        self._schema = None

    def do_action(self, context, action):
        return [result.body.to_pybytes() for result in self._gateway.do_action(action)]

    def get_flight_info(self, context, descriptor):
        info = self._gateway.get_flight_info(descriptor)
        self._schema = info.schema
        endpoints = info.endpoints[:1]
        return flight.FlightInfo(info.schema, descriptor, endpoints, app_metadata=info.app_metadata)

    def do_get(self, context, ticket):
        return flight.GeneratorStream(self._schema, [(_ROWS.cast(self._schema), ticket.ticket)])


@pytest.fixture
def gateway(cluster, client, table) -> Iterator[OverflowingGateway]:
    client.create_table(table, _ROWS.schema, ["id"])
    with OverflowingGateway(cluster.get_gateway_addresses()[0]) as server:
        yield server


def test_export_command_names_the_overflowing_row(gateway, table, tmp_path):
    arguments = ("export", table, "--output", tmp_path / "export")
    process = run_buftree(*arguments, cluster=gateway.address, expected_exit_code=1)
    assert "row with id = 7" in process.stderr
    assert not (tmp_path / "export" / "_manifest.json").exists()


def test_write_parquet_names_the_overflowing_row(gateway, table, tmp_path):
    with (
        buftree.connect(gateway.address) as client,
        client.open_export(table) as export,
        pytest.raises(buftree.BuftreeError, match="row with id = 7"),
    ):
        export.write_parquet(tmp_path / "export")
    assert not (tmp_path / "export" / "_manifest.json").exists()


@pytest.mark.parametrize(
    ("data_type", "wrap_value"),
    [
        (pa.list_(pa.timestamp("s")), lambda value: [value]),
        (pa.large_list(pa.timestamp("s")), lambda value: [value]),
        (pa.list_(pa.timestamp("s"), 1), lambda value: [value]),
        (pa.struct({"times": pa.list_(pa.timestamp("s"))}), lambda value: {"times": [value]}),
        (pa.map_(pa.string(), pa.timestamp("s")), lambda value: [("a", value)]),
    ],
)
def test_sort_refuses_nested_seconds_that_overflow(tmp_path, data_type, wrap_value):
    for seconds, exit_code in ((1_706_659_200, 0), (1_706_659_200 * 10**9, 1)):
        rows = pa.table({"id": [1, 2], "nested": pa.array([None, wrap_value(seconds)], data_type)})
        with pa.ipc.new_file(tmp_path / "input", rows.schema) as writer:
            writer.write_table(rows)
        arguments = ("sort", tmp_path / "input", "--key", "id", "--output", tmp_path / str(seconds))
        process = run_buftree(*arguments, expected_exit_code=exit_code)
    assert f"{seconds} seconds overflow" in process.stderr


def test_sort_ignores_overflowing_seconds_under_a_null(tmp_path):
    seconds = pa.array([1_706_659_200 * 10**9, 1_706_659_200], pa.timestamp("s"))
    mask = pa.array([True, False])
    columns = {
        "struct": pa.StructArray.from_arrays([seconds], ["time"], mask=mask),
        "list": pa.ListArray.from_arrays([0, 1, 2], seconds, mask=mask),
        "fixed_size_list": pa.FixedSizeListArray.from_arrays(seconds, 1, mask=mask),
    }
    rows = pa.table({"id": [1, 2]} | columns)
    with pa.ipc.new_file(tmp_path / "input", rows.schema) as writer:
        writer.write_table(rows)
    run_buftree("sort", tmp_path / "input", "--key", "id", "--output", tmp_path / "sorted")
    # pyarrow cannot read a null list of a fixed size from Parquet.
    names = ["id", "struct", "list"]
    output = pq.read_table(tmp_path / "sorted", columns=names)
    assert output.to_pylist() == rows.select(names).to_pylist()
