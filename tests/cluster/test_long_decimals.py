"""DuckDB reads decimals of more than 38 digits from every Parquet file that buftree writes."""

from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from local_cluster import run_buftree
from model import read_export

_AMOUNTS = [Decimal("-3.25"), Decimal("19.50"), None]
_COLUMNS = {f"d{count}": pa.array(_AMOUNTS, pa.decimal256(count, 2)) for count in range(39, 77)}
_ROWS = pa.table({"id": [0, 1, 2]} | _COLUMNS)


def _check_amounts(directory, expression="COLUMNS('^d\\d+$')"):
    rows = duckdb.sql(f"SELECT {expression} FROM '{directory}/*.parquet' ORDER BY id").fetchall()
    assert [set(row) for row in rows] == [{amount} for amount in _AMOUNTS]


def test_exports_and_results(cluster, client, table, tmp_path):
    client.create_table(table, _ROWS.schema, ["id"])
    client.submit(table, _ROWS)
    (tmp_path / "query.csv").write_text("op\nrange\n")
    cluster.run("submit", table, tmp_path / "query.csv", "--results", tmp_path / "results")
    _check_amounts(tmp_path / "results")
    cluster.run("export", table, "--output", tmp_path / "cli")
    client.export_parquet(table, tmp_path / "python")
    for name in ("cli", "python"):
        _check_amounts(tmp_path / name)
        cluster.run("submit", f"{table}_{name}", tmp_path / name)
        assert read_export(client, f"{table}_{name}").equals(read_export(client, table))


def test_sort_keeps_the_precision(tmp_path):
    amounts = _COLUMNS["d40"]
    structs = pa.StructArray.from_arrays([amounts], ["amount"])
    rows = _ROWS.append_column("items", pa.ListArray.from_arrays([0, 1, 2, 3], structs))
    rows = rows.append_column("by_id", pa.MapArray.from_arrays([0, 1, 2, 3], [1, 1, 1], amounts))
    pq.write_table(rows.take([2, 0, 1]), tmp_path / "rows")
    run_buftree("sort", tmp_path / "rows", "--key=id", "--output", tmp_path / "sorted")
    _check_amounts(tmp_path / "sorted")
    _check_amounts(tmp_path / "sorted", "items[1].amount, by_id[1]")
    assert pq.read_table(tmp_path / "sorted").equals(pq.read_table(tmp_path / "rows").sort_by("id"))
