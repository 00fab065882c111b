"""Times update, delete_range, expire and purge on a running cluster, beside DuckDB.

    python -m benchmarks.deletions --cluster DIR --rows 10000 5000000

Prints one JSON line per size, with the seconds of each repetition. Every result is checked. A time
that ends in `visible` lasts until a lookup of a changed key has returned.
"""

import argparse
import json
import tempfile
import uuid
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import buftree
from benchmarks.table_changes import Measurements, generate_payments

_KEY = ["merchant_id", "ts", "txn_id"]
_LABELLED_ROW_DIVISOR = 100
_DELETED_MERCHANT_ID = 1
# A tenth of the day that the payments cover.
_END_TIMESTAMP = 8_640_000_000
_SUMMARY_QUERY = "SELECT count(*), count(label), sum(cents) FROM {}"


def add_op_column(op: str, rows: pa.Table) -> pa.Table:
    return rows.append_column("op", pa.repeat(op, len(rows)))


def measure_buftree(
    client: buftree.Client, payments: pa.Table, labels: pa.Table, results: Measurements
) -> pa.Table:
    """Returns the remaining records."""
    table = f"payments_{uuid.uuid4().hex}"
    client.create_table(table, payments.schema.append(labels.field("label")), _KEY)
    client.submit(table, payments)
    lookups = add_op_column("lookup", labels.select(_KEY))
    client.execute(table, lookups.slice(0, 1))

    with results.measure_seconds("read_modify_write"):
        records = client.execute(table, lookups).drop_columns(["op_index", "label"])
        client.submit(table, records.append_column("label", pa.repeat("unknown", len(records))))
    batches = {
        "update": (add_op_column("update", labels), 0),
        "delete_range": (
            pa.table({"op": ["delete_range"], "merchant_id": [_DELETED_MERCHANT_ID]}),
            pc.index(labels["merchant_id"], _DELETED_MERCHANT_ID).as_py(),
        ),
        "expire": (pa.table({"op": ["expire"], "end_ts": [_END_TIMESTAMP]}), 0),
    }
    for name, (batch, lookup_index) in batches.items():
        with results.measure_seconds(f"{name}_visible"):
            with results.measure_seconds(name):
                client.submit(table, batch, update_columns=["label"])
            result = client.execute(table, lookups.slice(lookup_index, 1))
        assert result["label"].to_pylist() == (["fraud"] if name == "update" else [])
    with results.measure_seconds("purge"):
        client.purge_table(table)
    with client.open_export(table) as export:
        records = export.open_reader().read_all()
    client.drop_table(table)
    return records


def measure_duckdb(
    payments: pa.Table, labels: pa.Table, expected: pa.Table, path: Path, results: Measurements
) -> None:
    """One copy, in one process. Its checkpoint does not promise to erase anything."""
    statements = {
        "update": "UPDATE payments SET label = labels.label FROM labels WHERE "
        + " AND ".join(f"payments.{name} = labels.{name}" for name in _KEY),
        "delete_range": f"DELETE FROM payments WHERE merchant_id = {_DELETED_MERCHANT_ID}",
        "expire": f"DELETE FROM payments WHERE ts < {_END_TIMESTAMP}",
        "checkpoint": "CHECKPOINT",
    }
    with duckdb.connect(path) as database:
        for name, rows in {"rows": payments, "labels": labels, "expected": expected}.items():
            database.register(name, rows)
        database.execute("CREATE TABLE payments AS SELECT *, NULL::TEXT AS label FROM rows")
        database.execute("CHECKPOINT")
        for name, statement in statements.items():
            with results.measure_seconds(f"duckdb_{name}"):
                database.execute(statement)
        summaries = [
            database.execute(_SUMMARY_QUERY.format(name)).fetchall()
            for name in ("payments", "expected")
        ]
    assert summaries[0] == summaries[1], summaries


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--rows", type=int, nargs="+", default=[10_000, 5_000_000])
    parser.add_argument("--repetitions", type=int, default=3)
    arguments = parser.parse_args()
    with buftree.connect(arguments.cluster) as client:
        for row_count in arguments.rows:
            payments, results = generate_payments(row_count), Measurements()
            keys = payments.select(_KEY).take(np.arange(0, row_count, _LABELLED_ROW_DIVISOR))
            labels = keys.append_column("label", pa.repeat("fraud", len(keys)))
            for _ in range(arguments.repetitions):
                records = measure_buftree(client, payments, labels, results)
                with tempfile.TemporaryDirectory() as directory:
                    path = Path(directory) / "payments.duckdb"
                    measure_duckdb(payments, labels, records, path, results)
            print(json.dumps({"row_count": row_count, **results.values}), flush=True)


if __name__ == "__main__":
    main()
