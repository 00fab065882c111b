"""A filter's value is taken as it is written, or is invalid."""

import json
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import flight

_NAMES = ["DE", "OR", "New York", "O'Brien", "null", "a and b>1", "[x]"]


@pytest.fixture
def names_table(client, table):
    rows = pa.table({"id": range(len(_NAMES)), "name": _NAMES})
    client.create_table(table, rows.schema, ["id"])
    client.submit(table, rows)
    return table


def test_unquoted_syntax_is_not_a_string(cluster, names_table, tmp_path):
    for condition in (
        "name!=DE and id>5",
        "name!=DE OR FR",
        "name!=DE id>5",
        "name!=DE && name is null",
        "name!=DE,FR",
        "name!=NULL",
        "name=~DE",
        "name not in [DE,FR]",
        "name not in {DE}",
        "name not in DE FR",
        "name not in (DE) and (id in 1)",
        "name not in ('DE', null)",
    ):
        arguments = ("export", names_table, "--output", tmp_path, "--filter", condition)
        assert "repeat --filter" in cluster.run(*arguments, expected_exit_code=2).stderr
    condition = "name in OR, New York, O'Brien, 'null', 'a and b>1', \"[x]\""
    cluster.run("export", names_table, "--output", tmp_path, "--filter", condition)
    assert pq.read_table(tmp_path)["name"].to_pylist() == _NAMES[1:]


def test_range_has_one_value_per_option(cluster, client, table, tmp_path):
    rows = pa.table({"name": ["", *_NAMES]})
    client.create_table(table, rows.schema, ["name"])
    client.submit(table, rows)
    export = ("export", table, "--output", tmp_path, "--overwrite", "--range")
    for bound in ("name=DE,end_name=OR", "name=DE end_name=OR", "name=", "name= DE", "name='DE"):
        assert "repeat --range" in cluster.run(*export, bound, expected_exit_code=2).stderr
    for text, name in ("'DE'", "DE"), ("New York", "New York"), ("''", ""), ('"[x]"', "[x]"):
        cluster.run(*export, f"name={text}")
        assert pq.read_table(tmp_path)["name"].to_pylist() == [name]


def test_clients_resume_with_another_order_of_values(cluster, client, names_table, tmp_path):
    export = ("export", names_table, "--output", tmp_path, "--resume")
    cluster.run(*export, "--filter=name in OR,DE", "--plan-only")
    filters = [("name", "in", ["OR", "DE"])]
    assert client.export_parquet(names_table, tmp_path, filters=filters, resume=True)["parts"]
    cluster.run(*export, "--filter=name in DE,OR")
    cluster.run(*export, "--filter=name in DE", expected_exit_code=2)


def test_json_number_keeps_its_digits(cluster, client, table):
    amounts = [Decimal("0.1"), Decimal("0.10000000000000000001"), Decimal(2**64 + 1)]
    rows = pa.table({"id": [0, 1, 2], "amount": pa.array(amounts, pa.decimal256(50, 20))})
    client.create_table(table, rows.schema, ["id"])
    client.submit(table, rows)

    def select_ids(column, number):
        filters = [{"column": column, "operator": "=", "value": "NUMBER"}]
        command = json.dumps({"type": "export", "table": table, "filters": filters})
        descriptor = flight.FlightDescriptor.for_command(command.replace('"NUMBER"', str(number)))
        with flight.connect(f"grpc://{cluster.get_gateway_addresses()[0]}") as connection:
            endpoints = connection.get_flight_info(descriptor).endpoints
            parts = [connection.do_get(endpoint.ticket).read_all() for endpoint in endpoints]
        return pa.concat_tables(parts)["id"].to_pylist()

    assert [select_ids("amount", amount) for amount in amounts] == [[0], [1], [2]]
    with pytest.raises(pa.ArrowInvalid):
        select_ids("id", "1.00000000000000000001")
    client.drop_table(table)
