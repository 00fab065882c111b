"""Filters, aggregates and descending ranges, through every client."""

import datetime
import itertools
import json
import math
import random
from decimal import Decimal
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import NO_TAKEOVER_OPTION, with_and_without_routing
from model import Model, Operation, Row, assert_rows_equal, convert_to_rows, read_export
from payments import create_model, create_operation, generate_operations
from plain_flight import FLIGHT_ERRORS, PlainClient, encode_json, read_results

import buftree

_AGGREGATES = {
    "row_count": (None, "count"),
    "note_count": ("note", "count"),
    "total": ("amount", "sum"),
    "first_note": ("note", "min"),
    "last_ts": ("ts", "max"),
    "id_count": ("txn_id", "count_distinct"),
}
_FILTERS = [("amount", ">", Decimal("-5000000000.00")), ("txn_id", "not in", [1, 7])]
_TYPED_VALUES: dict[str, tuple[pa.DataType, list[Any]]] = {
    "flag": (pa.bool_(), [False, True]),
    "tiny": (pa.int8(), [-128, -1, 0, 127]),
    "short": (pa.uint16(), [0, 256, 65535]),
    "large": (pa.int64(), [-(2**55), -1, 0, 2**32, 2**55]),
    "unsigned": (pa.uint64(), [0, 2**32 - 1, 2**55]),
    "price": (pa.decimal128(12, 2), [Decimal("-9999999999.99"), Decimal("0.00"), Decimal("0.01")]),
    "wide": (pa.decimal128(38, 0), [Decimal(-(10**30)), Decimal(-1), Decimal(10**30)]),
    "day": (pa.date32(), [datetime.date(1969, 12, 31), datetime.date(2027, 1, 1)]),
    "text": (pa.string(), ["", "\0", "\1", "a", "a\0", "\u00e9", "z" * 300]),
    "blob": (pa.binary(), [b"", b"\0", b"\1\2", b"\xff"]),
    "code": (pa.binary(2), [b"\0\0", b"\0\1", b"\xff\0"]),
    "single": (pa.float32(), [-math.inf, -1.5, -0.0, 0.0, 0.25, math.inf, math.nan]),
    "real": (pa.float64(), [-math.inf, -1.5, -0.0, 0.0, 5e-324, math.inf, math.nan, -math.nan]),
}


def _aggregate_records(records: list[Row]) -> Row:
    amounts = [amount for *_, amount, _ in records if amount is not None]
    notes = [note for *_, note in records if note is not None]
    return (
        len(records),
        len(notes),
        sum(amounts) if amounts else None,
        min(notes, default=None),
        max((record[1] for record in records), default=None),
        len({record[2] for record in records}),
    )


def _apply_batch(model: Model, operations: list[Operation], options: dict[str, Any]) -> list[Row]:
    """Returns the result for `options`, which have _FILTERS and _AGGREGATES, if any."""
    rows: list[Row] = []
    for op_index, operation in enumerate(operations):
        records = [row[1:] for row in model.apply_batch([operation | {"limit": None}])]
        if options.get("filters"):
            records = [
                record
                for record in records
                if record[3] is not None and record[3] > -5_000_000_000 and record[2] != 1
            ]
        records = records[:: -1 if options.get("descending") else 1][: operation.get("limit")]
        if options.get("aggregates") and operation["op"] in ("lookup", "range"):
            records = [_aggregate_records(records)]
        rows += [(op_index, *record) for record in records]
    return rows


@with_and_without_routing
@pytest.mark.parametrize(
    ("filters", "descending", "aggregates"),
    list(itertools.product([None, _FILTERS], [False, True], [None, _AGGREGATES]))[1:],
)
def test_results_match_the_model(client, table, filters, descending, aggregates):
    generator = random.Random(1)
    model = create_model()
    client.create_table(table, model.schema, model.key)
    options = {"filters": filters, "descending": descending, "aggregates": aggregates}
    batches = [generate_operations(generator, 800) for _ in range(12)]
    results = client.execute_many(table, map(model.create_batch, batches), **options)
    for operations, result in zip(batches, results, strict=True):
        assert_rows_equal(result, _apply_batch(model, operations, options))


