"""Each kind of Python input is applied as written by each method, or refused."""

import subprocess
import sys
from collections.abc import Callable, Iterator
from types import SimpleNamespace

import duckdb
import pyarrow as pa
import pytest
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, LocalCluster

import buftree
from buftree._export_pin import ExportPin
from buftree._gateways import RetryPolicy

_SCHEMA = pa.schema({"id": pa.int64(), "name": pa.string(), "cents": pa.int64()})
_RECORDS = pa.table([range(1, 9), list("abcdefgh"), range(10, 90, 10)], _SCHEMA)
_BATCH_SCHEMA = pa.schema([("op", pa.string()), *_SCHEMA, ("end_id", pa.int64())])
_UPDATES = [
    {"op": "insert", "id": 9, "name": "i", "cents": 90},
    {"op": "delete", "id": 8},
    {"op": "update", "id": 7, "name": "z"},
    {"op": "insert", "id": 6, "cents": 61},
    {"op": "delete_range", "id": 4, "end_id": 6},
    {"op": "expire", "end_id": 3},
]
_QUERIES = [{"op": "lookup", "id": 7}, {"op": "range", "id": 1, "end_id": 7}]
_EXPECTED_RECORDS = pa.table([[3, 6, 7, 9], ["c", None, "z", "i"], [30, 61, 70, 90]], _SCHEMA)


def _create_tables(client, name, table_count=2):
    tables = [f"{name}_{index}" for index in range(table_count)]
    for table in tables:
        client.create_table(table, _SCHEMA, ["id"])
    return tables


def _read_records(client, table):
    with client.open_export(table) as export:
        return export.open_reader().read_all().cast(_SCHEMA)


def _cast_strings(rows, data_type):
    return rows.cast(
        pa.schema(
            field.with_type(data_type) if field.type == pa.string() else field
            for field in rows.schema
        )
    )


def _open_refilling_reader(rows):
    """Yields each row from the same memory, which also holds its dictionaries."""
    memory = bytearray(4096)
    dictionary_type = pa.dictionary(pa.int8(), pa.string())

    def generate_record_batches() -> Iterator[pa.RecordBatch]:
        for row in rows.to_pylist():
            row_table = _cast_strings(pa.Table.from_pylist([row], rows.schema), dictionary_type)
            sink = pa.BufferOutputStream()
            with pa.ipc.new_stream(sink, row_table.schema) as writer:
                writer.write_table(row_table)
            memory[:] = sink.getvalue().to_pybytes().ljust(len(memory), b"\0")
            yield pa.ipc.open_stream(pa.py_buffer(memory)).read_next_batch()

    schema = _cast_strings(rows, dictionary_type).schema
    return pa.RecordBatchReader.from_batches(schema, generate_record_batches())


def _create_duckdb_function(rows):
    connection = duckdb.connect()
    connection.register("batch_rows", rows)
    return lambda: connection.sql("FROM batch_rows").to_arrow_reader(2)


def _create_constant_function(rows):
    reader = rows.to_reader()
    return lambda: reader


_INPUT_FACTORIES: dict[str, Callable[[pa.Table], object]] = {
    "table": lambda rows: pa.Table.from_batches(rows.to_batches(2)),
    "record_batch": lambda rows: rows.to_batches()[0],
    "views": lambda rows: _cast_strings(rows, pa.string_view()),
    "dictionaries": lambda rows: _cast_strings(rows, pa.dictionary(pa.int32(), pa.string())),
    "reader": lambda rows: rows.to_reader(3),
    "refilling_reader": _open_refilling_reader,
    "table_function": lambda rows: lambda: rows,
    "constant_reader_function": _create_constant_function,
    "duckdb_function": _create_duckdb_function,
    "duckdb_relation": lambda rows: duckdb.connect().from_arrow(rows),
}


def _run_pipeline(client, table, batch, **options):
    with client.open_pipeline(table, **options) as pipeline:
        return pipeline.submit(batch).result.result()


def _run_submit(client, table, batch, **options):
    return client.read_result(table, client.submit(table, batch, **options).sequence)


def _run_submit_many(client, table, batch, **options):
    (acknowledgement,) = client.submit_many(table, iter([batch]), **options)
    return client.read_result(table, acknowledgement.sequence)


def _run_execute_many(client, table, batch, **options):
    (result,) = client.execute_many(table, [batch], **options)
    return result


@pytest.mark.parametrize("input_kind", _INPUT_FACTORIES)
def test_every_method_applies_every_operation(client, table, input_kind):
    create_input = _INPUT_FACTORIES[input_kind]
    methods = [_run_submit, _run_submit_many, _run_execute_many, _run_pipeline]
    tables = _create_tables(client, table, len(methods) + 2)
    client.submit_atomic(dict.fromkeys(tables, _RECORDS))
    for run_method, name in zip(methods, tables, strict=False):
        batch = create_input(pa.Table.from_pylist(_UPDATES + _QUERIES, _BATCH_SCHEMA))
        result = run_method(client, name, batch, update_columns=["name"])
        assert result.select(["op_index", "id"]).to_pydict() == {
            "op_index": [6, 7, 7],
            "id": [7, 3, 6],
        }
    batch = create_input(pa.Table.from_pylist(_UPDATES, _BATCH_SCHEMA))
    client.submit_atomic(dict.fromkeys(tables[-2:], batch), update_columns=["name"])
    for name in tables:
        assert _read_records(client, name) == _EXPECTED_RECORDS
        client.drop_table(name)


def test_atomic_batch_reads_an_open_reader_before_it_calls_a_function(client, table):
    tables = _create_tables(client, table)
    open_reader = _create_duckdb_function(_RECORDS)
    client.submit_atomic({tables[0]: open_reader, tables[1]: open_reader()})
    assert [_read_records(client, name) for name in tables] == [_RECORDS, _RECORDS]


