"""A result deadline changes when a result is computed, and never its rows."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import run_buftree
from plain_flight import PlainClient

import buftree

_LOOKUPS = pa.table({"op": ["lookup"] * 3, "id": [7, 1000, 3]})


@pytest.fixture
def squares(client: buftree.Client, table: str) -> str:
    client.create_table(table, pa.schema({"id": pa.int64(), "square": pa.int64()}), ["id"])
    client.submit(table, pa.table({"id": range(100), "square": [id * id for id in range(100)]}))
    return table


@pytest.mark.parametrize("seconds", [0, 0.5, 1e6])
def test_python_deadline(client, squares, seconds):
    result = client.execute(squares, _LOOKUPS, result_deadline=seconds)
    assert result["square"].to_pylist() == [49, 9]
    assert list(client.execute_many(squares, [_LOOKUPS], result_deadline=seconds)) == [result]


def test_command_line_deadline(cluster, squares, tmp_path):
    pq.write_table(_LOOKUPS, tmp_path / "lookups.parquet")
    command = ("submit", squares, tmp_path / "lookups.parquet", "--cluster", cluster.directory)
    run_buftree(*command, "--results", tmp_path / "results", "--result-deadline", "2s")
    assert pq.read_table(tmp_path / "results")["square"].to_pylist() == [49, 9]
    run_buftree(*command, "--result-deadline", "soon", expected_exit_code=2)


def test_invalid_deadline_is_refused(client, cluster, squares):
    for seconds in (-1, float("nan"), float("inf")):
        with pytest.raises(buftree.InvalidInputError, match="result_deadline"):
            client.submit(squares, _LOOKUPS, result_deadline=seconds)
    with pytest.raises(pa.ArrowInvalid, match="result_deadline_milliseconds"):
        PlainClient(cluster.get_gateway_addresses()[0]).submit(
            _LOOKUPS, table=squares, result_deadline_milliseconds="soon"
        )