def _create_typed_table(client: buftree.Client, table: str, role: str) -> pa.Table:
    are_keys = role == "key"
    generator = random.Random(1)
    names = [name for name in _TYPED_VALUES if not (are_keys and name in ("single", "real"))]
    columns = {"part": pa.array([index // 4 for index in range(200)]), "id": pa.array(range(200))}
    for name in names:
        arrow_type, values = _TYPED_VALUES[name]
        choices = generator.choices(values if are_keys else [*values, None, None], k=200)
        columns[name] = pa.array(choices, arrow_type)
    records = pa.table(columns)
    added_names = names[1::2] + names[-1:] if role == "added" else []
    schema = records.drop_columns(added_names).schema
    client.create_table(table, schema, ["part", "id", *(names if are_keys else [])])
    for name in added_names:
        client.add_column(table, records.schema.field(name))
    client.submit(table, records)
    return records


def _query_duckdb(records: pa.Table, query: str, parameters: list[Any]) -> list[Row]:
    with duckdb.connect() as connection:
        # Arrow would evaluate the filters of a scan, with its own rules for NaN.
        connection.from_arrow(records).create("records")
        return connection.execute(query, parameters).fetchall()


@pytest.mark.parametrize("role", ["value", "key", "added"])
def test_filters_of_every_type_match_duckdb(client, table, role):
    records = _create_typed_table(client, table, role)
    sequence = client.submit(table, pa.table({"op": ["range"]})).sequence
    for name in records.column_names[2:]:
        values = _TYPED_VALUES[name][1]
        cases = [
            *zip(["<", "<=", ">", ">=", "=", "!="], itertools.cycle(values[1:]), strict=False),
            ("=", values[-1]),
            ("in", [values[0], values[-1], None]),
            ("not in", values[-2:]),
            ("not in", [values[0], None]),
            ("<", None),
            ("is", None),
            ("is not", None),
        ]
        for operator, value in cases if role == "value" else cases[:2] + cases[-2:]:
            parameters = value if isinstance(value, list) else [] if value is None else [value]
            # DuckDB would bind a NaN as null.
            parameters = [repr(item) if isinstance(item, float) else item for item in parameters]
            operand = f"({', '.join('?' * len(parameters))})" if parameters else "NULL"
            query = f'SELECT id FROM records WHERE "{name}" {operator} {operand} ORDER BY id'
            result = client.read_result(table, sequence, filters=[(name, operator, value)])
            expected = _query_duckdb(records, query, parameters)
            assert convert_to_rows(result.select(["id"])) == expected, (name, operator, value)
    client.confirm_results([sequence])


@pytest.mark.parametrize("role", ["value", "key", "added"])
def test_aggregates_of_every_type_match_duckdb(client, table, role):
    records = _create_typed_table(client, table, role)
    queries = pa.table({"op": ["range"] * 50, "part": range(50)})
    for name in records.column_names[2:]:
        functions = ["count", "count_distinct", "min", "max"]
        functions += [] if name in ("day", "text", "blob", "code") else ["sum"]
        aggregates = {function: (name, function) for function in functions}
        result = client.execute(table, queries, aggregates=aggregates)
        expressions = ", ".join(f'{function}("{name}")' for function in functions)
        expressions = expressions.replace("count_distinct(", "count(DISTINCT ")
        query = f"SELECT part, {expressions} FROM records GROUP BY part ORDER BY part"
        expected = itertools.chain.from_iterable(_query_duckdb(records, query, []))
        actual = [value for row in result.to_pylist() for value in row.values()]
        assert actual == pytest.approx(list(expected), rel=0, abs=0, nan_ok=True), name
        assert result.schema.field("min").type == records.schema.field(name).type


def test_aggregate_may_have_the_name_of_a_later_column(client, table):
    client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    sequence = client.submit(table, pa.table({"op": ["insert", "range"], "id": [1, 1]})).sequence
    client.add_column(table, pa.field("score", pa.int8()))
    aggregates = {"score": (None, "count"), "best": ("score", "max")}
    result = client.read_result(table, sequence, aggregates=aggregates)
    assert result.to_pylist() == [{"op_index": 1, "score": 1, "best": None}]
    client.confirm_results([sequence])
    client.create_snapshot(table, "base")
    with pytest.raises(buftree.InvalidInputError, match='takes no "filters"'):
        client.open_export(table, since="base", filters=[("id", "=", 1)])
    client.drop_snapshot(table, "base")


def test_filters_and_aggregates_see_updated_columns(client, table):
    ids = range(20_000)
    notes = [f"note {index * index}" for index in ids]
    records = pa.table({"id": ids, "cents": ids, "label": [0] * len(ids), "note": notes})
    client.create_table(table, records.schema, ["id"])
    client.submit(table, records)
    everything = pa.table({"op": ["range"]})
    sequences = [client.submit(table, everything).sequence]
    labelled_ids = ids[::7]
    labels = {"op": "update", "label": 1}
    updates = pa.Table.from_pylist([labels | {"id": index} for index in labelled_ids])
    client.submit(table, updates, update_columns=["label"])
    sequences.append(client.submit(table, everything).sequence)
    aggregates = {"row_count": (None, "count"), "total": ("cents", "sum")}
    results = dict(
        client.read_results(table, sequences, filters=[("label", "=", 1)], aggregates=aggregates)
    )
    assert_rows_equal(results[sequences[0]], [(0, 0, None)])
    assert_rows_equal(results[sequences[1]], [(0, len(labelled_ids), sum(labelled_ids))])
    client.confirm_results(sequences)


def test_sums_are_exact_and_an_overflow_is_an_error(client, table):
    records = pa.table(
        {
            "id": range(4),
            "real": [1e308, 1e308, -1e308, 1e-300],
            "whole": [2**63 - 1, 1, -2, 0],
            "wide": pa.array([Decimal("9" * 76), Decimal(1), -1, 0], pa.decimal256(76, 0)),
        }
    )
    client.create_table(table, records.schema, ["id"])
    client.submit(table, records)
    aggregates = {name: (name, "sum") for name in ("real", "whole", "wide")}
    result = client.execute(table, pa.table({"op": ["range"]}), aggregates=aggregates)
    assert result.to_pylist() == [
        {"op_index": 0, "real": 1e308, "whole": 2**63 - 2, "wide": Decimal("9" * 76)}
    ]
    queries = pa.table({"op": ["range", "range"], "end_id": [1, 2]})
    for name in ("whole", "wide"):
        with pytest.raises(buftree.BuftreeError, match=f"'{name}' overflows .* op_index 1"):
            client.execute(table, queries, aggregates={name: (name, "sum")})
    client.release_pins(table=table)


def test_largest_values_are_aggregated(client, table):
    values = [bytes([index]) * 1_000_000 for index in range(3)]
    client.create_table(table, pa.schema({"id": pa.int8(), "data": pa.binary()}), ["id"])
    client.submit(table, pa.table({"id": range(3), "data": values}))
    aggregates = {function: ("data", function) for function in ("min", "max", "count_distinct")}
    queries = pa.table({"op": ["range", "range"], "limit": [None, 2]})
    result = client.execute(table, queries, aggregates=aggregates)
    assert_rows_equal(result, [(0, values[0], values[2], 3), (1, values[0], values[1], 2)])


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"filters": [("price", ">", 1)]}, "cannot filter by column 'price'; the columns are"),
        ({"filters": [("amount", "==", 1)]}, "operator '==' is not one of"),
        ({"filters": [("amount", ">", "1.005")]}, "'1.005' is not a value of column 'amount'"),
        ({"filters": [("amount", "in", 1)]}, "'in' takes a list"),
        ({"filters": [("amount", "=", [1])]}, "'=' takes one value"),
        ({"filters": [("note", "is", "a")]}, "'is' takes null"),
        ({"filters": [("txn_id", "in", range(5000))]}, "exceed 16384 bytes"),
        ({"filters": ("amount", ">", 1)}, "is not a tuple"),
        ({"descending": "yes"}, "must be a boolean"),
        ({"aggregates": {}}, "has 0 aggregates"),
        ({"aggregates": {"a": ("amount", "mean")}}, "function 'mean' is not one of"),
        ({"aggregates": {"a": ("sum", "amount")}}, "function 'amount' is not one of"),
        ({"aggregates": {"a": ("note", "sum")}}, "cannot sum column 'note'"),
        ({"aggregates": {"a": (None, "max")}}, "needs a column"),
        ({"aggregates": {"a": "amount"}}, r"expected \(column, function\)"),
        ({"aggregates": {"op_index": (None, "count")}}, "is reserved"),
        ({"aggregates": _AGGREGATES, "columns": ["note"]}, "no table columns"),
    ],
)
def test_invalid_options_apply_nothing(client, table, options, message):
    model = create_model()
    client.create_table(table, model.schema, model.key)
    batch = model.create_batch([create_operation("insert", 1, 2, 3), create_operation("range")])
    with pytest.raises(buftree.InvalidInputError, match=message):
        client.execute(table, batch, **options)
    assert read_export(client, table).num_rows == 0


