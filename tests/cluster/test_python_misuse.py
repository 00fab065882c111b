"""Uses of the Python client that could change, lose or misorder rows, or end the process."""

import enum
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, LocalCluster
from model import read_export

import buftree
from buftree._threads import BoundedPool

_SCHEMA = pa.schema({"id": pa.int64(), "score": pa.float32(), "name": pa.string()})


@pytest.fixture
def scores(client: buftree.Client, table: str) -> str:
    client.create_table(table, _SCHEMA, ["id"])
    return table


def _run_program(code: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-c", code, *map(str, arguments)],
        cwd=REPOSITORY / "python",
        capture_output=True,
        text=True,
        errors="replace",
        timeout=TIMEOUT_SECONDS,
    )


@pytest.mark.parametrize("caller", ["callback", "iterable"])
def test_nested_session_call_is_an_error(client: buftree.Client, scores: str, caller: str) -> None:
    session = client.open_session(scores)

    def submit_nested_batch(*_: object) -> None:
        with pytest.raises(buftree.BuftreeError, match="is in another call"):
            session.submit(scores, pa.table({"id": [-1]}))

    def generate_batches() -> Iterator[pa.Table]:
        for batch in batches:
            yield batch
            submit_nested_batch()

    batches = [pa.table({"id": [index]}) for index in range(4)]
    if caller == "callback":
        session.submit_many(scores, batches, on_acknowledgement=submit_nested_batch)
    else:
        session.submit_many(scores, generate_batches())
    session.submit(scores, pa.table({"id": [4]}))
    assert read_export(client, scores)["id"].to_pylist() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("method", ["submit_many", "execute_many", "reader", "sort"])
def test_generator_may_refill_its_buffer(client: buftree.Client, scores: str, method: str) -> None:
    ids = np.zeros(1000, np.int64)

    def generate_batches() -> Iterator[pa.RecordBatch]:
        for index in range(50):
            ids[:] = np.arange(1000) + 1000 * index
            yield pa.record_batch({"id": ids})

    reader = pa.RecordBatchReader.from_batches(pa.schema({"id": pa.int64()}), generate_batches())
    if method in ("reader", "sort"):
        client.submit(scores, reader if method == "reader" else client.sort(reader, ["id"]))
    else:
        list(getattr(client, method)(scores, generate_batches()))
    assert read_export(client, scores)["id"].to_pylist() == list(range(50_000))


def test_reader_chunk_is_converted_only_without_loss(client: buftree.Client, scores: str) -> None:
    def submit_scores(*values: float | None) -> None:
        chunk = pa.record_batch({"id": range(len(values)), "score": pa.array(values, pa.float64())})
        client.submit(scores, pa.RecordBatchReader.from_batches(_SCHEMA.remove(2), [chunk]))

    submit_scores(0.5, float("nan"), None)
    with pytest.raises(buftree.InvalidInputError, match="column 'score'"):
        submit_scores(16777217.0)
    assert str(read_export(client, scores)["score"].to_pylist()) == "[0.5, nan, None]"


@pytest.mark.parametrize(
    ("declared_type", "changed_text"),
    [
        (pa.int8(), "0xFF"),
        (pa.float32(), "1e39"),
        (pa.float64(), "1e-400"),
        (pa.decimal128(10, 2), str(2**128 + 1)),
    ],
)
def test_reader_text_is_not_saved_as_another_number(
    client: buftree.Client, table: str, declared_type: pa.DataType, changed_text: str
) -> None:
    schema = pa.schema({"id": pa.int64(), "value": declared_type})
    client.create_table(table, schema, ["id"])

    def submit_text(*values: str | None) -> None:
        chunk = pa.record_batch({"id": range(len(values)), "value": values})
        client.submit(table, pa.RecordBatchReader.from_batches(schema, [chunk]))

    submit_text("007", None)
    with pytest.raises(buftree.InvalidInputError, match="column 'value'"):
        submit_text(changed_text)
    assert read_export(client, table)["value"].to_pylist() == [7, None]


@pytest.mark.parametrize(("float_type", "limit"), [(pa.float32(), 2**24), (pa.float64(), 2**53)])
@pytest.mark.parametrize("declared_type", [pa.int64(), pa.decimal128(20, 0)])
def test_reader_float_that_may_be_a_rounded_key_is_refused(
    client: buftree.Client,
    scores: str,
    float_type: pa.DataType,
    limit: int,
    declared_type: pa.DataType,
) -> None:
    def submit_id(value: int) -> None:
        chunk = pa.record_batch({"id": pa.array([float(value)], float_type)})
        schema = pa.schema({"id": declared_type})
        client.submit(scores, pa.RecordBatchReader.from_batches(schema, [chunk]))

    submit_id(limit - 1)
    for value in (limit + 1, -limit - 1):
        with pytest.raises(buftree.InvalidInputError, match="rounded integer"):
            submit_id(value)
    assert read_export(client, scores)["id"].to_pylist() == [limit - 1]