def test_tables_share_a_single_pass_stream(client, table):
    tables = _create_tables(client, table)
    relation = duckdb.from_arrow(_RECORDS.to_reader())
    with pytest.raises(buftree.InvalidInputError, match="already read for another table"):
        client.submit_atomic(dict.fromkeys(tables, lambda: relation))
    client.submit_atomic(dict.fromkeys(tables, duckdb.from_arrow(_RECORDS.to_reader())))
    assert [_read_records(client, name) for name in tables] == [_RECORDS, _RECORDS]


def test_consumed_reader_is_refused(client, table):
    tables = _create_tables(client, table)
    reader = _RECORDS.to_reader()
    client.submit(tables[0], reader)
    for submit_reader in (
        lambda: client.submit(tables[1], reader),
        lambda: client.submit_atomic({tables[1]: reader}),
        lambda: _run_pipeline(client, tables[1], reader),
        lambda: client.sort(reader, ["id"]),
    ):
        with pytest.raises(buftree.InvalidInputError, match="already read"):
            submit_reader()


@pytest.mark.parametrize("max_memory_bytes", [0, 1 << 20])
def test_unacknowledged_atomic_batch_can_be_submitted_again(
    client, table, monkeypatch, max_memory_bytes
):
    monkeypatch.setattr("buftree._owned_batch._MAX_READER_MEMORY_BYTES", max_memory_bytes)
    (first_table,) = _create_tables(client, table, 1)
    with pytest.raises(buftree.InvalidInputError, match="does not exist") as failure:
        client.submit_atomic({first_table: _RECORDS.to_reader(), table: _RECORDS[:3].to_reader()})
    client.create_table(table, _SCHEMA, ["id"])
    (batch,) = failure.value.unacknowledged_batches
    client.submit_atomic(batch)
    assert _read_records(client, first_table) == _RECORDS
    assert _read_records(client, table) == _RECORDS[:3]


def test_resumable_job_reports_an_overflow_as_unknown_outcome(client, table):
    client.create_table(table, _SCHEMA, ["id"])
    client.submit(table, pa.table({"id": [1, 2], "cents": [2**62, 2**62]}))
    results = client.execute_resumable(
        table,
        [pa.table({"op": ["range"]})],
        session=table,
        is_stored=lambda _: False,
        aggregates={"total": ("cents", "sum")},
    )
    with pytest.raises(buftree.UnknownOutcomeError) as failure:
        list(results)
    assert len(client.read_result(table, failure.value.sequence)) == 2
    client.confirm_results([failure.value.sequence])


def test_resumable_job_needs_a_session_name(client, table):
    client.create_table(table, _SCHEMA, ["id"])
    with pytest.raises(buftree.InvalidInputError, match="session must be a name, not None"):
        list(client.execute_resumable(table, [_RECORDS], session=None, is_stored=bool))
    assert len(_read_records(client, table)) == 0


def test_export_survives_a_request_for_views(cluster: LocalCluster, client, table):
    client.create_table(table, _SCHEMA, ["id"])
    client.submit(table, _RECORDS)
    source = f"""
import buftree, pyarrow as pa
with buftree.connect({str(cluster.directory)!r}) as client, client.open_export({table!r}) as export:
    rows = pa.table(export, schema=export.schema.set(1, pa.field("name", pa.string_view())))
    print(rows["name"].type, *rows["name"].to_pylist())
"""
    output = subprocess.check_output(
        [sys.executable, "-c", source], cwd=REPOSITORY / "python", timeout=TIMEOUT_SECONDS
    )
    assert output == b"string_view a b c d e f g h\n"


def test_export_converts_to_requested_types_only_exactly(client, table):
    rows = pa.table({"id": [1, 2], "name": ["a", None], "score": [0.5, 1e300]})
    client.create_table(table, rows.schema, ["id"])
    client.submit(table, rows)
    schema = pa.schema({"id": pa.int8(), "name": pa.large_string(), "score": pa.float32()})
    with client.open_export(table, key_range={"id": 1}) as export:
        assert pa.RecordBatchReader.from_stream(export, schema).read_all() == rows[:1].cast(schema)
    with client.open_export(table) as export:
        with pytest.raises(pa.ArrowException, match="column 'score' has values of type double"):
            pa.table(export, schema=schema)
        with pytest.raises(pa.ArrowException, match="null"):
            pa.table(export, schema=rows.schema.set(1, pa.field("name", pa.string(), False)))
        with pytest.raises(buftree.InvalidInputError, match="requested schema has the columns"):
            pa.table(export, schema=schema.remove(2))


@pytest.mark.parametrize("advances_ticket", [True, False])
def test_export_counts_an_advanced_ticket_without_rows_as_progress(advances_ticket):
    failure_count = 0

    def read_stream(_ticket, **_options):
        nonlocal failure_count
        failure_count += 1
        next_ticket = pa.py_buffer(b"%d" % (failure_count if advances_ticket else 0))
        yield SimpleNamespace(app_metadata=next_ticket, data=_RECORDS.to_batches()[0][:0])
        if failure_count < 5:
            raise buftree.UnknownOutcomeError("connection failed")

    gateways = SimpleNamespace(
        select_gateway=lambda: SimpleNamespace(read_stream=read_stream),
        create_retry_policy=lambda: RetryPolicy(timeout=0, min_count=1),
    )
    rows = ExportPin(gateways, "export", 1, [], {}, None).read_rows("{}")
    if advances_ticket:
        assert list(rows) == []
    else:
        with pytest.raises(buftree.UnknownOutcomeError):
            list(rows)