def test_range_deletion_with_a_filter_is_invalid(cluster, client, table, tmp_path):
    client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    client.submit(table, pa.table({"id": [1, 2]}))
    for op in ("delete_range", "expire"):
        batch = pa.table({"op": [op], "end_id": [5]})
        with pytest.raises(buftree.InvalidInputError, match="filters select only"):
            client.execute(table, batch, filters=[("id", "=", 1)])
        with pytest.raises(buftree.InvalidInputError, match="filters select only"):
            list(client.execute_many(table, [batch], filters=[("id", "=", 1)]))
        pq.write_table(batch, tmp_path / "batch.parquet")
        options = ("--results", tmp_path / "results", "--filter", "id=1")
        cluster.run("submit", table, tmp_path / "batch.parquet", *options, expected_exit_code=2)
    assert read_export(client, table).num_rows == 2


def test_command_line(cluster, client, table, tmp_path):
    model = create_model()
    client.create_table(table, model.schema, model.key)
    operations = generate_operations(random.Random(2), 2000)
    path = tmp_path / "batch.parquet"
    pq.write_table(model.create_batch(operations), path)
    filter_options = ("--filter", "amount>-5000000000", "--filter", "txn_id NOT IN (1, '7')")
    submit = ("submit", table, path, "--results", tmp_path / "results", "--json")
    for option in ("--filter=amount", "--filter=amount==1", "--aggregate=a=sum:note"):
        cluster.run(*submit, option, expected_exit_code=2)
    assert read_export(client, table).num_rows == 0

    sequence = json.loads(cluster.run(*submit, *filter_options, "--descending").stdout)["sequence"]
    result = pq.read_table(tmp_path / "results" / f"{sequence}.parquet")
    assert_rows_equal(result, _apply_batch(model, operations, {"filters": 1, "descending": 1}))

    sequence = client.submit(table, pq.read_table(path)).sequence
    aggregate_options = [
        f"--aggregate={name}={function}" + (f":{column}" if column else "")
        for name, (column, function) in _AGGREGATES.items()
    ]
    cluster.run("results", sequence, "--results", tmp_path / "results", *aggregate_options)
    result = pq.read_table(tmp_path / "results" / f"{sequence}.parquet")
    assert result.column_names == ["op_index", *_AGGREGATES]
    assert_rows_equal(result, _apply_batch(model, operations, {"aggregates": 1}))

    expected = [row[1:] for row in _apply_batch(model, [{"op": "range"}], {"filters": 1})]
    cluster.run("export", table, "--output", tmp_path / "export", *filter_options)
    assert_rows_equal(pq.read_table(sorted((tmp_path / "export").glob("*.parquet"))), expected)
    with client.open_export(table, filters=_FILTERS) as export:
        assert_rows_equal(export.open_reader().read_all(), expected)