@pytest.mark.parametrize("url", ["nosuchscheme://bucket/out", Path("nosuchscheme://bucket/out")])
def test_url_does_not_become_a_local_directory(
    client: buftree.Client,
    scores: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    url: str | Path,
) -> None:
    monkeypatch.chdir(tmp_path)
    with pytest.raises(buftree.InvalidInputError, match="is a URL"):
        client.export_parquet(scores, url)
    with (
        client.open_export(scores) as export,
        pytest.raises(buftree.InvalidInputError, match="URL"),
    ):
        export.write_parquet(url)
    assert list(tmp_path.iterdir()) == []


def test_dictionaries_of_views_are_accepted(client: buftree.Client, scores: str) -> None:
    def encode_values(value: str, indices: list[int | None]) -> pa.Array:
        return pa.DictionaryArray.from_arrays(indices, pa.array([value], pa.string_view()))

    columns = {"op": encode_values("insert", [0, 0]), "name": encode_values("a" * 20, [0, None])}
    client.submit(scores, pa.table({"id": [1, 2]} | columns))
    assert read_export(client, scores)["name"].to_pylist() == ["a" * 20, None]


@pytest.mark.parametrize("batch", ["rows", "rows.to_batches()[0]", "iter([rows])"])
def test_cast_to_views_of_short_strings_is_accepted(
    cluster: LocalCluster, client: buftree.Client, scores: str, batch: str
) -> None:
    method = "submit_many" if batch.startswith("iter") else "submit"
    code = f"""
import sys, buftree, pyarrow as pa
schema = pa.schema(dict(id=pa.int64(), name=pa.string_view()))
rows = pa.table(dict(id=[1, 2], name=["DE", None])).cast(schema)
with buftree.connect(sys.argv[1]) as client:
    client.{method}(sys.argv[2], {batch})
    assert client.sort(rows, ["name"])["id"].to_pylist() == [1, 2]
"""
    command = [sys.executable, "-c", code, cluster.directory, scores]
    subprocess.run(command, cwd=REPOSITORY / "python", check=True, timeout=TIMEOUT_SECONDS)
    assert read_export(client, scores)["name"].to_pylist() == ["DE", None]


class _LabelType(pa.ExtensionType):
    def __init__(self, storage_type: pa.DataType) -> None:
        super().__init__(storage_type, "test.label")

    def __arrow_ext_serialize__(self) -> bytes:
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, storage_type, serialized):
        return cls(storage_type)


def _wrap_in_extension(storage: pa.Array) -> pa.Array:
    return pa.ExtensionArray.from_storage(_LabelType(storage.type), storage)


@pytest.mark.parametrize(
    "encode_values",
    [
        _wrap_in_extension,
        lambda values: _wrap_in_extension(pa.array(values.to_pylist(), pa.string_view())),
        lambda values: _wrap_in_extension(values.dictionary_encode()),
        lambda values: pa.DictionaryArray.from_arrays([0, 1], _wrap_in_extension(values)),
    ],
    ids=["plain", "of_views", "of_dictionary", "in_dictionary"],
)
def test_extension_type_of_python_is_accepted(
    client: buftree.Client, scores: str, encode_values
) -> None:
    columns = {"op": pa.array(["insert"] * 2), "name": pa.array(["a" * 20, None])}
    columns = {name: encode_values(values) for name, values in columns.items()}
    client.submit(scores, pa.table({"id": [1, 2]} | columns))
    client.submit(scores, pa.table({"id": [3, 4]} | columns).to_reader())
    assert read_export(client, scores)["name"].to_pylist() == ["a" * 20, None] * 2


def test_sequences_may_be_many_numpy_integers(client: buftree.Client, scores: str) -> None:
    sequence = np.uint64(client.submit(scores, pa.table({"op": ["lookup"], "id": [1]})).sequence)
    assert client.read_result(scores, sequence).num_rows == 0
    with client.open_result_stream(scores) as stream:
        assert stream.subscribe(sequence).result(TIMEOUT_SECONDS).num_rows == 0
    client.confirm_results(np.full(200_000, sequence))
    with pytest.raises(buftree.InvalidInputError):
        client.read_result(scores, sequence)


def test_key_name_with_a_dot_is_not_a_path(client: buftree.Client, table: str) -> None:
    rows = pa.table({".id": [1, 2], "id": [9, 8]})
    client.create_table(table, rows.schema, [".id"])
    client.submit(table, rows)
    assert (
        client.execute(table, pa.table({"op": ["range"]})).drop_columns("op_index").to_pydict()
        == rows.to_pydict()
    )


