"""ListFlights, GetSchema and the Arrow stream protocol."""

import duckdb
import pyarrow as pa
import pytest
from local_cluster import LocalCluster, wait_until
from plain_flight import encode_json
from pyarrow import flight

import buftree

_ROWS = pa.table({"id": range(50_000), "note": [f"n{i}" for i in range(50_000)]})


@pytest.fixture
def client(cluster: LocalCluster, table: str):
    with buftree.connect(cluster.directory) as connected:
        connected.create_table(table, _ROWS.schema, ["id"])
        connected.submit(table, _ROWS)
        yield connected


@pytest.fixture
def gateway(cluster: LocalCluster):
    with flight.connect(f"grpc://{cluster.get_gateway_addresses()[0]}") as connected:
        yield connected


def _find_flight(gateway, table):
    (info,) = (i for i in gateway.list_flights() if i.descriptor.path == [table.encode()])
    return info


def _count_pins(client, table):
    return sum(pin["table"] == table for pin in client.list_pins())


def test_listed_endpoint_streams_the_latest_records(client, gateway, table):
    info = _find_flight(gateway, table)
    assert _count_pins(client, table) == 0
    client.submit(table, pa.table({"op": ["delete"], "id": [0]}))
    (endpoint,) = info.endpoints
    rows = gateway.do_get(endpoint.ticket).read_all()
    assert rows.schema == info.schema
    assert rows.to_pydict() == _ROWS.slice(1).to_pydict()
    assert _count_pins(client, table) == 0


def test_cancelled_table_stream_releases_its_pin(client, gateway, table):
    client.submit(table, pa.table({"id": range(60_000), "note": ["x" * 1000] * 60_000}))
    stream = gateway.do_get(flight.Ticket(encode_json(type="table", table=table)))
    stream.read_chunk()
    assert _count_pins(client, table) == 1
    stream.cancel()
    wait_until(lambda: _count_pins(client, table) == 0, client.list_pins)


def test_listed_ticket_is_invalid_for_a_table_created_again(client, gateway, table):
    (endpoint,) = _find_flight(gateway, table).endpoints
    client.drop_table(table)
    client.create_table(table, _ROWS.schema, ["id"])
    with pytest.raises(pa.ArrowInvalid, match=r"^invalid: "):
        gateway.do_get(endpoint.ticket).read_all()
    assert _count_pins(client, table) == 0


def test_path_descriptor_begins_an_export(client, gateway, table):
    info = gateway.get_flight_info(flight.FlightDescriptor.for_path(table))
    client.submit(table, pa.table({"op": ["delete"], "id": [0]}))
    parts = [gateway.do_get(endpoint.ticket).read_all() for endpoint in info.endpoints]
    assert pa.concat_tables(parts).to_pydict() == _ROWS.to_pydict()


def test_get_schema_selects_columns_without_pinning(client, gateway, table):
    schema = gateway.get_schema(flight.FlightDescriptor.for_path(table)).schema
    assert (schema.names, schema.types) == (_ROWS.schema.names, _ROWS.schema.types)
    command = encode_json(type="export", table=table, columns=[])
    assert gateway.get_schema(flight.FlightDescriptor.for_command(command)).schema.names == ["id"]
    assert _count_pins(client, table) == 0


def test_bad_requests_name_their_cause(gateway):
    with pytest.raises(pa.ArrowInvalid, match=r"^invalid: .*'absent'"):
        gateway.get_schema(flight.FlightDescriptor.for_path("absent"))
    with pytest.raises(pa.ArrowInvalid, match=r"^invalid: .*a path such as"):
        gateway.get_schema(flight.FlightDescriptor.for_path("schema", "table"))
    with pytest.raises(pa.ArrowInvalid, match=r"^invalid: .*no criteria"):
        list(gateway.list_flights(b"pay*"))


def test_duckdb_scans_one_snapshot_repeatedly(client, table):
    with client.open_export(table) as payments, duckdb.connect() as database:
        client.submit(table, pa.table({"op": ["delete"], "id": [0]}))
        assert database.sql("SELECT id FROM payments LIMIT 1").fetchall() == [(0,)]
        join = "SELECT count(*) FROM payments a JOIN payments b ON a.id = b.id + 1"
        assert database.sql(join).fetchall() == [(_ROWS.num_rows - 1,)]
        assert pa.table(payments).to_pydict() == _ROWS.to_pydict()


def test_duckdb_reports_an_ended_export(client, table):
    with client.open_export(table) as payments:
        assert payments.schema.names == _ROWS.schema.names
    with duckdb.connect() as database, pytest.raises(Exception, match="ended"):
        database.sql("SELECT count(*) FROM payments").fetchall()