def test_plain_flight(cluster, client, table):
    model = create_model()
    client.create_table(table, model.schema, model.key)
    operations = generate_operations(random.Random(3), 2000)
    plain = PlainClient(cluster.get_gateway_addresses()[0])
    sequence = plain.submit(model.create_batch(operations), table=table)["sequence"]
    options = {
        "filters": [
            {"column": "amount", "operator": ">", "value": -5e9},
            {"column": "txn_id", "operator": "!=", "value": 1},
        ],
        "descending": True,
        "aggregates": [
            {"name": name, "function": function, "column": column}
            for name, (column, function) in _AGGREGATES.items()
        ],
    }
    description = plain.call_action("describe_selection", table=table, **options)
    assert description["result_schema"]["columns"][2] == {"name": "total", "type": "decimal(38,2)"}
    reader = plain.open_stream(encode_json(type="results", sequences=[sequence], **options))
    assert dict(read_results(reader, 0)) == {sequence: _apply_batch(model, operations, options)}
    for fields in ({"filters": [["amount", ">", 1]]}, {"aggregates": {"total": "sum"}}):
        with pytest.raises(FLIGHT_ERRORS, match=r"invalid: .* must be a list of objects"):
            plain.open_stream(encode_json(type="results", sequences=[sequence], **fields))
    plain.call_action("confirm", sequences=[sequence])