_CLOSING_PROGRAM = """
import sys, threading, time
import buftree

def call_until_closed(client):
    try:
        while True:
            client.describe_table(sys.argv[2])
    except buftree.BuftreeError as error:
        messages.add(str(error))

messages = set()
for _ in range(50):
    with buftree.connect(sys.argv[1], retry_timeout=0) as client:
        threads = [threading.Thread(target=call_until_closed, args=[client]) for _ in range(8)]
        for thread in threads:
            thread.start()
    for thread in threads:
        thread.join()
print(*messages)
"""


def test_closing_the_client_ends_the_calls_of_other_threads(
    cluster: LocalCluster, scores: str
) -> None:
    process = _run_program(_CLOSING_PROGRAM, cluster.directory, scores)
    assert (process.returncode, process.stdout) == (0, "the client is closed\n"), process.stderr


_FORKING_PROGRAM = """
import multiprocessing, sys
import pyarrow
import buftree

def describe_table():
    try:
        with buftree.connect(sys.argv[1]) as client:
            return client.describe_table(sys.argv[2]).name
    except buftree.InvalidInputError as error:
        return error

def run_worker():
    with multiprocessing.get_context("fork").Pool(1) as pool:
        print(pool.apply(describe_table), flush=True)

run_worker()
with buftree.connect(sys.argv[1]) as client:
    client.list_tables()
    run_worker()
    with client.open_result_stream(sys.argv[2]) as stream:
        batch = pyarrow.table({"op": ["lookup"], "id": [1]})
        stream.subscribe(client.submit(sys.argv[2], batch).sequence).result()
run_worker()
"""


def test_forked_worker_of_an_open_client_gets_an_error(cluster: LocalCluster, scores: str) -> None:
    before, after, after_close = _run_program(
        _FORKING_PROGRAM, cluster.directory, scores
    ).stdout.splitlines()
    assert before == scores
    assert "forked while a client was open" in after
    assert after_close in (scores, after)


_OUTLIVING_PROGRAM = """
import sys, threading
import pyarrow as pa
import buftree

def use_client(cluster, table, directory):
    threading.main_thread().join()
    with buftree.connect(cluster) as client:
        with client.open_export(table) as export:
            print(export.write_parquet(directory)["row_count"])
        batch = pa.table({"op": ["insert", "lookup"], "id": [1, 1]})
        print(len(list(client.execute_many(table, [batch] * 3))))

threading.Thread(target=use_client, args=sys.argv[1:]).start()
"""


def test_thread_may_outlive_the_main_thread(
    cluster: LocalCluster, scores: str, tmp_path: Path
) -> None:
    process = _run_program(_OUTLIVING_PROGRAM, cluster.directory, scores, tmp_path)
    assert process.stdout.split() == ["0", "3"], process.stderr


def test_key_range_takes_the_values_of_enumerations(client: buftree.Client, table: str) -> None:
    country = enum.Enum("Country", {"GERMANY": "DE"}, type=str).GERMANY
    level = enum.Enum("Level", {"HIGH": 2}, type=int).HIGH
    rows = pa.table({"country": ["DE"], "level": [2]})
    client.create_table(table, rows.schema, rows.column_names)
    client.submit(table, rows)
    with client.open_export(table, key_range={"country": country, "level": level}) as export:
        assert export.open_reader().read_all().num_rows == 1


def test_cancelled_result_has_expired(client: buftree.Client, scores: str) -> None:
    sequence = client.submit(scores, pa.table({"op": ["lookup"], "id": [1]})).sequence
    client.cancel_queries([sequence])
    with pytest.raises(buftree.ResultExpiredError):
        client.read_result(scores, sequence)
    with client.open_result_stream(scores) as stream, pytest.raises(buftree.ResultExpiredError):
        stream.subscribe(sequence).result(TIMEOUT_SECONDS)


def test_sort_keeps_the_values_of_a_reader(client: buftree.Client) -> None:
    values = np.zeros(1, np.int64)

    def generate_batches() -> Iterator[pa.RecordBatch]:
        for values[0] in range(3):
            yield pa.record_batch({"id": pa.DictionaryArray.from_arrays([0], pa.array(values))})

    schema = pa.schema({"id": pa.dictionary(pa.int64(), pa.int64())})
    reader = pa.RecordBatchReader.from_batches(schema, generate_batches())
    assert client.sort(reader, ["id"])["id"].to_pylist() == [0, 1, 2]
    chunks = [pa.record_batch({"id": [16777217.0]})]
    reader = pa.RecordBatchReader.from_batches(pa.schema({"id": pa.float32()}), chunks)
    with pytest.raises(buftree.InvalidInputError, match="column 'id'"):
        client.sort(reader, ["id"])


def test_pool_may_be_shut_down_by_its_own_call() -> None:
    """As when the callback of a result's future closes its stream."""
    pool = BoundedPool(1, "test")
    pool.submit(pool.shutdown).result(TIMEOUT_SECONDS)
