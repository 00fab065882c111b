"""Some columns of results and exports, and exports of a key range, through every interface."""

import datetime
import json
import random
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from local_cluster import LocalCluster, parse_json_lines
from plain_flight import FLIGHT_ERRORS, PlainClient, encode_json

import buftree

_ROW_COUNT = 60_000
# The key is in another order than the columns.
_KEY = ["merchant", "ts"]
_SELECTED_NAMES = ["ts", "merchant", "cents"]


@pytest.fixture
def rows(client: buftree.Client, table: str) -> pa.Table:
    """In key order. Every merchant has 1,000 rows, one per second."""
    generator, indices = random.Random(1), range(_ROW_COUNT)
    rows = pa.table(
        {
            "note": [generator.randbytes(8).hex() for _ in indices],
            "ts": pa.array([index % 1000 * 1000 for index in indices], pa.timestamp("ms", "UTC")),
            "merchant": [index // 1000 - 10 for index in indices],
            "cents": [index or None for index in indices],
        }
    )
    client.create_table(table, rows.schema, _KEY)
    client.submit(table, rows)
    return rows


@pytest.fixture
def plain(cluster: LocalCluster) -> PlainClient:
    return PlainClient(cluster.get_gateway_addresses()[0])


def _read_parts(directory: Path) -> dict[str, list[object]]:
    return pa.concat_tables(map(pq.read_table, sorted(directory.glob("*.parquet")))).to_pydict()


def test_results_have_the_key_and_the_selected_columns(
    cluster: LocalCluster,
    client: buftree.Client,
    plain: PlainClient,
    table: str,
    rows: pa.Table,
    tmp_path: Path,
) -> None:
    queries = pa.table({"op": ["range", "range"], "merchant": [7, -10], "limit": [None, 2]})
    records = pa.concat_tables([rows.slice(17_000, 1000), rows.slice(0, 2)])
    expected = {"op_index": [0] * 1000 + [1] * 2} | records.select(_SELECTED_NAMES).to_pydict()

    results = [
        client.execute(table, queries, columns=["cents"]),
        *client.execute_many(table, [queries], columns=["cents", "merchant"]),
        *dict(
            client.execute_resumable(
                table, [queries], session=table, is_stored=lambda _: False, columns=["cents"]
            )
        ).values(),
    ]
    pq.write_table(queries, tmp_path / "queries.parquet")
    options = ("--columns", "cents", "--results", tmp_path)
    (saved,) = parse_json_lines(
        cluster.run("submit", table, *options, tmp_path / "queries.parquet").stdout
    )
    sequence = client.submit(table, queries).sequence
    raw_rows = plain.open_stream(
        encode_json(type="results", sequences=[sequence], columns=[])
    ).read_all()
    assert raw_rows.column_names == ["sequence", "op_index", "limit", "ts", "merchant"]
    results.append(client.read_result(table, sequence, columns=["cents"]))
    cluster.run("results", sequence, *options)
    results += [
        pq.read_table(tmp_path / f"{number}.parquet") for number in (saved["sequence"], sequence)
    ]
    for result in results:
        assert result.column_names == list(expected)
        assert result.to_pydict() == expected


def test_an_unknown_column_applies_nothing(
    cluster: LocalCluster, client: buftree.Client, table: str, rows: pa.Table, tmp_path: Path
) -> None:
    batch = pa.table({"op": ["delete", "lookup"], "merchant": [7, 7], "ts": rows["ts"][:2]})
    pq.write_table(batch, tmp_path / "batch.parquet")
    with pytest.raises(buftree.InvalidInputError, match="cannot select column 'cent'"):
        client.execute(table, batch, columns=["cent"])
    command = ("submit", table, tmp_path / "batch.parquet", "--results", tmp_path, "--columns=cent")
    assert "cannot select column 'cent'" in cluster.run(*command, expected_exit_code=2).stderr
    assert len(client.execute(table, pa.table({"op": ["range"], "merchant": [7]}))) == 1000


@pytest.mark.parametrize(
    ("bounds", "first_index", "end_index"),
    [
        ({"merchant": 7}, 17_000, 18_000),
        ({"merchant": -3, "end_merchant": 30}, 7000, 40_000),
        ({"end_merchant": -8}, 0, 2000),
        (
            {"merchant": 7, "ts": "1970-01-01T00:00:05", "end_ts": "1970-01-01T00:01:00"},
            17_005,
            17_060,
        ),
        ({"merchant": 7, "end_merchant": 7}, 0, 0),
        ({"merchant": 99}, 0, 0),
    ],
)
def test_export_of_a_key_range(
    cluster: LocalCluster,
    client: buftree.Client,
    plain: PlainClient,
    table: str,
    rows: pa.Table,
    tmp_path: Path,
    bounds: dict,
    first_index: int,
    end_index: int,
) -> None:
    expected = rows[first_index:end_index].select(_SELECTED_NAMES).to_pydict()
    with client.open_export(table, columns=["cents"], key_range=bounds) as export:
        assert export.open_reader().read_all().to_pydict() == expected

    options = ["--columns=cents", *(f"--range={name}={value}" for name, value in bounds.items())]
    cluster.run("export", table, "--output", tmp_path / "cli", *options, "--part-size=64KiB")
    assert _read_parts(tmp_path / "cli") == expected

    info = plain.begin_export(table=table, columns=["cents"], range=bounds)
    assert info.schema.names == _SELECTED_NAMES
    parts = [plain.open_stream(item.ticket.ticket).read_all() for item in info.endpoints]
    assert pa.concat_tables(parts).to_pydict() == expected
    plain.call_action("end_export", export=json.loads(info.app_metadata)["export"])


def test_only_the_same_selection_resumes_an_export(
    cluster: LocalCluster,
    client: buftree.Client,
    plain: PlainClient,
    table: str,
    rows: pa.Table,
    tmp_path: Path,
) -> None:
    command = ("export", table, "--output", tmp_path)
    selection = {"columns": ["cents"], "key_range": {"merchant": 7}}
    cluster.run(*command, "--columns=cents", "--range=merchant=7", "--plan-only")
    plain.call_action(
        "end_export", export=json.loads((tmp_path / "_plan.json").read_text())["pin"]["id"]
    )
    for _ in range(2):
        assert (
            "with the selection" in cluster.run(*command, "--resume", expected_exit_code=2).stderr
        )
        with pytest.raises(buftree.InvalidInputError, match="with the selection"):
            client.export_parquet(table, tmp_path, resume=True, columns=["cents"])
        manifest = client.export_parquet(table, tmp_path, resume=True, **selection)
    assert manifest["selection"] == {"columns": ["cents"], "range": {"merchant": "7"}}
    expected = rows.filter(pc.field("merchant") == 7).select(_SELECTED_NAMES).to_pydict()
    assert _read_parts(tmp_path) == expected

    assert (
        "would set the other columns"
        in cluster.run("submit", table, tmp_path, expected_exit_code=2).stderr
    )
    cluster.run("submit", f"{table}_copy", tmp_path)
    with client.open_export(f"{table}_copy") as export:
        assert export.open_reader().read_all().to_pydict() == expected


def test_bounds_of_every_python_type(client: buftree.Client, table: str) -> None:
    bounds = {
        "token": b"\xff\0",
        "is_set": True,
        "day": datetime.date(2027, 1, 7),
        "ts": datetime.datetime.fromisoformat("2027-01-07T09:30:00.000001+02:00"),
        "amount": Decimal("1E+2"),
        "name": "\u00e9",
    }
    first_row = bounds | {"amount": Decimal("100.00")}
    rows = pa.Table.from_pylist([first_row, first_row | {"name": "z"}])
    client.create_table(table, rows.schema, list(bounds))
    client.submit(table, rows)
    with client.open_export(table, key_range=bounds) as export:
        assert export.open_reader().read_all().to_pylist() == [first_row]


@pytest.mark.usefixtures("rows")
def test_invalid_selections_name_their_cause(plain: PlainClient, table: str) -> None:
    cases = [
        ({"columns": ["cent"]}, "cannot select column 'cent'"),
        ({"columns": "cents"}, "an array of strings"),
        ({"range": {"cents": 5}}, "'cents' is neither a key column"),
        ({"range": {"limit": 5}}, "'limit' is neither a key column"),
        ({"range": {"merchant": 1.5}}, "the bound 'merchant' is 1.5"),
        ({"range": {"merchant": {"base64": "?"}}}, "the bound 'merchant' is"),
        ({"range": {"merchant": "x"}}, "the range is invalid.*'merchant'"),
        ({"range": {"ts": "1970-01-01"}}, "the range is invalid"),
    ]
    for selection, message in cases:
        with pytest.raises(FLIGHT_ERRORS, match=f"invalid: .*{message}"):
            plain.begin_export(table=table, **selection)


def test_key_range_accepts_numpy_integers(client: buftree.Client, table: str) -> None:
    rows = pa.table({"id": [1, 2]})
    client.create_table(table, rows.schema, ["id"])
    client.submit(table, rows)
    with client.open_export(table, key_range={"id": np.int64(2)}) as export:
        assert export.open_reader().read_all()["id"].to_pylist() == [2]