def test_windows_of_a_striped_merchant_survive_a_failover(private_cluster):
    private_cluster.start(4, NO_TAKEOVER_OPTION, "--node-timeout=5s")
    generator = np.random.default_rng(1)
    parts: list[pa.Table] = []
    with buftree.connect(private_cluster.directory) as client:
        schema = {"ts": pa.int64(), "real": pa.float64(), "card": pa.int64(), "note": pa.string()}
        client.create_table("hot", pa.schema(schema), ["ts"])
        while not client.get_status()["hot_ranges"] or len(parts) < 8:
            assert len(parts) < 60
            ts = np.arange(50_000) + 50_000 * len(parts)
            real = generator.normal(size=len(ts)) * 10.0 ** generator.integers(-9, 9, len(ts))
            card = generator.integers(0, 3000, len(ts))
            parts.append(pa.table([ts, real, card, ["x" * 100] * len(ts)], list(schema)))
            client.submit("hot", parts[-1])
        records = pa.concat_tables(parts)
        reals, cards = records["real"].to_numpy(), records["card"].to_numpy()
        ends = generator.integers(0, len(records), 200)
        starts = np.maximum(ends - generator.choice([10, 3000, 200_000], len(ends)), 0)
        windows = pa.table({"op": ["range"] * len(ends), "ts": starts, "end_ts": ends})
        aggregates = {
            "row_count": (None, "count"),
            "total": ("real", "sum"),
            "card_count": ("card", "count_distinct"),
        }
        sequences = [client.submit("hot", windows).sequence for _ in range(6)]
        with client.open_result_stream("hot", aggregates=aggregates) as stream:
            futures = [stream.subscribe(sequence) for sequence in sequences]
            futures[0].result()
            futures += [stream.subscribe(sequence) for sequence in sequences[:3]]
            private_cluster.kill_processes([private_cluster.get_processes("node")[0]["pid"]])
            results = [future.result() for future in futures]
        expected = [
            (index, end - start, math.fsum(reals[start:end]), len(np.unique(cards[start:end])))
            for index, (start, end) in enumerate(zip(starts, ends, strict=True))
        ]
        for result in results:
            assert [tuple(row.values()) for row in result.to_pylist()] == expected

        plain = PlainClient(private_cluster.get_gateway_addresses()[0])
        last_rows = pa.table({"op": ["range"], "limit": [10]})
        sequence = client.submit("hot", last_rows).sequence
        result = client.read_result("hot", sequence, descending=True)
        assert result["ts"].to_pylist() == list(range(len(records)))[:-11:-1]
        ticket = encode_json(type="results", sequences=[sequence], descending=True)
        assert plain.open_stream(ticket).read_all().num_rows < len(records) / 100
